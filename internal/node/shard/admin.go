package shard

import (
	"errors"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/split"
	"heatsink/internal/node/merge"
	"heatsink/internal/rpc/wire"
)

var errNotApplied = errors.New("the change may not have applied: the partition or its leader changed meanwhile")

// An adminCall is an operation and the way to answer it.
type adminCall struct {
	tables *tableSet
	op     *wire.AdminOp
	done   func(*wire.AdminResult)
}

// Admin carries out an operation for control or a router. It calls done once, now or from a later call.
func (s *Shard) Admin(now time.Duration, op *wire.AdminOp, done func(*wire.AdminResult)) {
	s.now = now
	c := adminCall{s.tables, op, done}
	switch kind := op.Kind.(type) {
	case *wire.AdminOp_Create:
		s.createReplica(kind.Create)
		s.host.afterSync(func() { c.conclude(nil) })
	case *wire.AdminOp_SetDirectory:
		s.tables.setDirectory(op.Table, kind.SetDirectory)
		s.host.afterSync(func() { done(&wire.AdminResult{Status: wire.AdminResult_OK}) })
	case *wire.AdminOp_DropTable:
		s.tables.drop(now, op.Table, op.OutcomesLost)
		s.host.afterSync(func() { c.conclude(nil) })
	case *wire.AdminOp_Collect:
		s.collect(kind.Collect, op.VouchedTo == s.cfg.Self.Boot)
		done(&wire.AdminResult{Status: wire.AdminResult_OK})
	case *wire.AdminOp_Salvage:
		err := salvage(s, op)
		s.host.afterSync(func() { c.conclude(err) })
	case *wire.AdminOp_DescribeLog:
		done(&wire.AdminResult{Status: wire.AdminResult_OK, Log: heldLog(s.tables.holder(op.Table, op.Hash))})
	case *wire.AdminOp_Recall:
		done(s.tables.recall(op.Table, kind.Recall.KnownVersion))
	case *wire.AdminOp_Describe:
		c.conclude(nil)
	case *wire.AdminOp_DescribeTable:
		done(&wire.AdminResult{Status: wire.AdminResult_OK, Partitions: describeTable(s.tables, op.Table)})
	case *wire.AdminOp_ListWrites:
		s.server.listWrites(c, kind.ListWrites)
	case *wire.AdminOp_DescribeHeat:
		done(&wire.AdminResult{Status: wire.AdminResult_OK, Heat: s.describeHeat(op.Table, kind.DescribeHeat)})
	default:
		c.onLeader(now)
	}
}

func (s *Shard) createReplica(create *wire.CreateReplica) {
	desc := create.Desc
	if s.tables.dropped(desc.Table) {
		return
	}
	s.tables.setDirectory(desc.Table, create.Directory)
	// If the order is late, the partition may have split already and its pieces be here. A snapshot will come.
	if t := s.tables.open(desc.Table); t.othersIn(desc) == nil && !t.reserved(desc.Range(), nil) {
		s.create(&wire.PartitionState{Desc: desc, Settings: create.Settings}, nil)
	}
}

// collect takes control's descriptor, for its own replica and for any that it has replaced.
func (s *Shard) collect(newest *wire.Descriptor, vouched bool) {
	t := s.tables.byID[newest.Table]
	if t == nil {
		return
	}
	s.hearOf(newest)
	s.collector.collect(newest)
	for _, g := range t.sorted() {
		if g.name.Partition == newest.Id {
			g.replica.HearControl(s.now, newest, vouched)
		} else if proof := merge.EndedBy(g.replica.Descriptor(), newest); proof != nil {
			g.replica.Prove(proof)
		} else {
			continue
		}
		s.runQueue.add(g)
	}
}

func describeTable(tables *tableSet, id uint64) (led []*wire.PartitionStatus) {
	if t := tables.byID[id]; t != nil {
		for _, g := range t.ranges.Overlapping(keyspace.All) {
			if g.leads() {
				led = append(led, g.status())
			}
		}
	}
	return led
}

