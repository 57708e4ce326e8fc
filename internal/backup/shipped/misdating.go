package shipped

import (
	"cmp"
	"slices"

	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

// Timestamps never fall. So once clocks have been ahead, a partition dates its writes in the future until that has come, and a restore to a
// second meanwhile would lack them. The history itself is whole, so its window goes on, and Windows leaves those seconds out.
// See journal/bugs/d781-clocks-that-were-ahead-hide-writes.md.

// noteMisdatings takes a window's cursors from before the round.
// To a partition, clocks that are slow now look like ones that were fast. But those have made no leap, and they must hide no second that has passed.
func noteMisdatings(w *wire.RecoveryWindow, before []*wire.ShippingCursor, shipments []*wire.Shipment, elapsedMs uint64) {
	if len(before) == 0 {
		return // its first base will be later than any clock
	}
	sinceUs, afterUs := 1000*(elapsedMs-cmp.Or(w.ElapsedMs, elapsedMs)), uint64(0)
	for _, s := range shipments {
		afterUs = max(afterUs, latestOf(s.Cursors), s.Misdating.GetToUs())
	}
	if dueUs := latestOf(before) + sinceUs; afterUs > dueUs+1000*latecopy.MaxSkewMs {
		w.LeapedUs += afterUs - dueUs
	}
	for _, s := range shipments {
		// The leap is only roughly known. The misdating may have begun as early as the window's last whole round.
		if m := s.Misdating; m != nil && m.ToUs-m.FromUs <= 2*w.LeapedUs {
			addMisdating(w, &wire.Misdating{FromUs: min(m.FromUs-min(m.FromUs, sinceUs), cmp.Or(w.ToUs, m.FromUs)), ToUs: m.ToUs})
		}
	}
}

func latestOf(cursors []*wire.ShippingCursor) (us uint64) {
	for _, c := range cursors {
		us = max(us, c.ThroughUs)
	}
	return us
}

func addMisdating(w *wire.RecoveryWindow, m *wire.Misdating) {
	for n := len(w.Misdatings); n > 0 && w.Misdatings[n-1].ToUs >= m.FromUs; n-- {
		m.FromUs, m.ToUs = min(m.FromUs, w.Misdatings[n-1].FromUs), max(m.ToUs, w.Misdatings[n-1].ToUs)
		w.Misdatings = w.Misdatings[:n-1]
	}
	w.Misdatings = append(slices.DeleteFunc(w.Misdatings, func(old *wire.Misdating) bool { return old.ToUs < w.FromUs }), m)
}

func secondAfter(m *wire.Misdating) int64 { return SecondOf(m.ToUs + 1) }

// Misdated returns what keeps a table's latest restorable time from rising, or nil.
func Misdated(t *wire.ShippedTable) *wire.Misdating {
	w := OpenWindow(t)
	if all := w.GetMisdatings(); len(all) > 0 && secondAfter(all[len(all)-1]) > int64(w.ToUs/1e6) {
		return all[len(all)-1]
	}
	return nil
}
