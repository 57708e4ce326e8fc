package controller

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

// A partition that was moving when it was lost can have two survivors. The one to salvage is chosen for all of a table's partitions
// together, since a replica that has missed a split holds several. A new control process would choose the same after a salvage,
// which puts its replica far ahead of any other.

// rivals are a lost partition's route when its survivors were asked, and their answers. One without data has no log.
type rivals struct {
	route   *wire.Route
	members []*wire.Member // the older, and the newer
	logs    [2]*wire.HeldLog
	heard   int
}

func (s *Losses) contested(p *partition) bool {
	_, settled := s.survivor(p)
	return !settled && s.nodes.beyondRepair(p.route.Desc)
}

// chooseSurvivors asks the survivors of one table's contested partitions what they hold, and then salvages all that are ready.
func (s *Losses) chooseSurvivors(now time.Duration, ready []*partition) {
	asked, awaited := map[*partition]*rivals{}, 0
	for _, p := range ready {
		r := &rivals{route: p.route}
		if asked[p] = r; s.contested(p) {
			all := s.survivors(p)
			r.members = []*wire.Member{all[0], all[len(all)-1]}
		}
		for i, m := range r.members {
			awaited++
			op := &wire.AdminOp{Table: p.table.Table.Id, Hash: p.span.First, Kind: &wire.AdminOp_DescribeLog{DescribeLog: &wire.Empty{}}}
			s.out.send(m.Address, op, func(now time.Duration, result *wire.AdminResult) {
				if succeeded(result) {
					r.logs[i] = result.Log
					r.heard++
				} else {
					p.unsalvaged = cmp.Or(result.GetError(), m.Address+" didn't answer")
				}
				if awaited--; awaited == 0 {
					s.salvageChosen(now, ready, asked)
				}
			})
		}
	}
	if awaited == 0 {
		s.salvageChosen(now, ready, asked)
	}
}

func (s *Losses) salvageChosen(now time.Duration, ready []*partition, asked map[*partition]*rivals) {
	ready = slices.DeleteFunc(ready, func(p *partition) bool { // it may have been salvaged meanwhile, or have come back to life
		current, _ := p.table.partitions.Get(p.span.First)
		return current != p || !p.route.Desc.EqualVT(asked[p].route.Desc) || asked[p].heard < len(asked[p].members)
	})
	for _, p := range ready {
		if r := asked[p]; r.heard > 0 && s.contested(p) {
			p.toSalvage = r.members[0].Store
			if r.newerIsAhead(p) && !s.neededWhole(now, p, asked) {
				p.toSalvage = r.members[1].Store
			}
		}
	}
	for _, p := range ready {
		if s.contested(p) { // an earlier choice has been refused meanwhile
			continue
		}
		err := s.checkSalvage(now, p)
		if err == nil {
			err = s.salvage(now, p)
		}
		if err != nil {
			p.unsalvaged = status.Convert(err).Message()
		}
	}
}

// newerIsAhead reports whether the newer one holds just this partition, and more of its history. It accepts nil.
func (r *rivals) newerIsAhead(p *partition) bool {
	if r == nil || r.heard < len(r.logs) {
		return false
	}
	older, newer := r.logs[0], r.logs[1]
	switch {
	case newer == nil || newer.Applied.Range() != p.span:
		return false
	case older == nil:
		return true
	case older.Applied.Id != newer.Applied.Id:
		return older.Applied.Generation < newer.Applied.Generation
	}
	return cmp.Or(cmp.Compare(older.LastTerm, newer.LastTerm), cmp.Compare(older.LastIndex, newer.LastIndex)) < 0
}

// neededWhole reports whether the older survivor has missed a split, and may have the only copy of another piece. It would delete that, were it
// sent this one. Any piece without a leader counts, since its other disks may yet be declared lost, unless its newcomer is known to hold it.
func (s *Losses) neededWhole(now time.Duration, p *partition, asked map[*partition]*rivals) bool {
	older, held := asked[p].members[0], asked[p].logs[0]
	for other := range p.table.all() {
		if held != nil && other != p && other.span.Overlaps(held.Applied.Range()) && other.route.Desc.MemberOn(older.Store) != nil &&
			!s.nodes.led(now, other) && !asked[other].newerIsAhead(other) {
			return true
		}
	}
	return false
}
