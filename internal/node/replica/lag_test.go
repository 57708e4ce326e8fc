package replica

import (
	"testing"
	"time"
)

func TestALeadersDiskIsBlamedOnlyIfItsFollowersAreMuchFaster(t *testing.T) {
	blamedAfter := func(followersTook, lookEvery time.Duration) (waited time.Duration) {
		var l lag
		for !l.holdsUp(followersTook+waited, awaitedSync{ticket: 1}) {
			waited += lookEvery
		}
		return waited
	}
	if waited := blamedAfter(time.Millisecond, inspectionInterval); waited != lagLooks*inspectionInterval {
		t.Errorf("beside fast disks it is blamed after %v", waited)
	}
	if waited := blamedAfter(time.Second, inspectionInterval); waited <= 2*time.Second {
		t.Errorf("beside slow disks it is blamed after %v", waited)
	}
	if waited := blamedAfter(time.Millisecond, time.Minute); waited < lagLooks*time.Minute {
		t.Errorf("in a starved process it is blamed after %v", waited)
	}
}
