package liveness

import (
	"math/rand/v2"
	"testing"
	"time"
)

const (
	ms   = time.Millisecond
	calm = ms
	lost = -1 // a round trip that never ends
)

// A process pings eight others.
type process struct {
	Account
	now      time.Duration
	peers    []*Link
	reported time.Duration // by each of them
}

func newProcess() *process {
	p := &process{now: time.Minute}
	for range 8 {
		p.peers = append(p.peers, p.Add())
	}
	p.run(time.Second, all(calm))
	return p
}

func all(trip time.Duration) func(int) time.Duration { return func(int) time.Duration { return trip } }

// first gives the first n peers one round trip, and leaves the others calm.
func first(n int, trip time.Duration) func(int) time.Duration {
	return func(peer int) time.Duration {
		if peer < n {
			return trip
		}
		return calm
	}
}

// queued returns round trips that vary around a mean, as those through a queue do.
func queued(mean time.Duration) func(int) time.Duration {
	random := rand.New(rand.NewPCG(1, 0))
	return func(int) time.Duration { return mean*3/4 + time.Duration(random.Int64N(int64(mean/2))) }
}

func (p *process) run(d time.Duration, trip func(peer int) time.Duration) {
	for range d / PingInterval {
		p.now += PingInterval
		for i, l := range p.peers {
			l.Expect(p.now)
			if took := trip(i); took != lost {
				l.Hear(p.now, p.reported)
				l.Time(p.now, took)
			}
		}
		p.Review(p.now)
	}
}

func TestWhatIsNoLatenessOfTheNetwork(t *testing.T) {
	for name, fault := range map[string]func(*process){
		"calm":             func(p *process) {},
		"a dead peer":      func(p *process) { p.run(time.Second, first(1, lost)) },
		"a lost zone":      func(p *process) { p.run(time.Second, first(5, lost)) },
		"a slow machine":   func(p *process) { p.run(time.Second, first(2, time.Second)) },
		"one hiccup":       func(p *process) { p.run(PingInterval, all(time.Second)) },
		"being cut off":    func(p *process) { p.run(time.Second, all(lost)) },
		"a path that grew": func(p *process) { p.run(12*time.Second, all(40*ms)) },
		"its own pause": func(p *process) {
			p.run(PingInterval, all(lost))
			p.now += 5 * time.Second
			p.Stalled(p.now, 5*time.Second)
			p.peers[0].Hear(p.now, 0)
			p.Review(p.now)
		},
	} {
		p := newProcess()
		fault(p)
		if l := p.peers[7]; l.Allowance(PacedHops) > 5*ms || l.Pace() != 0 {
			t.Errorf("%s: an allowance of %v, and a pace of %v", name, l.Allowance(PacedHops), l.Pace())
		}
	}
}

func TestALateNetworkIsPacedAndWaitedForUntilItRecovers(t *testing.T) {
	for name, trips := range map[string]func(int) time.Duration{"late": queued(80 * ms), "mostly silent": first(7, lost)} {
		p := newProcess()
		p.run(time.Second, trips)
		if l := p.peers[7]; l.Pace() < 30*ms || l.Allowance(0) < 300*ms {
			t.Errorf("%s: an allowance of %v, and a pace of %v", name, l.Allowance(0), l.Pace())
		}
		p.run(2*time.Second, all(calm))
		if pace := p.peers[7].Pace(); pace != 0 {
			t.Errorf("%s: 2 s later the pace is still %v", name, pace)
		}
		p.run(10*time.Second, all(calm))
		if p.Lateness() != 0 || p.Grace() != 0 {
			t.Errorf("%s: a lateness of %v and a grace of %v never end", name, p.Lateness(), p.Grace())
		}
	}
}

func TestALastingQueueDoesNotPassForAPath(t *testing.T) {
	p := newProcess()
	p.run(5*time.Minute, queued(60*ms))
	if p.Lateness() < 30*ms {
		t.Errorf("the lateness is %v", p.Lateness())
	}
	p.run(time.Hour, all(time.Second))
	if p.peers[0].Pace() != MaxPace {
		t.Errorf("a round trip of a second is paced by %v", p.peers[0].Pace())
	}
}

func TestALinkIsPacedForWhicheverEndIsLater(t *testing.T) {
	p := newProcess()
	p.peers[0].Hear(p.now, time.Second)
	if p.peers[0].Pace() != MaxPace || p.peers[1].Pace() != 0 {
		t.Errorf("paces of %v and %v", p.peers[0].Pace(), p.peers[1].Pace())
	}
}

func TestAfterABlackoutLinksGetTimeToComeBack(t *testing.T) {
	p := newProcess()
	p.run(5*time.Second, first(4, lost))
	if p.Rejoining(p.now) > p.now {
		t.Error("it took the loss of some peers for a blackout")
	}
	p.run(5*time.Second, all(lost))
	p.run(LongestRetransmission, first(7, lost))
	if p.Rejoining(p.now) <= p.now {
		t.Error("it didn't wait for TCP to try again")
	}
	p.run(time.Second, first(7, lost))
	if p.Rejoining(p.now) > p.now {
		t.Error("it waits for ever")
	}
}

func TestPeersAreWaitedForInABlackoutButNotWhenRoutersStillAnswer(t *testing.T) {
	p := newProcess()
	p.run(300*ms, first(5, lost))
	if p.BlackoutGrace(p.now, 0) != 0 {
		t.Error("some peers are heard")
	}
	before := p.now
	p.run(300*ms, all(lost))
	if p.BlackoutGrace(p.now, before) == 0 || p.BlackoutGrace(p.now, p.now-100*ms) != 0 {
		t.Errorf("with no word from routers the grace is %v, and with one %v", p.BlackoutGrace(p.now, before), p.BlackoutGrace(p.now, p.now-100*ms))
	}
}

func TestASteadyDelayIsPathAndAWaveringOneIsAQueue(t *testing.T) {
	const delay = 300 * time.Millisecond // too long ever to pass for usual
	for waver, steady := range map[time.Duration]bool{0: true, 10 * time.Millisecond: false} {
		var a Account
		l, now := a.Add(), time.Minute
		l.Time(now, time.Millisecond)
		for i := range time.Duration(10) {
			now += PingInterval
			l.Hear(now, delay)
			l.Time(now, delay+i%3*waver)
		}
		if (l.Path() >= 2*delay) != steady {
			t.Errorf("wavering by %v, its path takes %v", waver, l.Path())
		}
	}
}

func TestLinksThatLoseAPacketAsAQueueFillsAreWaitedFor(t *testing.T) {
	p := newProcess()
	p.run(PingInterval, func(peer int) time.Duration {
		if peer < 3 {
			return lost
		}
		return calm
	})
	p.run(PingInterval, func(peer int) time.Duration {
		if peer < 3 {
			return lost
		}
		return 90 * ms
	})
	if l := p.peers[0]; l.Allowance(0) < DeadAfter-PunctualDeadAfter-100*ms || l.Pace() != 0 {
		t.Errorf("an allowance of %v, and a pace of %v", l.Allowance(0), l.Pace())
	}
}

func TestBackgroundWorkYieldsToAQueueAndNotToALongPath(t *testing.T) {
	p := newProcess()
	p.run(2*time.Second, queued(200*ms))
	if q := p.peers[0].Queueing(); q < 100*ms {
		t.Errorf("in a queue: %v", q)
	}
	p.run(3*recentMemory, all(200*ms))
	if l := p.peers[0]; l.Lateness() < 100*ms || l.Queueing() > jitter {
		t.Errorf("on a long path, %v of a lateness of %v", l.Queueing(), l.Lateness())
	}
}
