package placement

import (
	"slices"
	"testing"
	"time"
)

const gb = 1e9

// withData gives each node about so many bytes, in 500 replicas, and has the grace follow that.
func withData(t *testing.T, nodes int, bytesOnNode float64) *world {
	const replicasOnNode = 500
	w := newWorld(t, nodes, 3)
	w.SetGrace(20*time.Second, 30*time.Minute)
	for _, id := range w.addTable(nodes * replicasOnNode / Replicas) {
		w.edit(id, func(p *Partition) { p.Bytes, p.Load = int64(bytesOnNode/replicasOnNode), 15 })
	}
	return w
}

func (w *world) setZone(zone string, condition Condition) {
	for i := range len(w.zones) {
		if w.zones[name(i)] == zone {
			w.set(name(i), condition)
		}
	}
}

// copyAt runs until the next plan. Each node receives at most so many bytes a second, shared among its moves. It reports whether any are left.
func (w *world) copyAt(rate float64, copied map[ID]float64) bool {
	const tick = time.Second / 2
	sharing := map[string]float64{}
	for _, s := range w.pending {
		sharing[s.To]++
	}
	w.pending = slices.DeleteFunc(w.pending, func(s Step) bool {
		if s.Kind == Move && copied[s.Partition] < float64(w.truth[s.Partition].Bytes) {
			copied[s.Partition] += rate * tick.Seconds() / sharing[s.To]
			w.edit(s.Partition, func(p *Partition) { p.Joining, p.Changing = s.To, true })
			return false
		}
		delete(copied, s.Partition)
		w.carryOut(s)
		return true
	})
	w.now += tick
	w.pending = append(w.pending, w.Plan(w.now)...)
	return w.Outlook().Bytes > 0
}

func near(got, want time.Duration) bool { return got > want*8/10 && got < want*12/10 }

func TestTheGraceIsAsLongAsTheRebuildWouldTake(t *testing.T) {
	for _, c := range []struct {
		bytes      float64
		node, zone time.Duration
	}{{0.1 * gb, 20 * time.Second, 20 * time.Second}, {22.5 * gb, 24 * time.Second, 225 * time.Second}, {225 * gb, 4 * time.Minute, 30 * time.Minute}} {
		w := withData(t, 60, c.bytes)
		w.set(name(0), Silent)
		if w.second(); !near(w.Grace(name(0)), c.node) {
			t.Errorf("a node of %v GB has %v, want %v", c.bytes/gb, w.Grace(name(0)), c.node)
		}
		w.setZone("a", Silent)
		if w.second(); !near(w.Grace(name(0)), c.zone) || w.DuePace(name(1)) != 0 {
			t.Errorf("with its zone it has %v, want %v; %v bytes a second are due meanwhile", w.Grace(name(0)), c.zone, w.DuePace(name(1)))
		}
	}
}

func TestTheOutlookFollowsTheSpeedOfRepairsAndThePaceTheirDeadline(t *testing.T) {
	for rate, overdue := range map[float64]bool{100e6: false, 10e6: true} {
		w, copied := withData(t, 12, 20*gb), map[ID]float64{}
		w.set(name(0), Dead)
		w.copyAt(rate, copied)
		if pace := w.DuePace(name(1)); pace < 20e6 || pace > 25e6 {
			t.Errorf("%v bytes a second are due, for 20 GB onto three nodes in five minutes", pace)
		}
		for w.Outlook().Bytes > 10*gb {
			w.copyAt(rate, copied)
		}
		if pace := w.DuePace(name(1)); pace == repairRate != overdue {
			t.Errorf("half way at %v bytes a second, %v are due", rate, pace)
		}
		outlook, halfWay := w.Outlook(), w.now
		for w.copyAt(rate, copied) {
		}
		if !near(outlook.Takes, w.now-halfWay) || outlook.Obstacle != "" {
			t.Errorf("at %v bytes a second the second half took %v, and the outlook was %+v", rate, w.now-halfWay, outlook)
		}
	}
}

func TestTheOutlookSaysWhyRepairsCannotEnd(t *testing.T) {
	three := withData(t, 3, gb)
	three.set(name(0), Silent)
	leaderless := withData(t, 6, gb)
	leaderless.set(name(0), Dead)
	leaderless.set(name(1), Dead)
	for _, w := range []*world{three, leaderless} {
		if w.settle(); w.Outlook().Obstacle == "" {
			t.Errorf("%d nodes: %+v", len(w.nodes), w.Outlook())
		}
	}
}

// BenchmarkALostZoneOf600Nodes gives the model's minutes for 225 GB a node, if each receives at the expected rate.
func BenchmarkALostZoneOf600Nodes(b *testing.B) {
	w, copied := newCelledWorld(b, 600, CellSize), map[ID]float64{}
	w.fill(100_000)
	for id := range w.truth {
		w.edit(id, func(p *Partition) { p.Bytes, p.Load = 450e6, 15 })
	}
	w.setZone("a", Dead)
	for w.copyAt(repairRate, copied) {
	}
	b.ReportMetric(w.now.Minutes(), "minutes")
}
