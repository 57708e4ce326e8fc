package shard

import (
	"errors"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
)

var errNotApplied = errors.New("the change may not have applied: the partition or its leader changed meanwhile")

// An adminCall is an operation and the way to answer it.
type adminCall struct {
	op   *wire.AdminOp
	done func(*wire.AdminResult)
}

// Admin carries out an operation for control or a router. It calls done once, now or from a later call.
func (s *Shard) Admin(now time.Duration, op *wire.AdminOp, done func(*wire.AdminResult)) {
	s.now = now
	c := adminCall{op, done}
	switch kind := op.Kind.(type) {
	case *wire.AdminOp_Create:
		s.createReplica(kind.Create)
		s.host.afterSync(func() { s.conclude(c, nil) })
	case *wire.AdminOp_SetDirectory:
		s.setDirectory(op.Table, kind.SetDirectory)
		s.host.afterSync(func() { done(&wire.AdminResult{Status: wire.AdminResult_OK}) })
	case *wire.AdminOp_DropTable:
		s.dropTable(op.Table)
		s.host.afterSync(func() { s.conclude(c, nil) })
	case *wire.AdminOp_Collect:
		if g := s.group(op.Table, kind.Collect.Id); g != nil {
			g.replica.Vouch(now, kind.Collect)
			s.agenda.add(g)
		}
		done(&wire.AdminResult{Status: wire.AdminResult_OK})
	case *wire.AdminOp_Describe:
		s.conclude(c, nil)
	case *wire.AdminOp_DescribeTable:
		done(&wire.AdminResult{Status: wire.AdminResult_OK, Partitions: s.describeTable(op.Table)})
	case *wire.AdminOp_DescribeHeat:
		done(&wire.AdminResult{Status: wire.AdminResult_OK, Heat: s.describeHeat(op.Table, kind.DescribeHeat)})
	default:
		s.adminLeader(c)
	}
}

func (s *Shard) createReplica(create *wire.CreateReplica) {
	desc := create.Desc
	if s.dropped(desc.Table) {
		return
	}
	s.setDirectory(desc.Table, create.Directory)
	// If the order is late, the partition may have split already and its pieces be here. A snapshot will come.
	if !s.table(desc.Table).overlaps(desc) {
		s.create(&wire.PartitionState{Desc: desc, Settings: create.Settings}, nil)
	}
}

func (s *Shard) describeTable(id uint64) (led []*wire.PartitionStatus) {
	if t := s.tables[id]; t != nil {
		for _, g := range t.ranges.Overlapping(keyspace.All) {
			if g.leads() {
				led = append(led, g.status())
			}
		}
	}
	return led
}

// adminLeader carries out an operation that only a partition's leader can.
func (s *Shard) adminLeader(c adminCall) {
	g := s.holder(c.op.Table, c.op.Hash)
	if !g.leads() || c.op.Generation != 0 && c.op.Generation != g.replica.State().Desc.Generation {
		c.done(&wire.AdminResult{Status: wire.AdminResult_MISADDRESSED, Partitions: s.describe(c.op)})
		return
	}
	s.agenda.add(g)
	desc := g.replica.State().Desc
	switch kind := c.op.Kind.(type) {
	case *wire.AdminOp_Configure:
		if g.replica.State().Settings.Version >= kind.Configure.Version {
			s.conclude(c, nil)
		} else {
			s.log(g, c, &wire.Command{Kind: &wire.Command_Settings{Settings: kind.Configure}})
		}
	case *wire.AdminOp_SetSplitCredit:
		credit := &wire.CreditCommand{Generation: desc.Generation, SplitCredit: kind.SetSplitCredit}
		s.log(g, c, &wire.Command{Kind: &wire.Command_Credit{Credit: credit}})
	case *wire.AdminOp_Split:
		if c.op.Hash == desc.First {
			s.conclude(c, nil)
		} else if err := g.lead.split(split.At(desc, c.op.Hash), s.concluder(c)); err != nil {
			s.conclude(c, err)
		}
	case *wire.AdminOp_Move:
		s.conclude(c, g.replica.Move(s.now, kind.Move.FromStore, kind.Move.To))
	case *wire.AdminOp_TransferToStore:
		s.conclude(c, g.transfer(kind.TransferToStore))
	default:
		s.conclude(c, errors.New("unknown operation"))
	}
}

func (g *group) transfer(toStore uint64) error {
	to := g.replica.State().Desc.MemberOn(toStore)
	if to == nil || to.Replica != g.name.Replica && !g.replica.Transfer(g.s.now, to.Replica) {
		return errors.New("that store has no voter that is up and caught up")
	}
	return nil
}

func (s *Shard) log(g *group, c adminCall, cmd *wire.Command) {
	if !g.lead.command(cmd, s.concluder(c)) {
		s.conclude(c, errNotApplied)
	}
}

func (s *Shard) concluder(c adminCall) func(took bool) {
	return func(took bool) {
		if took {
			s.conclude(c, nil)
		} else {
			s.conclude(c, errNotApplied)
		}
	}
}

func (s *Shard) conclude(c adminCall, err error) {
	result := &wire.AdminResult{Status: wire.AdminResult_OK, Partitions: s.describe(c.op)}
	if err != nil {
		result.Status, result.Error = wire.AdminResult_FAILED, err.Error()
	}
	c.done(result)
}

// describe returns what is known here of the partition that the operation is addressed to,
// and after a split, of the one before it too.
func (s *Shard) describe(op *wire.AdminOp) (known []*wire.PartitionStatus) {
	hash := op.Hash
	if create := op.GetCreate(); create != nil {
		hash = create.Desc.First
	}
	g := s.holder(op.Table, hash)
	if before := s.holder(op.Table, hash-1); op.GetSplit() != nil && hash > 0 && before != nil && before != g {
		known = append(known, before.status())
	}
	if g != nil {
		known = append(known, g.status())
	}
	return known
}
