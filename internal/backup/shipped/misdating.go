package shipped

import (
	"cmp"
	"slices"

	"heatsink/internal/rpc/wire"
)

// Timestamps never fall. So once clocks have been ahead, a partition dates its writes in the future until that has come, and a restore to a
// second meanwhile would lack them. The history itself is whole, so its window goes on, and Windows leaves those seconds out.
//
// The rule is that a second is refused if the nodes' clocks showed it while the table's timestamps were already beyond it. Nothing tells
// clocks that have been put right from clocks that have turned slow, and the rule needn't: slow ones cost only the seconds that they show again.
// Partitions tell of the leads that they have seen. Control adds what it sees itself, which covers the windows that have ended.
// See journal/bugs/d781-clocks-that-were-ahead-hide-writes.md.

const (
	// agreedSlackMs is how far the agreed date may step on by itself.
	agreedSlackMs = 5000
	// maxMisdatings bounds a window's list. Beyond it, the seconds between the oldest two are given up.
	maxMisdatings = 100
)

// A Reading is what the nodes' clocks show now, set against what a manifest last knew of them.
type Reading struct {
	was, now *wire.NodeClocks // either is nil if it isn't known
	sinceUs  uint64
	timed    bool
}

// Read takes clocks that have all but their UntimedMs and ResumedMs, or nil. Timed says that one process has measured all the time since the manifest's.
func Read(m *wire.ShippingManifest, now *wire.NodeClocks, timed bool) Reading {
	r := Reading{was: m.GetClocks(), now: now.CloneVT(), timed: timed}
	if now == nil {
		return r
	}
	if r.now.ResumedMs = r.was.GetResumedMs(); !timed {
		r.now.ResumedMs = now.ElapsedMs
	}
	if r.was == nil {
		return r
	}
	sinceMs, untimedMs := int64(now.ElapsedMs-r.was.ElapsedMs), int64(0)
	if stepMs := now.AgreedMs - r.was.AgreedMs; !timed && stepMs < wire.MaxRecoveryDays*dayMs { // or else it was unknown, or has been put right
		untimedMs = max(stepMs-agreedSlackMs-sinceMs, 0)
	}
	r.now.UntimedMs, r.sinceUs = r.was.UntimedMs+uint64(untimedMs), 1000*uint64(max(sinceMs+untimedMs, 0))
	return r
}

// beganUs is when the manifest's clocks were read, if the present ones are right.
func (r Reading) beganUs() uint64 { return r.now.LatestUs - min(r.now.LatestUs, r.sinceUs) }

func (r Reading) fell() bool {
	return r.was != nil && r.now != nil && r.was.LatestUs > r.beganUs()+wire.MaxLeadUs
}

// Reviewed returns the manifest, or if clocks have been put back since it was written, a copy without the seconds that this has put in doubt.
func (r Reading) Reviewed(m *wire.ShippingManifest) *wire.ShippingManifest {
	if !r.fell() {
		return m
	}
	m = m.CloneVT()
	r.review(m)
	return m
}

// review must come before the windows learn of the round's timestamps.
func (r Reading) review(m *wire.ShippingManifest) {
	if r.now == nil {
		return
	}
	for _, t := range m.Tables {
		for _, w := range t.Windows {
			r.noteShown(w)
			r.noteAhead(w)
		}
	}
	m.Clocks = r.now
}

// noteShown goes by the clocks as they were and as they are, since they may have been set at any moment in between.
func (r Reading) noteShown(w *wire.RecoveryWindow) {
	if r.was == nil {
		return
	}
	slackUs := 1000 * min(r.now.UntimedMs-r.was.UntimedMs, agreedSlackMs) // what Read has left out
	for _, fromUs := range []uint64{r.was.LatestUs, r.beganUs()} {
		if w.LatestUs > fromUs+wire.MaxLeadUs {
			refuse(w, fromUs-min(fromUs, slackUs), min(fromUs+r.sinceUs+slackUs, w.LatestUs))
		}
	}
	// Since they fell, a quiet partition may have given its writes timestamps from the time of the last round.
	if r.fell() {
		refuse(w, r.was.EarliestUs, r.was.LatestUs+r.sinceUs+slackUs)
	}
	// Seconds that every clock has leaped over may be yet to come, and the cluster may not live to see that.
	if leftUs := max(r.was.LatestUs, w.LatestUs); r.timed && r.now.EarliestUs > leftUs+r.sinceUs+wire.MaxLeadUs {
		refuse(w, leftUs, r.now.EarliestUs-r.sinceUs)
	}
}

