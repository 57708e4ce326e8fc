package latecopy

import (
	"cmp"
	"slices"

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
		Signed:        JoinDates(before.GetSigned(), writes.Signed),
		AllUntilMs:    before.GetAllUntilMs(),
		NewestUuidMs:  max(before.GetNewestUuidMs(), writes.NewestUuidMs),
		ListedUntilMs: max(before.GetListedUntilMs(), writes.LatestSignedMs, date+int64(writes.AheadMs)), // a retry is signed anew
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

// BarsCopy reports whether a write may be a late copy of one to an earlier table of the same name.
func BarsCopy(w *wire.EarlierWrites, write *wire.Request) bool {
	if w == nil {
		return false
	}
	if BarsDate(w.Forgotten, write.SignedMs, 0) {
		return true
	}
	if write.SignedMs > max(w.AllUntilMs, w.ListedUntilMs) {
		return false
	}
	_, listed := slices.BinarySearch(w.Fingerprints, wire.Fingerprint(wire.WriteName(write.Key, write.RequestId)))
	return listed || write.SignedMs <= w.AllUntilMs
}

// Aged returns what is kept after Life: only dates, which a router accepts again if the clocks are set back.
func Aged(w *wire.EarlierWrites) *wire.EarlierWrites {
	return &wire.EarlierWrites{Forgotten: JoinDates(w.Forgotten, w.Signed)}
}
