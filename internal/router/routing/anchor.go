package routing

import (
	"maps"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// An item is decided out of its order only if it is this many times as hot as those after it.
	// Routers then seldom disagree, which would have their attempts wait for each other.
	outranks = 4
	// A leader's word that a key is crowded counts for crowdLife. A router keeps it for at most maxCrowds keys.
	crowdLife, maxCrowds = 2 * time.Second, 4096
)

type tableKey struct{ table, hash uint64 }

func keyOf(p *part) tableKey { return tableKey{p.req.Table, p.req.Hash} }

// crowds are the keys that transactions have lately met on. Their leaders' word of that comes sooner than any hint of heat, and also where no limit is near.
type crowds struct {
	byKey map[tableKey]crowd
	swept time.Duration
}

type crowd struct {
	until    time.Duration
	combines bool
	locked   bool // other transactions lock it, so they have a hotter item, or none that stands out
}

// note takes a step that was sent back as CROWDED, or for a CONFLICT.
func (cs *crowds) note(now time.Duration, key tableKey, why *wire.StepResult) {
	if cs.byKey == nil {
		cs.byKey = map[tableKey]crowd{}
	}
	if now > cs.swept+crowdLife {
		cs.swept = now
		maps.DeleteFunc(cs.byKey, func(_ tableKey, c crowd) bool { return c.until <= now })
	}
	if was, found := cs.find(now, key); found || len(cs.byKey) < maxCrowds {
		cs.byKey[key] = crowd{now + crowdLife, why.Combines, was.locked || why.Status == wire.StepResult_CONFLICT}
	}
}

func (cs *crowds) find(now time.Duration, key tableKey) (c crowd, found bool) {
	if c = cs.byKey[key]; c.until <= now {
		return crowd{}, false
	}
	return c, true
}

// heat is zero for an item that others are not known to want.
func (t *transaction) heat(p *part) float32 {
	if _, crowded := t.crowds.find(t.r.now, keyOf(p)); crowded || p.sentBack || p.contended || p.req.Announced {
		return max(1, p.req.Heat)
	}
	return p.req.Heat
}

// short reports whether a part's table is short of tokens.
func (t *transaction) short(p *part) bool { return t.r.now < p.table.shortUntil && !p.prepaid }

// anchor returns the last of the parts that are hot, or of all if none is. An earlier one must stand out.
//
// If others lock that item, it can be waited for only in its turn, and so the last part decides.
// But that locks the item again, and all who meet that lock could follow suit for as long as the surge lasts. So it is put off
// if the item alone is hot and is being shed, or if it combines its writes. It is never done to one that combines and alone is hot.
func (t *transaction) anchor() *part {
	last := t.parts[len(t.parts)-1]
	anchor, hot := last, 0
	for _, p := range slices.Backward(t.parts) {
		if t.heat(p) > 0 {
			hot++
		}
		if t.heat(p) > outranks*t.heat(anchor) {
			anchor = p
		}
	}
	if hot == 0 { // no lock is to be held while tokens are waited for
		for _, p := range slices.Backward(t.parts) {
			if !t.short(p) {
				return p
			}
		}
	}
	crowd, _ := t.crowds.find(t.r.now, keyOf(anchor))
	switch {
	case !crowd.locked, crowd.combines && hot == 1:
	case t.attempts > 2, !crowd.combines && (hot > 1 || anchor.req.Shed == 0):
		return last
	}
	return anchor
}

// divide returns the anchor and the rest of its partition, then the other parts that are hot, and then the cold ones.
// A step is prepaid as a whole, so an anchor that is takes no part that isn't.
// An anchor whose writes are combined stands alone, so that it can share its log entry with other transactions.
func (t *transaction) divide() (deciders, hot, cold []*part) {
	anchor := t.anchor()
	crowd, _ := t.crowds.find(t.r.now, keyOf(anchor))
	hashes := anchor.table.routes.at(anchor.req.Hash)
	deciders = []*part{anchor}
	for _, p := range t.parts {
		switch {
		case p == anchor:
		case t.ofHotKey && t.heat(p) == 0 && t.short(p): // see payForPartners
			cold = append(cold, p)
		case !crowd.combines && !t.tooLarge && p.table == anchor.table && p.table.routes.at(p.req.Hash) == hashes && (p.prepaid || !anchor.prepaid):
			deciders = append(deciders, p)
		case t.heat(p) > 0:
			hot = append(hot, p)
		default:
			cold = append(cold, p)
		}
	}
	return deciders, hot, cold
}
