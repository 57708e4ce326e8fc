package peers

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
)

const ms = time.Millisecond

// A pair is two nodes that watch each other, stepped a millisecond at a time.
type pair struct {
	now   time.Duration
	a, b  *end
	boots uint64
	quiet bool // otherwise both have traffic that depends on the other
}

type end struct {
	pair    *pair
	id      *wire.Identity
	started time.Duration
	tracker *Tracker
	due     time.Duration
	sees    replica.Peer
	deaths  int
	sent    int
	wallMs  int64 // what its pings say

	paused   bool
	stalling bool
	cut      bool // what it sends is lost
	talks    bool // its other messages arrive, even if its pings are lost
	delay    func() time.Duration
	inbox    []letter
}

type letter struct {
	at   time.Duration
	from *wire.Identity
	ping *wire.Ping
}

func newPair() *pair { return start(&pair{}) }

// newQuietPair returns a pair that has come to rest.
func newQuietPair() *pair {
	p := start(&pair{quiet: true})
	p.run(time.Second)
	return p
}

func start(p *pair) *pair {
	p.a, p.b = &end{pair: p}, &end{pair: p}
	for name, e := range map[string]*end{"a": p.a, "b": p.b} {
		e.id, e.delay = &wire.Identity{Address: name, Store: 7}, func() time.Duration { return ms }
	}
	p.a.restart()
	p.b.restart()
	p.run(10 * ms)
	return p
}

func (e *end) other() *end {
	if e == e.pair.a {
		return e.pair.b
	}
	return e.pair.a
}

func (e *end) clock() time.Duration { return e.pair.now - e.started }

func (e *end) restart() {
	e.pair.boots++
	e.id = &wire.Identity{Address: e.id.Address, Store: 7, Boot: e.pair.boots}
	e.started, e.due, e.sees = e.pair.now, 0, replica.Peer{}
	e.tracker = NewTracker(e.id.Boot, e)
	e.tracker.Watch(0, e.other().id.Address, true)
	if !e.pair.quiet {
		e.need(time.Hour)
	}
}

func (e *end) need(hold time.Duration) { e.tracker.Need(e.clock(), e.other().id.Address, hold) }

func (e *end) Ping(_ string, ping *wire.Ping) {
	ping.Stalling, ping.WallMs = e.stalling, e.wallMs
	if e.sent++; !e.cut {
		e.other().inbox = append(e.other().inbox, letter{e.pair.now + e.delay(), e.id, ping})
	}
}

func (e *end) Changed(p replica.Peer) {
	if e.sees.Alive && !p.Alive {
		e.deaths++
	}
	e.sees = p
}

func (*end) HangUp(string) {}

func (e *end) step() {
	if e.paused {
		return
	}
	if other := e.other(); other.talks && !other.paused {
		e.tracker.Overheard(other.id.Address, e.clock())
	}
	if e.clock() >= e.due {
		e.due = e.tracker.Tick(e.clock())
	}
	e.receive()
}

func (e *end) receive() {
	e.inbox = slices.DeleteFunc(e.inbox, func(l letter) bool {
		if l.at <= e.pair.now {
			e.tracker.Receive(e.clock(), l.from, l.ping)
		}
		return l.at <= e.pair.now
	})
}

func (p *pair) run(d time.Duration) {
	for range d / ms {
		p.now += ms
		p.a.step()
		p.b.step()
	}
}

func (p *pair) want(t *testing.T, alive bool, when string) {
	t.Helper()
	if p.a.sees.Alive != alive || p.b.sees.Alive != alive {
		t.Fatalf("%s: a sees %+v, b sees %+v; want alive to be %v", when, p.a.sees, p.b.sees, alive)
	}
}

func TestCalmCostsOnePingEachWayAndChangesNothing(t *testing.T) {
	p := newPair()
	p.want(t, true, "after a few round trips")
	p.run(time.Second)
	sees, sent := p.a.sees, p.a.sent
	for range 1000 {
		p.run(10 * ms)
		if epoch, until := p.a.tracker.Lease("b"); epoch != sees.Epoch || until < p.a.clock()+Interval {
			t.Fatalf("at %v a lease is until %v, in epoch %d", p.a.clock(), until, epoch)
		}
	}
	if p.a.sees != sees || p.a.sent-sent != 100 {
		t.Errorf("ten seconds took %d pings, and turned %+v into %+v", p.a.sent-sent, sees, p.a.sees)
	}
}

