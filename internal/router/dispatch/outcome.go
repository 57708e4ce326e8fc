package dispatch

import (
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

// Replies that the router makes up, so that every try ends in a Reply. They are shared.
var (
	unsent      = &wire.Reply{Status: wire.Reply_MISADDRESSED}
	unanswered  = &wire.Reply{Status: wire.Reply_UNKNOWN}
	noTable     = &wire.Reply{Status: wire.Reply_NO_TABLE}
	hotKey      = &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_HOT_KEY, RetryAfterMs: uint32(heat.RetryAfter.Milliseconds())}
	busy        = &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY, RetryAfterMs: 50}
	unreachable = &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_UNREACHABLE, RetryAfterMs: 250}
)

const (
	// freeDetours is how many tries may go astray with no pause between them.
	// Two splits and an election need that many; any more is a loop.
	freeDetours = 4
	// longestDetourPause keeps even a loop well inside the 100 ms that a split may cost.
	longestDetourPause = 16 * time.Millisecond
	// A write in doubt that meets a limit asks again at these intervals, doubling. That is
	// about twenty more tries at most, which is what a retry storm can gain from a failover.
	firstDoubtPause, longestDoubtPause = 10 * time.Millisecond, 320 * time.Millisecond
)

// An outcome follows one request through its tries, and decides what the client is told.
//
// It keeps one rule. "Refused" and "no such table" promise that the request had no
// effect, so once a try of a write may have reached a log, only "done" or "unknown"
// can be said, whatever later tries hear.
type outcome struct {
	write    bool
	doubt    bool // some try may have applied, or may yet
	detours  int
	refusals int
}

// after takes the end of a try. It returns the client's answer, or else how long
// to pause before the next try.
func (o *outcome) after(reply *wire.Reply) (answer *wire.Reply, pause time.Duration) {
	switch {
	case reply.Status == wire.Reply_DONE:
		return reply, 0
	case astray(reply):
		o.doubt = o.doubt || o.write && !harmless(reply)
		if o.detours++; o.detours <= freeDetours {
			return nil, 0
		}
		return nil, doubled(time.Millisecond, o.detours-freeDetours-1, longestDetourPause)
	case !o.doubt:
		return reply, 0
	case reply.Status == wire.Reply_NO_TABLE:
		return unanswered, 0 // nobody is left to ask
	default:
		o.refusals++
		return nil, doubled(firstDoubtPause, o.refusals-1, longestDoubtPause)
	}
}

// outOfTime returns the answer for when there can be no further try.
func (o *outcome) outOfTime() *wire.Reply {
	if o.doubt {
		return unanswered
	}
	return unreachable
}

// astray reports whether the try failed to find a working leader.
func astray(reply *wire.Reply) bool {
	switch reply.Status {
	case wire.Reply_DONE, wire.Reply_NO_TABLE:
		return false
	case wire.Reply_REFUSED:
		return reply.Refusal == wire.Refusal_UNREACHABLE
	default:
		return true
	}
}

// harmless reports whether a try that went astray is sure to have no effect.
// A status that this version doesn't know is not.
func harmless(reply *wire.Reply) bool {
	return reply.Status == wire.Reply_MISADDRESSED || reply.Status == wire.Reply_REFUSED
}

func doubled(first time.Duration, times int, limit time.Duration) time.Duration {
	return min(first<<min(times, 16), limit)
}
