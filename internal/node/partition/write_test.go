package partition

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

func expect[T comparable](t *testing.T, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("\n got %v\nwant %v", got, want)
	}
}

var key = keyOf(1, 1)

// counted is how an increment that left n is described.
func counted(n int) string { return fmt.Sprintf(`OK {"n":{"N":"%d"}} for 1`, n) }

func TestWritesReturnWhatWasAskedFor(t *testing.T) {
	tb := newTable()
	holding := func(n int) string { return fmt.Sprintf(`{"n":{"N":"%d"},"p":{"N":"1"},"s":{"N":"1"}}`, n) }
	expect(t, tb.do(increment(key).returning(wire.Write_ALL_NEW)), "OK "+holding(1)+" for 1")
	expect(t, tb.do(increment(key).returning(wire.Write_UPDATED_OLD)), counted(1))
	expect(t, tb.do(put(key, number("n", 5)).returning(wire.Write_ALL_OLD)), "OK "+holding(2)+" for 1")

	refused := remove(key).when(expr.NotExists, "p")
	expect(t, tb.do(refused), "CONDITION_FAILED {} for 1")
	refused.ReturnOldOnFailure = true
	expect(t, tb.do(refused), "CONDITION_FAILED "+holding(5)+" for 1")

	expect(t, tb.do(remove(key).returning(wire.Write_ALL_OLD)), "OK "+holding(5)+" for 1")
	// The key attributes that an update carries aren't there for its condition to see.
	expect(t, tb.do(increment(key).when(expr.Exists, "p")), "CONDITION_FAILED {} for 1")
	expect(t, tb.stored(store.Items), 0)
}

func TestAWriteCostsTheLargestOfItsRequestAndItsItemBeforeAndAfter(t *testing.T) {
	grow := update(key, expr.New(expr.Set, expr.Attr("y"), expr.Attr("z")))
	for name, c := range map[string]struct {
		write
		request, want uint32
	}{
		"a failed condition": {increment(key).when(expr.Exists, "gone"), 1, 3},
		"an invalid update":  {update(key, expr.New(expr.Set, expr.Attr("y"), expr.Attr("gone"))), 1, 3},
		"a delete":           {remove(key), 1, 3},
		"an item that grows": {grow, 1, 6},
		"a large request":    {remove(key).when(expr.Exists, "gone"), 9, 9},
	} {
		t.Run(name, func(t *testing.T) {
			tb, req := newTable(), c.as("a").request()
			tb.do(put(key, padding(3000)))
			req.Units = c.request
			e := tb.evaluate(req, c.want-1, unlimited)
			expect(t, describe(e.Outcome), fmt.Sprint("underpaid: costs ", c.want))
			expect(t, e.Command, nil)
			expect(t, tb.evaluate(req, c.want, unlimited).Command.GetUnits(), c.want)
		})
	}
}

func TestAReplayCostsAsMuchAsReadingItsResult(t *testing.T) {
	tb := newTable()
	tb.do(put(key, padding(100<<10)))
	once := remove(key).returning(wire.Write_ALL_OLD).as("once")
	tb.do(once)
	expect(t, describe(tb.evaluate(once.request(), 1, unlimited).Outcome), "underpaid: costs 26")
	expect(t, tb.evaluate(once.request(), 26, unlimited).Replayed, true)
}

func TestACostlyWriteSaysSoBeforeItDoesTheWork(t *testing.T) {
	const allowed = 10_000
	nulls := item.List(slices.Repeat([]item.Value{item.Int(0)}, allowed)...)
	tb := newTable()
	tb.do(put(keyOf(1, 0), padding(32<<10)))
	tb.do(put(keyOf(1, 1), item.Attribute{Name: "l", Value: nulls}))
	tb.do(put(keyOf(1, 2), padding(390<<10)))
	costly := func(w write) bool {
		e := tb.evaluate(w.request(), unlimited, allowed)
		expect(t, e.Effort > allowed, e.Command == nil)
		return e.Command == nil
	}
	expect(t, costly(increment(keyOf(1, 0))), false)
	expect(t, costly(increment(keyOf(1, 1))), true)
	expect(t, costly(increment(keyOf(1, 2))), true)
	expect(t, costly(put(keyOf(1, 3), item.Attribute{Name: "l", Value: nulls})), true)
	expect(t, costly(update(keyOf(1, 3), expr.New(expr.Set, expr.Attr("l"), expr.Const(nulls)))), true)
}

