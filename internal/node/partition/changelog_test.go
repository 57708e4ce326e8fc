package partition

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

var byGuild = &wire.Feed{Table: 9, Index: &wire.Index{
	Name: "by-guild", PartitionKey: &wire.KeyAttribute{Name: "g", Type: "N"}, SortKey: "n", SortType: "N", Projection: wire.Index_KEYS_ONLY,
}}

func (t *table) addFeed() *table {
	for _, p := range t.parts {
		p.state.Settings.Indexed = &wire.IndexedTable{PartitionKey: threeIndexes.PartitionKey, SortKey: threeIndexes.SortKey, Feeds: []*wire.Feed{byGuild}}
	}
	return t
}

// records describes the log of changes: each record's guild, whether it puts or removes, and its price.
func (t *table) records() string {
	var all []string
	for _, p := range t.parts {
		for _, r := range ReadRecords(p.disk, p.state.Desc, math.MaxUint64) {
			sign := map[bool]string{true: "+", false: "-"}[len(r.Change.Order) > 0]
			all = append(all, fmt.Sprint(sign, item.Key(r.Key).Name(), ":", r.Change.Units))
		}
	}
	return strings.Join(all, " ")
}

func TestWritesAndExpiryFileWhatAGlobalIndexIsOwed(t *testing.T) {
	tb, key := newTable(), keyOf(1, 1)
	tb.setTTL("ttl")
	tb.addFeed()
	tb.do(put(key, number("n", 1)))                 // it has no guild
	tb.do(put(key, number("g", 5), number("n", 1))) // +5:1
	tb.do(put(key, number("g", 5), number("n", 1), padding(10)))
	tb.do(increment(key))                                                          // +5:2
	tb.do(put(key, number("g", 6), number("n", 1), number("ttl", epoch.Unix()+1))) // -5:1 +6:1
	tb.split(hashOf(key))
	tb.wait(time.Minute) // -6:0
	tb.merge(0)
	tb.do(put(key, number("g", 7), number("n", 1)))
	if got, want := tb.records(), "+5:1 +5:2 -5:1 +6:1 -6:0 +7:1"; got != want {
		t.Errorf("the log has %s, and should have %s", got, want)
	}
}

func TestATableWithNoGlobalIndexKeepsNoLog(t *testing.T) {
	tb := newTable()
	tb.do(put(keyOf(1, 1), number("g", 5), number("n", 1)))
	if tb.stored(store.Changes) > 0 || tb.parts[0].state.Feed != nil {
		t.Errorf("it has %q, and the state %v", tb.records(), tb.parts[0].state.Feed)
	}
}

func TestANewGlobalIndexVoidsTheWritesUnderWay(t *testing.T) {
	tb := newTable()
	e := tb.evaluate(put(keyOf(1, 1), number("g", 5), number("n", 1)).request(), unlimited, unlimited)
	if tb.addFeed().commit(e) {
		t.Error("a write that knew nothing of the index took effect, in a partition that needs no backfill")
	}
}

func TestAWriteIsCheckedPricedAndRefusedForAGlobalIndex(t *testing.T) {
	tb, key := newTable().addFeed(), keyOf(1, 1)
	wrong := put(key, item.Attribute{Name: "g", Value: item.String("five")}).when(expr.Exists, "p")
	if got := tb.do(wrong); !strings.Contains(got, "Type mismatch for Index Key g") {
		t.Errorf("a put with a wrong type and a failing condition got %q", got)
	}

	req := put(key, number("g", 5), number("n", 1)).as("id").request()
	basis := BasisOf(tb.parts[0].state, 0)
	basis.Backlog = func(index uint64, key item.Key, _ int, _ bool) wire.Refusal {
		return map[bool]wire.Refusal{true: wire.Refusal_HOT_KEY}[index == byGuild.Table && key.Name() == "5"]
	}
	if e := basis.Evaluate(tb.parts[0].disk, req, nil, unlimited, unlimited); e.Command != nil || e.Refusal != wire.Refusal_HOT_KEY || e.Index != "by-guild" {
		t.Errorf("a write to a key that is behind came to %+v", e)
	}

	o, result := tb.serve(req), &wire.WriteResult{}
	must(0, result.UnmarshalVT(o.Body))
	if o.Units != 1 || len(result.FeedUnits) != 1 || !result.FeedUnits[0].EqualVT(&wire.FeedUnits{Index: byGuild.Table, Units: 1}) {
		t.Errorf("it cost the table %d, and its indexes %v", o.Units, result.FeedUnits)
	}
	if e := basis.Evaluate(tb.parts[0].disk, put(key, number("g", 6), number("n", 1)).request(), nil, unlimited, unlimited); e.Refusal != 0 {
		t.Error("a write to another key was refused")
	}
	later := BasisOf(tb.parts[0].state, 0)
	later.Backlog = basis.Backlog
	if e := later.Evaluate(tb.parts[0].disk, req, nil, unlimited, unlimited); !e.Replayed {
		t.Errorf("the retry of a stored write came to %+v", e)
	}
}

