package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// One key floods with items of 400 KB, on a small budget. The bystanders come once each, and ask for a fifth of it.
func TestAHotKeysDebtRefusesNoBystander(t *testing.T) {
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
			r := playScripted(t, s, script)
			if asked, refused := scriptedTally(r, Cold, 0, surgeAt); refused > 0 {
				t.Fatalf("%d of %d were refused before the surge", refused, asked)
			}
			if asked, refused := scriptedTally(r, Cold, surgeAt, end); refused > 0 {
				t.Errorf("%d of %d bystanders were refused, and one that was served waited %v", refused, asked, r.Bystanders().Longest)
			}
		})
	}
}

// One large write is followed by small ones, at just the budget's rate. No fault is needed.
func TestALargeItemKeepsATableWithinItsBudget(t *testing.T) {
	t.Parallel()
	const end = 20 * time.Second
	for _, c := range []struct {
		budget float64
		units  uint32
	}{{5, 400}, {25, 400}, {100, 400}, {200, 400}, {25, 64}, {10, 16}} {
		random := rand.New(rand.NewPCG(1, 1))
		script := scriptedWrites(random, time.Second, 2*time.Second, 1, 0, c.units, Hot)
		script = append(script, scriptedWrites(random, time.Second+10*ms, end, c.budget, 0, 1, Hot)...)
		if peak := playScripted(t, scriptedTable(c.budget, 1, end), script).PeakShare(); peak > 1.1 {
			t.Errorf("with one item of %d units, a budget of %.0f was admitted %.0f%% in 10 s", c.units, c.budget, 100*peak)
		}
	}
}

// A write of 400 units on a budget of 10 is paid off in 40 s. The table is idle for 50 s more, and its leader then hands over.
func TestADebtThatWasRepaidDoesNotReturnWithTheNextLeader(t *testing.T) {
	t.Parallel()
	const handover, end = 90 * time.Second, 130 * time.Second
	random := rand.New(rand.NewPCG(1, 1))
	s := scriptedTable(10, 1, end)
	s.Nodes, s.Faults = 3, []Fault{{Kind: Handover, At: handover}}
	script := scriptedWrites(random, 0, time.Second, 1, 0, 400, Hot)
	script = append(script, scriptedWrites(random, handover+5*time.Second, end, 0.2, 0, 12, Cold)...)
	if asked, refused := scriptedTally(playScripted(t, s, script), Cold, 0, end); refused > 0 {
		t.Errorf("%d of %d writes were refused, which together ask for a quarter of the budget", refused, asked)
	}
}

// An item of 400 KB is read every 2 s on a budget of 10, while the nodes are restarted in turn.
func TestReadsOfALargeItemKeepToTheBudgetThroughRestarts(t *testing.T) {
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
	r := playScripted(t, s, append(script, scriptedWrites(random, 0, time.Second, 1, hash, 400, Hot)...))
	if peak := r.Peak(false) / s.ReadBudget / 10; peak > 1.1 {
		t.Errorf("%.0f%% of the budget was admitted in 10 s", 100*peak)
	}
}

// The table may be admitted 550 units in 10 s, and its largest item costs 200. Nothing fails.
func TestLargeItemsKeepToTheBudget(t *testing.T) {
	t.Parallel()
	r := Play(t, Scenario{
		ReadBudget: 50, WriteBudget: 50, Partitions: 1, Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: 500},
		Traffic: Traffic{Duration: 60 * time.Second, Writes: 1, Cold: 10, Hot: 20, HotKeys: 6, HotUnits: 200},
	})
	if peak := r.PeakShare(); peak > 1.1 {
		t.Errorf("it was admitted %.1f%% of its budget in 10 s", 100*peak)
	}
}

