package controller

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/rpc/wire"
)

const byGuild = "players/index/by-guild"

func globalIndex(name string, budget uint64) *wire.GlobalIndex {
	return &wire.GlobalIndex{
		Definition: &wire.Index{Name: name, PartitionKey: &wire.KeyAttribute{Name: "guild", Type: "S"}},
		Billing:    &wire.Billing{ReadUnits: budget, WriteUnits: budget},
	}
}

func indexedSpec(tags ...string) *wire.Table {
	t := spec("players", 200, tags...)
	t.GlobalIndexes = []*wire.GlobalIndex{globalIndex("by-guild", 300)}
	return t
}

func adding(name string, budget uint64) *wire.TableUpdate {
	return &wire.TableUpdate{Name: "players", GlobalIndexes: &wire.IndexUpdate{Create: []*wire.GlobalIndex{globalIndex(name, budget)}}}
}

func dropping(name string) *wire.TableUpdate {
	return &wire.TableUpdate{Name: "players", GlobalIndexes: &wire.IndexUpdate{Delete: []string{name}}}
}

func resizing(was, units uint64) *wire.TableUpdate {
	resize := &wire.IndexResize{Name: "by-guild", Was: budgets(was).Billing, Billing: budgets(units).Billing}
	return &wire.TableUpdate{Name: "players", GlobalIndexes: &wire.IndexUpdate{Resize: []*wire.IndexResize{resize}}}
}

func (w *world) indexedTable(tags ...string) *wire.Table {
	w.t.Helper()
	w.must(w.CreateTable(w.clock, w.call(), 0, indexedSpec(tags...)))
	w.run(time.Second)
	return w.wantStatus("players", wire.Table_ACTIVE)
}

func (w *world) wantIndex(status wire.Table_Status, stage wire.GlobalIndex_Stage) *wire.GlobalIndex {
	w.t.Helper()
	g := w.must(w.DescribeTable("players")).GlobalIndex("by-guild")
	if g == nil || g.State.Status != status || g.Stage != stage {
		w.t.Fatalf("the index is %v, want it %v and %v", g, status, stage)
	}
	return g
}

func (w *world) wantRejected(what string, update *wire.TableUpdate, code codes.Code) {
	w.t.Helper()
	tables := len(w.tables.byID)
	_, err := w.UpdateTable(w.clock, update)
	if wantCode(w.t, what, err, code); len(w.tables.byID) != tables {
		w.t.Errorf("%s has left a hidden table behind", what)
	}
}

// checkReadable fails if routers may read an index that some partition of its table doesn't feed, and never has.
func (w *world) checkReadable(everFed map[[2]uint64]bool) {
	w.t.Helper()
	hidden := w.Routes(byGuild).Table
	for _, g := range w.groups {
		for _, feed := range w.feedsOf(g) {
			everFed[[2]uint64{g.desc.Id, feed.Table}] = true
		}
		if hidden != nil && !hidden.IndexOf.Backfilling && g.desc.Table == hidden.IndexOf.Table && !everFed[[2]uint64{g.desc.Id, hidden.Id}] {
			w.t.Fatalf("%v can be read, and %v has never fed it", hidden, g.desc)
		}
	}
}

// wantNothingLeft checks that the catalog and the nodes hold no hidden table but those of indexes that are ready.
func (w *world) wantNothingLeft() {
	w.t.Helper()
	table, _ := w.DescribeTable("players")
	g := table.GlobalIndex("by-guild")
	if table != nil && table.Status != wire.Table_ACTIVE || g != nil && (g.State.Status != wire.Table_ACTIVE || w.Routes(byGuild).Table.GetId() != g.Table) {
		w.t.Fatalf("the table has come to rest as %v", table)
	}
	for _, t := range w.tables.byID {
		if t.Table.Hidden() && t.Table.Id != g.GetTable() {
			w.t.Fatalf("the catalog still has %v, beside %v", t.Table, table)
		}
	}
	for _, group := range w.groups {
		if meta := describedIn(group.settings); meta.Hidden() && meta.Id != g.GetTable() && len(group.created) > 0 {
			w.t.Fatalf("nodes still hold %v, beside %v", meta, table)
		}
		if feeds := w.feedsOf(group); group.desc.Table == table.GetId() && (len(feeds) != len(table.GlobalIndexes) || g != nil && feeds[0].Table != g.Table) {
			w.t.Fatalf("a partition of %v feeds %v", table, feeds)
		}
	}
	if len(w.indexes.pending) > 0 {
		w.t.Fatalf("%d tables are still being looked at", len(w.indexes.pending))
	}
}

