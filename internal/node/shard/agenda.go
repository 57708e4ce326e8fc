package shard

import (
	"container/heap"
	"time"
)

// agenda knows which groups have work, now or later. An idle group is in neither list, and costs nothing.
type agenda struct {
	ready, spare []*group
	timers       timerHeap
}

// An agendaEntry is a group's place in the agenda.
type agendaEntry struct {
	ready bool
	due   time.Duration // zero unless it is in the heap
	index int
}

// add gives the group a turn in the next Flush.
func (a *agenda) add(g *group) {
	if !g.agenda.ready {
		g.agenda.ready = true
		a.ready = append(a.ready, g)
	}
}

// schedule gives the group a turn at that time. Zero cancels it.
func (a *agenda) schedule(g *group, due time.Duration) {
	was := g.agenda.due
	g.agenda.due = due
	switch {
	case was == due:
	case was == 0:
		heap.Push(&a.timers, g)
	case due == 0:
		heap.Remove(&a.timers, g.agenda.index)
	default:
		heap.Fix(&a.timers, g.agenda.index)
	}
}

// takeTurns gives one turn to each group that has work. Work that arises meanwhile waits for the next call.
func (a *agenda) takeTurns(now time.Duration, turn func(*group)) {
	for len(a.timers) > 0 && a.timers[0].agenda.due <= now {
		a.add(a.timers[0])
		a.schedule(a.timers[0], 0)
	}
	groups := a.ready
	a.ready = a.spare[:0]
	for _, g := range groups {
		g.agenda.ready = false
		turn(g)
	}
	clear(groups)
	a.spare = groups
}

// next returns when a group next has work, or zero.
func (a *agenda) next(now time.Duration) time.Duration {
	switch {
	case len(a.ready) > 0:
		return max(now, 1)
	case len(a.timers) > 0:
		return a.timers[0].agenda.due
	}
	return 0
}

type timerHeap []*group

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].agenda.due < h[j].agenda.due }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].agenda.index, h[j].agenda.index = i, j
}

func (h *timerHeap) Push(x any) {
	g := x.(*group)
	g.agenda.index = len(*h)
	*h = append(*h, g)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	g := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return g
}
