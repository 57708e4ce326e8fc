package disk

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"heatsink/internal/node/store"
)

// usageOf returns about how many bytes of the tree's files a span takes, separated values included. It may read the disk.
//
// Pebble 2.1.7's EstimateDiskUsage gives the same figure, but caches its sums in the tree's metadata without the lock
// under which compactions cache theirs, which is a data race. See journal/bugs/h1520-weighing-the-store-is-a-data-race.md.
func usageOf(db *pebble.DB, span store.Span) (sum int64) {
	version := db.DebugCurrentVersion()
	// A table that reaches beyond the span counts whole if it has just been compacted away, or its index can't be read.
	listed, _ := db.SSTables(pebble.WithKeyRangeFilter(span.Start, span.End), pebble.WithApproximateSpanBytes())
	parts := map[pebble.TableNum]uint64{}
	for _, level := range listed {
		for _, t := range level {
			if t.ApproximateSpanBytes < t.Size {
				parts[t.FileNum] = t.ApproximateSpanBytes
			}
		}
	}
	for _, level := range version.Levels {
		for t := range level.All() {
			if bounds := t.UserKeyBounds(); bytes.Compare(bounds.Start, span.End) >= 0 || !bounds.End.IsUpperBoundFor(bytes.Compare, span.Start) {
				continue
			}
			part, partly := parts[t.TableNum]
			if !partly {
				part = t.Size
			}
			sum += int64(part) + int64(float64(t.EstimatedReferenceSize())*(float64(part)/float64(t.Size)))
		}
	}
	return sum
}
