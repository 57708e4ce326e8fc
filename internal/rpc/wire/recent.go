package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// FastMs is how far ahead a write must be dated for its clock to count as fast. A busy table's successor
// tells copies of such writes by a list, since to bar their dates would shut out the clocks that are right.
const FastMs = 2000

// MaxSkewMs is how far from the true time a router lets a signature be dated (sigv4.MaxSkew).
const MaxSkewMs = 15 * 60_000

// MaxUUIDLeadMs is how far ahead a request ID that is a UUIDv7 may be dated.
const MaxUUIDLeadMs = 5 * 60_000

// WriteName stands for an item's key and a request ID, which together can run to 3 KiB. It is the same in every table.
func WriteName(key, id []byte) [16]byte {
	var room [128]byte
	sum := sha256.Sum256(append(append(binary.AppendUvarint(room[:0], uint64(len(key))), key...), id...))
	return [16]byte(sum[:])
}

// WriteDigest tells a retry from another write under the same ID. It is kept in the ID's record.
func WriteDigest(body []byte) uint64 { return xxhash.Sum64(body) }

// Fingerprint shortens a WriteName. Two must not collide: a restored table would refuse the new write, and its retries, for ten minutes.
func Fingerprint(name [16]byte) uint64 { return binary.BigEndian.Uint64(name[:]) }

// Bars reports whether a write may be a late copy, or a retry, of one to an earlier table of the same name.
func (w *EarlierWrites) Bars(write *Request) bool {
	return w.BarsCopy(write) || w.BarsRetriesAt(write.SignedMs)
}

// BarsRetriesAt reports whether, at that date, the table must refuse every write that may be a retry.
func (w *EarlierWrites) BarsRetriesAt(dateMs int64) bool {
	return w.GetRetriesUntilMs() != 0 && dateMs <= w.RetriesUntilMs
}

// WhyRetriesAreBarred is for the operator, and for the clients that are refused.
func (w *EarlierWrites) WhyRetriesAreBarred() string {
	date := func(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
	why := "The table holds writes from a backup of release 0.2, which lacks their request IDs, so one could apply twice. "
	if w.CopiesUntilMs != 0 {
		why += "Until " + date(w.CopiesUntilMs) + " it refuses every write. "
	}
	return why + "Until " + date(w.RetriesUntilMs) + " it refuses every write that may be a retry: an SDK's second or later attempt, " +
		"and any with X-Heatsink-Request-Id. A table that is restored under another name refuses none"
}

// BarsCopy is Bars for a write that is known to be its client's first attempt.
func (w *EarlierWrites) BarsCopy(write *Request) bool {
	if w == nil {
		return false
	}
	if BarsDate(w.Forgotten, write.SignedMs, 0) || w.CopiesUntilMs != 0 && write.SignedMs <= w.CopiesUntilMs {
		return true
	}
	if write.SignedMs > max(w.AllUntilMs, w.ListedUntilMs) {
		return false
	}
	_, listed := slices.BinarySearch(w.Fingerprints, Fingerprint(WriteName(write.Key, write.RequestId)))
	return listed || write.SignedMs <= w.AllUntilMs
}

// Aged returns what is kept after LateCopyLife: only dates, which a router accepts again if the clocks are set back.
func (w *EarlierWrites) Aged() *EarlierWrites {
	return &EarlierWrites{Forgotten: JoinDates(w.Forgotten, w.Signed)}
}
