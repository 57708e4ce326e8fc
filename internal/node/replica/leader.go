package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/rpc/wire"
)

const (
	// A leader with anything outstanding looks at its followers this often, and sends a
	// heartbeat if one has made no progress. Heartbeats that bring none grow rarer.
	inspectionInterval = 100 * time.Millisecond
	longestInspection  = time.Second
	// A follower whose node is alive but which leaves heartbeats unanswered this long is no
	// longer counted on. It is recovering, or its node is hopelessly behind.
	silenceLimit = 3 * time.Second
	// Writes wait while leadership changes hands, so a transfer that stalls is called off.
	transferLimit = 300 * time.Millisecond
	// After that, the same follower isn't asked again for this long, or writes would do nothing but wait.
	offerInterval = 2 * time.Second
	// A follower is caught up if it trails by no more than this.
	nearEntries = 256
	// A follower whose disk is spent is not brought up to date if it trails by more bytes than this.
	maxSpentBacklog = 16 << 10
)

// A leaderState is what a replica knows only while it leads. It lasts one term.
type leaderState struct {
	since     time.Duration
	followers []*follower
	// A leader is established once an entry of its term has applied, and so all earlier ones.
	established bool
	clock       partitionClock

	due, interval time.Duration // of the next inspection
	proposed      uint64        // the index of the newest entry, which may not have reached the log yet
	// Followers are told at once that entries up to this index are committed. Later news
	// waits for the next entry or heartbeat, which halves the messages that a write costs.
	urgent uint64
	// The latest change to the descriptor that was proposed is at or before this index.
	changing uint64
	freeze   uint64 // the index of the latest FREEZE proposed, behind which nothing would take effect

	// These bound its lease (lease.go).
	takeover  budget.Takeover
	round     uint64
	split     uint64        // the index of the latest split proposed
	wholeAt   time.Duration // when no follower could yet have applied that
	inherited time.Duration // a founder's, from the partition that split

	transferee    uint64 // the replica that leadership is being handed to
	transferSince time.Duration
	reads         reads
	lag           lag
}

type follower struct {
	id            uint64
	match, commit uint64
	// It is confirmed once it has accepted this leader during its node's present epoch, by answering in this round or later.
	confirmed    bool
	epoch, round uint64
	// It has caught up only when it reaches where the log ended when it was last doubted.
	catchUpTo  uint64
	progressed bool          // since the last inspection
	stalled    bool          // it is being prodded, so no message to it may be held back
	unanswered time.Duration // since when heartbeats to it have been, or zero
	silent     bool
	nextOffer  time.Duration // of leadership: not before, since it left the last one untaken
	rebuild    rebuild
	since      time.Duration // when this leader first had it
	fullness   wire.Fullness
	lastSeen   time.Duration // alive, and with room on its disk
}

func (f *follower) full() bool { return f.fullness != wire.Fullness_ROOMY }

func (r *Replica) becomeLeader(now time.Duration) {
	r.lead = &leaderState{since: now, round: firstRound, interval: inspectionInterval, proposed: r.log.last.index + 1, urgent: r.log.last.index + 1}
	began := r.grant.takeover(now, r.term)
	r.lead.takeover = budget.Takeover{At: began, First: began + LeaseTerm}
	r.grant.release()
	r.enrolFollowers(now)
}

// stepDown tells the followers. One that the successor can't reach would otherwise
// sleep on in the belief that this replica leads, and never learn even of its own removal.
func (r *Replica) stepDown() {
	for _, f := range r.lead.followers {
		r.askers = append(r.askers, asker{from: f.id})
	}
	r.lead = nil
}

// enrolFollowers makes the list of followers match the descriptor.
func (r *Replica) enrolFollowers(now time.Duration) {
	var followers []*follower
	for _, m := range r.state.Desc.Members {
		if f := r.lead.follower(m.Replica); f != nil {
			followers = append(followers, f)
		} else if m.Replica != r.id {
			followers = append(followers, &follower{id: m.Replica, round: r.lead.round, catchUpTo: r.log.last.index, progressed: true, since: now, lastSeen: now})
		}
	}
	r.lead.followers = followers
}

// follower returns nil if there is no such follower, or the replica doesn't lead.
func (o *leaderState) follower(id uint64) *follower {
	if o != nil {
		for _, f := range o.followers {
			if f.id == id {
				return f
			}
		}
	}
	return nil
}

