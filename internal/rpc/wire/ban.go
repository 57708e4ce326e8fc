package wire

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"heatsink/internal/data/item"
)

// Lots is how many there are. As a first lot, it stands for none.
const Lots = 1 << 16

// A Draw is the start of a WriteName, so all attempts at a write have the same, at every router. Results lie on the disk in that order.
type Draw = uint32

// DrawOf takes a WriteName.
func DrawOf(name [16]byte) Draw { return binary.BigEndian.Uint32(name[:]) }

// LotOf returns the lot, by which a hot item's writes are let through: the lowest first.
func LotOf(d Draw) uint32 { return d >> 16 }

// FirstLotOf returns where the highest lots begin that make up a share of all.
func FirstLotOf(share float64) uint32 { return uint32((1 - share) * Lots) }

// ShareFrom is the inverse of FirstLotOf.
func ShareFrom(lot uint32) float64 { return 1 - float64(lot)/Lots }

// ItemOf tells a partition key's items apart. It is zero for a Query, and on a table with no sort key.
func ItemOf(key item.Key) uint64 {
	if len(key) == 0 || len(key.Partition()) == len(key) {
		return 0
	}
	return xxhash.Sum64(key)
}

// Bannable reports whether a request is of the kind that bans concern. A transaction is never throttled without a question.
func (r *Request) Bannable() bool { return r.Kind == Request_WRITE && r.Step == nil }

// outcountsBans reports whether an attempt is an SDK's retry under its own ID. A ban stands for denials of first attempts, which don't stop
// those. And it can't stand for a retry's denial, which must stop the earlier attempts whatever their dates.
func (a Attempt) outcountsBans() bool { return a.CountDecides() && a.Count() > 1 }

// Stops reports whether the term denies an attempt that reached its router at this time.
func (t *Ban_Term) Stops(lot uint32, a Attempt, bornMs int64) bool {
	return lot >= t.FromLot && (bornMs <= int64(t.UntilMs) || a.Signed() != 0 && a.Signed() <= t.SignedUntilS && !a.outcountsBans())
}

// Join returns a term that stops all that either does. It accepts nil.
func (t *Ban_Term) Join(other *Ban_Term) *Ban_Term {
	if t == nil {
		return other
	}
	return &Ban_Term{FromLot: min(t.FromLot, other.FromLot), SignedUntilS: max(t.SignedUntilS, other.SignedUntilS), UntilMs: max(t.UntilMs, other.UntilMs)}
}

// ClosedFrom returns the lowest lot that is stopped at this time whatever its date. It accepts nil.
func (b *Ban) ClosedFrom(clockMs uint64) uint32 {
	from := uint32(Lots)
	for _, t := range b.GetTerms() {
		if clockMs <= t.UntilMs {
			from = min(from, t.FromLot)
		}
	}
	return from
}

// ClosedFrom is the same as a Ban's.
func (h *BanHint) ClosedFrom(nowNs int64) uint32 {
	from := uint32(Lots)
	for _, t := range h.Terms {
		if nowNs < t.UntilNs {
			from = min(from, t.FromLot)
		}
	}
	return from
}

// UntilNs is when the last term ends.
func (h *BanHint) UntilNs() (until int64) {
	for _, t := range h.Terms {
		until = max(until, t.UntilNs)
	}
	return until
}

// Lists reports whether a write may have a result, or get one in spite of the ban.
func (h *BanHint) Lists(d Draw) bool {
	_, stored := slices.BinarySearch(h.Stored, d)
	return stored || slices.Contains(h.Paroled, d)
}

// Denies reports whether an attempt may be throttled now without a question: none has taken effect, and neither it nor an earlier one will.
func (h *BanHint) Denies(nowNs int64, d Draw, a Attempt) bool {
	covers := func(t *BanHint_Term) bool {
		return nowNs < t.UntilNs && LotOf(d) >= t.FromLot && a.Signed() <= t.SignedUntilS
	}
	return a.Signed() != 0 && !a.outcountsBans() && LotOf(d) >= h.ListedFrom && slices.ContainsFunc(h.Terms, covers) && !h.Lists(d)
}

// DigestOfDraws is for BanHint.List.
func DigestOfDraws(draws []Draw) uint64 {
	packed := make([]byte, 0, 4*len(draws))
	for _, d := range draws {
		packed = binary.BigEndian.AppendUint32(packed, d)
	}
	return xxhash.Sum64(packed)
}
