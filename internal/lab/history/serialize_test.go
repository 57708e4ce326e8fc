package history

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func on(key string, kind Kind) Part { return Part{Table: "t", Key: key, Kind: kind} }

func (p Part) ifLast(op uint64) Part    { p.IfLast = op; return p }
func (a Attempt) of(key string) Attempt { a.Key = key; return a }

func transact(op uint64, sent, ended int, outcome Outcome, parts ...Part) Attempt {
	return Attempt{Request: Request{Op: op, Kind: TransactWrite, Parts: parts}, Router: "r", Sent: ms(sent), Ended: ms(ended), Outcome: outcome}
}

// both appends to the items a and b.
func both(op uint64, sent, ended int, outcome Outcome) Attempt {
	return transact(op, sent, ended, outcome, on("a", Append), on("b", Append))
}

type list = []uint64

func readBoth(op uint64, sent, ended int, a, b list) Attempt {
	read := transact(op, sent, ended, Done, on("a", StrongRead), on("b", StrongRead))
	read.Kind, read.Results = TransactRead, []Result{{Saw: Value{List: a, Count: uint64(len(a))}}, {Saw: Value{List: b, Count: uint64(len(b))}}}
	return read
}

func (a Attempt) failing(part int, saw ...uint64) Attempt {
	a.Results = make([]Result, len(a.Parts))
	a.Results[part] = Result{Failed: true, Saw: Value{List: saw}}
	return a
}

