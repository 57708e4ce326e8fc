package partition

import (
	"cmp"
	"encoding/binary"
	"slices"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// A ban denies a hot item's writes ahead of time (node/shard/retry_doc.go). Bans are in the state, so a leader finds them without the disk.
// Whatever is done to them here may only make them stop more, until they are as old as a denial gets.
const (
	// MaxBans bounds the items that a partition starts bans for, since its state is saved with every batch of entries.
	MaxBans = 128
	// maxTerms is one for the past, one for this second, and one for the next.
	maxTerms = 3
)

// CompareBans gives the order of wire.Bans.
func CompareBans(a, b *wire.Ban) int {
	return cmp.Or(cmp.Compare(a.Hash, b.Hash), cmp.Compare(a.Item, b.Item))
}

func findBan(bans *wire.Bans, hash, item uint64) (int, bool) {
	return slices.BinarySearchFunc(bans.GetBans(), [2]uint64{hash, item}, func(b *wire.Ban, to [2]uint64) int {
		return cmp.Or(cmp.Compare(b.Hash, to[0]), cmp.Compare(b.Item, to[1]))
	})
}

// BanOn returns an item's ban, or nil. The bans may be nil.
func BanOn(bans *wire.Bans, hash, item uint64) *wire.Ban {
	if i, found := findBan(bans, hash, item); found {
		return bans.Bans[i]
	}
	return nil
}

func applyBans(st *wire.PartitionState, more *wire.Bans) (took bool) {
	for _, b := range more.Bans {
		if !st.Desc.Range().Contains(b.Hash) { // a split got in first
			return false
		}
	}
	addBans(st, more.CloneVT())
	keepBans(st)
	return true
}

// addBans takes over its argument.
func addBans(st *wire.PartitionState, more *wire.Bans) {
	if st.Bans == nil {
		st.Bans = new(wire.Bans)
	}
	bans := st.Bans
	bans.WaryUntilMs = max(bans.WaryUntilMs, more.WaryUntilMs)
	for _, b := range more.Bans {
		i, found := findBan(bans, b.Hash, b.Item)
		if !found {
			bans.Bans = slices.Insert(bans.Bans, i, b)
			continue
		}
		terms := append(bans.Bans[i].Terms, b.Terms...)
		slices.SortStableFunc(terms, func(a, b *wire.Ban_Term) int { return cmp.Compare(a.UntilMs, b.UntilMs) })
		for len(terms) > maxTerms {
			terms = slices.Replace(terms, 0, 2, terms[0].Join(terms[1]))
		}
		bans.Bans[i].Terms = terms
	}
}

func endOf(b *wire.Ban) uint64 { return b.Terms[len(b.Terms)-1].UntilMs }

// EndOfBans returns when the last term ends, or zero.
func EndOfBans(st *wire.PartitionState) (endMs uint64) {
	for _, b := range st.Bans.GetBans() {
		endMs = max(endMs, endOf(b))
	}
	return endMs
}

// outlived reports whether no router would any longer accept an attempt that the ban stops.
func outlived(b *wire.Ban, clockMs uint64) bool { return clockMs >= endOf(b)+denialLifeMs }

// CountBans leaves out those that are only waiting to be dropped.
func CountBans(st *wire.PartitionState, clockMs uint64) (n int) {
	for _, b := range st.Bans.GetBans() {
		if !outlived(b, clockMs) {
			n++
		}
	}
	return n
}

// keepBans drops those that are outlived, or another piece's.
func keepBans(st *wire.PartitionState) {
	bans := st.Bans
	if bans == nil {
		return
	}
	bans.Bans = slices.DeleteFunc(bans.Bans, func(b *wire.Ban) bool { return outlived(b, st.ClockMs) || !st.Desc.Range().Contains(b.Hash) })
	bans.LatestMs = max(bans.WaryUntilMs, EndOfBans(st))
	if len(bans.Bans) == 0 && bans.WaryUntilMs <= st.ClockMs {
		st.Bans = nil
	}
}

func forgetOldBans(st *wire.PartitionState) {
	if st.Bans != nil && st.ClockMs >= st.Bans.LatestMs+denialLifeMs {
		st.Bans = nil
	}
}

// joinBans puts the right side's times on the left's clock. The left must have the joined range.
func joinBans(left, right *wire.PartitionState) {
	theirs := right.Bans
	if theirs == nil {
		return
	}
	onLeft := func(ms uint64) uint64 { return uint64(max(int64(left.ClockMs+ms-right.ClockMs), 1)) }
	if theirs.WaryUntilMs != 0 {
		theirs.WaryUntilMs = onLeft(theirs.WaryUntilMs)
	}
	for _, b := range theirs.Bans {
		for _, t := range b.Terms {
			t.UntilMs = onLeft(t.UntilMs)
		}
	}
	addBans(left, theirs)
	keepBans(left)
}

// listBans is for the next table of a name. Nobody knows which writes were throttled under a ban, so that must refuse their dates.
func listBans(st *wire.PartitionState, writes *wire.RecentWrites) {
	for _, b := range st.Bans.GetBans() {
		for _, t := range b.Terms {
			latest := latestStoppedMs(t.SignedUntilS)
			writes.TooMany, writes.LatestSignedMs, writes.LatestOtherMs = true, max(writes.LatestSignedMs, latest), max(writes.LatestOtherMs, latest)
		}
	}
}

// A DrawSearch looks for the results that routers must be told of, before they may use a ban.
type DrawSearch struct {
	Table, Hash uint64
	From, To    uint32 // lots; the last is left out
	Most        int
}

// maxSearchBytes bounds a search among results that hold large items.
const maxSearchBytes = 4 << 20

// Run returns the draws of all results from some lot on, in order. That lot is From unless there are too many.
// It stops looking once the effort has passed the limit, and then the rest means nothing.
func (q DrawSearch) Run(disk store.Reader, maxEffort int) (draws []wire.Draw, from uint32, effort int) {
	from = q.From
	for volume := range uint32(volumes) {
		prefix := slices.Clip(binary.BigEndian.AppendUint64(volumePrefix(q.Table, volume), q.Hash))
		span := store.Under(prefix)
		if span.Start = binary.BigEndian.AppendUint16(prefix, uint16(q.From)); q.To < wire.Lots {
			span.End = binary.BigEndian.AppendUint16(prefix, uint16(q.To))
		}
		found, bytesRead := 0, 0
		effort += lookupEffort
		disk.Scan(span, true, func(key, value []byte) bool {
			_, name := splitRecordKey(key)
			found, bytesRead, effort = found+1, bytesRead+len(value), effort+blockEffort+len(value)/bytesPerEffort
			if found > q.Most || bytesRead > maxSearchBytes {
				from = max(from, wire.LotOf(wire.DrawOf(name))+1)
				return false
			}
			draws = append(draws, wire.DrawOf(name))
			return effort <= maxEffort
		})
	}
	slices.Sort(draws)
	if draws = slices.Compact(draws); len(draws) > q.Most {
		from = max(from, wire.LotOf(draws[len(draws)-q.Most-1])+1)
	}
	return DrawsFrom(draws, from), from, effort
}

// DrawsFrom returns the end of a list that is in order.
func DrawsFrom(draws []wire.Draw, lot uint32) []wire.Draw {
	i, _ := slices.BinarySearchFunc(draws, lot, func(d wire.Draw, lot uint32) int { return cmp.Compare(wire.LotOf(d), lot) })
	return draws[i:]
}