func TestABackfillLeavesOutItemsWhoseValuesCannotBeKeys(t *testing.T) {
	tb := newTable()
	tb.do(put(keyOf(1, 1), number("g", 5), number("n", 1)))
	tb.do(put(keyOf(2, 1), number("g", 5)))
	tb.do(put(keyOf(3, 1), item.Attribute{Name: "g", Value: item.String("five")}, number("n", 1)))
	p := tb.addFeed().parts[0]
	step := NextBackfillStep(p.state, byGuild, BackfillPosition(p.state, byGuild.Table))
	if step.Read(p.disk); len(step.Records) != 1 || !slices.Equal(step.Records[0].Change.Item, keyOf(1, 1)) || step.Next != nil {
		t.Errorf("the step found %v, and goes on at %x", step.Records, step.Next)
	}
	if tb.do(remove(keyOf(3, 1))); tb.records() != "" {
		t.Errorf("deleting an item that has no entry filed %s", tb.records())
	}
}

func TestAMergeKeepsTheLaterEpochsAndTheUnfinishedBackfill(t *testing.T) {
	tb := newTable().addFeed()
	tb.split(1 << 63)
	next := Place(7, 3<<62, nil)
	tb.parts[0].state.Feed = &wire.FeedState{Epoch: 2, Sequence: 30, Backfills: []*wire.Backfill{{Index: byGuild.Table}}}
	tb.parts[1].state.Feed = &wire.FeedState{Epoch: 6, Sequence: 20, Backfills: []*wire.Backfill{{Index: byGuild.Table, Next: next}}}
	tb.parts[1].state.FedEpoch = 4
	tb.merge(0)
	want := &wire.FeedState{Epoch: 6, Sequence: 30, Backfills: []*wire.Backfill{{Index: byGuild.Table, Next: next}}}
	if st := tb.parts[0].state; !st.Feed.EqualVT(want) || st.FedEpoch != 4 {
		t.Errorf("the merged partition has %v, and takes batches from epoch %d", st.Feed, st.FedEpoch)
	}
}

func TestAFirstWriteAppliesThoughItsIndexWasDeletedMeanwhile(t *testing.T) {
	tb, key := newTable().addFeed(), keyOf(1, 1)
	e := tb.evaluate(put(key, number("g", 5), number("n", 1)).request(), unlimited, unlimited)
	p := tb.parts[0]
	p.state.Settings = &wire.Settings{}
	if !tb.commit(e) || len(tb.get(key)) == 0 {
		t.Error("the write is not stored")
	}
	if filed := Filed(p.state, &wire.Command{Kind: &wire.Command_Write{Write: e.Command}}); len(filed) > 0 || tb.stored(store.Changes) > 0 {
		t.Errorf("an index that is gone is owed %v, and the log has %q", filed, tb.records())
	}
}

func TestExpiryTakesNothingFromTheBackgroundWorkOfAnIndexsNode(t *testing.T) {
	expect(t, BackfillWork([]*wire.FeedChange{{Item: keyOf(1, 1)}}), 0)
	expect(t, BackfillWork([]*wire.FeedChange{{Item: keyOf(1, 1), Order: []byte{1}}}) > 0, true)
}