func TestAnomaliesOfTransactionsAreCaught(t *testing.T) {
	first := both(1, 0, 1, Done)
	guarded := func(sent, ended int, outcome Outcome) Attempt {
		return transact(2, sent, ended, outcome, on("a", Append).ifLast(9), on("b", Append))
	}
	audit := readBoth(2, 2, 3, list{1}, list{1})
	audit.Audit, audit.Results[0].Saw.Gold = true, 5
	for name, c := range map[string]struct {
		broken   Promise
		attempts []Attempt
	}{
		"fractured read":            {Serializable, []Attempt{both(1, 0, 9, Done), readBoth(2, 2, 3, list{1}, nil)}},
		"fractured by single reads": {Serializable, []Attempt{both(1, 0, 9, Done), try(2, StrongRead, 2, 3, Done, 1).of("a"), try(3, StrongRead, 4, 5, Done).of("b")}},
		"shown by an eventual read": {Serializable, []Attempt{both(1, 0, 9, Done), try(2, EventualRead, 2, 3, Done, 1).of("a"), try(3, StrongRead, 4, 5, Done).of("b")}},
		"half of an unknown one":    {Serializable, []Attempt{both(1, 0, 1, Unknown), readBoth(2, 8, 9, nil, list{1})}},
		"all of it lost":            {Serializable, []Attempt{first, readBoth(2, 2, 3, nil, nil)}},
		"stale snapshot":            {Serializable, []Attempt{first, both(2, 2, 3, Done), readBoth(3, 4, 5, list{1}, list{1}), readBoth(4, 6, 7, list{1, 2}, list{1, 2})}},
		"opposite orders":           {Serializable, []Attempt{both(1, 0, 5, Done), both(2, 0, 5, Done), readBoth(3, 6, 7, list{1, 2}, list{2, 1})}},
		"against real time":         {Serializable, []Attempt{first, both(2, 2, 3, Done), readBoth(3, 0, 7, list{2, 1}, list{2, 1})}},
		"a single write slips in":   {Serializable, []Attempt{first, try(2, Append, 2, 3, Done).of("b")}},
		"write skew": {Serializable, []Attempt{first,
			transact(2, 2, 5, Done, on("a", ConditionCheck).ifLast(1), on("b", Append)),
			transact(3, 2, 5, Done, on("b", ConditionCheck).ifLast(1), on("a", Append))}},
		"lost update": {Serializable, []Attempt{first, transact(2, 2, 5, Done, on("a", Put).ifLast(1)), transact(3, 2, 5, Done, on("a", Put).ifLast(1))}},
		"long fork": {Serializable, []Attempt{try(1, Append, 0, 9, Done).of("a"), try(2, Append, 0, 9, Done).of("b"),
			readBoth(3, 0, 9, list{1}, nil), readBoth(4, 0, 9, nil, list{2})}},
		"a later write without an earlier": {Serializable, []Attempt{try(1, Append, 1, 2, Done).of("a"), try(2, Append, 3, 4, Done).of("b"), readBoth(3, 0, 9, nil, list{2})}},
		"lost after a blind overwrite": {Serializable, []Attempt{first, try(2, Put, 2, 3, Unknown).of("b"), try(3, StrongRead, 4, 5, Done, 2).of("b"),
			both(4, 6, 7, Done), readBoth(5, 8, 9, list{1, 4}, list{2})}},
		"only the delete shows":    {Serializable, []Attempt{first, transact(2, 2, 9, Done, on("a", Delete), on("b", Append)), readBoth(3, 3, 4, nil, list{1})}},
		"all but the delete shows": {Serializable, []Attempt{first, transact(2, 2, 9, Done, on("a", Delete), on("b", Append)), readBoth(3, 3, 4, list{1}, list{1, 2})}},
		"an old absence":           {Serializable, []Attempt{first, try(2, Delete, 2, 3, Done, 1).of("a"), both(3, 4, 5, Done), try(4, StrongRead, 6, 7, Done).of("a")}},
		"each overwrote the other": {Serializable, []Attempt{both(1, 0, 1, Throttled), try(2, Put, 2, 5, Done, 3).of("a"), try(3, Put, 2, 5, Done, 2).of("a")}},
		"false condition holds":    {Serializable, []Attempt{first, guarded(2, 3, Done), readBoth(3, 4, 5, list{1, 2}, list{1, 2})}},
		"true condition fails":     {Serializable, []Attempt{first, transact(2, 2, 3, ConditionFailed, on("a", Append).ifLast(1)).failing(0, 1)}},
		"fails on a stale item":    {Serializable, []Attempt{first, guarded(2, 3, ConditionFailed).failing(0)}},
		"cancelled, yet it shows":  {CancelledVoid, []Attempt{first, guarded(2, 3, Unknown), guarded(4, 5, ConditionFailed).failing(0, 1), readBoth(3, 6, 7, list{1}, list{1, 2})}},
		"refused, yet it shows":    {RefusalsVoid, []Attempt{both(1, 0, 1, Throttled), both(1, 2, 3, Conflicted), readBoth(2, 4, 5, list{1}, list{1})}},
		"retry throttled":          {ThrottledVoid, []Attempt{both(1, 0, 1, Unknown), both(1, 2, 3, Throttled), readBoth(2, 4, 5, list{1}, list{1})}},
		"retry meets a conflict":   {ThrottledVoid, []Attempt{first, both(1, 2, 3, Conflicted)}},
		"applied twice":            {AtMostOnce, []Attempt{both(1, 0, 1, Unknown), both(1, 2, 3, Done), readBoth(2, 4, 5, list{1}, list{1, 1})}},
		"replay differs":           {AtMostOnce, []Attempt{guarded(2, 3, ConditionFailed).failing(0), guarded(4, 5, Done)}},
		"cancelled for no reason":  {Answered, []Attempt{guarded(2, 3, ConditionFailed)}},
		"gold from nowhere":        {GoldKept, []Attempt{first, audit}},
	} {
		if r := Check(&History{Attempts: c.attempts}); len(r.Violations[c.broken]) == 0 {
			t.Errorf("%s: %q passed; found instead: %v", name, c.broken, r.Err())
		}
	}
}

func TestTransactionsPayTwice(t *testing.T) {
	h := &History{Budgets: map[string]Budget{"t": {Write: 10}}}
	for op := range 20 {
		h.Attempts = append(h.Attempts, both(uint64(op+1), op, op, Done))
	}
	if r := Check(h); r.BudgetPeak != 0.8 || r.Commits != 20 || r.Undecided != 0 {
		t.Errorf("20 transactions of 2 items should use 80 units of 100: %v", r)
	}
}

