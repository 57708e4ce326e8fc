package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/lab/history"
	"heatsink/internal/lab/knownbug"
)

// bystandersOfOnePartition plays the traffic and the faults with several seeds, so that no result rests on one order of events.
// It sums up those who came from the given time on.
func bystandersOfOnePartition(t *testing.T, from time.Duration, traffic Traffic, faults ...Fault) (sum Bystanders) {
	for seed := range uint64(4) {
		r := Play(t, Scenario{
			Seed: 1 + seed, Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 60}, ReadBudget: 1000, WriteBudget: 1000, Partitions: 1,
			Traffic: traffic, Faults: faults,
		}, NoBystanders) // the callers compare what bystanders get
		for _, o := range r.Outcomes {
			switch {
			case o.Class == Hot || o.At < from:
			case o.Admitted:
				sum.Longest = max(sum.Longest, o.Waited)
			default:
				sum.Refused++
			}
		}
	}
	return sum
}

// Bystanders ask for half of the ceiling, and hot keys for twice all of it. The old leader kept enough for the bystanders.
func TestBystandersDoNotWaitAgainOnceTheyHaveANewLeader(t *testing.T) {
	if knownbug.Fails(t, "F9", `for the new leader's ceiling`) {
		return
	}
	t.Parallel()
	traffic := Traffic{
		Duration: 14 * time.Second, Writes: 1, Cold: 15, ColdUnits: []uint32{1, 1, 4},
		SurgeAt: time.Second, Hot: 120, HotKeys: 30, Retries: 2,
	}
	const at = 10 * time.Second
	calm := bystandersOfOnePartition(t, at, traffic)
	if b := bystandersOfOnePartition(t, at, traffic, Fault{At: at, For: at, Kind: Cut}); b.Longest > calm.Longest+100*ms {
		t.Errorf("one waited %v for the new leader's ceiling, and none over %v if the old one stayed", b.Longest, calm.Longest)
	}
}

// The next leader starts with an empty ceiling, and the backlog has no time to spare.
func TestMovingALeaderThatHoldsABacklogRefusesNoMoreOfIt(t *testing.T) {
	if knownbug.Fails(t, "F9", `were refused, and \d+ if the leader stayed`) {
		return
	}
	t.Parallel()
	const at, length = 3 * time.Second, 3500 * ms
	traffic := Traffic{Duration: 12 * time.Second, Writes: 1, Cold: 42}
	faults := []Fault{{At: at, For: length, Kind: Pause, Node: 1}, {At: at, For: length, Kind: Pause, Node: 2}}
	stayed := bystandersOfOnePartition(t, at, traffic, faults...)
	for node := range 3 { // whichever leads by then
		faults = append(faults, Fault{At: at + length + 600*ms, Kind: Handover, Node: node})
	}
	const chance = 12
	if moved := bystandersOfOnePartition(t, at, traffic, faults...); moved.Refused > stayed.Refused+chance {
		t.Errorf("%d were refused, and %d if the leader stayed", moved.Refused, stayed.Refused)
	}
}

// One fault should stop no key for 1.5 s. This one is written evenly, ten times a second. Its partition has always been at its ceiling, so it has no baseline.
func TestASteadyKeyWithoutABaselineIsSoonServedByANewLeader(t *testing.T) {
	if knownbug.Fails(t, "F9", `it was next served`) {
		return
	}
	t.Parallel()
	const at, end, limit = 8 * time.Second, 14 * time.Second, 1500 * ms
	for seed := range uint64(40) {
		s := Scenario{
			Seed: 1 + seed, Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 60}, ReadBudget: 1000, WriteBudget: 1000, Partitions: 1,
			Traffic: Traffic{Duration: end, Writes: 1, Cold: 48, Hot: 150, HotKeys: 10}, Faults: []Fault{{At: at, For: at, Kind: Cut}},
		}
		script := append(s.Traffic.Arrivals(s.Seed), scriptedWrites(rand.New(rand.NewPCG(1, 1)), 0, end, 10, 77, 1, Steady)...)
		served := end
		for _, o := range playScripted(t, s, script, OpenBug("F9", 400, history.NotRefused)).Outcomes {
			if o.Class == Steady && o.Admitted && o.At >= at {
				served = min(served, o.Decided)
			}
		}
		if served-at > limit {
			t.Fatalf("seed %d: it was next served %v after its leader was cut off", s.Seed, served-at)
		}
	}
}
