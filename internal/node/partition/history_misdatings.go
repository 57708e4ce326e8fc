package partition

import (
	"cmp"
	"slices"

	"heatsink/internal/rpc/wire"
)

// A lead of the timestamps over the clocks can come and go between two rounds of shipping, or while the store is down.
// So the state keeps each that a leader has seen, until a manifest has it. Package shipped judges them.

// maxMisdatings bounds a list of them.
const maxMisdatings = 16

// LatestRound returns the last in which the partition was shipped, or zero.
func LatestRound(s *wire.ShippingState) (round uint64) {
	for _, m := range s.GetMarks() {
		round = max(round, m.Round)
	}
	return round
}

// WithMisdating adds a copy of one to a list, which is in the order of their beginnings. It joins two that begin together, or the closest two if there are too many.
func WithMisdating(all []*wire.Misdating, m *wire.Misdating) []*wire.Misdating {
	all = append(all, m.CloneVT())
	slices.SortFunc(all, func(a, b *wire.Misdating) int { return cmp.Compare(a.FromUs, b.FromUs) })
	closest, gap := 0, func(i int) uint64 { return all[i+1].FromUs - all[i].FromUs }
	for i := range len(all) - 1 {
		if gap(i) < gap(closest) {
			closest = i
		}
	}
	if len(all) < 2 || gap(closest) > 0 && len(all) <= maxMisdatings {
		return all
	}
	a, b := all[closest], all[closest+1]
	a.ToUs, a.LeadUs, a.Round = max(a.ToUs, b.ToUs), max(a.LeadUs, b.LeadUs), max(a.Round, b.Round)
	return slices.Delete(all, closest+1, closest+2)
}

func applyMisdating(st *wire.PartitionState, m *wire.Misdating) {
	if s := st.History.GetShipping(); s != nil {
		s.Misdatings = WithMisdating(s.Misdatings, &wire.Misdating{FromUs: m.FromUs, ToUs: m.ToUs, LeadUs: m.LeadUs, Round: LatestRound(s)})
	}
}

// forgetMisdatings takes the cursors of all the partition's hashes.
func forgetMisdatings(s *wire.ShippingState, cursors []*wire.ShippingCursor) {
	s.Misdatings = slices.DeleteFunc(s.Misdatings, func(m *wire.Misdating) bool {
		return !slices.ContainsFunc(cursors, func(c *wire.ShippingCursor) bool { return c.Round <= m.Round })
	})
}