func TestAOneWayCutIsDeathOnBothSides(t *testing.T) {
	p := newPair()
	p.a.cut = true
	p.run(750 * ms)
	p.want(t, true, "early in the cut")
	p.run(500 * ms)
	p.want(t, false, "after 1.25 s")
	p.a.cut = false
	p.run(Interval + 10*ms)
	p.want(t, true, "once healed")
}

func TestAPausedNodeBlamesNobodyButLearnsThatItWasGivenUp(t *testing.T) {
	p := newPair()
	p.run(time.Second)
	before := p.a.sees
	p.a.paused = true
	p.run(5 * time.Second)
	p.a.paused = false
	p.run(time.Second)
	p.want(t, true, "after the pause")
	if p.a.deaths != 0 || p.b.deaths != 1 || p.a.sees.Epoch == before.Epoch {
		t.Errorf("a saw %d deaths and b %d; a's epoch went from %d to %d", p.a.deaths, p.b.deaths, before.Epoch, p.a.sees.Epoch)
	}
}

// On waking, a node may read what arrived meanwhile before its timer fires.
func TestAPauseDoesNotDelayNewsOfALaterDeath(t *testing.T) {
	for phase := time.Duration(0); phase < Interval; phase += 10 * ms {
		p := newPair()
		p.run(time.Second + phase)
		p.a.paused = true
		p.run(700 * ms)
		p.a.receive()
		p.a.paused, p.b.paused = false, true
		if p.run(deadAfter + 10*ms); p.a.sees.Alive {
			t.Fatalf("paused at %v: b has been silent for a second since, and is taken for alive", phase)
		}
	}
}

func TestARefusalIsDeathAtOnceAndLatePingsDontUndoIt(t *testing.T) {
	p := newPair()
	p.b.delay = func() time.Duration { return 300 * ms }
	p.run(time.Second)
	p.b.paused = true
	p.a.tracker.Refused(p.a.clock(), "b")
	for range 500 {
		if p.a.sees.Alive {
			t.Fatal("a refused peer is alive")
		}
		p.run(ms)
	}
}

func TestALostMessageChangesTheEpochOnBothSides(t *testing.T) {
	p := newPair()
	p.run(time.Second)
	a, b := p.a.sees, p.b.sees
	p.a.tracker.Lost("b")
	p.run(Interval + 10*ms)
	if p.a.sees.Epoch == a.Epoch || p.b.sees.Epoch == b.Epoch || p.a.deaths+p.b.deaths > 0 {
		t.Errorf("%+v became %+v, and %+v became %+v", a, p.a.sees, b, p.b.sees)
	}
}

func TestPingsLastWhileEitherSideWatches(t *testing.T) {
	p := newPair()
	p.a.tracker.Watch(p.a.clock(), "b", false)
	p.run(3 * linger)
	p.want(t, true, "while b watches")
	p.b.tracker.Watch(p.b.clock(), "a", false)
	p.run(linger + time.Second)
	if p.a.tracker.Knows("b") || p.b.tracker.Knows("a") {
		t.Error("they still ping each other")
	}
}

func TestAQuietPairMakesOneRoundTripASecond(t *testing.T) {
	p := newQuietPair()
	sees, sent := p.a.sees, p.a.sent
	for range 10_000 {
		p.run(10 * ms)
		for _, e := range []*end{p.a, p.b} {
			if _, until := e.tracker.Lease(e.other().id.Address); e.clock()-until > 700*ms {
				t.Fatalf("at %v a lease ran out at %v: its tokens would be forfeited", e.clock(), until)
			}
		}
	}
	if p.a.sees != sees || p.a.sent-sent > 115 {
		t.Errorf("100 seconds took %d pings, and turned %+v into %+v", p.a.sent-sent, sees, p.a.sees)
	}
}

func TestRenewalsLeaveAQuietPairItsSlack(t *testing.T) {
	rng, p := rand.New(rand.NewPCG(1, 0)), newQuietPair()
	for range 100_000 {
		p.run(10 * ms)
		for _, e := range []*end{p.a, p.b} {
			if rng.IntN(300) == 0 {
				e.need(0)
			}
			if slack := e.tracker.peers[0].deadline - e.clock(); slack < 750*ms {
				t.Fatalf("at %v a stall of %v would be taken for death", e.clock(), slack)
			}
		}
	}
}

