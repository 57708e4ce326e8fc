package shard

import (
	"cmp"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/fairness/share"
	"heatsink/internal/fairness/split"
	"heatsink/internal/node/merge"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
)

const (
	// Requests wait here only for the round trip that starts a leadership or hands it over, unless the leader is read-only.
	maxHeld = 4096
	// Maintenance follows a write by this long, so that a busy partition does it rarely and an idle one never.
	maintenanceDelay = time.Second
	maintenanceRetry = 50 * time.Millisecond
	readOnlyReview   = 250 * time.Millisecond
	// A leader that must hand over first lets the writes that it is evaluating reach the log. Any that take longer are redirected.
	handoverGrace = 2 * time.Millisecond
)

// A leadership holds the requests that wait on a group for one term as its leader.
// Admission bounds all its queues but held, room, and the probes among reads and writes, which have bounds of their own.
type leadership struct {
	s     *server
	g     *group
	term  uint64
	since time.Duration
	// Others may have denied writes to the partition's hashes up to here. Since then, only this shard has.
	inherited horizon

	admitting     bool   // the table's admission knows of it
	generation    uint64 // of the descriptor that admission knows
	stranded      bool
	awaitsCatchUp [urgencies]bool // it is in that queue of the server's catchUps

	held       queue.Queue[*call]
	room       roomWait
	writes     writeQueues
	proposed   []proposal // in log order
	reads      []pendingRead
	pace       share.Pace // of shared reads and combined writes
	impatience impatience
	bars       bars
	replays    replays
	proofs     proofs // for inquiries
	denials    denialLog
	bans       bans
	dater      dater

	// For transactions:
	locks   locks
	stamps  stamps
	settler settler
	cutter  cutter

	reservations reservations

	feeding feeding // if the table has global indexes
	entries entries // if it is one

	ticker ticker // if it has a history

	comparer comparer
	disputes disputes

	sweep          sweep
	maintenanceDue time.Duration
	splitReason    string // of the split that last shaped the partition under this leader
}

// A proposal is a call's, or else it ends in done.
type proposal struct {
	id      uint64
	call    *call
	outcome partition.Outcome // the call's, if it takes effect
	done    func(took bool)   // false also if it is unknown
}

type pendingRead struct {
	round uint64
	call  *call
}

func newLeadership(g *group, term uint64) *leadership {
	l := &leadership{g: g, s: g.s.server, term: term, since: g.s.now, inherited: horizon{at: g.s.now}}
	l.writes.l, l.sweep.l, l.impatience.l, l.room.l, l.comparer.l, l.ticker.l, l.dater.l = l, l, l, l, l, l, l
	l.feeding.l, l.entries.l, l.locks.l, l.settler.l, l.cutter.l, l.bans.l = l, l, l, l, l, l
	return l
}

func (l *leadership) open() bool { return l.admitting && l.g.replica.AsLeader().Serving() }

// readsWithoutCommit reports whether the request is a read that a leader which is read-only can serve.
func (l *leadership) readsWithoutCommit(req *wire.Request) bool {
	undecided := l.g.replica.AsLeader().ReadOnly()
	if !l.admitting || undecided == nil {
		return false
	}
	switch req.Kind {
	case wire.Request_GET, wire.Request_QUERY:
		return undecided.LeavesAlone(keyspace.Range{First: req.Hash, Last: req.Hash})
	case wire.Request_SCAN:
		return undecided.LeavesAlone(keyspace.Range{First: req.Hash, Last: keyspace.All.Last})
	case wire.Request_HISTORY:
		return !req.Strong
	}
	return false
}

func (l *leadership) hold(c *call) {
	l.held.MaxLen = maxHeld
	l.s.turnAway(l.held.Push(c.wait(l.s.now, 1), c)...)
	if hot := (queue.Flow{ID: c.req.Table, Hot: true}); l.held.Queued(hot) > 0 {
		l.s.turnAway(l.held.Sweep(func(c *call) bool { return c.expired(l.s.now) })...)
	}
}

