package sim

import (
	"math/rand/v2"
	"time"
)

// These families of seeds play a Scenario, with production's settings. Each has a million seeds.
const (
	firstOpeningSeed  = 2_000_000_000
	firstOverloadSeed = 3_000_000_000
	firstColdSeed     = 4_000_000_000
	firstBacklogSeed  = 5_000_000_000
	firstShapeSeed    = 12_000_000_000
	firstNarrowSeed   = 13_000_000_000
)

// From firstCellSeed on, the faulty runs have cells of three or four nodes, and a table on more than three has several pools.
const firstCellSeed = 22_000_000_000

// scenarioOf draws the seed's scenario, if it is of a family that has them.
func scenarioOf(seed uint64) (s Scenario, ok bool) {
	draw := &world{rng: rand.New(rand.NewPCG(seed, 3))}
	switch {
	case among(seed, firstOpeningSeed):
		s = draw.opening(seed - firstOpeningSeed)
	case among(seed, firstOverloadSeed):
		s = draw.overload(seed - firstOverloadSeed)
	case among(seed, firstColdSeed):
		s = draw.coldDisk(seed - firstColdSeed)
	case among(seed, firstBacklogSeed):
		s = draw.backlog(seed - firstBacklogSeed)
	case among(seed, firstShapeSeed):
		s = draw.shape(seed - firstShapeSeed)
	case among(seed, firstNarrowSeed):
		s = draw.narrowOverload(seed - firstNarrowSeed)
	default:
		return s, false
	}
	s.Seed = seed
	return s, true
}

// singleFaults each leave every partition a majority.
var singleFaults = []string{Crash, Pause, Cut, Handover, "power cut", "graceful stop", "one-way cut", "partial cut", "firewall", "empty disk", "new control"}

// opening takes the tournament's openings in turn, beside some quiet tables. A fault falls into two surges of three.
func (w *world) opening(n uint64) Scenario {
	presets := Presets()
	s := presets[n%uint64(len(presets))].shrunk()
	s.Neighbours = Neighbours{Tables: 3, Partitions: 6, Rate: 60}
	s.Traffic.Duration = s.Traffic.SurgeAt + s.Traffic.Ramp + 5*time.Second
	if !w.oneIn(3) {
		at := s.Traffic.SurgeAt + w.between(0, s.Traffic.Ramp+2*time.Second)
		s.Faults = []Fault{{At: at, For: w.between(100*ms, 3*time.Second), Node: w.rng.IntN(s.Nodes), Kind: pick(w, singleFaults...)}}
	}
	return s
}

// shrunk returns a quarter of a large table, with a quarter of its keys. Each partition and each key gets about what it did.
func (s Scenario) shrunk() Scenario {
	const by = 4
	if t := &s.Traffic; s.Partitions >= 10*by {
		s.ReadBudget, s.WriteBudget, s.Partitions = s.ReadBudget/by, s.WriteBudget/by, s.Partitions/by
		t.Cold, t.Crowd, t.Hot, t.HotKeys = t.Cold/by, t.Crowd/by, t.Hot/by, t.HotKeys/by
		t.SteadyKeys /= by
		if t.Packing > 0 {
			t.Packing = max(t.Packing, 1/float64(s.Partitions))
		}
	}
	return s
}

// shape takes in turn the surges that the tournament's smooth, fast hot keys don't show: hundreds of slow keys, keys that come in
// a game loop's ticks, and players who join late. Each asks for two or three times a budget, or a ceiling that may not split. Nothing fails.
func (w *world) shape(n uint64) Scenario {
	const calm, checked = 6 * time.Second, 9 * time.Second
	s := Scenario{
		Cluster:    Cluster{Nodes: pick(w, 3, 6), Routers: pick(w, 1, 4), Ceiling: 500},
		ReadBudget: 1, WriteBudget: 500, Partitions: pick(w, 2, 6), Reshape: true,
		Traffic: Traffic{Duration: calm + checked, Writes: 1, Cold: 60, SteadyKeys: 3, SurgeAt: calm, Hot: pick(w, 1000.0, 1500)},
	}
	if w.oneIn(2) {
		s.WriteBudget, s.Partitions, s.Reshape = 3000, 1, false
	}
	switch t := &s.Traffic; n % 3 {
	case 0:
		t.HotKeys, t.Ramp = pick(w, 200, 300, 400), w.between(time.Second, 3*time.Second)
	case 1:
		t.Tick = w.between(500*ms, 1500*ms)
		t.HotKeys = int(t.Hot * t.Tick.Seconds() / pick(w, 10.0, 16))
	case 2:
		t.HotKeys, t.Ramp = pick(w, 20, 50, 100), w.between(0, 2*time.Second)
		t.Joiners, t.JoinAt, t.JoinRate = 10, calm+t.Ramp+w.between(0, 3*time.Second), pick(w, 2.0, 5)
	}
	return s
}

