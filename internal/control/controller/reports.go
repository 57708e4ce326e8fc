package controller

import (
	"fmt"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// Report takes a node's report, and returns whether its next one should be full.
func (s *Controller) Report(now time.Duration, report *wire.NodeReport) (wantFull bool) {
	n := s.nodes.heard(now, report)
	for _, status := range report.Led {
		s.observe(status, true)
	}
	n.waiting = ""
	for _, status := range report.Leaderless {
		s.observe(status, true)
		s.helpLeaderless(now, n, status)
	}
	if report.Full {
		s.reconcile(now, report)
	}
	return n.wantsFull(now)
}

// Answer takes a command's result, which is nil if the node couldn't be reached.
func (s *Controller) Answer(now time.Duration, c Command, result *wire.AdminResult) {
	if result == nil {
		s.nodes.missed(now, c.Address)
	}
	for _, status := range result.GetPartitions() {
		s.observe(status, false)
	}
	c.then(now, result)
}

func (s *Controller) observe(status *wire.PartitionStatus, reported bool) {
	t := s.tables.byID[status.GetRoute().GetDesc().GetTable()]
	if t == nil {
		return
	}
	seen := s.partitions.observe(t, status, reported)
	if seen.current && t.Table.Status != wire.Table_ACTIVE {
		s.lifecycle.wake(t)
	}
	if seen.membersChanged {
		s.directories.invalidate(t)
	}
	if seen.wantsCredit {
		s.credit.want(t)
	}
}

// reconcile sends a node whatever its list of tables shows that it has missed.
func (s *Controller) reconcile(now time.Duration, report *wire.NodeReport) {
	address, unknown := report.Node.Address, 0
	for id, version := range report.Directories {
		switch t := s.tables.byID[id]; {
		case s.tables.deleted(id):
			s.nodes.tell(now, address, dropTable(id))
		case t == nil:
			unknown++
		default:
			s.directories.check(now, address, t, version)
		}
	}
	if unknown > 0 {
		s.cfg.Log.Warn("a node holds tables that the catalog has never heard of; leaving them alone", "node", address, "tables", unknown)
	}
}

// helpLeaderless sees to a replica that has known no leader for some time.
func (s *Controller) helpLeaderless(now time.Duration, n *node, status *wire.PartitionStatus) {
	id, desc := n.identity(), status.GetRoute().GetDesc()
	if s.tables.deleted(desc.GetTable()) {
		s.nodes.tell(now, id.Address, dropTable(desc.Table))
	}
	t := s.tables.byID[desc.GetTable()]
	if t == nil {
		return
	}
	p, _ := t.partitions.Get(desc.First) // the first piece of a split keeps the ID
	newest := p.route.Desc
	removed := newest.Generation > desc.Generation && newest.MemberOn(id.Store).GetReplica() != desc.MemberOn(id.Store).GetReplica()
	// A replica takes control's word that nothing newer is known, so the other nodes must have had their say.
	if newest.Id == desc.Id && (removed || status.NeedsControl && s.nodes.warm(now)) {
		s.nodes.tell(now, id.Address, &wire.AdminOp{Table: desc.Table, Hash: desc.First, Kind: &wire.AdminOp_Collect{Collect: newest}})
		return
	}
	if !status.Leading && p.leader() == id.Address && status.Route.Term >= p.route.Term && newest.Generation == desc.Generation {
		s.partitions.forgetLeader(p)
	}
	if status.WaitingFor != "" {
		n.waiting = fmt.Sprintf("%s, table %s, partition %s: %s", id.Address, t.Table.Name, keyspace.Format(desc.Id), status.WaitingFor)
	}
}