func (l *leadership) confirm(c *call) {
	if l.impatience.refuses(c) {
		return
	}
	l.impatience.begin(c)
	c.watch.enter(l.s.now, phaseLog)
	l.reads = append(l.reads, pendingRead{l.g.replica.AsLeader().ReadRound(), c})
	l.s.runQueue.add(l.g)
}

// command logs anything but a write. Done may be nil.
func (l *leadership) command(cmd *wire.Command, done func(took bool)) bool {
	cmd.Proposal = l.s.nextProposal()
	if !l.dater.date(cmd) || !l.g.replica.AsLeader().Propose(l.s.now, cmd) {
		return false
	}
	l.comparer.proposed(cmd)
	l.await(cmd.Proposal, done)
	return true
}

func (l *leadership) split(plan split.Plan, done func(took bool)) error {
	id := l.s.nextProposal()
	if err := l.g.replica.AsLeader().Split(l.s.now, id, plan); err != nil {
		return err
	}
	l.await(id, done)
	return nil
}

// merge proposes a step of a merge, if the group is ready for it.
func (l *leadership) merge(step *wire.MergeCommand) bool {
	if !l.g.replica.AsLeader().ProposeMerge(l.s.now, &wire.Command{Kind: &wire.Command_Merge{Merge: step}}) {
		return false
	}
	l.s.runQueue.add(l.g)
	return true
}

func (l *leadership) await(id uint64, done func(took bool)) {
	if done != nil {
		l.proposed = append(l.proposed, proposal{id: id, done: done})
	}
	l.s.runQueue.add(l.g)
}

func (l *leadership) applied(cmd *wire.Command, took bool) {
	invariant.Hold(len(l.proposed) == 0 || l.proposed[0].id >= cmd.Proposal, "no proposal is passed over")
	l.feeding.applied(cmd, took)
	l.stamps.applied(cmd)
	l.disputes.applied(cmd)
	l.sweep.calendar.Applied(l.g.replica.State(), cmd, took)
	if cmd.GetSettings() != nil {
		l.g.table.admission.Configure(l.s.now, l.g.replica.State().Settings)
		l.maintainAt(l.s.now)
	} else if write := cmd.GetWrite(); write != nil {
		l.writes.applied(write, took)
		l.maintainAt(l.s.now + maintenanceDelay)
	} else if cmd.GetSweep() != nil {
		l.sweep.applied(cmd.GetSweep(), took)
	} else if cmd.GetEntries() != nil {
		l.entries.applied(took)
	} else if cmd.GetDispute() != nil { // a census is to follow, and the chosen copy may be due to expire
		l.maintainAt(l.s.now + maintenanceDelay)
	}
	l.proofs.reached(0, cmd.Proposal)
	for len(l.proposed) > 0 && l.proposed[0].id == cmd.Proposal { // a crowd may wait for it, or nobody
		p := l.proposed[0]
		l.proposed[0] = proposal{}
		if l.proposed = l.proposed[1:]; p.call == nil {
			p.done(took)
		} else {
			if p.call.req.Step != nil {
				p.outcome.CommitUs = cmp.Or(p.outcome.CommitUs, partition.CommitTime(cmd.GetWrite()))
			}
			l.s.written(p.call, took, result{l.g.name.Partition, p.outcome})
		}
	}
}

func (l *leadership) confirmed(round uint64) {
	l.proofs.reached(round, 0)
	for len(l.reads) > 0 && l.reads[0].round <= round {
		c := l.reads[0].call
		l.reads[0] = pendingRead{}
		l.reads = l.reads[1:]
		switch {
		case !l.g.held.Contains(c.req.Hash) || merge.Frozen(l.g.applied()):
			l.s.route(c) // it has gone to another partition, which may have taken writes by now
		case c.req.Kind == wire.Request_PROBE:
			l.s.recall(l.g, c)
		default:
			l.s.read(c)
		}
	}
}

