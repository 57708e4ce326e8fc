package shard

import (
	"cmp"
	"errors"
	"slices"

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
	keepTo := map[*group]uint64{}
	for hash := op.Hash; ; {
		g := s.tables.holder(op.Table, hash)
		if g == nil {
			return errors.New("nothing is left of it, since its last replica has no data for hash " + keyspace.Format(hash) + ": restore a backup")
		}
		leader, _ := g.replica.Leader()
		switch desc := g.applied(); {
		case desc.Generation >= order.Generation: // the order has been carried out
		case g.replica.Descriptor().Generation > op.Generation || g.leads() || leader != 0 && leader != g.name.Replica:
			return errors.New("its last replica knows of a leader, or of later members: try again")
		case !allLost(desc, order) && neededNearby(desc, order):
			return errors.New("its last replica has missed a split, and another piece may still need it: bring that piece's nodes back, or declare them lost")
		default:
			var err error
			if keepTo[g], err = replica.KeepTo(g.replica, order); err != nil {
				return err
			}
			groups = append(groups, g)
		}
		if g.applied().Last >= order.Last {
			break
		}
		hash = g.applied().Last + 1
	}
	for _, old := range groups {
		s.cfg.Log.Warn("an operator has salvaged a partition from its last replica", old.logAttrs()...)
		if !allLost(old.applied(), order) {
			salvagePieces(old, order, keepTo[old], lostPieces(old.applied(), op))
			continue
		}
		old.retire()
		s.add(old.name, func(g *group) *replica.Replica { return replica.Salvage(s.now, old.replica, g, order, keepTo[old]) })
	}
	return nil
}

// ReviewLog lists what a replica has logged and not applied. It returns nil if the shard has no data for the hash.
func (s *Shard) ReviewLog(q *wire.LogQuestion) (*wire.LogPage, error) {
	g := s.tables.holder(q.Lost.GetTable(), q.Hash)
	if g == nil {
		return nil, nil
	}
	return replica.Review(g.replica, q)
}

// heldLog accepts nil.
func heldLog(g *group) *wire.HeldLog {
	if g == nil {
		return nil
	}
	return replica.Held(g.replica)
}

func allLost(held *wire.Descriptor, order *wire.Salvage) bool {
	return order.LostFirst <= held.First && held.Last <= order.LostLast
}

// neededNearby reports whether some of the hashes can be neither salvaged nor given up.
func neededNearby(held *wire.Descriptor, order *wire.Salvage) bool {
	return slices.ContainsFunc(order.Neighbours, func(n *wire.SalvageNeighbour) bool {
		return !n.Lost && held.Range().Overlaps(keyspace.Range{First: n.First, Last: n.Last})
	})
}

// lostPieces returns the range and the slice of all that a replica holds of lost partitions. It has only this one chance to keep them.
func lostPieces(held *wire.Descriptor, op *wire.AdminOp) (pieces []*wire.Descriptor) {
	order := op.GetSalvage()
	for _, n := range append(slices.Clip(order.Neighbours), &wire.SalvageNeighbour{First: op.Hash, Last: order.Last, Slice: order.Slice}) {
		if whole := (keyspace.Range{First: n.First, Last: n.Last}); whole.Overlaps(held.Range()) {
			piece := &wire.Descriptor{First: max(n.First, held.First), Last: min(n.Last, held.Last)}
			piece.Slice = n.Slice * piece.Range().Share() / whole.Share()
			pieces = append(pieces, piece)
		}
	}
	slices.SortFunc(pieces, func(a, b *wire.Descriptor) int { return cmp.Compare(a.First, b.First) })
	return pieces
}

func salvagePieces(old *group, order *wire.Salvage, keepTo uint64, lost []*wire.Descriptor) {
	s := old.s
	if old.lead != nil {
		old.resign()
	}
	if lost[0].First == old.applied().First {
		old.retire()
	} else {
		old.hold(nil)
		s.runQueue.add(old)
	}
	old.reclaim(old.replica.State())
	for _, piece := range replica.SalvagePieces(s.now, old.replica, order, keepTo, lost) {
		s.add(piece.Name, func(g *group) *replica.Replica { return replica.StartSalvaged(s.now, s.host, g, piece) })
	}
}
