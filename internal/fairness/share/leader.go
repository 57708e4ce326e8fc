package share

import (
	"container/heap"
	"time"

	"heatsink/internal/rpc/wire"
)

// maxWaiting bounds the requests in one Leader's groups. It is eighty for each of 200 routers.
const maxWaiting = 16 << 10

// A Leader gathers the requests for hot items that reach one shard. It has one read of an item
// under way at a time, and forgets an item as soon as a read of it could begin and nobody waits.
// The zero Leader is empty.
type Leader[W any] struct {
	lines   map[item]*line[W]
	resting lineHeap[W] // the lines that have no read under way
	waiting int
}

// Join adds a Sharable request to its item's next read, unless too many requests are waiting.
func (l *Leader[W]) Join(now time.Duration, req *wire.Request, who W) bool {
	if l.waiting >= maxWaiting {
		return false
	}
	at := l.lines[itemOf(req)]
	if at == nil {
		if l.lines == nil {
			l.lines = map[item]*line[W]{}
		}
		at = &line[W]{item: itemOf(req), due: now}
		l.lines[at.item] = at
		heap.Push(&l.resting, at)
	}
	at.join(req, who)
	l.waiting++
	return true
}

// Begin returns a group whose time has come and the read to make for it, or nil. End must follow.
func (l *Leader[W]) Begin(now time.Duration) (*Group[W], *wire.Request) {
	for len(l.resting) > 0 && l.resting[0].due <= now {
		at := heap.Pop(&l.resting).(*line[W])
		if g := at.open; g != nil {
			at.due = now
			return g, g.close()
		}
		delete(l.lines, at.item)
	}
	return nil, nil
}

// End takes the end of a group's read. The item's next read begins no sooner than gap after that one began.
func (l *Leader[W]) End(g *Group[W], gap time.Duration) {
	l.waiting -= len(g.members)
	g.line.due += gap
	heap.Push(&l.resting, g.line)
}

// Next says when Begin next has work.
func (l *Leader[W]) Next() (at time.Duration, ok bool) {
	if len(l.resting) == 0 {
		return 0, false
	}
	return l.resting[0].due, true
}

// A lineHeap has the line that is due soonest on top.
type lineHeap[W any] []*line[W]

func (h lineHeap[W]) Len() int           { return len(h) }
func (h lineHeap[W]) Less(i, j int) bool { return h[i].due < h[j].due }
func (h lineHeap[W]) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *lineHeap[W]) Push(l any)        { *h = append(*h, l.(*line[W])) }

func (h *lineHeap[W]) Pop() any {
	last := len(*h) - 1
	l := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return l
}