// divided passes heat and tokens on to the pieces of a split.
func (l *leadership) divided(cmd *wire.SplitCommand, children []*group) {
	admission := l.g.table.admission
	admission.Reshape(l.s.now, cmd.Pieces...)
	l.generation, l.splitReason = cmd.Pieces[0].Generation, cmd.Reason
	l.maintainAt(l.s.now + maintenanceDelay)
	for i, child := range children {
		if desc := cmd.Pieces[i+1]; child != nil && child.lead != nil {
			child.lead.admitting, child.lead.generation, child.lead.splitReason = true, desc.Generation, cmd.Reason
			child.lead.inherited = l.inherited
			child.lead.maintainAt(l.s.now + maintenanceDelay)
		} else {
			admission.Resign(l.s.now, desc.Id)
		}
	}
}

// merged takes over the right side's hashes in admission.
func (l *leadership) merged(plan *wire.Merge) {
	st := l.g.replica.State()
	l.g.table.admission.Configure(l.s.now, st.Settings)
	l.g.table.admission.Merge(l.s.now, st.Desc, st.Pledge)
	l.s.gate.ExpectSavings(l.s.now, l.g.name.Table, st.Desc.Id, admission.Tenure{Partition: plan.Right, Generation: plan.RightGeneration})
	l.generation, l.splitReason = st.Desc.Generation, ""
	l.maintainAt(l.s.now + maintenanceDelay)
}

// review follows each turn of the group, and acts on what has changed.
func (l *leadership) review() {
	r, admission := l.g.replica.AsLeader(), l.g.table.admission
	was := l.stranded
	if l.stranded = r.Stranded() || l.g.ended != nil; l.stranded {
		l.abandon()
		l.maintenanceDue, l.impatience.due = 0, 0
		return
	} else if was {
		// A table with traffic has forfeited this time already. An idle one hasn't looked.
		admission.Forfeit(l.s.now, l.g.name.Partition)
		l.maintainAt(l.s.now)
	}
	wasAdmitting := l.admitting
	switch st := l.g.replica.State(); {
	case !l.admitting && (r.Established() || r.ReadOnly() != nil):
		l.admitting, l.generation = true, st.Desc.Generation
		admission.Configure(l.s.now, st.Settings)
		admission.Lead(l.s.now, st.Desc, r.Takeover().Moment(l.s.now), wire.JoinPledges(st.Pledge, r.ReadOnly().Pledge()))
		l.s.gate.ExpectSavings(l.s.now, l.g.name.Table, st.Desc.Id, l.tenure(l.term-1))
		l.maintainAt(l.s.now)
	case l.admitting && l.generation != st.Desc.Generation:
		l.generation = st.Desc.Generation
		admission.Reshape(l.s.now, st.Desc)
	}
	if l.maintenanceDue != 0 && l.maintenanceDue <= l.s.now {
		l.maintain()
	}
	l.impatience.review()
	l.room.review()
	l.feeding.review()
	l.entries.review()
	l.cutter.review()
	if l.held.Len() > 0 && (l.open() || l.admitting && !wasAdmitting) {
		l.reroute(l.held.Drain())
	}
}

// reroute sends calls back to the start.
func (l *leadership) reroute(calls []*call) {
	for _, c := range calls {
		l.s.route(c)
	}
}

// abandon answers everyone who waits, so that they can try elsewhere. The group must no longer lead.
func (l *leadership) abandon() {
	l.proofs.abandon()
	l.denials.dismiss(wire.AskAgain)
	l.feeding.end()
	l.entries.abandon()
	l.comparer.stop()
	for _, p := range l.proposed {
		if p.call == nil {
			p.done(false)
		} else {
			l.s.leaveInDoubt(p.call)
		}
	}
	calls := slices.Concat(l.held.Drain(), l.room.take(), l.cutter.take(), l.ticker.take(), l.writes.takeWaiting())
	for _, r := range l.reads {
		calls = append(calls, r.call)
	}
	l.proposed, l.reads = nil, nil
	l.reroute(calls)
	l.locks.abandon()
}

func (l *leadership) end() {
	l.abandon()
	if l.admitting {
		l.passOnSavings()
		l.g.table.admission.Resign(l.s.now, l.g.name.Partition)
	}
	redirectStrays(l.s, l.g.name.Table)
}

