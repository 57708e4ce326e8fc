package latecopy

import (
	"cmp"
	"slices"

	"heatsink/internal/rpc/wire"
)

// BarsDate reports whether a request that was signed then may be an attempt of one that has been forgotten.
// That compares only dates that clients wrote, and no clock of ours can lift it. The wall clock only widens it:
// a forgotten date that is in the past bars all earlier ones too. A date of zero is none.
func BarsDate(forgotten []*wire.DateRange, signedMs, wallMs int64) bool {
	return signedMs != 0 && slices.ContainsFunc(forgotten, func(r *wire.DateRange) bool {
		first, last := r.FirstMs-RetrySpanMs, r.LastMs+RetrySpanMs
		return signedMs <= last && (signedMs >= first || last < wallMs)
	})
}

// AddDates adds a range to a list that is in order. It may change the list, and the ranges in it.
// Two ranges become one if they bar all that is between them, or if there are too many and they are the oldest.
func AddDates(list []*wire.DateRange, firstMs, lastMs int64) []*wire.DateRange {
	if slices.ContainsFunc(list, func(r *wire.DateRange) bool { return r.FirstMs <= firstMs && lastMs <= r.LastMs }) {
		return list
	}
	list = append(list, &wire.DateRange{FirstMs: firstMs, LastMs: lastMs})
	slices.SortFunc(list, func(a, b *wire.DateRange) int { return cmp.Compare(a.FirstMs, b.FirstMs) })
	for i := 0; i+1 < len(list); {
		if list[i+1].FirstMs-list[i].LastMs <= 2*RetrySpanMs {
			list = joinNext(list, i)
		} else {
			i++
		}
	}
	if len(list) > MaxDateRanges {
		list = joinNext(list, 0)
	}
	return list
}

func joinNext(list []*wire.DateRange, i int) []*wire.DateRange {
	list[i].LastMs = max(list[i].LastMs, list[i+1].LastMs)
	return slices.Delete(list, i+1, i+2)
}

// JoinDates returns a new list, and leaves the old ones to whoever is reading them.
func JoinDates(a, b []*wire.DateRange) (joined []*wire.DateRange) {
	for _, r := range slices.Concat(a, b) {
		joined = AddDates(joined, r.FirstMs, r.LastMs)
	}
	return joined
}
