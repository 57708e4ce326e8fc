package controller

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/placement"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	// silence is how long a node that reports every second may be quiet, and still be up.
	silence = 3 * time.Second
	// resyncEvery bounds the full reports asked of a node that errands keep failing to reach.
	resyncEvery = 5 * time.Second
	// auditEvery, or up to twice that, every node reports in full, so no misunderstanding lasts.
	auditEvery = 5 * time.Minute
	// maxLost bounds the list that every acknowledgement carries. The oldest have long been replaced.
	maxLost = 256
	// maxWaiting bounds what ClusterStatus quotes.
	maxWaiting = 20
)

type node struct {
	record *wire.NodeRecord
	heard  time.Duration // a new controller gives every node the benefit of the doubt
	// It has sent this controller a full report, and then when.
	synced   bool
	syncedAt time.Duration
	// It has missed something, which its next full report will show.
	behind      bool
	unreachable bool // by an errand, since its last report
	stopping    bool
	diskFull    bool
	waiting     string // what one of its replicas waits for
	condition   placement.Condition
}

// These three may be called on a node that isn't known.

func (n *node) identity() *wire.Identity {
	if n == nil {
		return nil
	}
	return n.record.Node
}

func (n *node) up(now time.Duration) bool      { return n != nil && now-n.heard < silence }
func (n *node) answers(now time.Duration) bool { return n.up(now) && !n.unreachable }

// warm reports whether the nodes have had time to tell a new controller how things stand.
func (s *Controller) warm() bool {
	if s.now < silence {
		for _, n := range s.nodes {
			if !n.synced && !s.isLost(n) {
				return false
			}
		}
	}
	return true
}

func (s *Controller) isLost(n *node) bool { return slices.Contains(s.lost, n.identity().GetStore()) }

// assess tells placement what the node is good for.
func (s *Controller) assess(n *node) {
	was, address := n.condition, n.identity().Address
	switch {
	case s.isLost(n) || !n.up(s.now) && (n.record.Draining || s.now-n.heard >= s.cfg.Grace):
		n.condition = placement.Dead
	case !n.up(s.now):
		n.condition = placement.Silent
	case n.record.Draining:
		n.condition = placement.Draining
	case n.stopping || n.diskFull || n.unreachable || !n.synced:
		n.condition = placement.Closed
	default:
		n.condition = placement.Up
	}
	s.placement.SetNode(address, n.record.Zone, n.condition)
	switch {
	case n.condition == was:
	case n.condition == placement.Dead:
		s.cfg.Log.Warn("a node is dead; rebuilding its replicas elsewhere", "node", address)
	case n.condition == placement.Silent:
		s.cfg.Log.Warn("a node has stopped reporting", "node", address)
	case was >= placement.Silent:
		s.cfg.Log.Info("a node is back", "node", address)
	}
}

// tell sends an errand that needs no answer. If it can't be delivered,
// the node's next full report shows what it lacks.
func (s *Controller) tell(address string, op *wire.AdminOp) {
	if n := s.nodes[address]; n.up(s.now) {
		s.send(address, op, func(result *wire.AdminResult) { n.behind = n.behind || !succeeded(result) })
	}
}

// Report takes a node's report, and returns whether its next one should be full.
func (s *Controller) Report(now time.Duration, report *wire.NodeReport) (wantFull bool) {
	s.now = now
	n := s.greet(report)
	for _, status := range report.Led {
		s.observe(status, true)
	}
	n.waiting = ""
	for _, status := range report.Leaderless {
		s.observe(status, true)
		s.tendLeaderless(n, status)
	}
	if report.Full {
		n.synced, n.syncedAt, n.behind = true, now, false
		s.reconcile(n, report)
	}
	s.assess(n)
	s.placement.SetQueueing(report.Node.Address, time.Duration(report.QueueingNs))
	age := now - n.syncedAt
	return !n.synced || n.behind && age >= resyncEvery || age >= auditEvery+time.Duration(report.Node.Store%uint64(auditEvery))
}

