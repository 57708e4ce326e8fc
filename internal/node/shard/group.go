package shard

import (
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/replica"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
)

// A group ties one replica into the shard: its range, its peers, its turns, and its requests while it leads.
type group struct {
	s       *Shard
	table   *table
	name    replica.Name
	replica *replica.Replica
	lead    *leadership // nil unless it leads
	merger
	obstruction obstruction

	held      *keyspace.Range // under which the table finds it; nil while it is uninitialized
	watching  []string
	ticket    uint64 // the latest sync that it is listed as waiting for
	waiting   bool   // it is counted in Stats.Waiting
	started   time.Duration
	retired   bool
	run       runEntry
	report    reportEntry
	footprint footprint // as the shard has counted it
	history   int64     // bytes, likewise
}

func (s *Shard) add(name replica.Name, start func(*group) *replica.Replica) *group {
	g := &group{s: s, table: s.tables.open(name.Table), name: name, started: s.now}
	g.merger.g = g
	g.replica = start(g)
	g.table.groups[name.Partition] = g
	s.stats.Replicas++
	g.track()
	s.runQueue.add(g)
	return g
}

// create starts this store's replica of a new partition, unless that replica's time here has
// already come, or gone. Parent is the group that split, if one did.
func (s *Shard) create(state *wire.PartitionState, parent *replica.Replica) *group {
	me := state.Desc.MemberOn(s.cfg.Self.Store)
	if me == nil {
		return nil
	}
	name := replica.Name{Table: state.Desc.Table, Partition: state.Desc.Id, Replica: me.Replica}
	if replica.FindTombstone(s.host.Reader(), name) != nil || s.collector.proofAgainst(state.Desc) != nil {
		return nil
	}
	var uninitialized *replica.Replica
	if g := s.tables.group(name.Table, name.Partition); g != nil {
		if g.name != name || g.replica.State() != nil || g.replica.HasYielded() {
			return nil
		}
		uninitialized = g.replica
		defer g.retire() // after its successor watches the same peers
	}
	g := s.add(name, func(g *group) *replica.Replica { return replica.Create(s.now, s.host, g, state, uninitialized, parent) })
	s.deliverEarly(g)
	return g
}

// flush is the group's turn.
func (g *group) flush() {
	if g.retired {
		return
	}
	if g.replica.State() == nil && g.s.collector.dismiss(g) {
		return
	}
	if g.lead != nil {
		before := g.s.server.lastProposal
		g.lead.writes.propose()
		g.lead.denials.propose(g.lead, g.s.server.lastProposal != before)
	}
	more := g.replica.Flush(g.s.now)
	if tombstone := g.replica.Removal(); tombstone != nil {
		g.destroy(tombstone.Proof)
		return
	}
	if more {
		g.s.runQueue.add(g)
	}
	if ticket := g.replica.Unsynced(); ticket > g.ticket {
		g.ticket = ticket
		g.s.host.waiters = append(g.s.host.waiters, syncWaiter{ticket: ticket, group: g})
	}
	g.track()
	g.s.footprint.recount(g)
	g.s.host.histories.recount(g)
	due := g.replica.Due()
	if g.lead != nil {
		g.lead.review()
		g.lead.readLog()
		due = earliest(earliest(due, g.lead.maintenanceDue), g.lead.impatience.due)
		due = earliest(earliest(due, g.lead.locks.review()), g.lead.settler.review())
		due = earliest(due, g.lead.writes.crowds.review(g.s.server))
		due = earliest(due, g.lead.denials.review(g.lead))
		due = earliest(due, g.lead.proofs.review(g.lead))
		due = earliest(earliest(due, g.lead.comparer.review()), g.lead.ticker.review())
	}
	g.s.runQueue.schedule(g, earliest(due, g.merger.review()))
	g.s.reports.note(g.s.now, g)
}

// track brings the shard's indexes into line with the replica.
func (g *group) track() {
	if st := g.replica.State(); st != nil && (g.held == nil || *g.held != st.Desc.Range()) {
		g.hold(new(st.Desc.Range()))
	}
	g.watchContacts()
	g.countWaiting(g.replica.Wait().Recovering)
	_, term := g.replica.Leader()
	if g.lead != nil && (g.replica.AsLeader() == nil || g.lead.term != term) {
		g.resign()
	}
	if g.lead == nil && g.replica.AsLeader() != nil {
		g.lead = newLeadership(g, term)
		g.s.stats.Leaders++
		g.s.stats.Elections++
		if g.replica.AsLeader().HandedOver {
			g.s.stats.Handovers++
		}
	}
}

func (g *group) hold(r *keyspace.Range) {
	if g.held != nil {
		g.table.ranges.Delete(*g.held)
	}
	if g.held = r; r != nil {
		for _, other := range g.table.ranges.Overlapping(*r) {
			invariant.Hold(other == g, "no two groups on a store hold the same hash")
		}
		g.table.ranges.Set(*r, g)
	}
}

func (g *group) watchContacts() {
	var room [4]string
	addresses := room[:0]
	for m := range g.replica.Contacts {
		if m.Address != g.s.cfg.Self.Address {
			addresses = append(addresses, m.Address)
		}
	}
	if !slices.Equal(addresses, g.watching) {
		g.watch(slices.Clone(addresses))
	}
}

