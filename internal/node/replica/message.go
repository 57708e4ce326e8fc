package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/rpc/wire"
)

// maxStrangers is more than the members that a group can gain while one replica looks away.
const maxStrangers = 8

// Receive takes a message from another replica of the group.
func (r *Replica) Receive(now time.Duration, from *wire.Identity, m *wire.PeerMessage) {
	desc := r.Descriptor()
	if removes(desc, m.From) {
		if t := m.GetRecoveryResponse(); t != nil {
			r.Prove(t.Desc)
			return
		}
		r.host.Send(from.Address, RemovalNotice(from, m, desc))
		return
	}
	r.meet(m.From, from)
	switch kind := m.Kind.(type) {
	case *wire.PeerMessage_Raft:
		r.receiveRaft(now, m.From, kind.Raft)
	case *wire.PeerMessage_RecoveryRequest:
		r.receiveRequest(now, m.From, kind.RecoveryRequest)
	case *wire.PeerMessage_RecoveryResponse:
		r.receiveResponse(now, m.From, kind.RecoveryResponse)
	case *wire.PeerMessage_CannotLog: // with the entry cut off, the sender gets a snapshot in its place
		if r.lead != nil && kind.CannotLog <= r.state.Applied {
			r.log.cut(kind.CannotLog)
		}
	}
}

// Supplanted takes a message that was meant for a later replica on this store. This one must have been
// removed, and asks for the proof: only that can say whether it holds a split that it has to apply first.
func (r *Replica) Supplanted(from *wire.Identity, m *wire.PeerMessage) {
	r.meet(m.From, from)
	r.ask(m.From)
}

// meet notes where to answer a replica that the descriptor doesn't name.
func (r *Replica) meet(replica uint64, node *wire.Identity) {
	if r.contact(replica) != nil {
		return
	}
	if len(r.strangers) >= maxStrangers {
		r.strangers = r.strangers[1:]
	}
	r.strangers = append(r.strangers, &wire.Member{Replica: replica, Store: node.Store, Address: node.Address})
}

// Contacts yields the other replicas that this one knows of. It must be told of changes to their nodes.
func (r *Replica) Contacts(yield func(*wire.Member) bool) {
	for _, members := range [...][]*wire.Member{r.Descriptor().GetMembers(), r.strangers} {
		for _, m := range members {
			if m.Replica != r.id && !yield(m) {
				return
			}
		}
	}
}

func (r *Replica) contact(replica uint64) *wire.Member {
	for m := range r.Contacts {
		if m.Replica == replica {
			return m
		}
	}
	return nil
}

// RemovalNotice answers a message from or to a removed replica with the descriptor that removed it.
func RemovalNotice(from *wire.Identity, m *wire.PeerMessage, proof *wire.Descriptor) *wire.PeerMessage {
	return &wire.PeerMessage{
		Table: m.Table, Partition: m.Partition, From: m.To, To: m.From, ToStore: from.Store,
		Kind: &wire.PeerMessage_RecoveryResponse{RecoveryResponse: &wire.RecoveryResponse{Nonce: m.GetRecoveryRequest().GetNonce(), Desc: proof}},
	}
}

func (r *Replica) receiveRaft(now time.Duration, from uint64, m *wire.RaftMessage) {
	if !r.recovery.heeds(from) {
		r.ask(from) // it may be a member that this replica has forgotten, and know of others
		return
	}
	if r.recovery.blocks() || r.deferToLeader(from, m) {
		return
	}
	switch raftpb.MessageType(m.Type) {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if !r.considerCandidate(now, from, m) {
			return
		}
	case raftpb.MsgHeartbeat:
		if m.Commit > r.log.last.index && m.Term >= r.term {
			r.adoptTerm(m.Term + 1) // see misremembered
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if r.lead != nil && m.Term == r.term {
			r.hearFollower(from, m)
		}
	case raftpb.MsgTimeoutNow:
		if !r.mayCampaign() || !r.host.MayLead() {
			r.ask(from) // the leader takes this for a no, and serves on at once
			return
		}
	case raftpb.MsgTransferLeader:
		r.considerTransferRequest(now, from)
		return
	case raftpb.MsgApp, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
	default: // a read from one that has just stopped leading; the router will bring it itself
		return
	}
	if fromLeader(raftpb.MessageType(m.Type)) {
		r.renewGrant(now, from, m)
	}
	in := messageFromWire(from, r.id, m)
	if m.Fullness < r.host.Fullness() {
		// Far more may be on its way than the reserve holds. The answer tells the leader, which sends again what it must.
		in.Entries = nil
	}
	if r.admitEntries(in) {
		r.step(in)
	}
}

func (r *Replica) sendRaft(m *raftpb.Message) {
	if r.withhold(m) {
		return
	}
	out := messageToWire(m)
	out.Round = r.roundOf(m)
	if isAnswer(m.GetType()) {
		out.Commit, out.Fullness = r.commit, r.host.Fullness()
	} else if f := r.lead.follower(m.GetTo()); f != nil {
		out.Fullness = f.fullness
	}
	r.send(m.GetTo(), &wire.PeerMessage{Kind: &wire.PeerMessage_Raft{Raft: out}})
}

func (r *Replica) send(to uint64, m *wire.PeerMessage) {
	if c := r.contact(to); c != nil {
		m.Table, m.Partition, m.From, m.To, m.ToStore = r.table, r.partition, r.id, to, c.Store
		r.host.Send(c.Address, m)
	}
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
