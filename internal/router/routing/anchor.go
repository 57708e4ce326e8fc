package routing

import (
	"maps"
	"slices"
	"time"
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

// crowds are the keys that leaders have asked not to have locked. That word comes sooner than any hint of heat, and also where no limit is near.
type crowds struct {
	byKey map[tableKey]crowd
	swept time.Duration
}

type crowd struct {
	until    time.Duration
	combines bool
}

func (cs *crowds) note(now time.Duration, key tableKey, combines bool) {
	if cs.byKey == nil {
		cs.byKey = map[tableKey]crowd{}
	}
	if now > cs.swept+crowdLife {
		cs.swept = now
		maps.DeleteFunc(cs.byKey, func(_ tableKey, c crowd) bool { return c.until <= now })
	}
	if len(cs.byKey) < maxCrowds {
		cs.byKey[key] = crowd{now + crowdLife, combines}
	}
}

func (cs *crowds) find(now time.Duration, key tableKey) (c crowd, found bool) {
	if c = cs.byKey[key]; c.until <= now {
		return crowd{}, false
	}
	return c, true
}

// heat is zero for an item that may as well be locked.
func (t *transaction) heat(p *part) float32 {
	if _, crowded := t.crowds.find(t.r.now, keyOf(p)); crowded || p.sentBack || p.req.Announced {
		return max(1, p.req.Heat)
	}
	return p.req.Heat
}

// anchor returns the hottest part, or else the last.
func (t *transaction) anchor() *part {
	anchor := t.parts[len(t.parts)-1]
	for _, p := range slices.Backward(t.parts) {
		if t.heat(p) > outranks*t.heat(anchor) {
			anchor = p
		}
	}
	return anchor
}

// divide returns the anchor and the rest of its partition, and then all the other parts.
// An anchor whose writes are combined stands alone, so that it can share its log entry with other transactions.
func (t *transaction) divide() (deciders, others []*part) {
	anchor := t.anchor()
	crowd, _ := t.crowds.find(t.r.now, keyOf(anchor))
	hashes := anchor.table.routes.at(anchor.req.Hash)
	deciders = []*part{anchor}
	for _, p := range t.parts {
		switch {
		case p == anchor:
		case !crowd.combines && p.table == anchor.table && p.table.routes.at(p.req.Hash) == hashes:
			deciders = append(deciders, p)
		default:
			others = append(others, p)
		}
	}
	return deciders, others
}
