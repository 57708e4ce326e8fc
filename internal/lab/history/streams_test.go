package history

import (
	"slices"
	"testing"
	"time"
)

func TestAStreamIsHeldToItsWrites(t *testing.T) {
	value := func(count uint64, list ...uint64) Value { return Value{List: list, Count: count} }
	var attempts []Attempt
	write := func(kind Kind, outcome Outcome, saw Value) {
		op := uint64(len(attempts) + 1)
		at := time.Duration(op) * time.Second
		attempts = append(attempts, Attempt{Request: Request{Op: op, Table: "t", Key: "k", Kind: kind}, Sent: at, Ended: at + 1, Outcome: outcome, Saw: saw})
	}
	write(Put, Done, Value{})
	write(Append, Done, value(1, 1))
	write(Delete, Done, value(2, 1, 2))
	write(Delete, Done, Value{})
	write(Put, Done, Value{})
	write(Delete, Done, value(1, 5))
	write(Put, Throttled, Value{})
	write(Put, Unknown, Value{})
	record := func(old, next Value) Record { return Record{Key: "k", Old: old, New: next} }
	right := []Record{
		record(Value{}, value(1, 1)), record(value(1, 1), value(2, 1, 2)), record(value(2, 1, 2), Value{}), record(Value{}, value(1, 5)), record(value(1, 5), Value{}),
	}
	and := func(more ...Record) []Record { return slices.Concat(right, more) }
	for name, c := range map[string]struct {
		from    time.Duration
		records []Record
		sound   bool
	}{
		"all of them":                      {0, right, true},
		"and one that was left unknown":    {0, and(record(Value{}, value(1, 8))), true},
		"from when it was enabled":         {3 * time.Second, right[2:], true},
		"without one from after that":      {2 * time.Second, right[2:], false},
		"without the last":                 {0, right[:4], false},
		"without an item's whole life":     {0, right[3:], false},
		"with two lives in the wrong turn": {0, slices.Concat(right[3:], right[:3]), false},
		"with a life twice":                {0, and(right[3:]...), false},
		"with a refused write":             {0, and(record(Value{}, value(1, 7))), false},
		"with a deletion of nothing":       {0, and(record(Value{}, Value{})), false},
		"with a deletion that nobody made": {0, and(record(Value{}, value(1, 8)), record(value(1, 8), Value{})), false},
		"with a wrong old item":            {0, and(record(value(1, 5), value(1, 8))), false},
		"with another key":                 {0, and(Record{Key: "other", New: value(1, 8)}), false},
	} {
		report := Check(&History{Attempts: slices.Clone(attempts), Streams: []Stream{{Table: "t", From: c.from, To: time.Minute, Records: c.records}}})
		if found := report.Violations[StreamsExact]; (len(found) == 0) != c.sound {
			t.Errorf("%s: %q", name, found)
		}
	}
}