// withhold reports whether a leader's message is better not sent. Raft takes it for lost.
func (r *Replica) withhold(m *raftpb.Message) bool {
	f := r.lead.follower(m.GetTo())
	switch {
	case m.GetType() == raftpb.MsgTimeoutNow: // the transfer may have been called off since the last Flush
		return f == nil || f.id != r.lead.transferee
	case f == nil || m.GetType() != raftpb.MsgApp:
		return false
	case len(m.Entries) == 0: // it carries only the commit index
		return !f.stalled && f.commit >= r.lead.urgent
	default: // a full disk's reserve is for what can't be committed without it
		return f.full() && r.HasRoom(f.fullness) || f.fullness == wire.Fullness_SPENT && backlog(m) > maxSpentBacklog
	}
}

// backlog returns how many of an append's bytes have been committed without its receiver.
func backlog(m *raftpb.Message) (bytes int) {
	for _, e := range m.Entries {
		if e.GetIndex() <= m.GetCommit() {
			bytes += len(e.Data)
		}
	}
	return bytes
}

// HasRoom reports whether the leader and enough live followers to make a majority have disks less full than the limit.
func (r *Replica) HasRoom(limit wire.Fullness) bool {
	if r.host.Fullness() >= limit {
		return false
	}
	return !slices.ContainsFunc(r.lead.followers, func(f *follower) bool { return f.fullness >= limit }) ||
		quorum(r.state.Desc, func(m *wire.Member) bool {
			f := r.lead.follower(m.Replica)
			return f == nil || f.fullness < limit && r.alive(m)
		})
}

func (r *Replica) hearFollower(from uint64, m *wire.RaftMessage) {
	f := r.lead.follower(from)
	if f == nil {
		return
	}
	if !f.confirmed && f.confirms(m) {
		f.confirmed, f.epoch = true, r.host.Peer(r.state.Desc.Member(from).Address).Epoch
	}
	f.unanswered, f.silent, f.fullness = 0, false, m.Fullness
	if raftpb.MessageType(m.Type) == raftpb.MsgAppResp && !m.Reject && m.Index > f.match {
		f.match, f.progressed, f.stalled = m.Index, true, false
		r.lead.interval = inspectionInterval
	}
	if m.Commit > f.commit {
		f.commit, f.progressed = m.Commit, true
	}
}

// doubt stops counting on a follower until it has answered a heartbeat.
func (r *Replica) doubt(now time.Duration, f *follower) {
	r.lead.unconfirm(f)
	f.stalled, f.catchUpTo, f.lastSeen = true, r.log.last.index, now
	f.commit = 0 // it is not saved with every change, so a restart may have lowered it
	r.raft.ReportUnreachable(f.id)
	if f.id == r.lead.transferee {
		r.abortTransfer(now)
	}
	r.lead.interval = inspectionInterval
	r.lead.due = 0
	if r.alive(r.state.Desc.Member(f.id)) {
		r.raft.Tick()
	}
}

// behind reports whether a follower that can be reached has anything left to learn.
func (r *Replica) behind(f *follower) bool {
	return (!f.confirmed || f.full() || f.match < r.log.last.index || f.commit < r.commit) &&
		!f.rebuild.snapshotting() && r.alive(r.state.Desc.Member(f.id))
}

// scheduleInspection keeps the leader awake for as long as anything is outstanding, and no longer.
func (r *Replica) scheduleInspection(now time.Duration) {
	o := r.lead
	if o.due == 0 && (o.transferee != 0 || o.reads.waiting() || r.overtaken() || r.moving() || slices.ContainsFunc(o.followers, r.behind)) {
		o.due = now + o.interval
	}
}

// inspect prods whoever has made no progress since the last inspection: a message may have been lost.
func (r *Replica) inspect(now time.Duration) {
	o := r.lead
	o.due = 0
	prod := o.reads.stuck()
	for _, f := range o.followers {
		if r.behind(f) && !f.progressed {
			prod, f.stalled = true, true
			if f.unanswered == 0 {
				f.unanswered = now
			}
			f.silent = now-f.unanswered >= silenceLimit
		} else if f.match == r.log.last.index {
			f.stalled = false
		}
		f.progressed = false
	}
	if prod {
		r.raft.Tick()
		o.interval = min(o.interval*5/4, longestInspection)
	} else {
		o.interval = inspectionInterval
	}
	if o.transferee != 0 && now >= o.transferSince+transferLimit {
		r.abortTransfer(now)
	}
	if r.diskHoldsUp(now) {
		r.TransferToAny(now)
	}
	r.advanceMembership(now)
}

