package shard

import (
	"cmp"
	"math"
	"time"

	"heatsink/internal/rpc/wire"
)

// A client that gives up on an attempt and retries leaves that attempt alive, in a router or a socket. If the leader then calls
// the ID unseen and the retry is throttled, the application believes that nothing was stored. Two rules keep that true:
//
//   - A router sends a write only while its client still waits. The leader takes that word only if it was given after the
//     leader last called the ID unseen, and after any other leader could have. Otherwise it has the router look again.
//     That costs a round trip and refuses nothing, so it is safe for a leader that is new or has forgotten.
//   - The leader refuses an attempt that had already reached its router when it called the ID unseen.
//     That also stops one whose client's hang-up never arrived.
//
// See journal/bug-d51-an-attempt-that-was-given-up.md.

// unseenPerGeneration bounds unseenIDs to about 5 MB, which last for 6 s at 10,000 checked refusals a second.
const unseenPerGeneration = 1 << 16

// unseenIDs remembers when a shard last called each write unseen. It is the shard's, and so outlasts splits and terms.
type unseenIDs struct {
	newer, older map[uint64]time.Duration
	noted        time.Duration // the latest answer
	turned       time.Duration // when newer was begun
	forgotten    time.Duration // no answer that was given later has been dropped
}

// fingerprint takes a wire.WriteName. A collision could only refuse a write that had been held up.
func fingerprint(table uint64, name [16]byte) uint64 { return table ^ wire.Fingerprint(name) }

func (u *unseenIDs) note(now time.Duration, table uint64, name [16]byte) {
	if u.newer == nil || len(u.newer) == unseenPerGeneration {
		*u = unseenIDs{newer: map[uint64]time.Duration{}, older: u.newer, turned: now, forgotten: u.turned}
	}
	u.newer[fingerprint(table, name)], u.noted = now, now
}

// retract is for a write that turns out to have a result. Any attempt may be given that.
func (u *unseenIDs) retract(table uint64, name [16]byte) {
	delete(u.newer, fingerprint(table, name))
	delete(u.older, fingerprint(table, name))
}

// latest returns when the write was last called unseen. If that isn't known, it returns the latest time at which it may have been.
func (u *unseenIDs) latest(c *call) (at time.Duration, known bool) {
	key := fingerprint(c.req.Table, c.writeName())
	if at, known = u.newer[key]; !known {
		at, known = u.older[key]
	}
	return max(at, u.forgotten), known
}

// A standing says whether an attempt may still be logged.
type standing uint8

const (
	wanted      standing = iota
	unconfirmed          // its client may have given up on it, and been throttled since
	superseded           // a later attempt was throttled
)

// judge takes a write as it arrives. From then on inquiries find it, so its standing lasts while this shard leads its hash (redirectStrays).
func (u *unseenIDs) judge(c *call, soleSince time.Duration) standing {
	born := c.arrived - time.Duration(c.req.WaitedMs+c.req.QueuedMs)*time.Millisecond
	wantedAt := time.Duration(cmp.Or(c.req.WantedNs, math.MaxInt64)) // an older router doesn't say
	at, known := u.noted, false
	if at >= min(born, wantedAt) { // otherwise no answer can concern it, and it is spared the search
		at, known = u.latest(c)
	}
	switch {
	case known && at > born:
		return superseded
	case wantedAt <= max(at, soleSince):
		return unconfirmed
	}
	return wanted
}

// askAgain has the router send the write once more, if its client is still there.
func askAgain() *wire.Reply { return &wire.Reply{Status: wire.Reply_MISADDRESSED, SendAgain: true} }
