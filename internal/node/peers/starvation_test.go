package peers

import (
	"testing"
	"time"

	"heatsink/internal/node/replica"
)

// A vigil is a tracker with two live peers, and a shard whose waits the test decides.
type vigil struct {
	*Tracker
	now time.Duration
}

func newVigil(peersWait time.Duration) *vigil {
	v := &vigil{Tracker: &Tracker{}}
	for range 2 {
		v.peers = append(v.peers, &peer{Peer: replica.Peer{Alive: true}, shardWait: peersWait, link: v.account.Add()})
	}
	return v
}

func (v *vigil) look(after, wait time.Duration) {
	v.now += after
	for _, p := range v.peers {
		p.heardAt, p.toEcho.arrived = v.now, v.now
	}
	v.ShardsWaited(v.now, wait)
	v.judgeSelf(v.now)
	v.due = v.now + Interval
}

// silenceDuring has the shard wait so long, and then be idle. It returns for how long the node was silent.
func (v *vigil) silenceDuring(wait, idle time.Duration) (silence time.Duration) {
	for passed := time.Duration(0); passed < wait+idle; passed += Interval {
		if passed < wait {
			v.look(Interval, passed)
		} else {
			v.look(Interval, 0)
		}
		if v.Stuck() {
			silence += Interval
		}
	}
	return silence
}

func TestANodeFallsSilentOnlyForALongWaitThatItsPeersDoNotShare(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct{ wait, peersWait, want time.Duration }{
		"a short wait":                      {1900 * ms, 0, 0},
		"a long one":                        {10 * s, 0, 8 * s},
		"one that ends just after it began": {2100 * ms, 0, shortestSilence},
		"all are late":                      {10 * s, 200 * ms, 0},
	} {
		if got := newVigil(c.peersWait).silenceDuring(c.wait, 3*s); got != c.want {
			t.Errorf("%s: it was silent for %v, want %v", name, got, c.want)
		}
	}
}

func TestLongWaitsInARowCountAsOne(t *testing.T) {
	for idle, want := range map[time.Duration]bool{0: true, time.Second: false} {
		v := newVigil(0)
		v.silenceDuring(1500*ms, idle)
		if silent := v.silenceDuring(1500*ms, 0) > 0; silent != want {
			t.Errorf("with %v between two waits, it fell silent: %v", idle, silent)
		}
	}
}

func TestAPauseOfTheWholeProcessIsNoStuckShard(t *testing.T) {
	v := newVigil(0)
	v.look(Interval, 0)
	v.look(5*time.Second, 5*time.Second)
	if v.look(Interval, 5*time.Second+Interval); v.Stuck() {
		t.Error("it fell silent")
	}
}

func TestANodeFallsSilentOnceForAsLongAsItStaysSlow(t *testing.T) {
	v := newVigil(0)
	if v.silenceDuring(4*time.Second, Interval); !v.Slow() {
		t.Fatal("it would take leaders again at once")
	}
	if silence := v.silenceDuring(4*time.Second, 10*time.Second); silence != 0 {
		t.Errorf("it was silent for %v more, with nothing left to give up", silence)
	}
	if v.silenceDuring(4*time.Second, 0) == 0 {
		t.Error("having recovered, it did not fall silent again")
	}
}