// noteAhead refuses the seconds that the clocks are about to show. Those come back if the clocks turn out to be slow.
func (r Reading) noteAhead(w *wire.RecoveryWindow) {
	if r.now == nil {
		return
	}
	if w.Ahead = nil; w.LatestUs > r.now.LatestUs+wire.MaxLeadUs {
		w.Ahead = &wire.Misdating{FromUs: r.now.LatestUs, ToUs: w.LatestUs}
	}
}

// unexcused returns the leads that some answers tell of. Transactions carry timestamps from the fastest clocks to the slowest,
// so one that is no more than their distance is the clocks' own error.
func (r Reading) unexcused(shipments []*wire.Shipment) (leads []*wire.Misdating) {
	excusedUs := wire.MaxLeadUs + min(spreadOf(cmp.Or(r.now, r.was)), spreadOf(cmp.Or(r.was, r.now)))
	for _, s := range shipments {
		leads = append(leads, s.Misdatings...)
	}
	return slices.DeleteFunc(leads, func(m *wire.Misdating) bool { return m.LeadUs <= excusedUs })
}

// mustWait reports whether some answers can't be judged until most nodes have been heard again.
func (r Reading) mustWait(shipments []*wire.Shipment) bool {
	return r.now == nil && r.was != nil && len(r.unexcused(shipments)) > 0
}

// noteShipments takes a round's answers for an open window, before that has moved, and the round's elapsed time.
func (r Reading) noteShipments(w *wire.RecoveryWindow, shipments []*wire.Shipment, elapsedMs uint64) {
	sinceUs := 1000 * (max(elapsedMs, r.now.GetElapsedMs()) + cmp.Or(r.now, r.was).GetUntimedMs() - w.ElapsedMs - w.UntimedMs)
	for _, m := range r.unexcused(shipments) {
		shownUs := m.FromUs + sinceUs // clocks can have shown no more seconds than have passed
		// But across an election, as much may have as they say, unless they come from nowhere near, as from 1970.
		if r.now.GetResumedMs() > w.ElapsedMs && r.now.LatestUs < m.FromUs+wire.MaxRecoveryDays*dayMs*1000 {
			shownUs = max(shownUs, r.now.LatestUs)
		}
		refuse(w, m.FromUs, min(m.ToUs, shownUs+wire.MaxLeadUs))
	}
	for _, s := range shipments {
		w.LatestUs = max(w.LatestUs, s.ClosedUs)
		for _, c := range s.Cursors {
			w.LatestUs = max(w.LatestUs, c.ThroughUs)
		}
	}
	// While control is away, a node goes on by the last time that it heard, though its clock has been put right.
	if r.noteAhead(w); !r.timed && r.was != nil && r.now != nil && w.Ahead != nil {
		refuse(w, r.beganUs(), r.now.LatestUs)
	}
}

func spreadOf(c *wire.NodeClocks) uint64 { return c.GetLatestUs() - c.GetEarliestUs() }

func refuse(w *wire.RecoveryWindow, fromUs, toUs uint64) {
	all := slices.DeleteFunc(joined(w.Misdatings, &wire.Misdating{FromUs: fromUs, ToUs: toUs}), func(m *wire.Misdating) bool { return m.ToUs < w.FromUs })
	if len(all) > maxMisdatings {
		all[1].FromUs, all = all[0].FromUs, all[1:]
	}
	w.Misdatings = all
}

// joined returns copies that are in order, and joins those that nearly meet.
func joined(some []*wire.Misdating, another *wire.Misdating) (all []*wire.Misdating) {
	some = append(slices.Clone(some), another)
	slices.SortFunc(some, func(a, b *wire.Misdating) int { return cmp.Compare(a.FromUs, b.FromUs) })
	for _, m := range some {
		if n := len(all); n > 0 && m.FromUs <= all[n-1].ToUs+wire.MaxLeadUs {
			all[n-1].ToUs = max(all[n-1].ToUs, m.ToUs)
		} else {
			all = append(all, m.CloneVT())
		}
	}
	return all
}

// refused returns all the spans that a window lacks.
func refused(w *wire.RecoveryWindow) []*wire.Misdating {
	// Clocks that are nowhere near its seconds, as in 1970, need hide none before they have shown it.
	if w.GetAhead() != nil && w.Ahead.FromUs+wire.MaxRecoveryDays*dayMs*1000 > w.FromUs {
		return joined(w.Misdatings, w.Ahead)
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
	return w.GetAhead()
}
