package usage

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"

	"heatsink/internal/fairness/traffic"
	"heatsink/internal/rpc/wire"
)

const (
	// A peak is the sum of all routers' counts for one slot. Those sums are kept for settleAfter.
	// After an outage they are kept for routers that are catching up, of which none may run more than window ahead.
	settleAfter, window = minute, 2 * minute
	// forgetAfter is how long a router that has fallen silent may still be serving, as in the cluster's status.
	forgetAfter = hour
	// lateness is how long after its end all routers have reported a slot.
	lateness = 3 * second
)

// A tally adds up routers' slots for one term. It has no lock, clock or disk.
//
// A slot counts toward the sums once, ever: see run.Counted. It counts toward the peaks once in each term, which
// is harmless for a maximum, and lets a successor add up a moment of which its predecessor had saved only a part.
type tally struct {
	beganMs, forgottenMs int64 // as in the index
	settledMs            int64
	runs                 map[uint64]*run
	slots                map[int64]map[uint64][2]uint64 // by start and table: halves read and written
	unsaved              additions
}

type run struct {
	*wire.UsageRun
	next      uint64 // the first slot that this term hasn't heard
	reachedMs int64  // where those before it end
	heardMs   int64
	behind    bool // it has more to report
}

// additions are what has yet to be added to the files, by hour.
type additions map[int64]*addition

type addition struct {
	rows map[uint64]*row // by table
	gaps uint32
}

func (all additions) at(date int64) *addition {
	start := floor(date, hour)
	if all[start] == nil {
		all[start] = &addition{rows: map[uint64]*row{}}
	}
	return all[start]
}

func (a *addition) row(table uint64) *row {
	r := a.rows[table]
	if r == nil {
		r = new(row)
		a.rows[table] = r
	}
	return r
}

func newTally(now int64, index *wire.UsageIndex) *tally {
	t := &tally{
		beganMs: index.BeganMs, forgottenMs: index.ForgottenMs, settledMs: min(index.SettledMs, now),
		runs: map[uint64]*run{}, slots: map[int64]map[uint64][2]uint64{}, unsaved: additions{},
	}
	for _, saved := range index.Runs {
		t.runs[saved.Id] = &run{UsageRun: saved.CloneVT(), reachedMs: t.settledMs, heardMs: now, behind: !saved.Ended}
	}
	return t
}

// hear takes as much of a report as it can, or with full set nothing. It returns the number of the slot that is wanted next.
func (t *tally) hear(now int64, report *wire.UsageReport, full bool) (next uint64) {
	r := t.runs[report.Run]
	if r == nil {
		r = &run{UsageRun: &wire.UsageRun{Id: report.Run, Address: report.Address, BeganMs: min(report.BeganMs, now)}, reachedMs: t.settledMs}
		if r.BeganMs <= t.forgottenMs {
			r.FloorMs = t.forgottenMs
		}
		r.UntilMs, t.runs[r.Id] = max(r.BeganMs, r.FloorMs, t.beganMs), r
	}
	r.heardMs, r.next = now, max(r.next, report.Oldest)
	t.settle(now)
	for i, slot := range report.Slots {
		if report.First+uint64(i) == r.next && !full {
			t.take(now, r, slot)
		}
	}
	r.behind = report.More || r.next < report.First+uint64(len(report.Slots))
	r.Ended = r.Ended || report.Last && !r.behind
	return r.next
}

// settle forgets the sums of slots to which no router is expected to add.
func (t *tally) settle(now int64) {
	settled := now - settleAfter
	for _, r := range t.runs {
		if r.behind && now-r.heardMs < silence {
			settled = min(settled, r.reachedMs)
		}
	}
	t.settledMs = min(max(t.settledMs, floor(settled, slotSpan)), now) // the date may have gone back
	maps.DeleteFunc(t.slots, func(start int64, _ map[uint64][2]uint64) bool { return start < t.settledMs })
}