func TestATableOpensAndEndsWithItsGlobalIndexes(t *testing.T) {
	w := newWorld(t, 6)
	made := w.must(w.CreateTable(w.clock, w.call(), 0, indexedSpec()))
	hidden := made.GlobalIndexes[0].Table
	w.deliver = func(c Command) bool { return c.Op.Table != hidden }
	w.run(3 * time.Second)
	if w.wantStatus("players", wire.Table_CREATING); w.Routes(byGuild).Table != nil {
		t.Error("routers are told of an index that has no partitions")
	}
	w.deliver = nil
	w.run(3 * time.Second)
	if g := w.wantIndex(wire.Table_ACTIVE, wire.GlobalIndex_READY); g.State.WriteBudget != 300 || g.Backfill {
		t.Errorf("the index is %v", g)
	}
	if list, c := w.ListTables(w.clock, &wire.ListTablesRequest{}), w.DescribeCluster(w.clock); len(list.Tables) != 1 || c.Tables != 1 || c.Indexes != 1 {
		t.Errorf("the list is %v, and the status counts %d tables and %d indexes", list, c.Tables, c.Indexes)
	}

	w.deliver = func(c Command) bool { return c.Op.Table != hidden }
	w.must(w.DeleteTable(w.clock, w.call(), "players"))
	w.run(3 * time.Second)
	w.wantIndex(wire.Table_DELETING, wire.GlobalIndex_READY)
	w.deliver = nil
	w.run(5 * time.Second)
	w.wantNothingLeft()
	if again := w.indexedTable(); again.GlobalIndexes[0].Table == hidden {
		t.Error("the next table of that name has the same hidden table")
	}
}

func TestAnAddedIndexIsReadOnlyOnceEveryPartitionHasBackfilledIt(t *testing.T) {
	w := newWorld(t, 6)
	w.activeTable("players", 500)
	slow := w.groups[1]
	slow.backfilling = true
	if added := w.must(w.UpdateTable(w.clock, adding("by-guild", 300))); added.Status != wire.Table_UPDATING {
		t.Errorf("the table is %v", added.Status)
	}
	w.wantIndex(wire.Table_CREATING, wire.GlobalIndex_ALLOCATING)
	w.run(3 * time.Second)
	w.wantStatus("players", wire.Table_ACTIVE)
	w.wantRejected("a second index", adding("by-level", 1), codes.ResourceExhausted)
	w.wantRejected("the same index", adding("by-guild", 1), codes.InvalidArgument)

	// The lower piece of a split is done, and the upper has yet to be heard of.
	upper := w.split(slow)
	slow.backfilling, upper.created = false, nil
	w.run(3 * time.Second)
	w.wantIndex(wire.Table_CREATING, wire.GlobalIndex_BACKFILLING)
	if lagging := w.DescribeCluster(w.clock).Lagging; len(lagging) != 1 || lagging[0].Unfilled != 0.125 || !w.Routes(byGuild).Table.IndexOf.Backfilling {
		t.Errorf("the status says %v, and routers are told %v", lagging, w.Routes(byGuild).Table)
	}
	upper.created = maps.Clone(slow.created)
	w.run(3 * time.Second)
	w.wantNothingLeft()
}

func TestAHiddenTableOutlastsWhatFeedsIt(t *testing.T) {
	w := newWorld(t, 6)
	table := w.indexedTable()
	w.wantRejected("deleting another index", dropping("by-level"), codes.NotFound)
	w.deliver = func(c Command) bool { return c.Op.Table != table.Id || c.Op.Hash != 0 }
	w.update(dropping("by-guild"))
	g := w.wantIndex(wire.Table_DELETING, wire.GlobalIndex_DROPPING)
	if w.group(g.Table, 0).settings.Deleted || w.Routes(byGuild).Table != nil {
		t.Error("the hidden table was deleted while a partition fed it, or can still be found")
	}
	w.deliver = nil
	w.run(5 * time.Second)
	if w.wantNothingLeft(); len(w.tables.byID) != 1 {
		t.Error("the index is still there")
	}
}

func TestAnIndexFollowsItsTablesBillingTagsAndEvents(t *testing.T) {
	w := newWorld(t, 6)
	id := w.indexedTable(reshapeTag, "off", partitionsTag, "3", "team", "red").GlobalIndexes[0].Table
	want := func(what string, holds func(*wire.Settings) bool) {
		t.Helper()
		if g := w.wantIndex(wire.Table_ACTIVE, wire.GlobalIndex_READY); !holds(w.group(id, 0).settings) || g.State.Partitions != 3 {
			t.Errorf("after %s, the index is %v, with the settings %v", what, g, w.group(id, 0).settings)
		}
	}
	w.update(&wire.TableUpdate{SetTags: map[string]string{shareReadsTag: "on"}})
	want("a tag", func(s *wire.Settings) bool { return s.ShareReads && s.ReshapeOff })

	w.must(w.UpdateTable(w.clock, resizing(300, 3000)))
	w.wantStatus("players", wire.Table_UPDATING)
	w.run(time.Second)
	want("a resize", func(s *wire.Settings) bool { return s.ReadBudget == 3000 })
	w.wantRejected("a resize that was overtaken", resizing(300, 5), codes.FailedPrecondition)

	w.update(&wire.TableUpdate{Billing: &wire.Billing{PayPerRequest: true}})
	want("going on demand", func(s *wire.Settings) bool { return s.ReadBudget == 3000 })
	w.wantRejected("provisioning the table alone", budgets(10), codes.InvalidArgument)

	listed := &wire.GlobalIndex{Definition: &wire.Index{Name: "by-guild"}, PreparedHashes: []uint64{7}}
	w.update(&wire.TableUpdate{
		PreparedTable: 1, Preparation: wire.NewPreparation([][]byte{[]byte("cup#")}, []uint64{5}, 0, 1000),
		GlobalIndexes: &wire.IndexUpdate{Prepare: []*wire.GlobalIndex{listed}},
	})
	want("an announcement", func(s *wire.Settings) bool {
		return len(s.Preparation.GetPrefixes()) == 1 && slices.Equal(s.Preparation.Hashes, []uint64{7})
	})
	w.update(&wire.TableUpdate{PreparedTable: 1, Preparation: &wire.Preparation{}})
	want("its cancellation", func(s *wire.Settings) bool { return s.Preparation == nil })
}

