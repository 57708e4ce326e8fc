package routing

import (
	"math"
	"time"

	"heatsink/internal/fairness/queue"
)

const (
	// A window holds as many tries as its node answers in targetDelay, and spareTries more. Those are what lets it
	// grow, and what brings the windows of all routers to the same size. The target is far above any delay of a
	// cluster that keeps up, so that bursts, hiccups and a long path pass, and far enough below a second that
	// leases and tokens survive it.
	targetDelay, spareTries = 175 * time.Millisecond, 2
	// While answers take less than this, there is no window.
	calmDelay = 25 * time.Millisecond
	// While calls wait for it, it grows by at most this factor in a round trip.
	backlogGrowth = 4
	// Its means are over the last so many answers, or over this long if that is fewer.
	windowSamples, windowMemory = 16, 200 * time.Millisecond

	// A queue stands once it has neither emptied nor halved for standsAfter. That outlasts the time that
	// leaders need to find most of a surge's hot keys. It is then cut to half a window and standingRoom more, if it is twice that.
	standsAfter, standingRoom = 2 * time.Second, 8
	// That is only before a node that is overloaded or a link that is congested, or if it is longer than this.
	longQueue = 1024
	// Nobody then waits in it for longer than this and the pace. Clients that are kept waiting send copies, which would be the overload.
	standingWait = 100 * time.Millisecond
	// It is a passing burst again once it has had room for everyone for this long. Retries come in waves, with gaps between them.
	recovery = 500 * time.Millisecond
)

// A window bounds the tries that a router has under way on one node, so that what the node or its links
// can't carry is refused here, where that is cheap and has no effect.
//
// It goes by Little's law: the tries under way, over the time that they take, are the rate at which they are
// answered. It needn't know whether packets, bytes or processors are short. Nor does it have to search
// for its size, so it closes within one round trip of an overload, and opens within one of its end.
type window struct {
	behind, delay float64 // means over answered tries: how many were under way as each began, and the seconds that it took
	updated       time.Duration
	slowSince     time.Duration // see judge
	overloaded    bool

	waiting queue.Queue[*call] // by table, so that the table with the most loses
	since   time.Duration      // when that last emptied or halved
	longest int                // since then
	stands  bool               // until it has emptied, and has refused nobody for a while
	refused time.Duration      // when it last did
}

// observe takes an answered try, and how long it took apart from waits that are its own.
func (w *window) observe(now time.Duration, behind int, took time.Duration) {
	weight := min(1, max(1.0/windowSamples, float64(now-w.updated)/float64(windowMemory)))
	w.behind += weight * (float64(behind+1) - w.behind)
	w.delay += weight * (took.Seconds() - w.delay)
	w.updated = now
}

// size returns how many tries may be under way, given the parts of their delay that are no queue, and the least that the delay is known to be.
func (w *window) size(path, paced, atLeast time.Duration) int {
	delay := max(w.delay, atLeast.Seconds())
	if delay < (calmDelay+path).Seconds() && w.waiting.Len() == 0 {
		return math.MaxInt
	}
	growth := (targetDelay + path + paced).Seconds() / max(delay, calmDelay.Seconds())
	if w.waiting.Len() > 0 { // a few quick answers don't show that a whole backlog would get them
		growth = min(growth, backlogGrowth)
	}
	return int(w.behind*growth) + spareTries
}

// restart is for a node that is back from a long silence. All that has piled up for it is about to come at once.
func (w *window) restart(now time.Duration) {
	w.behind, w.delay, w.updated = 1, targetDelay.Seconds(), now
	w.slowSince, w.overloaded = 0, false
}

// judge takes an answered try, and whether it took too long for the window to grow.
//
// A node is overloaded once a try is slow that began after another was known to be. One round of slow answers may
// be a pause. Until then calls wait only for the window to grow, and refusing them would relieve nobody.
func (w *window) judge(now, began time.Duration, slow bool) {
	if !slow {
		w.slowSince = 0
	} else if w.slowSince == 0 {
		w.slowSince = now
	}
	w.overloaded = slow && began >= w.slowSince
}

// loosened doubles a size for each targetDelay without an answer, for a node that is prompt in all else. The tries
// that it holds are then waiting for something of their own, such as a majority, and must not shut out its other partitions.
func (w *window) loosened(now time.Duration, size int) int {
	const doublings = 10
	return min(size, places) << min((now-w.updated)/targetDelay, doublings)
}

// wait queues a call that has found the window full, and returns those that must be refused.
//
// A queue is of use against a burst, which arrives and then drains. One that stands only makes every request late,
// and ties up its client's connections. So it is then kept just long enough for tables to take turns in it.
func (w *window) wait(now time.Duration, c *call, size int, congested bool) (refused []*call) {
	length := w.waiting.Len()
	if length <= w.longest/2 {
		w.since, w.longest = now, 0
	}
	w.longest = max(w.longest, length)
	w.since = min(w.since, c.began) // what an outage has piled up has stood already
	room := min(size, places)/2 + standingRoom
	excessive := length > 2*room && (w.overloaded || congested || length > longQueue)
	w.stands = w.stands && (length > 0 || now-w.refused < recovery) || now-w.since >= standsAfter && excessive
	w.waiting.MaxLen = 0
	if w.stands {
		w.waiting.MaxLen = room
	}
	refused = w.waiting.Push(queue.Request{Flow: c.flow(), Cost: c.weight}, c)
	if len(refused) > 0 {
		w.refused = now
	}
	return refused
}

// sweep removes and returns the calls that pass the test, and those that have waited too long in a standing queue.
// A wait for a leader is no part of that.
func (w *window) sweep(now, pace time.Duration, test func(*call) bool) []*call {
	gone := w.waiting.Sweep(func(c *call) bool { return test(c) || w.stands && now-c.began-c.held > standingWait+pace })
	for _, c := range gone {
		w.refused = now
		w.waiting.Charge(queue.Flow{ID: c.req.Table}, -c.weight) // a table doesn't pay for what it wasn't given
	}
	return gone
}
