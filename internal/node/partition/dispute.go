package partition

import (
	"bytes"
	"slices"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
	"heatsink/internal/sys/level"
)

// An item is disputed once its replicas have been found to differ. Nothing shows which is right: a snapshot may have made a wrong copy the majority.
// So one log entry files every copy on every replica, and puts disputedRow in the place of the item, and of each copy's entries in local indexes.
// The feed takes that row to the entries in global indexes, as does a later index's backfill.
// The replicas are then alike again, and the dispute is ordinary data, which no failover, split, merge or snapshot can lose.
// Whatever reads or writes the item comes to that row, and is refused. Counts and expiry take it for no item.

// disputedRow has a size of zero, which no item has. The second byte tells it from noRow.
var disputedRow = []byte{0, 1}

func isDisputed(stored []byte) bool { return bytes.Equal(stored, disputedRow) }

// disputed is the outcome of a request that meets one. It has no effect and no Body.
var disputed = Outcome{Refusal: wire.Refusal_BUSY, Disputed: true}

// BeginDisputes returns the command that disputes some of what Differences has found. No entry since their lists may change those items.
// Global indexes are told only if the cluster has level.DisputedEntries.
func BeginDisputes(st *wire.PartitionState, found []*wire.Stretch_Item, tellGlobal bool) *wire.DisputeCommand {
	cmd, l := &wire.DisputeCommand{Fence: st.Fence}, layoutOf(st)
	for _, it := range found {
		change := l.markCopies(it.Place, it.Dispute)
		if !tellGlobal {
			change.GlobalEntries = nil
		}
		cmd.Items = append(cmd.Items, &wire.DisputeCommand_Item{Place: it.Place, Change: change, Dispute: it.Dispute})
	}
	return cmd
}

// markCopies returns a change that puts disputedRow in the place of the item, and of the index entries of every copy.
func (l layout) markCopies(at place, d *wire.Dispute) *wire.Change {
	change, copies := &wire.Change{Row: disputedRow}, l.removeCopies(at, d)
	for _, e := range copies.Entries {
		change.Entries = append(change.Entries, &wire.EntryChange{Index: e.Index, Key: e.OldKey})
	}
	for _, e := range copies.GlobalEntries {
		change.GlobalEntries = append(change.GlobalEntries, &wire.EntryChange{GlobalIndex: e.GlobalIndex, Key: e.OldKey, OldSize: e.OldSize})
	}
	return change
}

// removeCopies returns a change that deletes the index entries of every copy.
func (l layout) removeCopies(at place, d *wire.Dispute) *wire.Change {
	all := new(wire.Change)
	for _, c := range d.Copies {
		if removal := l.change(at.key(), rowOf(c.Item), row{}); removal != nil {
			all.Entries, all.GlobalEntries = append(all.Entries, removal.Entries...), append(all.GlobalEntries, removal.GlobalEntries...)
		}
	}
	return all
}

// EndDispute returns what makes a node's copy the item, in its indexes too. It returns nil if the dispute doesn't name that node.
func EndDispute(st *wire.PartitionState, at []byte, d *wire.Dispute, node string) *wire.DisputeCommand_Item {
	i := slices.IndexFunc(d.Copies, func(c *wire.Dispute_Copy) bool { return slices.Contains(c.Nodes, node) })
	if i < 0 {
		return nil
	}
	l := layoutOf(st)
	change := l.removeCopies(at, d)
	for _, e := range change.Entries {
		e.OldSize = 0 // only disputedRow is there, which no count includes
	}
	if put := l.change(place(at).key(), row{}, rowOf(d.Copies[i].Item)); put != nil {
		put.Entries, put.GlobalEntries = append(change.Entries, put.Entries...), append(change.GlobalEntries, put.GlobalEntries...)
		change = put
	}
	return &wire.DisputeCommand_Item{Place: at, Change: change}
}

func applyDispute(w store.Writer, st *wire.PartitionState, cmd *wire.DisputeCommand) (took bool) {
	// As for a write, a later generation is no bar. A salvage makes one, and its survivor's copy must not then win unseen.
	if cmd.Fence != st.Fence || slices.ContainsFunc(cmd.Items, func(it *wire.DisputeCommand_Item) bool { return !st.Desc.Range().Contains(HashAt(it.Place)) }) {
		return false
	}
	for _, it := range cmd.Items {
		replace(w, st, it.Place, it.Change)
		if at := refiled(it.Place, store.Disputes); it.Dispute != nil {
			w.Set(at, marshal(it.Dispute))
		} else {
			w.Delete(at)
			BreakWindow(st) // no row says which copy was chosen
		}
	}
	st.Comparison = comparisonOf(st)
	st.Comparison.HadDisputes = true
	st.Fence++                                                        // writes may have been evaluated on the leader's copy
	st.Census = &wire.Census{NotBeforeMs: st.ClockMs + censusDelayMs} // and nobody knows which copies the counts included
	return true
}

// HasDisputes reports whether any item with these hashes is disputed. It reads the disk only if the partition has ever had one.
func HasDisputes(disk store.Reader, st *wire.PartitionState, hashes keyspace.Range) (found bool) {
	if st.Comparison.GetHadDisputes() {
		disk.Scan(store.Hashes(store.Disputes.Key(st.Desc.Table), hashes), false, func(_, _ []byte) bool { found = true; return false })
	}
	return found
}

// DisputeAt returns the dispute over the item at a place, or nil.
func DisputeAt(disk store.Reader, at []byte) *wire.Dispute {
	if stored, found := disk.Get(refiled(at, store.Disputes)); found {
		return decodeDispute(stored)
	}
	return nil
}

func decodeDispute(stored []byte) *wire.Dispute {
	d := new(wire.Dispute)
	invariant.Hold(level.Unmarshal(stored, d) == nil, "a dispute can be read")
	return d
}

// ListDisputes returns a page of them, in order.
func ListDisputes(disk store.Reader, r *wire.DisputedRange) *wire.DisputePage {
	page, span := new(wire.DisputePage), store.Hashes(store.Disputes.Key(r.Table), keyspace.Range{First: r.First, Last: r.Last})
	page.Next = walk(disk, span, r.Start, func(key, value []byte) int {
		at := place(bytes.Clone(key))
		page.Items = append(page.Items, &wire.DisputePage_Item{Hash: at.hash(), Key: at.key(), Dispute: decodeDispute(value)})
		return len(value)
	}).next
	return page
}