func TestAKeysLimitsCountItsIndexes(t *testing.T) {
	w := newWorld(t, 6)
	key, err := w.Keys.Create(w.call(), &wire.AccessKey{Id: "guest", Secret: "s", Tables: []string{"players"}, Admin: true, Limits: &wire.Usage{Tables: 1, Budget: 1200}})
	if err != nil {
		t.Fatal(err)
	}
	by := func(update *wire.TableUpdate) *wire.TableUpdate {
		update.By = key.Id
		return update
	}
	greedy := indexedSpec()
	greedy.CreatedBy, greedy.GlobalIndexes[0].Billing.ReadUnits = key.Id, 501
	_, err = w.CreateTable(w.clock, w.call(), 0, greedy)
	if wantCode(t, "a table whose index passes the limit", err, codes.ResourceExhausted); len(w.tables.byID) > 0 {
		t.Error("it has left a table behind")
	}
	w.indexedTable()
	w.wantRejected("a larger index", by(resizing(300, 401)), codes.ResourceExhausted)
	moved := by(resizing(300, 401))
	moved.Billing = budgets(1).Billing
	w.wantRejected("an index that takes what its table has yet to give up", moved, codes.ResourceExhausted)
	w.wantRejected("another index", by(adding("by-level", 101)), codes.ResourceExhausted)
	w.must(w.UpdateTable(w.clock, by(adding("by-level", 100))))
	w.wantRejected("a larger table, straight after", by(budgets(201)), codes.ResourceExhausted)
	w.run(3 * time.Second)
	w.update(by(dropping("by-guild")))
	w.update(by(budgets(500)))
}

// Calls, lost commands, crashes of control and returns to an old catalog come in any order.
func TestIndexesComeToRestWhateverBefallsControl(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { shakeIndexes(t, seed) })
	}
}

func shakeIndexes(t *testing.T, seed uint64) {
	w, rng := newWorld(t, 5), rand.New(rand.NewPCG(seed, 0))
	copies, everFed := []map[string][]byte{maps.Clone(w.catalog)}, map[[2]uint64]bool{}
	w.deliver = func(c Command) bool { return rng.IntN(4) > 0 || c.Op.GetSetDirectory() != nil } // those go with the answers to reports
	for step := range 300 {
		switch rng.IntN(100) { // a call may well be refused
		case 0, 1, 2:
			_, _ = w.CreateTable(w.clock, w.call(), int64(step), indexedSpec())
		case 3:
			_, _ = w.DeleteTable(w.clock, w.call(), "players")
		case 4, 5, 6:
			_, _ = w.UpdateTable(w.clock, adding("by-guild", 300))
		case 7, 8:
			_, _ = w.UpdateTable(w.clock, dropping("by-guild"))
		case 9:
			_, _ = w.UpdateTable(w.clock, resizing(300, 200))
		case 10:
			w.failOver()
		case 11:
			w.goBack(copies[rng.IntN(len(copies))])
		case 12, 13, 14, 15:
			copies = append(copies, maps.Clone(w.catalog))
		}
		w.run(RetryEvery)
		w.checkReadable(everFed)
	}
	w.deliver = nil
	w.run(3 * silence)
	if w.strays.named("players") != nil { // its creation was cut short, and only its owner may give it up
		w.must(w.DeleteTable(w.clock, w.call(), "players"))
		w.run(silence)
	}
	w.wantNothingLeft()
}

func TestAnOldCatalogKeepsTheIndexThatTheNodesHold(t *testing.T) {
	w := newWorld(t, 6)
	w.activeTable("players", 200)
	var was *wire.GlobalIndex
	w.losing(func() {
		w.update(adding("by-guild", 300))
		w.update(resizing(300, 100))
		was = w.wantIndex(wire.Table_ACTIVE, wire.GlobalIndex_READY)
	})
	if is := w.wantIndex(wire.Table_ACTIVE, wire.GlobalIndex_READY); !is.EqualVT(was) {
		t.Errorf("the index was %v, and is %v", was, is)
	}
	w.losing(func() { w.update(dropping("by-guild")) })
	if w.wantNothingLeft(); len(w.tables.byID) != 1 {
		t.Error("the index has come back")
	}
}
