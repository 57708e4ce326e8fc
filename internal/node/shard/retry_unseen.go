package shard

import (
	"cmp"
	"math"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// A client that gives up on an attempt and retries leaves that attempt alive, in a router or a socket. If the leader then calls
// the ID unseen and the retry is throttled, the application believes that nothing was stored. Two rules keep that true:
//
//   - A router sends a write only while its client still waits. The leader takes that word only if it was given after the
//     leader last called the ID unseen, and after any other leader could have. Otherwise it has the router look again.
//     That costs a round trip and refuses nothing, so it is safe for a leader that is new or has forgotten.
//   - The leader refuses an attempt that had reached its router when the ID was called unseen, or whose date and count don't
//     show it to be the later one. That needs no hang-up. Such denials are logged (retry_denials.go), so later leaders do the same.
//
// See journal/bugs/d51-an-attempt-that-was-given-up.md.

// unseenPerGeneration bounds unseenIDs to about 13 MB, which last for 6 s at 10,000 checked refusals a second.
const unseenPerGeneration = 1 << 16

// unseenIDs caches a shard's latest denials, which spares nearly all writes a look at those on the disk. It outlasts splits and terms.
type unseenIDs struct {
	newer, older map[uint64]denial
	noted        horizon // of all of them
	turned       horizon // of those before newer
	forgotten    horizon // of those that have been dropped
}

// A denial joins those of one write, and says when the last was made and what its client was told.
type denial struct {
	wire.Denial
	at      time.Duration
	grounds wire.Refusal
	least   uint32
}

// A horizon bounds some denials: none was made later, or of an attempt with a later date.
type horizon struct {
	at     time.Duration
	signed int64 // in seconds
}

// mayStop reports whether any of them could concern the write, for its age or its date.
func (h horizon) mayStop(c *call) bool {
	return h.at > c.born() || h.signed >= wire.AttemptOf(c.req).EarliestRetry()
}

// born is when a write reached its router's machine.
func (c *call) born() time.Duration { return c.arrived - c.req.Age() }

// fingerprint takes a wire.WriteName. A collision could only refuse a write that had been held up.
func fingerprint(table uint64, name [16]byte) uint64 { return table ^ wire.Fingerprint(name) }

func (u *unseenIDs) note(now time.Duration, table uint64, name [16]byte, t wire.Throttle) {
	key, d := fingerprint(table, name), denial{wire.DenialOf(t.Attempt, t.Try), now, t.Grounds, t.Least}
	if before, found := u.find(key); found {
		d.Denial = d.Join(before.Denial)
	}
	if u.newer == nil || len(u.newer) == unseenPerGeneration {
		u.turn()
	}
	u.newer[key], u.noted = d, horizon{now, max(u.noted.signed, d.Signed())}
}

// turn forgets the older generation.
func (u *unseenIDs) turn() {
	*u = unseenIDs{newer: map[uint64]denial{}, older: u.newer, noted: u.noted, turned: u.noted, forgotten: u.turned}
}

// retract is for a write that turns out to have a result. Any attempt may be given that.
func (u *unseenIDs) retract(table uint64, name [16]byte) {
	delete(u.newer, fingerprint(table, name))
	delete(u.older, fingerprint(table, name))
}

func (u *unseenIDs) find(key uint64) (d denial, found bool) {
	if d, found = u.newer[key]; !found {
		d, found = u.older[key]
	}
	return d, found
}

// A standing says whether an attempt may still be logged.
type standing uint8

const (
	wanted      standing = iota
	unconfirmed          // its client may have given up on it, and been throttled since
	superseded           // a later attempt was throttled
	tied                 // one that may be later was
)

// judge takes a write as it arrives. From then on inquiries find it, so its standing lasts while this shard leads its hash (redirectStrays).
func (u *unseenIDs) judge(c *call, soleSince time.Duration) standing {
	wantedAt := time.Duration(cmp.Or(c.req.WantedNs, math.MaxInt64)) // an older router doesn't say
	last, place := denial{}, wire.Later
	if u.noted.at >= wantedAt || u.noted.mayStop(c) || u.noted.at != 0 && wire.AttemptOf(c.req).CountDecides() { // otherwise it is spared the search
		var found bool
		if last, found = u.find(fingerprint(c.req.Table, c.writeName())); found {
			place = last.Place(c.req, last.at > c.born())
		}
	}
	switch {
	case place == wire.Earlier:
		return superseded
	case place == wire.Tied:
		return tied
	case wantedAt <= max(last.at, u.forgotten.at, soleSince):
		return unconfirmed
	}
	return wanted
}

// refuseTied answers a write that is most likely an honest retry, only too prompt. It is told what the last one was, and to wait for the next date.
func (s *server) refuseTied(c *call) {
	last, _ := s.unseen.find(fingerprint(c.req.Table, c.writeName()))
	if c.told {
		s.release(c, 0)
		return
	}
	if !last.grounds.OverALimit() {
		last.grounds = wire.Refusal_BUSY
	}
	reply := s.stats.refusal(last.grounds, time.Second)
	reply.Least = last.least
	s.reply(c, reply, 0)
}

// referToRecord has a write's evaluation look at the denials on the disk, if one that this shard doesn't remember could stop it.
// The leader is serving, and so has applied all that its predecessors logged.
func (u *unseenIDs) referToRecord(c *call, g *group) {
	record, inherited := g.replica.State().Denials, &g.lead.inherited
	if inherited.signed == 0 {
		inherited.signed = cmp.Or(record.GetLatestSignedS(), -1)
	}
	if record != nil && !c.req.Step.Finishes() {
		missed := horizon{max(inherited.at, u.forgotten.at), max(inherited.signed, min(u.forgotten.signed, record.LatestSignedS))}
		c.req.CheckDenials, c.req.PredatesMemory = missed.mayStop(c), missed.at > c.born()
		c.req.CheckCounts = missed.signed > 0 && wire.AttemptOf(c.req).CountDecides() && slices.ContainsFunc(record.Volumes, hasDenials)
	}
}

func hasDenials(volume *wire.Denials_Volume) bool { return volume.Count > 0 }

// askAgain has the router send the write once more, if its client is still there.
func askAgain() *wire.Reply { return &wire.Reply{Status: wire.Reply_MISADDRESSED, SendAgain: true} }
