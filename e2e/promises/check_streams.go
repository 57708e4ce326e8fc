package main

import (
	"cmp"
	"slices"
	"strings"
)

// A write is an Op, or a Deal's part in one item.
type write struct {
	*Op
	told        bool   // its answer says which item it found
	transaction string // that it is a part of, if any
}

// A step is a record, with the write that made it if that can be told.
type step struct {
	Change
	by *write
}

// span returns when the change can have happened, or all time.
func (s step) span() Span {
	if s.by == nil {
		return Span{-never, never}
	}
	span, _ := s.by.effect()
	return span
}

// A past is every state that a table's items have had since its stream began.
type past struct {
	steps map[Place][]step
	last  map[Place]Image
}

// state returns an item after so many of its records.
func (p past) state(place Place, count int) Image {
	switch steps := p.steps[place]; {
	case len(steps) == 0:
		return p.last[place]
	case count == 0:
		return steps[0].Old
	default:
		return steps[count-1].New
	}
}

func (r *Record) writesTo(table string) map[Place][]*write {
	writes := map[Place][]*write{}
	for _, op := range r.Ops {
		if op.Table == table && op.Kind.writes() {
			writes[op.Place] = append(writes[op.Place], &write{op, !op.Kind.blind(), op.Token})
		}
	}
	for _, d := range r.Deals {
		for _, s := range d.Steps {
			if s.Table == table && s.Adds && d.Kind.writes() {
				w := &write{Op: d.op()}
				if w.Place = s.Place; d.Kind == TransactWrite {
					w.transaction = d.Name
				}
				writes[s.Place] = append(writes[s.Place], w)
			}
		}
	}
	return writes
}

// checkStreams checks each stream against itself and against the writes, and then the tables' copies against the streams.
func checkStreams(r *Record, v Verdicts) {
	pasts := map[string]past{}
	for _, s := range r.Streams {
		p, writes := past{map[Place][]step{}, map[Place]Image{}}, r.writesTo(s.Table)
		for _, item := range s.Last {
			p.last[item.Place] = item.New
			p.steps[item.Place] = nil
		}
		for place := range writes {
			p.steps[place] = nil
		}
		for _, shard := range s.Shards {
			checkShard(s, shard, v)
			for _, c := range shard.Changes {
				p.steps[c.Place] = append(p.steps[c.Place], step{Change: c})
			}
		}
		for place, steps := range p.steps {
			checkChain(s, place, steps, p.last[place], v)
			if len(writes) > 0 { // or else its load is in no history
				checkAuthors(s, steps, writes[place], v)
			}
		}
		checkKeyOrder(s, p, v)
		if s.Whole {
			pasts[s.Table] = p
		}
	}
	checkCopies(r, pasts, v)
}

// compareSequences orders numbers of any length.
func compareSequences(a, b string) int {
	a, b = strings.TrimLeft(a, "0"), strings.TrimLeft(b, "0")
	return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
}

// checkShard checks that every reader got the first consumer's records, but for those that were old enough to be trimmed.
func checkShard(s *Stream, shard *Shard, v Verdicts) {
	all := shard.Changes
	for i := 1; i < len(all); i++ {
		v.expect(122, compareSequences(all[i-1].Sequence, all[i].Sequence) < 0 && all[i-1].At <= all[i].At, "%v, number %s, follows %v, number %s", all[i], all[i].Sequence, all[i-1], all[i-1].Sequence)
	}
	for _, reading := range shard.Readings {
		old := func(c Change) bool { return reading.End-max(c.At, 0) > s.Retention }
		rest, same := all[slices.IndexFunc(all, func(c Change) bool { return c.Sequence == reading.After })+1:], true
		skip := func(to string) { // what is left out after TRIM_HORIZON must be old
			for ; reading.After == "" && len(rest) > 0 && (to == "" || compareSequences(rest[0].Sequence, to) < 0); rest = rest[1:] {
				v.expect(125, old(rest[0]), "a reading %v from TRIM_HORIZON lacks %v", reading.Span, rest[0])
			}
		}
		for _, c := range reading.Changes {
			if skip(c.Sequence); len(rest) == 0 && !shard.Closed {
				break
			}
			if same = v.expect(124, len(rest) > 0 && rest[0] == c, "a reading %v after %q has %v, where the first had %v", reading.Span, reading.After, c, rest[:min(len(rest), 1)]); !same {
				break
			}
			rest = rest[1:]
		}
		if same && reading.ToEnd {
			skip("")
			v.expect(124, len(rest) == 0, "a reading %v of %s ended %d records early", reading.Span, s.Table, len(rest))
		}
		if same && reading.Trimmed {
			v.expect(125, len(rest) > 0 && old(rest[0]), "a reading %v was told that %v is trimmed", reading.Span, rest[:min(len(rest), 1)])
		}
	}
}

