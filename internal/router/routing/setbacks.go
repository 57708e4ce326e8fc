package routing

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// longWait is how long a request must take for that to be traced.
const longWait = 500 * time.Millisecond

// A Cause is why a request was refused as unavailable, ended unknown, or was kept waiting.
type Cause string

const (
	routerFull    Cause = "refused:router-full"
	lineCut       Cause = "refused:line-cut"      // its node's line stood, and had no place for it
	lineStood     Cause = "refused:line-stood"    // it had a place in such a line, and lost that
	lineTooSlow   Cause = "refused:line-deadline" // it waited in one until too little of its time was left
	outboxFull    Cause = "refused:stream-full"   // the connection takes no more
	clientGone    Cause = "refused:client-gone"
	holdFull      Cause = "refused:too-many-held" // for one partition's leader
	noLeader      Cause = "refused:no-leader"     // none was found in time
	nodeRefused   Cause = "refused:by-node"       // whose own metrics say why
	unchecked     Cause = "refused:unchecked"     // it would have been throttled, had an earlier attempt been ruled out
	leftInDoubt   Cause = "unknown"
	waitedRouter  Cause = "waited:router-paused"
	waitedLeader  Cause = "waited:for-leader" // or in earlier tries
	waitedLine    Cause = "waited:in-line"
	waitedOwn     Cause = "waited:in-partition" // for its tokens, item, disk or followers
	waitedForNode Cause = "waited:node-or-network"
)

// A Setback counts the requests that met one cause on their way to one node. Hot keys' are left out, since those are meant to pay.
type Setback struct {
	Node    string // empty if their partition had no known leader
	Cause   Cause
	Count   int
	Longest time.Duration

	// The latest of them, and its node as the router then saw it.
	Table, Hash     uint64
	Window, Waiting int           // the first is zero while the node is silent, and -1 if there is no limit
	Delay, Aim      time.Duration // what answers take, and may take before the window shrinks
	Lateness        time.Duration
}

// Setbacks are those since the last report, and so at most one for each node and cause.
type Setbacks map[setbackKey]*Setback

type setbackKey struct {
	node  *node
	cause Cause
}

// Take returns and forgets them, refusals before waits, and the most frequent first.
func (ss Setbacks) Take() []*Setback {
	waited := func(s *Setback) int { return cmp.Compare(s.Cause, leftInDoubt) } // the names sort so
	all := slices.SortedFunc(maps.Values(ss), func(a, b *Setback) int {
		return cmp.Or(max(waited(a), 0)-max(waited(b), 0), b.Count-a.Count, cmp.Compare(a.Node, b.Node), cmp.Compare(a.Cause, b.Cause))
	})
	clear(ss)
	return all
}

// trace takes a call that is being answered.
func (ss Setbacks) trace(now time.Duration, c *call, reply *wire.Reply) {
	if c.req.PaysFirst() {
		return
	}
	cause := c.setback(now, reply)
	if cause == "" {
		return
	}
	n := c.to.leader
	s := ss[setbackKey{n, cause}]
	if s == nil {
		s = &Setback{Cause: cause}
		ss[setbackKey{n, cause}] = s
	}
	s.Count, s.Longest, s.Table, s.Hash = s.Count+1, max(s.Longest, now-c.arrived), c.req.Table, c.req.Hash
	if n == nil {
		return
	}
	s.Node, s.Waiting, s.Lateness = n.address, n.window.waiting(), n.link.Lateness()
	s.Delay, s.Aim = time.Duration(n.window.delay*float64(time.Second)), n.aim(now).delay()
	if s.Window = n.windowSize(now); s.Window == math.MaxInt {
		s.Window = -1
	}
}

// setback returns the empty cause for a call that has had none.
func (c *call) setback(now time.Duration, reply *wire.Reply) Cause {
	switch {
	case reply.Status == wire.Reply_UNKNOWN:
		return leftInDoubt
	case reply == busy:
		return c.turnedAway
	case reply == unreachable || reply == tooSlow:
		return noLeader
	case reply == unasked || reply == rationed:
		return unchecked
	case reply.Refusal == wire.Refusal_BUSY || reply.Refusal == wire.Refusal_UNREACHABLE:
		return nodeRefused
	case reply.Status != wire.Reply_DONE || now-c.arrived < longWait || c.at == 0: // the last is one of a shared read's readers
		return ""
	}
	own := time.Duration(reply.OwnNs)
	type part struct {
		cause Cause
		took  time.Duration
	}
	return slices.MaxFunc([]part{
		{waitedRouter, c.began - c.arrived}, {waitedLeader, c.held}, {waitedLine, c.at - c.began - c.held}, {waitedOwn, own}, {waitedForNode, now - c.at - own},
	}, func(a, b part) int { return cmp.Compare(a.took, b.took) }).cause
}
