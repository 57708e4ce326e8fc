package shard

import (
	"math"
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
	write := func(n int) {
		for range n {
			st.do(st.putOf(st.rand.Uint64(), 8))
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

// putOf returns a write of an item of so many KiB.
func (st *stage) putOf(hash uint64, kib int) *wire.Request {
	body, err := (&wire.Write{Kind: wire.Write_PUT, Item: item.Item(nil).With(
		item.Attribute{Name: "pk", Value: item.String("k")}, item.Attribute{Name: "film", Value: item.String(strings.Repeat("x", kib<<10))},
	)}).MarshalVT()
	must(err)
	req := st.increment(hash)
	req.Body, req.Units = body, uint32(kib+1)
	return req
}

func TestALargeItemDoesNotStallACatchUpForLong(t *testing.T) {
	const kib = 300
	st := newStage(t, "a", "b", "c")
	st.actors["a"].shard.cfg.LogLimits = replica.DefaultLogLimits
	st.actors["c"].lateness = time.Second
	st.sever("c", "a", "b")
	st.do(st.putOf(1, kib))
	st.heal("c", "a", "b")
	a, job := st.actors["a"], holdJob[logJob](st, "a")
	a.runJob(job)
	handedBack := st.now
	a.giveBack(job)
	if got := a.shard.server.catchUps.pausedTo - handedBack; got > 5*time.Second {
		t.Errorf("it pauses for %v, though the lateness may end at once", got)
	}
}

func TestReadsThatCannotWaitTakeNoTurnFromQuietPartitions(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.actors["a"].shard.cfg.LogLimits = replica.DefaultLogLimits
	st.actors["c"].lateness = time.Second
	st.admin(math.MaxUint64/2, splitOp())
	const busy, quiet = 1, math.MaxUint64
	st.run(time.Second)
	st.sever("c", "a", "b")
	for i := range uint64(200) {
		st.do(st.putOf(busy+i, 8))
		if i < 12 { // two turns' worth
			st.do(st.putOf(quiet-i, 8))
		}
		st.run(20 * time.Millisecond)
	}
	st.heal("c", "a", "b")
	for i := range uint64(1000) {
		st.do(st.putOf(busy+i, 8))
		st.run(30 * time.Millisecond)
		if st.holder("c", quiet).replica.State().Applied == st.holder("a", quiet).replica.State().Applied {
			return
		}
	}
	t.Error("the quiet partition has not caught up")
}
