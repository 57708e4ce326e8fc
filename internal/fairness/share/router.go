package share

import (
	"maps"
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// maxItems bounds the items that one Router gathers for. Reads of others are shared only at the leader.
	maxItems = 4096
	// An item is forgotten once it has not been read for between one and two of these.
	forgetAfter = time.Second
)

// A Router gathers the reads that pass through one router. It knows neither tags nor heat: it gathers for
// an item while replies ask it to. It doesn't wait for one read to end before the next begins, since that
// one is itself waiting at the leader, and its successor would wait twice. The zero Router is empty.
type Router[W any] struct {
	lines map[item]*routerLine[W]
	swept time.Duration
}

type routerLine[W any] struct {
	line[W]
	gap time.Duration
}

// Join adds a Sharable request to its item's next read, or returns nil if the item isn't shared.
// The group's first member must see that Begin is called, at the given time or later.
func (r *Router[W]) Join(now time.Duration, req *wire.Request, who W) (g *Group[W], first bool, at time.Duration) {
	if now-r.swept >= forgetAfter {
		r.swept = now
		maps.DeleteFunc(r.lines, func(_ item, l *routerLine[W]) bool { return now-l.due >= forgetAfter })
	}
	l := r.lines[itemOf(req)]
	if l == nil {
		return nil, false, 0
	}
	g = l.join(req, who)
	return g, len(g.members) == 1, l.due
}

// Begin returns the read to make for a group, or nil if that has already begun.
func (r *Router[W]) Begin(now time.Duration, g *Group[W]) *wire.Request {
	if g.line.open != g {
		return nil
	}
	if l := r.lines[g.line.item]; l != nil {
		l.due = now + l.gap
	}
	return g.close()
}

// Hear takes the reply to a Sharable request, shared or not.
func (r *Router[W]) Hear(now time.Duration, req *wire.Request, reply *wire.Reply) {
	l, gap := r.lines[itemOf(req)], time.Duration(reply.GatherNs)
	switch {
	case gap == 0:
		delete(r.lines, itemOf(req))
	case l != nil:
		l.gap = gap
	case len(r.lines) < maxItems:
		if r.lines == nil {
			r.lines = map[item]*routerLine[W]{}
		}
		r.lines[itemOf(req)] = &routerLine[W]{line[W]{item: itemOf(req), due: now}, gap}
	}
}

// Empty reports whether no item is shared.
func (r *Router[W]) Empty() bool { return len(r.lines) == 0 }