// atEveryPhase tells a story once for each moment between a quiet pair's round trips.
func atEveryPhase(story func(*pair)) {
	for phase := time.Duration(0); phase < 1200*ms; phase += 10 * ms {
		p := newQuietPair()
		p.run(phase)
		story(p)
	}
}

func TestALeaseIsOneRoundTripAway(t *testing.T) {
	atEveryPhase(func(p *pair) {
		p.a.need(0)
		p.run(3 * ms)
		if _, until := p.a.tracker.Lease("b"); until < p.a.clock()+Interval/2 {
			t.Fatalf("at %v a lease is until %v", p.a.clock(), until)
		}
	})
}

func TestAQuietPairNoticesAOneWayCutLater(t *testing.T) {
	atEveryPhase(func(p *pair) {
		p.a.cut = true
		p.run(750 * ms)
		p.want(t, true, "early in the cut")
		p.run(2500 * ms)
		p.want(t, false, "after 3.25 s")
	})
}

func TestTrafficOnEitherSideEndsTheRest(t *testing.T) {
	for name, pause := range map[string]func(*pair){
		"the leader was busy":   func(p *pair) { p.a.need(time.Second); p.run(3 * ms); p.a.paused = true },
		"a router goes looking": func(p *pair) { p.a.paused = true; p.run(200 * ms); p.b.need(time.Second) },
	} {
		atEveryPhase(func(p *pair) {
			pause(p)
			if p.run(time.Second); p.b.sees.Alive {
				t.Fatalf("%s: a is taken for alive a second later", name)
			}
		})
	}
}

func TestChangesOfPaceAccuseNobody(t *testing.T) {
	rng, p := rand.New(rand.NewPCG(1, 0)), newQuietPair()
	p.a.delay = func() time.Duration { return time.Duration(rng.IntN(250)) * ms }
	p.b.delay = p.a.delay
	for range 2000 {
		[]*end{p.a, p.b}[rng.IntN(2)].need(time.Duration(rng.IntN(3)) * 500 * ms)
		p.run(time.Duration(rng.IntN(4000)) * ms)
	}
	if deaths := p.a.deaths + p.b.deaths; deaths > 0 {
		t.Errorf("%d deaths", deaths)
	}
}

// Under any mix of delays, cuts, pauses and restarts: a lease is never claimed from a run that has given
// the claimant up, a boot once replaced never returns, and the two find each other when the faults end.
func TestPromisesHoldUnderRandomFaults(t *testing.T) { testPromises(t, newPair, disturb) }

func TestPromisesHoldWhileTrafficComesAndGoes(t *testing.T) {
	testPromises(t, newQuietPair, func(rng *rand.Rand, e *end) {
		if rng.IntN(2) == 0 {
			disturb(rng, e)
		} else if !e.paused {
			e.need(time.Duration(rng.IntN(3)) * 500 * ms)
		}
	})
}

func testPromises(t *testing.T, newPair func() *pair, disturb func(*rand.Rand, *end)) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			rng, p := rand.New(rand.NewPCG(seed, 0)), newPair()
			for range 60 {
				disturb(rng, []*end{p.a, p.b}[rng.IntN(2)])
				for range rng.IntN(1500) {
					boot := p.a.sees.Boot
					p.run(ms)
					if _, until := p.a.tracker.Lease("b"); until > p.a.clock() && p.a.sees.Boot == p.b.id.Boot && !p.b.sees.Alive {
						t.Fatalf("at %v a counts on b until %v, but b has given it up", p.a.clock(), until)
					}
					if p.a.sees.Boot < boot {
						t.Fatalf("boot %d came back after %d", p.a.sees.Boot, boot)
					}
				}
			}
			for _, e := range []*end{p.a, p.b} {
				e.paused, e.cut, e.delay = false, false, func() time.Duration { return ms }
			}
			p.run(2 * time.Second)
			p.want(t, true, "after the faults")
		})
	}
}

func disturb(rng *rand.Rand, e *end) {
	switch rng.IntN(6) {
	case 0:
		e.restart()
	case 1:
		e.paused = true
	case 2:
		e.cut = true
	case 3:
		most := 1 + rng.IntN(1200)
		e.delay = func() time.Duration { return time.Duration(rng.IntN(most)) * ms }
	default:
		e.paused, e.cut = false, false
	}
}

