package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// A choice is between the two survivors that a partition can have if it was moving when it was lost. The later copy always wins.
// It may be made again at any time, even by a new control process, since a salvage puts its replica far ahead of any other.
type choice struct {
	winner, loser *wire.Member     // the loser is nil if there proved to be only one
	loserHolds    *wire.Descriptor // nil if it has no data
}

// survivors returns the members whose disks are left, in the order in which they joined.
func (s *Losses) survivors(p *partition) []*wire.Member {
	return slices.DeleteFunc(slices.Clone(p.route.Desc.Members), s.nodes.gone)
}

// survivor returns the member to salvage, or nil, and whether that is settled.
// It is the same whichever nodes are up, so that no partition is salvaged twice.
func (s *Losses) survivor(p *partition) (_ *wire.Member, settled bool) {
	switch all := s.survivors(p); {
	case len(all) == 0:
		return nil, true
	case p.chosen != nil && !s.nodes.gone(p.chosen.winner):
		return p.chosen.winner, true
	default:
		return all[0], len(all) == 1 && len(p.invited) == 0
	}
}

// chooseSurvivor forgets what has been tried for a lost partition, and first brings the map up to date.
// A move may have ended unheard. Its newcomer then has the latest copy, and says so by itself only after some seconds without a leader.
func (s *Losses) chooseSurvivor(p *partition) {
	p.chosen, p.unsalvaged = nil, ""
	witnesses, span, generation := s.nodes.notLost(p.invited), p.span, p.route.Desc.Generation
	if len(witnesses) == 0 {
		s.compareSurvivors(p)
	}
	op, pending := &wire.AdminOp{Table: p.table.Table.Id, Hash: span.First, Kind: &wire.AdminOp_Describe{Describe: &wire.Empty{}}}, len(witnesses)
	for _, address := range witnesses {
		s.out.send(address, op, func(_ time.Duration, result *wire.AdminResult) {
			if !succeeded(result) {
				p.unsalvaged = cmp.Or(result.GetError(), address+" didn't answer")
				return
			}
			if pending--; pending > 0 {
				return
			}
			for _, piece := range p.table.partitions.Overlapping(span) {
				if piece.span == span && piece.route.Desc.Generation == generation {
					s.compareSurvivors(piece)
				} else if s.nodes.beyondRepair(piece.route.Desc) {
					s.chooseSurvivor(piece)
				}
			}
		})
	}
}

// compareSurvivors asks a partition's survivors what they hold, if there are two.
func (s *Losses) compareSurvivors(p *partition) {
	all, desc := s.survivors(p), p.route.Desc
	if len(all) == 1 {
		p.chosen = &choice{winner: all[0]}
	}
	if len(all) < 2 {
		return
	}
	rivals := []*wire.Member{all[0], all[len(all)-1]}
	logs, heard := make([]*wire.HeldLog, len(rivals)), 0
	for i, m := range rivals {
		op := &wire.AdminOp{Table: p.table.Table.Id, Hash: p.span.First, Kind: &wire.AdminOp_DescribeLog{DescribeLog: &wire.Empty{}}}
		s.out.send(m.Address, op, func(_ time.Duration, result *wire.AdminResult) {
			if !succeeded(result) {
				p.unsalvaged = cmp.Or(result.GetError(), m.Address+" didn't answer")
				return
			}
			logs[i] = result.Log
			if heard++; heard < len(rivals) || !p.route.Desc.EqualVT(desc) {
				return
			}
			if later(logs[1], logs[0]) {
				p.chosen = &choice{rivals[1], rivals[0], logs[0].GetApplied()}
			} else {
				p.chosen = &choice{rivals[0], rivals[1], logs[1].GetApplied()}
			}
		})
	}
}

// later reports whether one replica holds more of a hash's history than another. One without data has no log.
func later(a, b *wire.HeldLog) bool {
	switch {
	case a == nil || b == nil:
		return a != nil
	case a.Applied.Id != b.Applied.Id:
		return a.Applied.Generation > b.Applied.Generation
	}
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex)) > 0
}

// checkTurn makes a partition wait while its other survivor has missed a split, and may have the best copy of another piece. That node would
// delete its whole range, were it sent this one. Any piece without a leader counts, since its other disks may yet be declared lost.
// Once such a piece has been salvaged, the node holds no more than that, which the next choice finds.
func (s *Losses) checkTurn(now time.Duration, p *partition) error {
	c := p.chosen
	if c == nil || c.loserHolds == nil || s.nodes.gone(c.loser) || s.nodes.gone(c.winner) {
		return nil
	}
	for _, other := range p.table.partitions.Overlapping(c.loserHolds.Range()) {
		if other == p || other.route.Desc.MemberOn(c.loser.Store) == nil || s.nodes.led(now, other) {
			continue
		}
		if survivor, settled := s.survivor(other); !s.nodes.beyondRepair(other.route.Desc) || !settled || survivor.GetStore() == c.loser.Store {
			return fmt.Errorf("%v may need the old copy on %s, and must go first: salvage it, bring its nodes back, or declare them lost", other.span, c.loser.Address)
		}
	}
	return nil
}
