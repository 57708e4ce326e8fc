package controller

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/placement"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// maxWaiting bounds what ClusterStatus quotes.
const maxWaiting = 20

// NodesInService counts the nodes, up or down, but for those that have been declared lost, or are dead and have been replaced.
// No declaration takes it below three, or one wrong clock could decide the date.
func (s *Controller) NodesInService() int {
	listed := len(s.nodes.byAddress) - s.nodes.replaced
	return max(listed-s.nodes.unreplaced, min(listed, 3))
}

// NodeAddresses returns a digest of all nodes' addresses, and the addresses too unless that digest is the known one.
func (s *Controller) NodeAddresses(known uint64) (addresses []string, digest uint64) {
	if digest = s.nodes.digest; digest == known {
		return nil, digest
	}
	return slices.Sorted(maps.Keys(s.nodes.byAddress)), digest
}

// NodeListFor returns the list of all nodes, with the reporter's cell, if it has another. It must first have told its own, which may be longer.
// There is none before the cluster is founded, since a list shows that its node has a past.
func (s *Controller) NodeListFor(report *wire.NodeReport) *wire.NodeList {
	n, known := s.nodes.byAddress[report.Node.Address], report.NodesDigest
	if !n.record.Membership.EqualVT(report.Membership) {
		known = 0
	}
	if addresses, digest := s.NodeAddresses(known); addresses != nil && n.synced && s.Escrow.past == founded {
		return &wire.NodeList{Addresses: addresses, Digest: digest, Membership: n.record.Membership}
	}
	return nil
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
func (s *Controller) ReserveSplit(now time.Duration, origin *wire.Origin, at *wire.PartitionBoundary) error {
	if err := s.Escrow.CheckCaughtUp(); err != nil {
		return err
	}
	_, err := attempt(s, now, origin, func() error { return s.Limits.ReserveSplit(now, at) })
	return err
}

// RejectSplit is for a split of a table that its router hasn't found. Splits need no control, so a late copy
// must be refused by the next table of that name. If there is one by now, nothing is decided and the error is nil.
func (s *Controller) RejectSplit(now time.Duration, origin *wire.Origin, split *wire.SplitCall) error {
	switch t, err := s.tables.named(split.Table); {
	case status.Code(err) == codes.Unavailable:
		return err
	case err == nil && t.takesRequests():
		return nil
	case err == nil && !t.current():
		return t.checkCurrent()
	}
	_, err := Once(s, now, origin, func() (any, error) {
		s.earlier.add(now, split.Table, &wire.RecentWrites{Fingerprints: []uint64{split.Fingerprint}, LatestSignedMs: origin.SignedMs})
		return nil, errNoTable(split.Table)
	}, func(*wire.Decision) (any, error) { return nil, nil })
	return err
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

// A Merge is an operator's call that has been accepted. It is tied to the partition that then started at its hash, and
// is done once that is gone. So any attempt may carry it on, however late, and none can undo a later split.
type Merge struct {
	table, hash uint64
	right       uint64 // the partition's ID; zero if none started there
}

// MergeDecided returns the merge that an earlier attempt has had accepted.
func MergeDecided(first *wire.Decision, at *wire.PartitionBoundary) Merge {
	right, _ := keyspace.Parse(first.Made) // an earlier release recorded none, and only once the merge was done
	return Merge{table: first.Table, hash: at.Hash, right: right}
}

// AcceptMerge decides a merge by the map, which must just have heard the leader of the hash. It changes nothing.
func (s *Controller) AcceptMerge(at *wire.PartitionBoundary) (Merge, error) {
	t, err := s.tables.named(at.Table)
	if err != nil {
		return Merge{}, err
	}
	merge := Merge{table: t.Table.Id, hash: at.Hash}
	if p, _ := t.partitions.Get(at.Hash); p.route.Desc.First == at.Hash {
		merge.right = p.route.Desc.Id
		err = t.checkMerge(at.Hash)
	}
	return merge, err
}

// StepMerge takes the next step of a merge, unless it is done. An earlier step may yet complete it, so no error is a rejection.
func (s *Controller) StepMerge(now time.Duration, merge Merge) (done bool, _ error) {
	t := s.tables.byID[merge.table]
	if t == nil || merge.right == 0 {
		return true, nil
	}
	right, _ := t.partitions.Get(merge.hash)
	if right.route.Desc.Id != merge.right {
		return true, nil
	}
	if err := t.checkMerge(merge.hash); err != nil {
		return false, status.Errorf(codes.Unknown, "the merge was begun, and can't go on: %s", status.Convert(err).Message())
	}
	left, _ := t.partitions.Get(merge.hash - 1)
	s.merger.join(now, left, right, "an operator asked for a merge at "+keyspace.Format(merge.hash))
	return false, nil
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

// DescribeCluster returns the cluster's status. It looks at every table at once, where a Census can do so in parts.
func (s *Controller) DescribeCluster(now time.Duration) *wire.ClusterStatus {
	return NewCensus(s).Status(now)
}

// describeMembers returns what a status says besides its census.
func (s *Controller) describeMembers(now time.Duration) *wire.ClusterStatus {
	doubts := append(s.strays.waiting(), s.Escrow.waiting(now)...)
	c := &wire.ClusterStatus{
		PartitionsAstray: uint32(s.placement.Astray()),
		Ceiling:          s.cfg.Ceiling, CanCreateTables: s.nodes.warm(now) && s.roll.knowsAllTables() && s.placement.CanPlace(), Waiting: doubts, InDoubt: len(doubts) > 0,
		Lagging: s.tables.lagging(), Moves: uint32(s.placement.Moves()), Processes: s.processes.describe(now),
	}
	for _, address := range slices.Sorted(maps.Keys(s.nodes.byAddress)) {
		n := s.nodes.byAddress[address]
		c.Nodes = append(c.Nodes, s.nodes.describe(now, n))
		if n.waiting != "" && n.up(now) && len(c.Waiting) < maxWaiting {
			c.Waiting = append(c.Waiting, n.waiting)
		}
	}
	if s.placement.OutOfRoom() {
		c.Waiting = append(c.Waiting, "replicas must leave their nodes, and would fill every other disk past 80%: add nodes, or delete data")
	}
	c.JustElected = now < silence && (!s.nodes.warm(now) || slices.ContainsFunc(c.Processes, func(p *wire.Process) bool { return !p.Up }))
	c.Announcements = s.preparations.announcements()
	return c
}
