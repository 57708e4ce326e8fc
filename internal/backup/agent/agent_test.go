package agent

import (
	"bytes"
	"context"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"heatsink/internal/backup/archive"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// fakeNode holds one partition, and is its own snapshot.
type fakeNode struct{ entries []item.Entry }

func (n *fakeNode) Snapshot(context.Context, uint64, keyspace.Range, *wire.Cut) (Snapshot, error) {
	return n, nil
}
func (n *fakeNode) Hashes() keyspace.Range { return keyspace.All }
func (n *fakeNode) Close()                 {}

func (n *fakeNode) ForgetIDs(*wire.Dedup, []byte)            {}
func (n *fakeNode) Dedup() *wire.Dedup                       { return nil }
func (n *fakeNode) EachRecord(uint64, func(item.Entry) bool) {}

func (n *fakeNode) Each(visit func(item.Entry, int) bool) {
	for _, e := range n.entries {
		if !visit(e, e.Item.Size()) {
			return
		}
	}
}

func (n *fakeNode) Load(_ context.Context, _ uint64, load *wire.LoadCommand) error {
	for e, rest, ok := item.Packed(load.Items).Cut(); ok; e, rest, ok = rest.Cut() {
		if (keyspace.Range{First: load.First, Last: load.Last}).Contains(e.Hash) {
			n.entries = append(n.entries, e)
		}
	}
	return nil
}

// hoard has 10 MB in a hundred items, twenty under each of the hashes 0, 10, 20, 30 and 40.
func hoard() *fakeNode {
	n := new(fakeNode)
	for i := range 100 {
		blob := item.String(string(bytes.Repeat([]byte{byte(i)}, 100_000)))
		n.entries = append(n.entries, item.Entry{Hash: uint64(i / 20 * 10), Key: []byte{byte(i)}, Item: item.Item(nil).With(item.Attribute{Name: "b", Value: blob})})
	}
	return n
}

func begin(t *testing.T) (url string, _ *archive.Archive) {
	url = "file://" + t.TempDir()
	a, _ := archive.Open(t.Context(), url)
	if err := a.Begin(t.Context(), "id"); err != nil {
		t.Fatal(err)
	}
	return url, a
}

// paySlowly allows a megabyte a second.
func paySlowly(_ context.Context, bytes int) error {
	time.Sleep(time.Duration(bytes) * time.Microsecond)
	return nil
}

func payNothing(context.Context, int) error { return nil }

func TestItemsGoOutAndComeBackAtThePace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		url, _ := begin(t)
		from, to, began := hoard(), new(fakeNode), time.Now()
		segment, err := New(from, paySlowly).Export(t.Context(), &wire.ExportRequest{Url: url, Backup: "id"})
		if took := time.Since(began).Round(time.Second); err != nil || len(segment.Files) != 3 || took != 10*time.Second {
			t.Fatalf("wrote %v in %v: %v", segment, took, err)
		}
		segment.First, segment.Last = 5, 30 // it begins within the first file, and a hash spans two
		result, err := New(to, paySlowly).Load(t.Context(), &wire.LoadRequest{Url: url, Backup: "id", Segment: segment})
		if took := time.Since(began).Round(time.Second); err != nil || result.Items != 60 || !reflect.DeepEqual(to.entries, from.entries[20:80]) || took != 16*time.Second {
			t.Fatalf("loaded %d items by %v: %v", len(to.entries), took, err)
		}
	})
}

func TestASegmentEndsOnlyBetweenPartitionKeys(t *testing.T) {
	_, to := begin(t)
	segment, err := New(nil, payNothing).export(t.Context(), hoard(), to.NewWriter("id"), 2_500_000)
	if err != nil || segment.Items != 40 || segment.Last != 19 {
		t.Errorf("%d items, up to %d: %v", segment.Items, segment.Last, err)
	}
}

func TestNothingIsWrittenWhereControlWillNotLook(t *testing.T) {
	if _, err := New(hoard(), payNothing).Export(t.Context(), &wire.ExportRequest{Url: "file://" + t.TempDir(), Backup: "id"}); err == nil {
		t.Error("it wrote to a folder in which no backup was begun")
	}
}

func (n *fakeNode) Clocks() (clockUs, latestUs uint64) { return 0, 0 }
