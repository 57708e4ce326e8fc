package partition

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

var (
	anyKey = rapid.Custom(func(t *rapid.T) item.Key {
		return keyOf(rapid.IntRange(0, 5).Draw(t, "p"), rapid.IntRange(0, 2).Draw(t, "s"))
	})
	// anyBoundary often falls right at a key, or right after one.
	anyBoundary = rapid.OneOf(rapid.Uint64(), rapid.Just[uint64](math.MaxUint64), rapid.Custom(func(t *rapid.T) uint64 {
		return hashOf(anyKey.Draw(t, "key")) + rapid.Uint64Range(0, 1).Draw(t, "past")
	}))
	// anyPadding is sometimes large enough to end a sweep's step, so that walks take several.
	anyPadding = rapid.Map(rapid.SampledFrom([]int{0, 2000, StepWork}), padding)
	anyWait    = rapid.SampledFrom([]time.Duration{stepMs * time.Millisecond, time.Second, 5 * time.Second, 20 * time.Second})
)

func anyWrite(t *rapid.T) write {
	key := anyKey.Draw(t, "key")
	w := []write{put(key, anyPadding.Draw(t, "padding")), increment(key), remove(key)}[rapid.IntRange(0, 2).Draw(t, "kind")]
	if rapid.Bool().Draw(t, "conditional") {
		w = w.when(expr.Exists, "n")
	}
	return w.returning(wire.Write_Returns(rapid.IntRange(0, 4).Draw(t, "returns")))
}

func TestBoundariesNeverChangeAnAnswer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		whole, divided := newTable(), newTable()
		var recent []write // those that both tables must remember; beyond that they may differ
		same := func(ask func(*table) string) {
			if a, b := ask(whole), ask(divided); a != b {
				t.Fatalf("whole: %.300s\ndivided: %.300s", a, b)
			}
		}
		sent := 0
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				sent++
				w := anyWrite(t).as(fmt.Sprint(sent))
				recent = append(recent, w)
				same(func(tb *table) string { return tb.do(w) })
			},
			"retry": func(t *rapid.T) {
				if len(recent) == 0 {
					t.Skip()
				}
				w := recent[rapid.IntRange(0, len(recent)-1).Draw(t, "which")]
				same(func(tb *table) string { return tb.do(w) })
			},
			"query": func(t *rapid.T) {
				keys, reverse := anyKey.Draw(t, "key").Partition().Prefixed(), rapid.Bool().Draw(t, "reverse")
				same(func(tb *table) string {
					page, units := tb.query(keys, &wire.RangeRead{Reverse: reverse, Limit: 2}, 100)
					return fmt.Sprint(units, string(marshal(page)))
				})
			},
			"scan": func(t *rapid.T) {
				a, b, limit := anyBoundary.Draw(t, "a"), anyBoundary.Draw(t, "b"), rapid.Uint32Range(0, 3).Draw(t, "limit")
				same(func(tb *table) string {
					return string(slices.Concat(tb.scan(keyspace.Range{First: min(a, b), Last: max(a, b)}, limit, func() {})...))
				})
			},
			"split": func(t *rapid.T) { divided.split(anyBoundary.Draw(t, "at")) },
			"merge": func(t *rapid.T) { divided.merge(anyBoundary.Draw(t, "at")) },
			"wait": func(t *rapid.T) {
				d, before := anyWait.Draw(t, "for")*rapid.SampledFrom([]time.Duration{1, 10}).Draw(t, "times"), whole.clockMs()
				whole.wait(d)
				if divided.wait(d); whole.clockMs()/promisedMs != before/promisedMs {
					recent = nil
				}
			},
		})
		if !divided.wait(time.Hour) || divided.stored(store.Requests) > 0 {
			t.Fatal("the sweeps never ended")
		}
		if err := divided.miscount(); err != nil {
			t.Fatal(err)
		}
	})
}

func TestEveryItemExpiresAndNoneEarly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tb := newTable()
		dates := map[string]time.Duration{} // by key; zero for an item without one
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				key, date, ttl := anyKey.Draw(t, "key"), time.Duration(0), item.Attribute{Name: "ttl"}
				if seconds := rapid.IntRange(0, 30).Draw(t, "seconds"); seconds > 0 {
					date = tb.elapsed.Truncate(time.Second) + time.Duration(seconds)*time.Second
					ttl = expiring(date)
				}
				tb.do(put(key, ttl, anyPadding.Draw(t, "padding")))
				dates[string(key)] = date
			},
			"set":   func(t *rapid.T) { tb.setTTL(rapid.SampledFrom([]string{"ttl", "", "other"}).Draw(t, "attribute")) },
			"split": func(t *rapid.T) { tb.split(anyBoundary.Draw(t, "at")) },
			"merge": func(t *rapid.T) { tb.merge(anyBoundary.Draw(t, "at")) },
			"wait":  func(t *rapid.T) { tb.wait(anyWait.Draw(t, "for")) },
			"": func(t *rapid.T) {
				for key, date := range dates {
					if (date == 0 || date >= tb.elapsed) && len(tb.get(item.Key(key))) == 0 {
						t.Fatalf("an item dated %v was gone at %v", date, tb.elapsed)
					}
				}
			},
		})
		tb.setTTL("ttl")
		if !tb.wait(time.Hour) || tb.stored(store.Expiries) > 0 {
			t.Fatal("the sweeps never ended")
		}
		for key, date := range dates {
			if (date == 0) != (len(tb.get(item.Key(key))) > 0) {
				t.Fatalf("an item dated %v came to the wrong end", date)
			}
		}
		if err := tb.miscount(); err != nil {
			t.Fatal(err)
		}
	})
}
