package dispatch

import (
	"time"

	"heatsink/internal/fairness/queue"
)

// beat is how often a stream with requests outstanding is looked at. It also expires
// them, so that no request needs a timer of its own.
const beat = 10 * time.Millisecond

// A silence counts the beats for which a node has owed an answer and sent nothing.
// It counts beats, not time, so that a router that was itself paused blames nobody.
type silence int

// What the router does as a silence grows. The cheap reactions come first,
// because most silences are a busy machine.
const (
	// pingAt: ask for a sign of life. A request may rightly take long; a ping may not.
	pingAt silence = 1
	// hotRecallAt: give up on hot keys' tries, which would soon tie up all their clients' connections.
	hotRecallAt = silence(queue.HotPatience / beat)
	// shunAt: hold new requests here. Unlike those already sent, they can still be refused.
	shunAt silence = 20
	// recallAt: give up on the tries outstanding, which puts their writes in doubt. It is as late
	// as can be while they are still waiting here when the followers elect, after 350 ms at the soonest.
	recallAt silence = 35
	// hangUpAt: after a cut, a new connection recovers sooner than TCP's backed-off retransmissions.
	hangUpAt silence = 200
)

// next returns the silence one beat later. A shunned node is sent nothing that it
// could answer, so it owes an answer until it has spoken.
func (s silence) next(heard, outstanding bool) silence {
	if heard || !outstanding && s < shunAt {
		return 0
	}
	return s + 1
}