func TestAViewDeliversOnlyFromTheRunThatItAnnounced(t *testing.T) {
	v := NewView(&wire.Identity{Address: "a", Boot: 1})
	old, current := &wire.Identity{Address: "b", Boot: 2}, &wire.Identity{Address: "b", Boot: 3}
	v.Learn(replica.Peer{Address: "b", Boot: 2, Alive: true})
	v.Learn(replica.Peer{Address: "b", Boot: 3, Alive: true})
	v.Watch("b", true)
	var told []uint64
	v.Tell(func(p replica.Peer) { told = append(told, p.Boot) })
	if m := (&wire.PeerMessage{}); !slices.Equal(told, []uint64{3}) || v.Delivers(old, m) || !v.Delivers(current, m) {
		t.Errorf("told of boots %v; delivers the old: %v", told, v.Delivers(old, m))
	}
}

// A deaf peer's last echo comes up to an Interval after the cut, and must not earn it that much more time.
func TestADeafPeerIsGivenUpASecondAfterTheCut(t *testing.T) {
	for offset := time.Duration(0); offset < Interval; offset += 20 * ms {
		for phase := time.Duration(0); phase < Interval; phase += 20 * ms {
			p := newPair()
			p.run(offset)
			p.b.restart()
			p.run(time.Second + phase)
			p.a.cut = true
			if p.run(deadAfter + 5*ms); p.a.sees.Alive {
				t.Fatalf("with ticks %v apart and a cut %v after one, b is taken for alive", offset, phase)
			}
		}
	}
}

// timeToNotice pauses b, and returns how long a takes to give it up.
func (p *pair) timeToNotice() (took time.Duration) {
	for p.b.paused = true; p.a.sees.Alive; took += ms {
		p.run(ms)
	}
	p.b.paused = false
	return took
}

func TestAPunctualPeerIsGivenUpSoon(t *testing.T) {
	for phase := time.Duration(0); phase < Interval; phase += 10 * ms {
		p := newPair()
		if p.run(5*time.Second + phase); p.timeToNotice() > 350*ms {
			t.Fatalf("a pause %v after a tick was noticed late", phase)
		}
	}
}

func TestAPeerThatWasLatelyLateGetsTheFullSecond(t *testing.T) {
	hiccup := func(d time.Duration) func(*pair) {
		return func(p *pair) { p.b.paused = true; p.run(d); p.b.paused = false; p.run(4 * time.Second) }
	}
	for name, history := range map[string]func(*pair){
		"a short hiccup":     hiccup(200 * ms),
		"a mistaken death":   func(p *pair) { hiccup(600 * ms)(p); p.run(30 * time.Second) },
		"our own starvation": func(p *pair) { p.a.paused = true; p.run(200 * ms); p.a.paused = false; p.run(time.Second) },
		"a slow disk":        func(p *pair) { p.b.stalling = true; p.run(2 * Interval); p.b.stalling = false },
	} {
		p := newPair()
		p.run(5 * time.Second)
		history(p)
		if took := p.timeToNotice(); took < deadAfter-Interval {
			t.Errorf("after %s it was given up in %v", name, took)
		}
		if p.run(longestDistrust + time.Second); p.timeToNotice() > liveness.PunctualDeadAfter {
			t.Errorf("%s is never forgiven", name)
		}
	}
}

// When two nodes' ticks nearly coincide, a ping now and then leaves just before the one that it would have echoed arrives.
func TestPingsThatCrossAreNotLate(t *testing.T) {
	rng, p := rand.New(rand.NewPCG(1, 0)), newPair()
	p.run(Interval - 8*ms)
	p.b.restart()
	p.a.delay = func() time.Duration { return time.Duration(rng.IntN(6)) * ms }
	if p.run(time.Minute); p.timeToNotice() > liveness.PunctualDeadAfter {
		t.Error("it was not taken for punctual")
	}
}

// It is given up while the last stamp that it heard, and goes on echoing, is still young.
func TestADeafPeerThatWasPunctualStaysDead(t *testing.T) {
	p := newPair()
	p.run(5 * time.Second)
	p.a.cut = true
	if p.run(3 * time.Second); p.a.deaths != 1 || p.a.sees.Alive {
		t.Errorf("it was given up %d times", p.a.deaths)
	}
}

