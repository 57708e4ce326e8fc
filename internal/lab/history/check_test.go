package history

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

// try makes an attempt on one key. Times are in milliseconds.
func try(op uint64, kind Kind, sent, ended int, outcome Outcome, saw ...uint64) Attempt {
	return Attempt{
		Request: Request{Op: op, Table: "t", Key: "k", Kind: kind},
		Router:  "r", Sent: ms(sent), Ended: ms(ended), Outcome: outcome,
		Saw: Value{List: saw, Count: uint64(len(saw))},
	}
}

func ms(n int) time.Duration { return time.Duration(n) * time.Millisecond }

func (a Attempt) ifLast(op uint64) Attempt  { a.IfLast = op; return a }
func (a Attempt) counting(n uint64) Attempt { a.Saw.Count = n; return a }
func (a Attempt) bystander() Attempt        { a.Bystander = true; return a }

func TestBadHistoriesAreCaught(t *testing.T) {
	first := try(1, Append, 0, 1, Done)
	for name, c := range map[string]struct {
		broken   Promise
		attempts []Attempt
	}{
		"stale strong read":                                {Linearizable, []Attempt{first, try(2, Append, 2, 3, Done, 1), try(3, StrongRead, 4, 5, Done, 1), try(4, StrongRead, 6, 7, Done, 1, 2)}},
		"undecided write comes and goes":                   {Linearizable, []Attempt{first, try(2, Append, 2, 3, Unknown), try(3, StrongRead, 4, 5, Done, 1, 2), try(4, StrongRead, 6, 7, Done, 1)}},
		"eventual read of a write that was undone":         {Linearizable, []Attempt{first, try(2, Append, 2, 3, Unknown), try(3, EventualRead, 4, 5, Done, 1, 2), try(4, StrongRead, 6, 7, Done, 1)}},
		"true condition fails":                             {Linearizable, []Attempt{first, try(2, Append, 2, 3, ConditionFailed, 1).ifLast(1)}},
		"false condition holds":                            {Linearizable, []Attempt{first, try(2, Append, 2, 3, Done, 1).ifLast(9)}},
		"deleted item returns":                             {Linearizable, []Attempt{first, try(2, Delete, 2, 3, Done, 1), try(3, StrongRead, 4, 5, Done, 1)}},
		"backup misses an earlier write":                   {Linearizable, []Attempt{first, try(2, BackupRead, 2, 9000, Done)}},
		"backup holds a later write":                       {Linearizable, []Attempt{try(2, BackupRead, 0, 9000, Done, 1), try(1, Append, 9001, 9002, Done)}},
		"last write lost":                                  {WritesKept, []Attempt{first, try(2, Put, 2, 3, Done, 1), try(3, StrongRead, 4, 5, Done, 1)}},
		"history forks":                                    {WritesKept, []Attempt{first, try(2, Append, 2, 3, Done, 1), try(3, Append, 4, 5, Done, 1)}},
		"refused write shows":                              {RefusalsVoid, []Attempt{try(1, Append, 0, 1, Throttled), try(1, Append, 2, 3, Unavailable), try(2, EventualRead, 4, 5, Done, 1)}},
		"refused attempt shows before the retry":           {RefusalsVoid, []Attempt{try(1, Append, 0, 1, Unavailable), try(2, StrongRead, 2, 3, Done, 1), try(1, Append, 4, 5, Done)}},
		"retry throttled after an unknown":                 {ThrottledVoid, []Attempt{try(1, Append, 0, 1, Unknown), try(1, Append, 2, 3, Throttled), try(2, StrongRead, 8, 9, Done, 1)}},
		"retry throttled after a lost answer":              {ThrottledVoid, []Attempt{first, try(1, Append, 2, 3, Throttled)}},
		"retry throttled between an effect and its replay": {ThrottledVoid, []Attempt{try(1, Append, 0, 1, Unknown), try(1, Append, 2, 3, Throttled), try(2, StrongRead, 4, 5, Done, 1), try(1, Append, 6, 7, Done)}},
		"unknown with no fault":                            {UnknownIsRare, []Attempt{try(1, Append, 0, 1, Unknown)}},
		"invented value":                                   {OnlyWritten, []Attempt{first, try(2, EventualRead, 2, 3, Done, 7)}},
		"failed condition shows":                           {OnlyWritten, []Attempt{first, try(2, Append, 2, 3, ConditionFailed, 1).ifLast(9), try(3, EventualRead, 4, 5, Done, 1, 2)}},
		"list with a hole":                                 {OnlyWritten, []Attempt{first, try(2, Append, 2, 3, Done, 1), try(3, Append, 4, 5, Done, 1, 2), try(4, EventualRead, 6, 7, Done, 1, 3)}},
		"appended twice":                                   {AtMostOnce, []Attempt{try(1, Append, 0, 1, Unknown), try(1, Append, 2, 3, Unknown), try(2, StrongRead, 4, 5, Done, 1, 1)}},
		"retry finds itself":                               {AtMostOnce, []Attempt{try(1, Put, 0, 1, Unknown), try(1, Put, 2, 3, Done, 1)}},
		"replay differs":                                   {AtMostOnce, []Attempt{first, try(2, Put, 2, 3, Done, 1), try(1, Append, 4, 5, Done, 2)}},
		"counter too high":                                 {CountersExact, []Attempt{first, try(2, StrongRead, 2, 3, Done, 1).counting(2)}},
		"counter too low":                                  {CountersExact, []Attempt{first, try(2, Reset, 2, 3, Done, 1), try(3, StrongRead, 4, 5, Done, 2)}},
		"late answer":                                      {Answered, []Attempt{try(1, Append, 0, 5001, Unavailable)}},
		"no answer":                                        {Answered, []Attempt{try(1, Append, 0, 1, Unanswered)}},
		"strange answer":                                   {Answered, []Attempt{try(1, Append, 0, 1, Malformed)}},
		"read of unknown outcome":                          {Answered, []Attempt{try(1, StrongRead, 0, 1, Unknown)}},
		"bystander throttled":                              {NotRefused, []Attempt{try(1, Append, 0, 1, Throttled).bystander()}},
		"bystander not served":                             {NotRefused, []Attempt{try(1, StrongRead, 0, 1, Unavailable).bystander()}},
	} {
		if r := Check(&History{Attempts: c.attempts}); len(r.Violations[c.broken]) == 0 {
			t.Errorf("%s: %q passed; found instead: %v", name, c.broken, r.Err())
		}
	}
}

