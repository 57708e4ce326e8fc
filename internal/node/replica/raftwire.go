package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/rpc/wire"
)

func fromLeader(t raftpb.MessageType) bool {
	return t == raftpb.MsgApp || t == raftpb.MsgHeartbeat || t == raftpb.MsgTimeoutNow
}

func isAnswer(t raftpb.MessageType) bool {
	return t == raftpb.MsgAppResp || t == raftpb.MsgHeartbeatResp
}

// fromTransferee reports whether a message calls for votes at a leader's bidding. Only those have a context.
func fromTransferee(m *wire.RaftMessage) bool {
	return raftpb.MessageType(m.Type) == raftpb.MsgVote && len(m.Context) > 0
}

// sendersTerm returns a term that the sender is in, or has been. A poll, and a yes to one, name the term that would follow.
func sendersTerm(m *wire.RaftMessage) uint64 {
	if t := raftpb.MessageType(m.Type); t == raftpb.MsgPreVote || t == raftpb.MsgPreVoteResp && !m.Reject {
		return m.Term - 1
	}
	return m.Term
}

func messageToWire(m *raftpb.Message) *wire.RaftMessage {
	out := &wire.RaftMessage{
		Type: int32(m.GetType()), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(),
		Commit: m.GetCommit(), Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context,
	}
	if len(m.Entries) > 0 {
		out.Entries = make([]*wire.LogEntry, len(m.Entries))
		for i, e := range m.Entries {
			out.Entries[i] = entryToWire(e)
		}
	}
	return out
}

// messageFromWire points into m, and so needs one allocation where the library would make nine.
func messageFromWire(from, to uint64, m *wire.RaftMessage) *raftpb.Message {
	in := &struct {
		raftpb.Message
		from, to uint64
	}{from: from, to: to}
	in.Type, in.From, in.To = (*raftpb.MessageType)(&m.Type), &in.from, &in.to
	in.Term, in.LogTerm, in.Index, in.Commit = &m.Term, &m.LogTerm, &m.Index, &m.Commit
	in.Reject, in.RejectHint, in.Context = &m.Reject, &m.RejectHint, m.Context
	if len(m.Entries) > 0 {
		in.Entries = make([]*raftpb.Entry, len(m.Entries))
		for i, e := range m.Entries {
			in.Entries[i] = entryFromWire(e, m.Index+1+uint64(i))
		}
	}
	return &in.Message
}

func entryToWire(e *raftpb.Entry) *wire.LogEntry {
	return &wire.LogEntry{Term: e.GetTerm(), Membership: e.GetType() != raftpb.EntryNormal, Data: e.Data}
}

func entryFromWire(e *wire.LogEntry, index uint64) *raftpb.Entry {
	entry := &raftpb.Entry{Term: &e.Term, Index: &index, Data: e.Data}
	if e.Membership {
		entry.Type = raftpb.EntryConfChangeV2.Enum()
	}
	return entry
}
