package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Shapes are the surges by which package scorecard judges the rules of fairness. Most are far harder than a tournament's opening.
func Shapes() []Opening {
	return slices.Concat(openingShapes(), crowdShapes(), pastShapes(), burstShapes(), itemShapes(), largeItemShapes(), linkShapes(), faultShapes(), growthShapes())
}

const second = time.Second

func shapeOf(name string, s Scenario, changes ...func(*Scenario, *Traffic)) Opening {
	for _, change := range changes {
		change(&s, &s.Traffic)
	}
	return Opening{name, s}
}

// fifth leaves a fifth of a preset's table and traffic. Each partition and each key gets about what it did.
func fifth(s *Scenario, t *Traffic) {
	s.Nodes, s.Routers, s.Partitions, s.ReadBudget, s.WriteBudget = 3, 2, 8, 1232, 768
	t.Cold, t.Crowd, t.Hot, t.HotKeys, t.SurgeAt, t.Duration = t.Cold/5, t.Crowd/5, t.Hot/5, 60, 7*second, 17*second
}

func lasting(d time.Duration) func(*Scenario, *Traffic) {
	return func(_ *Scenario, t *Traffic) { t.Duration = d }
}

func writtenTable(budget float64, partitions int, t Traffic) Scenario {
	s := scriptedTable(budget, partitions, t.Duration)
	s.Traffic = t
	return s
}

// openingShapes are like the tournament's: hot keys that come fast and smoothly.
func openingShapes() []Opening {
	return []Opening{
		shapeOf("packed", preset("packed"), fifth),
		shapeOf("twice", preset("twice"), fifth),
		shapeOf("retries", preset("retries"), fifth),
		shapeOf("sudden", preset("sudden"), fifth, func(s *Scenario, _ *Traffic) { s.Routers = 40 }),
		shapeOf("shifting", joinersInAShiftingSurge(0)),
		shapeOf("crammed", crammedOpening(0), lasting(17*second)),
		shapeOf("warm", crammedOpening(0), lasting(17*second), func(_ *Scenario, t *Traffic) { t.Players, t.Hot, t.WarmShare = 0, 1500, 0.08 }),
		shapeOf("small-table", preset("small-table"), lasting(18*second)),
		shapeOf("returning", smallOpening(), func(_ *Scenario, t *Traffic) { t.Returning = 0.7 }),
		shapeOf("slow-ramp", smallOpening(), lasting(36*second), func(_ *Scenario, t *Traffic) {
			t.SurgeAt, t.Ramp, t.Skew, t.Returning = 14*second, 12*second, 0, 0.5
		}),
		shapeOf("joiners", writtenTable(2000, 1, Traffic{
			Duration: 18 * second, Writes: 1, Cold: 110, SurgeAt: 2 * second, Hot: 1500, HotKeys: 200, Joiners: 10, JoinAt: 8 * second, JoinRate: 5,
		})),
		shapeOf("no-past", Scenario{
			Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: 500}, ReadBudget: 250, WriteBudget: 250, Partitions: 2, Reshape: true,
			Traffic: Traffic{Duration: 14 * second, Writes: 0.5, Cold: 60, SteadyKeys: 9, Hot: 3000, HotKeys: 50},
		}),
		shapeOf("tiny", Scenario{
			Cluster: Cluster{Nodes: 4, Routers: 2, Ceiling: 60}, ReadBudget: 24, WriteBudget: 24, Partitions: 6,
			Traffic: Traffic{Duration: 30 * second, Writes: 0.5, Cold: 9, Returning: 0.9, SurgeAt: 4 * second, Hot: 87, HotKeys: 10},
		}),
	}
}

