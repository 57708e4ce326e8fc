package partition

import (
	"cmp"
	"slices"

	"heatsink/internal/rpc/wire"
)

// A copy of a write can come at any time: somebody captured it, or a router was paused while it held it. Once its
// ID has been forgotten, only the date of its signature gives it away. So a partition remembers when the writes that
// it has forgotten were signed, and rejects an unknown ID that was signed at about such a time.
//
// It keeps a few ranges of dates, and not just the latest. Otherwise one write that a
// client and a router with wrong clocks had dated next year would bar all writes until then.
const maxDateRanges = 4

// checkSigned bars a write without a record if it might once have had one. A retry is signed afresh,
// so a forgotten write bars the dates within promisedMs of its own. That compares only dates
// that clients wrote, and no clock of ours can lift it. The wall clock only widens it:
// a forgotten date that is in the past bars all earlier ones too.
func (b Basis) checkSigned(signedMs int64) error {
	if signedMs == 0 {
		return nil
	}
	for _, forgotten := range b.forgottenSigned {
		first, last := forgotten.FirstMs-promisedMs, forgotten.LastMs+promisedMs
		if signedMs <= last && (signedMs >= first || last < b.wallMs) {
			return errStale
		}
	}
	return nil
}

// addDates adds a range to a list that is in order. It may change the list, and the ranges in it.
// Two ranges become one if they bar all that is between them, or if there are too many and they are the oldest.
func addDates(list []*wire.DateRange, firstMs, lastMs int64) []*wire.DateRange {
	if slices.ContainsFunc(list, func(r *wire.DateRange) bool { return r.FirstMs <= firstMs && lastMs <= r.LastMs }) {
		return list
	}
	list = append(list, &wire.DateRange{FirstMs: firstMs, LastMs: lastMs})
	slices.SortFunc(list, func(a, b *wire.DateRange) int { return cmp.Compare(a.FirstMs, b.FirstMs) })
	for i := 0; i+1 < len(list); {
		if list[i+1].FirstMs-list[i].LastMs <= 2*promisedMs {
			list = joinNext(list, i)
		} else {
			i++
		}
	}
	if len(list) > maxDateRanges {
		list = joinNext(list, 0)
	}
	return list
}

func joinNext(list []*wire.DateRange, i int) []*wire.DateRange {
	list[i].LastMs = max(list[i].LastMs, list[i+1].LastMs)
	return slices.Delete(list, i+1, i+2)
}

// joinDates returns a new list, since a Basis may be reading the old one.
func joinDates(a, b []*wire.DateRange) (joined []*wire.DateRange) {
	for _, r := range slices.Concat(a, b) {
		joined = addDates(joined, r.FirstMs, r.LastMs)
	}
	return joined
}
