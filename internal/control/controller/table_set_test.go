package controller

import (
	"slices"
	"testing"

	"heatsink/internal/rpc/wire"
)

func bareTable(id uint64, name string) *table {
	meta := spec(name, 10)
	meta.Id = id
	return &table{TableRecord: &wire.TableRecord{Table: meta, Settings: &wire.Settings{Version: 1, SplitBytes: 1 << 30, Ceiling: 500}, Directory: &wire.Directory{}}}
}

func TestARemovedTableFreesItsNameButNotItsID(t *testing.T) {
	ts := newTableSet(new(outbox), newChangelog())
	for i, name := range []string{"b", "c", "a"} {
		ts.add(bareTable(uint64(i+1), name))
	}
	ts.remove(ts.byName["b"])
	ts.add(bareTable(4, "b"))
	if b, _ := ts.named("b"); b.Table.Id != 4 || !slices.Equal(ts.names, []string{"a", "b", "c"}) {
		t.Errorf("b is %v, among %v", b.Table, ts.names)
	}
	if !ts.deleted(1) || ts.deleted(4) || ts.deleted(99) {
		t.Error("only the first b was deleted")
	}
}

func TestOnlyTheLatestTombstonesAreKept(t *testing.T) {
	ts := newTableSet(new(outbox), newChangelog())
	for id := range uint64(maxTombstones + 5) {
		ts.add(bareTable(id+1, "t"))
		ts.remove(ts.byName["t"])
	}
	records := 0
	for _, value := range ts.out.take().Records {
		if value != nil {
			records++
		}
	}
	if records != maxTombstones || ts.deleted(5) || !ts.deleted(6) {
		t.Errorf("%d records are left; the fifth table is known to be deleted: %v; the sixth: %v", records, ts.deleted(5), ts.deleted(6))
	}
}