func TestARetryMayBeThrottledIfALaterAttemptAccountsForTheWrite(t *testing.T) {
	h := &History{Faults: []Fault{{To: time.Second}}, Attempts: []Attempt{
		try(1, Append, 0, 1, Unknown), try(1, Append, 2, 3, Throttled), try(1, Append, 4, 5, Done), try(1, Append, 6, 7, Unavailable), try(2, StrongRead, 8, 9, Done, 1),
	}}
	if err := Check(h).Err(); err != nil {
		t.Error(err)
	}
}

func TestOnlyItsOwnFaultExcusesARouter(t *testing.T) {
	for _, c := range []struct {
		fault   Fault
		excused bool
	}{
		{Fault{Targets: []string{"r"}, From: ms(15), To: ms(30)}, true},
		{Fault{Targets: []string{"node"}, From: ms(15), To: ms(30)}, false},
		{Fault{Targets: []string{"r"}, From: ms(0), To: ms(9)}, false},
	} {
		h := &History{Faults: []Fault{c.fault}, Attempts: []Attempt{try(1, Append, 10, 20, Unanswered)}}
		if err := Check(h).Err(); (err == nil) != c.excused {
			t.Errorf("with %+v: %v", c.fault, err)
		}
	}
}

func TestABystanderIsExcusedOnlyByWhatBefellItsOwnPartitionOrRouter(t *testing.T) {
	const sent, ended = 10_000, 11_000
	out := func(of, cutFrom string, from, to int) Outage { return Outage{of, cutFrom, ms(from), ms(to)} }
	during := func(of, cutFrom string) Outage { return out(of, cutFrom, sent-100, sent+100) }
	both, only503 := []Outcome{Throttled, Unavailable}, []Outcome{Unavailable}
	for name, c := range map[string]struct {
		outages []Outage
		excused []Outcome
	}{
		"nothing":                         {},
		"one replica":                     {outages: []Outage{during("a", "")}},
		"one replica, cut from both":      {outages: []Outage{during("a", "b"), during("c", "a")}},
		"another partition's majority":    {outages: []Outage{during("a", ""), during("d", ""), during("e", "")}},
		"two replicas":                    {[]Outage{during("a", ""), during("c", "")}, both},
		"one replica and the other link":  {[]Outage{during("a", ""), during("c", "b")}, both},
		"two replicas, one after another": {outages: []Outage{out("a", "", 0, 8100), out("b", "", 10_200, 12_000)}},
		"two replicas, in quick turns":    {outages: []Outage{out("a", "", 8000, 9900), out("b", "", 10_000, 10_300)}},
		"two replicas, just before":       {[]Outage{out("a", "", 0, 8100), out("b", "", 0, 8100)}, both},
		"two replicas, long before":       {outages: []Outage{out("a", "", 0, 7900), out("b", "", 0, 7900)}},
		"two replicas, afterwards":        {outages: []Outage{out("a", "", ended+1, 20_000), out("b", "", 0, 20_000)}},
		"its router":                      {[]Outage{during("r", "")}, only503},
		"its router's link to a replica":  {[]Outage{during("b", "r")}, only503},
		"its router's link elsewhere":     {outages: []Outage{during("r", "d")}},
		"another router":                  {outages: []Outage{during("s", "")}},
	} {
		for _, outcome := range both {
			a := try(1, Append, sent, ended, outcome).bystander()
			a.Replicas = []string{"a", "b", "c"}
			a.Groups = [][]string{a.Replicas}
			h := &History{Faults: []Fault{{To: time.Minute, Itemized: true}}, Outages: c.outages, Attempts: []Attempt{a}}
			if err := Check(h).Err(); (err == nil) != slices.Contains(c.excused, outcome) {
				t.Errorf("%s, with an outage of %s: %v", outcome, name, err)
			}
			if h.Faults[0].Itemized = false; Check(h).Err() != nil {
				t.Errorf("%s, under a fault that may have touched anything", outcome)
			}
		}
	}
}

