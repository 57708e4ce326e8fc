package shard

import (
	"testing"
	"time"
)

// A replica that may be on an old copy may have forgotten a later term, and so can't tell whether the sender of a snapshot still leads.
// Its answer would count as an acknowledgement. Here the snapshot is on its way when c reboots, and b, whom c must ask, is down.
func TestAReplicaTakesNoSnapshotBeforeItHasRuledOutAnOldDisk(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.cutLogsEarly()
	st.sever("c", "a", "b")
	st.outrunLog(1)
	a := st.actors["a"]
	a.slow = true
	st.heal("c", "a", "b")
	if !st.runUntil(5*time.Second, func() bool { return len(a.sending) > 0 }) {
		t.Fatal("the story needs a to send c a snapshot")
	}
	st.kill("b")
	st.restart("c", nil)
	st.run(100 * time.Millisecond) // it applies what it had logged
	before := st.holder("c", 1).replica.State().Applied
	a.slow = false
	a.finishSnapshots()
	st.run(time.Second)
	if c := st.holder("c", 1).replica; c.State().Applied != before || !c.Wait().Asking {
		t.Fatalf("c has gone from entry %d to %d, and waits for %q", before, c.State().Applied, c.Wait().For)
	}

	st.restart("b", nil)
	st.answerFromControl(1)
	st.wantSettled(1, "a", "b", "c")
	st.wantCount(1, 200)
}
