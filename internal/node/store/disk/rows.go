package disk

import (
	"bytes"
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"heatsink/internal/node/store"
)

// minSeparatedRow is far below minSeparated, since rows are read in order, and so many at each look into a blob file.
const minSeparatedRow = 64

var allRows = store.Under(store.History.Key())

// rowFiles has the rows of partitions' histories written about once, as a tree of their own would, but without a second checkpoint to recover.
//
// Compactions gather the values of items, since each flush scatters them further (maxBlobDepth). A flush leaves a run's rows
// together and in order, so gathering them gains nothing. They get files of their own, and a compaction of only those
// moves no value. See journal/history-on-disk.md.
//
// Pebble has one policy for values, and doesn't say for which job it asks. But each job asks just after it has begun.
// If two begin at the same instant, one may get the other's policy, which costs some bytes and nothing else.
type rowFiles struct {
	filed   atomic.Bool // in this run. Otherwise no file is cut short for their sake
	current atomic.Bool // the job that began last has only rows
	rewrite atomic.Bool // it is to write new blob files: for the small ones, or else for a snapshot's values

	small, all atomic.Int64 // bytes of rows, most of them filed since the last compaction of the top level
}

// note takes a row that is being filed.
func (f *rowFiles) note(bytes int) {
	f.filed.Store(true)
	if f.all.Add(int64(bytes)); bytes >= minSeparatedRow && bytes < minSeparated {
		f.small.Add(int64(bytes))
	}
}

// limit returns where a file that begins with the key must end, given where it otherwise would. Nil is no limit.
func (f *rowFiles) limit(key, end []byte) []byte {
	for _, border := range [...][]byte{allRows.Start, allRows.End} {
		if f.filed.Load() {
			end = earlierEnd(key, end, border)
		}
	}
	return end
}

func (f *rowFiles) flushBegins() {
	f.current.Store(false)
	f.rewrite.Store(false)
}

func (f *rowFiles) compactionBegins(info pebble.CompactionInfo) {
	onlyRows := true
	for _, level := range info.Input {
		for _, t := range level.Tables {
			onlyRows = onlyRows && allRows.Contains(t.Smallest.UserKey) && bytes.Compare(t.Largest.UserKey, allRows.End) <= 0
		}
	}
	rewrite := hasSnapshot(info)
	if onlyRows && len(info.Input) > 0 && info.Input[0].Level == 0 {
		// A flush leaves small rows in its tables, where every level would write them again. To take them out, all must be written once more.
		const smallShare = 3
		small, all := f.small.Load(), f.all.Load()
		rewrite = rewrite || smallShare*small > all
		f.small.Add(-small / 2)
		f.all.Add(-all / 2)
	}
	f.rewrite.Store(rewrite)
	f.current.Store(onlyRows)
}

// separationPolicy is Pebble's ValueSeparationPolicy.
func (e blobs) separationPolicy() pebble.ValueSeparationPolicy {
	policy := e.room.separationPolicy()
	if e.rows.current.Load() {
		policy.MinimumSize, policy.MaxBlobReferenceDepth = minSeparatedRow, math.MaxInt32
	}
	if e.rows.rewrite.Load() {
		policy.MaxBlobReferenceDepth = 0
	}
	return policy
}

// spanPolicy is Pebble's SpanPolicyFunc.
func (e blobs) spanPolicy(key []byte) (pebble.SpanPolicy, []byte, error) {
	policy, end, err := e.stripes.policy(key)
	return policy, e.Gaps.limit(key, e.rows.limit(key, end)), err
}