func TestAMoveExcusesNoMoreThanItsGroupsLost(t *testing.T) {
	const sent, ended = 10_000, 11_000
	before, after := []string{"a", "b", "c"}, []string{"a", "b", "d"}
	for name, c := range map[string]struct {
		out            []string
		from, to       int
		groups, former [][]string
		excused        bool
	}{
		"the former group, 2 s before":         {[]string{"b", "c"}, 0, 8100, [][]string{after}, [][]string{before}, true},
		"the former group, earlier":            {[]string{"b", "c"}, 0, 7900, [][]string{after}, [][]string{before}, false},
		"the former group, after it had left":  {[]string{"b", "c"}, 9000, 12_000, [][]string{after}, [][]string{before}, false},
		"one that left and one that came":      {[]string{"c", "d"}, 0, 12_000, [][]string{before, after}, [][]string{before, after}, false},
		"either group, if it moved about then": {[]string{"b", "d"}, 9000, 12_000, [][]string{before, after}, [][]string{before}, true},
	} {
		a := try(1, Append, sent, ended, Throttled).bystander()
		a.Groups, a.Former = c.groups, c.former
		h := &History{Attempts: []Attempt{a}}
		for _, node := range c.out {
			h.Outages = append(h.Outages, Outage{Of: node, From: ms(c.from), To: ms(c.to)})
		}
		if err := Check(h).Err(); (err == nil) != c.excused {
			t.Errorf("an outage of %s: %v", name, err)
		}
	}
}

