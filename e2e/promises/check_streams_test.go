package main

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
	"time"
)

// A chronicle is a small record of two tables' streams and copies that keeps every promise.
type chronicle struct {
	Record
	shard, other                       *Shard
	restore, twin, export, incremental *Copy
}

var purse, note, stock = Place{"t", "k", 1}, Place{"t", "k", 2}, Place{"t#2", "s", 1}

func state(write string, n int) Image {
	return Image{Item{W: write, N: n}, uint64(crc32.ChecksumIEEE([]byte(write)))}
}

func numbered(changes ...Change) []Change {
	for i := range changes {
		c := &changes[i]
		c.Sequence, c.Event, c.At = fmt.Sprint(8+i), "MODIFY", time.Second
		if c.Old.Sum == 0 {
			c.Event = "INSERT"
		} else if c.New.Sum == 0 {
			c.Event = "REMOVE"
		}
	}
	return changes
}

func newChronicle() *chronicle {
	s := &chronicle{Record: Record{Ceiling: 500, Tables: newStory().Tables}}
	first, trade, second, put, stocked := state("first", 1), state("trade", 2), state("second", 3), state("put", 0), state("trade", 1)
	failed := done(at(2, 2.1), first.Item)
	failed.Failed = true
	s.Ops = []*Op{
		{Place: purse, Kind: Add, Name: "first", Tries: []Try{done(at(1, 1.1), Item{}), done(at(9, 9.1), Item{})}},
		{Place: purse, Kind: AddIf, Name: "failed", Tries: []Try{failed}},
		{Place: purse, Kind: Add, Name: "refused", Tries: []Try{refused(at(2, 2.1), "busy")}},
		{Place: note, Kind: Put, Name: "put", Tries: []Try{done(at(2, 2.1), Item{})}},
		{Place: purse, Kind: Add, Name: "second", Tries: []Try{done(at(6, 6.1), trade.Item)}},
		{Place: note, Kind: Delete, Name: "delete", Tries: []Try{done(at(7, 7.1), put.Item)}},
	}
	both := []Step{{Place: purse, Adds: true}, {Place: stock, Adds: true}}
	s.Deals = []*Deal{{"trade", TransactWrite, both, []DealTry{{Try: done(at(3.9, 4.1), Item{})}}}, {"cancelled", TransactWrite, both, []DealTry{{Try: failed}}}}
	s.shard = &Shard{ID: "a", Closed: true, Changes: numbered(Change{Place: purse, New: first}, Change{Place: note, New: put},
		Change{Place: purse, Old: first, New: trade}, Change{Place: purse, Old: trade, New: second}, Change{Place: note, Old: put})}
	s.other = &Shard{ID: "b", Closed: true, Changes: numbered(Change{Place: stock, New: stocked})}
	s.shard.Readings = []Reading{
		{Span: at(20, 21), Changes: slices.Clone(s.shard.Changes), ToEnd: true},
		{Span: at(20, 21), After: "9", Changes: slices.Clone(s.shard.Changes[2:4])},
		{Span: at(4000, 4001), Changes: slices.Clone(s.shard.Changes[3:]), ToEnd: true},
		{Span: at(4000, 4001), After: "8", Trimmed: true},
	}
	s.Streams = []*Stream{
		{Table: "t", Retention: time.Hour, Shards: []*Shard{s.shard}, Last: []Change{{Place: purse, New: second}}, Whole: true},
		{Table: "t#2", Retention: time.Hour, Shards: []*Shard{s.other}, Last: []Change{{Place: stock, New: stocked}}, Whole: true},
	}
	s.restore = &Copy{Span: at(4, 4), Kind: Restored, Table: "t", Items: []Change{{Place: purse, New: trade}, {Place: note, New: put}}}
	s.twin = &Copy{Span: at(4, 4), Kind: Restored, Table: "t#2", Items: []Change{{Place: stock, New: stocked}}}
	s.export = &Copy{Span: at(4, 4), Kind: Exported, Table: "t", Items: slices.Clone(s.restore.Items)}
	s.incremental = &Copy{Span: at(8, 8), From: 1500 * time.Millisecond, Kind: Incremental, Table: "t", Items: []Change{{Place: purse, Old: first, New: second}}}
	s.Copies = []*Copy{s.restore, s.twin, s.export, s.incremental}
	return s
}

// rewrite changes the records of the first table for every reader alike.
func (s *chronicle) rewrite(change func(all []Change) []Change) {
	s.shard.Changes, s.shard.Readings, s.Copies = numbered(change(s.shard.Changes)...), nil, nil
}

// slipIn gives a write a record between the purse's first two, with images that fit.
func (s *chronicle) slipIn(write string) {
	s.rewrite(func(all []Change) []Change {
		all[2].Old = state(write, 2)
		return slices.Insert(all, 2, Change{Place: purse, Old: all[0].New, New: all[2].Old})
	})
}

func (s *chronicle) verdicts() Verdicts {
	v := Verdicts{}
	checkStreams(&s.Record, v)
	return v
}

func TestSoundStreamsAndCopiesBreakNothing(t *testing.T) {
	if v := newChronicle().verdicts(); len(v.broken()) > 0 {
		v.print(t.Output(), 5)
		t.Fail()
	}
}

