package partition

import (
	"cmp"
	"slices"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// A backfill walks the items that are older than a global index. Their entries go straight to the index and
// into no log: the state says only how far the walk has got, and a new leader reads on from there.

func backfillOf(st *wire.PartitionState, index uint64) *wire.Backfill {
	for _, b := range st.Feed.GetBackfills() {
		if b.Index == index {
			return b
		}
	}
	return nil
}

// BackfillPosition returns where the walk is to go on for an index that the settings name, or nothing if it is over.
func BackfillPosition(st *wire.PartitionState, index uint64) []byte {
	if b := backfillOf(st, index); b != nil {
		return b.Next
	}
	if st.Items == 0 && st.Census == nil && !st.Settings.Restoring && !st.Comparison.GetHadDisputes() { // no count includes a disputed item
		return nil
	}
	return familySpan(store.Items, st.Desc).Start
}

// FeedStatuses says how far the backfill of each index has got.
func FeedStatuses(st *wire.PartitionState) (statuses []*wire.FeedStatus) {
	for _, f := range st.Settings.GetIndexed().GetFeeds() {
		next := place(BackfillPosition(st, f.Table))
		status := &wire.FeedStatus{Index: f.Table, Filled: len(next) == 0}
		if all := st.Desc.Range(); !status.Filled && next.hash() > all.First {
			status.Progress = float32(keyspace.Range{First: all.First, Last: min(next.hash(), all.Last)}.Share() / all.Share())
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// BackfillReadWork is about what one call of Read reads.
const BackfillReadWork = 4 * StepWork

// A step ends after so many reads, or once its entries take so many bytes. It is long so that each partition of the index gets
// a good many entries from it, even if items are large: a log entry costs far more than an index's entry.
const mostBackfillReads, backfillStepBytes = 16, 256 << 10

// A BackfillStep is a stretch of items whose entries in one index are being made.
type BackfillStep struct {
	Records []Record // once it is Whole, in the order of the index's hashes. They cost no units
	Next    []byte   // where the next read or step begins; empty after the last

	items        store.Span
	seed         keyspace.Seed
	layout       layout
	marks        bool // the index can be told of disputed items
	reads, bytes int
}

// NextBackfillStep returns the step that begins at a position.
func NextBackfillStep(st *wire.PartitionState, f *wire.Feed, position []byte) *BackfillStep {
	s := &BackfillStep{Next: position, items: familySpan(store.Items, st.Desc), marks: level.Level(st.Level) >= level.DisputedEntries}
	copy(s.seed[:], f.Seed)
	s.layout.addGlobal(st.Settings.Indexed, f)
	return s
}

// Read is to be called until the step is Whole. It may run on any goroutine.
func (s *BackfillStep) Read(disk store.Reader) {
	for range BackfillReadWork / StepWork {
		if s.readOn(disk); s.Next == nil {
			break
		}
	}
	if s.reads++; s.Whole() {
		slices.SortStableFunc(s.Records, func(a, b Record) int { return cmp.Compare(a.Hash, b.Hash) })
	}
}

// Whole reports whether the step has read all that it will.
func (s *BackfillStep) Whole() bool {
	return s.Next == nil || s.reads >= mostBackfillReads || s.bytes >= backfillStepBytes
}

func (s *BackfillStep) readOn(disk store.Reader) {
	s.Next = walk(disk, s.items, s.Next, func(key, value []byte) int {
		change := s.layout.change(place(key).key(), row{}, decodeRow(value))
		if s.marks && isDisputed(value) {
			if d := DisputeAt(disk, key); d != nil { // or else a copy has just been chosen, which files its records
				change = s.layout.markCopies(key, d)
			}
		}
		for _, r := range recordsOf(change) {
			r.Change.Units, r.Arrives = 0, false // an earlier leader may have sent it
			r.Hash = s.seed.Hash(r.Key)          // only to sort by
			s.Records, s.bytes = append(s.Records, r), s.bytes+r.SizeVT()
		}
		return len(value)
	}).next
}

// BackfillWork returns what an index's node spends on a backfill's changes among these, in the bytes of the budget for background work.
func BackfillWork(changes []*wire.FeedChange) (work int) {
	const replicas = 3 // each writes an entry and its locator, and only the leader is charged
	for _, c := range changes {
		if c.Units == 0 && len(c.Order) > 0 { // expiry's removals are paced by their own node, and would only run up a debt here
			work += replicas * (2*writeWork + len(c.Row))
		}
	}
	return work
}