func TestAWriteThatIsSkippedVoidsThoseEvaluatedOnIt(t *testing.T) {
	tb := newTable()
	p := tb.parts[0]
	skip := func(e Evaluation) { Skipped(p.state, &wire.Command{Kind: &wire.Command_Write{Write: e.Command}}) }
	first := tb.evaluate(increment(key).request(), 1, unlimited)
	second := BasisOf(p.state, 0).Evaluate(p.disk, increment(key).request(), first.Command.Change.Row, 1, unlimited)
	expect(t, describe(second.Outcome), counted(2))
	skip(first)
	third := tb.evaluate(increment(key).request(), 1, unlimited)
	expect(t, tb.commit(second), false)
	expect(t, tb.commit(third), true) // or a busy partition would never get over one skip
	expect(t, tb.get(key).Get("n").Text(), "1")
}

func TestAnUpdateCannotOutgrowTheLimit(t *testing.T) {
	tb := newTable()
	expect(t, tb.do(put(key, padding(item.MaxSize-7))), "OK {} for 400")
	expect(t, tb.do(increment(key)), string(expr.ErrTooLarge))
	expect(t, tb.get(key).Size(), item.MaxSize)
}

func TestAWriteThatWouldStallItsNeighboursIsRejected(t *testing.T) {
	tb := newTable()
	probe := put(key)
	probe.Condition = expr.New(expr.Or, slices.Repeat([]expr.Expr{expr.New(expr.Exists, expr.Attr("gone"))}, 200)...).Compile()
	for values, want := range map[int]string{19_000: "CONDITION_FAILED", 21_000: "too many document paths"} {
		tb.do(put(key, item.Attribute{Name: "l", Value: item.List(slices.Repeat([]item.Value{item.Int(1)}, values)...)}))
		expect(t, strings.Contains(tb.do(probe), want), true)
	}
}

func TestAPledgeOutlivesTheLeaderAndASplit(t *testing.T) {
	tb := newTable()
	st := tb.parts[0].state
	pledge := func(generation uint64, writes float64) bool {
		cmd := &wire.PledgeCommand{Generation: generation, Pledge: &wire.Pledge{Writes: writes}}
		return Apply(nil, st, &wire.Command{Kind: &wire.Command_Pledge{Pledge: cmd}})
	}
	expect(t, [2]bool{pledge(st.Desc.Generation, 0.5), pledge(st.Desc.Generation-1, 0)}, [2]bool{true, false})
	tb.split(1000)
	expect(t, [2]float64{tb.parts[0].state.Pledge.Writes, tb.parts[1].state.Pledge.Writes}, [2]float64{0.5, 0.5})
}

func TestARetryGetsTheFirstResult(t *testing.T) {
	tb := newTable()
	first := increment(key).as("a")
	expect(t, tb.do(first), counted(1))
	expect(t, tb.do(increment(key).as("b")), counted(2))
	expect(t, tb.do(first), counted(1)+" again")
	expect(t, tb.do(remove(key).as("a")), "MISMATCH {} for 0 again")
	expect(t, tb.do(increment(keyOf(1, 2)).as("a")), counted(1)) // another item, so another write

	outcome, _ := BasisOf(tb.parts[0].state, 0).Recall(tb.parts[0].disk, first.request())
	expect(t, describe(outcome), counted(1)+" again")
	expect(t, tb.get(key).Get("n").Text(), "2")
}

func TestARejectedWriteStaysRejected(t *testing.T) {
	tb := newTable()
	conditional := put(key).when(expr.Exists, "n").as("a")
	copying := update(key, expr.New(expr.Set, expr.Attr("m"), expr.Attr("n"))).as("b")
	tb.do(conditional)
	rejection := tb.do(copying)
	tb.do(increment(key)) // now both would succeed
	expect(t, tb.do(conditional), "CONDITION_FAILED {} for 1 again")
	expect(t, tb.do(copying), rejection)
	expect(t, tb.get(key).Len(), 3)
}

func TestUnderSteadyWritesRecordsLastLongEnoughAndNoLonger(t *testing.T) {
	const gap, promised = 10 * time.Second, int(10 * time.Minute / (10 * time.Second))
	tb := newTable()
	for i := range 500 {
		expect(t, tb.do(increment(key).as(fmt.Sprint(i))), counted(i+1))
		if old := i - promised; old >= 0 {
			expect(t, tb.do(increment(key).as(fmt.Sprint(old))), counted(old+1)+" again")
		}
		if n := tb.stored(store.Requests); time.Duration(n-2)*gap > 2*keepMs*time.Millisecond {
			t.Fatalf("%d records after %v", n, tb.elapsed)
		}
		if tb.wait(gap); i%100 == 99 {
			tb.split(hashOf(key) - uint64(1000-i)) // both volumes must travel
		}
	}
}

func TestAnIdlePartitionSweepsOnceAndSleeps(t *testing.T) {
	tb := newTable()
	expect(t, tb.wait(time.Hour), true)
	tb.do(increment(key).as("a"))
	expect(t, tb.wait(time.Hour), true)
	expect(t, tb.sweeps, 1)
	expect(t, tb.stored(store.Requests), 0)
}

