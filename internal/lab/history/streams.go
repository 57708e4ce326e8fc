package history

import (
	"slices"
	"time"
)

// The promises about streams. Only the first can be checked from a history: whoever reads a shard twice checks the second.
const (
	StreamsExact  Promise = "a stream has each change once, in order, with its item before and after"
	StreamsRepeat Promise = "a shard gives the same records from any position, or says truly that they are gone"
)

// A Stream is all that a consumer has read of one, up to the end of its last shards.
type Stream struct {
	Table string
	// It was enabled from From, which is zero if that came with its table, until To. Writes on either side may be in it too.
	From, To time.Duration
	Records  []Record // as they were read, which is each shard's after its parent's
}

// A Record is one change to an item.
type Record struct {
	Key      string
	Sequence string `json:",omitempty"`
	Old, New Value  `json:",omitzero"`
}

// Equal reports whether two items have the same content.
func (v Value) Equal(o Value) bool {
	return v.Count == o.Count && v.Gold == o.Gold && slices.Equal(v.List, o.List)
}

func checkStreams(h *History, items []*item, transactions *item, breach reporter) (records int) {
	for _, s := range h.Streams {
		records += len(s.Records)
		byItem := map[string][]Record{}
		for _, r := range s.Records {
			byItem[s.Table+"/"+r.Key] = append(byItem[s.Table+"/"+r.Key], r)
		}
		for _, it := range items {
			if len(it.ops) > 0 && it.ops[0].Table == s.Table {
				itemStream{s, it, transactions, breach}.check(byItem[it.name])
				delete(byItem, it.name)
			}
		}
		for name, all := range byItem {
			breach("nobody wrote to %s, which has the record %+v", name, all[0])
		}
	}
	return records
}

// An itemStream is what one stream says of one item.
type itemStream struct {
	Stream
	it, transactions *item
	breach           reporter
}

// whole returns the operation that has a write's outcome.
func (s itemStream) whole(w *operation) *operation {
	if t := s.transactions.writes[w.Op]; t != nil {
		return t
	}
	return w
}

// mayHaveApplied is false for a write that was only ever refused, or whose condition failed.
func (s itemStream) mayHaveApplied(w *operation) bool {
	return w != nil && w.Kind != ConditionCheck && (s.whole(w).applied() || s.whole(w).undecided())
}

func (s itemStream) check(records []Record) {
	// A deletion leaves no number of its own, so it is known by the write that it removed.
	made, removed := map[uint64]Record{}, map[uint64]Record{}
	var last Record
	var latestStart time.Duration
	for i, r := range records {
		if (i > 0 || s.From == 0) && !r.Old.Equal(last.New) {
			s.breach("in %s, %+v follows %+v", s.it.name, r, last)
		}
		last = r
		op := r.New.Last()
		w := s.it.writes[op]
		if _, twice := made[op]; twice {
			s.breach("op %d has a second record in %s: %+v", op, s.it.name, r)
		}
		switch {
		case op == 0 && r.Old.Last() == 0:
			s.breach("%s has a record of no change: %+v", s.it.name, r)
		case op == 0:
			removed[r.Old.Last()] = r
		case !s.mayHaveApplied(w) || !follows(w.Kind, r):
			s.breach("no write to %s can have made %+v", s.it.name, r)
		default:
			if result := s.whole(w).result; result != nil && result.Ended < latestStart {
				s.breach("%v comes after a write to %s that was first sent at %v", result, s.it.name, latestStart)
			}
			made[op], latestStart = r, max(latestStart, w.start)
		}
	}
	s.checkComplete(made, removed)
}

// follows reports whether a write of this kind turns the record's old item into its new one.
func follows(kind Kind, r Record) bool {
	earlier := r.New.List[:len(r.New.List)-1]
	switch kind {
	case Append:
		return slices.Equal(earlier, r.Old.List) && r.New.Count == r.Old.Count+1
	case Reset:
		return len(earlier) == 0 && r.New.Count == r.Old.Count+1
	}
	return kind == Put && len(earlier) == 0 && r.New.Count == 1
}

func (s itemStream) checkComplete(made, removed map[uint64]Record) {
	blind := 0 // deletions of which no answer says what they removed
	for _, w := range s.it.ops {
		if !w.Kind.Writes() || !s.mayHaveApplied(w) {
			continue
		}
		known, answered := s.whole(w).result, w.applied()
		if known == nil {
			known = w.seen
		}
		r, found := made[w.Op]
		if w.Kind == Delete {
			gone := w.IfLast
			if answered {
				gone = w.result.Saw.Last()
			} else if known == nil || gone == 0 {
				blind++
			}
			if gone == 0 || known == nil {
				continue
			}
			r, found = removed[gone]
			delete(removed, gone)
		}
		switch {
		case !found && known != nil && w.start >= s.From && known.Ended <= s.To:
			s.breach("%v has no record in the stream, though %v shows it", w.attempts[0], known)
		case found && answered && !r.Old.Equal(w.result.Saw):
			s.breach("%v found %v, but its record is %+v", w.result, w.result.Saw, r)
		}
	}
	if len(removed) > blind {
		s.breach("%s has more records of deletions than there can have been: %+v", s.it.name, removed)
	}
}
