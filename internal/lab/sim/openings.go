package sim

import (
	"slices"
	"time"
)

// An Opening is a named scenario.
type Opening struct {
	Name string
	Scenario
}

// Tournament is an opening within budget, on a table of 10,000 units a second
// and 40 partitions that may not split: 70% of its traffic moves onto 300 keys.
func Tournament() Scenario {
	return Scenario{
		Cluster: Cluster{Nodes: 6, Routers: 4, Ceiling: 500}, ReadBudget: 7000, WriteBudget: 3000, Partitions: 40,
		Traffic: Traffic{
			Duration: 25 * time.Second, Writes: 0.3,
			Cold: 2360, BurstShare: 0.2, BurstSize: 8, Returning: 0.7, SteadyKeys: 60,
			SurgeAt: 8 * time.Second, Ramp: 2 * time.Second, Hot: 6300, HotKeys: 300, Skew: 1,
		},
	}
}

// Openings are variations on Tournament, each hard in its own way.
func Openings() []Opening {
	vary := func(name string, changes ...func(*Scenario)) Opening {
		s := Tournament()
		for _, change := range changes {
			change(&s)
		}
		return Opening{name, s}
	}
	twice := func(s *Scenario) { s.Traffic.Cold, s.Traffic.Hot = 5660, 14000 }
	packed := func(s *Scenario) { s.Traffic.Packing = 0.1 }
	small := func(s *Scenario) {
		s.ReadBudget, s.WriteBudget, s.Partitions = 700, 300, 4
		s.Traffic.Cold, s.Traffic.Hot, s.Traffic.Skew, s.Traffic.SteadyKeys = 600, 1400, 0, 0
	}
	someLarge := func(s *Scenario) {
		s.Traffic.Cold, s.Traffic.ColdUnits = 480, append(slices.Repeat([]uint32{1}, 18), 2, 6)
	}
	return []Opening{
		vary("within budget"),
		vary("within budget, packed", packed),
		vary("within budget, packed, splitting", packed, func(s *Scenario) { s.Reshape = true }),
		vary("within budget, all in one partition", func(s *Scenario) {
			s.Traffic.Packing, s.Traffic.SteadyKeys, s.Traffic.Cold, s.Traffic.Hot = 0.025, 600, 1000, 4500
		}),
		vary("twice the budget", twice),
		vary("twice, packed", twice, packed),
		vary("twice, packed, splitting", twice, packed, func(s *Scenario) { s.Reshape = true }),
		vary("twice, in one step", twice, func(s *Scenario) { s.Traffic.Ramp = 0 }),
		vary("twice, hot keys retry tenfold", twice, func(s *Scenario) { s.Traffic.Hot *= 10 }),
		vary("twice, 200 routers", twice, func(s *Scenario) { s.Routers = 200 }),
		vary("twice, 40 nodes", twice, func(s *Scenario) { s.Nodes = 40 }),
		vary("twice, hot items of 20 units", twice, func(s *Scenario) { s.Traffic.HotUnits = 20 }),
		vary("within budget but for hot items of 32 units", func(s *Scenario) { s.Traffic.HotUnits = 32 }),
		vary("twice, mixed item sizes", twice, func(s *Scenario) {
			s.Traffic.Cold, s.Traffic.ColdUnits = 2360, []uint32{1, 1, 1, 1, 1, 1, 2, 8}
		}),
		vary("small table, twice", small, func(s *Scenario) { s.Traffic.BurstShare = 0 }),
		vary("small table, twice, hot keys were warm", small, someLarge, func(s *Scenario) { s.Traffic.Warm = 0.5 }),
		vary("small table, twice, over 12 s", small, someLarge, func(s *Scenario) {
			s.Traffic.SurgeAt, s.Traffic.Ramp, s.Traffic.Duration = 14*time.Second, 12*time.Second, 36*time.Second
		}),
		vary("small table, twice, bursts of 8", small, func(s *Scenario) { s.Traffic.BurstShare = 1 }),
		vary("the same, with mixed item sizes", small, func(s *Scenario) {
			s.Traffic.BurstShare, s.Traffic.Cold, s.Traffic.ColdUnits = 1, 470, []uint32{1, 1, 1, 1, 1, 1, 1, 1, 2, 5}
		}),
		vary("bursts of 8, in one step", small, func(s *Scenario) { s.Traffic.BurstShare, s.Traffic.Ramp = 1, 0 }),
	}
}

// Presets are the openings of "heatsink bench tournament", with the same rates, sizes and tables.
func Presets() []Opening {
	preset := func(name string, changes ...func(*Scenario)) Opening {
		s := Tournament()
		s.ReadBudget, s.WriteBudget, s.Reshape = 6160, 3840, true
		t := &s.Traffic
		t.Duration, t.Cold, t.Crowd, t.Hot, t.SteadyKeys, t.Beside = 20*time.Second, 1818, 4480, 4480, 18, true
		t.ColdUnits = []uint32{1, 1, 1, 1, 1, 1, 1, 1, 2, 6}
		for _, change := range changes {
			change(&s)
		}
		return Opening{name, s}
	}
	pack := func(partitions float64) func(*Scenario) {
		return func(s *Scenario) { s.Traffic.Packing = partitions / float64(s.Partitions) }
	}
	size := func(units uint32) func(*Scenario) { return func(s *Scenario) { s.Traffic.HotUnits = units } }
	fixed := func(s *Scenario) { s.Reshape = false }
	twice := func(s *Scenario) { s.Traffic.Cold, s.Traffic.Crowd, s.Traffic.Hot = 5480, 820, 13020 }
	small := func(s *Scenario) {
		s.ReadBudget, s.WriteBudget, s.Partitions = 616, 384, 4
		t := &s.Traffic
		t.Cold, t.Crowd, t.Hot, t.Skew, t.BurstShare, t.SteadyKeys = 558, 82, 1302, 0, 1, 0
	}
	return []Opening{
		preset("packed", pack(4)),
		preset("twice", twice),
		preset("retries", twice, func(s *Scenario) { s.Traffic.Retries = 9 }),
		preset("warm", pack(4), func(s *Scenario) { s.Traffic.WarmShare = 0.1 }),
		preset("warm, fixed", pack(2), fixed, func(s *Scenario) { s.Traffic.WarmShare = 0.1 }),
		preset("fixed", pack(4), fixed),
		preset("slow, fixed", pack(4), fixed, func(s *Scenario) { s.Traffic.Ramp, s.Traffic.Duration = 12*time.Second, 30*time.Second }),
		preset("small-table", small),
		preset("large-items", size(32)),
		preset("large-items, packed", size(32), pack(4)),
		preset("300 KB", size(293)),
		preset("300 KB, packed", size(293), pack(4)),
		preset("sudden", twice, func(s *Scenario) { s.Routers, s.Traffic.Ramp = 200, 0 }),
		preset("sudden, packed", pack(4), func(s *Scenario) { s.Routers, s.Traffic.Ramp = 200, 0 }),
		preset("changing", twice, func(s *Scenario) { s.Traffic.Churn = 3 * time.Second }),
		preset("one partition", pack(1), fixed),
		preset("one partition, 5 s of calm", fixed, func(s *Scenario) {
			t := &s.Traffic
			s.Partitions, s.Nodes, t.Cold, t.Crowd = 1, 3, t.Cold/40, t.Crowd/40
			t.SurgeAt, t.Duration = 5*time.Second, 13*time.Second
		}),
	}
}
