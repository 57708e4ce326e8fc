package history

import (
	"cmp"
	"slices"
	"time"
)

// A graph says which events must come before which.
type graph struct{ events []*event }

// An event is an operation's taking effect, or a mere point in the order, by which many events come before many others.
type event struct {
	proof         *Attempt // nil for a point
	start, end    time.Duration
	after, before []*event // its direct predecessors and successors
	waiting       int      // for cycles: how many predecessors have no place yet
	placed        bool
}

func (g *graph) add(proof *Attempt, start, end time.Duration) *event {
	e := &event{proof: proof, start: start, end: end}
	g.events = append(g.events, e)
	return e
}

func (g *graph) point() *event { return g.add(nil, 0, 0) }

func (e *event) precedes(next *event) {
	e.before, next.after = append(e.before, next), append(next.after, e)
}

// A span is a stretch of the order that has begun by the time end, and is not over before the time start.
type span struct {
	first, last *event
	start, end  time.Duration
}

// orderByTime takes spans that can't overlap in the order, and puts each after all that ended before it started.
// A chain of points, one for each end, does that with three edges a span.
func (g *graph) orderByTime(spans []span) {
	slices.SortStableFunc(spans, func(a, b span) int { return cmp.Compare(a.end, b.end) })
	ends := make([]*event, len(spans))
	for i, s := range spans {
		ends[i] = g.point()
		s.last.precedes(ends[i])
		if i > 0 {
			ends[i-1].precedes(ends[i])
		}
		earlier, _ := slices.BinarySearchFunc(spans[:i], s.start, func(s span, t time.Duration) int { return cmp.Compare(s.end, t) })
		if earlier > 0 {
			ends[earlier-1].precedes(s.first)
		}
	}
}

// cycles sorts the events topologically, and returns up to so many short cycles that stand in the way. It uses the graph up.
func (g *graph) cycles(most int) (found [][]*event) {
	var ready []*event
	for _, e := range g.events {
		e.waiting = len(e.after)
		if e.waiting == 0 {
			ready = append(ready, e)
		}
	}
	place(ready)
	for len(found) < most {
		stuck := slices.IndexFunc(g.events, unplaced)
		if stuck < 0 {
			break
		}
		// Whatever has no place has a predecessor that has none, so going back leads into a cycle.
		e := g.events[stuck]
		for visited := map[*event]bool{}; !visited[e]; e = e.after[slices.IndexFunc(e.after, unplaced)] {
			visited[e] = true
		}
		cycle := shortestCycle(e)
		found = append(found, cycle)
		place(slices.Clone(cycle))
	}
	return found
}

func unplaced(e *event) bool { return !e.placed }

// place gives the events their places in the order, and then all that waited only for those.
func place(ready []*event) {
	for i := 0; i < len(ready); i++ {
		if ready[i].placed {
			continue
		}
		ready[i].placed = true
		for _, next := range ready[i].before {
			next.waiting--
			if next.waiting == 0 {
				ready = append(ready, next)
			}
		}
	}
}

// shortestCycle searches backwards, breadth first, from an event that is on a cycle.
func shortestCycle(from *event) []*event {
	next := map[*event]*event{}
	for queue := []*event{from}; next[from] == nil; queue = queue[1:] {
		for _, e := range queue[0].after {
			if !e.placed && next[e] == nil {
				next[e], queue = queue[0], append(queue, e)
			}
		}
	}
	cycle := []*event{from}
	for e := next[from]; e != from; e = next[e] {
		cycle = append(cycle, e)
	}
	return cycle
}
