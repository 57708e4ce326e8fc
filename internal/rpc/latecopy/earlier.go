package latecopy

import (
	"cmp"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// Gather adds one partition's writes to those of its table. A list that would be longer than the most is given up.
func Gather(r, writes *wire.RecentWrites, most int) {
	r.LatestSignedMs, r.AheadMs = max(r.LatestSignedMs, writes.LatestSignedMs), max(r.AheadMs, writes.AheadMs)
	r.Signed, r.Forgotten = JoinDates(r.Signed, writes.Signed), JoinDates(r.Forgotten, writes.Forgotten)
	r.Fingerprints = append(r.Fingerprints, writes.Fingerprints...)
	if r.TooMany || writes.TooMany || len(r.Fingerprints) > most {
		r.Fingerprints, r.TooMany = nil, true
	}
	r.LatestOtherMs = max(r.LatestOtherMs, cmp.Or(writes.LatestOtherMs, writes.LatestSignedMs))
	r.NewestUuidMs = max(r.NewestUuidMs, writes.NewestUuidMs)
	r.Fast = append(r.Fast, writes.Fast...)
	if r.TooManyFast || writes.TooManyFast || len(r.Fast) > most {
		r.Fast, r.TooManyFast = nil, true
	}
}

// AfterDeletion returns what the next table of a name must refuse, once one with these writes was deleted at that date. Before may be nil.
//
// Routers refuse such copies. Dates alone would also shut out a client whose clock is slow, so the writes are listed.
// If there are too many, the dates up to the deletion's are barred, and only the writes of fast clocks are listed.
// Only if those too are too many are their dates barred, and the next table then waits until they have passed.
func AfterDeletion(before *wire.EarlierWrites, writes *wire.RecentWrites, date int64, most int) *wire.EarlierWrites {
	if writes.LatestSignedMs != 0 { // no retry is signed later than this, so a wrong date can't bar more
		date = min(date, writes.LatestSignedMs+RetrySpanMs)
	}
	next := &wire.EarlierWrites{
		Signed:         JoinDates(before.GetSigned(), writes.Signed),
		AllUntilMs:     before.GetAllUntilMs(),
		RetriesUntilMs: before.GetRetriesUntilMs(),
		CopiesUntilMs:  before.GetCopiesUntilMs(),
		NewestUuidMs:   max(before.GetNewestUuidMs(), writes.NewestUuidMs),
		ListedUntilMs:  max(before.GetListedUntilMs(), writes.LatestSignedMs, date+int64(writes.AheadMs)), // a retry is signed anew
	}
	if all, fits := joined(before, writes.Fingerprints, most); fits && !writes.TooMany {
		next.Fingerprints = all
	} else if fast, fits := joined(before, writes.Fast, most); fits && !writes.TooManyFast {
		next.Fingerprints = fast
		next.AllUntilMs = max(next.AllUntilMs, writes.LatestOtherMs, date+int64(min(writes.AheadMs, FastMs)))
	} else {
		next.AllUntilMs = max(next.AllUntilMs, next.ListedUntilMs)
	}
	return next
}

// joined returns a name's list with more writes in it, and whether there is room for that.
func joined(before *wire.EarlierWrites, more []uint64, most int) (list []uint64, fits bool) {
	list = slices.Concat(before.GetFingerprints(), more)
	slices.Sort(list)
	list = slices.Compact(list)
	return list, len(list) <= most
}

// AfterRestore returns what a table must refuse that is restored with the effects of writes up to a date, and without their request IDs.
// Unless those are all listed, nothing tells their retries from other writes' until the IDs have run out.
// If not even the writes of fast clocks are, any may have been dated as far ahead as routers allow.
func AfterRestore(writes *wire.EarlierWrites, unrecordedMs int64, fastOnesListed bool) *wire.EarlierWrites {
	writes = writes.CloneVT()
	lastSignedMs := unrecordedMs + FastMs
	for _, dates := range writes.Signed { // release 0.2 marked none as fast, so a later date may be that of an earlier write
		lastSignedMs = max(lastSignedMs, min(dates.LastMs, unrecordedMs+MaxSkewMs))
	}
	if !fastOnesListed {
		lastSignedMs = unrecordedMs + MaxSkewMs
		writes.CopiesUntilMs = max(writes.CopiesUntilMs, lastSignedMs)
	}
	writes.RetriesUntilMs = max(writes.RetriesUntilMs, lastSignedMs+RetrySpanMs)
	return writes
}

// BarsRetriesAt reports whether, at that date, the table must refuse every write that may be a retry.
func BarsRetriesAt(w *wire.EarlierWrites, dateMs int64) bool {
	return w.GetRetriesUntilMs() != 0 && dateMs <= w.RetriesUntilMs
}

// WhyRetriesAreBarred is for the operator, and for the clients that are refused.
func WhyRetriesAreBarred(w *wire.EarlierWrites) string {
	date := func(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
	why := "The table holds writes whose request IDs its backup lacked, since release 0.2 made that or it was made under another name, so one could apply twice. "
	if w.CopiesUntilMs != 0 {
		why += "Until " + date(w.CopiesUntilMs) + " it refuses every write. "
	}
	return why + "Until " + date(w.RetriesUntilMs) + " it refuses every write that may be a retry: an SDK's second or later attempt, " +
		"and any with X-Heatsink-Request-Id. A table that is restored under another name refuses none"
}

// BarsCopy reports whether a write may be a late copy of one to an earlier table of the same name. One that may be a retry must also pass BarsRetriesAt.
func BarsCopy(w *wire.EarlierWrites, write *wire.Request) bool {
	if w == nil {
		return false
	}
	if BarsDate(w.Forgotten, write.SignedMs, 0) || w.CopiesUntilMs != 0 && write.SignedMs <= w.CopiesUntilMs {
		return true
	}
	if write.SignedMs > max(w.AllUntilMs, w.ListedUntilMs) {
		return false
	}
	_, listed := slices.BinarySearch(w.Fingerprints, wire.Fingerprint(wire.WriteName(write.Key, write.RequestId)))
	_, misfit := slices.BinarySearch(w.Fingerprints, fingerprintOf(write.RequestId)) // one that had no key in that table
	return listed || misfit || write.SignedMs <= w.AllUntilMs
}

// Aged returns what is kept after Life: only dates, which a router accepts again if the clocks are set back.
func Aged(w *wire.EarlierWrites) *wire.EarlierWrites {
	return &wire.EarlierWrites{Forgotten: JoinDates(w.Forgotten, w.Signed)}
}
