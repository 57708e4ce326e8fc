package partition

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"heatsink/internal/data/item"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// An item with a time to live has a small entry that holds its date. Entries must
// travel with their hash, so they can't be sorted by date. Instead the state knows
// the earliest date, and nothing happens until that has come. Then a pass walks
// the entries, deletes the items that are due, and learns the next earliest date.
// The leader's [Calendar] lets it skip most of them.
const (
	never = 0

	// After a pass the partition rests for each entry that was due and had to stay, since the next will read it again.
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
	st.Fence++ // evaluations have been taking dates from the old attribute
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
func expiryOf(attribute string, it item.Item) int64 {
	const lastDate = 1 << 40 // 30,000 years on; its milliseconds still fit
	if attribute == "" {
		return never
	}
	date, ok := it.Get(attribute).Whole()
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

func fileExpiry(w store.Writer, x *wire.Expiry, at place, date int64) {
	key := refiled(at, store.Expiries)
	w.Set(key, binary.BigEndian.AppendUint64(nil, uint64(date)))
	x.Earliest = earlier(x.Earliest, date)
	if bytes.Compare(key, x.Next) < 0 {
		x.EarliestPassed = earlier(x.EarliestPassed, date)
	}
}

func refileExpiry(w store.Writer, st *wire.PartitionState, at place, oldDate, date int64) {
	switch date {
	case oldDate:
	case never:
		w.Delete(refiled(at, store.Expiries))
	default:
		fileExpiry(w, st.Expiry, at, date)
	}
}

// untilPass returns how long it is until the next step of a pass over the entries, if one is to come.
func untilPass(x *wire.Expiry, clockMs uint64, wallMs int64) (ms int64, ok bool) {
	if len(x.GetNext()) > 0 {
		if wallMs == 0 { // it would pass over all that is due
			return noDateWaitMs, true
		}
		return 0, true
	}
	if x.GetEarliest() == never {
		return 0, false
	}
	return max(dueMs(x.Earliest)-wallMs, int64(x.RestUntilMs-clockMs)), true
}

// A passStep is a stretch of entries being looked at.
type passStep struct {
	route
	wire.PassStep
	wallMs, guessMs int64             // see NextStep
	hiddenIn        uint32            // the scopes of the cuts that are kept
	putOff          []*wire.SweptItem // due, but beyond what the step has work for
}

// deletes reports whether an item with this date is to go now.
func (p *passStep) deletes(date int64) bool {
	return date != never && dueMs(date) <= p.wallMs && max(p.wallMs, p.guessMs) < dueMs(date+maxOverdue)
}

func (p *passStep) read(disk store.Reader, st *wire.PartitionState, derived layout) {
	p.readEntries(disk)
	// Only the items know their sizes. If they prove large, the rest wait for the next step.
	work := 0
	for i, it := range p.Due {
		if work >= StepWork {
			p.Due, p.putOff = p.Due[:i:i], p.Due[i:]
			p.stopAt(refiled(it.Place, store.Expiries))
			break
		}
		// If the item itself doesn't agree that it is due, only its entry goes.
		old := load(disk, it.Place)
		if p.deletes(expiryOf(st.Expiry.Attribute, old.item)) {
			it = derived.expired(it.Place, old, it.Expiry)
			if p.hiddenIn != 0 {
				it.Undo = saveRow(disk, st.Desc.Table, it.Place, old.encode(), p.hiddenIn)
			}
			p.Due[i] = it
		}
		work += old.size + (len(it.Entries)+len(it.GlobalEntries))*writeWork
	}
}

func (p *passStep) readEntries(disk store.Reader) {
	p.EarliestPassed = p.skipped
	work := 0
	for i := range p.visits {
		v := &p.visits[i]
		work += writeWork // to seek
		read := walkOn(disk, v.Span, nil, &work, func(key, value []byte) int {
			date := int64(binary.BigEndian.Uint64(value))
			// The date that has surely passed may be years late, and then can't show that an item is not yet too old to delete.
			mayBeTooOld := p.wallMs < dueMs(date+maxOverdue) && dueMs(date+maxOverdue) <= p.guessMs
			if dueMs(date) > p.wallMs || mayBeTooOld {
				v.keep(key, date)
				p.pass(date)
				return 0
			}
			p.Due = append(p.Due, &wire.SweptItem{Place: refiled(key, store.Items), Expiry: date})
			return 2 * writeWork
		})
		if read.next != nil {
			v.End, p.visits = read.next, p.visits[:i+1]
			p.stopAt(read.next)
			return
		}
	}
}

// pass leaves an entry for the next pass.
func (p *passStep) pass(date int64) {
	p.EarliestPassed = earlier(p.EarliestPassed, date)
	if date != never && dueMs(date) <= p.wallMs {
		p.Passed++
	}
}

// command judges the items that have been written meanwhile as their writes leave them, since those come before it in the log.
func (p *passStep) command(st *wire.PartitionState, calendar *Calendar, written writtenItems, claim func(place []byte) bool) *wire.PassStep {
	for _, v := range p.visits {
		calendar.learn(v, familySpan(store.Expiries, st.Desc).End)
	}
	for _, it := range slices.Concat(p.putOff, slices.Collect(maps.Values(written))) {
		calendar.note(it.Place, it.Expiry)
	}
	p.Next, p.Due = p.next, slices.DeleteFunc(p.Due, written.has)
	for _, it := range written.within(p.stretch, store.Expiries) {
		if p.deletes(it.Expiry) && p.hiddenIn == 0 { // or else a backup may need its row, which the next pass will read
			p.Due = append(p.Due, it)
		} else {
			p.pass(it.Expiry)
		}
	}
	p.Due = slices.DeleteFunc(p.Due, func(it *wire.SweptItem) bool {
		if claim(it.Place) {
			return false
		}
		calendar.note(it.Place, it.Expiry)
		p.pass(it.Expiry)
		return true
	})
	return &p.PassStep
}

func applyPass(w store.Writer, st *wire.PartitionState, step *wire.PassStep) {
	x := st.Expiry
	x.Next, x.Passed, x.EarliestPassed = step.Next, x.Passed+step.Passed, earlier(x.EarliestPassed, step.EarliestPassed)
	for _, it := range step.Due {
		if it.Size > 0 {
			replace(w, st, it.Place, deletionOf(it))
			fileRecords(w, st, place(it.Place).hash(), recordsOfExpiry(st, it))
			if Files(st) {
				fileRow(w, st, &wire.HistoryRow{Hash: place(it.Place).hash(), Key: place(it.Place).key(), Records: 1, Patches: it.Patches, Expired: true})
			}
			applyUndo(w, st.Desc.Table, place(it.Place).hash(), place(it.Place).key(), it.Undo)
		} else {
			w.Delete(refiled(it.Place, store.Expiries))
		}
	}
	if len(x.Next) == 0 {
		st.Expiry = &wire.Expiry{
			Attribute:   x.Attribute,
			Earliest:    x.EarliestPassed,
			RestUntilMs: st.ClockMs + max(minRestMs, x.Passed*restPerEntryMs),
		}
	}
}
