package placement

import (
	"slices"
	"testing"
	"time"
)

func newWorldWithGrace(t *testing.T, nodes int) *world {
	w := newWorld(t, nodes, 3)
	w.SetGrace(20*time.Second, 20*time.Second)
	w.addTable(24)
	w.settle()
	return w
}

func TestNoLeaderStaysAcrossACutLinkFromAReplica(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		w, ends := newWorldWithGrace(t, nodes), []string{name(0), name(1)}
		w.SetCuts(ends[0], ends[1:], w.now)
		for range 19 {
			if steps := w.second(); len(steps) > 0 {
				t.Fatalf("%d nodes: %v, within the grace", nodes, steps)
			}
		}
		w.addTable(12)
		w.settle()
		for id, p := range w.truth {
			if slices.Contains(ends, p.Leader) && slices.Contains(p.Voters, ends[0]) && slices.Contains(p.Voters, ends[1]) {
				t.Errorf("%d nodes: %v is led by %s, on %v", nodes, id, p.Leader, p.Voters)
			}
		}
		w.wantZones(3)
	}
}

func TestANodeThatNoOtherReachesIsEmptiedUntilItsLinksAreMended(t *testing.T) {
	w := newWorldWithGrace(t, 6)
	w.set(name(0), Silent) // so that it loses what it leads
	w.set(name(0), Up)
	w.SetCuts(name(0), []string{name(1), name(2), name(4), name(5)}, w.now)
	w.settle()
	if n := w.Usage(name(0)).Replicas; n > 0 {
		t.Errorf("it keeps %d replicas", n)
	}
	w.wantZones(3)
	w.SetCuts(name(0), nil, w.now)
	w.settle()
	w.wantSpread("replicas", replicas, 10, 14)
}

func TestARepairGivesUpATargetThatKeepsFailing(t *testing.T) {
	for _, nodes := range []int{6, 5} { // with five, the target is all that is left of the dead node's zone
		w := newWorldWithGrace(t, nodes)
		const bad = "bad"
		w.zones[bad] = w.zones[name(2)]
		w.set(bad, Up)
		w.set(name(2), Dead)
		for range 60 {
			w.pending = slices.DeleteFunc(w.second(), func(s Step) bool {
				if s.To == bad {
					w.edit(s.Partition, func(p *Partition) { p.Joining, p.Changing = bad, true })
					w.edit(s.Partition, func(p *Partition) { p.Joining, p.Changing = "", false })
				}
				return s.To == bad
			})
		}
		for id, p := range w.truth {
			if !p.Healthy {
				t.Fatalf("%d nodes: %v is still on %v", nodes, id, p.Voters)
			}
		}
	}
}
