package shard

import (
	"cmp"
	"errors"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/merge"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/replica"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

const (
	// A merge's steps follow each other at once. It is also looked at this often, for whatever it has had to wait for.
	mergeRetry = 20 * time.Millisecond
	// A follower that gets the COMMIT before the FREEZE will need a snapshot, so the right's slowest is given this long.
	freezePatience = 100 * time.Millisecond
	// A leader that can't tell how its merge is to end hands over after this long. Others may know more.
	mergePatience = 2 * time.Second
)

// A merger is a group's part in merges (package merge), and its replica's view of its siblings.
// Each replica of the left side drives the merge: it takes any step that falls to a leader on this store.
type merger struct {
	g *group

	step  wire.MergeCommand_Step // that is called for; PREPARE if none is
	since time.Duration          // when that last changed; zero outside a merge
	// The proof that the partition has been merged away, while the left side here may still need the replica.
	ended *wire.Descriptor
}

// begin starts to take in the next partition. The group must lead.
func (m *merger) begin(order *wire.MergeOrder) error {
	g := m.g
	desc := g.applied()
	next, _ := g.table.ranges.Get(desc.Last + 1)
	plan, err := merge.Plan(desc, next.applied(), order.GetReason())
	switch {
	case err != nil:
		return err
	case order.GetRightGeneration() != 0 && order.RightGeneration != next.applied().Generation:
		return errors.New("the next partition has changed")
	case !g.replica.AsLeader().Healthy():
		return errors.New("one of the partition's replicas is down or behind")
	case countBans(g)+countBans(next) > partition.MaxBans:
		return errors.New("the partitions have lately had too many hot items between them")
	}
	if plan.Era = g.replica.State().Settings.History.GetEra(); plan.Era != next.replica.State().Settings.History.GetEra() {
		return errors.New("the table's stream is changing")
	}
	if !g.lead.merge(&wire.MergeCommand{Step: wire.MergeCommand_PREPARE, Merge: plan}) {
		return errors.New("the partition is in the middle of another change")
	}
	return nil
}

// review follows each turn of the group, and returns when it needs another, or zero.
func (m *merger) review() (due time.Duration) {
	g, desc := m.g, m.g.applied()
	switch {
	case m.ended != nil:
		if !m.needed(m.ended) {
			g.replica.Prove(m.ended)
			g.s.runQueue.add(g)
		}
	case merge.Prepared(desc):
		m.drive(desc.Merge)
	case merge.Frozen(desc):
		if left := g.table.groups[desc.Merge.Left]; left != nil {
			g.s.runQueue.add(left)
		}
		return 0
	default:
		m.since = 0
		return 0
	}
	return g.s.now + mergeRetry
}

func (m *merger) drive(plan *wire.Merge) {
	g, now := m.g, m.g.s.now
	right := g.table.groups[plan.Right]
	cmd := merge.Next(plan, m.latestOfRight(plan))
	if m.since == 0 || m.step != cmd.GetStep() {
		m.step, m.since = cmd.GetStep(), now
	}
	switch {
	case m.step == wire.MergeCommand_FREEZE && right.leads():
		right.lead.merge(cmd)
	case !g.leads():
	case m.step == wire.MergeCommand_ABORT:
		g.lead.merge(cmd)
	case m.step == wire.MergeCommand_COMMIT && m.Frozen(plan) != nil:
		if right.replica.AsLeader().InStep() || now >= m.since+freezePatience {
			g.lead.merge(cmd)
		}
	case now >= max(m.since, g.lead.since)+mergePatience:
		m.since = now
		g.lead.transferToAny(maintenanceDelay)
	}
}

// latestOfRight returns what this store knows of the merge's right side, or nil. That may have moved away since
// the merge was planned. It may even have been dead by then, if the plan was made beside a replica that didn't know.
func (m *merger) latestOfRight(plan *wire.Merge) *wire.Descriptor {
	g := m.g
	if desc := g.table.groups[plan.Right].applied(); desc != nil {
		return desc
	}
	planned := &wire.Descriptor{Table: g.name.Table, Id: plan.Right, First: g.applied().Last + 1, Generation: plan.RightGeneration - 1}
	tombstone := replica.FindTombstone(g.s.host.Reader(), replica.Name{Table: g.name.Table, Partition: plan.Right})
	return cmp.Or(g.s.collector.proofAgainst(planned), tombstone.GetProof())
}

// needed reports whether a left side on this store may yet take in the replica.
// Until it has, the right's group may also need this member's vote, to get its FREEZE to a majority.
func (m *merger) needed(proof *wire.Descriptor) bool {
	return merge.HasEnded(proof) && (m.pendingLeft(proof) != nil || m.pendingLeft(m.g.applied()) != nil)
}

// pendingLeft returns the group that a frozen descriptor is to merge into, if that is here and hasn't yet.
func (m *merger) pendingLeft(right *wire.Descriptor) *group {
	if merge.Frozen(right) {
		if left := m.g.table.groups[right.Merge.Left]; left != nil && merge.Pending(right.Merge, left.applied()) {
			return left
		}
	}
	return nil
}

// yieldsTo reports whether a snapshot may displace the replica. It may not take it from
// under a left side that stays, since that one may have logged the COMMIT.
func (m *merger) yieldsTo(snapshot *wire.Descriptor) bool {
	desc := m.g.applied()
	left := m.pendingLeft(desc).applied()
	return m.ended != nil && snapshot.Replaces(desc) && (left == nil || left.First >= snapshot.First)
}

// The methods below are replica.Siblings.

func (m *merger) MayEnd(proof *wire.Descriptor) bool {
	if !m.needed(proof) {
		return true
	}
	m.ended = proof
	return false
}

func (m *merger) Frozen(plan *wire.Merge) *wire.PartitionState {
	if right := m.g.table.groups[plan.Right]; merge.FrozenFor(right.applied(), plan) {
		return right.replica.State()
	}
	return nil
}

func (m *merger) Merged(plan *wire.Merge) {
	g, right := m.g, m.g.table.groups[plan.Right]
	st := g.replica.State()
	right.hold(nil)
	g.hold(new(st.Desc.Range()))
	logMerge(g.s.host, st.Desc, plan)
	if g.lead != nil {
		g.lead.inherited = horizon{at: g.s.now}
	}
	if g.lead != nil && g.lead.admitting {
		g.s.stats.Merges++
		g.s.cfg.Log.Info("merged", append(g.logAttrs(), "with", keyspace.Format(plan.Right), "reason", plan.Reason)...)
		if right.lead != nil {
			right.lead.passOnSavings()
		}
		g.lead.merged(plan)
	}
	right.dissolve(g.s.host.Batch(), merge.Ended(right.applied())) // the requests that it held find the joined partition
}

func (m *merger) Displace(w store.Writer, snapshot *wire.Descriptor) {
	for _, other := range m.g.table.othersIn(snapshot) {
		other.vacate(other.applied(), snapshot)
		replica.DiscardBeyond(w, other.replica.State(), snapshot)
		other.dissolve(w, other.ended)
	}
}
