package httpd

// How strangers take turns.
//
// A connection that has yet to be trusted has a goroutine, and there can be thousands. Left to Go's scheduler, each
// would get as much of the cores as the one goroutine that reads a node's replies. So between two uses of its
// socket it must hold one of a few turns. That covers all that it can cause here, a TLS handshake included.
// It never holds one while it waits, for its client or for the handler.

import (
	"hash/maphash"
	"math"
	"net"
	"net/netip"
	"os"
	"time"

	"heatsink/internal/fairness/queue"
)

// A turnTaker is a connection's socket, as TLS and HTTP use it.
type turnTaker struct {
	net.Conn
	of *conn
}

func (t turnTaker) Read(into []byte) (int, error) {
	c := t.of
	c.leaveTurn()
	if c.phase.Load() == idle { // a wait before the request began is no part of its time
		c.delayed = 0
	}
	n, err := t.Conn.Read(into)
	if n > 0 && !c.trusted.Load() && !c.takeTurn(n) {
		// As any read of an evicted connection. TLS keeps the bytes undecrypted, so that the reason can still be sent and the rest drained.
		return n, os.ErrDeadlineExceeded
	}
	return n, err
}

// Write waits for a turn afterwards, since the next request may have been read already.
func (t turnTaker) Write(data []byte) (int, error) {
	c := t.of
	c.leaveTurn()
	n, err := t.Conn.Write(data)
	if err == nil && !c.trusted.Load() && c.evicted.Load() == nil {
		c.takeTurn(0)
	}
	return n, err
}

const (
	// A turn costs 1, and 1 more for so many bytes that it has to deal with.
	bytesPerCost = 2 << 10
	// handshakeCost is more than all the turns that follow, up to a small request. So in a rush
	// those who have begun are finished about as fast as others begin, and only the first wait is long.
	handshakeCost = 8
	// sparedTurns are enough for a handshake and a first request of ordinary size. The wait for any further one
	// counts as silence, or a stranger could keep its place by always wanting another.
	sparedTurns = 32
)

// takeTurn waits for a turn in which to deal with so many bytes. The queue holds a connection at most once.
// It returns false only if the connection is evicted for its memory, which is wanted now, while a turn can be seconds away.
func (c *conn) takeTurn(bytes int) bool {
	if c.hasTurn {
		return true
	}
	// An honest client is trusted after one request, so those that have had one and still need turns come last.
	turn := queue.Request{Flow: queue.Flow{ID: c.sender, Hot: c.answeredOnce}, Cost: int64(1 + bytes/bytesPerCost)}
	if !c.trusted.Load() {
		turn.ID = maphash.Comparable(strangerSeed, stranger{network(c.client), c.sender, c.turnsHad > 0})
	}
	// Without TLS the first only reads a head, and until then one tenant's newcomers wait behind another's. So it is cheap.
	if c.turnsHad == 0 {
		if turn.Cost = 1; c.server.TLS != nil {
			turn.Cost = handshakeCost
		}
	}
	began := time.Now()
	switch {
	case c.turnsHad == 0:
		c.waitSpared(turn, untilFirstTurn)
	case c.turnsHad < sparedTurns && !c.answeredOnce:
		c.waitSpared(turn, untilLaterTurn)
	default:
		c.hasTurn = c.server.roster.turns.EnterUnless(turn, c.interrupt)
	}
	c.turnsHad = min(c.turnsHad+1, sparedTurns)
	c.delayed += time.Since(began)
	return c.hasTurn
}

// What sparedUntil holds while its clock is stopped. Neither time ever comes.
const (
	untilFirstTurn = math.MaxInt64 - iota
	untilLaterTurn
)

// waitSpared stops the clock by which a stranger may be evicted, since it is the router that keeps it waiting.
func (c *conn) waitSpared(turn queue.Request, until int64) {
	began, spared := sinceStart(), c.sparedUntil.Swap(until)
	c.hasTurn = c.server.roster.turns.EnterUnless(turn, c.interrupt)
	c.sparedUntil.Store(spared + sinceStart() - began)
}

func (c *conn) awaitsFirstTurn() bool { return c.sparedUntil.Load() == untilFirstTurn }

func (c *conn) leaveTurn() {
	if c.hasTurn {
		c.hasTurn = false
		c.server.roster.turns.Leave()
	}
}

// stepInTurn handles a request that was read with the one before it. No event loop will see it, and make it wait for others.
// The turn isn't the connection's own, since the step may give the connection away.
func (c *conn) stepInTurn() {
	turns := c.server.roster.turns
	turns.Enter(queue.Request{Flow: queue.Flow{ID: c.sender, Hot: true}, Cost: 1}, time.Time{})
	defer turns.Leave()
	c.stepAside()
}

// A stranger is all that tells untrusted connections apart. Who they say that they are is no proof,
// but it keeps one tenant's new connections from holding up those of another at the same address.
type stranger struct {
	network netip.Prefix
	sender  uint64
	begun   bool // it has had a turn
}

var strangerSeed = maphash.MakeSeed()

// network returns the addresses that one machine may have: one of IPv4, and a /64 of IPv6.
func network(address netip.Addr) netip.Prefix {
	address = address.Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 64)) // it fails only for more bits than the address has
	return prefix
}