func TestEachCheckOfStreamsAndCopiesCanFail(t *testing.T) {
	for _, c := range []struct {
		promise      int
		what, breach string
		spoil        func(s *chronicle)
	}{
		{121, "a put and its deletion are lost", "has no record", func(s *chronicle) {
			s.rewrite(func(all []Change) []Change { return []Change{all[0], all[2], all[3]} })
		}},
		{121, "a transaction's part is lost", "has no record", func(s *chronicle) { s.other.Changes = nil }},
		{121, "the last record is lost", "ends as", func(s *chronicle) { s.rewrite(func(all []Change) []Change { return all[:4] }) }},
		{121, "the first record is lost", "first record", func(s *chronicle) { s.rewrite(func(all []Change) []Change { return all[1:] }) }},
		{121, "a replay has a record", "second record", func(s *chronicle) { s.slipIn("first") }},
		{122, "an item's records change places", "follows", func(s *chronicle) {
			s.rewrite(func(all []Change) []Change { all[2], all[3] = all[3], all[2]; return all })
		}},
		{122, "a key's records change places", "under key", func(s *chronicle) {
			s.rewrite(func(all []Change) []Change { all[0], all[1] = all[1], all[0]; return all })
		}},
		{122, "an image is not what was written", "has the record", func(s *chronicle) { s.shard.Changes[3].New.N++ }},
		{122, "the wrong event", "follows", func(s *chronicle) { s.shard.Changes[0].Event = "MODIFY" }},
		{122, "a sequence number falls", "number", func(s *chronicle) { s.shard.Changes[4].Sequence = "9" }},
		{122, "a time falls", "number", func(s *chronicle) { s.shard.Changes[4].At = 0 }},
		{123, "a failed condition has a record", "had no effect", func(s *chronicle) { s.slipIn("failed") }},
		{123, "a refused write has one", "had no effect", func(s *chronicle) { s.slipIn("refused") }},
		{123, "a cancelled transaction has one", "had no effect", func(s *chronicle) { s.slipIn("cancelled") }},
		{123, "an invented write has one", "nobody wrote", func(s *chronicle) { s.slipIn("nobody") }},
		{123, "an invented deletion has one", "no deletion", func(s *chronicle) { s.Ops = s.Ops[:5] }},
		{123, "a record changes nothing", "changes nothing", func(s *chronicle) { s.shard.Changes[3].New = s.shard.Changes[3].Old }},
		{124, "a reader gets another record", "where the first had", func(s *chronicle) { s.shard.Readings[0].Changes[1].New.Sum++ }},
		{124, "a reader skips one", "where the first had", func(s *chronicle) { s.shard.Readings[1].After = "8" }},
		{124, "a record appears behind the first reader", "where the first had", func(s *chronicle) { s.shard.Changes = slices.Delete(s.shard.Changes, 1, 2) }},
		{124, "a shard ends early", "early", func(s *chronicle) { s.shard.Readings[1].ToEnd = true }},
		{125, "the horizon passes a young record", "TRIM_HORIZON", func(s *chronicle) { s.shard.Readings[2].Span = at(3000, 3001) }},
		{125, "a young record is called trimmed", "is trimmed", func(s *chronicle) { s.shard.Readings[3].Span = at(3000, 3001) }},
		{126, "a key moves to a shard that is no child", "in shard", func(s *chronicle) {
			s.Streams[0].Shards = append(s.Streams[0].Shards, &Shard{ID: "c", Changes: s.shard.Changes[4:]})
			s.shard.Changes = s.shard.Changes[:4]
		}},
		{128, "expiry has no identity", "is by", func(s *chronicle) { s.Streams[0].Expiring = true }},
		{128, "a client's deletion has it", "is by", func(s *chronicle) { s.shard.Changes[4].Identity = expiry }},
		{129, "a restore lacks an earlier write", "must hold put", func(s *chronicle) { s.restore.Items = s.restore.Items[:1] }},
		{129, "a restore has a later write", "may not hold add second", func(s *chronicle) { s.restore.Items[0].New = state("second", 3) }},
		{129, "a restore has an item that never was", "twice: false", func(s *chronicle) { s.twin.Items[0].Key = "never" }},
		{130, "a transaction is in one table only", "transaction trade", func(s *chronicle) { s.twin.Items = nil }},
		{135, "an export lacks an item", "must hold", func(s *chronicle) { s.export.Items = s.export.Items[:1] }},
		{135, "an export has one twice", "twice: true", func(s *chronicle) { s.export.Items = append(s.export.Items, s.export.Items[0]) }},
		{135, "an export differs from its second's restore", "another copy", func(s *chronicle) { s.export.Items[0].New = state("first", 1) }},
		{135, "an export that names no time lacks an earlier write", "must hold", func(s *chronicle) { s.export.Span, s.export.Items = at(4, 5), nil }},
		{129, "a restore lacks the last write before it", "must hold add second", func(s *chronicle) { s.restore.Span = at(6.5, 6.5) }},
		{136, "a change is left out", "listed: false", func(s *chronicle) { s.incremental.Items = nil }},
		{136, "an old image is of another time", "listed: true", func(s *chronicle) { s.incremental.Items[0].Old = state("trade", 2) }},
		{136, "an item that came and went has a line", "twice: false", func(s *chronicle) { s.incremental.Items = append(s.incremental.Items, Change{Place: note}) }},
		{137, "an import lacks an item", "must hold", func(s *chronicle) { s.export.Kind, s.export.Items = Imported, nil }},
	} {
		s := newChronicle()
		c.spoil(s)
		breaches := s.verdicts().of(c.promise).Breaches
		if !slices.ContainsFunc(breaches, func(text string) bool { return strings.Contains(text, c.breach) }) {
			t.Errorf("%s: P%d should be broken with %q, but has %q", c.what, c.promise, c.breach, breaches)
		}
	}
}