// recall tells control all that the node has of a table.
func (ts *tableSet) recall(id, knownVersion uint64) *wire.AdminResult {
	result := &wire.AdminResult{Status: wire.AdminResult_OK, TableDropped: ts.dropped(id)}
	if t := ts.byID[id]; t != nil {
		result.Directory = t.directory
		for _, g := range t.ranges.Overlapping(keyspace.All) {
			result.Partitions = append(result.Partitions, g.status())
			if settings := g.replica.State().Settings; settings.Version > knownVersion {
				result.Settings, knownVersion = settings, settings.Version
			}
		}
	}
	return result
}

// onLeader carries out an operation that only a partition's leader can.
func (c adminCall) onLeader(now time.Duration) {
	g := c.tables.holder(c.op.Table, c.op.Hash)
	if !g.leads() || c.op.Generation != 0 && c.op.Generation != g.replica.State().Desc.Generation {
		c.done(&wire.AdminResult{Status: wire.AdminResult_MISADDRESSED, Partitions: c.describe(), TableDropped: c.tables.dropped(c.op.Table)})
		return
	}
	g.s.runQueue.add(g)
	desc := g.replica.State().Desc
	switch kind := c.op.Kind.(type) {
	case *wire.AdminOp_Configure:
		if g.replica.State().Settings.Version >= kind.Configure.Version {
			c.conclude(nil)
		} else {
			c.configure(g, kind.Configure)
		}
	case *wire.AdminOp_SetSplitCredit:
		credit := &wire.CreditCommand{Generation: desc.Generation, SplitCredit: kind.SetSplitCredit}
		c.log(g, &wire.Command{Kind: &wire.Command_Credit{Credit: credit}})
	case *wire.AdminOp_ReleaseCut:
		c.log(g, cutCommand(kind.ReleaseCut.At(wire.Cut_RELEASED)))
	case *wire.AdminOp_Split:
		if c.op.Hash == desc.First {
			c.conclude(nil)
		} else if err := g.lead.split(split.At(desc, c.op.Hash), c.logged); err != nil {
			c.conclude(err)
		}
	case *wire.AdminOp_Merge:
		c.conclude(g.merger.begin(kind.Merge))
	case *wire.AdminOp_Move:
		c.conclude(g.replica.AsLeader().Move(kind.Move.FromStore, kind.Move.To))
	case *wire.AdminOp_TransferToStore:
		c.conclude(g.transfer(kind.TransferToStore))
	default:
		c.conclude(errors.New("unknown operation"))
	}
}

func (g *group) transfer(toStore uint64) error {
	to := g.replica.State().Desc.MemberOn(toStore)
	if to != nil && to.Replica != g.name.Replica && g.replica.AsLeader().Rebuilding() {
		return errors.New("the leader is rebuilding a replica, and another would have to start again")
	}
	if to != nil && to.Replica != g.name.Replica {
		g.lead.settle()
	}
	if to == nil || to.Replica != g.name.Replica && !g.replica.AsLeader().Transfer(g.s.now, to.Replica) {
		return errors.New("that store has no voter that is up and caught up")
	}
	return nil
}

func (c adminCall) log(g *group, cmd *wire.Command) {
	if !g.lead.command(cmd, c.logged) {
		c.conclude(errNotApplied)
	}
}

// logged ends a call whose command has been applied, or never will be.
func (c adminCall) logged(took bool) {
	if took {
		c.conclude(nil)
	} else {
		c.conclude(errNotApplied)
	}
}

func (c adminCall) conclude(err error) {
	result := &wire.AdminResult{Status: wire.AdminResult_OK, Partitions: c.describe()}
	if err != nil {
		result.Status, result.Error = wire.AdminResult_FAILED, err.Error()
	}
	c.done(result)
}

// describe returns what is known here of the partition that the operation is addressed to,
// and after a split, of the one before it too.
func (c adminCall) describe() (known []*wire.PartitionStatus) {
	op := c.op
	hash := op.Hash
	if create := op.GetCreate(); create != nil {
		hash = create.Desc.First
	}
	g := c.tables.holder(op.Table, hash)
	if before := c.tables.holder(op.Table, hash-1); op.GetSplit() != nil && hash > 0 && before != nil && before != g {
		known = append(known, before.status())
	}
	if g != nil {
		known = append(known, g.status())
	}
	return known
}
