package liveness

import (
	"testing"
	"time"
)

func TestLossOnSomeLinksShrinksTheOthersOnlyIfManyShareIt(t *testing.T) {
	for _, c := range []struct {
		links, lossy int
		shared       bool
	}{{8, 1, true}, {600, 30, false}, {600, 80, true}} {
		p := newProcess()
		for len(p.peers) < c.links {
			p.peers = append(p.peers, p.Add())
		}
		p.run(time.Second, all(calm))
		p.run(time.Second, queued(80*ms))
		p.run(PingInterval, first(c.lossy, 300*ms))
		if own, other := p.peers[0].Overflows(p.now), p.peers[c.links-1].Overflows(p.now); !own || other != c.shared {
			t.Errorf("%+v: a link that lost a packet overflows: %v; another: %v", c, own, other)
		}
	}
}

func TestAProcessesOwnLagIsNoLossOfPackets(t *testing.T) {
	for trip, want := range map[time.Duration]bool{350 * ms: false, 600 * ms: true} {
		p := newProcess()
		p.Lagged(p.now+PingInterval, 300*ms)
		if p.run(PingInterval, all(trip)); p.peers[0].Overflows(p.now) != want {
			t.Errorf("a round trip of %v, of which 300 ms were the process's own: overflows is %v", trip, !want)
		}
	}
}

func TestAProcessThatKeepsStallingStillNoticesASilence(t *testing.T) {
	p := newProcess()
	l := p.peers[0]
	l.Expect(p.now)
	for stalls := 1; stalls <= 20; stalls++ {
		p.now += 100 * ms
		p.Stalled(p.now, 100*ms)
		if want := time.Duration(max(0, stalls-excusedStalls)) * 100 * ms; l.Silence(p.now) != want {
			t.Fatalf("after %d stalls the silence is %v, not %v", stalls, l.Silence(p.now), want)
		}
	}
	before := l.Silence(p.now)
	p.now += 5 * time.Second
	if p.Stalled(p.now, 5*time.Second); l.Silence(p.now) != before {
		t.Errorf("a long pause took the silence from %v to %v", before, l.Silence(p.now))
	}
}
