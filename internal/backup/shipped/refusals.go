package shipped

import (
	"cmp"
	"math"
	"slices"

	"heatsink/internal/rpc/wire"
)

// Writes are dated by the cluster's clock (package clusterclock), so no wall clock can put one into the wrong second. A window's history is
// whole whatever that clock does. But it refuses the spans of timestamps that tell no date:
//
//   - Those that a partition has logged, since its leader was without the clock.
//   - Those before an operator set the clock, back to when wall clocks last bore it out.
//   - Those that release 0.5 has refused.

const (
	// maxMisdatings bounds a window's list. Beyond it, the seconds between the oldest two are given up.
	maxMisdatings = 100
	// oldLeadUs is how far release 0.5 lets timestamps lead the nodes' clocks.
	oldLeadUs = 3_000_000
	// nowhereNearUs is the longest that a window is kept. Clocks that were further behind it, as in 1970, have shown none of its seconds.
	nowhereNearUs = wire.MaxRecoveryDays * dayMs * 1000
)

// Reviewed returns the manifest, or if the clock has been set since that was written, a copy without the seconds that this has put in doubt.
func Reviewed(m *wire.ShippingManifest, clock *wire.ClockRecord) *wire.ShippingManifest {
	if m == nil || clock.Number() <= m.Setting.GetNumber() {
		return m
	}
	m = m.CloneVT()
	noteSettings(m, clock)
	return m
}

func noteSettings(m *wire.ShippingManifest, clock *wire.ClockRecord) {
	for _, s := range clock.GetSettings() {
		if s.Number <= m.Setting.GetNumber() {
			continue
		}
		m.Setting = s
		for _, t := range m.Tables {
			for _, w := range t.Windows {
				// A leader that hasn't heard goes on by the old setting, so the doubt lasts until all have answered by the new one.
				doubt := &wire.Misdating{FromUs: max(s.DoubtedUs, w.FromUs-min(w.FromUs, 1e6)), ToUs: max(w.LatestUs, w.ToUs, s.FromUs)}
				if earlier := ahead(w); earlier != nil {
					doubt.FromUs = min(doubt.FromUs, earlier.FromUs)
				}
				w.Ahead = doubt
				noteLead(w, s.FromUs, s.LeadS)
			}
		}
	}
}

func noteLead(w *wire.RecoveryWindow, fromUs uint64, leadS int64) {
	if wire.LeadAt(w.Leads, fromUs) != leadS {
		w.Leads = append(w.Leads, &wire.ClockSetting{FromUs: fromUs, LeadS: leadS})
	}
	for len(w.Leads) > 1 && w.Leads[1].FromUs <= w.FromUs {
		w.Leads = w.Leads[1:]
	}
}

// ReadClock must come before the round is closed. It takes the record, whether that is surely the cluster's, and the latest that the clock
// can show, or zero.
func (r *Round) ReadClock(clock *wire.ClockRecord, known bool, nowUs uint64) {
	r.next.Clocks = nil // release 0.5 would take old ones for clocks that have fallen
	noteSettings(r.next, clock)
	forgotten := known && !clock.Latest().EqualVT(r.next.Setting) // as on old disks, so new timestamps mean other dates
	if forgotten {
		r.next.Setting = clock.Latest()
	}
	for _, p := range r.tables {
		p.broken = p.broken || forgotten
	}
	for _, t := range r.entries {
		if forgotten {
			closeWindow(r.next, t)
		}
		t.ListedS = cmp.Or(t.ListedS, int64(clock.DateOf(nowUs)/1e6))
		for _, w := range t.Windows {
			if nowUs != 0 && w != OpenWindow(t) && w.Ahead == nil && w.ToUs > nowUs+oldLeadUs { // a node of release 0.5 ended it with a fast clock
				w.Ahead = &wire.Misdating{FromUs: nowUs, ToUs: w.ToUs}
			}
		}
	}
}

// noteShipments takes a round's answers for an open window, before that has moved.
func (r *Round) noteShipments(w *wire.RecoveryWindow, p *progress) {
	heard := r.allHaveHeard(p)
	for _, s := range p.shipments {
		for _, m := range s.Misdatings {
			fromUs, toUs := m.FromUs, m.ToUs
			if toUs == math.MaxUint64 { // it ends with this round
				toUs = s.ClockUs
			}
			if fromUs+nowhereNearUs < w.ToUs {
				fromUs = w.ToUs
			}
			refuse(w, fromUs, max(fromUs, toUs))
		}
		w.LatestUs = max(w.LatestUs, s.ClockUs)
	}
	if m := ahead(w); m != nil {
		if m.ToUs = max(m.ToUs, w.LatestUs); heard {
			refuse(w, m.FromUs, m.ToUs)
		}
	}
	if heard {
		w.Ahead = nil
	}
}

// allHaveHeard reports whether every partition of a table has answered, and knew of the clock's latest setting.
func (r *Round) allHaveHeard(p *progress) bool {
	return p.left.Len() == 0 && !slices.ContainsFunc(p.shipments, func(s *wire.Shipment) bool { return s.ClockSetting < r.next.Setting.GetNumber() })
}

// ahead returns the refusal that is still growing, or nil. It accepts nil.
func ahead(w *wire.RecoveryWindow) *wire.Misdating {
	if m := w.GetAhead(); m != nil && m.FromUs+nowhereNearUs > w.FromUs {
		return m
	}
	return nil
}

func refuse(w *wire.RecoveryWindow, fromUs, toUs uint64) {
	all := slices.DeleteFunc(joined(w.Misdatings, &wire.Misdating{FromUs: fromUs, ToUs: toUs}), func(m *wire.Misdating) bool { return m.ToUs < w.FromUs })
	if len(all) > maxMisdatings {
		all[1].FromUs, all = all[0].FromUs, all[1:]
	}
	w.Misdatings = all
}

// joined returns copies that are in order, and joins those that have no whole second between them.
func joined(some []*wire.Misdating, another *wire.Misdating) (all []*wire.Misdating) {
	some = append(slices.Clone(some), another)
	slices.SortFunc(some, func(a, b *wire.Misdating) int { return cmp.Compare(a.FromUs, b.FromUs) })
	for _, m := range some {
		if n := len(all); n > 0 && int64(m.FromUs/1e6) < secondAfter(all[n-1]) {
			all[n-1].ToUs = max(all[n-1].ToUs, m.ToUs)
		} else {
			all = append(all, &wire.Misdating{FromUs: m.FromUs, ToUs: m.ToUs})
		}
	}
	return all
}

// refused returns all the spans that a window lacks.
func refused(w *wire.RecoveryWindow) []*wire.Misdating {
	if m := ahead(w); m != nil {
		return joined(w.Misdatings, m)
	}
	return w.GetMisdatings()
}

func secondAfter(m *wire.Misdating) int64 { return SecondOf(m.ToUs + 1) }

// Misdated returns what keeps a table's latest restorable time from rising, or nil.
func Misdated(t *wire.ShippedTable) *wire.Misdating {
	w := OpenWindow(t)
	for _, m := range refused(w) {
		if m.FromUs <= w.ToUs && secondAfter(m) > int64(w.ToUs/1e6) {
			return m
		}
	}
	return nil
}
