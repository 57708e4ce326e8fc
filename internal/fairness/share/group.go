// Package share lets one read of an item, or of a Query's range of items, answer many clients.
//
// Readers of a hot item gather in a [Group]: first at their [Router], and then, group by group,
// at the [Leader]. A group takes members until its read begins, and never after. So the read lies
// wholly within the call of each member, and whatever it returns, each could have read for itself.
// That holds for every retry of the read as well. Clocks say when a group sets off, and so what
// it costs and how long it waits, but have no part in what it may see.
//
// A group's read is an ordinary request that names its number of readers. Admission charges the
// budget for each and the ceiling once, and may grant only the first so many. The leader then reads again for the rest.
// A [Pace] spaces the reads so that they fit under the ceiling. journal/shared-reads.md has the reasons.
//
// The package does no I/O, and nothing in it is safe for concurrent use.
package share

import (
	"iter"
	"time"

	"heatsink/internal/rpc/wire"
)

// A Group is the readers that one read will answer. W is how the caller knows a member.
type Group[W any] struct {
	line    *line[W]
	request *wire.Request
	members []member[W]
}

type member[W any] struct {
	who     W
	readers uint32
}

// Readers returns how many clients a request is made for.
func Readers(req *wire.Request) uint32 { return max(1, req.Readers) }

// Members yields the members in order of arrival.
func (g *Group[W]) Members() iter.Seq[W] {
	return func(yield func(W) bool) {
		for _, m := range g.members {
			if !yield(m.who) {
				return
			}
		}
	}
}

// Grants yields each member, in order of arrival, with how many of its readers may have the reply's body.
func (g *Group[W]) Grants(reply *wire.Reply) iter.Seq2[W, uint32] {
	return func(yield func(W, uint32) bool) {
		var left uint32
		if reply.Status == wire.Reply_DONE {
			left = max(1, reply.Readers)
		}
		for _, m := range g.members {
			granted := min(left, m.readers)
			if left -= granted; !yield(m.who, granted) {
				return
			}
		}
	}
}

// Sharable reports whether one answer to the request can serve all who make the same. A page's payment is each client's own.
func Sharable(req *wire.Request) bool {
	return req.Kind == wire.Request_GET && req.Step == nil || req.Kind == wire.Request_QUERY && !req.OnlyPays()
}

// An item is all that a read's answer depends on. For a Query that includes its range, index and limit, and how far
// its page has got. Filters and projections are left to each client's router, so they needn't be the same.
// The price must be, since one read charges all its readers alike.
type item struct {
	table, hash uint64
	kind        wire.Request_Kind
	step        wire.PageStep
	halfPrice   bool
	key, body   string
}

func itemOf(req *wire.Request) item {
	return item{req.Table, req.Hash, req.Kind, req.PageStep, req.HalfPrice, string(req.Key), string(req.Body)}
}

// A line is where the readers of one item gather.
type line[W any] struct {
	item item
	open *Group[W]     // nil while nobody waits
	due  time.Duration // when the next read may begin
}

// join adds a request to the group that has yet to set off.
func (l *line[W]) join(req *wire.Request, who W) *Group[W] {
	g := l.open
	if g == nil {
		g = &Group[W]{line: l, request: req.CloneVT()}
		g.request.Readers, l.open = 0, g
	}
	g.members = append(g.members, member[W]{who, Readers(req)})
	g.request.Readers += Readers(req)
	g.request.Strong = g.request.Strong || req.Strong
	g.request.Timed = g.request.Timed || req.Timed
	g.request.PageAgeNs = max(g.request.PageAgeNs, req.PageAgeNs)
	g.request.Generation = min(g.request.Generation, req.Generation) // so that the reply corrects the stalest
	g.request.TimeoutMs = max(g.request.TimeoutMs, req.TimeoutMs)    // nobody is refused for another's haste
	return g
}

// close ends the group's membership and returns its read. Everything that the package promises rests on this.
func (g *Group[W]) close() *wire.Request {
	g.line.open = nil
	return g.request
}
