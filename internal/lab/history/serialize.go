package history

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"
)

// A version of an item is named by the write that made it, or is one of these.
const (
	original = 0 // no item, before any write
	unnamed  = math.MaxUint64
)

// An access is what one event did to one item.
type access struct {
	*event
	op      uint64
	found   uint64 // the version
	absent  bool   // it found no item, which may be any delete's doing
	writes  bool
	present bool // there was an item afterwards
}

// checkSerializable looks for one order of all transactions, and of all other calls on their items, that agrees with every answer and with real time.
//
// It needs no search, since values name the writes that made them. A write comes after the version that it found and after that version's readers,
// a reader after the write that it read, and everything after what had ended when it was sent. An order exists only if those rules make no cycle.
// Half a transaction makes one too: it comes before whoever saw one part, and after whoever missed the other.
//
// It never reports a sound history. It can miss a fault if that shows only in the order of writes that overlap in time and don't name what they overwrote,
// or in the absence of an item that several deletes could account for.
func checkSerializable(items []*item, transactions *item, breach reporter) {
	o := order{transactions: transactions, byProof: map[*Attempt]*event{}, breach: breach}
	for _, it := range items {
		if it.transacted {
			accesses := o.accessesTo(it)
			nameAbsences(accesses, o.firstDoubtfulDelete(it))
			o.orderVersions(it.name, accesses)
		}
	}
	o.orderByTime(o.operations)
	for _, cycle := range o.cycles(examplesShown) {
		var steps []string
		for _, e := range cycle {
			if e.proof != nil {
				steps = append(steps, e.proof.String())
			}
		}
		breach("each of these must come before the next, and the last before the first:\n        %s", strings.Join(steps, "\n        "))
	}
}

// An order is the graph of a history, while it is being built.
type order struct {
	graph
	transactions *item
	byProof      map[*Attempt]*event
	operations   []span
	breach       reporter
}

// eventOf returns the moment at which an operation read or wrote its item, or nil if it is not known to have.
// The parts of a transaction share theirs, unless it was cancelled: false conditions need not all be false at once.
func (o *order) eventOf(op *operation) *event {
	var name *Attempt
	switch t := o.transactions.writes[op.Op]; {
	case op.Kind == EventualRead:
		return nil
	case op.result != nil && op.result.Outcome == ConditionFailed:
		name = op.result
	case op.result != nil:
		name = cmp.Or(op.result.whole, op.result)
	default:
		op = cmp.Or(t, op)
		if !op.applied() && !(op.undecided() && op.seen != nil) {
			return nil
		}
		name = cmp.Or(op.result, op.attempts[0])
	}
	if o.byProof[name] == nil {
		e := o.add(name, op.start, op.proof().Ended)
		o.byProof[name], o.operations = e, append(o.operations, span{e, e, e.start, e.end})
	}
	return o.byProof[name]
}

func (o *order) accessesTo(it *item) (accesses []*access) {
	for _, op := range it.ops {
		a := &access{event: o.eventOf(op), op: op.Op, found: cmp.Or(op.IfLast, unnamed)}
		if a.event == nil {
			continue
		}
		if op.result != nil {
			a.found = op.result.Saw.Last()
		} else if op.seen != nil && op.Kind == Append {
			a.found = last(op.found)
		}
		failed := op.result != nil && op.result.Outcome == ConditionFailed
		if holds := op.IfLast == 0 || op.IfLast == a.found; holds == failed {
			o.breach("%v wanted op %d last in %s, and found op %d", a.proof, op.IfLast, it.name, a.found)
		}
		a.absent, a.writes = a.found == 0, op.Kind.Writes() && op.Kind != ConditionCheck && !failed
		a.present = a.writes && op.Kind != Delete || !a.writes && !a.absent && a.found != unnamed
		accesses = append(accesses, a)
	}
	return accesses
}

// firstDoubtfulDelete returns from when the item may have been deleted without anyone's learning of it.
func (o *order) firstDoubtfulDelete(it *item) time.Duration {
	first := never
	for _, op := range it.ops {
		if op.Kind == Delete && o.eventOf(op) == nil && cmp.Or(o.transactions.writes[op.Op], op).undecided() {
			first = min(first, op.start)
		}
	}
	return first
}

// nameAbsences decides which version each access found that found no item, if time leaves only one.
func nameAbsences(accesses []*access, doubtFrom time.Duration) {
	slices.SortStableFunc(accesses, func(a, b *access) int { return cmp.Compare(a.end, b.end) })
	// Once the first i accesses have ended, the item is known to have existed at existed[i] or later.
	existed := []time.Duration{-never}
	deletes := []*access{{event: &event{start: -never, end: -never}, op: original}}
	for i, a := range accesses {
		existed = append(existed, existed[i])
		if a.present {
			existed[i+1] = max(existed[i], a.start)
		} else if a.writes {
			deletes = append(deletes, a)
		}
	}
	endedBefore := func(sorted []*access, t time.Duration) int {
		n, _ := slices.BinarySearchFunc(sorted, t, func(a *access, t time.Duration) int { return cmp.Compare(a.end, t) })
		return n
	}
	for _, a := range accesses {
		if !a.absent {
			continue
		}
		// If no delete can account for it, it is left with the original version, which makes a cycle or a fork.
		causes := 0
		for _, d := range deletes[endedBefore(deletes, existed[endedBefore(accesses, a.start)]):] {
			if d != a && d.start <= a.end {
				a.found, causes = d.op, causes+1
			}
		}
		if causes > 1 || doubtFrom <= a.end {
			a.found = unnamed
		}
	}
}

// orderVersions links each run of an item's versions that are known to follow each other, with their readers.
// Nothing else can have touched the item during a run, so time then orders whole runs.
func (o *order) orderVersions(name string, accesses []*access) {
	beginning := &access{event: o.add(nil, -never, -never), op: original, writes: true}
	made := map[uint64]bool{original: true}
	for _, a := range accesses {
		made[a.op] = made[a.op] || a.writes
	}
	heads, readers, successor := []*access{beginning}, map[uint64][]*access{}, map[uint64]*access{}
	for _, a := range accesses {
		switch rival := successor[a.found]; {
		case !a.writes:
			readers[a.found] = append(readers[a.found], a)
		case !made[a.found]:
			heads = append(heads, a)
		case rival != nil:
			o.breach("%v and %v both came straight after op %d in %s", rival.proof, a.proof, a.found, name)
			heads = append(heads, a)
		default:
			successor[a.found] = a
		}
	}
	var runs []span
	for _, head := range heads {
		run := span{head.event, head.event, head.start, head.end}
		for w := head; w != nil && w.writes; {
			run.last = o.point()
			w.precedes(run.last)
			run.start, run.end = max(run.start, w.start), min(run.end, w.end)
			for _, r := range readers[w.op] {
				w.precedes(r.event)
				r.precedes(run.last)
				run.start, run.end = max(run.start, r.start), min(run.end, r.end)
			}
			next := successor[w.op]
			delete(successor, w.op)
			if w = next; w != nil {
				run.last.precedes(w.event)
			}
		}
		runs = append(runs, run)
	}
	if i := slices.IndexFunc(accesses, func(a *access) bool { return successor[a.found] == a }); i >= 0 {
		o.breach("%v found a version of %s that came from its own", accesses[i].proof, name)
	}
	o.orderByTime(runs)
}