// An idle table is sent one item of up to ten seconds of its budget, and a crowd then takes all that it can get.
// Meanwhile leaders are replaced, so their successors must make up for what the item was advanced.
func TestALargeItemIsServedAndMadeUpForWhoeverLeads(t *testing.T) {
	t.Parallel()
	const itemAt, end = 12 * time.Second, 30 * time.Second
	for _, fault := range []string{"", Crash, Pause, Handover, "graceful stop"} {
		for _, c := range []struct {
			budget     float64
			partitions int
			units      uint32
		}{{40, 1, 400}, {40, 6, 400}, {100, 4, 400}, {5, 3, 20}} {
			t.Run(fmt.Sprint(fault, c), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(1, 1))
				s := scriptedTable(c.budget, c.partitions, end)
				s.Nodes = 3
				for i := 0; i < 3 && fault != ""; i++ {
					s.Faults = append(s.Faults, Fault{Kind: fault, At: itemAt + 500*ms + time.Duration(i)*2500*ms, For: time.Second, Node: i})
				}
				script := scriptedWrites(random, itemAt, itemAt+time.Second, 1, 0, c.units, Cold)
				r := playScripted(t, s, append(script, scriptedWrites(random, itemAt+400*ms, end, 2*c.budget, 0, 1, Hot)...))
				if _, refused := scriptedTally(r, Cold, 0, end); refused > 0 || r.PeakShare() > 1.1 {
					t.Errorf("the item was refused %d times, and %.0f%% of the budget was admitted in 10 s", refused, 100*r.PeakShare())
				}
				if served := r.Served(end - 4*time.Second); fault == "" && served < 0.9*c.budget {
					t.Errorf("once it was made up for, only %.0f units were served a second", served)
				}
			})
		}
	}
}

// The same for reads, of which a partition's log knows nothing else. The item is a quarter of what ten seconds hold.
func TestReadsOfALargeItemAreServedThroughRestarts(t *testing.T) {
	t.Parallel()
	const hash, end = 77, 40 * time.Second
	s := scriptedTable(1000, 1, end)
	s.Nodes, s.ReadBudget = 3, 40
	for i := range 4 {
		s.Faults = append(s.Faults, Fault{Kind: "graceful stop", At: 6*time.Second + time.Duration(i)*7*time.Second, For: 200 * ms, Node: i % 3})
	}
	random := rand.New(rand.NewPCG(1, 1))
	script := scriptedWrites(random, 5*time.Second, end, 1, hash, 100, Hot)
	for i := range script {
		script[i].Write = false
	}
	r := playScripted(t, s, append(script, scriptedWrites(random, 0, time.Second, 1, hash, 400, Cold)...))
	if asked, refused := scriptedTally(r, Hot, 0, end); asked-refused < 5 || r.PeakShare() > 1.1 {
		t.Errorf("%d of %d reads were served, and %.0f%% of the budget was admitted in 10 s", asked-refused, asked, 100*r.PeakShare())
	}
}

// A hot key with small items would take all that the bystanders leave, of the budget or of the ceiling. A player tries a large item every 3 s.
func TestAHotKeyDoesNotKeepALargeItemFromBeingServed(t *testing.T) {
	t.Parallel()
	const from, end = 12 * time.Second, 27 * time.Second
	for _, c := range []struct {
		budget     float64
		partitions int
	}{{100, 1}, {100, 4}, {2000, 1}} {
		random := rand.New(rand.NewPCG(1, 1))
		script := scriptedWrites(random, 0, end, 20, 0, 1, Cold)
		script = append(script, scriptedWrites(random, 0, end, min(2*c.budget, 700), random.Uint64(), 1, Hot)...)
		script = append(script, scriptedWrites(random, from, end, 1.0/3, random.Uint64(), 390, Steady)...)
		r := playScripted(t, scriptedTable(c.budget, c.partitions, end), script, NoBystanders)
		asked, refused := scriptedTally(r, Steady, 0, end)
		if b := r.Bystanders(Cold); refused == asked || b.Refused > 0 || r.PeakShare() > 1.1 {
			t.Errorf("%+v: %d of %d tries were refused, the peak was %.0f%%, and bystanders: %+v", c, refused, asked, 100*r.PeakShare(), b)
		}
	}
}

