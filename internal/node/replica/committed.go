package replica

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/node/lineage"
	"heatsink/internal/rpc/wire"
)

// Raft tells a replica what is committed only through a leader. But a group may be unable to elect one, or its leader
// to commit, until a split, a merge or a change of members that it has logged takes effect. So anybody who knows an entry to be
// committed may say so, by its term and index: another replica of what it has applied, and any descriptor of the
// splits and merges that it comes from (package lineage). A log that has that entry agrees with the committed one up to there.

// HearCommitted takes word of a committed entry, and acts on it at the next Flush.
func (c *core) HearCommitted(entry *wire.LogPosition) {
	p := position{entry.GetTerm(), entry.GetIndex()}
	if c.state != nil && c.awaitsCommit(p) && (p.index > c.proven.index || !c.awaitsCommit(c.proven)) {
		c.proven = p
	}
}

// HearOf takes any descriptor of the table, for the entries that it shows to be committed.
func (c *core) HearOf(desc *wire.Descriptor) {
	for _, entry := range lineage.Committed(desc, c.name.Partition) {
		c.HearCommitted(entry)
	}
	for _, s := range c.oldSplits {
		s.hear(c, desc)
	}
}

// hearApplied takes the last entry that another replica has applied. That is seldom needed: a leader will say the
// same, and so this is only for a replica that has none. It would end a campaign, so one that may yet succeed goes first.
func (e *election) hearApplied(entry *wire.LogPosition) {
	if e.leader == 0 && (e.raft.BasicStatus().RaftState == raft.StateFollower || e.search.failing()) {
		// An entry of the same term, and no later, comes from the same leader's log, and so is committed too.
		e.HearCommitted(&wire.LogPosition{Term: entry.GetTerm(), Index: min(entry.GetIndex(), e.log.last.index)})
	}
}

func (c *core) lastApplied() *wire.LogPosition {
	return &wire.LogPosition{Term: c.state.GetAppliedTerm(), Index: c.state.GetApplied()}
}

// awaitsCommit reports whether the log holds the entry, and Raft doesn't know it to be committed.
func (c *core) awaitsCommit(p position) bool {
	if p.index <= c.commit {
		return false
	}
	term, err := c.log.Term(p.index)
	return err == nil && term == p.term
}

// commitProven passes on to Raft what HearCommitted has found, and reports whether that ended a campaign.
func (c *core) commitProven() (endedCampaign bool) {
	switch {
	case c.proven.index == 0 || c.raft.HasReady(): // Raft's log may differ from the one on the disk
	case !c.awaitsCommit(c.proven):
		c.proven = position{}
	case c.raft.BasicStatus().RaftState == raft.StateLeader: // Raft takes a commit index only as a follower
		c.adoptTerm(c.term + 1)
	default:
		endedCampaign = c.raft.BasicStatus().RaftState != raft.StateFollower
		c.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: &c.name.Replica, Term: new(c.term), Commit: new(c.proven.index)})
		c.proven = position{}
	}
	return endedCampaign
}

// mustSplitFirst takes a descriptor that is newer than the replica's data and has some of its hashes. It reports
// whether the log holds an unapplied split that is committed, or may be, and so whether the data must stay: the
// replica may be half of the only majority that ever held it. Every deletion of a replica's data asks this first.
func (c *core) mustSplitFirst(later *wire.Descriptor) (must bool) {
	if c.state == nil {
		return false
	}
	c.HearOf(later)
	var made *wire.LogPosition // the split that made the later partition
	scanLog(c.host.Reader(), c.log.span(c.state.Applied+1, math.MaxUint64), false, func(e *raftpb.Entry) bool {
		split := splitIn(e)
		if split == nil {
			return true
		}
		if lineage.Made(split, later) {
			made = &wire.LogPosition{Term: e.GetTerm(), Index: e.GetIndex()}
		}
		must = made != nil || e.GetIndex() <= max(c.commit, c.proven.index)
		if !must && !lineage.Excludes(later, split, e.GetIndex()) {
			old := c.oldSplits.find(position{e.GetTerm(), e.GetIndex()}, split)
			old.hear(c, later)
			must = len(old.unaccounted) > 0
		}
		return !must
	})
	c.HearCommitted(made)
	return must
}

// splitIn returns the split that an entry holds, or nil.
func splitIn(e *raftpb.Entry) *wire.SplitCommand {
	if e.GetType() != raftpb.EntryNormal {
		return nil
	}
	return decodeCommand(e.Data).GetSplit()
}

// Settled reports whether the replica shows a piece of this generation, with one of its hashes, to be settled (package lineage).
func (c *core) Settled(generation uint64) bool {
	st := c.state
	return st.GetDesc().GetGeneration() > generation ||
		st.GetDesc().GetGeneration() == generation && st.Applied > firstIndex && st.UnsettledAt != generation
}

// settle logs an entry after a split, which tells each follower that logs it that the split is committed.
// That settles the first piece. Each of the others has a new log, and is settled by the first entry in that.
func (l *Leader) settle(now time.Duration) {
	generation := l.state.Desc.Generation
	if l.state.UnsettledAt == generation && l.settling != generation && l.Propose(now, &wire.Command{Kind: &wire.Command_Settle{Settle: generation}}) {
		l.settling = generation
	}
}

// settledLineage returns the partition's lineage, as its next descriptor may have it.
func (l *Leader) settledLineage() []*wire.Reshaping {
	return lineage.Settle(l.state.Desc, l.owner.Settled)
}
