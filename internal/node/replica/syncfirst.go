package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"heatsink/internal/rpc/wire"
)

// A leader usually sends entries while it syncs them, so a follower that has one can't tell whether the leader ever had it.
// That matters if the leader dies while the third replica's disk is full: the successor can't settle it by a commit (undecided.go).
//
// So a leader that spares a full follower syncs first, and says so in the append. An entry of its term that the other follower
// then acknowledges is committed by Raft's own rule, whether or not the leader lives to hear of it.

// syncsBefore reports whether a message must wait until the leader's log is durable. It accepts nil.
func syncsBefore(l *Leader, m *raftpb.Message) bool {
	if l == nil || m.GetType() != raftpb.MsgApp || m.GetTerm() != l.term {
		return false
	}
	fs := &l.followers
	return slices.ContainsFunc(fs.list, func(f *follower) bool { return f.id != m.GetTo() && fs.needless(f) }) &&
		fs.quorum(func(f *follower) bool { return f.id == m.GetTo() })
}

// syncedIndex returns how far the leader's own log is durable, or zero while the voters may be changing.
// That is a precaution, so that the claim is only ever about one set of voters.
func syncedIndex(l *Leader) (index uint64) {
	if l.state.Applied < l.log.lastMembership {
		return 0
	}
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == l.name.Replica {
			index = p.Match
		}
	})
	return index
}

// A sharedLog is how much of its log a follower knows to be on its leader's disk too.
// Each position has a leader's term, and counts only if the entry at its index is of that term.
type sharedLog struct {
	leaders position // what the leader has said that it has synced
	both    position // as much of that as this replica has logged in the leader's term
}

func (s *sharedLog) hear(m *wire.RaftMessage) {
	if p := (position{m.Term, m.LeaderSynced}); p.index != 0 && s.leaders.before(p) {
		s.leaders = p
	}
}

// answer takes a message that is being sent. An acknowledgement is, only once its entries are durable.
func (s *sharedLog) answer(m *raftpb.Message) {
	if m.GetType() != raftpb.MsgAppResp || m.GetReject() || m.GetTerm() != s.leaders.term {
		return
	}
	s.reach(m.GetIndex())
}

// save comes between appending entries in a term and saving the record, so that a crash keeps both or neither.
// An entry counts from then on, acknowledged or not: any later vote is judged by it, and reaches the disk after it.
func (s *sharedLog) save(term uint64, l *raftLog) {
	if term == s.leaders.term && l.last.term == term {
		s.reach(l.last.index)
	}
	if s.both.index != 0 {
		l.record.Shared = &wire.LogPosition{Term: s.both.term, Index: s.both.index}
	}
}

// reach notes that the log agrees with the leader's up to the index.
func (s *sharedLog) reach(index uint64) {
	if p := (position{s.leaders.term, min(s.leaders.index, index)}); s.both.before(p) {
		s.both = p
	}
}
