package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// Promise 6. One key floods with items of 400 KB, on a small budget. The bystanders come once each, and ask for a fifth of it.
func TestAHotKeysDebtRefusesNoBystander(t *testing.T) {
	if knownbug.Fails(t, "F5") {
		return
	}
	t.Parallel()
	const surgeAt, end = 10 * time.Second, 40 * time.Second
	for name, c := range map[string]struct {
		budget     float64
		partitions int
		units      uint32
	}{"of 1 KiB": {25, 6, 1}, "of 8 KiB": {100, 4, 8}, "of 40 KiB": {100, 4, 40}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 1))
			script := scriptedWrites(random, 0, end, c.budget/5/float64(c.units), 0, c.units, Cold)
			script = append(script, scriptedWrites(random, surgeAt, end, 20, random.Uint64(), 400, Hot)...)
			s := scriptedTable(c.budget, c.partitions, end)
			s.Reshape = true
			r := playScripted(s, script)
			if asked, refused := scriptedTally(r, Cold, 0, surgeAt); refused > 0 {
				t.Fatalf("%d of %d were refused before the surge", refused, asked)
			}
			if asked, refused := scriptedTally(r, Cold, surgeAt, end); refused > 0 {
				t.Errorf("%d of %d bystanders were refused, and one that was served waited %v", refused, asked, r.Bystanders().Longest)
			}
		})
	}
}

// Promise 5. One large write is followed by small ones, at just the budget's rate. No fault is needed.
func TestALargeItemKeepsATableWithinItsBudget(t *testing.T) {
	if knownbug.Fails(t, "F4") {
		return
	}
	t.Parallel()
	const end = 20 * time.Second
	for _, c := range []struct {
		budget float64
		units  uint32
	}{{5, 400}, {25, 400}, {100, 400}, {200, 400}, {25, 64}, {10, 16}} {
		random := rand.New(rand.NewPCG(1, 1))
		script := scriptedWrites(random, time.Second, 2*time.Second, 1, 0, c.units, Hot)
		script = append(script, scriptedWrites(random, time.Second+10*ms, end, c.budget, 0, 1, Hot)...)
		if peak := playScripted(scriptedTable(c.budget, 1, end), script).PeakShare(); peak > 1.1 {
			t.Errorf("with one item of %d units, a budget of %.0f was admitted %.0f%% in 10 s", c.units, c.budget, 100*peak)
		}
	}
}

// A write of 400 units on a budget of 10 is paid off in 40 s. The table is idle for 50 s more, and its leader then hands over.
func TestADebtThatWasRepaidDoesNotReturnWithTheNextLeader(t *testing.T) {
	if knownbug.Fails(t, "F5") {
		return
	}
	t.Parallel()
	const handover, end = 90 * time.Second, 130 * time.Second
	random := rand.New(rand.NewPCG(1, 1))
	s := scriptedTable(10, 1, end)
	s.Nodes, s.Faults = 3, []Fault{{Kind: Handover, At: handover}}
	script := scriptedWrites(random, 0, time.Second, 1, 0, 400, Hot)
	script = append(script, scriptedWrites(random, handover+5*time.Second, end, 0.2, 0, 12, Cold)...)
	if asked, refused := scriptedTally(playScripted(s, script), Cold, 0, end); refused > 0 {
		t.Errorf("%d of %d writes were refused, which together ask for a quarter of the budget", refused, asked)
	}
}

// Promise 5. An item of 400 KB is read every 2 s on a budget of 10, while the nodes are restarted in turn.
func TestReadsOfALargeItemKeepToTheBudgetThroughRestarts(t *testing.T) {
	if knownbug.Fails(t, "F4") {
		return
	}
	t.Parallel()
	const hash, end = 77, 30 * time.Second
	s := scriptedTable(1000, 1, end)
	s.Nodes, s.ReadBudget = 3, 10
	for i := range 8 {
		s.Faults = append(s.Faults, Fault{Kind: "graceful stop", At: 6*time.Second + time.Duration(i)*2500*ms, For: 200 * ms, Node: i % 3})
	}
	random := rand.New(rand.NewPCG(1, 1))
	script := scriptedWrites(random, 5*time.Second, end, 0.5, hash, 1, Hot)
	for i := range script {
		script[i].Write = false
	}
	r := playScripted(s, append(script, scriptedWrites(random, 0, time.Second, 1, hash, 400, Hot)...))
	if peak := r.Peak(false) / s.ReadBudget / 10; peak > 1.1 {
		t.Errorf("%.0f%% of the budget was admitted in 10 s", 100*peak)
	}
}

// Promise 8. Four nodes of six stay down. One partition keeps its majority, and is asked for a quarter of its own slice.
func TestAPartitionWithAMajorityServesWhileTheRestOfItsTableHasNone(t *testing.T) {
	if knownbug.Fails(t, "H14") {
		return
	}
	t.Parallel()
	const from, end = 8 * time.Second, 60 * time.Second
	served := func(budget float64) int {
		s := scriptedTable(budget, 6, end)
		for node := range 4 {
			s.Faults = append(s.Faults, Fault{Kind: Crash, At: time.Second, For: end, Node: node + 2})
		}
		script := scriptedWrites(rand.New(rand.NewPCG(1, 1)), from, end-5*time.Second, 1, 0, 2, Hot)
		asked, refused := scriptedTally(playScripted(s, script), Hot, 0, end)
		return asked - refused
	}
	if ample, small := served(1000), served(10); ample == 0 {
		t.Fatal("no partition has kept its majority")
	} else if small == 0 {
		t.Errorf("on a budget of 1,000, %d writes reached a partition with a majority and were served. On a budget of 10, none was", ample)
	}
}