// A serialStore takes one request each millisecond, and tells its clients of that as vaguely as the interface allows.
type serialStore struct {
	*rand.Rand
	keys     int
	items    map[string]Value
	attempts []Attempt
}

func (s *serialStore) step(now int) {
	kinds := []Kind{Append, Append, Append, Append, Append, Reset, Put, Delete, ConditionCheck}
	a := transact(uint64(now), now-s.IntN(30), now+s.IntN(30), Done)
	if s.IntN(3) == 0 {
		a.Kind, kinds = TransactRead, []Kind{StrongRead}
	}
	for _, key := range s.Perm(s.keys)[:1+s.IntN(3)] {
		p := on(strconv.Itoa(key), kinds[s.IntN(len(kinds))])
		found := s.items[p.Key]
		if len(found.List) > 0 && p.Kind.Writes() && s.IntN(3) == 0 {
			p.IfLast = found.List[s.IntN(len(found.List))]
		}
		result := Result{Failed: p.IfLast != 0 && p.IfLast != found.Last(), Saw: found}
		if result.Failed {
			a.Outcome = ConditionFailed
		}
		a.Parts, a.Results = append(a.Parts, p), append(a.Results, result)
	}
	lost := a.Kind == TransactWrite && s.IntN(50) == 0
	if a.Outcome == Done && !lost {
		for _, p := range a.Parts {
			s.apply(a.Op, p)
		}
	}
	if p := a.Parts[0]; len(a.Parts) == 1 && p.Kind != ConditionCheck {
		a.Request, a.Saw = Request{Op: a.Op, Table: p.Table, Key: p.Key, Kind: p.Kind, IfLast: p.IfLast}, a.Results[0].Saw
	}
	if lost || a.Kind.Writes() && s.IntN(20) == 0 {
		s.attempts = append(s.attempts, Attempt{Request: a.Request, Sent: a.Sent, Ended: a.Sent + ms(5), Outcome: Unknown, Direct: true})
		a.Sent, a.Ended = a.Sent+ms(100), a.Ended+ms(100)
		if lost || s.IntN(2) == 0 {
			return
		}
	}
	s.attempts = append(s.attempts, a)
}

func (s *serialStore) apply(op uint64, p Part) {
	switch old := s.items[p.Key]; p.Kind {
	case Append:
		s.items[p.Key] = Value{List: append(slices.Clip(old.List), op), Count: old.Count + 1}
	case Reset:
		s.items[p.Key] = Value{List: list{op}, Count: old.Count + 1}
	case Put:
		s.items[p.Key] = Value{List: list{op}}
	case Delete:
		delete(s.items, p.Key)
	}
}

func serialHistory(seed uint64, keys, operations int) *History {
	s := serialStore{Rand: rand.New(rand.NewPCG(seed, 0)), keys: keys, items: map[string]Value{}}
	for i := range operations {
		s.step(100 + i)
	}
	return &History{Seed: seed, Attempts: s.attempts}
}

func TestSerialHistoriesPass(t *testing.T) {
	for seed := range uint64(300) {
		if err := Check(serialHistory(seed, 3+int(seed%40), 200)).Err(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOneFracturedReadIsFoundInALongHistory(t *testing.T) {
	h := serialHistory(1, 20, 50_000)
	h.Attempts = append(h.Attempts, both(1, 20_000, 20_009, Done), readBoth(2, 20_002, 20_003, list{1}, nil))
	if r := Check(h); len(r.Violations) != 1 || len(r.Violations[Serializable]) != 1 {
		t.Errorf("want one cycle, got: %v", r.Err())
	}
}

func BenchmarkCheckTransactions(b *testing.B) {
	h := serialHistory(1, 20, 300_000)
	for b.Loop() {
		Check(h)
	}
}
