package history

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// searchLimit bounds one search. Running out of time is a violation, never a pass.
	searchLimit = time.Minute
	// stretchLength is how many steps a stretch has before it is cut at the next chance.
	// Porcupine's memory grows with the square of the length.
	stretchLength = 200
)

// A step is an operation as the model sees it.
type step struct {
	*operation
	end    time.Duration
	knows  bool     // whether we know what the step found
	before []uint64 // if so, that list
}

// take is the sequential specification: it returns the list after the step,
// and whether the step could have happened on the given one.
func (s step) take(list []uint64) ([]uint64, bool) {
	if s.knows && !slices.Equal(list, s.before) {
		return nil, false
	}
	if !s.Kind.Writes() {
		return list, true
	}
	holds := s.IfLast == 0 || s.IfLast == last(list)
	if s.result != nil && s.result.Outcome == ConditionFailed {
		return list, !holds
	}
	switch {
	case !holds:
		return list, s.result == nil && s.seen == nil
	case s.Kind == Append:
		return append(slices.Clip(list), s.Op), true
	case s.Kind == Delete:
		return nil, true
	default:
		return []uint64{s.Op}, true
	}
}

// steps returns, by start, the steps that decide whether the item's history is linearizable.
//
// An undecided write that somebody saw was made, by the time it was first seen.
// One that nobody saw can be left out: whatever followed it directly was unseen
// too, or a blind overwrite. Only an undecided delete, which leaves no name
// behind, stays open for ever, and the search may put it last.
func (it *item) steps() []step {
	var steps []step
	for _, o := range it.ops {
		switch {
		case o.Kind == EventualRead || o.start == never:
		case o.result != nil:
			steps = append(steps, step{o, o.result.Ended, true, o.result.Saw.List})
		case o.seen != nil:
			steps = append(steps, step{o, max(o.start, o.seen.Ended), o.Kind == Append, o.found})
		case o.Kind == Delete:
			steps = append(steps, step{operation: o, end: never})
		}
	}
	steps = thinReads(steps, it.has(Delete))
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.start, b.start) })
	return steps
}

// thinReads keeps, of all the reads of one value, the first to end and the last to
// start. A value is current for one stretch of time, and if that stretch meets
// those two it meets the rest. This spares the search every subset of a crowd of
// reads. Absence is the one value that can come back.
func thinReads(steps []step, absenceRecurs bool) []step {
	var kept, absences []step
	edges := map[string][2]step{}
	for _, s := range steps {
		if s.Kind.Writes() && !s.onlyLooked() {
			kept = append(kept, s)
			continue
		}
		if absenceRecurs && len(s.before) == 0 {
			absences = append(absences, s)
			continue
		}
		value := fmt.Sprint(s.before)
		e, ok := edges[value]
		if !ok || s.end < e[0].end {
			e[0] = s
		}
		if !ok || s.start > e[1].start {
			e[1] = s
		}
		edges[value] = e
	}
	for _, e := range edges {
		kept = append(kept, e[0])
		if e[1].operation != e[0].operation {
			kept = append(kept, e[1])
		}
	}
	return append(kept, innermost(absences)...)
}

// innermost drops each of one value's reads that spans another: wherever that one fits, so does it.
func innermost(reads []step) (kept []step) {
	slices.SortStableFunc(reads, func(a, b step) int { return cmp.Or(cmp.Compare(b.start, a.start), cmp.Compare(a.end, b.end)) })
	for _, s := range reads {
		if len(kept) == 0 || s.end < kept[len(kept)-1].end {
			kept = append(kept, s)
		}
	}
	return kept
}

// onlyLooked reports whether the step is a write whose condition rightly failed, which makes it a read.
func (s step) onlyLooked() bool {
	if s.result == nil || s.result.Outcome != ConditionFailed {
		return false
	}
	_, right := s.take(s.before)
	return right
}

// A stretch of an item's steps can be checked by itself, from a known list.
type stretch struct {
	initial []uint64
	steps   []step
}

// stretches cuts the steps after ones that overlap no other and fix the item's list.
func stretches(steps []step) []stretch {
	var all []stretch
	var current stretch
	busyUntil := time.Duration(-1)
	for i, s := range steps {
		current.steps = append(current.steps, s)
		alone := busyUntil < s.start && i+1 < len(steps) && s.end < steps[i+1].start
		if alone && s.knows && len(current.steps) >= stretchLength {
			after, _ := s.take(s.before)
			all, current = append(all, current), stretch{initial: after}
		}
		busyUntil = max(busyUntil, s.end)
	}
	return append(all, current)
}

