package httpd

import (
	"math"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"heatsink/internal/fairness/queue"
)

type socketFrom struct {
	net.Conn
	host byte
}

func (s socketFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, s.host)} }

// An address that has nobody waiting passes the lobby. One that opens a connection before each
// that it closes never has anybody waiting, and yet lets no place come free for those who do.
func TestThoseWhoPassTheLobbyCannotKeepItWaitingForGood(t *testing.T) {
	const flood, honest = 1, 2
	limits := roomy
	limits.Strangers = 64
	r, admitted := newRoster(limits, 1<<20), map[byte]int{}
	l := newLobby(r, func(n newcomer) {
		r.strangers.Add(1)
		r.free <- n.slot
		admitted[n.socket.(socketFrom).host]++
	})
	arrive := func(host byte) { l.receive(newcomer{socketFrom{host: host}, <-r.free}) }
	for range limits.Strangers {
		arrive(flood)
	}
	arrive(honest)
	for range limits.Strangers {
		arrive(flood)
		r.strangers.Add(-1)
		for l.occupied() && r.placesForStrangers() > 0 { // as usher does
			l.admit(l.next())
		}
	}
	if admitted[honest] == 0 {
		t.Errorf("it still waits, and %d that came later have been admitted", admitted[flood]-limits.Strangers)
	}
}

// A crowd has both places for strangers taken: by a silent one whose time is over, and by one that waits for a first turn.
type crowd struct {
	*lobby
	slow *conn
}

// newCrowd is for a bubble. It holds the only turn, and has somebody in the lobby from the address of the one that waits for it.
func newCrowd() crowd {
	const host = 1
	s := &Server{Limits: roomy}
	s.Limits.Strangers, s.Limits.FirstRequest, s.Limits.Turns = 2, time.Second, 1
	s.roster = newRoster(s.Limits, 1<<20)
	stranger := func() *conn {
		near, _ := net.Pipe()
		c := &conn{server: s, slot: <-s.roster.free, socket: near, client: clientOf(socketFrom{host: host})}
		c.enter(idle)
		s.roster.add(c)
		return c
	}
	slow, waiting := stranger(), stranger()
	slow.sparedUntil.Store(math.MinInt64)
	s.roster.turns.Enter(queue.Request{Cost: 1}, time.Time{})
	go waiting.takeTurn(1)
	synctest.Wait()
	c := crowd{newLobby(s.roster, func(newcomer) { s.roster.strangers.Add(1) }), slow}
	c.arrive(host)
	return c
}

func (c crowd) arrive(host byte) { c.receive(newcomer{socketFrom{host: host}, <-c.roster.free}) }

func (c crowd) evictsTheSlowOne() bool {
	c.evictIfUseful()
	return c.slow.evicted.Load() != nil
}

// In a rush of handshakes some honest clients are slow to begin. Their places would only let others wait for a turn, and not in the lobby.
func TestNobodyIsEvictedForNewcomersWhoWouldOnlyWaitForATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd()
		if c.evictsTheSlowOne() {
			t.Error("it was evicted while the turns were behind")
		}
		c.roster.turns.Leave()
		synctest.Wait()
		if !c.evictsTheSlowOne() {
			t.Error("it wasn't evicted once they had caught up")
		}
	})
}

// Turns are fair by address, so this newcomer would have one at once.
func TestHandshakesFromOneAddressDoNotKeepAnotherInTheLobby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const passer, honest = 2, 3
		c := newCrowd()
		defer c.roster.turns.Leave()
		c.arrive(passer) // it takes the one further place
		if c.evictsTheSlowOne() {
			t.Error("it was evicted for somebody who has a place")
		}
		if c.arrive(honest); !c.evictsTheSlowOne() {
			t.Error("no room was made")
		}
	})
}

// awaitTurn has a connection wait for so long, behind a turn that the caller holds and gets back. Then room is made for strangers.
func awaitTurn(c *conn, wait time.Duration) (evicted bool) {
	r := c.server.roster
	go func() {
		c.takeTurn(1)
		c.leaveTurn()
	}()
	time.Sleep(wait)
	r.evictSilent()
	r.turns.Leave()
	synctest.Wait()
	r.turns.Enter(queue.Request{Cost: 1}, time.Time{})
	r.evictSilent()
	return c.evicted.Load() != nil
}

// newStranger is for a bubble. It holds the only turn. The stranger is spared for a second.
func newStranger() *conn {
	// The bubble's clock begins years before start, and the roster expects readings above zero.
	time.Sleep(time.Until(start))
	s := &Server{Limits: roomy}
	s.Limits.FirstRequest, s.Limits.Turns = time.Second, 1
	s.roster = newRoster(s.Limits, 1<<20)
	near, _ := net.Pipe()
	c := &conn{server: s, slot: <-s.roster.free, socket: near, interrupt: make(chan struct{}, 1)}
	c.enter(idle)
	s.roster.add(c)
	s.roster.turns.Enter(queue.Request{Cost: 1}, time.Time{})
	return c
}

// A first request over TLS takes several turns, and each can wait behind a handshake from every other address.
func TestAStrangerIsNotSilentWhileItWaitsForTheTurnsOfItsFirstRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newStranger()
		for turn := range 16 {
			if awaitTurn(c, 2*time.Second) {
				t.Fatalf("it was evicted at turn %d, and had waited only for the router", turn+1)
			}
		}
		time.Sleep(time.Second)
		if c.server.roster.evictSilent(); c.evicted.Load() == nil {
			t.Error("it was still spared when it had been silent for all of its time")
		}
	})
}

func TestAStrangerCannotKeepItsPlaceByAlwaysWantingAnotherTurn(t *testing.T) {
	for name, test := range map[string]struct {
		answered bool
		turns    int
	}{"its request never ends": {false, 40}, "it has had an answer": {true, 2}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newStranger()
				for range test.turns {
					if awaitTurn(c, 2*time.Second) {
						return
					}
					c.answeredOnce = test.answered
				}
				t.Errorf("it is still spared after %d turns", test.turns)
			})
		})
	}
}

// The budget counts its memory as free from then on, and a turn can be seconds away.
func TestAStrangerThatIsEvictedForItsMemoryWaitsForNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newStranger()
		r := c.server.roster
		c.enter(reading)
		var woke atomic.Bool
		go func() {
			c.takeTurn(1)
			woke.Store(true)
		}()
		time.Sleep(time.Second)
		r.bodies.hold(c, int(r.bodies.most)+1)
		if synctest.Wait(); c.evicted.Load() == nil || !woke.Load() || r.turns.Waiting() > 0 {
			t.Errorf("evicted: %v; woken: %v; %d wait", c.evicted.Load() != nil, woke.Load(), r.turns.Waiting())
		}
		r.turns.Leave()
	})
}
