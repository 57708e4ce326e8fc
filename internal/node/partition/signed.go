package partition

import (
	"bytes"
	"slices"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

// checkSigned bars a write without a record if it might once have had one.
func (b Basis) checkSigned(signedMs int64) error {
	if latecopy.BarsDate(b.forgottenSigned, signedMs, b.wallMs) {
		return errStale
	}
	return nil
}

// signedDates is a copy of a volume's ranges of dates, which change in place.
type signedDates [latecopy.MaxDateRanges]struct{ firstMs, lastMs int64 }

func copyDates(list []*wire.DateRange) (dates signedDates) {
	for i, r := range list {
		dates[i].firstMs, dates[i].lastMs = r.FirstMs, r.LastMs
	}
	return dates
}

// willBar reports whether the date will be barred once the volume has been forgotten.
func (d *signedDates) willBar(signedMs int64) bool {
	for _, r := range d {
		if r.firstMs-promisedMs <= signedMs && signedMs <= r.lastMs+promisedMs {
			return true
		}
	}
	return false
}

// mustRecordAgain reports whether a retry was signed so long after its first attempt that a copy of it
// would pass for a new write once the record has gone. The new record has its own date.
func (q request) mustRecordAgain(r store.Reader, b Basis, req *wire.Request, first Outcome) bool {
	signedMs := req.SignedMs
	if signedMs == 0 || bytes.Equal(first.Body, mismatch) {
		return false
	}
	inUse, barring := 0, []uint32(nil)
	for i := range uint32(volumes) {
		if b.inUse[i] {
			inUse++
		}
		if b.inUse[i] && b.signed[i].willBar(signedMs) {
			barring = append(barring, i)
		}
	}
	if len(barring) == inUse { // as a rule, and then it doesn't matter which volume has the record
		return false
	}
	return !slices.ContainsFunc(barring, func(volume uint32) bool {
		record, holds := r.Get(q.keyIn(b.table, volume))
		return holds && !marked(record, barMark)
	})
}

// A Listing finds the writes that a deleted partition remembers, stored or denied, so that the next table of its name can tell copies of them.
type Listing struct {
	writes *wire.RecentWrites
	spans  []store.Span

	denials denialListing
}

// ListWrites takes what it needs of the state.
func ListWrites(st *wire.PartitionState) Listing {
	l := Listing{writes: &wire.RecentWrites{First: st.Desc.First, Last: st.Desc.Last, Forgotten: latecopy.JoinDates(st.Dedup.GetForgottenSigned(), nil)}}
	for i, volume := range st.Dedup.GetVolumes() {
		if volume.KeepUntilMs != 0 {
			l.spans = append(l.spans, volumeSpan(st.Desc, uint32(i)))
			l.writes.AheadMs = max(l.writes.AheadMs, volume.SignedAheadMs)
			l.writes.NewestUuidMs = max(l.writes.NewestUuidMs, volume.NewestUuidMs)
			l.writes.LatestOtherMs = max(l.writes.LatestOtherMs, latestOther(volume))
		}
		l.writes.Signed = latecopy.JoinDates(l.writes.Signed, volume.Signed)
		for _, r := range volume.Signed {
			l.writes.LatestSignedMs = max(l.writes.LatestSignedMs, r.LastMs)
		}
	}
	l.denials = listDenials(st, l.writes)
	listBans(st, l.writes)
	return l
}

// Read lists the writes, and those of fast clocks apart, each unless there are more than the limit.
// It returns nil if that would take more than the effort.
func (l Listing) Read(r store.Reader, limit, maxEffort int) *wire.RecentWrites {
	const effortEach = 50
	writes, effort, bytesRead := l.writes.CloneVT(), 0, 0
	anyFast := writes.AheadMs > latecopy.FastMs || l.denials.anyFast
	wantsMore := func() bool { return effort <= maxEffort && (!writes.TooMany || anyFast && !writes.TooManyFast) }
	add := func(fingerprint uint64, fast bool) {
		if !writes.TooMany {
			writes.Fingerprints = append(writes.Fingerprints, fingerprint)
			writes.TooMany = len(writes.Fingerprints) > limit
		}
		if fast {
			writes.Fast = append(writes.Fast, fingerprint)
			writes.TooManyFast = len(writes.Fast) > limit
		}
	}
	for i, span := range slices.Concat(l.spans, l.denials.spans) {
		r.Scan(span, false, func(key, value []byte) bool {
			effort, bytesRead = effort+effortEach+len(value)/bytesPerEffort, bytesRead+len(key)+len(value)
			if limit == 0 || bytesRead > maxListingBytes {
				writes.TooMany, writes.TooManyFast = true, anyFast
				return false
			}
			if i < len(l.spans) {
				_, name := splitRecordKey(key)
				add(wire.Fingerprint(name), marked(value, fastMark))
			} else {
				l.denials.read(key, value, add)
			}
			return wantsMore()
		})
		if !wantsMore() {
			break
		}
	}
	if effort > maxEffort {
		return nil
	}
	if writes.TooMany {
		writes.Fingerprints = nil
	}
	if writes.TooManyFast {
		writes.Fast = nil
	}
	return writes
}

// maxListingBytes is about two million records, or fewer that hold large results.
const maxListingBytes = 100 << 20
