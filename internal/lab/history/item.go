package history

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// never is the end of a write that may take effect at any later time.
const never = time.Duration(math.MaxInt64)

// An operation is a request with all its attempts taken together. A read has no
// request ID, so each of its answers is an operation of its own.
type operation struct {
	Request
	start  time.Duration // when the first attempt that could have an effect was sent; never, if none could
	result *Attempt      // the first to come back decided, if any

	attempts []*Attempt // of a write

	seen  *Attempt // the first attempt to come back with this write in its item's list
	found []uint64 // what stood before this write in that list
}

// applied reports whether the operation is a write that was acknowledged as made.
func (o *operation) applied() bool {
	return o.Kind.Writes() && o.result != nil && o.result.Outcome == Done
}

// undecided reports whether the operation is a write that may or may not have been made.
func (o *operation) undecided() bool { return o.result == nil && o.start != never }

// An item is the part of a history that concerns one key.
type item struct {
	name    string
	answers []*Attempt // the decided attempts, replays included, in the order that they came back
	ops     []*operation
	writes  map[uint64]*operation

	transacted bool // some transaction names it
}

func itemsOf(h *History) []*item {
	attempts := map[[2]string][]*Attempt{}
	for i := range h.Attempts {
		for _, a := range h.Attempts[i].byItem() {
			key := [2]string{a.Table, a.Key}
			attempts[key] = append(attempts[key], a)
		}
	}
	var items []*item
	for key, list := range attempts {
		items = append(items, newItem(key[0]+"/"+key[1], list))
	}
	slices.SortFunc(items, func(a, b *item) int { return cmp.Compare(a.name, b.name) })
	return items
}

func newItem(name string, attempts []*Attempt) *item {
	slices.SortStableFunc(attempts, func(a, b *Attempt) int { return cmp.Compare(a.Ended, b.Ended) })
	it := &item{name: name, writes: map[uint64]*operation{}}
	for _, a := range attempts {
		it.transacted = it.transacted || a.whole != nil
		if a.Outcome.Decided() {
			it.answers = append(it.answers, a)
		}
		if a.Kind.Writes() {
			it.addWrite(a)
		} else if a.Outcome.Decided() {
			it.ops = append(it.ops, &operation{Request: a.Request, start: a.Sent, result: a})
		}
	}
	for _, a := range it.answers {
		for i, op := range a.Saw.List {
			if w := it.writes[op]; w != nil && w.seen == nil {
				w.seen, w.found = a, a.Saw.List[:i]
			}
		}
	}
	return it
}

func (it *item) addWrite(a *Attempt) {
	w := it.writes[a.Op]
	if w == nil {
		w = &operation{Request: a.Request, start: never}
		it.writes[a.Op] = w
		it.ops = append(it.ops, w)
	}
	w.attempts = append(w.attempts, a)
	if !a.Outcome.Harmless() {
		w.start = min(w.start, a.Sent)
	}
	if a.Outcome.Decided() && w.result == nil {
		w.result = a
	}
}

// has reports whether any request of the kind could have had an effect on the item.
func (it *item) has(kind Kind) bool {
	return slices.ContainsFunc(it.ops, func(o *operation) bool { return o.Kind == kind && o.start != never })
}

// lastStrongRead returns the strong read that was sent last, if any was answered.
func (it *item) lastStrongRead() (last *Attempt) {
	for _, a := range it.answers {
		if a.Kind == StrongRead && (last == nil || a.Sent > last.Sent) {
			last = a
		}
	}
	return last
}
