package shard

import (
	"testing"
	"time"
)

func TestATimedWriteSaysWhoseDiskItWaitedFor(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	if reply := st.do(st.increment(1)); reply.Timing != nil {
		t.Errorf("a request that didn't ask was timed: %v", reply.Timing)
	}
	for _, a := range st.actors {
		a.stuck = true
	}
	write := st.increment(1)
	write.Timed = true
	k := st.send("a", write)
	st.run(30 * time.Millisecond)
	st.actors["a"].unstick()
	st.run(20 * time.Millisecond)
	st.actors["b"].unstick()
	st.run(20 * time.Millisecond)

	near := func(got int64, want time.Duration) bool {
		return (time.Duration(got) - want).Abs() < 5*time.Millisecond
	}
	if got := k.reply.GetTiming(); !near(got.GetDisk(), 30*time.Millisecond) || !near(got.GetLog(), 20*time.Millisecond) || !near(got.GetQueue()+got.GetTokens(), 0) {
		t.Errorf("it waited 30 ms for the leader's disk and 20 more for a follower's, but reports %v", got)
	}
}
