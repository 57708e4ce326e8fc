package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// Four nodes of six stay down. One partition keeps its majority, and is asked for a quarter of its own slice.
func TestAPartitionWithAMajorityServesWhileTheRestOfItsTableHasNone(t *testing.T) {
	t.Parallel()
	const from, end = 8 * time.Second, 60 * time.Second
	served := func(budget float64) int {
		s := scriptedTable(budget, 6, end)
		for node := range 4 {
			s.Faults = append(s.Faults, Fault{Kind: Crash, At: time.Second, For: end, Node: node + 2})
		}
		script := scriptedWrites(rand.New(rand.NewPCG(1, 1)), from, end-5*time.Second, 1, 0, 2, Hot)
		asked, refused := scriptedTally(playScripted(t, s, script), Hot, 0, end)
		return asked - refused
	}
	if ample, small := served(1000), served(10); ample == 0 {
		t.Fatal("no partition has kept its majority")
	} else if small == 0 {
		t.Errorf("on a budget of 1,000, %d writes reached a partition with a majority and were served. On a budget of 10, none was", ample)
	}
}

// The same, but a write costs more than the survivors mint in ten seconds. The table is asked for less than a tenth of its budget.
func TestAPartitionWithAMajorityServesMoreThanItsOwnSlice(t *testing.T) {
	if knownbug.Fails(t, "H14", `a bystander is not refused|none was served`) {
		return
	}
	t.Parallel()
	const end = 200 * time.Second
	s := scriptedTable(10, 6, end)
	for node := range 4 {
		s.Faults = append(s.Faults, Fault{Kind: Crash, At: time.Second, For: end, Node: node + 2})
	}
	var script []Request
	for i := range uint64(6) { // one to each partition
		script = append(script, Request{At: time.Duration(i+1) * 30 * time.Second, Hash: i*(^uint64(0)/6) + 1<<32, Units: 25, Class: Cold, Write: true})
	}
	if asked, refused := scriptedTally(playScripted(t, s, script), Cold, 0, end); asked == refused {
		t.Error("none was served")
	}
}

// The messages about tokens take up to 400 ms, and pings don't. The load is 80% of the budget, and even, so each node nearly lives off its own slice.
func TestNodesWhoseLoansAreSlowDoNotLendEachOtherWhatTheyWaitFor(t *testing.T) {
	t.Parallel()
	const end = 20 * time.Second
	for seed := range uint64(3) {
		s := scriptedTable(100, 6, end)
		s.Seed, s.Jitter, s.PoolOnly = 1+seed, 400*ms, true
		script := scriptedWrites(rand.New(rand.NewPCG(seed, 1)), 0, end, 80, 0, 1, Cold)
		if asked, refused := scriptedTally(playScripted(t, s, script), Cold, 0, end); refused > 0 {
			t.Fatalf("seed %d: %d of %d were refused", s.Seed, refused, asked)
		}
	}
}

// One node leads most of the table, and so lends its reserve while ordinary requests wait everywhere. Its disk stalls, it is paused, and loans are late.
func TestLendingTheReserveKeepsToTheBudget(t *testing.T) {
	t.Parallel()
	const end = 30 * time.Second
	for seed := *first; seed < *first+*seeds/50; seed++ {
		w := &world{rng: rand.New(rand.NewPCG(seed, 6))}
		budget := pick(w, 10.0, 50)
		s := scriptedTable(budget, 3+w.rng.IntN(4), end)
		s.Seed, s.Nodes, s.Jitter, s.PoolOnly = seed, 3, pick(w, 0, 50*ms, 400*ms), true
		s.Faults = []Fault{{Kind: Handover, Node: w.rng.IntN(s.Nodes)}}
		for at := w.between(2*time.Second, 12*time.Second); at < end; at += w.between(3*time.Second, 12*time.Second) {
			s.Faults = append(s.Faults, Fault{At: at, For: w.between(100*ms, 2*time.Second), Node: w.rng.IntN(s.Nodes), Kind: pick(w, "slow disk", "overload", Pause, Cut, Crash, Handover)})
		}
		r := playScripted(t, s, scriptedWrites(w.rng, 2*time.Second, end, pick(w, 1.1, 1.5, 3)*budget, 0, 1, Cold), NoBystanders)
		if t.Logf("seed %d: %.1f%% of the budget", seed, 100*r.PeakShare()); r.PeakShare() > 1.1 {
			t.Fail()
		}
	}
}