// A state is an item's list, and how many steps have found it so.
type state struct {
	list  []uint64
	found int
	// How many of the deletes that stay open for ever have been taken, and how many of those have yet to act.
	openDeletes, unspent int
}

// model is the specification, with two hints. A list never comes back, so it may be
// replaced only once every step that found it has been taken. Without that, the
// search learns of a skipped read only after trying every subset of the later ones.
// And the deletes that stay open are all alike, so they are taken in the order in which they began. Each acts
// only just before a step that found no item, since anywhere else it could as well come last.
func (s stretch) model() porcupine.Model {
	turns := map[*operation]int{}
	finders := map[uint64]int{} // by the list's last write
	for _, step := range s.steps {
		if step.knows && len(step.before) > 0 {
			finders[last(step.before)]++
		} else if step.end == never && step.IfLast == 0 {
			turns[step.operation] = len(turns)
		}
	}
	return porcupine.Model{
		Init: func() any { return state{list: s.initial} },
		Step: func(current, input, _ any) (bool, any) {
			now, step := current.(state), input.(step)
			if turn, open := turns[step.operation]; open {
				now.openDeletes, now.unspent = now.openDeletes+1, now.unspent+1
				return turn+1 == now.openDeletes, now
			}
			if step.knows && len(step.before) == 0 && len(now.list) > 0 && now.unspent > 0 && now.found == finders[last(now.list)] {
				now.list, now.found, now.unspent = nil, 0, now.unspent-1
			}
			if step.knows && len(now.list) > 0 {
				now.found++
			}
			after, ok := step.take(now.list)
			if last(after) == last(now.list) {
				return ok, now
			}
			return ok && now.found == finders[last(now.list)], state{list: after, openDeletes: now.openDeletes, unspent: now.unspent}
		},
		Equal: func(a, b any) bool {
			return a.(state).found == b.(state).found && a.(state).unspent == b.(state).unspent && slices.Equal(a.(state).list, b.(state).list)
		},
		DescribeOperation: func(input, _ any) string {
			s := input.(step)
			if s.result == nil {
				return fmt.Sprintf("%s %d, undecided", s.Kind, s.Op)
			}
			return fmt.Sprintf("%s %d after %d: %s", s.Kind, s.Op, s.result.Saw.Last(), s.result.Outcome)
		},
	}
}

func (s stretch) operations() []porcupine.Operation {
	ops := make([]porcupine.Operation, len(s.steps))
	var lanes []time.Duration // when each row of the picture is free again
	for i, step := range s.steps {
		lane := slices.IndexFunc(lanes, func(free time.Duration) bool { return free < step.start })
		if lane < 0 {
			lane, lanes = len(lanes), append(lanes, 0)
		}
		lanes[lane] = step.end
		ops[i] = porcupine.Operation{ClientId: lane, Input: step, Call: int64(step.start), Return: int64(step.end)}
	}
	return ops
}

func checkLinearizable(it *item, breach reporter) {
	for _, s := range stretches(it.steps()) {
		switch porcupine.CheckOperationsTimeout(s.model(), s.operations(), searchLimit) {
		case porcupine.Illegal:
			breach("%s has no legal order: %s", it.name, s.obstacle())
		case porcupine.Unknown:
			breach("%s could not be checked in %v, from %v on", it.name, searchLimit, s.steps[0].start)
		}
	}
}

// obstacle names the earliest step that the longest legal order leaves out.
func (s stretch) obstacle() string {
	_, info := porcupine.CheckOperationsVerbose(s.model(), s.operations(), searchLimit)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	left := slices.Clone(s.steps)
	for _, i := range longest {
		left[i].end = never
	}
	stuck := slices.MinFunc(left, func(a, b step) int { return cmp.Compare(a.end, b.end) })
	text := stuck.String() + " fits nowhere"
	for _, rival := range left {
		if rival.end != never && rival.operation != stuck.operation && rival.knows && stuck.knows && slices.Equal(rival.before, stuck.before) {
			return text + "; see also " + strings.TrimSuffix(rival.String(), ",")
		}
	}
	return text
}

func (s step) String() string {
	if s.result == nil {
		return fmt.Sprintf("undecided op %d, seen by %v,", s.Op, s.seen)
	}
	return fmt.Sprintf("%v, which saw %v,", s.result, s.before)
}

// Draw writes Porcupine's web page for the first stretch that has no legal order.
// It writes nothing if there is none.
func (h *History) Draw(page io.Writer) error {
	for _, it := range itemsOf(h) {
		for _, s := range stretches(it.steps()) {
			result, info := porcupine.CheckOperationsVerbose(s.model(), s.operations(), searchLimit)
			if result == porcupine.Illegal {
				return porcupine.Visualize(s.model(), info, page)
			}
		}
	}
	return nil
}
