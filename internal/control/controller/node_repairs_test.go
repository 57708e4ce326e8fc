package controller

import (
	"testing"
	"time"

	"heatsink/internal/control/placement"
)

func TestByDefaultANodeIsWaitedForAsLongAsItsRebuildWouldTake(t *testing.T) {
	for _, c := range []struct{ flag, want time.Duration }{{0, 2 * time.Minute}, {30 * time.Second, 30 * time.Second}} {
		w := newWorld(t, 4)
		w.cfg.Grace = c.flag
		w.failOver()
		w.run(5 * time.Second)
		w.activeTable("players", 1000)
		held := 0
		for _, g := range w.groups {
			if g.desc.MemberOn(w.hosts[0].id.Store) != nil {
				held++
			}
		}
		for _, g := range w.groups {
			g.bytes = 18e9 / int64(held) // two minutes' work for the other three
		}
		w.run(time.Second)
		w.hosts[0].down = true
		w.run(10 * time.Second)
		r := w.DescribeCluster(w.clock).Repairs
		if wait := c.want.Seconds() - 10; r.Partitions != uint32(held) || float64(r.WaitSeconds) < wait-2 || float64(r.WaitSeconds) > wait+1 || r.EndSeconds < r.WaitSeconds+119 {
			t.Errorf("with a grace of %v, after 10 s: %v", c.flag, r)
		}
		if w.run(c.want - 12*time.Second); w.DescribeCluster(w.clock).Repairs.GetPartitions() != uint32(held) {
			t.Errorf("with a grace of %v, replicas were rebuilt within %v", c.flag, c.want)
		}
		if w.run(10 * time.Second); w.DescribeCluster(w.clock).Repairs != nil {
			t.Errorf("with a grace of %v, after %v: %v", c.flag, c.want, w.DescribeCluster(w.clock).Repairs)
		}
	}
}

func TestANewControllerDoesNotWaitAgainForANodeThatHasHadItsGrace(t *testing.T) {
	w := newWorld(t, 3) // so that nothing can be rebuilt
	w.cfg.Grace = 10 * time.Minute
	w.failOver()
	w.run(5 * time.Second)
	w.activeTable("players", 1)
	wantDead := func(when string, want bool) {
		t.Helper()
		if dead := w.nodes.byAddress["n0"].condition == placement.Dead; dead != want {
			t.Errorf("%s it counts as dead: %v", when, dead)
		}
	}
	w.hosts[0].down = true
	w.run(w.cfg.Grace + time.Second)
	w.failOver()
	w.run(leastGrace - time.Second)
	wantDead("just after an election", false)
	w.run(2 * time.Second)
	wantDead("soon after it", true)

	w.hosts[0].down = false
	w.run(5 * time.Second)
	w.hosts[0].down = true
	w.failOver()
	w.run(w.cfg.Grace - time.Second)
	wantDead("in its next outage", false)
}
