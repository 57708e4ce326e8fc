package placement

import (
	"slices"
	"testing"
	"time"
)

const testGrace = 20 * time.Second

func newSlowWorld(t *testing.T, nodes int) *world {
	w := newWorld(t, nodes, 3)
	w.SetGrace(testGrace, testGrace)
	w.addTable(6 * nodes)
	w.settle()
	return w
}

// runSlow has some nodes say that they are slow, and hand over what they lead. All are paced as given.
func (w *world) runSlow(span, pace time.Duration, slow ...string) (steps []Step) {
	keepsUp := func(address string) bool { return !slices.Contains(slow, address) }
	for range span / time.Second {
		for _, n := range w.nodes {
			w.SetCongestion(n.address, 0, pace, !keepsUp(n.address))
		}
		for id, p := range w.truth {
			if i := slices.IndexFunc(p.Voters, keepsUp); i >= 0 && !keepsUp(p.Leader) {
				w.edit(id, func(p *Partition) { p.Leader = p.Voters[i] })
			}
		}
		steps = append(steps, w.second()...)
	}
	return steps
}

func TestANodeThatStaysSlowIsEmptiedAfterTheGraceAndFilledOnceItIsWell(t *testing.T) {
	w := newSlowWorld(t, 9)
	if moves := count(w.runSlow(testGrace-time.Second, 0, name(0)), Move); moves > 0 {
		t.Errorf("%d replicas were moved within the grace", moves)
	}
	w.runSlow(time.Hour, 0, name(0))
	w.addTable(9)
	if u := w.Usage(name(0)); u.Replicas > 0 {
		t.Errorf("it still holds %d replicas", u.Replicas)
	}
	w.wantZones(3)
	w.runSlow(5*time.Minute, 0)
	w.wantSpread("leaders", leaders, 6, 8)
}

func TestASlowNodeIsGivenNoLeadersUntilItSaysThatItIsWell(t *testing.T) {
	w := newSlowWorld(t, 3)
	if steps := w.runSlow(time.Hour, 0, name(0)); slices.ContainsFunc(steps, func(s Step) bool { return s.To == name(0) }) {
		t.Errorf("it was given something: %v", steps)
	}
	w.runSlow(10*time.Second, 0)
	w.wantSpread("leaders", leaders, 5, 7)
}

func TestSlowNodesAreNotEmptiedAtARisk(t *testing.T) {
	for when, c := range map[string]struct {
		nodes int
		pace  time.Duration
		slow  []string
	}{
		"many are slow":            {9, 0, []string{name(0), name(1)}},
		"the others are late":      {9, 40 * time.Millisecond, []string{name(0)}},
		"its zone has nobody else": {5, 0, []string{name(2)}},
	} {
		if moves := count(newSlowWorld(t, c.nodes).runSlow(10*time.Minute, c.pace, c.slow...), Move); moves > 0 {
			t.Errorf("%s: %d replicas were moved", when, moves)
		}
	}
}

func TestTheLastOfManySlowNodesHasItsGraceAnew(t *testing.T) {
	w := newSlowWorld(t, 9)
	w.runSlow(time.Minute, 0, name(0), name(1), name(2))
	if moves := count(w.runSlow(testGrace-time.Second, 0, name(0)), Move); moves > 0 {
		t.Errorf("%d replicas were moved", moves)
	}
}

func TestADeadNodesReplicasAreRebuiltOnASlowOneIfThereIsNoOther(t *testing.T) {
	w := newSlowWorld(t, 4)
	w.set(name(0), Dead)
	w.runSlow(time.Minute, 0, name(3))
	if u := w.Usage(name(0)); u.Replicas > 0 {
		t.Errorf("%d replicas have not been rebuilt", u.Replicas)
	}
}

func TestASlowNodesLostReportDoesNotBeginItsGraceAnew(t *testing.T) {
	w := newSlowWorld(t, 9)
	w.runSlow(testGrace-5*time.Second, 0, name(0))
	w.set(name(0), Silent)
	w.runSlow(time.Second, 0, name(0))
	w.set(name(0), Up)
	if count(w.runSlow(10*time.Second, 0, name(0)), Move) == 0 {
		t.Error("no replica was moved")
	}
}
