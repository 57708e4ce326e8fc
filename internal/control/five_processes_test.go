package control_test

import (
	"context"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/rpc/wire"
)

// wantThreeOfFiveToServe gives them 30 s, and otherwise says what they wait for.
func (r *rig) wantThreeOfFiveToServe(up ...*cluster.Member) {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.ctx, 30*time.Second)
	defer cancel()
	if _, err := r.control.ListTables(ctx, &wire.ListTablesRequest{}); err != nil {
		for _, m := range up {
			_, why := m.Get(r.ctx, "/readyz")
			r.t.Logf("%s: %v", m.Name, why)
		}
		r.t.Fatalf("three of five are up on their own disks, and after 30 s: %v", err)
	}
	r.create()
	r.wantAllTables()
}

// "If you can't, run the command; a majority must still be up."
func TestOneCommandEndsTheWaitOfThreeOfFive(t *testing.T) {
	t.Parallel()
	endTheWaitOfThreeOfFive(t, func(r *rig, up []*cluster.Member) {
		r.awaitReady(up...)
		r.must(up[1].Reboot())
		r.awaitReady(up[1])
	})
}

// A rebooted process rejoins only if three others vote, and a newcomer may have joined a second founding ahead of them.
func TestFourOfFiveServeThoughOneRebootsAsTheFourthJoins(t *testing.T) {
	t.Parallel()
	endTheWaitOfThreeOfFive(t, func(r *rig, up []*cluster.Member) {
		r.must(up[1].Reboot())
		if !r.becomeReadyIn(time.Minute, up[1]) {
			t.Fatalf("a majority is up, and the one that rebooted says: %s", r.complaint(up[1]))
		}
	})
}

// endTheWaitOfThreeOfFive calls reboot as soon as each of the other two has come back.
func endTheWaitOfThreeOfFive(t *testing.T, reboot func(r *rig, up []*cluster.Member)) {
	r := start(t, cluster.Config{Controls: 5})
	r.create()
	r.cutPower(r.controls...)
	up := r.controls[2:]
	for _, m := range up {
		r.must(m.Start())
	}
	r.followAdvice(up[0])
	r.wantThreeOfFiveToServe(up...)

	// Those three are a bare majority, so two of them must not serve.
	up[0].Pause()
	r.wantNoAnswer()
	up[0].Resume()
	for _, m := range r.controls[:2] {
		r.must(m.Start())
		r.awaitReady(m)
		reboot(r, up)
		r.create()
	}
	r.wantAllTables()
}

// One process is stopped while two others reboot, in turn, and rejoin. Then the remaining two die.
// The one that was stopped has its mark, so it should count at once, and make a majority.
func TestThreeOfFiveServeThoughOneMissedTheOthersReboots(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 5})
	r.create()
	stopped, rebooted, dead := r.controls[0], r.controls[1:3], r.controls[3:]
	r.must(stopped.Stop())
	for _, m := range rebooted {
		r.create()
		r.must(m.Reboot())
		r.awaitReady(m)
	}
	r.create()
	cluster.Each(dead, (*cluster.Member).Kill)
	r.must(stopped.Start())
	r.wantThreeOfFiveToServe(r.controls[:3]...)
}
