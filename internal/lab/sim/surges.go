package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// These scenarios are shared by the scorecard's shapes and by tests.

func preset(name string) Scenario {
	presets := Presets()
	return presets[slices.IndexFunc(presets, func(o Opening) bool { return o.Name == name })].Scenario
}

// crammedOpening is two of the 40 partitions of the tournament under crammed. One has all the hot keys, at nine times its ceiling.
// Each player comes about every 3 s, as the tournament's do in its first seconds, when it has written only a few that it can read.
func crammedOpening(seed uint64) Scenario {
	return Scenario{
		Seed: seed, Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: 500}, ReadBudget: 6160, WriteBudget: 3840, Partitions: 2,
		Traffic: Traffic{
			Duration: 13 * time.Second, Writes: 0.3, Cold: 91, Crowd: 224, Players: 250, BurstShare: 0.2, BurstSize: 8, SteadyKeys: 18, Beside: true,
			ColdUnits: []uint32{1, 1, 1, 1, 1, 1, 1, 1, 2, 6},
			SurgeAt:   7 * time.Second, Ramp: 2 * time.Second, Hot: 4480, HotKeys: 300, Skew: 1, Packing: 0.5,
		},
	}
}

// smallOpening is the tournament under laptop and twice, with a budget of 500. Most of its 300 hot keys come less than once a second.
func smallOpening() Scenario {
	return Scenario{
		Cluster: Cluster{Nodes: 3, Routers: 1, Ceiling: 500}, ReadBudget: 308, WriteBudget: 192, Partitions: 2,
		Traffic: Traffic{
			Duration: 17 * time.Second, Writes: 0.3, Cold: 245, Crowd: 41, BurstShare: 0.2, BurstSize: 8, SteadyKeys: 6, ColdUnits: []uint32{1, 1, 1, 1, 1, 1, 1, 1, 2, 6},
			SurgeAt: 7 * time.Second, Ramp: 2 * time.Second, Hot: 651, HotKeys: 300, Skew: 1,
		},
	}
}

// slowCrowd spreads 500 writes a second over so many keys, on a budget of 200.
func slowCrowd(keys int) Scenario {
	return Scenario{
		Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 500}, ReadBudget: 200, WriteBudget: 200, Partitions: 4,
		Traffic: Traffic{Duration: 18 * time.Second, Writes: 1, Cold: 66, BurstShare: 0.55, BurstSize: 3, SurgeAt: 6 * time.Second, Hot: 500, HotKeys: keys},
	}
}

// joinersInAShiftingSurge has ten keys begin at 3 requests a second, in a surge whose keys each send 9 or more, and change every 3 s.
func joinersInAShiftingSurge(seed uint64) Scenario {
	s := preset("changing")
	s.Seed, s.Nodes, s.Routers, s.Partitions, s.ReadBudget, s.WriteBudget = seed, 3, 2, 8, 1232, 768
	t := &s.Traffic
	t.Cold, t.Crowd, t.Hot, t.HotKeys, t.SurgeAt, t.Duration = 1096, 164, 2604, 60, 5*time.Second, 16*time.Second
	t.Joiners, t.JoinAt, t.JoinRate = 10, 7*time.Second, 3
	return s
}

// surgeOfLargeWrites lands on 150 keys. Some bystanders' items are large too, and all together they ask for two thirds of the budget.
func surgeOfLargeWrites() Scenario {
	s := scriptedTable(400, 4, 14*time.Second)
	s.Traffic = Traffic{
		Duration: 14 * time.Second, Writes: 1, Cold: 35, ColdUnits: []uint32{1, 1, 4, 24},
		SurgeAt: 6 * time.Second, Ramp: time.Second, Hot: 1200, HotKeys: 150, HotUnits: 16,
	}
	return s
}

const wideSurgeAt, wideSurgeEnd = 6 * time.Second, 24 * time.Second

// wideSurge is within its table's budget. The nodes' links carry the ordinary keys with room to spare, but not the surge as well.
func wideSurge(seed uint64, hotKeys int) Scenario {
	return Scenario{
		Seed: seed, Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 500, NodeLink: Link{Packets: 1e6, Bytes: 90_000}},
		ReadBudget: 2000, WriteBudget: 2000, Partitions: 16, Reshape: true,
		Traffic: Traffic{Duration: wideSurgeEnd, Writes: 0.4, Cold: 400, SurgeAt: wideSurgeAt, Ramp: 2 * time.Second, Hot: 1400, HotKeys: hotKeys},
	}
}

func scriptedTable(budget float64, partitions int, length time.Duration) Scenario {
	return Scenario{
		Seed: 1, Cluster: Cluster{Nodes: 6, Routers: 2, Ceiling: 500},
		ReadBudget: 1, WriteBudget: budget, Partitions: partitions, Traffic: Traffic{Duration: length},
	}
}

// scriptedWrites are evenly spaced, so many a second. A hash of zero gives each a key of its own.
func scriptedWrites(random *rand.Rand, from, to time.Duration, perSecond float64, hash uint64, units uint32, class Class) (script []Request) {
	gap := time.Duration(float64(time.Second) / perSecond)
	for at := from; at < to; at += gap {
		script = append(script, Request{At: at, Hash: cmp.Or(hash, random.Uint64()), Units: units, Class: class, Write: true})
	}
	return script
}

// playersGrowBesideHotKeys has three keys spend an on-demand table's spare budget. Players then grow to five ceilings, and five eighths of the budget.
func playersGrowBesideHotKeys() Scenario {
	return Scenario{
		Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: 200}, ReadBudget: 1600, WriteBudget: 1600, Partitions: 1, Reshape: true, OnDemand: true,
		Traffic: Traffic{Duration: 22 * second, Cold: 50, SurgeAt: 2 * second, Hot: 1200, HotKeys: 3, HotUnits: 8},
		Amend: func(t Traffic, all []Request) []Request {
			more := Traffic{Duration: t.Duration, SurgeAt: 6 * second, Ramp: 10 * second, Hot: 19 * t.Cold, HotKeys: 1}
			for _, r := range more.Arrivals(all[0].Hash) {
				r.Class, r.Hash = Cold, rand.NewPCG(r.Hash, uint64(r.At)).Uint64()
				all = append(all, r)
			}
			return all
		},
	}
}

// roundEnds has no hot key. Every 6 s, game servers load and save new players within 0.4 s, as many as 2 s of the write budget.
func roundEnds(budget float64) Scenario {
	const spread = 400 * ms
	s := scriptedTable(budget, 2, 14*second)
	s.Nodes, s.Ceiling, s.ReadBudget, s.GameServers, s.Traffic.SurgeAt = 3, productionCeiling, 4*budget, int(budget/125), 3*second
	s.Script = func(seed uint64) []Request {
		random := rand.New(rand.NewPCG(seed, 8))
		script := scriptedWrites(random, 0, 14*second, budget/20, 0, 1, Cold)
		for _, end := range []time.Duration{3 * second, 9 * second} {
			for _, save := range scriptedWrites(random, end, end+spread, 2*budget/spread.Seconds(), 0, 1, Burst) {
				load := save
				load.Write, save.At = false, save.At+40*ms
				script = append(script, load, save)
			}
		}
		return script
	}
	return s
}