// NodesInService counts the nodes, up or down, but for those that are dead and have been replaced.
func (s *Controller) NodesInService() int { return len(s.nodes) - s.replaced }

// Lost returns the stores that an operator has declared lost.
func (s *Controller) Lost() []uint64 { return s.lost }

func (s *Controller) greet(report *wire.NodeReport) *node {
	address := report.Node.Address
	n := s.nodes[address]
	if n == nil {
		n = &node{record: &wire.NodeRecord{}}
		s.nodes[address] = n
		s.cfg.Log.Info("a node has joined", "node", address, "zone", report.Zone)
	}
	if !n.record.Node.EqualVT(report.Node) || n.record.Zone != report.Zone {
		n.record.Node, n.record.Zone, n.synced = report.Node, report.Zone, false
		s.dirty[nodePrefix+address] = n.record
	}
	if s.isLost(n) {
		s.cfg.Log.Warn("a node that was declared lost has returned", "node", address)
		s.setLost(slices.DeleteFunc(slices.Clone(s.lost), func(store uint64) bool { return store == report.Node.Store }))
	}
	n.synced = n.synced && n.up(s.now)
	n.heard, n.unreachable, n.stopping, n.diskFull = s.now, false, report.Stopping, report.DiskFull
	return n
}

// reconcile sends a node whatever its list of tables shows that it has missed.
func (s *Controller) reconcile(n *node, report *wire.NodeReport) {
	address, unknown := n.identity().Address, 0
	for id, version := range report.Directories {
		switch _, deleted := s.tombstones[id]; {
		case deleted:
			s.drop(address, id)
		case s.tables[id] == nil:
			unknown++
		case version < s.tables[id].Directory.Version:
			s.sendDirectory(address, s.tables[id])
		case version > s.tables[id].Directory.Version: // the catalog was rolled back
			s.publishDirectory(s.tables[id], version+1)
		}
	}
	if unknown > 0 {
		s.cfg.Log.Warn("a node holds tables that the catalog has never heard of; leaving them alone", "node", address, "tables", unknown)
	}
}

// tendLeaderless sees to a replica that has known no leader for some time.
func (s *Controller) tendLeaderless(n *node, status *wire.PartitionStatus) {
	id, desc := n.identity(), status.GetRoute().GetDesc()
	if _, deleted := s.tombstones[desc.GetTable()]; deleted {
		s.drop(id.Address, desc.Table)
	}
	t := s.tables[desc.GetTable()]
	if t == nil {
		return
	}
	p, _ := t.partitions.Get(desc.First) // the first piece of a split keeps the ID
	newest := p.route.Desc
	removed := newest.Generation > desc.Generation && newest.MemberOn(id.Store).GetReplica() != desc.MemberOn(id.Store).GetReplica()
	// A replica takes control's word that nothing newer is known, so the other nodes must have had their say.
	if newest.Id == desc.Id && (removed || status.NeedsControl && s.warm()) {
		s.tell(id.Address, &wire.AdminOp{Table: desc.Table, Hash: desc.First, Kind: &wire.AdminOp_Collect{Collect: newest}})
		return
	}
	if !status.Leading && p.leader() == id.Address && status.Route.Term >= p.route.Term && newest.Generation == desc.Generation {
		s.orphan(p)
	}
	if status.WaitingFor != "" {
		n.waiting = fmt.Sprintf("%s, table %s, partition %s: %s", id.Address, t.Table.Name, keyspace.Format(desc.Id), status.WaitingFor)
	}
}

func (s *Controller) setLost(stores []uint64) {
	s.lost = stores[max(0, len(stores)-maxLost):]
	s.dirty[lostKey] = &wire.LostStores{Stores: s.lost}
}