// At a ceiling of 100 a second holds 150 units, whatever the items.
func TestNoLargeItemMayPassACeiling(t *testing.T) {
	for _, c := range []struct {
		small  int
		large  []int
		passes bool
	}{{90, []int{60}, true}, {91, []int{60}, false}, {30, []int{60, 60}, true}, {31, []int{60, 60}, false}, {126, []int{25}, false}} {
		h := &History{Ceiling: 100}
		for i, units := range append(slices.Repeat([]int{1}, c.small), c.large...) {
			h.Attempts = append(h.Attempts, try(uint64(i+1), EventualRead, i, i+1, Done))
			h.Attempts[i].Units = units
		}
		if err := Check(h).Err(); (err == nil) != c.passes {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestLimitsHoldInEveryWindow(t *testing.T) {
	// The reads straddle the 10 s mark, where fixed windows would miss them.
	reads := func(n int) (attempts []Attempt) {
		for i := range n {
			at := 6000 + i*8000/n
			attempts = append(attempts, try(uint64(i+1), EventualRead, at, at+1, Done))
		}
		return attempts
	}
	budgets := map[string]Budget{"t": {Read: 5, Write: 1}} // each costs it half a unit
	if err := Check(&History{Budgets: budgets, Attempts: reads(110)}).Err(); err != nil {
		t.Error(err)
	}
	if r := Check(&History{Budgets: budgets, Attempts: reads(111)}); len(r.Violations[WithinBudget]) == 0 {
		t.Error("111% of the budget passed")
	}
	if err := Check(&History{Ceiling: 10, Attempts: reads(105)}).Err(); err != nil {
		t.Error(err)
	}
	if r := Check(&History{Ceiling: 10, Attempts: reads(106)}); len(r.Violations[WithinCeiling]) == 0 {
		t.Error("a partition passed its ceiling unnoticed")
	}
	replays := slices.Repeat([]Attempt{try(1, Append, 0, 1, Done)}, 100)
	if err := Check(&History{Budgets: budgets, Attempts: replays}).Err(); err != nil {
		t.Errorf("replays were charged: %v", err)
	}
}

// honest returns the history of a correct store, in which about overlap requests
// are in flight at once and one write in five loses its answer.
func honest(rng *rand.Rand, n, overlap int, kinds []Kind) *History {
	h := &History{Faults: []Fault{{To: time.Hour}}}
	var now Value
	var acknowledged uint64
	for i := range n {
		at := overlap + i
		a := try(uint64(i+1), kinds[rng.IntN(len(kinds))], at-rng.IntN(overlap), at+rng.IntN(overlap), Done)
		a.Saw = now
		if a.Kind.Writes() && rng.IntN(5) == 0 {
			a.IfLast = acknowledged
		}
		lost := a.Kind.Writes() && rng.IntN(5) == 0
		switch {
		case !a.Kind.Writes() || lost && rng.IntN(2) == 0:
		case a.IfLast != 0 && a.IfLast != now.Last():
			a.Outcome = ConditionFailed
		case a.Kind == Append:
			now = Value{List: append(slices.Clip(now.List), a.Op), Count: now.Count + 1}
		case a.Kind == Delete:
			now = Value{}
		default:
			now = Value{List: []uint64{a.Op}, Count: now.Count + 1}
		}
		if lost {
			a.Outcome, a.Saw = Unknown, Value{}
		} else if a.Kind.Writes() && a.Outcome == Done {
			acknowledged = a.Op
		}
		h.Attempts = append(h.Attempts, a)
	}
	return h
}

func TestAnHonestHotKeyPasses(t *testing.T) {
	kinds := append(slices.Repeat([]Kind{Append, Append, StrongRead, StrongRead, EventualRead}, 4), Reset)
	if err := Check(honest(rand.New(rand.NewPCG(1, 1)), 10_000, 40, kinds)).Err(); err != nil {
		t.Fatal(err)
	}
}

// plainSearch gives Porcupine every operation, with none left out, shortened or cut apart, and no hint.
func plainSearch(it *item) bool {
	var all stretch
	for _, o := range it.ops {
		if o.result != nil {
			all.steps = append(all.steps, step{o, o.result.Ended, true, o.result.Saw.List})
		} else {
			all.steps = append(all.steps, step{operation: &operation{Request: o.Request, start: o.start}, end: never})
		}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return []uint64(nil) },
		Step: func(list, input, _ any) (bool, any) {
			after, ok := input.(step).take(list.([]uint64))
			return ok, after
		},
		Equal: func(a, b any) bool { return slices.Equal(a.([]uint64), b.([]uint64)) },
	}, all.operations())
}

func TestShortcutsAgreeWithThePlainSearch(t *testing.T) {
	illegal := 0
	for seed := range uint64(5000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		h := honest(rng, 14, 4, []Kind{Append, Append, Reset, Put, Delete, StrongRead, StrongRead, StrongRead})
		if err := Check(h).Err(); err != nil {
			t.Fatalf("seed %d: an honest history failed: %v", seed, err)
		}
		if a := &h.Attempts[rng.IntN(len(h.Attempts))]; a.Outcome.Decided() {
			a.Saw = h.Attempts[rng.IntN(len(h.Attempts))].Saw
		}
		want := plainSearch(itemsOf(h)[0])
		if got := len(Check(h).Violations[Linearizable]) == 0; got != want {
			t.Fatalf("seed %d: linearizable is %v, but the plain search says %v", seed, got, want)
		}
		if !want {
			illegal++
		}
	}
	if illegal < 1000 {
		t.Fatalf("only %d histories were illegal, which proves little", illegal)
	}
}

func TestAStaleReadIsFoundInAnyStretch(t *testing.T) {
	for stale := stretchLength - 3; stale <= stretchLength+3; stale++ {
		h := &History{Attempts: []Attempt{try(1, Put, 0, 1, Done)}}
		for i := 1; i < 3*stretchLength; i++ {
			h.Attempts = append(h.Attempts, try(uint64(i+1), Put, 4*i, 4*i+1, Done, uint64(i)))
		}
		h.Attempts = append(h.Attempts, try(9999, StrongRead, 4*stale+2, 4*stale+3, Done, uint64(stale)))
		slices.SortFunc(h.Attempts, func(a, b Attempt) int { return cmp.Compare(a.Sent, b.Sent) })
		var page bytes.Buffer
		if err := h.Draw(&page); err != nil || page.Len() == 0 || len(Check(h).Violations[Linearizable]) == 0 {
			t.Errorf("a stale read after write %d was missed (%v)", stale, err)
		}
	}
}

func TestSaveAndLoad(t *testing.T) {
	h := honest(rand.New(rand.NewPCG(1, 1)), 50, 3, []Kind{Append, StrongRead})
	h.Seed, h.Budgets, h.Faults = 7, map[string]Budget{"t": {Read: 1, Write: 2}}, []Fault{{"kill", []string{"r"}, 1, 2, true}}
	path := filepath.Join(t.TempDir(), "history.jsonl")
	if err := h.Save(path); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(path); err != nil || !reflect.DeepEqual(got, h) {
		t.Fatalf("got %+v, %v", got, err)
	}
}
