package shard

import (
	"errors"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
)

// salvage gives new fellow voters to the replicas that have a lost partition's hashes. There are several if they have missed a merge.
func salvage(s *Shard, op *wire.AdminOp) error {
	order := op.GetSalvage()
	if !order.Voters[0].EqualVT(s.cfg.Self) {
		return errors.New("its last replica's node has restarted meanwhile")
	}
	var groups []*group
	for hash := op.Hash; ; {
		g := s.tables.holder(op.Table, hash)
		if g == nil {
			return errors.New("its last replica has no data for hash " + keyspace.Format(hash) + ": restore a backup")
		}
		leader, _ := g.replica.Leader()
		switch desc := g.applied(); {
		case desc.Generation >= order.Generation: // the order has been carried out
		case g.replica.Descriptor().Generation > op.Generation || g.leads() || leader != 0 && leader != g.name.Replica:
			return errors.New("its last replica knows of a leader, or of later members: try again")
		case desc.First < order.LostFirst || desc.Last > order.LostLast:
			return errors.New("its last replica has missed a split, and another piece is elsewhere: restore a backup")
		default:
			groups = append(groups, g)
		}
		if g.applied().Last >= order.Last {
			break
		}
		hash = g.applied().Last + 1
	}
	for _, old := range groups {
		s.cfg.Log.Warn("an operator has salvaged a partition from its last replica", old.logAttrs()...)
		old.retire()
		s.add(old.name, func(g *group) *replica.Replica { return replica.Salvage(s.now, old.replica, g, order) })
	}
	return nil
}