// tenure names the leader of a term, if the partition was then as admission now knows it.
func (l *leadership) tenure(term uint64) admission.Tenure {
	return admission.Tenure{Partition: l.g.name.Partition, Generation: l.generation, Term: term}
}

// passOnSavings comes when the leader has minted for the last time.
func (l *leadership) passOnSavings() {
	ended := l.tenure(l.term)
	// A FREEZE that it didn't apply as the leader may be a successor's, which has minted since.
	if desc := l.g.applied(); merge.Frozen(desc) && desc.Generation == l.generation {
		ended.Term = 0
	}
	l.s.gate.PassOnSavings(l.s.now, l.g.name.Table, ended)
}

func (l *leadership) maintainAt(at time.Duration) {
	l.maintenanceDue = earliest(l.maintenanceDue, max(at, 1))
}

// settle comes before a handover, so that the successor makes up for no more large items than it must.
func (l *leadership) settle() {
	if !l.open() {
		return
	}
	if pledge := l.s.gate.Settle(l.s.now, l.g.name.Table, l.g.name.Partition); pledge != nil {
		l.pledge(pledge, nil)
	}
}

func (l *leadership) pledge(pledge *wire.Pledge, done func(took bool)) {
	l.command(&wire.Command{Kind: &wire.Command_Pledge{Pledge: &wire.PledgeCommand{Generation: l.generation, Pledge: pledge}}}, done)
}

// transferToAny reports whether a handover has begun. Either way it is looked at again.
func (l *leadership) transferToAny(again time.Duration) bool {
	l.s.runQueue.add(l.g)
	l.maintainAt(l.s.now + again)
	l.settle()
	return l.g.replica.AsLeader().TransferToAny(l.s.now)
}

// transferTowardControl reports whether a handover has begun, to a voter that control can give orders to.
// Requests come before orders, so a leadership that routers have asked for stays.
func (l *leadership) transferTowardControl() bool {
	closer := l.s.host.conditions.CloserToControl
	if len(closer) == 0 {
		return false
	}
	l.s.runQueue.add(l.g)
	l.maintainAt(l.s.now + maintenanceDelay)
	if replica.LeadsForRouters(l.g.replica, l.s.now) {
		return false
	}
	members := l.g.applied().Members
	for _, i := range l.s.host.Rand().Perm(len(members)) {
		if slices.Contains(closer, members[i].Address) && l.g.transfer(members[i].Store) == nil {
			return true
		}
	}
	return false
}

// maintain does what no request asks for.
func (l *leadership) maintain() {
	r, now := l.g.replica.AsLeader(), l.s.now
	l.maintenanceDue = 0
	st := l.g.replica.State()
	switch {
	case r.ReadOnly() != nil: // what it holds may wait far longer than its routers do
		l.s.turnAway(l.held.Sweep(func(c *call) bool { return c.expired(now) })...)
		l.maintainAt(now + readOnlyReview)
		return
	case !r.Serving():
		l.maintainAt(now + maintenanceRetry)
		return
	case l.s.host.conditions.Stopping:
		l.transferToAny(maintenanceRetry)
		return
	case !l.s.host.MayLead():
		// If every disk is full it goes on, since sweeps make room.
		if l.transferToAny(maintenanceDelay) {
			return
		}
		if !r.HasRoom(wire.Fullness_SPENT) {
			if r.HasRoom(wire.Fullness_EXHAUSTED) && !st.Settings.Deleted {
				l.sweep.forget()
			}
			return
		}
	case l.transferTowardControl():
		return
	}
	if st.Settings.Deleted {
		return
	}
	l.bans.logEnd()
	if plan := split.ForCapacity(st.Desc, st.Settings, st.Bytes); len(plan.Pieces) > 0 {
		_ = l.split(plan, nil) // the next maintenance will see whether it is still needed
		l.maintainAt(now + maintenanceDelay)
	}
	if again := l.sweep.start(); again != 0 {
		l.maintainAt(now + again)
	}
}
