package shard

import (
	"bytes"
	"slices"
	"time"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const (
	// A pass follows the last by between compareEvery and a day less, so that partitions which were compared together drift apart.
	compareEvery, compareSpread = 7 * 24 * time.Hour, 24 * time.Hour
	// A new partition has its first once it has had one leader for this long, by when it has items to compare.
	firstComparison = time.Hour
	// A shard looks for the passes that are due this often, so that no idle partition needs a timer.
	findDueEvery = time.Minute
	// A voter's job may wait behind other background work, at the budget's lowest rate. One that has died or restarted is noticed sooner.
	stretchPatience = 20 * time.Second
	// compareRest follows a step that has come to nothing.
	compareRest = 500 * time.Millisecond
)

// ComparedStats count what a shard's leaders have compared.
type ComparedStats struct {
	Stretches, Passes uint64
	Mismatches        uint64 // stretches whose digests differed
	Disputes          uint64 // items
}

// comparisons has a shard's leaders take turns, a step at a time. So however many partitions are due, each shard
// has one entry and three jobs under way, and a small partition doesn't wait for the whole of a large one.
type comparisons struct {
	line     []*comparer // the first has the turn
	nextFind time.Duration
	stats    ComparedStats
}

// findDue wakes the leaders whose passes are due. It does so at once when the cluster reaches the level for them.
func (cs *comparisons) findDue(s *server) {
	if s.now < cs.nextFind || !s.host.Level().Allows(level.Comparisons) {
		return
	}
	cs.nextFind = s.now + findDueEvery
	for g := range s.tables.groups {
		if g.leads() && g.lead.comparer.becomesDue() {
			s.runQueue.add(g)
		}
	}
}

// A comparer takes a leader's partition through a pass. For each stretch it logs a command, and compares the voters' digests.
// If those differ it asks for the items, and disputes the ones that differ (partition/dispute.go).
//
// That falls to the leader since only it knows which items have been written meanwhile, and so whose copies are out of date.
// How far the pass has got is in the replicated state, so a new leader carries on.
type comparer struct {
	l *leadership

	due       bool // by the date
	inLine    bool
	restUntil time.Duration
	next      *wire.CompareCommand // nil to go on from the replicated state
	step      *compareStep         // under way
}

// A compareStep lasts until its command has applied, or every voter has answered that.
type compareStep struct {
	cmd      *wire.CompareCommand
	proposal uint64
	deadline time.Duration
	answers  map[string]*wire.Stretch // by node
	changed  map[string]bool          // during a LIST: the places of the items that later entries change
}

func (c *comparer) state() *wire.PartitionState { return c.l.g.replica.State() }

func (c *comparer) owed() bool {
	return partition.OwesComparison(c.state()) && c.l.s.host.Level().Allows(level.Comparisons)
}

// becomesDue also goes by a date that is far ahead, since the clock may have been wrong when the last pass ended.
func (c *comparer) becomesDue() bool {
	l := c.l
	if ended := c.state().Comparison.GetEndedMs(); ended == 0 {
		c.due = l.s.now-l.since >= firstComparison
	} else {
		gap := compareEvery - time.Duration(l.g.name.Partition%uint64(compareSpread))
		since := l.s.host.localWallClock() - ended
		c.due = max(since, -since) >= gap.Milliseconds()
	}
	return c.due || c.owed()
}

// wanted reports whether a pass is due or under way, and can go on. It needs every voter.
func (c *comparer) wanted() bool {
	st, r := c.state(), c.l.g.replica.AsLeader()
	if !c.due && len(st.Comparison.GetNext()) == 0 && !c.owed() {
		return false
	}
	settled := !st.Settings.Deleted && !st.Settings.Restoring && st.Desc.Merge == nil && c.l.s.host.Level().Allows(level.Comparisons)
	return settled && c.l.g.leads() && c.l.open() && r.Healthy() && r.HasRoom(wire.Fullness_FULL)
}

// current reports whether a command, which may be nil, would still take effect.
func (c *comparer) current(cmd *wire.CompareCommand) bool {
	st := c.state()
	return cmd != nil && cmd.Generation == st.Desc.Generation && cmd.Order == st.Comparison.GetOrder()
}

// review follows each turn of the group, and returns when it needs another, or zero.
func (c *comparer) review() (due time.Duration) {
	s, all := c.l.s, &c.l.s.comparisons
	switch {
	case !c.wanted():
		c.stop()
		return 0
	case c.step != nil && (s.now >= c.step.deadline || !c.current(c.step.cmd)):
		c.rest()
	case c.step != nil:
		return c.step.deadline
	}
	if s.now < c.restUntil {
		return c.restUntil
	}
	if !c.inLine {
		c.inLine, all.line = true, append(all.line, c)
	}
	if all.line[0] == c {
		c.begin() // which brings another turn
	}
	return 0
}

// stop ends the step, if any, and passes the turn on.
func (c *comparer) stop() {
	if c.step = nil; !c.inLine {
		return
	}
	all := &c.l.s.comparisons
	c.inLine, all.line = false, slices.DeleteFunc(all.line, func(other *comparer) bool { return other == c })
	if len(all.line) > 0 {
		c.l.s.runQueue.add(all.line[0].l.g)
	}
}

// goOn ends the step, and has the next taken in its turn.
func (c *comparer) goOn() {
	c.stop()
	c.l.s.runQueue.add(c.l.g)
}

func (c *comparer) rest() {
	c.restUntil = c.l.s.now + compareRest
	c.goOn()
}

func (c *comparer) begin() {
	if st := c.state(); !c.current(c.next) {
		c.next = &wire.CompareCommand{Generation: st.Desc.Generation, Order: st.Comparison.GetOrder(), Start: st.Comparison.GetNext()}
	}
	c.step = &compareStep{cmd: c.next, deadline: c.l.s.now + stretchPatience, answers: map[string]*wire.Stretch{}}
	if c.next.Step == wire.CompareCommand_LIST {
		c.step.changed = map[string]bool{}
	}
	c.log(&wire.Command{Kind: &wire.Command_Compare{Compare: c.next}}, func() {
		if c.step.cmd.Step == wire.CompareCommand_END {
			c.l.s.comparisons.stats.Passes++
			c.due, c.next = false, nil
			c.goOn()
		}
	})
}

// log proposes a command of the step, and calls took if that takes effect while the step lasts.
func (c *comparer) log(cmd *wire.Command, took func()) {
	step := c.step
	done := func(ok bool) {
		if c.step == step && ok {
			took()
		} else if c.step == step {
			c.rest()
		}
	}
	if !c.l.command(cmd, done) {
		done(false)
	}
	step.proposal = cmd.Proposal
}

// wrote must be told of each write as it is logged, and proposed of every other command.
func (c *comparer) wrote(place []byte, w *wire.WriteCommand) {
	if c.step != nil && c.step.changed != nil && w.Change != nil {
		c.step.changed[string(place)] = true
	}
}

func (c *comparer) proposed(cmd *wire.Command) {
	if c.step != nil && c.step.changed != nil {
		partition.ChangedBy(c.l.g.name.Table, cmd, func(place []byte) { c.step.changed[string(place)] = true })
	}
}

// hear takes a voter's answer.
func (c *comparer) hear(from uint64, answer *wire.Stretch) {
	step, desc := c.step, c.state().Desc
	if step == nil || answer.Term != c.l.term || answer.Proposal != step.proposal || !c.current(step.cmd) || !desc.Member(from).Votes() {
		return
	}
	step.answers[desc.Member(from).Address] = answer
	if slices.ContainsFunc(desc.Members, func(m *wire.Member) bool { return m.Votes() && step.answers[m.Address] == nil }) {
		return
	}
	if step.cmd.Step == wire.CompareCommand_LIST {
		c.compareLists()
		return
	}
	c.l.s.comparisons.stats.Stretches++
	for _, other := range step.answers {
		if other.Digest != answer.Digest || !bytes.Equal(other.Next, answer.Next) {
			c.l.s.comparisons.stats.Mismatches++
			c.plan(wire.CompareCommand_LIST, step.cmd.Start)
			c.goOn()
			return
		}
	}
	c.passTo(answer.Next)
}

func (c *comparer) plan(step wire.CompareCommand_Step, start []byte) {
	c.next = &wire.CompareCommand{Step: step, Generation: c.step.cmd.Generation, Order: c.step.cmd.Order, Start: start}
}

// passTo follows a step that has found the replicas alike up to a key, or to the end.
func (c *comparer) passTo(next []byte) {
	if len(next) > 0 {
		c.plan(wire.CompareCommand_DIGEST, next)
	} else {
		c.plan(wire.CompareCommand_END, nil)
		c.next.DateMs = c.l.s.host.localWallClock()
	}
	c.goOn()
}

// compareLists leaves an item alone if it has been written since, or a transaction has locked it and may yet write it.
// The pass gets beyond an item only when it has seen the replicas agree, so it comes to that one again.
func (c *comparer) compareLists() {
	l, step := c.l, c.step
	found, next := partition.Differences(step.answers, l.s.host.localWallClock())
	if len(found) == 0 {
		c.passTo(next)
		return
	}
	differing := len(found)
	found = slices.DeleteFunc(found, func(it *wire.Stretch_Item) bool {
		return step.changed[string(it.Place)] || l.locks.logged(it.Place) != nil
	})
	l.s.host.cfg.Log.Error("replicas differ", append(l.g.logAttrs(), "items", differing, "being_written", differing-len(found))...)
	if len(found) == 0 {
		c.rest()
		return
	}
	cmd := partition.BeginDisputes(c.state(), found, l.s.host.Level().Allows(level.DisputedEntries))
	c.log(&wire.Command{Kind: &wire.Command_Dispute{Dispute: cmd}}, func() {
		l.s.comparisons.stats.Disputes += uint64(len(found))
		c.goOn()
	})
}
