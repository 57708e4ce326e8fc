package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// FastMs is how far ahead a write must be dated for its clock to count as fast. A busy table's successor
// tells copies of such writes by a list, since to bar their dates would shut out the clocks that are right.
const FastMs = 2000

// WriteName stands for an item's key and a request ID, which together can run to 3 KiB. It is the same in every table.
func WriteName(key, id []byte) [16]byte {
	var room [128]byte
	sum := sha256.Sum256(append(append(binary.AppendUvarint(room[:0], uint64(len(key))), key...), id...))
	return [16]byte(sum[:])
}

// Fingerprint shortens a WriteName. Two must not collide: a restored table would refuse the new write, and its retries, for ten minutes.
func Fingerprint(name [16]byte) uint64 { return binary.BigEndian.Uint64(name[:]) }

// Bars reports whether a write may be a late copy of one to an earlier table of the same name.
func (w *EarlierWrites) Bars(write *Request) bool {
	if w == nil {
		return false
	}
	if BarsDate(w.Forgotten, write.SignedMs, 0) {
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
