package clock

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

// A deletion can't be undone, so it doesn't go by the best guess at the date, but by a date that has surely passed.
//
//  1. Each node and router keeps a [Steady] date, which ignores jumps of its wall clock.
//  2. Control's [Tally] takes the date that most nodes have reached, and most routers too.
//  3. Once the two have agreed, every process keeps that date in a [Memory], and hands it on to those that restart. The Tally
//     never runs ahead of it. A node also keeps it on its disk. If every machine reboots, nothing has timed the outage, so the
//     date goes on from where it stopped until an operator says that the clocks are right ([Tally.Trust]).
//  4. Each node carries the result forward in a [Passed], on its monotonic clock, and through its disk until the machine reboots.
//
// Every doubt makes the date earlier. See journal/bugs/d8-clocks-jump.md.
const (
	// smallestJump is how far a wall clock must move against the monotonic one to count as having been set.
	smallestJump = time.Second
	// routersGather is how long it takes every router to find a control process that has just been elected.
	// Nobody knows how many there are, and until then the first to call would be a majority.
	routersGather = 3 * time.Second
	// largestCatchUp is how far the votes may move the agreed date on. It may be that late, since it was made of votes that took time to arrive.
	largestCatchUp = voteLife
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
		s.confirmed = Agree(s.witness.said, s.own.carriedTo(now))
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
	memories           ballots
	beforeRebootMs     int64         // the latest that any node has reported
	trusted            Memory        // an operator's word, which the others' memories have yet to follow
	routersSince       time.Duration // when the first of the present routers' votes came
	own                Steady        // this machine's date
	counted            *Instant
	byNodes, byRouters *sample
	agreed             *sample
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

// Remembers takes what a node's or a router's [Memory] says.
func (t *Tally) Remembers(now Instant, process string, ms int64) {
	if t.memories.cast(now, process, ms); t.agreed == nil && ms != 0 {
		t.counted = nil
	}
}

// RemembersBeforeReboot takes a node's [Memory.BeforeRebootMs]. It must come before that node's vote.
func (t *Tally) RemembersBeforeReboot(ms int64) { t.beforeRebootMs = max(t.beforeRebootMs, ms) }

// ErrTooFewVotes passes once most nodes, and a router, have been in touch for some seconds.
var ErrTooFewVotes = errors.New("too few nodes and routers have told their dates yet")

// Trust takes an operator's word that a date has passed. The nodes and the routers must agree with it.
func (t *Tally) Trust(now Instant, date time.Time) error {
	t.count(now)
	if t.byNodes == nil || t.byRouters == nil {
		return ErrTooFewVotes
	}
	byNodes, byRouters := t.byNodes.carriedTo(now), t.byRouters.carriedTo(now)
	if !Agree(date, byNodes) || !Agree(date, byRouters) {
		return fmt.Errorf("that date is %v ahead of the nodes', and %v ahead of the routers'. Set whichever clocks are wrong, and restart, "+
			"one at a time, the processes whose clocks were set or slept while they ran", date.Sub(byNodes).Round(time.Second), date.Sub(byRouters).Round(time.Second))
	}
	t.trusted.Hear(now, min(date.UnixMilli(), byNodes.UnixMilli(), byRouters.UnixMilli()))
	t.counted = nil
	return nil
}

// Agreed returns the date that nodes and routers once agreed on, as it has run on since, or zero if nobody remembers one.
func (t *Tally) Agreed(now Instant) int64 {
	t.count(now)
	return t.agreed.msAt(now)
}

// Reached returns the latest date that most nodes have reached, and the same for routers, but none that is later than the agreed one.
// The earlier of them has surely passed.
func (t *Tally) Reached(now Instant) (byNodes, byRouters int64) {
	t.count(now)
	byNodes, byRouters = t.byNodes.msAt(now), t.byRouters.msAt(now)
	if agreed := t.agreed.msAt(now); agreed != 0 {
		return min(byNodes, agreed), min(byRouters, agreed)
	}
	return byNodes, byRouters
}

// Lateness returns how far the agreed date lags one that both the nodes and the routers have reached, or zero if that is little.
func (t *Tally) Lateness(now Instant) time.Duration {
	agreed := t.Agreed(now)
	late := time.Duration(min(t.byNodes.msAt(now), t.byRouters.msAt(now))-agreed) * time.Millisecond
	if agreed == 0 || late < largestCatchUp {
		return 0
	}
	return late
}

func (t *Tally) count(now Instant) {
	if t.counted != nil && !now.longAfter(*t.counted, countEvery) {
		return
	}
	t.counted = &now
	t.countVotes(now)
	t.countMemories(now)
}

func (t *Tally) countMemories(now Instant) {
	memories := t.memories.dates(now)
	if len(memories) > 0 {
		t.agreed = reachedByMost(now, memories, len(memories))
	}
	if t.trusted.Ms(now) > t.agreed.msAt(now) {
		t.agreed = t.trusted.date
	}
	if t.byNodes == nil || t.byRouters == nil {
		return
	}
	both := []time.Time{t.byNodes.said, t.byRouters.said}
	slices.SortFunc(both, time.Time.Compare)
	// Most may remember only where the date stopped. One that has timed the outage is enough, if the clocks bear it out.
	for _, date := range memories {
		if date.After(t.agreed.carriedTo(now)) && date.Before(both[0].Add(tolerance)) {
			t.agreed = &sample{date, now}
		}
	}
	if t.agreed == nil {
		if t.beforeRebootMs != 0 { // by now any process that lived through it has been heard
			t.agreed = &sample{time.UnixMilli(min(t.beforeRebootMs, both[1].UnixMilli())), now}
		} else if Agree(both[0], both[1]) { // the later, or a clock that started a little slow could never be put right
			t.agreed = &sample{both[1], now}
		}
	} else if lead := both[0].Sub(t.agreed.carriedTo(now)); 0 < lead && lead < largestCatchUp {
		t.agreed = &sample{both[0], now}
	}
}

func (t *Tally) countVotes(now Instant) {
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

// dates forgets the old votes, and returns what the others say by now. This machine's wall clock has no say,
// or each of its jumps would stop the date for [routersGather]. A sleep only makes the votes early, until they are cast again.
func (b ballots) dates(now Instant) []time.Time {
	maps.DeleteFunc(b, func(_ string, s sample) bool { return now.Mono-s.heard.Mono > voteLife })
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
		slog.Warn("time to live goes by an earlier date than the nodes' clocks, which may be ahead: they have jumped, or differ from the routers', or every machine has rebooted. "+
			"If every clock is right, run heatsink trust-clocks", "earlier_by", lag.Round(time.Second))
	}
}

// Known reports whether there is a date.
func (p *Passed) Known() bool { return p.last.Load() != nil }

// Save returns the date for a later process, so that expiry doesn't need control after a restart.
func (p *Passed) Save(now Instant, boot Boot) []byte {
	return (&Memory{date: p.last.Load()}).Save(now, boot)
}

// Load takes what Save returned, or nil. It leaves the date unknown if the machine has rebooted since.
func (p *Passed) Load(now Instant, boot Boot, raw []byte) {
	var saved Memory
	saved.Load(now, boot, raw)
	p.last.Store(saved.date)
}

// Ms returns the date in Unix milliseconds, or zero until one has been heard.
// It is never later than the node's reading, so clocks that all started ahead count as soon as they are put back.
func (p *Passed) Ms(now Instant, date Reading) int64 {
	return min(p.last.Load().msAt(now), date.Best.UnixMilli(), date.Other.UnixMilli())
}
