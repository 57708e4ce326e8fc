package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// A router that hears nothing by the deadline must call the write unknown, though it never reached the log.
func TestAWriteIsRefusedInTimeHoweverLongItsJobTakes(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	a := st.actors["a"]
	a.holdsJob = func(*Job) bool { return true }
	send := func(timeoutMs uint32, retry bool) *ticket {
		write := st.increment(1)
		write.TimeoutMs, write.Retry = timeoutMs, retry
		defer st.run(time.Millisecond)
		return st.send("a", write)
	}
	tickets := map[string]*ticket{"in a job": send(4000, false)}
	tickets["behind that job"] = send(4000, false)
	tickets["in a search for its ID"] = send(4000, true)
	patient := send(60_000, false)

	st.run(3900 * time.Millisecond)
	for where, k := range tickets {
		if k.reply.GetRefusal() != wire.Refusal_BUSY {
			t.Errorf("the write %s has got %v", where, k.reply)
		}
	}

	a.holdsJob = nil
	a.Run(a.jobs)
	st.run(time.Second)
	if patient.reply.GetStatus() != wire.Reply_DONE {
		t.Errorf("the write that had time got %v", patient.reply)
	}
	st.wantCount(1, 2)
	if left := a.shard.Stats().InFlight; left != 0 {
		t.Errorf("%d requests are still in flight", left)
	}
}

func TestALeaderThatHandsOverDoesNotKeepAWriteForItsJob(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	transferTo := func(name string) {
		st.order(1, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors[name].self.Store}})
		st.run(time.Second)
	}
	a := st.actors["a"]
	a.holdsJob = func(*Job) bool { return true }
	k := st.send("a", st.increment(1))
	st.run(100 * time.Millisecond)
	if transferTo("b"); k.reply.GetStatus() != wire.Reply_MISADDRESSED {
		t.Errorf("got %v", k.reply)
	}
	transferTo("a")
	a.holdsJob = nil
	a.Run(a.jobs)
	st.run(time.Second)
	st.wantCount(1, 0)
}
