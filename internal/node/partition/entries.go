package partition

import (
	"bytes"
	"encoding/binary"
	"slices"

	"heatsink/internal/data/index"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
)

// The items of a global index's hidden table are its entries. A change says only what entry an item now has under a key,
// and not which it had, so that any change can stand in for all those before it. To find the entry that it replaces,
// each has a locator, under the same key but without the order.
//
// A disputed item has a mark for each order that its copies have under the key. Its change and its locator hold them all, one after another.

// A locator says where an item's entry is under a key, and how large. The zero locator is no entry.
type locator struct {
	order []byte
	size  int
}

func locatorPlace(table uint64, g *wire.EntriesCommand_Group, itemKey []byte) []byte {
	return append(append(store.Locators.Key(table, g.Hash), g.Key...), itemKey...)
}

func (l locator) encode() []byte {
	return append(binary.AppendUvarint(nil, uint64(l.size)), l.order...)
}

func loadLocator(disk store.Reader, at []byte) locator {
	value, _ := disk.Get(at)
	size, n := binary.Uvarint(value)
	return locator{value[n:], int(size)}
}

// LoggedBytes returns about what a change adds to its index's log.
func LoggedBytes(c *wire.FeedChange) int { return c.SizeVT() + len(c.Order) + 4 }

// EvaluateEntries works out what the parts do, in their order. It returns nil if that would take more than maxEffort steps.
// The disk must hold the effects of all the EntriesCommands before this one.
func EvaluateEntries(disk store.Reader, desc *wire.Descriptor, parts []*wire.FeedPart, maxEffort int) *wire.EntriesCommand {
	for _, p := range parts {
		if maxEffort -= lookupEffort * len(p.Changes); maxEffort < 0 {
			return nil
		}
	}
	cmd, changed := &wire.EntriesCommand{Generation: desc.Generation}, map[string]locator{}
	for _, p := range parts {
		g := &wire.EntriesCommand_Group{Hash: p.Hash, Key: p.Key}
		for _, c := range p.Changes {
			at := locatorPlace(desc.Table, g, c.Item)
			old, known := changed[string(at)]
			if !known {
				old = loadLocator(disk, at)
			}
			changed[string(at)] = locator{c.Order, decodeRow(c.Row).size}
			e := &wire.EntriesCommand_Entry{Item: c.Item, Order: c.Order, Row: c.Row, OldSize: uint32(old.size)}
			if !bytes.Equal(old.order, c.Order) {
				e.OldOrder = old.order
			}
			g.Entries = append(g.Entries, e)
		}
		cmd.Groups = append(cmd.Groups, g)
	}
	return cmd
}

// eachChange visits the changes to the hidden table's items that an entry of a command stands for.
func eachChange(g *wire.EntriesCommand_Group, e *wire.EntriesCommand_Entry, visit func(key []byte, c *wire.Change)) {
	oldSize := e.OldSize
	for order := range index.Orders(e.OldOrder) {
		visit(slices.Concat(g.Key, order, e.Item), &wire.Change{OldSize: oldSize})
		oldSize = 0
	}
	for order := range index.Orders(e.Order) {
		c := &wire.Change{Row: e.Row, OldSize: oldSize}
		if isDisputed(e.Row) { // which counts as no item
			c.Row = nil
		}
		visit(slices.Concat(g.Key, order, e.Item), c)
	}
}

func applyEntries(w store.Writer, st *wire.PartitionState, cmd *wire.EntriesCommand) (took bool) {
	if cmd.Generation != st.Desc.Generation {
		return false
	}
	invariant.Hold(cmd.Epoch >= st.FedEpoch, "an index logs no batch after one of a later epoch")
	st.FedEpoch = cmd.Epoch
	table := st.Desc.Table
	for _, g := range cmd.Groups {
		for _, e := range g.Entries {
			eachChange(g, e, func(key []byte, c *wire.Change) {
				at := placeOf(table, g.Hash, key)
				if replace(w, st, at, c); st.Comparison.GetHadDisputes() { // the table's word ends a dispute over an entry
					w.Delete(refiled(at, store.Disputes))
				}
			})
			if at := locatorPlace(table, g, e.Item); len(e.Order) == 0 {
				w.Delete(at)
			} else if isDisputed(e.Row) {
				for order := range index.Orders(e.Order) {
					w.Set(placeOf(table, g.Hash, slices.Concat(g.Key, order, e.Item)), disputedRow)
				}
				w.Set(at, locator{order: e.Order}.encode())
			} else if size := decodeRow(e.Row).size; len(e.OldOrder) > 0 || size != int(e.OldSize) {
				w.Set(at, locator{e.Order, size}.encode())
			}
		}
	}
	return true
}

// WroteEntries is Wrote for a partition of a global index. It accepts nil.
func (s *Step) WroteEntries(cmd *wire.EntriesCommand) {
	if cmd == nil || cmd.Generation != s.state.Desc.Generation {
		return
	}
	for _, g := range cmd.Groups {
		for _, e := range g.Entries {
			eachChange(g, e, func(key []byte, c *wire.Change) {
				s.Wrote(&wire.WriteCommand{Hash: g.Hash, Key: key, Fence: s.state.Fence, Change: c})
			})
		}
	}
}
