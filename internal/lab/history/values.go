package history

import (
	"slices"
	"time"
)

// checkKept finds acknowledged writes that were lost. A write is accounted for if
// a later write found it, or the last strong read did, or something whose answer
// we lack may have overwritten it.
func checkKept(it *item, breach reporter) {
	kept := map[uint64]bool{}
	successor := map[uint64]*operation{}
	blindUntil := time.Duration(-1)
	for _, o := range it.ops {
		switch {
		case o.applied():
			for _, op := range o.result.Saw.List {
				kept[op] = true
			}
			last := o.result.Saw.Last()
			if rival := successor[last]; rival != nil && last != 0 {
				breach("%v and %v both came straight after op %d, so one was lost", rival.result, o.result, last)
			}
			successor[last] = o
		case o.undecided() && o.Kind == Delete:
			blindUntil = never
		case o.undecided() && o.Kind != Append && o.seen != nil:
			blindUntil = max(blindUntil, o.seen.Ended)
		}
	}
	final := it.lastStrongRead()
	if final == nil {
		return
	}
	for _, o := range it.ops {
		if o.applied() && o.Kind != Delete && o.start > blindUntil && o.result.Ended < final.Sent &&
			!kept[o.Op] && !slices.Contains(final.Saw.List, o.Op) {
			breach("%v is gone: no write found it, and %v returned %v", o.result, final, final.Saw)
		}
	}
}

// checkRefusals finds writes that showed although every attempt so far had been refused.
func checkRefusals(it *item, breach reporter) {
	for _, o := range it.ops {
		if o.seen != nil && o.seen.Ended < o.start {
			breach("%v saw op %d, of which no attempt had been accepted", o.seen, o.Op)
		}
	}
}

// checkWritten finds answers, those of eventual reads above all, with a value that no write made.
func checkWritten(it *item, breach reporter) {
	for _, a := range it.answers {
		for i, op := range a.Saw.List {
			switch w := it.writes[op]; {
			case w == nil || w.Kind == Delete || w.Kind == ConditionCheck:
				breach("%v saw op %d, which never wrote to this key", a, op)
			case w.result != nil && w.result.Outcome == ConditionFailed:
				breach("%v saw op %d, whose condition failed", a, op)
			case w.Kind != Append && i > 0:
				breach("%v saw %v, though op %d empties the list", a, a.Saw, op)
			case w.applied() && w.Kind == Append && !slices.Equal(a.Saw.List[:i], w.result.Saw.List):
				breach("%v saw %v, but op %d was appended to %v", a, a.Saw, op, w.result.Saw)
			}
		}
	}
}

// checkOnce finds writes that took effect twice, and replays that differ from the first result.
func checkOnce(it *item, breach reporter) {
	for _, a := range it.answers {
		if w := it.writes[a.Op]; w != nil {
			first := w.result
			if a.Outcome != first.Outcome || a.Saw.Count != first.Saw.Count || !slices.Equal(a.Saw.List, first.Saw.List) {
				breach("%v found %v, but its replay %v found %v", first, first.Saw, a, a.Saw)
			}
			if slices.Contains(a.Saw.List, a.Op) {
				breach("%v found itself already made: %v", a, a.Saw)
			}
		}
		for i, op := range a.Saw.List {
			if w := it.writes[op]; w != nil && w.Kind == Append && !slices.Equal(a.Saw.List[:i], w.found) {
				breach("op %d was appended to %v, as %v saw, and to %v, as %v saw", op, w.found, w.seen, a.Saw.List[:i], a)
			}
		}
	}
}

// checkCounter holds the last strong read's counter between the writes known to have
// been made before it and those that may have been. With every write decided, that is exact.
func checkCounter(it *item, breach reporter) {
	final := it.lastStrongRead()
	if final == nil || it.has(Put) || it.has(Delete) {
		return
	}
	var least, most uint64
	for _, w := range it.writes {
		if w.applied() && w.result.Ended < final.Sent || w.seen != nil && w.seen.Ended < final.Sent {
			least++
		}
		if (w.applied() || w.undecided()) && w.start <= final.Ended {
			most++
		}
	}
	if n := final.Saw.Count; n < least || n > most {
		breach("%v counted %d writes, but %d to %d were made", final, n, least, most)
	}
}