func (g *group) watch(addresses []string) {
	for _, address := range addresses {
		g.s.host.peers.watch(address, g)
	}
	for _, address := range g.watching {
		if !slices.Contains(addresses, address) {
			g.s.host.peers.unwatch(address, g)
		}
	}
	g.watching = addresses
}

func (g *group) countWaiting(waiting bool) {
	switch {
	case waiting && !g.waiting:
		g.s.stats.Waiting++
	case !waiting && g.waiting:
		g.s.stats.Waiting--
	}
	g.waiting = waiting
}

func (g *group) resign() {
	lead := g.lead
	g.lead = nil
	g.s.stats.Leaders--
	lead.end()
}

// destroy deletes a replica that is no longer a member.
func (g *group) destroy(proof *wire.Descriptor) {
	g.s.cfg.Log.Debug("replica removed", g.logAttrs()...)
	if st := g.replica.State(); st != nil {
		g.vacate(st.Desc, proof)
		replica.Discard(g.s.host.Batch(), st)
		g.reclaim(st)
	}
	g.dissolve(g.s.host.Batch(), proof)
}

// reclaim has the disk give back the room of data that has been discarded.
// A full disk takes no writes, so no ordinary compaction would ever come to even a small replica.
func (g *group) reclaim(st *wire.PartitionState) {
	if partition.StoredBytes(st) >= reclaimBytes || g.s.host.conditions.DiskFull() {
		g.s.host.reclaim = append(g.s.host.reclaim, partition.Spans(st)...)
	}
}

// dissolve ends the group and deletes its replica, but not its data.
func (g *group) dissolve(w store.Writer, proof *wire.Descriptor) {
	g.replica.Dissolve(w, &wire.Tombstone{NextReplica: g.name.Replica + 1, Proof: proof})
	g.s.collector.watch(g.s.now, g.table)
	g.retire()
}

// reclaimBytes is the least that is worth a compaction of its own.
const reclaimBytes = 16 << 20

// retire takes the group out of the shard, and leaves the disk alone.
func (g *group) retire() {
	g.retired = true
	g.s.footprint.recount(g)
	g.s.host.histories.recount(g)
	g.hold(nil)
	if g.lead != nil {
		g.resign()
	}
	g.watch(nil)
	g.countWaiting(false)
	g.s.runQueue.schedule(g, 0)
	g.s.reports.forget(g)
	g.s.stats.Replicas--
	if g.table.groups[g.name.Partition] == g {
		delete(g.table.groups, g.name.Partition)
	}
}

// route says where the partition is, as far as this replica knows. It returns nil if it knows nothing.
func (g *group) route() *wire.Route {
	desc := g.replica.Descriptor()
	if desc == nil {
		return nil
	}
	leader, term := g.replica.Leader()
	if leader == g.name.Replica && !g.leads() {
		leader = 0
	}
	return &wire.Route{Desc: desc, Leader: leader, Term: term}
}

// applied returns the descriptor of the data that the group has here. It returns nil if there is no data, or no group.
func (g *group) applied() *wire.Descriptor {
	if g == nil {
		return nil
	}
	return g.replica.State().GetDesc()
}

// leads reports whether requests belong here.
func (g *group) leads() bool { return g != nil && g.lead != nil && !g.lead.stranded }

func (g *group) logAttrs() []any {
	return []any{"table", keyspace.Format(g.name.Table), "partition", keyspace.Format(g.name.Partition)}
}

// The methods below make a group its replica's Owner.

func (g *group) Applied(cmd *wire.Command, took bool) {
	if g.lead != nil {
		g.lead.applied(cmd, took)
	}
}

func (g *group) Trimmed(spans []store.Span) {
	if g.s.host.conditions.DiskFull() || g.s.host.Crowded(g.name.Table) { // or else ordinary compactions are soon enough
		g.s.host.reclaim = append(g.s.host.reclaim, spans...)
	}
}

func (g *group) Compare(cmd *wire.Command) { g.s.readings.begin(g, cmd) }

func (g *group) Confirmed(round uint64) {
	if g.lead != nil {
		g.lead.confirmed(round)
	}
}

func (g *group) Lagging(follower uint64) { g.s.snapshots.want(g, follower) }

func (g *group) Divided(cmd *wire.SplitCommand, pieces []*wire.PartitionState) {
	g.hold(new(g.replica.State().Desc.Range()))
	logSplit(g.s.host, cmd)
	children := make([]*group, len(pieces))
	for i, state := range pieces {
		if children[i] = g.s.create(state, g.replica); children[i] == nil {
			replica.Discard(g.s.host.Batch(), state)
		}
	}
	if g.lead != nil && g.lead.admitting {
		g.s.stats.Splits++
		g.s.cfg.Log.Info("split", append(g.logAttrs(), "pieces", len(cmd.Pieces), "reason", cmd.Reason)...)
		g.lead.divided(cmd, children)
	}
	redirectStrays(g.s.server, g.name.Table)
}