// These items are admitted, where the hot key's in TestAHotKeysDebtRefusesNoBystander are too large for one of its budgets.
func TestAHotKeysLargeItemsAreServedAndRefuseNoBystander(t *testing.T) {
	t.Parallel()
	const surgeAt, end = 10 * time.Second, 40 * time.Second
	for _, c := range []struct {
		budget          float64
		partitions      int
		units, hotUnits uint32
	}{{25, 6, 1, 100}, {25, 1, 1, 150}, {100, 4, 8, 400}, {100, 4, 40, 400}, {100, 1, 40, 100}} {
		random := rand.New(rand.NewPCG(2, 1))
		script := scriptedWrites(random, 0, end, c.budget/5/float64(c.units), 0, c.units, Cold)
		script = append(script, scriptedWrites(random, surgeAt, end, 20, random.Uint64(), c.hotUnits, Hot)...)
		r := playScripted(t, scriptedTable(c.budget, c.partitions, end), script)
		asked, refused := scriptedTally(r, Hot, 0, end)
		if b := r.Bystanders(); asked-refused < 2 || b.Refused > 0 || r.PeakShare() > 1.1 {
			t.Errorf("%+v: %d large items were served, the peak was %.0f%%, and bystanders: %+v", c, asked-refused, 100*r.PeakShare(), b)
		}
	}
}

// The item is admitted, unlike that of TestADebtThatWasRepaidDoesNotReturnWithTheNextLeader. The load after the handover is nearly all of the budget.
func TestAnAdvanceThatWasMadeUpForIsNotWithheldByTheNextLeader(t *testing.T) {
	t.Parallel()
	const itemAt, handover, end = 12 * time.Second, 40 * time.Second, 50 * time.Second
	random := rand.New(rand.NewPCG(1, 1))
	s := scriptedTable(50, 1, end)
	s.Nodes = 3
	for node := range s.Nodes {
		s.Faults = append(s.Faults, Fault{Kind: Handover, At: handover + time.Duration(node)*100*ms, Node: node})
	}
	script := scriptedWrites(random, itemAt, itemAt+time.Second, 1, 0, 400, Cold)
	r := playScripted(t, s, append(script, scriptedWrites(random, handover+time.Second, end, 45, 0, 1, Cold)...))
	if b := r.Bystanders(); b.Refused > 0 || b.Longest > 500*ms {
		t.Errorf("%+v", b)
	}
}

// A hot key leaves some of the savings to others, and so does a scan. That mustn't keep it from an item that needs them all.
func TestALargeItemIsServedOnTheLeastBudgetThoughItsKeyIsHot(t *testing.T) {
	t.Parallel()
	for _, partitions := range []int{1, 4} {
		script := scriptedWrites(rand.New(rand.NewPCG(1, 1)), 0, 40*time.Second, 20, 77, 400, Hot)
		asked, refused := scriptedTally(playScripted(t, scriptedTable(40, partitions, 40*time.Second), script), Hot, 0, time.Minute)
		if asked-refused < 3 {
			t.Errorf("%d partitions: %d were served in 40 s", partitions, asked-refused)
		}
	}
}

func TestAnItemThatNoTenSecondsCouldHoldIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	r := playScripted(t, scriptedTable(39, 1, 20*time.Second), scriptedWrites(random, 12*time.Second, 20*time.Second, 1, 0, 400, Cold), NoBystanders)
	if i := slices.IndexFunc(r.Outcomes, func(o Outcome) bool { return o.Admitted || o.Decided-o.At > 50*ms }); i >= 0 {
		t.Errorf("%+v", r.Outcomes[i])
	}
}

// Calm, large items and crowds come in any order, while leaders fail and the ceiling has partitions split.
func TestNoOrderOfLargeItemsAndFaultsPassesTheBudget(t *testing.T) {
	t.Parallel()
	const end = 45 * time.Second
	for seed := *first; seed < *first+*seeds/10; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := &world{rng: rand.New(rand.NewPCG(seed, 4))}
			budget := pick(w, 2.0, 10, 40, 100)
			s := scriptedTable(budget, 1+w.rng.IntN(6), end)
			s.Seed, s.Nodes, s.Reshape, s.Ceiling = seed, 3+w.rng.IntN(3), true, pick(w, 500, max(10, budget))
			var script []Request
			for at := time.Duration(0); at < end; {
				to := min(end, at+w.between(time.Second, 11*time.Second))
				switch units := uint32(1 + w.rng.IntN(min(400, int(10*budget)))); w.rng.IntN(3) {
				case 1:
					script = append(script, scriptedWrites(w.rng, at, to, pick(w, 0.5, 5), 0, units, Hot)...)
					fallthrough
				case 2:
					script = append(script, scriptedWrites(w.rng, at+300*ms, to, pick(w, 0.2, 2)*budget, 0, 1, Hot)...)
				}
				if !w.oneIn(3) {
					s.Faults = append(s.Faults, Fault{At: at + w.between(0, time.Second), For: w.between(100*ms, 3*time.Second), Node: w.rng.IntN(s.Nodes), Kind: pick(w, Crash, Pause, Cut, Handover)})
				}
				at = to
			}
			r := playScripted(t, s, script)
			if t.Logf("%.1f%% of the budget", 100*r.PeakShare()); r.PeakShare() > 1.1 {
				t.Fail()
			}
		})
	}
}