// ChangeNode carries out an operator's decision about a node.
func (s *Controller) ChangeNode(now time.Duration, change *wire.NodeChange) (*wire.NodeStatus, error) {
	s.now = now
	n, key := s.nodes[change.Address], nodePrefix+change.Address
	if n == nil {
		return nil, status.Errorf(codes.NotFound, "no node advertises the address %q", change.Address)
	}
	gone := change.Action == wire.NodeChange_REMOVE || change.Action == wire.NodeChange_DECLARE_LOST
	if gone && n.up(now) && !s.isLost(n) {
		return nil, status.Errorf(codes.FailedPrecondition, "%s may still be running: stop it, and wait %v", change.Address, silence)
	}
	switch change.Action {
	case wire.NodeChange_DRAIN, wire.NodeChange_UNDRAIN:
		n.record.Draining, s.dirty[key] = change.Action == wire.NodeChange_DRAIN, n.record
	case wire.NodeChange_DECLARE_LOST:
		if !s.isLost(n) {
			s.setLost(append(slices.Clone(s.lost), n.identity().Store))
		}
	case wire.NodeChange_REMOVE:
		last := s.describeNode(n)
		if !s.placement.RemoveNode(change.Address) {
			return nil, status.Errorf(codes.FailedPrecondition, "%s still holds %d replicas: drain it first", change.Address, last.Replicas)
		}
		delete(s.nodes, change.Address)
		s.dirty[key] = nil
		return last, nil
	default:
		return nil, invalid("unknown action %d", change.Action)
	}
	s.assess(n)
	return s.describeNode(n), nil
}

// MovePartition starts a move that an operator asked for.
func (s *Controller) MovePartition(now time.Duration, move *wire.PartitionMove) error {
	s.now = now
	t, err := s.named(move.Table)
	if err != nil {
		return err
	}
	for p := range t.all() {
		if p.route.Desc.Id != move.Partition || p.standsIn() {
			continue
		}
		if move.To != "" && s.placement.Destination(p.id()) == move.To {
			return nil
		}
		step, err := s.placement.Force(p.id(), move.From, move.To, now)
		if err != nil {
			return status.Error(codes.FailedPrecondition, err.Error())
		}
		s.takeStep(step)
		return nil
	}
	return status.Errorf(codes.NotFound, "table %s has no partition %s", move.Table, keyspace.Format(move.Partition))
}

func (s *Controller) describeNode(n *node) *wire.NodeStatus {
	u := s.placement.Usage(n.identity().Address)
	return &wire.NodeStatus{
		Node: n.identity(), Zone: n.record.Zone, Up: n.up(s.now) && n.synced, Draining: n.record.Draining, Lost: s.isLost(n),
		DiskFull: n.diskFull, Replicas: uint32(u.Replicas), Leaders: uint32(u.Leaders), Peers: uint32(u.Peers),
		Bytes: u.Bytes, Load: float32(u.Load), SilentMs: uint64((s.now - n.heard).Milliseconds()),
	}
}

// DescribeCluster returns the cluster's status. It looks at every partition.
func (s *Controller) DescribeCluster(now time.Duration) *wire.ClusterStatus {
	s.now = now
	c := &wire.ClusterStatus{
		Ceiling: s.cfg.Ceiling, CanCreateTables: s.warm() && s.placement.CanPlace(),
		Tables: uint32(len(s.tables)), Moves: uint32(s.placement.Moves()),
	}
	for _, address := range slices.Sorted(maps.Keys(s.nodes)) {
		n := s.nodes[address]
		c.Nodes = append(c.Nodes, s.describeNode(n))
		if n.waiting != "" && n.up(now) && len(c.Waiting) < maxWaiting {
			c.Waiting = append(c.Waiting, n.waiting)
		}
	}
	for _, t := range s.tables {
		for p := range t.all() {
			led := s.nodes[p.leader()].up(now)
			if c.Partitions++; !led {
				c.LeaderlessPartitions++
			}
			if !led || !p.healthy || slices.ContainsFunc(p.route.Desc.Members, s.emptied) {
				c.UnhealthyPartitions++
			}
		}
	}
	return c
}

// emptied reports whether a voter's node has come back as another store. Control may hear of that before it hears from the leader.
func (s *Controller) emptied(m *wire.Member) bool {
	id := s.nodes[m.Address].identity()
	return m.Votes() && id != nil && id.Store != m.Store
}
