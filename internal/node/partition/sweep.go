package partition

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// A sweep shares the log and the disk with clients' requests, so it does a short step of work at a time, and its node's
// budget for background work says how soon the next may follow. Work is counted in bytes read, or the like of them.
const (
	// StepWork is about the most that one step does.
	StepWork  = 128 << 10
	visitWork = 128  // to step to the next key
	writeWork = 1024 // to set or delete one

	// maxWallWaitMs bounds a wait for a date, because wall clocks get corrected.
	maxWallWaitMs = 60_000
	// noDateWaitMs is the same while no date is known, as for a few seconds after a start.
	noDateWaitMs = 1000
)

// NextStep returns a step for a leader to take now, or else when to ask again: zero if there is nothing to wait for.
// A write or a change of settings may bring that time forward. Asking reads nothing from disk.
// What is to be done, and how far it has got, is all in the replicated state, so a new leader carries on.
//
// clockMs is the partition's clock now. wallMs is a date that has surely passed, or zero if none is known.
// guessMs is the best guess at the date, which can only spare an item.
func NextStep(st *wire.PartitionState, calendar *Calendar, clockMs uint64, wallMs, guessMs int64) (step *Step, again time.Duration) {
	waitMs, ok := untilSweep(st, clockMs, wallMs)
	if !ok {
		return nil, 0
	}
	if waitMs > 0 {
		return nil, time.Duration(waitMs) * time.Millisecond
	}
	step = &Step{state: st.CloneVT(), calendar: calendar, clockMs: clockMs, layout: layoutOf(st), wallMs: wallMs, written: writtenItems{}}
	if wait, ok := untilPass(st.Expiry, clockMs, wallMs); ok && wait <= 0 {
		step.pass = &passStep{route: calendar.plan(st, wallMs), wallMs: wallMs, guessMs: guessMs, hiddenIn: hiddenIn(st.Cuts, nil)}
	}
	return step, 0
}

// Forget returns a step that only lets old request IDs and history go, or nil if none are old enough. It adds next to nothing to a disk.
func Forget(st *wire.PartitionState, clockMs uint64, wallMs int64) *Step {
	due := func(v *wire.Dedup_Volume) bool { return v.KeepUntilMs != 0 && clockMs >= v.KeepUntilMs }
	if wait, ok := untilTrim(st, clockMs); (!ok || wait > 0) && !slices.ContainsFunc(st.Dedup.GetVolumes(), due) {
		return nil
	}
	state := st.CloneVT()
	state.Census, state.Expiry = nil, nil
	return &Step{state: state, clockMs: clockMs, wallMs: wallMs, written: writtenItems{}}
}

// untilSweep returns how long it is until a sweep would do something, if one ever would.
func untilSweep(st *wire.PartitionState, clockMs uint64, wallMs int64) (ms int64, ok bool) {
	if ttlSettingChanged(st) {
		return 0, true
	}
	ms = math.MaxInt64
	for _, volume := range st.Dedup.GetVolumes() {
		if volume.KeepUntilMs != 0 {
			ms = min(ms, int64(volume.KeepUntilMs-clockMs))
		}
	}
	for _, volume := range st.Denials.GetVolumes() {
		if volume.Count > 0 {
			ms = min(ms, int64(volume.LatestMs+denialLifeMs-clockMs))
		}
	}
	if wait, ok := untilTrim(st, clockMs); ok {
		ms = min(ms, wait)
	}
	if st.Census != nil {
		ms = min(ms, int64(st.Census.NotBeforeMs-clockMs))
	}
	if wait, ok := untilPass(st.Expiry, clockMs, wallMs); ok {
		ms = min(ms, wait, maxWallWaitMs)
		if wallMs == 0 {
			ms = min(ms, noDateWaitMs)
		}
	}
	return ms, ms != math.MaxInt64
}

// A Step is one sweep being worked out while writes go on. A leader has one at a time, until it has applied.
type Step struct {
	state   *wire.PartitionState // a copy
	layout  layout
	clockMs uint64
	wallMs  int64

	census *censusStep
	pass   *passStep
	trim   *wire.TrimStep

	// Not for Read to touch:
	written  writtenItems
	calendar *Calendar
}

// Read does the slow part. It may run on any goroutine, while Wrote is called.
func (s *Step) Read(disk store.Reader) {
	st := s.state
	if st.Census != nil && s.clockMs >= st.Census.NotBeforeMs {
		s.census = new(censusStep)
		s.census.read(disk, st, s.layout)
	}
	if s.pass != nil {
		s.pass.read(disk, st, s.layout)
	}
	if wait, ok := untilTrim(st, s.clockMs); ok && wait <= 0 {
		s.trim = planTrim(disk, st, s.clockMs)
	}
}

