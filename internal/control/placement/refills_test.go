package placement

import (
	"slices"
	"testing"
	"time"
)

// wipe has every partition of a node begin to refill it. None of that ever ends.
func (w *world) wipe(address string) {
	for _, p := range slices.Clone(w.byAddress[address].partitions) {
		w.edit(p.id, func(p *Partition) {
			if p.Joining, p.Changing = address, true; p.Leader == address {
				p.Leader = ""
				for p.Leader == "" || p.Leader == address {
					p.Leader = p.Voters[w.rand.IntN(Replicas)]
				}
			}
		})
	}
}

// secondsUntil gives up after ten minutes.
func (w *world) secondsUntil(done func() bool) int {
	w.t.Helper()
	for seconds := range 600 {
		if done() {
			return seconds
		}
		w.second()
	}
	w.t.Fatal("it never happened")
	return 0
}

func (w *world) emptied(address string) func() bool {
	return func() bool { return w.Usage(address).Replicas == 0 }
}

func TestRefillsHoldUpNoRepair(t *testing.T) {
	for story, c := range map[string]struct {
		nodes int
		wiped []int
	}{
		"one shares the dead node's senders":   {12, []int{0}},
		"two are more than the limit on moves": {60, []int{0, 6}},
	} {
		t.Run(story, func(t *testing.T) {
			rebuild := func(wiped []int) int {
				w := newWorld(t, c.nodes, 3)
				w.fill(500 * c.nodes / Replicas)
				for _, i := range wiped {
					w.wipe(name(i))
				}
				w.set(name(3), Dead)
				defer w.wantZones(3)
				return w.secondsUntil(w.emptied(name(3)))
			}
			alone, beside := rebuild(nil), rebuild(c.wiped)
			t.Logf("a dead node is rebuilt in %d s, and beside refills in %d", alone, beside)
			if beside > 2*alone { // they are receivers no more
				t.Error("want at most twice as long")
			}
		})
	}
}

func TestALongRefillIsDealtOutOverItsZoneAfterADeadNodesReplicas(t *testing.T) {
	w := newWorld(t, 15, 3)
	w.fill(2500)
	w.SetGrace(10*time.Minute, 10*time.Minute)
	w.SpreadRefills(true)
	wiped, dead := name(0), name(3)
	w.wipe(wiped)
	for w.now < refillPatience-time.Second {
		if steps := w.second(); count(steps, Move) > 0 {
			t.Fatalf("a short refill is disturbed: %v", steps)
		}
	}
	w.set(dead, Dead)
	for _, s := range w.second() {
		if s.Kind == Move && s.From != dead {
			t.Fatalf("%v goes before the dead node's replicas", s)
		}
	}
	took := w.secondsUntil(func() bool { return w.emptied(dead)() && !w.byAddress[wiped].backlogged() })
	t.Logf("both were dealt out in %d s", took)
	if w.wantZones(3); w.byAddress[wiped].refillTraffic != urgentTraffic {
		t.Errorf("it is left %d refills, want as many as it takes at once", w.byAddress[wiped].refillTraffic)
	}
}

func TestARefillStaysIfItCouldOnlyGoToAnotherZoneOrLeadersAreTooOld(t *testing.T) {
	for _, allowed := range []bool{true, false} {
		w := newWorld(t, map[bool]int{true: 5, false: 9}[allowed], 3) // of five nodes, the third has its zone to itself
		w.fill(500)
		w.SpreadRefills(allowed)
		w.wipe(name(2))
		for range 60 {
			if i := slices.IndexFunc(w.second(), func(s Step) bool { return s.Kind == Move && s.From == name(2) }); i >= 0 {
				t.Fatal(w.pending[i])
			}
		}
	}
}

// The leader gives the newcomer up, and begins the refill again before any report has shown the partition at rest.
func TestAMoveThatFallsBackToARefillIsOver(t *testing.T) {
	w := newWorld(t, 6, 3)
	w.fill(200)
	w.SpreadRefills(true)
	w.wipe(name(0))
	s := w.Plan(time.Minute)[0]
	w.edit(s.Partition, func(*Partition) {}) // a report from before the order
	w.edit(s.Partition, func(p *Partition) { p.Joining = s.To })
	if w.Destination(s.Partition) != s.To {
		t.Fatal("the move is forgotten while it is under way")
	}
	w.edit(s.Partition, func(p *Partition) { p.Joining = s.From })
	if p := w.partitions[s.Partition]; p.step != nil || p.refill.address != s.From || w.failures(p, w.byAddress[s.To]) != 1 {
		t.Errorf("it has the step %v, and the failures %v", p.step, p.failures)
	}
}

func TestARefillLeavesANodeThatIsFullOrDraining(t *testing.T) {
	for _, condition := range []Condition{Full, Draining} {
		for _, wiped := range []bool{false, true} {
			w := newWorld(t, 6, 3)
			w.fill(12)
			w.SpreadRefills(true)
			if wiped {
				w.wipe(name(0))
			}
			w.set(name(0), condition)
			for range 600 {
				w.second()
			}
			if left := w.Usage(name(0)).Replicas; left > 0 {
				t.Errorf("with refills %v, a node in condition %v keeps %d replicas for ten minutes", wiped, condition, left)
			}
		}
	}
}
