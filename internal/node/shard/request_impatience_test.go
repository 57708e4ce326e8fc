package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// floodUntilSilence has hash 1 flood its leader, a, and then makes both followers fall silent. It returns the count so far.
func (st *stage) floodUntilSilence() (count int64) {
	for range 400 {
		st.do(st.increment(1))
		st.run(5 * time.Millisecond)
		count++
	}
	st.drop = func(from, _ string, _ *wire.PeerMessage) bool { return from == "a" }
	return count
}

// The writes that are already in the log wait there, between those of an ordinary key, and no more join them.
func TestAFloodingKeysLoggedWritesWaitForSilentFollowersAndTheRestAreRefused(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	count := st.floodUntilSilence()
	var hot []*wire.Request
	var hotTickets, ordinary []*ticket
	for i := range uint64(20) {
		hot = append(hot, st.increment(1))
		hotTickets = append(hotTickets, st.send("a", hot[i]))
		ordinary = append(ordinary, st.send("a", st.increment(100+i)))
		st.run(5 * time.Millisecond)
	}
	var logged []*ticket
	for i, k := range hotTickets {
		if k.reply == nil {
			logged = append(logged, k)
		} else if k.reply.Status != wire.Reply_REFUSED || k.reply.Refusal != wire.Refusal_HOT_KEY {
			t.Fatalf("the hot key's write %d got %v", i, k.reply)
		}
	}
	if len(logged) == 0 || time.Duration(len(logged)-1)*5*time.Millisecond > 2*silenceLimit {
		t.Fatalf("%d of %d wait: want the first ones, and the rest refused", len(logged), len(hot))
	}
	st.drop = nil
	st.run(time.Second)
	for i, k := range ordinary {
		if k.reply.GetStatus() != wire.Reply_DONE {
			t.Fatalf("the ordinary write %d got %v", i, k.reply)
		}
		st.wantCount(100+uint64(i), 1)
	}
	for i, k := range logged {
		if k.reply.GetStatus() != wire.Reply_DONE {
			t.Fatalf("the hot key's write %d got %v", i, k.reply)
		}
	}
	st.wantCount(1, count+int64(len(logged)))
	for _, req := range hot {
		st.do(req)
	}
	st.wantCount(1, count+int64(len(hot)))
}

// A second copy of a write waits for the first to be applied, and its item's later writes wait behind it.
func TestAFloodingKeysWritesDoNotWaitBehindARepeatForSilentFollowers(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.floodUntilSilence()
	first := st.increment(1)
	st.send("a", first) // which is logged, and so must wait
	st.run(40 * time.Millisecond)
	tickets := []*ticket{st.send("a", first)}
	for range 20 {
		tickets = append(tickets, st.send("a", st.increment(1)))
		st.run(5 * time.Millisecond)
	}
	for i, k := range tickets {
		if k.reply == nil {
			t.Errorf("write %d still waits", i)
		}
	}
}

// A key that turns steady during a surge has no past to excuse it, and routers are told that it is hot.
func TestASteadyKeyThatIsTakenForHotWaitsOutAHitchOfTheFollowers(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	announced := func() *wire.Request {
		req := st.increment(1)
		req.Heat = 25
		return req
	}
	for range 3 { // this table is calm, so with more the key would earn a baseline
		st.do(announced())
		st.run(200 * time.Millisecond)
	}
	st.drop = func(from, _ string, _ *wire.PeerMessage) bool { return from == "a" }
	k := st.send("a", announced())
	st.run(150 * time.Millisecond)
	st.drop = nil
	st.run(time.Second)
	if k.reply.GetStatus() != wire.Reply_DONE {
		t.Errorf("its write got %v", k.reply)
	}
}
