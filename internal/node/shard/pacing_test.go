package shard

import (
	"testing"
	"time"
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