// take adds a run's next slot, unless that has to wait for other routers.
func (t *tally) take(now int64, r *run, slot *wire.UsageSlot) {
	plausible := func(date int64) int64 { return min(max(date, now-kept), now) }
	from, until := plausible(slot.FromMs), plausible(slot.UntilMs)
	middle := (from + until) / 2 // since its ends are a little late
	start := floor(middle, slotSpan)
	if r.reachedMs = start; start >= t.settledMs+window {
		return
	}
	isNew := r.next >= r.Counted
	if r.next > r.Counted { // the router had no room for those between, or the catalog has gone back
		t.miss(r, from)
	}
	if r.next, r.reachedMs = r.next+1, until; isNew {
		r.Counted, r.UntilMs = r.next, until
	}
	switch {
	case len(slot.Tables) == 0:
	case middle <= r.FloorMs: // it may have been counted
		t.unsaved.at(start).gaps |= wire.UsageGap_ROUTER.Bit()
	default:
		t.add(start, slot, isNew)
	}
}

func (t *tally) add(start int64, slot *wire.UsageSlot, isNew bool) {
	to, sums := t.unsaved.at(start), t.slots[start]
	if sums == nil {
		sums = make(map[uint64][2]uint64, len(slot.Tables))
		t.slots[start] = sums
	}
	if isNew && start < t.settledMs {
		to.gaps |= wire.UsageGap_PEAK.Bit()
	}
	for i, table := range slot.Tables {
		var more row
		copy(more[:peakReads], slot.Halves[i*len(traffic.Units{}):])
		sum := sums[table]
		sum[0], sum[1] = sum[0]+more[traffic.Reads], sum[1]+more[traffic.Writes]
		if sums[table] = sum; !isNew {
			more = row{}
		}
		more[peakReads], more[peakWrites] = sum[0], sum[1]
		to.row(table).add(&more)
	}
}

// miss notes that what a run counted after its last known slot, and until a date, will never come.
func (t *tally) miss(r *run, until int64) {
	slog.Warn("usage: some of a router's counts are lost", "router", r.Address, "seconds", (until-r.UntilMs)/second)
	for start := floor(max(r.UntilMs, until-kept), hour); start < until; start += hour {
		t.unsaved.at(start).gaps |= wire.UsageGap_ROUTER.Bit()
	}
}

// endOf returns the latest date at which a silent run may have been serving: when another took its address, or else now.
func endOf(silent *wire.UsageRun, all []*wire.UsageRun, now int64) int64 {
	for _, other := range all {
		if other.Address == silent.Address && other.BeganMs > silent.UntilMs {
			now = min(now, other.BeganMs)
		}
	}
	return now
}

// cut returns what is to be saved, with an index that has only the tally's own fields.
func (t *tally) cut(now int64) (additions, *wire.UsageIndex) {
	t.settle(now)
	var all []*wire.UsageRun
	for _, r := range t.runs {
		all = append(all, r.UsageRun)
	}
	slices.SortFunc(all, func(a, b *wire.UsageRun) int { return cmp.Compare(a.Id, b.Id) })
	index := &wire.UsageIndex{BeganMs: t.beganMs, SettledMs: t.settledMs}
	for _, listed := range all {
		r := t.runs[listed.Id]
		if now-r.UntilMs < forgetAfter || now-r.heardMs < settleAfter {
			index.Runs = append(index.Runs, r.CloneVT())
			continue
		}
		if !r.Ended {
			t.miss(r, endOf(listed, all, now))
		}
		t.forgottenMs = max(t.forgottenMs, r.UntilMs)
		delete(t.runs, r.Id)
	}
	taken := t.unsaved
	t.unsaved, index.ForgottenMs = additions{}, t.forgottenMs
	return taken, index
}

// rates returns a table's consumption in the latest slot that all routers should have reported, or nil if this term hasn't heard them all.
func (t *tally) rates(now int64) func(table uint64) *wire.UsageRates {
	start := floor(now-lateness, slotSpan) - slotSpan
	known := len(t.runs) > 0
	for _, r := range t.runs {
		known = known && !(r.behind && now-r.heardMs < silence && r.reachedMs <= start)
	}
	return func(table uint64) *wire.UsageRates {
		if !known {
			return nil
		}
		sum := t.slots[start][table]
		return ratesOf(sum[0], sum[1])
	}
}

// ratesOf takes the halves of one slot.
func ratesOf(reads, writes uint64) *wire.UsageRates {
	const each = float64(traffic.HalvesInAUnit * slotSpan / second)
	return &wire.UsageRates{Reads: float64(reads) / each, Writes: float64(writes) / each}
}
