package routing

import (
	"slices"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// A transaction's items know its token, but another transaction under that token may have none of them. So each of its tables
// also files the token under the token's own hash, with the digest. That goes on beside the prepares, and the decision waits for it.
//
// A transaction within one partition has no prepares, and would wait for two commits in turn. So it sends its claim twice. The leader answers the first
// once it has proposed it, if the twin is next in line: no other claim can then come first, even if a split voids the entry. The client waits for the twin.
//
// The claim only catches a client's mistake. So it is left out where it would make a hot key's load, or another partition's fault,
// cost others: it waits for its leader like any request, but not for one that has been sought for all of its patience.
// See journal/bugs/k21-token-on-other-items-runs-again.md.
type claim struct {
	awaited int    // tables that have yet to answer
	taken   bool   // by another transaction
	then    func() // what waits for it

	twinAwaited bool
	answer      func() // the client's, if it waits for that
}

func (c *claim) begin(t *transaction) {
	given := t.parts[0].req
	contested := func(p *part) bool { return t.heat(p) > 0 || t.short(p) }
	if !wire.AttemptOf(given).HasToken() || slices.ContainsFunc(t.parts, contested) {
		return
	}
	for parts := t.parts; len(parts) > 0; parts = parts[inFirstTable(parts):] {
		probe := wire.TokenClaim(given, t.digest)
		if t.soughtInVain(parts[0].table, probe.Hash) {
			continue
		}
		c.awaited++
		if !t.Gate.Allows(level.TwinClaims) || !inOnePartition(t.parts) {
			t.send(parts[0], probe, t.deadline, c.hear)
			continue
		}
		first := probe.CloneVT()
		first.HasTwin, c.twinAwaited = true, true
		t.send(parts[0], first, t.deadline, c.hear)
		t.send(parts[0], probe, t.deadline, func(*wire.Reply) { c.endTwin() })
	}
	t.r.at(t.r.now+wire.ClaimPatience, func() {
		c.endTwin()
		c.end()
	})
}

// soughtInVain reports whether a hash's leader has been looked for as long as a claim would wait. If it isn't known, the search begins or goes on.
func (t *transaction) soughtInVain(table *Table, hash uint64) bool {
	if leader := table.routes.at(hash).leader; leader != nil && !leader.silent(t.r.now, false) {
		return false
	}
	return t.r.now-t.r.search(table, hash, t.deadline).began >= wire.ClaimPatience
}

func inOnePartition(parts []*part) bool {
	first := parts[0]
	hashes := first.table.routes.at(first.req.Hash)
	return !slices.ContainsFunc(parts, func(p *part) bool { return p.table != first.table || p.table.routes.at(p.req.Hash) != hashes })
}

// afterTwin answers the client once the claim is committed, or has been given up.
func (c *claim) afterTwin(answer func()) {
	if c.answer = answer; !c.twinAwaited {
		c.endTwin()
	}
}

func (c *claim) endTwin() {
	answer := c.answer
	if c.twinAwaited, c.answer = false, nil; answer != nil {
		answer()
	}
}

func (c *claim) hear(reply *wire.Reply) {
	if c.awaited == 0 { // too late: the transaction may have been decided
		return
	}
	c.taken = c.taken || reply.TokenIsTaken()
	if c.awaited--; c.awaited == 0 {
		c.end()
	}
}

func (c *claim) end() {
	then := c.then
	if c.awaited, c.then = 0, nil; then != nil {
		then()
	}
}

// decideIfClaimed takes an attempt that has prepared all its items.
func (a *attempt) decideIfClaimed() {
	switch {
	case a.claim.awaited > 0:
		a.claim.then = a.decideIfClaimed
	case a.claim.taken:
		a.abort()
		a.mismatchUnlessSeen(a.deciders[0])
	default:
		a.decide()
	}
}

// mismatchUnlessSeen ends a transaction whose token is another's. Other attempts may go without a claim: an earlier one may have committed,
// and a later one must not. None can do without any of the items, so a bar on one settles both. This attempt must not have locked that one.
func (t *transaction) mismatchUnlessSeen(p *part) {
	mismatch := t.done(wire.TransactionResult_MISMATCH, false)
	if !t.Gate.Allows(level.FinalMismatches) {
		t.denyUnlessSeen(mismatch)
		return
	}
	bar := &wire.Request{
		Kind: wire.Request_PROBE, Hash: p.req.Hash, Key: p.req.Key, RequestId: p.req.RequestId, SignedMs: p.req.SignedMs, RandomId: p.req.RandomId,
		Bar: wire.Refusal_BUSY, BarDigest: true, BarUnpaid: true, Digest: t.digest,
	}
	t.send(p, bar, t.deadline, func(reply *wire.Reply) {
		switch {
		case reply.Status == wire.Reply_NO_TABLE:
			t.end(blame(p, reply))
		case reply.Status != wire.Reply_DONE:
			t.end(blame(p, unasked))
		case len(reply.Body) == 0 || reply.TokenIsTaken():
			t.end(mismatch)
		default:
			t.consult(p)
		}
	})
}
