package partition

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

var threeIndexes = &wire.IndexedTable{
	PartitionKey: &wire.KeyAttribute{Name: "p", Type: "N"}, SortKey: &wire.KeyAttribute{Name: "s", Type: "N"},
	Indexes: []*wire.Index{
		{Name: "all", SortKey: "n", SortType: "N"},
		{Name: "keys", SortKey: "m", SortType: "N", Projection: wire.Index_KEYS_ONLY},
		{Name: "some", SortKey: "m", SortType: "N", Projection: wire.Index_INCLUDE, Included: []string{"n"}},
	},
}

func newIndexedTable() *table {
	tb := newTable()
	tb.parts[0].state.Settings = &wire.Settings{Indexed: threeIndexes, TtlAttribute: "ttl"}
	return tb
}

// misindexed describes the first partition whose entries, or exact counts, aren't those of its items.
func (t *table) misindexed() error {
	for _, p := range t.parts {
		want, have := map[string]string{}, map[string]string{}
		counted := &wire.PartitionState{}
		p.disk.Scan(store.Under(store.Items.Key()), false, func(key, value []byte) bool {
			at, r := place(key), decodeRow(value)
			counted.Items, counted.Bytes = counted.Items+1, counted.Bytes+int64(r.size)
			for i, x := range wire.IndexesOf(threeIndexes) {
				if entry := x.EntryKey(at.key(), r.item); entry != nil {
					kept := rowOf(x.Project(r.item))
					want[string(entryPlace(7, uint32(i), at.hash(), entry))] = string(kept.encode())
					counted.Bytes, counted.Indexes = counted.Bytes+int64(kept.size), wire.AddCount(counted.Indexes, i, 1, int64(kept.size))
				}
			}
			return true
		})
		p.disk.Scan(store.Under(store.Indexes.Key()), false, func(key, value []byte) bool {
			have[string(key)] = string(value)
			return true
		})
		if !maps.Equal(want, have) {
			return fmt.Errorf("%s has %d entries, which aren't the %d of its items", p.state.Desc.Range(), len(have), len(want))
		}
		counts := func(st *wire.PartitionState) string {
			return fmt.Sprint(st.Items, st.Bytes, wire.AddCount(wire.AddCounts(nil, st.Indexes), 2, 0, 0))
		}
		if p.state.Census == nil && counts(p.state) != counts(counted) {
			return fmt.Errorf("%s counts %s, but holds %s", p.state.Desc.Range(), counts(p.state), counts(counted))
		}
	}
	return nil
}

func TestIndexesAlwaysEqualTheirTable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tb := newIndexedTable()
		maybe := func(t *rapid.T, name string) (a item.Attribute) {
			if a.Name = name; rapid.Bool().Draw(t, "has "+name) {
				a = number(name, rapid.Int64Range(0, 2).Draw(t, name))
			}
			return a
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) { tb.do(anyWrite(t)) },
			"put": func(t *rapid.T) {
				date := tb.elapsed + time.Duration(rapid.SampledFrom([]int{0, 1, 6, 1e6}).Draw(t, "seconds"))*time.Second
				tb.do(put(anyKey.Draw(t, "key"), maybe(t, "m"), maybe(t, "n"), expiring(date), anyPadding.Draw(t, "padding")))
			},
			"split": func(t *rapid.T) { tb.split(anyBoundary.Draw(t, "at")) },
			"merge": func(t *rapid.T) { tb.merge(anyBoundary.Draw(t, "at")) },
			"wait":  func(t *rapid.T) { tb.wait(anyWait.Draw(t, "for")) },
			"": func(t *rapid.T) {
				if err := tb.misindexed(); err != nil {
					t.Fatal(err)
				}
			},
		})
		tb.wait(time.Hour)
		if err := tb.misindexed(); err != nil {
			t.Fatal(err)
		}
	})
}

func TestAnItemThatIsWrittenWhileItExpiresTakesItsLatestEntriesWithIt(t *testing.T) {
	tb, key := newIndexedTable(), keyOf(1, 1)
	tb.wait(time.Second)
	tb.do(put(key, number("m", 1), expiring(time.Second)))
	tb.elapsed += 5 * time.Second
	p := tb.parts[0]
	tb.beginStep(p)
	tb.do(put(key, number("m", 2), number("n", 2), expiring(time.Second)))
	tb.endStep(p)
	if items, entries := tb.stored(store.Items), tb.stored(store.Indexes); items+entries > 0 {
		t.Errorf("%d items and %d entries are left", items, entries)
	}
}

func TestARestoreMakesTheEntriesHoweverOftenItLoads(t *testing.T) {
	tb := newIndexedTable()
	p := tb.parts[0]
	p.state.Settings = &wire.Settings{Indexed: threeIndexes, Restoring: true}
	var items item.Packed
	for s := range 3 {
		w := put(keyOf(1, s), number("m", 5), number("n", int64(-s)))
		items = items.Append(item.Entry{Hash: hashOf(w.key), Key: w.key, Item: w.Item})
	}
	for range 2 {
		p.apply(&wire.Command{Kind: &wire.Command_Load{Load: &wire.LoadCommand{Items: items}}})
	}
	tb.wait(time.Minute)
	if err := tb.misindexed(); err != nil || tb.stored(store.Indexes) != 9 || p.state.Census != nil {
		t.Errorf("there are %d entries: %v", tb.stored(store.Indexes), err)
	}
}