// A table is loaded with large items, as fast as its budget allows. Players then come at once, and ask for 70% of it.
func TestAQueueOfLargeItemsLeavesTheBudgetToThoseWhoComeAfter(t *testing.T) {
	t.Parallel()
	const from, to, end = 12 * time.Second, 24 * time.Second, 38 * time.Second
	for _, c := range []struct {
		budget     float64
		partitions int
		units      uint32
	}{{100, 1, 64}, {100, 4, 64}, {25, 1, 16}, {100, 4, 100}} {
		random := rand.New(rand.NewPCG(1, 1))
		script := scriptedWrites(random, from, to, 2*c.budget/float64(c.units), 0, c.units, Hot)
		script = append(script, scriptedWrites(random, to+3*time.Second, end, 0.7*c.budget, 0, 1, Cold)...)
		r := playScripted(t, scriptedTable(c.budget, c.partitions, end), script)
		asked, refused := scriptedTally(r, Hot, 0, end)
		if b := r.Bystanders(); b.Refused > 0 || b.Longest > time.Second || float64(asked-refused)*float64(c.units) < 12*c.budget {
			t.Errorf("%+v: %d large items were served, and bystanders: %+v", c, asked-refused, b)
		}
	}
}

// The table is sent nothing but an item of nearly nine seconds of its budget, again and again. One node or another hands over every 5 s.
func TestALargeItemIsServedInTheEndThoughLeadersKeepChanging(t *testing.T) {
	t.Parallel()
	const end = 60 * time.Second
	served := func(faults []Fault) int {
		s := scriptedTable(45, 4, end)
		s.Nodes, s.Faults = 3, faults
		asked, refused := scriptedTally(playScripted(t, s, scriptedWrites(rand.New(rand.NewPCG(1, 1)), 0, end, 0.25, 0, 390, Cold), NoBystanders), Cold, 0, end)
		return asked - refused
	}
	var faults []Fault
	for at := time.Second; at < end; at += 5 * time.Second {
		faults = append(faults, Fault{Kind: Handover, At: at, Node: len(faults) % 3})
	}
	if served(faults) == 0 {
		t.Errorf("none was served, and %d if the leaders stayed", served(nil))
	}
}

// The same item, while every partition changes its leader every 2 s, or one is split or merged twice a second.
func TestALargeItemIsServedAmidHandoversSplitsAndMerges(t *testing.T) {
	t.Parallel()
	const end = 60 * time.Second
	for kind, gap := range map[string]time.Duration{Handover: 2 * time.Second, SplitOrMerge: 1500 * ms} {
		for _, partitions := range []int{1, 4} {
			s := scriptedTable(45, partitions, end)
			s.Nodes = 3
			for at := time.Second; at < end; at += gap {
				for node := range s.Nodes {
					f := Fault{Kind: kind, At: at, Node: node}
					if kind == SplitOrMerge {
						f.At += time.Duration(node) * 500 * ms
					}
					s.Faults = append(s.Faults, f)
				}
			}
			r := playScripted(t, s, scriptedWrites(rand.New(rand.NewPCG(1, 1)), 0, end, 0.25, 0, 390, Cold), NoBystanders)
			asked, refused := scriptedTally(r, Cold, 0, end)
			if asked-refused < 2 || r.PeakShare() > 1.1 {
				t.Errorf("%s, %d partitions: %d were served, and %.0f%% of the budget was admitted in 10 s", kind, partitions, asked-refused, 100*r.PeakShare())
			}
		}
	}
}

