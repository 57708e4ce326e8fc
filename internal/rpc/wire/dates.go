package wire

import (
	"cmp"
	"slices"
	"time"
)

// A copy of a request can come at any time: somebody captured it, or a router was paused while it held it. Once its
// ID has been forgotten, only the date of its signature gives it away. So whoever forgets IDs remembers when their
// requests were signed, and rejects an unknown ID that was signed at about such a time.
const (
	// MaxDateRanges is how many ranges of dates are kept. With only the latest date, one request that a
	// client and a router with wrong clocks had dated next year would bar all requests until then.
	MaxDateRanges = 4
	// RetrySpanMs is how far apart the attempts of one request may be signed, and still give each other away.
	RetrySpanMs = 10 * 60_000
	// LateCopyLife is how long routers can go on accepting copies of a request: its date may be 15 minutes ahead,
	// a retry may be signed 10 minutes later, and a signature lasts 15. One minute is to spare.
	LateCopyLife = 41 * time.Minute
)

// BarsDate reports whether a request that was signed then may be an attempt of one that has been forgotten.
// That compares only dates that clients wrote, and no clock of ours can lift it. The wall clock only widens it:
// a forgotten date that is in the past bars all earlier ones too. A date of zero is none.
func BarsDate(forgotten []*DateRange, signedMs, wallMs int64) bool {
	return signedMs != 0 && slices.ContainsFunc(forgotten, func(r *DateRange) bool {
		first, last := r.FirstMs-RetrySpanMs, r.LastMs+RetrySpanMs
		return signedMs <= last && (signedMs >= first || last < wallMs)
	})
}

// AddDates adds a range to a list that is in order. It may change the list, and the ranges in it.
// Two ranges become one if they bar all that is between them, or if there are too many and they are the oldest.
func AddDates(list []*DateRange, firstMs, lastMs int64) []*DateRange {
	if slices.ContainsFunc(list, func(r *DateRange) bool { return r.FirstMs <= firstMs && lastMs <= r.LastMs }) {
		return list
	}
	list = append(list, &DateRange{FirstMs: firstMs, LastMs: lastMs})
	slices.SortFunc(list, func(a, b *DateRange) int { return cmp.Compare(a.FirstMs, b.FirstMs) })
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

func joinNext(list []*DateRange, i int) []*DateRange {
	list[i].LastMs = max(list[i].LastMs, list[i+1].LastMs)
	return slices.Delete(list, i+1, i+2)
}

// JoinDates returns a new list, and leaves the old ones to whoever is reading them.
func JoinDates(a, b []*DateRange) (joined []*DateRange) {
	for _, r := range slices.Concat(a, b) {
		joined = AddDates(joined, r.FirstMs, r.LastMs)
	}
	return joined
}
