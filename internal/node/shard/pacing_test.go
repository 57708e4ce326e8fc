package shard

import (
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
)

// Every write waits for the slow follower until the other has caught up, so that is the last thing to pace.
func TestACatchUpIsPacedForItsOwnFollowerAndNotForAnother(t *testing.T) {
	for late, wantPaced := range map[string]bool{"b": false, "c": true} {
		st := newStage(t, "a", "b", "c")
		st.actors[late].lateness = time.Second
		st.sever("c", "a", "b")
		for range 50 {
			st.do(st.increment(1))
		}
		st.heal("c", "a", "b")
		a, job := st.actors["a"], holdJob[logJob](st, "a")
		a.runJob(job)
		handedBack := st.now
		a.giveBack(job)
		if paced := a.shard.server.catchUps.pausedTo > handedBack+10*time.Millisecond; paced != wantPaced {
			t.Errorf("while %s is late, the catch-up of c is paced: %v", late, paced)
		}
		st.wantSettled(1, "a", "b", "c")
	}
}

func TestAPacedCatchUpGainsOnABusyLeadersWrites(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.actors["a"].shard.cfg.LogLimits = replica.DefaultLogLimits
	st.actors["c"].lateness = time.Second
	body, err := (&wire.Write{Kind: wire.Write_PUT, Item: item.Item(nil).With(
		item.Attribute{Name: "pk", Value: item.String("k")}, item.Attribute{Name: "film", Value: item.String(strings.Repeat("x", 8<<10))},
	)}).MarshalVT()
	must(err)
	write := func(n int) {
		for range n {
			req := st.increment(st.rand.Uint64())
			req.Body, req.Units = body, 9
			st.do(req)
			st.run(50 * time.Millisecond)
		}
	}
	st.sever("c", "a", "b")
	write(40)
	st.heal("c", "a", "b")
	write(100)
	if has, all := st.holder("c", 1).replica.State().Applied, st.holder("a", 1).replica.State().Applied; has+16 < all { // two turns' worth
		t.Errorf("the follower has applied %d entries of %d", has, all)
	}
}
