package dispatch

import "time"

// beat is how often a stream with requests outstanding is looked at. It also expires
// them, so that no request needs a timer of its own.
const beat = 50 * time.Millisecond

// A silence counts the beats for which a node has owed an answer and sent nothing.
// It counts beats, not time, so that a router that was itself paused blames nobody.
type silence int

// What the router does as a silence grows. The cheap reactions come first,
// because most silences are a busy machine.
const (
	// pingAt: ask for a sign of life. A request may rightly take long; a ping may not.
	pingAt silence = 1
	// shunAt: hold new requests here. Unlike those already sent, they can still be refused.
	shunAt silence = 4
	// recallAt: give up on the tries outstanding, which puts their writes in doubt. It is as late
	// as can be while they are still waiting here when the followers elect, after about a second.
	recallAt silence = 14
	// hangUpAt: after a cut, a new connection recovers sooner than TCP's backed-off retransmissions.
	hangUpAt silence = 40
)

// next returns the silence one beat later. A shunned node is sent nothing that it
// could answer, so it owes an answer until it has spoken.
func (s silence) next(heard, outstanding bool) silence {
	if heard || !outstanding && s < shunAt {
		return 0
	}
	return s + 1
}
