package replica

import (
	"testing"
	"time"
)

// replay runs a rebuild whose snapshot took 100,000 entries to send. The rates are entries a millisecond.
// It returns when the rebuild ended, and how many entries hot keys wrote.
func replay(b *rebuild, cold, hot, follower uint64) (now time.Duration, hotWritten uint64) {
	match, last := uint64(1000), uint64(101_000)
	b.request(now, match)
	b.begin()
	for b.sent(now, last); b.underWay() && !b.stuck(now); now += time.Millisecond {
		if !b.slowsHotKeys(now, last, 0) {
			last, hotWritten = last+hot, hotWritten+hot
		}
		last += cold
		match = min(last, match+follower)
		b.review(now, match, last, 2000, false)
	}
	return now, hotWritten
}

func TestAReplayEndsHoweverFastHotKeysWrite(t *testing.T) {
	var b rebuild
	took, written := replay(&b, 1, 100, 11)
	if b != (rebuild{}) || took > 20*time.Second || written < 50_000 {
		t.Errorf("after %v, in which hot keys wrote %d entries: %+v", took, written, b)
	}
}

func TestAFollowerThatKeepsUpSlowsNobody(t *testing.T) {
	var b rebuild
	if took, written := replay(&b, 1, 3, 10); b != (rebuild{}) || written != 3*uint64(took.Milliseconds()) {
		t.Errorf("hot keys wrote %d entries in %v: %+v", written, took, b)
	}
}

func TestAFollowerThatOrdinaryKeysOutrunIsLetGo(t *testing.T) {
	var slower, asFast rebuild
	if took, _ := replay(&slower, 11, 0, 10); slower.underWay() || slower.lastFailure == 0 || took > 3*time.Second {
		t.Errorf("the log is still kept after %v: %+v", took, slower)
	}
	if replay(&asFast, 10, 0, 10); !asFast.underWay() {
		t.Errorf("it was never found stuck: %+v", asFast)
	}
}

func TestHotKeysWaitOnlyWhileThatHelps(t *testing.T) {
	var b rebuild
	b.request(0, 1000)
	if b.begin(); b.slowsHotKeys(0, 1500, 500) || !b.slowsHotKeys(0, 1501, 500) {
		t.Error("during the snapshot they should have just the room given")
	}
	if b.sent(time.Minute, 5000); !b.slowsHotKeys(time.Minute, 6000, 0) || b.slowsHotKeys(time.Minute+replayPatience, 6000, 0) {
		t.Error("they should wait for a follower until it has long taken nothing")
	}
}

func TestSnapshotsThatSucceedInVainCountAsFailures(t *testing.T) {
	var b rebuild
	for now := time.Minute; !b.stuck(now); now += 40 * time.Second {
		if now > 4*time.Minute {
			t.Fatal("it would go on for ever")
		}
		b.request(now, 0)
		b.begin()
		b.sent(now, 1000)
		b.review(now, 0, 10_000, 2000, false)
	}
}
