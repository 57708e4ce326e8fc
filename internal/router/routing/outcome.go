package routing

import (
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

// Replies that the router makes up, so that every try ends in a Reply. They are shared.
var (
	unsent      = &wire.Reply{Status: wire.Reply_MISADDRESSED}
	leaderless  = &wire.Reply{Status: wire.Reply_MISADDRESSED} // and it may wait no longer
	tooSlow     = &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY, RetryAfterMs: unreachable.RetryAfterMs}
	unanswered  = &wire.Reply{Status: wire.Reply_UNKNOWN}
	overruled   = &wire.Reply{Status: wire.Reply_UNKNOWN} // in place of whatever a replica says that a salvage has replaced
	seen        = &wire.Reply{Status: wire.Reply_DONE}
	noTable     = &wire.Reply{Status: wire.Reply_NO_TABLE}
	hotKey      = &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_HOT_KEY, RetryAfterMs: uint32(heat.RetryAfter.Milliseconds())}
	busy        = &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY, RetryAfterMs: 50}
	unreachable = &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_UNREACHABLE, RetryAfterMs: 250}
)

// Shed is the refusal of a request that its key's leader would refuse anyway.
func Shed() *wire.Reply { return hotKey }

// freeTries is how many tries may fail with no pause between them. Two splits and an election need that many; any more
// is a loop. Pauses then grow by squares: short while a split may cause it, and about twenty in all before the deadline.
const freeTries = 4

// An outcome follows one request through its tries, and decides what the client is told.
//
// "Refused" and "no such table" promise that the request had no effect, so while a try of a write may have reached a log,
// only "done" or "unknown" can be said, whatever later tries hear. The write is then tried until its deadline, unless an inquiry rules those tries out.
type outcome struct {
	write  bool
	doubts int // the tries that may have applied, or may yet
	tries  int

	mayRepeat bool        // its client may have made an earlier attempt, so a refusal must be checked (inquiry.go)
	withheld  *wire.Reply // the refusal that is being checked
	seen      bool        // the leader knows of an earlier attempt
}

func (o *outcome) inDoubt() bool { return o.doubts > 0 }

// afterAll takes the late reply to a write's try that was ended as unanswered.
func (o *outcome) afterAll(reply *wire.Reply) {
	if harmless(reply) {
		o.doubts--
	}
}

// after takes the end of a try. It returns the client's answer, or else how long
// to pause before the next try.
func (o *outcome) after(reply *wire.Reply) (answer *wire.Reply, pause time.Duration) {
	switch {
	case reply.Status == wire.Reply_DONE:
		return reply, 0
	case reply == leaderless:
		return o.instead(unreachable), 0
	case astray(reply):
		if o.write && !harmless(reply) {
			o.doubts++
		}
	case !o.inDoubt():
		return reply, 0
	case reply.Status == wire.Reply_NO_TABLE:
		return unanswered, 0 // nobody is left to ask
	}
	o.tries++
	excess := time.Duration(max(0, o.tries-freeTries))
	return nil, excess * excess * time.Millisecond
}

// instead returns the answer for when there will be no further try: the refusal, if that is true.
func (o *outcome) instead(refusal *wire.Reply) *wire.Reply {
	if o.inDoubt() {
		return unanswered
	}
	return refusal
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