// The same item, while one node after another is killed. A leader that dies can't pass on its savings.
func TestALargeItemIsServedThoughLeadersKeepCrashing(t *testing.T) {
	if knownbug.Fails(t, "F4", `none was served`) {
		return
	}
	t.Parallel()
	const end = 60 * time.Second
	s := scriptedTable(45, 1, end)
	s.Nodes = 3
	for at := time.Second; at < end; at += 2 * time.Second {
		s.Faults = append(s.Faults, Fault{Kind: Crash, At: at, For: 500 * ms, Node: len(s.Faults) % 3})
	}
	r := playScripted(t, s, scriptedWrites(rand.New(rand.NewPCG(1, 1)), 0, end, 0.25, 0, 390, Cold), NoBystanders)
	if asked, refused := scriptedTally(r, Cold, 0, end); asked == refused {
		t.Error("none was served")
	}
}

// Large items are always waiting, so they take whatever a successor believes was saved. Crowds come and go, and spend what was not.
func TestSavingsThatLeadersPassOnAreSpentOnlyOnce(t *testing.T) {
	t.Parallel()
	const end = 45 * time.Second
	for seed := *first; seed < *first+*seeds/20; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := &world{rng: rand.New(rand.NewPCG(seed, 5))}
			budget := pick(w, 10.0, 40)
			s := scriptedTable(budget, 1+w.rng.IntN(4), end)
			s.Seed, s.Nodes = seed, 3
			script := scriptedWrites(w.rng, 0, end, 1, 0, uint32(budget)*pick(w, uint32(2), 5, 8), Hot)
			for at := w.between(0, 11*time.Second); at < end; at += w.between(3*time.Second, 15*time.Second) {
				script = append(script, scriptedWrites(w.rng, at, min(end, at+w.between(time.Second, 5*time.Second)), 2*budget, 0, 1, Hot)...)
			}
			kinds := []string{Handover, Handover, SplitOrMerge, SplitOrMerge, pick(w, Handover, Pause, Cut, Crash)}
			for at, gap := time.Second, pick(w, 300*ms, 2*time.Second); at < end; at += w.between(0, gap) {
				f := Fault{At: at, Node: w.rng.IntN(s.Nodes), Kind: pick(w, kinds...)}
				if f.Kind != Handover && f.Kind != SplitOrMerge {
					f.For = w.between(100*ms, 3*time.Second)
				}
				s.Faults, at = append(s.Faults, f), at+f.For
			}
			r := playScripted(t, s, script)
			if t.Logf("%.1f%% of the budget", 100*r.PeakShare()); r.PeakShare() > 1.1 {
				t.Fail()
			}
		})
	}
}

// One item is advanced, and players then ask for 80% of the budget. The leader changes every 5 s, which by itself refuses nobody.
func TestAnAdvanceIsMadeUpForThoughLeadersKeepChanging(t *testing.T) {
	t.Parallel()
	const itemAt, from, end = 12 * time.Second, 32 * time.Second, 45 * time.Second
	s := scriptedTable(100, 1, end)
	s.Nodes = 3
	for at := itemAt + 2*time.Second; at < end; at += 5 * time.Second {
		for node := range s.Nodes { // whichever leads by then
			s.Faults = append(s.Faults, Fault{Kind: Handover, At: at, Node: node})
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	script := scriptedWrites(random, itemAt, itemAt+time.Second, 1, 0, 400, Steady)
	script = append(script, scriptedWrites(random, itemAt+time.Second, end, 80, 0, 1, Cold)...)
	r := playScripted(t, s, script, NoBystanders) // the item and the players together exceed the budget for a while
	if asked, refused := scriptedTally(r, Cold, from, end); refused > 0 {
		t.Errorf("%d of %d were refused, from %v after the item", refused, asked, from-itemAt)
	} else if share := shareUnserved(r, from, end); share > 0 {
		t.Errorf("%.1f%% took over a second, from %v after the item", 100*share, from-itemAt)
	}
}

// shareUnserved is of the requests that arose in a span of time: those that were refused, or took over a second.
func shareUnserved(r *Record, from, to time.Duration) float64 {
	var asked, unserved float64
	for _, o := range r.Outcomes {
		if o.At < from || o.At >= to {
			continue
		}
		asked++
		if !o.Admitted || o.Decided-o.At > time.Second {
			unserved++
		}
	}
	return unserved / asked
}
