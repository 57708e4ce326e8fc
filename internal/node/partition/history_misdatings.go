package partition

import (
	"cmp"
	"slices"

	"heatsink/internal/rpc/wire"
)

// A leader logs each span of timestamps that don't come from the cluster's clock. The state keeps it until a manifest has it, so no outage loses it.

// maxMisdatings bounds a list of them.
const maxMisdatings = 16

// latestRound returns the last in which the partition was shipped, or zero.
func latestRound(s *wire.ShippingState) (round uint64) {
	for _, m := range s.GetMarks() {
		round = max(round, m.Round)
	}
	return round
}

// withMisdating adds a copy of one to a list, which is in the order of their beginnings. It joins two that begin together, or the closest two if there are too many.
func withMisdating(all []*wire.Misdating, m *wire.Misdating) []*wire.Misdating {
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
	a.ToUs, a.LeadUs, a.Round, a.Token = max(a.ToUs, b.ToUs), max(a.LeadUs, b.LeadUs), max(a.Round, b.Round), 0 // no one leader can answer for both
	return slices.Delete(all, closest+1, closest+2)
}

func applyMisdating(st *wire.PartitionState, m *wire.Misdating) {
	switch s := st.History.GetShipping(); {
	case s == nil:
	case m.Token != 0 && m.ToUs == 0:
		s.Misdatings = slices.DeleteFunc(s.Misdatings, func(logged *wire.Misdating) bool { return logged.Token == m.Token })
	default:
		s.Misdatings = withMisdating(s.Misdatings, &wire.Misdating{FromUs: m.FromUs, ToUs: m.ToUs, LeadUs: m.LeadUs, Round: latestRound(s), Token: m.Token})
	}
}

// forgetMisdatings takes the cursors of all the partition's hashes.
func forgetMisdatings(s *wire.ShippingState, cursors []*wire.ShippingCursor) {
	s.Misdatings = slices.DeleteFunc(s.Misdatings, func(m *wire.Misdating) bool {
		return !slices.ContainsFunc(cursors, func(c *wire.ShippingCursor) bool { return c.Round <= m.Round })
	})
}