// crowdShapes spread a surge over hundreds of keys, each of which comes about as often as a player can.
func crowdShapes() []Opening {
	return []Opening{
		shapeOf("slow250", slowCrowd(250)),
		shapeOf("slow250-return", slowCrowd(250), func(_ *Scenario, t *Traffic) { t.Players = 300 }),
		shapeOf("slow500", slowCrowd(500)),
		shapeOf("young-steady", slowCrowd(150), lasting(45*second), func(_ *Scenario, t *Traffic) {
			t.SurgeAt, t.Joiners, t.JoinAt, t.JoinRate = 30*second, 6, 20*second, 8
		}),
		shapeOf("long-crowd", slowCrowd(300), lasting(80*second), func(_ *Scenario, t *Traffic) { t.SurgeAt, t.SteadyKeys, t.Players = 20*second, 6, 600 }),
		shapeOf("busy-bystanders", slowCrowd(200), func(_ *Scenario, t *Traffic) { t.Cold, t.Returning = 160, 0.5 }),
		// It has no bystanders: three times the budget comes from keys that never come again.
		shapeOf("cold-overload", slowCrowd(2_000_000), lasting(14*second), func(_ *Scenario, t *Traffic) { t.Cold, t.Hot, t.SurgeAt = 0, 600, 2*second }),
	}
}

// burstShapes have hot keys that come in a game loop's ticks, or in waves.
func burstShapes() []Opening {
	ticks := writtenTable(300, 4, Traffic{
		Duration: 16 * second, Writes: 1, Cold: 50, BurstShare: 0.3, BurstSize: 8, SteadyKeys: 6, SurgeAt: 6 * second, Hot: 900, HotKeys: 300, Tick: second,
	})
	return []Opening{
		shapeOf("ticks3", ticks),
		shapeOf("ticks10", ticks, func(_ *Scenario, t *Traffic) {
			t.Hot, t.HotKeys, t.ColdUnits = 1000, 100, []uint32{1, 1, 1, 1, 1, 1, 1, 1, 2, 6}
		}),
		shapeOf("ticks-together", writtenTable(2000, 1, Traffic{Duration: 15 * second, SurgeAt: 3 * second}), func(s *Scenario, _ *Traffic) { s.Script = ticksTogether }),
		// The surge lasts for 2 s in every 8, so its keys have been forgotten each time.
		shapeOf("waves", smallOpening(), lasting(33*second), func(s *Scenario, t *Traffic) {
			t.Ramp, t.Hot, t.Returning = 0, 1500, 0.5
			s.Amend = func(t Traffic, all []Request) []Request {
				return slices.DeleteFunc(all, func(r Request) bool { return r.Class == Hot && (r.At-t.SurgeAt)%(8*second) > 2*second })
			}
		}),
	}
}

// ticksTogether has a hundred keys send ten writes each, all within the same 10 ms of each second.
func ticksTogether(seed uint64) []Request {
	random := rand.New(rand.NewPCG(seed, 7))
	script := scriptedWrites(random, 0, 15*second, 50, 0, 1, Cold)
	for range 100 {
		hash, at := random.Uint64(), 3*second+time.Duration(random.Int64N(int64(10*ms)))
		for i := range 10 {
			script = append(script, scriptedWrites(random, at+time.Duration(i)*ms/10, 15*second, 1/0.95, hash, 1, Hot)...)
		}
	}
	return script
}

// itemShapes flood one item under each hot key. Those who use the keys' other items count as bystanders.
func itemShapes() []Opening {
	s := Scenario{
		Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: 500}, ReadBudget: 2000, WriteBudget: 2000, Partitions: 16, Reshape: true,
		Traffic: Traffic{Duration: 14 * second, Writes: 0.8, SurgeAt: 4 * second, Hot: 3000, HotKeys: 1, Entries: 50},
	}
	return []Opening{
		shapeOf("entries", s),
		shapeOf("entries-budget", s, func(s *Scenario, t *Traffic) { s.WriteBudget, t.HotKeys, t.Skew = 500, 20, 1 }),
	}
}

