package partition

import (
	"encoding/binary"
	"slices"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// While a partition keeps a cut, each item's first change leaves the old row behind, and each new record of a request ID leaves its name.
// Both go through the log and are filed under their hash. So any replica can give the items as they were, whatever has failed, split, merged or moved.
const kindOldRow, kindNewRecord = 'o', 'r'

// noRow is stored for an item that wasn't there, and under a record's name. It decodes as no item.
var noRow = []byte{0}

func undoPrefix(table uint64, scope wire.Cut_Scope) []byte {
	return append(store.Undo.Key(table), byte(scope))
}

func undoSpan(desc *wire.Descriptor, scope wire.Cut_Scope) store.Span {
	return store.Hashes(undoPrefix(desc.Table, scope), desc.Range())
}

func undoPlace(table uint64, scope wire.Cut_Scope, hash uint64, kind byte, key []byte) []byte {
	return append(append(binary.BigEndian.AppendUint64(undoPrefix(table, scope), hash), kind), key...)
}

func splitUndoPlace(at []byte) (hash uint64, kind byte, key []byte) {
	const hashAt = 1 + 8 + 1 // after the family, table and scope
	return binary.BigEndian.Uint64(at[hashAt:]), at[hashAt+8], at[hashAt+9:]
}

// KeepsCut reports whether writes need [Basis.AddUndo].
func (b *Basis) KeepsCut() bool { return slices.ContainsFunc(b.cuts, (*wire.Cut).IsKept) }

// UndoBytes returns how much of a log entry to set aside for the old row of an item that may change.
func (b *Basis) UndoBytes(row []byte) int {
	if !b.KeepsCut() {
		return 0
	}
	return len(row)
}

// AddUndo completes the commands of some writes to an item, each of which was evaluated on the result of the last.
// Saved has the scopes in which writes that are logged, and perhaps not yet applied, have left its old row.
func (b *Basis) AddUndo(disk store.Reader, it Item, saved uint32, writes []Evaluation) {
	for _, e := range writes {
		cmd := e.Command
		if cmd == nil {
			continue
		}
		undo, hidden := new(wire.Undo), hiddenIn(b.cuts, nil)&^it.Straddled
		if cmd.Unlock {
			hidden = hiddenIn(b.cuts, it.Lock)
		}
		if cmd.Change != nil {
			undo = saveRow(disk, b.table, placeOf(b.table, cmd.Hash, cmd.Key), it.Row, hidden&^saved)
			saved |= hidden
		}
		if len(cmd.RequestId) > 0 && !cmd.Bar && !e.Replayed && hidden != 0 { // a record that is made again stays on its side of the cut
			for id := range cmd.IDs().All {
				name := wire.WriteName(cmd.Key, id)
				undo.NameScopes, undo.Names = hidden, append(undo.Names, name[:]...)
			}
		}
		if undo.RowScopes|undo.NameScopes != 0 {
			cmd.Undo = undo
		}
		it = it.After(cmd)
	}
}

// hiddenIn returns the scopes whose backups must not hold a write. One that comes out of a lock is on the side of each cut on which that was taken.
func hiddenIn(cuts wire.Cuts, released *wire.Lock) (scopes uint32) {
	for _, cut := range cuts {
		if cut.IsKept() && (released == nil || released.Cuts.In(cut.Scope) == cut.Number) {
			scopes |= 1 << cut.Scope
		}
	}
	return scopes
}

// saveRow returns what keeps an item's row, in those of the scopes that have none for it yet.
func saveRow(disk store.Reader, table uint64, at place, row []byte, scopes uint32) *wire.Undo {
	undo := new(wire.Undo)
	for _, scope := range wire.CutScopes {
		if scopes&(1<<scope) == 0 {
			continue
		}
		if _, saved := disk.Get(undoPlace(table, scope, at.hash(), kindOldRow, at.key())); !saved {
			undo.RowScopes, undo.Row = undo.RowScopes|1<<scope, row
		}
	}
	return undo
}

// joinUndo adds that of an item's next write. Either may be nil. Neither write comes out of a lock, so both are hidden in the same scopes.
func joinUndo(all, next *wire.Undo) *wire.Undo {
	if next == nil {
		return all
	}
	if all == nil {
		all = new(wire.Undo)
	}
	if next.RowScopes != 0 {
		all.RowScopes, all.Row = next.RowScopes, next.Row
	}
	all.NameScopes, all.Names = all.NameScopes|next.NameScopes, append(all.Names, next.Names...)
	return all
}

// applyUndo accepts nil.
func applyUndo(w store.Writer, table, hash uint64, key []byte, undo *wire.Undo) {
	if undo == nil {
		return
	}
	row := undo.Row
	if len(row) == 0 {
		row = noRow
	}
	for _, scope := range wire.CutScopes {
		if undo.RowScopes&(1<<scope) != 0 {
			w.Set(undoPlace(table, scope, hash, kindOldRow, key), row)
		}
		if undo.NameScopes&(1<<scope) != 0 {
			for name := range slices.Chunk(undo.Names, nameBytes) {
				w.Set(undoPlace(table, scope, hash, kindNewRecord, name), noRow)
			}
		}
	}
}
