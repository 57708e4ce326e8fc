package replica

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// incoming is a snapshot that Raft is deciding on.
type incoming struct {
	state *wire.PartitionState
	data  store.Installable
}

func (l *Leader) requestSnapshot(now time.Duration, m *raftpb.Message) {
	switch f := l.follower(m.GetTo()); {
	case f == nil || f.rebuild.snapshotting():
	case f.rebuild.request(now, m.Snapshot.Metadata.GetIndex()):
		l.owner.Lagging(f.id)
	default:
		l.followers.probe(f)
	}
}

// SnapshotFor returns the header of a snapshot of the present state, or nil if the follower no longer wants one.
// The caller must Flush.
func (l *Leader) SnapshotFor(follower uint64) *wire.SnapshotHeader {
	f := l.follower(follower)
	if f == nil || f.rebuild.phase != snapshotQueued {
		return nil
	}
	if f.rebuild.begin(); f.rebuild.from < l.log.record.Truncated {
		// Raft would go on from where it asked for the snapshot, find that cut off, and ask for another. It must ask now.
		f.rebuild.from = l.state.Applied
		l.followers.probe(f)
		l.raft.Tick()
	}
	to := l.state.Desc.Member(follower)
	return &wire.SnapshotHeader{
		Sender: l.host.Self(), ToStore: to.Store, From: l.name.Replica, To: follower, Term: l.term, State: l.state.CloneVT(),
		Needed: l.followers.short && to.Votes(), Repair: !l.Healthy(), Urgent: WritesAwait(l, follower),
	}
}

// WritesAwait reports whether the follower votes in a group that can commit nothing until a snapshot has arrived. It accepts a nil leader.
func WritesAwait(l *Leader, follower uint64) bool {
	if l == nil {
		return false
	}
	m := l.state.Desc.Member(follower)
	return m != nil && m.Votes() && l.alive(m) && !l.followers.quorum(l.followers.takesEntries)
}

// A Need says how much a snapshot matters. More is worse.
type Need int

// What a group suffers until a snapshot has arrived.
const (
	NeedsNothing Need = iota // it has three replicas, and is moving one
	NeedsReplica
	NeedsMajority
)

// SnapshotNeed returns where a follower's snapshot would go, and how much it matters. It accepts a nil leader.
func SnapshotNeed(l *Leader, follower uint64) (address string, need Need) {
	switch {
	case l == nil:
		return "", NeedsNothing
	case WritesAwait(l, follower):
		need = NeedsMajority
	case !l.Healthy():
		need = NeedsReplica
	}
	return l.state.Desc.Member(follower).GetAddress(), need
}

// SnapshotSent ends what Owner.Lagging began.
func (l *Leader) SnapshotSent(now time.Duration, h *wire.SnapshotHeader, ok bool) {
	f := l.follower(h.To)
	if f == nil || h.Term != l.term || f.rebuild.phase != snapshotSending {
		return
	}
	if ok {
		f.rebuild.sent(now, l.log.last.index)
	} else {
		f.rebuild.fail(now)
	}
	l.followers.probe(f)
}

// Rebuilding reports whether the leader is rebuilding a follower. Another leader would have to start again.
func (l *Leader) Rebuilding() bool {
	return slices.ContainsFunc(l.followers.list, func(f *follower) bool { return f.rebuild.underWay() })
}

// SlowsHotKeys reports whether a rebuild can't keep up with hot keys' writes, which must be refused for now.
func (l *Leader) SlowsHotKeys(now time.Duration) bool {
	return slices.ContainsFunc(l.followers.list, func(f *follower) bool {
		return f.rebuild.underWay() && f.rebuild.slowsHotKeys(now, l.log.last.index, l.log.entriesIn(max(snapshotLogBytes, uint64(partition.StoredBytes(l.state)))))
	})
}

// WantsSnapshot returns why the snapshot can't be taken, or nil. The caller must Flush in either case.
func (r *Replica) WantsSnapshot(h *wire.SnapshotHeader) error {
	must(level.Known(marshal(h.State), h.State))
	must(r.host.Level().Raise(level.Level(h.State.Level)))
	switch {
	case r.recovery.blocks():
		return errors.New("the replica has yet to rule out that its disk is an old copy")
	case h.Term < r.term:
		return errors.New("the sender no longer leads")
	case r.mustSplitFirst(h.State.Desc):
		return errors.New("the replica must first apply a split that it has logged")
	}
	return nil
}

// ReceiveSnapshot offers Raft a snapshot. Nothing may be pending, neither in the replica nor in the
// host's batch. The caller must Flush next, and then call EndSnapshot.
func (r *Replica) ReceiveSnapshot(h *wire.SnapshotHeader, data store.Installable) {
	r.incoming = &incoming{h.State, data}
	r.contacts.meet(h.From, h.Sender)
	r.step(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: &h.From, To: &r.name.Replica, Term: &h.Term, Snapshot: snapshotOf(h.State)})
}

// EndSnapshot reports whether the snapshot was installed. It isn't if the log had caught up meanwhile.
func (r *Replica) EndSnapshot() (installed bool) {
	if r.incoming == nil {
		return true
	}
	r.incoming.data.Discard()
	r.incoming = nil
	return false
}

// install replaces data, state and log in one step.
func (r *Replica) install() {
	old, in := r.state, r.incoming
	r.state, r.incoming, r.seals = in.state, nil, seals{}
	in.data.Install(func(w store.Writer) {
		// The snapshot may skip splits, whose pieces will come in snapshots of their own, and merges.
		DiscardBeyond(w, old, r.state.Desc)
		r.owner.Displace(w, r.state.Desc)
		r.log.restart(w, position{r.state.AppliedTerm, r.state.Applied})
		r.saveState(w)
	})
}