func TestAPeerWhoseRoundTripsGrowIsKeptAndPingedLess(t *testing.T) {
	rng, p := rand.New(rand.NewPCG(1, 0)), newPair()
	p.run(5 * time.Second)
	var delay time.Duration
	p.a.delay = func() time.Duration { return delay + time.Duration(rng.IntN(20))*ms }
	p.b.delay = p.a.delay
	for ; delay < time.Second; delay += 10 * ms {
		p.run(20 * ms)
	}
	sent := p.a.sent
	p.run(20 * time.Second)
	if deaths, pings := p.a.deaths+p.b.deaths, p.a.sent-sent; deaths > 0 || pings > 110 {
		t.Errorf("round trips of two seconds cost %d deaths, and %d pings in 20 s", deaths, pings)
	}
}

func TestAQuietPairIsNotLate(t *testing.T) {
	p := newQuietPair()
	for range 1000 {
		p.run(10 * ms)
		if silence := p.a.tracker.peers[0].link.Silence(p.a.clock()); silence > 0 {
			t.Fatalf("at %v its rest passes for a silence of %v", p.a.clock(), silence)
		}
	}
}

// newStrainedPair returns a pair whose messages flow, and one of whose pings has just met a long queue.
func newStrainedPair() *pair {
	p := newPair()
	p.a.talks, p.b.talks = true, true
	p.run(5 * time.Second)
	prompt := p.b.delay
	p.b.delay = func() time.Duration { return 90 * ms }
	p.run(Interval)
	p.b.delay = prompt
	p.run(3 * Interval)
	return p
}

func TestAPeerWhosePingsAloneAreHeldUpOnAFullLinkIsKept(t *testing.T) {
	p := newStrainedPair()
	p.b.cut = true
	p.run(2400 * ms) // TCP's backoff after four losses
	p.b.cut = false
	if p.run(time.Second); p.a.deaths+p.b.deaths > 0 {
		t.Errorf("they gave each other up %d and %d times", p.a.deaths, p.b.deaths)
	}
	p.b.cut = true
	p.run(longestReprieve + 3*deadAfter)
	p.want(t, false, "when its pings had ceased for good")
}

func TestMessagesEarnNoReprieveUnlessPingsMayHaveBeenLost(t *testing.T) {
	calm := newPair()
	calm.b.talks = true
	calm.run(5 * time.Second)
	stalled := newStrainedPair()
	stalled.b.stalling = true
	stalled.run(2 * Interval)
	paused := newStrainedPair()
	paused.b.paused = true
	for name, p := range map[string]*pair{"in calm": calm, "with a stalled disk": stalled, "paused": paused} {
		p.b.cut = true
		if p.run(deadAfter + 2*Interval); p.a.sees.Alive {
			t.Errorf("%s, it is still taken for alive", name)
		}
	}
}

func TestADeafPeerThatHasGivenUsUpEarnsNoReprieve(t *testing.T) {
	p := newStrainedPair()
	p.a.cut, p.a.talks = true, false
	if p.run(deadAfter + 2*Interval); p.a.sees.Alive {
		t.Error("it is still taken for alive")
	}
}

func TestNodesThatShareNoGroupCanAskWhoHoldsAHash(t *testing.T) {
	v, stranger := NewView(&wire.Identity{Address: "a", Boot: 1}), &wire.Identity{Address: "b", Boot: 2}
	for _, m := range []*wire.PeerMessage{{Kind: &wire.PeerMessage_WhoHolds{}}, {Kind: &wire.PeerMessage_Holder{}}} {
		if !v.Sends(stranger.Address, m) || !v.Delivers(stranger, m) {
			t.Errorf("a %T is dropped", m.Kind)
		}
	}
}

func TestAPeersClockGoesOnWhileThisProcessIsPaused(t *testing.T) {
	p := newPair()
	p.b.wallMs = 1_800_000_000_000
	p.run(time.Second)
	const pause = 320 * time.Second
	shown := time.Duration(p.a.tracker.WallClock(p.a.clock()+pause, "b")-p.b.wallMs) * ms
	if shown < pause || shown > pause+time.Second {
		t.Errorf("it has gone on by %v", shown)
	}
}