// overload takes each way to run out of capacity in turn. The cluster has few requests for each
// connection, as production has, so that nothing batches by itself. In calm its links are half full or more.
func (w *world) overload(n uint64) Scenario {
	const calm, checked = 2 * time.Second, 3 * time.Second
	kinds := []string{Squeeze, SlowLink, Lag, Burst3, Outage}
	f := Fault{Kind: kinds[n%uint64(len(kinds))], At: calm, For: w.between(time.Second, 6*time.Second), Share: pick(w, 0.03, 0.1, 0.3)}
	return Scenario{
		Cluster:    Cluster{Nodes: 12, Routers: 16, Ceiling: 500, NodeLink: Link{Packets: 1250, Bytes: ampleLink.Bytes}},
		ReadBudget: 100, WriteBudget: 100, Partitions: 3,
		Traffic:    Traffic{Duration: calm + f.For + overloadLimit + checked, Writes: 0.3, Cold: 10},
		Neighbours: Neighbours{Tables: 100, Partitions: 400, Rate: 500},
		Faults:     []Fault{f},
	}
}

// narrowOverload leaves the links less to spare, and lasts long enough for every table to run out of tokens. Asks for more,
// if nothing bounded them, would then keep the links full for good. On overload's own links they mostly die down in time.
func (w *world) narrowOverload(n uint64) Scenario {
	const length, checked = 4 * time.Second, 3 * time.Second
	kinds := []string{Squeeze, Lag, Outage}
	s := w.overload(n)
	f := &s.Faults[0]
	f.Kind, f.For, f.Share = kinds[n%uint64(len(kinds))], length, 0.1
	s.NodeLink.Packets, s.Traffic.Duration = 1050, f.At+length+overloadLimit+checked
	return s
}

// coldDisk gives a table more work for the disk than that can do, in each of three ways in turn. Another table's data is all in memory.
func (w *world) coldDisk(n uint64) Scenario {
	s := Scenario{
		Cluster:    Cluster{Nodes: 3, Routers: 4, Ceiling: 20_000},
		ReadBudget: 3000, WriteBudget: 3000, Partitions: 3, ReadTime: w.between(150*ms, 250*ms),
		Traffic:    Traffic{Duration: 6 * time.Second, Writes: 0.3, Hot: 1800, HotKeys: 100_000},
		Neighbours: Neighbours{Tables: 1, Partitions: 1, Rate: 600},
	}
	switch n % 3 {
	case 1: // a few keys flood
		s.Traffic.Writes, s.Traffic.HotKeys = 1, 6
		s.HotLimit = s.ReadTime + 100*ms // it may wait for one job, but not for that and then its own
		s.CheckTime = s.ReadTime
	case 2:
		s.Traffic.Hot = 100
		s.Faults = []Fault{{At: time.Second, Kind: Retries}}
	}
	return s
}

// backlog stops most nodes for a while, under each of the torture's two tables in turn. Their players come back
// every few seconds and retry what fails, so the nodes wake to several seconds of all that the table may serve.
func (w *world) backlog(n uint64) Scenario {
	const calm, checked = 6 * time.Second, 10 * time.Second
	s := Scenario{
		Cluster:    Cluster{Nodes: pick(w, 4, 6), Routers: 3, Ceiling: 60},
		ReadBudget: 180, WriteBudget: 180, Partitions: 12, Reshape: true,
		Traffic: Traffic{Writes: 0.55, Cold: 150, Players: 600, Patience: 2, SurgeAt: 2 * time.Second, Hot: 72, HotKeys: 1, Retries: 2},
	}
	if t := &s.Traffic; n%2 == 1 {
		s.ReadBudget, s.WriteBudget, s.Partitions = 24, 24, 6
		t.Cold, t.Players, t.Hot, t.HotKeys = 9, 60, 87, 10
	}
	length, kind := w.between(time.Second, pick(w, 3*time.Second, 6*time.Second, 20*time.Second)), pick(w, Pause, Crash)
	for _, node := range w.rng.Perm(s.Nodes)[:pick(w, 2, s.Nodes-1, s.Nodes-1)] {
		s.Faults = append(s.Faults, Fault{At: calm, For: length, Node: node, Kind: kind})
	}
	s.Traffic.Duration = calm + length + checked
	return s
}
