package partition

import (
	"bytes"
	"encoding/binary"

	"heatsink/internal/data/item"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// An item with a time to live has a small entry that holds its date. Entries must
// travel with their hash, so they can't be sorted by date. Instead the state knows
// the earliest date, and nothing happens until that has come. Then a pass walks
// the entries, deletes the items that are due, and learns the next earliest date.
const (
	never = 0

	// After a pass the partition rests for each entry that it read in vain. However
	// large it is, it then reads some 200 of those a second, and deletes that much later.
	restPerEntryMs = 5
	minRestMs      = 1000

	// maxOverdue is in seconds. Like DynamoDB, we take a date over five years ago
	// for a mistake, or for a way to say "never", and keep the item.
	maxOverdue = 5 * 365 * 24 * 60 * 60
)

// followTTLSetting starts afresh if the entries were made from another attribute than the table's.
func followTTLSetting(w store.Writer, st *wire.PartitionState) {
	if !ttlSettingChanged(st) {
		return
	}
	if st.Expiry != nil {
		w.DeleteSpan(familySpan(store.Expiries, st.Desc))
		st.Expiry = nil
	}
	if attribute := st.Settings.GetTtlAttribute(); attribute != "" {
		st.Expiry = &wire.Expiry{Attribute: attribute}
		startCensus(st, 0)
	}
}

func ttlSettingChanged(st *wire.PartitionState) bool {
	return st.Settings.GetTtlAttribute() != st.Expiry.GetAttribute()
}

// expiryOf returns the Unix second after which the item may be deleted, or never.
func expiryOf(st *wire.PartitionState, it item.Item) int64 {
	const lastDate = 1 << 40 // 30,000 years on; its milliseconds still fit
	if st.Expiry == nil {
		return never
	}
	date, ok := it.Get(st.Expiry.Attribute).Whole()
	if !ok || date < 0 || date > lastDate {
		return never
	}
	return date
}

// dueMs is when the whole of a date's second has passed.
func dueMs(date int64) int64 { return (date + 1) * 1000 }

func earlier(a, b int64) int64 {
	if a == never || b != never && b < a {
		return b
	}
	return a
}

type expiryEntry struct {
	key  []byte
	date int64
}

func (e expiryEntry) file(w store.Writer, x *wire.Expiry) {
	w.Set(e.key, binary.BigEndian.AppendUint64(nil, uint64(e.date)))
	x.Earliest = earlier(x.Earliest, e.date)
	if bytes.Compare(e.key, x.Next) < 0 {
		x.EarliestPassed = earlier(x.EarliestPassed, e.date)
	}
}

func refileExpiry(w store.Writer, st *wire.PartitionState, at place, old, next item.Item) {
	switch date := expiryOf(st, next); date {
	case expiryOf(st, old):
	case never:
		w.Delete(refiled(at, store.Expiries))
	default:
		expiryEntry{refiled(at, store.Expiries), date}.file(w, st.Expiry)
	}
}

// untilPass returns how long it is until the next step of a pass over the entries, if one is to come.
func untilPass(x *wire.Expiry, clockMs uint64, wallMs int64) (ms int64, ok bool) {
	if len(x.GetNext()) > 0 {
		return 0, true
	}
	if x.GetEarliest() == never {
		return 0, false
	}
	return max(dueMs(x.Earliest)-wallMs, int64(x.RestUntilMs-clockMs)), true
}

func stepPass(rw store.ReadWriter, st *wire.PartitionState, wallMs int64) {
	x := st.Expiry
	var due [][]byte
	x.Next = walk(rw, familySpan(store.Expiries, st.Desc), x.Next, func(key, value []byte) int {
		date := int64(binary.BigEndian.Uint64(value))
		if dueMs(date) > wallMs {
			x.EarliestPassed, x.Passed = earlier(x.EarliestPassed, date), x.Passed+1
			return 0
		}
		due = append(due, bytes.Clone(key))
		return 2 * writeWork
	})
	// Only the items know their sizes. If they prove large, the rest wait for the next step.
	for work := 0; len(due) > 0; due = due[1:] {
		if work >= stepWork {
			x.Next = due[0]
			break
		}
		work += expire(rw, st, due[0], wallMs)
	}
	if x.Next == nil {
		st.Expiry = &wire.Expiry{
			Attribute:   x.Attribute,
			Earliest:    x.EarliestPassed,
			RestUntilMs: st.ClockMs + max(minRestMs, x.Passed*restPerEntryMs),
		}
	}
}

// expire removes an entry that is due and, if the item itself agrees, the item. It returns the item's size.
func expire(rw store.ReadWriter, st *wire.PartitionState, entry []byte, wallMs int64) int {
	at := place(refiled(entry, store.Items))
	old := load(rw, at)
	if date := expiryOf(st, old.item); date != never && dueMs(date) <= wallMs && wallMs < dueMs(date+maxOverdue) {
		replace(rw, st, at, old, row{})
	} else {
		rw.Delete(entry)
	}
	return old.size
}
