package partition

import (
	"encoding/binary"
	"iter"

	"heatsink/internal/rpc/wire"
)

// Combine returns one command with the effect of several writes to an item, each of which was evaluated on the result of
// the last, and the first on the stored row. It holds only the state in which they leave the item, and each one's record.
func (b Basis) Combine(stored []byte, writes []*wire.WriteCommand) *wire.WriteCommand {
	all := &wire.WriteCommand{Hash: writes[0].Hash, Key: writes[0].Key, Fence: b.Fence, Combined: uint32(len(writes))}
	var last *wire.Change
	var before recordFigures
	for _, w := range writes {
		if w.Change != nil {
			last = w.Change
		}
		for r := range recordsIn(w) {
			all.Records, before = appendRecord(all.Records, before, r), r.figures()
		}
	}
	if last != nil {
		all.Change = b.layout.change(all.Key, decodeRow(stored), decodeRow(last.Row))
	}
	return all
}

// Records are most of a combined entry, and so most of what it costs the ceiling. They are packed as
//
//	name (16 bytes), mask (1 byte), a varint for each bit of the mask, result
//
// The mask says which figures differ from those of the record before, and the varints by how much.
// A crowd sends the same request in the same second, so as a rule a record takes 17 bytes besides its result.
type recordFigures [6]uint64

func (r record) figures() recordFigures {
	return recordFigures{r.digest, r.markedUnits, uint64(r.signedMs), uint64(r.signedAheadMs), r.uuidMs, uint64(len(r.result))}
}

func appendRecord(packed []byte, before recordFigures, r record) []byte {
	packed = append(append(packed, r.name[:]...), 0)
	mask := len(packed) - 1
	for i, figure := range r.figures() {
		if figure != before[i] {
			packed[mask] |= 1 << i
			packed = binary.AppendVarint(packed, int64(figure-before[i]))
		}
	}
	return append(packed, r.result...)
}

// recordsIn yields the records of one item's command: that of a lone write, or those that Combine has packed.
func recordsIn(cmd *wire.WriteCommand) iter.Seq[record] {
	return func(yield func(record) bool) {
		if len(cmd.RequestId) > 0 && !yield(recordOf(cmd)) {
			return
		}
		var f recordFigures
		for rest := cmd.Records; len(rest) > 0; {
			name, mask := [nameBytes]byte(rest), rest[nameBytes]
			rest = rest[nameBytes+1:]
			for i := range f {
				if mask&(1<<i) != 0 {
					difference, n := binary.Varint(rest)
					f[i], rest = f[i]+uint64(difference), rest[n:]
				}
			}
			r := record{request{cmd.Hash, name, f[0]}, f[1], int64(f[2]), uint32(f[3]), f[4], rest[:f[5]]}
			if rest = rest[len(r.result):]; !yield(r) {
				return
			}
		}
	}
}
