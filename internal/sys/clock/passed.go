package clock

import (
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

// A deletion can't be undone, so it doesn't go by the best guess at the date, but by a date that has surely passed.
//
//  1. Each node and router keeps a [Steady] date, which ignores jumps of its wall clock.
//  2. Control's [Tally] takes the date that most nodes have reached, and most routers too. So it is not enough for all
//     clocks to jump: both most nodes and most routers must also have lost their memory of the time before, by restarting.
//  3. Each node carries that date forward in a [Passed], on its monotonic clock.
//
// Every doubt makes the date earlier. See journal/bug-d8-clocks-jump.md.
const (
	// smallestJump is how far a wall clock must move against the monotonic one to count as having been set.
	smallestJump = time.Second
	// routersGather is how long it takes every router to find a control process that has just been elected.
	// Nobody knows how many there are, and until then the first to call would be a majority.
	routersGather = 3 * time.Second
)

// A Steady is the date that a process started with, carried forward on its monotonic clock. It is for one goroutine.
//
// A jump may also be the correction of a clock that started wrong. So it is followed as far as a witness had
// already said before it happened. Routers are the nodes' witness, and nodes the routers'.
type Steady struct {
	own, witness *sample
	confirmed    bool // the witness has agreed with it, and is held to that
}

// Vote returns the date in Unix milliseconds.
func (s *Steady) Vote(now Instant) int64 {
	s.follow(now)
	return s.own.carriedTo(now).UnixMilli()
}

// Hear takes the witness's date in Unix milliseconds, or zero if it has none.
func (s *Steady) Hear(now Instant, witnessMs int64) {
	// What is said after a jump is no evidence: the witness may have restarted with the same wrong time.
	// Nor is a change of mind by one that has agreed: the wrong time may just have reached it first.
	if s.follow(now); witnessMs != 0 && (s.witness == nil || !s.confirmed && !s.jumped(now)) {
		s.witness = &sample{time.UnixMilli(witnessMs), now}
		s.confirmed = agree(s.witness.said, s.own.carriedTo(now))
	}
}

func (s *Steady) jumped(now Instant) bool {
	return now.Wall.Sub(s.own.carriedTo(now)).Abs() >= smallestJump
}

func (s *Steady) follow(now Instant) {
	switch {
	case s.own == nil:
		s.own = &sample{now.Wall, now}
	case s.witness != nil && s.jumped(now):
		dates := []time.Time{s.own.carriedTo(now), now.Wall, s.witness.carriedTo(now)}
		slices.SortFunc(dates, time.Time.Compare)
		s.own = &sample{dates[1], now}
	}
}

// A Tally counts the [Steady] dates of nodes and of routers. All are in Unix milliseconds, and zero is none. The zero Tally is ready.
type Tally struct {
	// Nodes is how many there are, heard or not.
	Nodes int

	nodes, routers     ballots
	routersSince       time.Duration // when the first of the present routers' votes came
	own                Steady        // this machine's date
	counted            *Instant
	byNodes, byRouters *sample
}

// NodeVotes takes a node's date.
func (t *Tally) NodeVotes(now Instant, node string, ms int64) { t.nodes.cast(now, node, ms) }

// RouterVotes takes a router's date.
func (t *Tally) RouterVotes(now Instant, router string, ms int64) {
	if t.count(now); len(t.routers) == 0 {
		t.routersSince = now.Mono
	}
	t.routers.cast(now, router, ms)
}

// Reached returns the latest date that most nodes have reached, and the same for routers. The earlier of them has surely passed.
func (t *Tally) Reached(now Instant) (byNodes, byRouters int64) {
	t.count(now)
	return t.byNodes.msAt(now), t.byRouters.msAt(now)
}

func (t *Tally) count(now Instant) {
	if t.counted != nil && !now.longAfter(*t.counted, countEvery) {
		return
	}
	t.counted = &now
	nodes, routers := t.nodes.dates(now), t.routers.dates(now)
	t.byNodes, t.byRouters = reachedByMost(now, nodes, max(t.Nodes, len(nodes))), nil
	t.own.Hear(now, t.byNodes.msAt(now))
	if len(routers) == 0 || now.Mono-t.routersSince < routersGather {
		return
	}
	if len(routers)%2 == 0 { // this machine breaks a tie, or one slow clock of two would hold everything up
		routers = append(routers, time.UnixMilli(t.own.Vote(now)))
	}
	t.byRouters = reachedByMost(now, routers, len(routers))
}

// reachedByMost returns the latest date that over half of the voters have reached, or nil if too few have voted.
func reachedByMost(now Instant, dates []time.Time, voters int) *sample {
	majority := voters/2 + 1
	if len(dates) < majority {
		return nil
	}
	slices.SortFunc(dates, time.Time.Compare)
	return &sample{dates[len(dates)-majority], now}
}

// ballots holds each voter's latest date.
type ballots map[string]sample

func (b *ballots) cast(now Instant, voter string, ms int64) {
	if *b == nil {
		*b = ballots{}
	}
	if ms != 0 {
		(*b)[voter] = sample{time.UnixMilli(ms), now}
	}
}

// dates forgets the old votes, and returns what the others say by now.
func (b ballots) dates(now Instant) []time.Time {
	maps.DeleteFunc(b, func(_ string, s sample) bool { return now.longAfter(s.heard, voteLife) })
	dates := make([]time.Time, 0, len(b))
	for _, s := range b {
		dates = append(dates, s.carriedTo(now))
	}
	return dates
}

// A Passed is a node's knowledge of a date that has surely passed. One goroutine may call Hear, and any may read.
type Passed struct {
	last    atomic.Pointer[sample]
	lagging bool
}

// Hear takes what [Tally.Reached] returned, and the node's reading of the date.
func (p *Passed) Hear(now Instant, date Reading, byNodes, byRouters int64) {
	if byNodes == 0 || byRouters == 0 {
		return
	}
	passed := time.UnixMilli(min(byNodes, byRouters))
	p.last.Store(&sample{passed, now})
	lag, wasLagging := date.Best.Sub(passed), p.lagging
	if p.lagging = lag > tolerance; p.lagging && !wasLagging {
		slog.Warn("time to live goes by an earlier date than the nodes' clocks, which have jumped or are ahead of the routers'; "+
			"if every clock is right, restart the nodes and routers one at a time", "earlier_by", lag.Round(time.Second))
	}
}

// Ms returns the date in Unix milliseconds, or zero until one has been heard.
// It is never later than the node's reading, so clocks that all started ahead count as soon as they are put back.
func (p *Passed) Ms(now Instant, date Reading) int64 {
	return min(p.last.Load().msAt(now), date.Best.UnixMilli(), date.Other.UnixMilli())
}
