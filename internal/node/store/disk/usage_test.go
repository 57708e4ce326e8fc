package disk

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/node/store"
)

// flushEntries writes a table of its own for each of the entries from one index up to another.
func flushEntries(e *Engine, from, to uint64) {
	for i := from; i < to; i++ {
		e.check(e.db.Set(store.Log.Key(1, 1, i), largeValue(int(i), 0), nil))
		e.check(e.tree().Flush())
	}
}

func TestASpansUsageIsWhatPebbleWouldEstimate(t *testing.T) {
	e := openUncompacted(t)
	writeEvery(e, 1, 2000, 0)
	compactItems(t, e)
	writeEvery(e, 3, 2000, 1)
	flushEntries(e, 1, 4)
	for _, span := range []store.Span{
		store.Under(store.Items.Key()), store.Under(store.Log.Key()), itemsOf(2),
		{Start: store.Items.Key(1, 1<<62+1), End: store.Items.Key(1, 1<<63+1)},
	} {
		want, err := e.db.EstimateDiskUsage(span.Start, span.End)
		if got := usageOf(e.db, span); err != nil || got != int64(want) {
			t.Errorf("%x takes %d bytes, and by Pebble's estimate %d (%v)", span, got, want, err)
		}
	}
}

// This takes the race detector to fail. Pebble's race needs a level of more tables than one node of its B-tree holds.
func TestTheStoreIsWeighedWhileItsTablesChange(t *testing.T) {
	e := open(t, options(vfs.NewMem()))
	defer e.Close()
	const count = 100
	var logs []store.Span
	for partition := range uint64(count) {
		logs = append(logs, store.Under(store.Log.Key(1, partition)))
	}
	e.Gaps.SetBorders(logs) // for a table each
	var weighing sync.WaitGroup
	for index := range uint64(5) {
		weighing.Go(func() {
			time.Sleep(200 * time.Millisecond) // any other way to wait for the change would hide a race with it
			e.Space()
		})
		for partition := range uint64(count) {
			e.check(e.db.Set(store.Log.Key(1, partition, index), []byte("entry"), nil))
		}
		e.check(e.tree().Compact(t.Context(), logs[0].Start, logs[count-1].End, false))
		weighing.Wait()
	}
	if levels := e.Metrics().Levels; levels[len(levels)-1].TablesCount < count/2 {
		t.Fatal("the tables are too few to show anything")
	}
}

func TestNothingAsksPebbleToEstimateItsUsage(t *testing.T) {
	names, _ := filepath.Glob("*.go")
	for _, name := range names {
		source, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		if !strings.HasSuffix(name, "_test.go") && bytes.Contains(source, []byte(".EstimateDiskUsage")) {
			t.Errorf("%s has a data race: see usageOf", name)
		}
	}
}
