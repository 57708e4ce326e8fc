package shard

import (
	"slices"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// This file has what a ban does to the writes that reach its leader. retry_banning.go makes bans, and retry_doc.go has the argument.

const (
	// A parole lasts from paroleFor to twice that, and an item has up to maxParoles at a time. Each is in every hint.
	paroleFor, maxParoles = 10 * time.Second, 64
	// A write that a ban stops this long after its end is a late copy, or has a slow clock. Its key may no longer be hot.
	banEcho = 10 * time.Second
	// A term is joined to the past ones when the next but one is logged, which is this long after its end or more.
	joinedAfter = time.Second - banLead
)

// A parole lets one write through the terms that are made from now on, all of whose hints list it. Only this leader knows of it, which can only refuse more.
type parole struct {
	name   [16]byte
	since  time.Duration
	before *wire.Ban_Term // joins the terms of its lot that routers may have heard without it
	ended  bool           // it is still listed, until a search has shown whether it has a result
}

// A verdict is what an item's ban says of a write.
type verdict struct {
	stopped bool
	untilMs uint64 // when the last term ends that covers its lot, or zero
}

// judge is for a leader that is open. Its last word on a write comes in the turn in which that is proposed.
func (b *bans) judge(c *call) (v verdict) {
	logged := b.l.g.replica.State().Bans
	if logged == nil && b.proposed == nil || !c.req.Bannable() {
		return v
	}
	it := bannedItem{c.req.Hash, wire.ItemOf(c.req.Key)}
	terms := b.termsOf(it)
	if len(terms) == 0 {
		return v
	}
	name := c.writeName()
	if p := b.find(it).paroleOf(name); p != nil {
		terms = []*wire.Ban_Term{p.before}
	}
	lot, bornMs := wire.LotOf(wire.DrawOf(name)), b.onClock(c.born())
	for _, t := range terms {
		if v.stopped = v.stopped || t.Stops(lot, wire.AttemptOf(c.req), bornMs); lot >= t.FromLot {
			v.untilMs = max(v.untilMs, t.UntilMs)
		}
	}
	return v
}

// termsOf has those that are logged, and the one that is about to be.
func (b *bans) termsOf(it bannedItem) []*wire.Ban_Term {
	terms := partition.BanOn(b.l.g.replica.State().Bans, it.hash, it.item).GetTerms()
	if next := partition.BanOn(b.proposed, it.hash, it.item); next != nil {
		return slices.Concat(terms, next.Terms)
	}
	return terms
}

// onClock returns what the partition's clock showed at a moment that has passed, or less.
func (b *bans) onClock(at time.Duration) int64 {
	now := b.l.s.now
	return int64(b.l.g.replica.AsLeader().Clock(now)) - (now - at + time.Millisecond - 1).Milliseconds()
}

// turnsAway reports whether it has answered a write.
func (b *bans) turnsAway(c *call) bool {
	switch v, s := b.judge(c), b.l.s; {
	case !v.stopped && v.untilMs == 0:
		return false
	case v.stopped && b.onClock(s.now-banEcho) > int64(v.untilMs):
		reply := s.stats.refusal(wire.Refusal_BUSY, barRetry)
		reply.BannedDate = true
		s.reply(c, reply, 0)
	case v.stopped:
		// Routers plead only for closed lots. In an open one, the joined past term keeps up with a slow clock for as long as the ban lasts.
		// Writes that just missed a term's end need no parole, and a flood's would use them all up.
		if c.req.Pleads || b.onClock(c.born()-joinedAfter) > int64(v.untilMs) {
			b.parole(c)
		}
		s.refuse(c, wire.Refusal_HOT_KEY, heat.RetryAfter)
	case c.req.WantedNs != 0 && b.onClock(time.Duration(c.req.WantedNs)) <= int64(v.untilMs): // as after any denial (retry_unseen.go)
		s.reply(c, askAgain(), 0)
	default:
		return false
	}
	return true
}

// parole takes a write that has been stopped.
func (b *bans) parole(c *call) {
	it := bannedItem{c.req.Hash, wire.ItemOf(c.req.Key)}
	e := b.find(it)
	if e == nil || e.paroleOf(c.writeName()) != nil {
		return
	} else if len(e.paroles) >= maxParoles { // so that each attempt has its own chance again
		e.restUntil = b.l.s.now + heat.BanRest
		return
	}
	p := parole{name: c.writeName(), since: b.l.s.now}
	for _, t := range b.termsOf(it) {
		if wire.LotOf(wire.DrawOf(p.name)) >= t.FromLot { // or else the parole would close a lot that is open
			p.before = p.before.Join(t)
		}
	}
	e.paroles = append(e.paroles, p)
}

// paroleOf accepts nil.
func (e *banning) paroleOf(name [16]byte) *parole {
	if e == nil {
		return nil
	}
	if i := slices.IndexFunc(e.paroles, func(p parole) bool { return p.name == name && !p.ended }); i >= 0 {
		return &e.paroles[i]
	}
	return nil
}