// Wrote must be told, in order, of each write that was unapplied when the step began, or is logged
// before its command. Read may or may not see those, so what it finds of their items doesn't count.
func (s *Step) Wrote(w *wire.WriteCommand) {
	if w.Change != nil && w.Fence == s.state.Fence {
		at := placeOf(s.state.Desc.Table, w.Hash, w.Key)
		describe := s.layout.swept
		if w.Change.Expiry != never && dueMs(w.Change.Expiry) <= s.wallMs {
			describe = s.layout.expired
		}
		s.written[string(at)] = describe(at, decodeRow(w.Change.Row), w.Change.Expiry)
	}
}

// Command returns what to log, after Read. It calls claim for each item that is due, and leaves it for the next pass if that returns false. Otherwise the
// caller may log only those writes to the item whose evaluation began after the command had applied.
func (s *Step) Command(claim func(place []byte) bool) *wire.SweepCommand {
	cmd := &wire.SweepCommand{Fence: s.state.Fence, Generation: s.state.Desc.Generation, Trim: s.trim}
	if s.census != nil {
		cmd.Census = s.census.command(s.written)
	}
	if s.pass != nil {
		cmd.Pass = s.pass.command(s.state, s.calendar, s.written, claim)
	}
	return cmd
}

func applySweep(w store.Writer, st *wire.PartitionState, cmd *wire.SweepCommand) (took bool) {
	if cmd.Fence != st.Fence || cmd.Generation != st.Desc.Generation {
		return false
	}
	if cmd.Trim != nil {
		applyTrim(w, st, cmd.Trim)
	}
	// The pass goes second, since it may delete what the census has counted. It can't have
	// seen the entries that the census files, so it takes them for passed.
	if cmd.Census != nil {
		applyCensus(w, st, cmd.Census)
	}
	if cmd.Pass != nil {
		for _, it := range cmd.Census.GetExpiring() {
			st.Expiry.EarliestPassed = earlier(st.Expiry.EarliestPassed, it.Expiry)
		}
		applyPass(w, st, cmd.Pass)
	}
	return true
}

// swept returns what a step needs to know of an item, whether to count it or to delete it.
func (l layout) swept(at place, r row, expiry int64) *wire.SweptItem {
	return &wire.SweptItem{
		Place: at, Size: uint32(r.size), Expiry: expiry,
		Entries: entryChanges(l.indexes, at.key(), r, row{}), GlobalEntries: l.globalChanges(at.key(), r, row{}),
	}
}

// expired is swept for an item that may be deleted.
func (l layout) expired(at place, r row, expiry int64) *wire.SweptItem {
	it := l.swept(at, r, expiry)
	if l.history {
		it.Patches = l.patch(r.item, nil)
	}
	return it
}

// deletionOf returns the change that deletes an item which a step has met. Global indexes are left to recordsOfExpiry.
func deletionOf(it *wire.SweptItem) *wire.Change {
	return &wire.Change{OldSize: it.Size, OldExpiry: it.Expiry, Entries: it.Entries}
}

// writtenItems holds items by their places, as the log will leave them. A deleted one has no size.
type writtenItems map[string]*wire.SweptItem

func (w writtenItems) has(it *wire.SweptItem) bool { return w[string(it.Place)] != nil }

// within returns, in order, those whose keys in the family lie in the stretch.
func (w writtenItems) within(s stretch, family store.Family) (items []*wire.SweptItem) {
	for _, at := range slices.Sorted(maps.Keys(w)) {
		if it := w[at]; s.Contains(refiled(it.Place, family)) {
			items = append(items, it)
		}
	}
	return items
}

// A stretch is the part of a span that one step covers.
type stretch struct {
	store.Span
	next []byte // where the next step begins, or nil after the last
}

func (s *stretch) stopAt(key []byte) { s.End, s.next = key, key }

// walk visits one step's worth of a span, from a position on. visit returns the work that each pair makes.
func walk(r store.Reader, span store.Span, position []byte, visit func(key, value []byte) int) stretch {
	return walkOn(r, span, position, new(int), visit)
}

// walkOn is walk for a step that has done some work already, to which it adds.
func walkOn(r store.Reader, span store.Span, position []byte, work *int, visit func(key, value []byte) int) stretch {
	if bytes.Compare(position, span.End) >= 0 { // it was inherited at a split
		return stretch{}
	}
	if bytes.Compare(position, span.Start) > 0 {
		span.Start = position
	}
	s := stretch{Span: span}
	r.Scan(span, false, func(key, value []byte) bool {
		if *work >= StepWork {
			s.stopAt(bytes.Clone(key))
			return false
		}
		*work += visitWork + visit(key, value)
		return true
	})
	return s
}

// SweptHashes returns the hashes of the items that a sweep may delete.
func SweptHashes(cmd *wire.SweepCommand) (hashes []uint64) {
	for _, it := range cmd.Pass.GetDue() {
		hashes = append(hashes, place(it.Place).hash())
	}
	return hashes
}