func TestASearchThatRacedWithTheForgettingOfItsRecordCannotApply(t *testing.T) {
	tb := newTable()
	tb.do(increment(key).as("a"))
	tb.wait(10 * time.Minute)
	p, retry := tb.parts[0], increment(key).as("a").request()
	basis := BasisOf(p.state, 0)
	stored, _ := p.disk.Get(Place(7, retry.Hash, key))
	for tb.stored(store.Requests) > 0 {
		expect(t, describe(basis.Evaluate(p.disk, retry, stored, 1, unlimited).Outcome), counted(1)+" again")
		tb.wait(time.Second)
	}
	expect(t, tb.commit(basis.Evaluate(p.disk, retry, stored, 1, unlimited)), false)
}

func uuid7(at time.Time) string {
	return fmt.Sprintf("%08x-%04x-7abc-9def-0123456789ab", at.UnixMilli()>>16, at.UnixMilli()&0xffff)
}

func TestAUUIDv7IsSafeForEver(t *testing.T) {
	tb := newTable()
	tooEarly := increment(key).as(uuid7(epoch.Add(5*time.Minute + time.Millisecond)))
	ahead := increment(key).as(uuid7(epoch.Add(5 * time.Minute)))
	ancient := increment(key).as(uuid7(time.UnixMilli(0)))
	expect(t, tb.do(tooEarly), string(errFuture))
	expect(t, tb.do(ahead), counted(1))
	expect(t, tb.do(ancient), counted(2)) // nothing has been forgotten yet

	tb.wait(time.Hour)
	tb.split(hashOf(key))
	expect(t, tb.do(ancient), string(errForgotten))
	p := tb.at(hashOf(key))
	wentBack := BasisOf(p.state, epoch.UnixMilli())
	expect(t, describe(wentBack.Evaluate(p.disk, ahead.request(), nil, 1, unlimited).Outcome), string(errForgotten))
	expect(t, tb.do(tooEarly), counted(3))
}

// D1005.
func TestARejectionForADateAheadOutlastsItsCauseAndBarsNoOtherID(t *testing.T) {
	tb := newTable()
	soon, late := increment(key).as(uuid7(epoch.Add(303*time.Second))).signed(epoch), increment(key).as(uuid7(epoch.Add(24*time.Hour)))
	barred := increment(key).as(uuid7(epoch.Add(304 * time.Second))).signed(epoch)
	bar := barred.request()
	bar.Bar = wire.Refusal_BUSY
	expect(t, tb.do(soon), string(errFuture))
	expect(t, tb.do(late.signed(epoch)), string(errFuture))
	expect(t, len(tb.serve(bar).Body), 0)

	tb.wait(6 * time.Second)
	expect(t, tb.do(soon), string(errFuture))
	expect(t, tb.serve(barred.request()).Refusal, wire.Refusal_BUSY)
	tb.wait(15 * time.Minute)
	expect(t, tb.do(late.signed(tb.now())), string(errFuture)) // which is recorded again

	tb.wait(2 * time.Hour)
	expect(t, tb.do(soon), string(errStale))
	expect(t, tb.do(increment(key).as(uuid7(tb.now())).signed(tb.now())), counted(1))
}

func TestOtherIDsHaveNoDate(t *testing.T) {
	tb := newTable()
	for i, id := range []string{"ffffffff-ffff-4abc-9def-0123456789ab", "ffffffffffff7abc9def0123456789ab"} {
		expect(t, tb.do(increment(key).as(id)), counted(i+1))
	}
}

// Once it was forgotten, such a date would bar every true UUIDv7 for thousands of years.
func TestARandomIDThatLooksLikeAUUIDv7LeavesNoDateBehind(t *testing.T) {
	tb := newTable()
	random := increment(key).as(uuid7(epoch.AddDate(5000, 0, 0)))
	random.randomID = true
	expect(t, tb.do(random), counted(1))
	tb.wait(time.Hour)
	expect(t, tb.do(increment(key).as(uuid7(tb.now()))), counted(2))
}

func FuzzAnyBodyApplies(f *testing.F) {
	f.Add(marshal(increment(key).when(expr.Exists, "n").Write))
	f.Add(marshal(put(key, padding(10)).Write))
	f.Add(marshal(&wire.RangeRead{Start: key, End: key.Next(), Limit: 1}))
	f.Fuzz(func(t *testing.T, body []byte) {
		tb := newTable()
		tb.setTTL("n")
		tb.do(increment(key))
		req := put(key).as("a").request()
		req.Body = body
		first := tb.serve(req)
		expect(t, string(tb.serve(req).Body), string(first.Body))
		tb.read(&wire.Request{Kind: wire.Request_QUERY, Hash: hashOf(key), Body: body}, 1)
		tb.read(&wire.Request{Kind: wire.Request_SCAN, Body: body}, 1)
		expect(t, tb.miscount(), nil)
	})
}
