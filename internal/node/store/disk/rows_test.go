package disk

import (
	"bytes"
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/node/store"
)

// Compactions run one at a time here, so each gets its own policy. A release of Pebble that asks for it at another moment would fail this.
func TestCompactionsGatherItemsAndLeaveRowsWhereTheyAre(t *testing.T) {
	const flushes = maxBlobDepth + 10
	o := options(vfs.NewMem())
	o.onlyAsked = true
	e := open(t, o)
	defer e.Close()
	for i := range flushes {
		b := e.newBatch()
		for part := range uint64(2) { // so that all the flushes overlap
			b.Set(store.Items.Key(1, part, uint64(i)), largeValue(6, i))
			b.SetJoined(store.History.Key(1, part, uint64(i)), largeValue(6, i))
		}
		b.Commit()
		e.flush(context.Background())
	}
	blobFiles := func() int { return int(e.Metrics().BlobFiles.LiveCount) }
	before := blobFiles()
	if e.check(e.db.Compact(context.Background(), allRows.Start, store.History.Key(2), false)); blobFiles() != before || before != 2*flushes {
		t.Errorf("a compaction of rows has made %d blob files of %d", blobFiles(), before)
	}
	if e.check(e.db.Compact(context.Background(), store.Items.Key(1), store.Items.Key(2), false)); blobFiles() > flushes+flushes/4 {
		t.Errorf("a compaction of items has left %d blob files of %d", blobFiles(), before)
	}
	rows := 0
	e.Scan(allRows, false, func(_, value []byte) bool {
		rows++
		return bytes.Equal(value, largeValue(6, (rows-1)%flushes))
	})
	if rows != 2*flushes {
		t.Errorf("row %d is wrong", rows)
	}
}

func TestSmallRowsLeaveTheTablesAtTheirFirstCompaction(t *testing.T) {
	const size, each = 200, 1000
	o := options(vfs.NewMem())
	o.onlyAsked = true
	e := open(t, o)
	defer e.Close()
	for round := range uint64(3) {
		for flush := range uint64(2) {
			b := e.newBatch()
			for i := range uint64(each) {
				b.SetJoined(store.History.Key(1, i, round, flush), make([]byte, size))
			}
			b.Commit()
			e.flush(context.Background())
		}
		e.check(e.db.Compact(context.Background(), allRows.Start, store.History.Key(2), false))
		if separated := e.Metrics().BlobFiles.ReferencedValueSize; separated != (round+1)*2*each*size {
			t.Fatalf("after round %d, %d bytes are in blob files", round, separated)
		}
	}
}
