package shard

import (
	"errors"
	"maps"
	"slices"
	"time"

	"heatsink/internal/node/background"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
)

// maxSnapshotsOut bounds the frozen views that one shard keeps open: each pins files and memory. It may delegate as many more.
// Those without which nothing can be committed may go on to twice as many, so that no move can keep them waiting.
const maxSnapshotsOut = 4

// ErrReceiverBusy is for Shard.SnapshotSent, if the receiver is taking as many snapshots as it can.
var ErrReceiverBusy = errors.New("too many snapshots are under way")

// busyRest is for how long such a receiver is offered nothing. Each offer costs both nodes a connection.
const busyRest = 200 * time.Millisecond

// A snapshotSender decides which of a shard's snapshots go next, and from where.
//
// The group that is in most danger goes first. Among equals, receivers share the sender evenly: a node that
// is being refilled wants hundreds of snapshots, and in order of age they would all go before a dead node's.
//
// A leader that can't send one at once and at full speed delegates it to a follower, which accepts if it can do better.
// If that comes to nothing for any reason, the leader sends it after all. See replica/delegate.go for why it is safe.
type snapshotSender struct {
	s         *Shard
	wanted    []wantedSnapshot    // oldest first. Each follower is in it at most once a term
	delegated []delegatedSnapshot // to followers elsewhere
	requests  []*wire.PeerMessage // delegations from leaders elsewhere, since the last Flush
	out       []*Snapshot
	busyUntil map[string]time.Duration // by receiver
	lastID    uint64
}

type wantedSnapshot struct {
	group     *group
	follower  uint64
	delegated bool // in vain
}

type delegatedSnapshot struct {
	wantedSnapshot
	*replica.Delegation
	receiver string
}

func (q *snapshotSender) want(g *group, follower uint64) {
	q.wanted = append(q.wanted, wantedSnapshot{group: g, follower: follower})
}

// start runs after the batch is committed, when the disk holds just what the states say.
func (q *snapshotSender) start() {
	for i := len(q.delegated) - 1; i >= 0; i-- {
		if d := q.delegated[i]; d.group.retired || d.Lost(d.group.replica.AsLeader()) {
			q.endDelegation(i, false)
		}
	}
	maps.DeleteFunc(q.busyUntil, func(_ string, until time.Duration) bool { return until <= q.s.now })
	for i, need := q.next(); i >= 0; i, need = q.next() {
		w := q.wanted[i]
		if !q.delegate(w) && !q.sendOwn(w, maxSnapshotsOut) && (need < replica.NeedsMajority || !q.sendOwn(w, 2*maxSnapshotsOut)) {
			break
		}
		q.wanted = slices.Delete(q.wanted, i, i+1)
	}
	for _, m := range q.requests {
		if !q.accept(m) {
			q.answer(m.Table, m.GetDelegation(), false)
		}
	}
	q.requests = nil
}

// due returns when a busy receiver may be offered another, or zero.
func (q *snapshotSender) due() (at time.Duration) {
	for _, until := range q.busyUntil {
		at = earliest(at, until)
	}
	return at
}

// next returns the index of the wanted snapshot whose turn it is, or -1.
func (q *snapshotSender) next() (best int, worst replica.Need) {
	best, fewest := -1, 0
	for i, w := range q.wanted {
		receiver, need := replica.SnapshotNeed(w.group.replica.AsLeader(), w.follower)
		if _, busy := q.busyUntil[receiver]; busy && need < replica.NeedsMajority {
			continue
		}
		if sending := q.underWay(receiver); best < 0 || need > worst || need == worst && sending < fewest {
			best, worst, fewest = i, need, sending
		}
	}
	return best, worst
}

func (q *snapshotSender) underWay(receiver string) (count int) {
	for _, snap := range q.out {
		if snap.Address == receiver {
			count++
		}
	}
	for _, d := range q.delegated {
		if d.receiver == receiver {
			count++
		}
	}
	return count
}

// rate returns how fast a snapshot that began now could be sent, and whether another node might do better.
func (q *snapshotSender) rate() (rate float64, lowered bool) {
	if len(q.out) >= maxSnapshotsOut {
		return 0, true
	}
	return q.s.cfg.Background.RateFor(q.s.now, background.SendingSnapshots)
}