func largeItemShapes() []Opening {
	return []Opening{
		shapeOf("large-hot", preset("large-items"), fifth),
		shapeOf("large-both", surgeOfLargeWrites(), lasting(16*second)),
		shapeOf("large-cold", slowCrowd(150), func(_ *Scenario, t *Traffic) { t.Cold, t.BurstShare, t.ColdUnits = 12, 0, []uint32{1, 1, 1, 1, 4, 40} }),
		// One node leads the whole table, so no token is borrowed.
		shapeOf("large-alone", slowCrowd(150), func(s *Scenario, t *Traffic) {
			s.Partitions, t.Cold, t.BurstShare, t.ColdUnits = 1, 8, 0, []uint32{1, 1, 1, 1, 1, 1, 20, 70}
		}),
		// Each of nine nodes holds fewer tokens than a large item costs.
		shapeOf("large-spread", slowCrowd(150), func(s *Scenario, t *Traffic) {
			s.Nodes, s.Partitions, s.WriteBudget, t.Hot = 9, 9, 500, 1200
			t.Cold, t.BurstShare, t.ColdUnits = 16, 0, []uint32{1, 1, 1, 1, 1, 12, 30, 90}
		}),
		// So does each of sixteen, though the items are a small part of the budget.
		shapeOf("large-thin", slowCrowd(150), lasting(14*second), func(s *Scenario, t *Traffic) {
			s.Nodes, s.Partitions, s.WriteBudget, t.Hot = 16, 16, 1000, 1500
			t.Cold, t.BurstShare, t.ColdUnits = 40, 0, []uint32{1, 1, 1, 1, 1, 12, 30, 48}
		}),
		shapeOf("huge-slow", Scenario{
			Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 500}, ReadBudget: 1000, WriteBudget: 1000, Partitions: 4, Reshape: true,
			Traffic: Traffic{Duration: 16 * second, Writes: 1, Cold: 100, SurgeAt: 5 * second, Hot: 40, HotKeys: 20, HotUnits: 100, Packing: 0.1},
		}),
	}
}

// linkShapes stay within their budgets, and fill the nodes' links.
func linkShapes() []Opening {
	players := func(_ *Scenario, t *Traffic) { t.Cold, t.Players, t.BurstShare, t.BurstSize = 300, 1000, 0.2, 5 }
	return []Opening{
		shapeOf("links20", wideSurge(0, 20), lasting(18*second)),
		shapeOf("links300", wideSurge(0, 300), lasting(18*second)),
		shapeOf("links-neighbours", wideSurge(0, 1000), lasting(18*second), func(s *Scenario, t *Traffic) {
			t.Cold, t.Returning, s.Neighbours = 200, 0.5, Neighbours{Tables: 3, Partitions: 6, Rate: 200}
		}),
		shapeOf("links-players", wideSurge(0, 600), lasting(18*second), players),
		shapeOf("links-routers", wideSurge(0, 600), lasting(14*second), players, func(s *Scenario, _ *Traffic) { s.Routers = 12 }),
	}
}

// faultShapes slow some bystanders whatever the rules.
func faultShapes() []Opening {
	return []Opening{
		shapeOf("failover", preset("retries"), fifth, lasting(18*second), func(s *Scenario, t *Traffic) {
			t.Cold, t.Hot, s.Nodes = 700, 2000, 4
			s.Faults = []Fault{{Kind: Pause, At: 12 * second, For: 3 * second}}
		}),
		shapeOf("crowd-failover", crammedOpening(0), lasting(19*second), func(s *Scenario, t *Traffic) {
			t.Players, t.Hot, t.Retries, t.Crowd, s.Partitions = 0, 1500, 9, 0, 1
			s.Faults = []Fault{{Kind: Cut, At: 13 * second, For: 6 * second}}
		}),
		shapeOf("stalling", slowCrowd(250), func(s *Scenario, _ *Traffic) {
			for at := second; at < 17*second; at += 1700 * ms {
				s.Faults = append(s.Faults, Fault{Kind: RouterPause, At: at, For: 700 * ms})
			}
		}),
		shapeOf("backlog", Scenario{
			Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 500}, ReadBudget: 200, WriteBudget: 200, Partitions: 2,
			Traffic: Traffic{Duration: 20 * second, Writes: 0.7, Cold: 130, Players: 1000, SteadyKeys: 3, SurgeAt: 5 * second, Hot: 500, HotKeys: 20, Retries: 2},
			Faults:  []Fault{{Kind: Pause, Node: 1, At: 10 * second, For: 1500 * ms}, {Kind: Pause, Node: 2, At: 10 * second, For: 1500 * ms}},
		}),
	}
}

// growthShapes have bystanders who ask for much more than they did, though never for more than the budget.
func growthShapes() []Opening {
	return []Opening{
		shapeOf("on-demand", playersGrowBesideHotKeys()),
		shapeOf("on-demand-crowds", playersGrowBesideHotKeys(), func(s *Scenario, _ *Traffic) { s.ForCrowds = true }),
		shapeOf("round-ends", roundEnds(500)),
	}
}
