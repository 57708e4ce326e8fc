package controller

import (
	"fmt"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// Report takes a node's report, and returns whether its next one should be full.
func (s *Controller) Report(now time.Duration, report *wire.NodeReport) (wantFull bool) {
	joins := s.nodes.byAddress[report.Node.Address] == nil
	n := s.nodes.heard(now, report)
	s.cells.hear(n, report.Membership)
	if joins {
		s.roll.excuse(n)
	}
	for _, status := range slices.Concat(report.Led, report.Leaderless) {
		if t := s.tableOf(status); t != nil {
			s.confirmations.hear(now, n, t, status)
		}
	}
	n.waiting = s.Losses.tellOfOrphans(report)
	for _, status := range report.Leaderless {
		s.helpLeaderless(now, n, status)
	}
	if s.nodes.warm(now) {
		s.collectTombstones(now, report)
	}
	for _, status := range report.Led {
		if t := s.tableOf(status); t != nil {
			s.Losses.endIfOverruled(now, n, t, status.Route.Desc)
		}
	}
	if report.Full {
		s.Revocations.hear(n, report.Revocations)
		s.Escrow.hear(now, n, report)
		s.roll.hearOfOthers(now, n, report.Nodes)
		s.strays.hearOfDropped(now, n, report.LastDropped)
		s.strays.hear(n, s.reconcile(now, report))
		s.Escrow.callRoll(now)
	}
	return n.wantsFull(now)
}

// Answer takes a command's result, which is nil if the node couldn't be reached.
func (s *Controller) Answer(now time.Duration, c Command, result *wire.AdminResult) {
	if result == nil {
		s.nodes.missed(now, c.Address)
	}
	if result != nil {
		result.Partitions = slices.DeleteFunc(result.Partitions, func(status *wire.PartitionStatus) bool {
			return malformed(status) || status.Route.Desc.Table != c.Op.Table
		})
	}
	for _, status := range result.GetPartitions() {
		if t := s.tableOf(status); t != nil {
			s.observe(now, t, status, false)
		}
	}
	c.then(now, result)
}

// tableOf returns nil if there is no such table, or the status is malformed.
func (s *Controller) tableOf(status *wire.PartitionStatus) *table {
	if malformed(status) {
		return nil
	}
	return s.tables.byID[status.Route.Desc.Table]
}

func (s *Controller) observeReported(now time.Duration, t *table, status *wire.PartitionStatus) {
	if s.tables.holds(t) { // as it may have been while the status was held
		s.observe(now, t, status, true)
	}
}

func (s *Controller) observe(now time.Duration, t *table, status *wire.PartitionStatus, reported bool) {
	t.unseen = false
	seen := s.partitions.observe(now, t, status, reported)
	if seen.current {
		s.catchUp.hear(now, t, status)
	}
	if seen.current {
		s.lifecycle.hear(t, status)
		s.indexes.hear(t)
		s.BackupCuts.hear(t, status)
	}
	if seen.membersChanged {
		s.directories.invalidate(t)
	}
	if seen.split {
		s.merger.consider(t)
	}
	if seen.wantsCredit {
		s.credit.want(t)
	}
}

// reconcile sends a node whatever its list of tables shows that it has missed, and returns the tables that the catalog has never heard of.
func (s *Controller) reconcile(now time.Duration, report *wire.NodeReport) (unknown []uint64) {
	address := report.Node.Address
	for id, version := range report.Directories {
		switch t := s.tables.byID[id]; {
		case s.tables.deleted(id):
			s.nodes.tell(now, address, s.tables.dropOrder(id))
		case t == nil:
			unknown = append(unknown, id)
		default:
			t.unseen = false
			s.catchUp.hearVersion(t, address, report.SettingsVersions[id])
			s.directories.check(now, address, t, version)
		}
	}
	return unknown
}

// collectTombstones shows a node the partitions that have replaced those which it keeps tombstones of.
// Each must be healthy: a member that is away will want the tombstones, to hear of the merge without control.
// One with no ID is no tombstone. It asks what became of a split that 0.2 proposed, and a majority may be waiting for the answer.
// Or it asks whether a table has been deleted, since a lock waits for that table's word.
func (s *Controller) collectTombstones(now time.Duration, report *wire.NodeReport) {
	told := map[*partition]bool{}
	for _, dead := range report.Tombstones {
		if t := s.tables.byID[dead.Table]; t != nil {
			if p, _ := t.partitions.Get(dead.First); (p.healthy || dead.Id == 0) && p.route.Desc.Replaces(dead) && !told[p] {
				told[p] = true
				s.nodes.tell(now, report.Node.Address, collect(p.route.Desc))
			}
		} else if dead.Id == 0 && s.tables.deleted(dead.Table) {
			s.nodes.tell(now, report.Node.Address, s.tables.dropOrder(dead.Table))
		}
	}
}

func collect(newest *wire.Descriptor) *wire.AdminOp {
	return &wire.AdminOp{Table: newest.Table, Hash: newest.First, Kind: &wire.AdminOp_Collect{Collect: newest}}
}

// helpLeaderless sees to a replica that has known no leader for some time.
func (s *Controller) helpLeaderless(now time.Duration, n *node, status *wire.PartitionStatus) {
	id, desc := n.identity(), status.GetRoute().GetDesc()
	if s.tables.deleted(desc.GetTable()) {
		s.nodes.tell(now, id.Address, s.tables.dropOrder(desc.Table))
	}
	t := s.tables.byID[desc.GetTable()]
	if t == nil {
		return
	}
	p, _ := t.partitions.Get(desc.First) // the first piece of a split keeps the ID
	newest := p.route.Desc
	removed := newest.Generation > desc.Generation && newest.MemberOn(id.Store).GetReplica() != desc.MemberOn(id.Store).GetReplica()
	same, heardAll := newest.Id == desc.Id, s.confirmations.heardOthers(now, t, id.Address)
	if same && removed || newest.Replaces(desc) && heardAll {
		s.nodes.tell(now, id.Address, collect(newest))
		return
	}
	waitingFor := status.WaitingFor
	if same && status.NeedsControl && heardAll {
		absent := s.vouch(now, p, id)
		if absent == "" {
			return
		}
		waitingFor = "word from " + absent + ", to which the partition may have moved, and then " + waitingFor
	}
	if !status.Leading && p.leader() == id.Address && status.Route.Term >= p.route.Term && newest.Generation == desc.Generation {
		s.partitions.forgetLeader(p)
	}
	if waitingFor != "" {
		n.waiting = fmt.Sprintf("%s, table %s, partition %s: %s", id.Address, t.Table.Name, keyspace.Format(desc.Id), waitingFor)
	}
}

// vouch tells a recovering replica that the partition has no voters but those in the catalog's descriptor.
// The catalog may trail a move, so its newcomers are asked first. If one is down, vouch only returns its address.
// If one fails to answer or knows better, the replica's next report brings another try.
func (s *Controller) vouch(now time.Duration, p *partition, asker *wire.Identity) (absent string) {
	desc := p.route.Desc
	word := collect(desc)
	word.VouchedTo = asker.Boot
	witnesses := s.nodes.notLost(p.newcomers())
	for _, address := range witnesses {
		if !s.nodes.byAddress[address].up(now) {
			return address
		}
	}
	if len(witnesses) == 0 {
		s.nodes.tell(now, asker.Address, word)
	}
	op, pending := &wire.AdminOp{Table: desc.Table, Hash: desc.First, Kind: &wire.AdminOp_Describe{Describe: &wire.Empty{}}}, len(witnesses)
	for _, address := range witnesses {
		s.out.send(address, op, func(now time.Duration, result *wire.AdminResult) {
			if !succeeded(result) {
				return
			}
			if pending--; pending == 0 && p.route.Desc.Generation == desc.Generation {
				s.nodes.tell(now, asker.Address, word)
			}
		})
	}
	return ""
}