// abortTransfer calls off a transfer. The transferee may have been elected unheard, so each follower must accept this leader anew.
func (r *Replica) abortTransfer(now time.Duration) {
	if f := r.lead.follower(r.lead.transferee); f != nil {
		f.nextOffer = now + offerInterval
	}
	r.raft.TransferLeader(r.id)
	r.lead.transferee = 0
	for _, f := range r.lead.followers {
		r.lead.unconfirm(f)
	}
	r.raft.Tick()
}

// Leading reports whether the replica believes that it leads.
func (r *Replica) Leading() bool { return r.lead != nil }

// Established reports whether the leader has applied everything that its predecessors committed.
func (r *Replica) Established() bool { return r.lead != nil && r.lead.established }

// Serving reports whether the leader can take reads and proposals now. One that can't, soon will, or will step down.
func (r *Replica) Serving() bool {
	return r.Established() && r.lead.transferee == 0 && !r.freezing()
}

// Stranded reports whether the leader has lost touch with its majority. Another may lead by now.
func (r *Replica) Stranded() bool {
	return !quorum(r.state.Desc, func(m *wire.Member) bool {
		f := r.lead.follower(m.Replica)
		return f == nil || !f.silent && r.alive(m)
	})
}

// Healthy reports whether the group that this replica leads has three voters, all up and caught up.
func (r *Replica) Healthy() bool {
	voters := 0
	for _, m := range r.state.Desc.Members {
		if f := r.lead.follower(m.Replica); m.Votes() && f != nil && !r.caughtUp(f) {
			return false
		} else if m.Votes() {
			voters++
		}
	}
	return r.Established() && voters >= 3
}

func (r *Replica) caughtUp(f *follower) bool {
	return f.confirmed && !f.full() && f.match > 0 && f.match >= f.catchUpTo && f.match+nearEntries >= r.commit &&
		r.alive(r.state.Desc.Member(f.id))
}

// Clock returns the partition's clock in milliseconds. It runs only under an established
// leader, from where the log left it, so it may lag real time but never gains on it.
func (r *Replica) Clock(now time.Duration) uint64 {
	return uint64(r.lead.clock.read(now).Milliseconds())
}

func (r *Replica) loggedClock() time.Duration {
	return time.Duration(r.state.ClockMs) * time.Millisecond
}

// Propose appends commands to the log of a leader that is Serving. If it returns false they will never apply.
func (r *Replica) Propose(now time.Duration, commands ...*wire.Command) bool {
	if !r.Serving() {
		return false
	}
	entries := make([]*raftpb.Entry, len(commands))
	for i, cmd := range commands {
		cmd.ClockMs = r.Clock(now)
		entries[i] = &raftpb.Entry{Data: marshal(cmd)}
	}
	if r.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &r.id, Entries: entries}) != nil {
		return false
	}
	r.lead.proposed += uint64(len(commands))
	if commands[0].GetSplit() != nil || commands[0].GetSettings() != nil {
		r.lead.urgent = r.lead.proposed
	}
	return true
}

// Transfer begins to hand leadership to another voter, and reports whether it could.
func (r *Replica) Transfer(now time.Duration, to uint64) bool {
	f := r.lead.follower(to)
	// One whose disk stalled as it was elected would never be established.
	free := r.Serving() || f != nil && r.lead.transferee == 0 && r.overtaken()
	if f == nil || !free || !r.state.Desc.Member(to).Votes() || !r.caughtUp(f) || now < f.nextOffer {
		return false
	}
	r.lead.transferee, r.lead.transferSince = to, now
	r.lead.interval, r.lead.due = inspectionInterval, 0
	r.raft.TransferLeader(to)
	return true
}

// TransferToAny hands leadership to any voter that is staying and can take it, each with the same chance.
func (r *Replica) TransferToAny(now time.Duration) bool {
	for _, i := range r.host.Rand().Perm(len(r.lead.followers)) {
		f := r.lead.followers[i]
		if r.state.Desc.Member(f.id).Role != wire.Member_OUTGOING && r.Transfer(now, f.id) {
			return true
		}
	}
	return false
}