// sendOwn returns false if the snapshot must wait for its turn.
func (q *snapshotSender) sendOwn(w wantedSnapshot, mostOut int) bool {
	if len(q.out) >= mostOut {
		return false
	}
	if header := w.group.replica.AsLeader().SnapshotFor(w.follower); header != nil && !w.group.retired {
		q.s.runQueue.add(w.group)
		header.Directory = w.group.table.directory
		q.send(header, nil)
	}
	return true
}

func (q *snapshotSender) send(h *wire.SnapshotHeader, d *wire.Delegation) {
	snap := &Snapshot{h.State.Desc.Member(h.To).Address, h, q.s.cfg.Engine.View(partition.Spans(h.State)), d}
	q.out = append(q.out, snap)
	q.s.cfg.Env.SendSnapshot(snap)
}

func (q *snapshotSender) sent(snap *Snapshot, err error) {
	q.out = slices.DeleteFunc(q.out, func(other *Snapshot) bool { return other == snap })
	if errors.Is(err, ErrReceiverBusy) {
		q.busyUntil[snap.Address] = q.s.now + busyRest
	}
	desc := snap.Header.State.Desc
	g := q.s.tables.group(desc.Table, desc.Id)
	if g != nil && err != nil {
		q.s.cfg.Log.Debug("snapshot not taken", append(g.logAttrs(), "to", snap.Address, "error", err)...)
	}
	if snap.delegation != nil {
		q.answer(desc.Table, snap.delegation, err == nil)
	} else if g != nil {
		g.replica.AsLeader().SnapshotSent(q.s.now, snap.Header, err == nil)
		q.s.runQueue.add(g)
	}
}

// delegate reports whether it has asked a follower to send the snapshot.
func (q *snapshotSender) delegate(w wantedSnapshot) bool {
	rate, lowered := q.rate()
	if !lowered || w.delegated || w.group.retired || len(q.delegated) >= maxSnapshotsOut {
		return false
	}
	d := replica.Delegate(w.group.replica.AsLeader(), w.follower, &wire.Delegation{Id: q.lastID + 1, Rate: rate}, w.group.table.directory)
	if d == nil {
		return false
	}
	q.lastID++
	receiver, _ := replica.SnapshotNeed(w.group.replica.AsLeader(), w.follower)
	q.delegated = append(q.delegated, delegatedSnapshot{w, d, receiver})
	q.s.runQueue.add(w.group)
	return true
}

func (q *snapshotSender) hear(result *wire.DelegationResult) {
	i := slices.IndexFunc(q.delegated, func(d delegatedSnapshot) bool { return d.ID() == result.Id })
	if i >= 0 && result.Boot == q.s.cfg.Self.Boot {
		q.endDelegation(i, result.Delivered)
	}
}

func (q *snapshotSender) endDelegation(i int, delivered bool) {
	d := q.delegated[i]
	q.delegated = slices.Delete(q.delegated, i, i+1)
	if d.group.retired {
		return
	}
	q.s.runQueue.add(d.group)
	if d.End(q.s.now, d.group.replica.AsLeader(), delivered) {
		q.wanted = slices.Insert(q.wanted, 0, wantedSnapshot{d.group, d.follower, true})
	}
}

// accept reports whether it has begun to send a snapshot for another node's leader.
func (q *snapshotSender) accept(m *wire.PeerMessage) bool {
	d, g := m.GetDelegation(), q.s.tables.group(m.Table, m.Partition)
	rate, _ := q.rate()
	if rate <= d.Rate || !q.s.host.conditions.FitToLead() || m.ToStore != q.s.cfg.Self.Store || g == nil || g.name.Replica != m.To {
		return false
	}
	header := replica.DelegatedHeader(g.replica, d)
	if header != nil {
		q.send(header, d)
	}
	return header != nil
}

func (q *snapshotSender) answer(table uint64, d *wire.Delegation, delivered bool) {
	if delivered {
		q.s.stats.Delegated++
	}
	leader := d.Header.Sender
	result := &wire.DelegationResult{Id: d.Id, Boot: leader.Boot, Delivered: delivered}
	q.s.host.Send(leader.Address, &wire.PeerMessage{Table: table, Kind: &wire.PeerMessage_DelegationResult{DelegationResult: result}})
}
