package partition

import (
	"bytes"
	"encoding/binary"
	"slices"

	"heatsink/internal/data/index"
	"heatsink/internal/data/item"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// A global index lives in another table, so a write can't change it. The write files records of what the index is owed, in the
// same batch as its item. The leader delivers them (package feed), and then logs that they may go.
// Records are only ever added or deleted, so a deletion can't race with a later change of the same item.

// A RecordID says where a record is in the log of changes. Of two records with one hash, the later has the higher sequence number.
type RecordID struct{ Hash, Sequence uint64 }

func (id RecordID) place(table uint64) []byte { return store.Changes.Key(table, id.Hash, id.Sequence) }

// A Record says what entry an item now has under one key of a global index. A backfill's are in no log, and have no sequence number.
type Record struct {
	RecordID
	*wire.FeedRecord
	// Arrives says that the item is known to have had no entry under that key just before.
	Arrives bool
}

// Marks reports whether it is for the copies of a disputed item, which may be under several keys at once.
func (r Record) Marks() bool { return isDisputed(r.Change.Row) }

// recordsOf returns a change's records, without their IDs. An entry that moves to another key makes two, and the removal is first.
func recordsOf(c *wire.Change) (records []Record) {
	for _, e := range c.GetGlobalEntries() {
		add := func(entry item.Key, row []byte, units uint32, arrives bool) {
			key, order, itemKey := index.Cut(entry)
			if row == nil {
				order = nil
			}
			change := &wire.FeedChange{Item: itemKey, Order: order, Row: row, Units: units}
			records = append(records, Record{FeedRecord: &wire.FeedRecord{Index: e.GlobalIndex, Key: key, Change: change}, Arrives: arrives})
		}
		units, leaves := entryUnits(c, e), len(e.OldKey) > 0 && !bytes.HasPrefix(e.Key, item.Key(e.OldKey).Partition())
		if leaves {
			removal := item.WriteUnits(int(e.OldSize))
			add(e.OldKey, nil, removal, false)
			units -= removal
		}
		if len(e.Key) > 0 {
			add(e.Key, entryRow(c, e), units, leaves || e.OldSize == 0)
		}
	}
	if isDisputed(c.GetRow()) {
		return joinMarks(records)
	}
	return records
}

// joinMarks leaves one of an item's marks under each key, with the orders of them all, since a later record would replace an earlier.
func joinMarks(marks []Record) (joined []Record) {
	for _, m := range marks {
		i := slices.IndexFunc(joined, func(r Record) bool { return r.Index == m.Index && bytes.Equal(r.Key, m.Key) })
		if i < 0 {
			joined = append(joined, m)
		} else if c := joined[i].Change; !slices.ContainsFunc(slices.Collect(index.Orders(c.Order)), func(o []byte) bool { return bytes.Equal(o, m.Change.Order) }) {
			c.Order, c.Units = slices.Concat(c.Order, m.Change.Order), c.Units+m.Change.Units
		}
	}
	return joined
}

// recordsOwed returns those that a partition files as it applies a change. One that has no log has no global index either, but its change
// can still have entries: for an index that came and went between two of its writes, and so never raised the fence.
func recordsOwed(st *wire.PartitionState, c *wire.Change) []Record {
	if st.Feed == nil {
		return nil
	}
	return recordsOf(c)
}

// recordsOfExpiry returns those that remove an expired item. They cost no units, since no client asked for them and an index's budget is for clients.
func recordsOfExpiry(st *wire.PartitionState, it *wire.SweptItem) []Record {
	records := recordsOwed(st, &wire.Change{GlobalEntries: it.GlobalEntries})
	for _, r := range records {
		r.Change.Units = 0
	}
	return records
}

func fileRecords(w store.Writer, st *wire.PartitionState, hash uint64, records []Record) {
	for _, r := range records {
		st.Feed.Sequence++
		w.Set(RecordID{hash, st.Feed.Sequence}.place(st.Desc.Table), marshal(r))
	}
}

// Filed returns the records of the command that has just taken effect. They share its memory.
func Filed(st *wire.PartitionState, cmd *wire.Command) (records []Record) {
	add := func(hash uint64, owed []Record) {
		for _, r := range owed {
			r.Hash = hash
			records = append(records, r)
		}
	}
	if w := cmd.GetWrite(); w != nil {
		for it := range w.Items {
			add(it.Hash, recordsOwed(st, it.Change))
		}
	}
	for _, it := range cmd.GetSweep().GetPass().GetDue() {
		add(place(it.Place).hash(), recordsOfExpiry(st, it))
	}
	for _, it := range cmd.GetDispute().GetItems() {
		add(place(it.Place).hash(), recordsOwed(st, it.Change))
	}
	for i := range records {
		records[i].Sequence = st.Feed.Sequence - uint64(len(records)-1-i)
	}
	return records
}

// ReadRecords returns those of a partition up to a sequence number. Each item's are in order.
func ReadRecords(disk store.Reader, desc *wire.Descriptor, last uint64) (records []Record) {
	disk.Scan(familySpan(store.Changes, desc), false, func(key, value []byte) bool {
		r := Record{RecordID: RecordID{place(key).hash(), binary.BigEndian.Uint64(key[placePrefix:])}, FeedRecord: new(wire.FeedRecord)}
		if err := level.Unmarshal(value, r.FeedRecord); err != nil {
			panic(err) // only a bug or a damaged disk can cause it
		}
		if r.Sequence <= last {
			records = append(records, r)
		}
		return true
	})
	return records
}

func applyFeed(w store.Writer, st *wire.PartitionState, cmd *wire.FeedCommand) (took bool) {
	if cmd.Generation != st.Desc.Generation || st.Feed == nil {
		return false
	}
	for i, hash := range cmd.Hashes {
		w.Delete(RecordID{hash, cmd.Sequences[i]}.place(st.Desc.Table))
	}
	st.Feed.Epoch = max(st.Feed.Epoch, cmd.Epoch)
	if b := backfillOf(st, cmd.Backfill.GetIndex()); b != nil {
		b.Next = bytes.Clone(cmd.Backfill.Next)
	}
	return true
}

// FollowsFeeds reports whether the log of changes is kept for just the indexes that the settings name. Any write, sweep or FeedCommand sees to that.
func FollowsFeeds(st *wire.PartitionState) bool {
	same := func(b *wire.Backfill, f *wire.Feed) bool { return b.Index == f.Table }
	return slices.EqualFunc(st.Feed.GetBackfills(), st.Settings.GetIndexed().GetFeeds(), same)
}

func followFeeds(st *wire.PartitionState) {
	if FollowsFeeds(st) {
		return
	}
	st.Fence++ // evaluations have been making entries for other indexes
	var backfills []*wire.Backfill
	for _, f := range st.Settings.GetIndexed().GetFeeds() {
		backfills = append(backfills, &wire.Backfill{Index: f.Table, Next: BackfillPosition(st, f.Table)})
	}
	if st.Feed == nil {
		st.Feed = new(wire.FeedState)
	}
	st.Feed.Backfills = backfills
}

// joinFeeds takes two sides that have the same settings.
func joinFeeds(left, right *wire.PartitionState) {
	followFeeds(left)
	followFeeds(right)
	if right.Feed == nil {
		return
	}
	left.Feed = &wire.FeedState{
		Sequence: max(left.Feed.GetSequence(), right.Feed.Sequence), Epoch: max(left.Feed.GetEpoch(), right.Feed.Epoch), Backfills: left.Feed.GetBackfills(),
	}
	for i, ours := range left.Feed.Backfills {
		if theirs := right.Feed.Backfills[i].Next; len(theirs) > 0 && (len(ours.Next) == 0 || bytes.Compare(theirs, ours.Next) < 0) {
			ours.Next = theirs
		}
	}
}

// A Backlog says why a write may not add so many bytes to what waits for one key of a global index, or returns zero if it may.
// The write is a hot key's if its own key in the table is, or its transaction's.
type Backlog func(index uint64, key item.Key, bytes int, ofHotKey bool) wire.Refusal

// refusal returns the outcome of a write whose change an index can't take now.
func (l layout) refusal(backlog Backlog, c *wire.Change, ofHotKey bool) (o Outcome, refused bool) {
	if backlog == nil {
		return o, false
	}
	for _, r := range recordsOf(c) {
		if cause := backlog(r.Index, r.Key, r.SizeVT(), ofHotKey); cause != 0 {
			return Outcome{Refusal: cause, Index: l.globals[slices.Index(l.globalIDs, r.Index)].Name}, true
		}
	}
	return o, false
}
