package replica

import (
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// A Delegation is a snapshot that a leader has asked a follower to send in its name.
//
// The follower sends only a state whose last entry is of the leader's term. That entry came from this leader, so the two
// logs agree up to it, and all of that is committed. The snapshot is therefore the very one that the leader would have made
// at that index, and its receiver treats it as the leader's own. See journal/refilling.md.
type Delegation struct {
	leader   *Leader
	request  *wire.Delegation
	receiver *follower
	sender   *follower
	node     Peer // the sender's, when it was asked
}

// Delegate completes the request and sends it, in place of SnapshotFor. It returns nil if no follower
// is fit to be asked, or the snapshot isn't wanted. The leader may be nil. The caller must Flush.
func Delegate(l *Leader, to uint64, request *wire.Delegation, directory *wire.Directory) *Delegation {
	if !l.Established() {
		return nil
	}
	fit := slices.DeleteFunc(slices.Clone(l.followers.list), func(f *follower) bool {
		return f.id == to || f.silent || !l.followers.caughtUp(f)
	})
	if len(fit) == 0 {
		return nil
	}
	request.Header = l.SnapshotFor(to)
	if request.Header == nil {
		return nil
	}
	request.Header.State, request.Header.Directory = nil, directory
	request.Generation, request.Earliest = l.state.Desc.Generation, l.log.record.Truncated

	receiver, sender := l.follower(to), fit[request.Id%uint64(len(fit))]
	receiver.rebuild.from = request.Earliest // the sender may have applied less than the leader
	m := l.followers.member(sender)
	l.host.Send(m.Address, &wire.PeerMessage{
		Table: l.name.Table, Partition: l.name.Partition, From: l.name.Replica, To: m.Replica, ToStore: m.Store,
		Kind: &wire.PeerMessage_Delegation{Delegation: request},
	})
	return &Delegation{l, request, receiver, sender, l.host.Peer(m.Address)}
}

// ID returns the request's.
func (d *Delegation) ID() uint64 { return d.request.Id }

// awaited takes the replica's present Leader, which may be nil, as do the methods below.
func (d *Delegation) awaited(l *Leader) bool {
	return l == d.leader && l.follower(d.receiver.id) != nil && d.receiver.rebuild.phase == snapshotSending
}

// Lost reports whether the result may never come, or no longer matters. A lost message changes its peer's epoch, so this needs no timer.
func (d *Delegation) Lost(l *Leader) bool {
	if !d.awaited(l) || l.follower(d.sender.id) == nil || d.sender.silent {
		return true
	}
	node := l.host.Peer(d.node.Address)
	return !node.Alive || node.Boot != d.node.Boot || node.Epoch != d.node.Epoch
}

// End takes the place of SnapshotSent. If it returns true the snapshot is wanted again, as after Owner.Lagging. The caller must Flush.
func (d *Delegation) End(now time.Duration, l *Leader, delivered bool) (wanted bool) {
	if !d.awaited(l) {
		return false
	}
	if delivered || d.receiver.match >= l.log.record.Truncated { // its own answer may have come, and the sender's not
		l.SnapshotSent(now, d.request.Header, true)
		return false
	}
	d.receiver.rebuild.phase = snapshotQueued
	return true
}

// DelegatedHeader returns the header of a snapshot of a follower's present state, or nil if that won't do for the request.
func DelegatedHeader(r *Replica, request *wire.Delegation) *wire.SnapshotHeader {
	st, h := r.state, request.Header.CloneVT()
	switch {
	case st == nil || r.recovery.blocks():
		return nil
	case r.term != h.Term || st.AppliedTerm != h.Term:
		return nil
	case st.Desc.Generation != request.Generation: // its range and its members must be those that the leader meant
		return nil
	case st.Applied < request.Earliest:
		return nil
	}
	h.State = st.CloneVT()
	return h
}
