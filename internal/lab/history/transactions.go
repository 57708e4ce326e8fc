package history

import (
	"cmp"
	"slices"
)

// A Part is what a transaction does to one item.
//
// A transaction that commits returns nothing, so an Append's place in its item's order is learned from later readers.
// A Reset, Put or Delete erases that evidence. Give it an IfLast, or it can be ordered only by time.
type Part struct {
	Table, Key string
	Kind       Kind   // StrongRead in a TransactRead; otherwise a write or a ConditionCheck
	IfLast     uint64 `json:",omitempty"`
	Gold       int64  `json:",omitempty"` // what it adds to the item's. A transaction's parts add up to zero
}

// A Result is what a decided transaction says of one of its parts.
type Result struct {
	Failed bool  `json:",omitempty"` // its condition was false
	Saw    Value `json:",omitzero"`  // what was read, or what the false condition found
}

// Items returns the parts of a transaction, or else the request's only item.
func (r *Request) Items() []Part {
	if r.Parts != nil {
		return r.Parts
	}
	return []Part{{Table: r.Table, Key: r.Key, Kind: r.Kind, IfLast: r.IfLast}}
}

// transactionUnits is the least that a transaction pays for each item.
const transactionUnits = 2

// byItem returns the attempt as each of its items sees it. A part that returned no value is
// at most Unknown there: what follows from its transaction's outcome is for checkTransactions to say.
func (a *Attempt) byItem() []*Attempt {
	if a.Parts == nil {
		return []*Attempt{a}
	}
	views := make([]*Attempt, len(a.Parts))
	for i, p := range a.Parts {
		view := &Attempt{
			Request: Request{Op: a.Op, Table: p.Table, Key: p.Key, Kind: p.Kind, IfLast: p.IfLast},
			Sent:    a.Sent, Ended: a.Ended, Outcome: Unknown, whole: a,
		}
		if a.Outcome.Decided() && i < len(a.Results) && (a.Kind == TransactRead || a.Results[i].Failed) {
			view.Outcome, view.Saw = a.Outcome, a.Results[i].Saw
		} else if a.Outcome.Harmless() || a.Outcome == ConditionFailed {
			view.Outcome = Unavailable
		}
		views[i] = view
	}
	return views
}

// transactionsOf gathers the transactions' attempts as if they were all for one item.
// A transaction has been seen once any of its parts has.
func transactionsOf(h *History, items []*item) *item {
	var attempts []*Attempt
	for i := range h.Attempts {
		if a := &h.Attempts[i]; a.Parts != nil {
			attempts = append(attempts, a)
		}
	}
	all := newItem("transactions", attempts)
	for _, it := range items {
		for _, part := range it.ops {
			if t := all.writes[part.Op]; t != nil && part.seen != nil && (t.seen == nil || part.seen.Ended < t.seen.Ended) {
				t.seen = part.seen
			}
		}
	}
	return all
}

// checkTransactions finds all that is wrong with transactions but their order.
func checkTransactions(all *item, r *Report) {
	checkThrottled(all, r.reporter(ThrottledVoid))
	for _, t := range all.ops {
		if t.seen != nil && t.result != nil && t.result.Outcome == ConditionFailed {
			r.reporter(CancelledVoid)("%v saw part of %v", t.seen, t.result)
		}
	}
	for _, a := range all.answers {
		if t := all.writes[a.Op]; t != nil && a.Outcome != t.result.Outcome {
			r.reporter(AtMostOnce)("%v has the replay %v", t.result, a)
		}
		if (a.Kind == TransactRead || a.Outcome == ConditionFailed) && len(a.Results) != len(a.Parts) {
			r.reporter(Answered)("%v has %d results for %d items", a, len(a.Results), len(a.Parts))
		}
		if a.Outcome == ConditionFailed && !slices.ContainsFunc(a.Results, func(r Result) bool { return r.Failed }) {
			r.reporter(Answered)("%v names no false condition", a)
		}
		var gold int64
		for _, result := range a.Results {
			gold += result.Saw.Gold
		}
		if a.Audit && gold != 0 {
			r.reporter(GoldKept)("%v found that the accounts add up to %d: %v", a, gold, a.Results)
		}
	}
}

// charges returns an operation for each item that a successful transaction has paid for.
func charges(transactions *item) *item {
	paid := new(item)
	for _, t := range transactions.ops {
		if t.result == nil || t.result.Outcome != Done {
			continue
		}
		result := &Attempt{Ended: t.result.Ended, Units: transactionUnits}
		for _, p := range t.Parts {
			paid.ops = append(paid.ops, &operation{Request: Request{Table: p.Table, Kind: t.Kind}, start: t.start, result: result})
		}
	}
	return paid
}

// proof returns the first answer to show that the operation was decided, if any did.
func (o *operation) proof() *Attempt {
	if o.result != nil && o.seen != nil && o.result.Ended < o.seen.Ended {
		return o.result
	}
	return cmp.Or(o.seen, o.result)
}
