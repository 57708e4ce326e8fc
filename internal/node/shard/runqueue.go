package shard

import (
	"container/heap"
	"time"
)

// A runQueue knows which groups have work, now or later. An idle group is in neither list, and costs nothing.
type runQueue struct {
	ready, spare []*group
	timers       timerHeap
}

// A runEntry is a group's place in the runQueue.
type runEntry struct {
	ready bool
	due   time.Duration // zero unless it is in the heap
	index int
}

// add gives the group a turn in the next Flush.
func (q *runQueue) add(g *group) {
	if !g.run.ready {
		g.run.ready = true
		q.ready = append(q.ready, g)
	}
}

// schedule gives the group a turn at that time. Zero cancels it.
func (q *runQueue) schedule(g *group, due time.Duration) {
	was := g.run.due
	g.run.due = due
	switch {
	case was == due:
	case was == 0:
		heap.Push(&q.timers, g)
	case due == 0:
		heap.Remove(&q.timers, g.run.index)
	default:
		heap.Fix(&q.timers, g.run.index)
	}
}

// takeTurns gives one turn to each group that has work. Work that arises meanwhile waits for the next call.
func (q *runQueue) takeTurns(now time.Duration, turn func(*group)) {
	for len(q.timers) > 0 && q.timers[0].run.due <= now {
		q.add(q.timers[0])
		q.schedule(q.timers[0], 0)
	}
	groups := q.ready
	q.ready = q.spare[:0]
	for _, g := range groups {
		g.run.ready = false
		turn(g)
	}
	clear(groups)
	q.spare = groups
}

// next returns when a group next has work, or zero.
func (q *runQueue) next(now time.Duration) time.Duration {
	switch {
	case len(q.ready) > 0:
		return max(now, 1)
	case len(q.timers) > 0:
		return q.timers[0].run.due
	}
	return 0
}

type timerHeap []*group

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].run.due < h[j].run.due }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].run.index, h[j].run.index = i, j
}

func (h *timerHeap) Push(x any) {
	g := x.(*group)
	g.run.index = len(*h)
	*h = append(*h, g)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	g := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return g
}
