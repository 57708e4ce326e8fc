package feed

import (
	"testing"
	"time"
)

// offer tries so many new players of one guild, and returns how many are served.
func (r *rig) offer(players *int, count int) (served int) {
	for range count {
		if *players++; r.join(*players, 1, 1) == 0 {
			served++
		}
	}
	return served
}

func TestAFloodsRationIsSpreadOverTheTimeBetweenReviews(t *testing.T) {
	const offered, drained, turns = 40, 4, 1000
	r := newRig().setIndex(true)
	r.most = drained
	var players, served, largest int
	for turn := range turns {
		if n := r.offer(&players, offered); turn >= turns/2 {
			served, largest = served+n, max(largest, n)
		}
		r.wait(Period)
	}
	if served < drained*turns/2*9/10 || largest > 2*drained {
		t.Errorf("%d writes were served, and up to %d in one turn, in which %d drain", served, largest, drained)
	}
}

func TestAKeyThatIsLateButHasHadRoomMayStillSendABurst(t *testing.T) {
	const steady, burst = 4, 100
	r, players := newRig().setIndex(true), 0
	play := func(d time.Duration) {
		for end := r.now + d; r.now < end; r.wait(Period) {
			if r.offer(&players, steady) < steady {
				t.Fatalf("a steady write was refused at %v", r.now)
			}
		}
	}
	play(3 * keyLag)
	r.most = steady / 2
	play(3 * lateAfter)
	if served := r.offer(&players, burst); served < burst || len(r.feeder.senders[0].limits.refused.rations) == 0 {
		t.Errorf("%d of %d writes were served, and the key should have a ration", served, burst)
	}
}
