package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/placement"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// maxWaiting bounds what ClusterStatus quotes.
const maxWaiting = 20

// NodesInService counts the nodes, up or down, but for those that are dead and have been replaced.
func (s *Controller) NodesInService() int { return len(s.nodes.byAddress) - s.nodes.replaced }

// NodeAddresses returns a digest of all nodes' addresses, and the addresses too unless that digest is the known one.
func (s *Controller) NodeAddresses(known uint64) (addresses []string, digest uint64) {
	for address := range s.nodes.byAddress {
		digest += xxhash.Sum64String(address)
	}
	if digest == known {
		return nil, digest
	}
	return slices.Sorted(maps.Keys(s.nodes.byAddress)), digest
}

// Lost returns the stores that an operator has declared lost.
func (s *Controller) Lost() []uint64 { return s.nodes.lost }

// ChangeNode carries out an operator's decision about a node. A router can be removed too.
func (s *Controller) ChangeNode(now time.Duration, change *wire.NodeChange) (*wire.NodeStatus, error) {
	if change.Action == wire.NodeChange_REMOVE && s.processes.isRouter(change.Address) {
		s.processes.forget(change.Address) // if it is running, its next report brings it back
		return &wire.NodeStatus{}, nil
	}
	return s.nodes.change(now, change)
}

// DescribeNode returns a node's status, which is empty if it has been removed.
func (s *Controller) DescribeNode(now time.Duration, address string) *wire.NodeStatus {
	if n := s.nodes.byAddress[address]; n != nil {
		return s.nodes.describe(now, n)
	}
	return &wire.NodeStatus{}
}

// ReserveSplit counts a split against the limits of the key that asks for it. A second try changes nothing.
func (s *Controller) ReserveSplit(now time.Duration, at *wire.PartitionBoundary) error {
	return s.allowances.spend(now, at.By, func() error { return s.Limits.ReserveSplit(now, at) })
}

// MovePartition starts a move that an operator asked for.
func (s *Controller) MovePartition(now time.Duration, move *wire.PartitionMove) error {
	t, err := s.tables.named(move.Table)
	if err != nil {
		return err
	}
	for p := range t.all() {
		if p.route.Desc.Id != move.Partition || p.isPlaceholder() {
			continue
		}
		if move.To != "" && s.placement.Destination(p.id()) == move.To {
			return nil
		}
		step, err := s.placement.Force(p.id(), move.From, move.To, now)
		if err != nil {
			return status.Error(codes.FailedPrecondition, err.Error())
		}
		s.takeStep(now, step)
		return nil
	}
	return status.Errorf(codes.NotFound, "table %s has no partition %s", move.Table, keyspace.Format(move.Partition))
}

// MergePartitions takes the next step of a merge that an operator asked for. It must be called until that is done.
func (s *Controller) MergePartitions(now time.Duration, at *wire.PartitionBoundary) error {
	t, err := s.tables.named(at.Table)
	if err != nil {
		return err
	}
	return s.merger.joinAt(now, t, at.Hash)
}

// takeStep asks a leader to begin a step that placement has planned.
func (s *Controller) takeStep(now time.Duration, step placement.Step) {
	t := s.tables.byID[step.Partition.Table]
	p, _ := t.partitions.Get(step.Partition.First)
	desc, to := p.route.Desc, s.nodes.byAddress[step.To].identity()
	from := slices.IndexFunc(desc.Members, func(m *wire.Member) bool { return m.Address == step.From })
	what := "moving a leader"
	then := func(now time.Duration, result *wire.AdminResult) {
		if !succeeded(result) {
			s.placement.Abandon(step.Partition, now)
			return
		}
		s.history.note(wire.Event_MOVE, t.Table.Name, "%s of %s from %s to %s: %s", what, keyspace.Format(desc.Id), step.From, step.To, step.Reason)
	}
	if from < 0 || p.leader() == "" || t.Table.Status == wire.Table_CREATING {
		then(now, nil)
		return
	}
	op := &wire.AdminOp{Table: desc.Table, Hash: desc.First, Generation: desc.Generation}
	if op.Kind = (&wire.AdminOp_TransferToStore{TransferToStore: to.Store}); step.Kind == placement.Move {
		op.Kind, what = &wire.AdminOp_Move{Move: &wire.MoveReplica{FromStore: desc.Members[from].Store, To: to}}, "moving a replica"
		s.partitions.invite(p, to.Address)
		s.directories.refresh(now, t)
	}
	s.cfg.Log.Info(what, "table", t.Table.Name, "partition", keyspace.Format(desc.Id), "from", step.From, "to", step.To, "because", step.Reason)
	s.out.send(p.leader(), op, then)
}

// DescribeCluster returns the cluster's status. It looks at every partition.
func (s *Controller) DescribeCluster(now time.Duration) *wire.ClusterStatus {
	c := &wire.ClusterStatus{
		Ceiling: s.cfg.Ceiling, CanCreateTables: s.nodes.warm(now) && s.placement.CanPlace(),
		Tables: uint32(len(s.tables.byID)), Moves: uint32(s.placement.Moves()), Processes: s.processes.describe(now),
	}
	for _, address := range slices.Sorted(maps.Keys(s.nodes.byAddress)) {
		n := s.nodes.byAddress[address]
		c.Nodes = append(c.Nodes, s.nodes.describe(now, n))
		if n.waiting != "" && n.up(now) && len(c.Waiting) < maxWaiting {
			c.Waiting = append(c.Waiting, n.waiting)
		}
	}
	for _, t := range s.tables.byID {
		c.Indexes += uint32(len(t.Table.Indexes))
	}
	c.Announcements = s.preparations.announcements()
	s.addTrouble(now, c)
	return c
}