const expiry = "Servicedynamodb.amazonaws.com"

// checkChain checks that each of an item's records begins where the last ended, and that they end with the item.
func checkChain(s *Stream, place Place, steps []step, last Image, v Verdicts) {
	for i, c := range steps {
		event := "MODIFY"
		if c.Old.Sum == 0 {
			event = "INSERT"
		} else if c.New.Sum == 0 {
			event = "REMOVE"
		}
		v.expect(123, c.Old != c.New, "%v changes nothing", c.Change)
		v.expect(122, c.Event == event && (i == 0 || c.Old == steps[i-1].New), "%v follows %v", c.Change, steps[max(i-1, 0)].Change)
		if c.Identity != "" || s.Expiring && event == "REMOVE" {
			v.expect(128, s.Expiring && event == "REMOVE" && c.Identity == expiry, "%v is by %q", c.Change, c.Identity)
		}
	}
	if len(steps) > 0 && s.Whole {
		c := steps[len(steps)-1]
		v.expect(121, c.New == last || c.Identity == expiry && c.Old == last, "%v ends as %+v, and its last record is %v", place, last.Item, c.Change)
	}
}

func (w *write) deletes() bool {
	return w.Kind == Delete || w.Kind == DeleteIf || w.Kind == BatchDelete
}

// checkAuthors matches an item's records with its writes, one to one, and notes each record's write.
func checkAuthors(s *Stream, steps []step, writes []*write, v Verdicts) {
	named, removed, recorded := map[string]*write{}, map[Item]*write{}, map[*write]bool{}
	unnamed, fresh := 0, true // deletions that can have removed anything, and whether the stream came before all writes
	for _, w := range writes {
		span, possible := w.effect()
		result := w.result()
		fresh = fresh && span.Start > s.Enabled
		switch {
		case !w.deletes():
			named[w.Name] = w
		case w.told && result != nil:
			if !result.Failed && result.Item != (Item{}) {
				removed[result.Item] = w
			}
		case possible:
			unnamed++
		}
	}
	if len(steps) > 0 && fresh {
		v.expect(121, steps[0].Old.Sum == 0, "an item's first record is %v", steps[0].Change)
	}
	for i, c := range steps {
		w := named[c.New.W]
		if c.New.Sum == 0 {
			if w = removed[c.Old.Item]; w == nil {
				unnamed--
				v.expect(123, unnamed >= 0, "no deletion explains %v", c.Change)
				continue
			}
		}
		if !v.expect(123, w != nil, "nobody wrote %v", c.Change) || !v.expect(121, !recorded[w], "%v has a second record, %v", w, c.Change) {
			continue
		}
		recorded[w], steps[i].by = true, w
		after, failed := w.after(c.Old.Item)
		result := w.result()
		v.expect(122, after == c.New.Item && !failed && (result == nil || !w.told || result.Item == c.Old.Item), "%v has the record %v", w, c.Change)
	}
	for _, w := range writes {
		span, possible := w.effect()
		switch result := w.result(); {
		case !possible || w.barred() || result != nil && result.Failed:
			v.expect(123, !recorded[w], "%v: %v had no effect, and has a record", w.Place, w)
		case result != nil && span.Start > s.Enabled && s.Whole && (!w.deletes() || removed[result.Item] == w):
			v.expect(121, recorded[w], "%v: %v has no record", w.Place, w)
		}
	}
}

// checkKeyOrder checks that a key stays in its shard or that one's descendants, and that no record of it
// follows one whose write was sent only after its own was answered. A transaction's may appear late.
func checkKeyOrder(s *Stream, p past, v Verdicts) {
	parents, homes, latest, counts := map[string]string{}, map[string]string{}, map[string]step{}, map[Place]int{}
	for _, shard := range s.Shards {
		parents[shard.ID] = shard.Parent
		for _, c := range shard.Changes {
			if home := homes[c.Key]; home != shard.ID {
				ancestor := shard.Parent
				for ancestor != home && ancestor != "" {
					ancestor = parents[ancestor]
				}
				v.expect(126, ancestor == home, "%v is in shard %s, and its key's last record in %s", c, shard.ID, home)
				homes[c.Key] = shard.ID
			}
			this, before := p.steps[c.Place][counts[c.Place]], latest[c.Key]
			if counts[c.Place]++; this.by != nil && this.by.transaction == "" {
				v.expect(122, this.span().End >= before.span().Start, "the record of %v follows that of %v, under key %s", this.by, before.by, c.Key)
			}
			if this.span().Start > before.span().Start {
				latest[c.Key] = this
			}
		}
	}
}