// price makes a write, and describes what it cost in all and for each index.
func (t *table) price(w write) string {
	o, result := t.serve(w.request()), new(wire.WriteResult)
	must(0, result.UnmarshalVT(o.Body))
	return fmt.Sprint(result.Status, " ", o.Units, " ", result.IndexUnits)
}

func TestAWritePaysForTheEntriesThatItChanges(t *testing.T) {
	tb, key := newIndexedTable(), keyOf(1, 1)
	first := put(key, number("m", 1), number("n", 1), padding(2000))
	for i, step := range []struct {
		write
		want string
	}{
		{put(key), "OK 1 []"},
		{first.as("a"), "OK 6 [2 1 1]"},
		{first.as("a"), "OK 6 [2 1 1]"},                                  // a replay tells the same
		{first, "OK 2 []"},                                               // nothing changes
		{put(key, number("m", 1), number("n", 1)), "OK 4 [2]"},           // the larger of the two
		{increment(key), "OK 4 [2 0 1]"},                                 // one entry moves, and one is rewritten
		{put(key, number("n", 2)), "OK 4 [1 1 1]"},                       // two are deleted
		{remove(key).when(expr.NotExists, "n"), "CONDITION_FAILED 1 []"}, // the table alone
		{put(key, item.Attribute{Name: "m", Value: item.String("1")}), "INVALID 1 []"},
		{remove(key), "OK 2 [1]"},
	} {
		if got := tb.price(step.write); got != step.want {
			t.Errorf("step %d: got %s, want %s", i, got, step.want)
		}
	}
	if e := tb.evaluate(first.request(), 5, unlimited); !e.Underpaid || e.Units != 6 || e.Command != nil {
		t.Errorf("a write that hasn't paid for its entries: %+v", e)
	}
}

func TestABarLearnsOfAWriteThatChangedEntries(t *testing.T) {
	tb, w := newIndexedTable(), put(keyOf(1, 1), number("n", 1)).as("a")
	tb.do(w)
	probe := w.request()
	probe.Kind, probe.Bar, probe.Digest, probe.Body = wire.Request_PROBE, wire.Refusal_BUSY, wire.WriteDigest(probe.Body), nil
	if got := describe(tb.serve(probe)); !strings.HasPrefix(got, "WRITTEN") {
		t.Error(got)
	}
}

func TestAFullCollectionOnlyShrinks(t *testing.T) {
	tb, key := newIndexedTable(), keyOf(1, 1)
	tb.do(put(key, number("n", 1), padding(100)))
	tb.parts[0].state.Bytes = 11 << 30
	if got := tb.price(put(keyOf(1, 2))); got != "OK 1 []" {
		t.Errorf("in a partition that may hold other keys: %s", got)
	}
	desc := tb.parts[0].state.Desc
	desc.First, desc.Last = hashOf(key), hashOf(key)
	for _, step := range []struct {
		write
		want string
	}{
		{put(keyOf(1, 3)), "COLLECTION_FULL 1 []"},
		{put(key, number("m", 1), number("n", 1), padding(96)), "COLLECTION_FULL 1 []"}, // only its entries grow
		{put(key, number("n", 1)), "OK 2 [1]"},
		{remove(key), "OK 2 [1]"},
	} {
		if got := tb.price(step.write); got != step.want {
			t.Errorf("got %s, want %s", got, step.want)
		}
	}
}

func TestDeletingATableDeletesItsIndexes(t *testing.T) {
	for _, span := range Spans(newIndexedTable().parts[0].state) {
		if !slices.ContainsFunc(store.TableSpans(7), func(all store.Span) bool { return all.Contains(span.Start) }) {
			t.Errorf("%q would be left", span.Start)
		}
	}
}

// A busyEngine has a write come between the start of a scan and all that follows.
type busyEngine struct {
	store.Engine
	write func()
}

func (e busyEngine) Scan(span store.Span, reverse bool, visit func(key, value []byte) bool) {
	e.Engine.Scan(span, reverse, func(key, value []byte) bool { e.write(); return visit(key, value) })
}

func (e busyEngine) View(spans []store.Span) store.View {
	defer e.write()
	return e.Engine.View(spans)
}

func TestAFetchedItemIsAsOldAsItsEntry(t *testing.T) {
	tb, key := newIndexedTable(), keyOf(1, 1)
	first, keys := put(key, number("m", 1), number("n", 1)), key.Partition().Prefixed()
	tb.do(first)
	p := tb.parts[0]
	body := marshal(&wire.RangeRead{Start: keys.Start, End: keys.End, Index: &wire.IndexRead{Index: 1, Fetch: true}})
	engine := busyEngine{p.disk, func() { tb.do(put(key, number("m", 9))) }}
	o, _ := ReadRange(engine, p.state.Desc, &wire.Request{Kind: wire.Request_QUERY, Hash: hashOf(key), Body: body}, nil, budget.PageLimits{Bytes: 1 << 20}, unlimited)
	var page wire.ReadResult
	if must(0, page.UnmarshalVT(o.Body)); len(page.Items) != 1 || !slices.Equal(page.Items[0], first.Item) || o.Units != 2 {
		t.Errorf("got %v for %d units", &page, o.Units)
	}
}

func TestAnItemCanLoseAllItsEntriesAtOnce(t *testing.T) {
	key := keyOf(1, 1)
	for _, last := range []write{remove(key), put(key)} {
		tb := newIndexedTable()
		tb.do(put(key, number("m", 1), number("n", 1), padding(99<<10)))
		tb.parts[0].state.Settings.Ceiling = 100
		expect(t, tb.price(last), "OK 145 [43 1 1]")
	}
}
