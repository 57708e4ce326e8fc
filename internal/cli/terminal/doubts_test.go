package terminal

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// A replica has missed a split in three. The first and last pieces are lost, and the middle one has moved.
func TestDoubtfulWritesAreListedWithTheirItemsBeforeAndAfter(t *testing.T) {
	n := func(n int64) item.Item { return item.Item(nil).With(item.Attribute{Name: "n", Value: item.Int(n)}) }
	key := func(pk string) []byte { return item.NewKey(item.String(pk), item.Value{}) }
	log := &wire.HeldLog{Applied: &wire.Descriptor{Id: 7, Last: keyspace.All.Last}, LastTerm: 2, LastIndex: 20}
	pages := []*wire.LogPage{
		{Log: log, Committed: 11, Resume: &wire.PartitionState{Applied: 1}, Writes: []*wire.LoggedWrite{
			{Index: 11, Hash: 1, Key: key("a"), Stored: n(1), Changes: true, Item: n(2), RequestId: []byte("committed")},
			{Index: 13, Hash: 150, Key: key("moved"), Changes: true, Item: n(1)},
			{Index: 14, Hash: 1, Key: key("a"), Stored: n(1), Changes: true, Item: n(4), Combined: [][]byte{{1}, {2}}},
		}},
		{Log: log, Committed: 11, Writes: []*wire.LoggedWrite{
			{Index: 15, Hash: 1, Key: key("a"), Stored: n(1), Changes: true, Prepares: 9, RequestId: []byte{0xff}},
			{Index: 16, Hash: 1, Key: key("a"), Stored: n(1), RequestId: []byte("failed")},
			{Index: 17, Hash: 250, Key: key("b"), Changes: true, Item: n(1), RequestId: []byte("new"), Commits: []uint64{8}},
		}},
	}
	const of = `,"Log":"0000000000000007, term 2, committed to 11 of 20"}` + "\n"
	const want = `{"Table":"t","Key":{"pk":{"S":"a"}},"RequestIdDigests":["01","02"],"Before":{"n":{"N":"2"}},"After":{"n":{"N":"4"}},"Entry":14` + of +
		`{"Table":"t","Key":{"pk":{"S":"a"}},"RequestIdBase64":"/w==","Before":{"n":{"N":"4"}},"After":{"n":{"N":"4"}},"Prepares":"0000000000000009","IfCommitted":null,"Entry":15` + of +
		`{"Table":"t","Key":{"pk":{"S":"a"}},"RequestId":"failed","Before":{"n":{"N":"4"}},"After":{"n":{"N":"4"}},"Entry":16` + of +
		`{"Table":"t","Key":{"pk":{"S":"b"}},"RequestId":"new","Before":null,"After":{"n":{"N":"1"}},"Commits":["0000000000000008"],"Entry":17` + of
	tables := map[string]*wire.Table{"t": {Name: "t", PartitionKey: &wire.KeyAttribute{Name: "pk", Type: "S"}}}
	ask := func(_ string, q *wire.LogQuestion) (*wire.LogPage, error) { return pages[q.Resume.GetApplied()], nil }
	path := filepath.Join(t.TempDir(), "doubts")
	review := func(keep bool, lost ...*wire.LostPartition) (int, error) {
		return saveDoubts(path, func(report func(doubt) error) error { return reviewer{ask, report, keep}.review(tables, lost) })
	}
	wantFile := func() {
		t.Helper()
		files, _ := os.ReadDir(filepath.Dir(path))
		if got, _ := os.ReadFile(path); string(got) != want || len(files) != 1 {
			t.Fatalf("there are %v, with\n%swant\n%s", files, got, want)
		}
	}
	for keep, keepTo := range map[bool]uint64{true: 20, false: 13} {
		lost := []*wire.LostPartition{{Table: "t", Last: 99}, {Table: "t", First: 200, Last: keyspace.All.Last}}
		if count, err := review(keep, lost...); count != 4 || err != nil {
			t.Fatal(count, err)
		}
		wantFile()
		for _, p := range lost {
			if !slices.EqualFunc(p.Verdicts, []*wire.LogVerdict{{Partition: 7, LastTerm: 2, LastIndex: 20, KeepTo: keepTo}}, (*wire.LogVerdict).EqualVT) {
				t.Errorf("with keep %v, the verdicts are %v", keep, p.Verdicts)
			}
		}
	}

	if count, err := review(true, &wire.LostPartition{Table: "t", Last: 99}); count != 3 || err != nil {
		t.Errorf("the file doesn't serve for the rest of a salvage: %d, %v", count, err)
	}
	log.LastIndex++
	if _, err := review(true, &wire.LostPartition{Table: "t", Last: 99}); err == nil || !strings.Contains(err.Error(), "name a new file") {
		t.Errorf("the file serves for a log that has changed: %v", err)
	}
	wantFile()
}
