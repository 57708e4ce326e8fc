package partition

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"

	"heatsink/internal/rpc/wire"
)

// Combine returns one command with the effect of several writes to an item, each of which was evaluated on the result of
// the last, and the first on the stored row. It holds only the state in which they leave the item, and each one's record and patch.
func (b Basis) Combine(stored []byte, writes []*wire.WriteCommand) *wire.WriteCommand {
	all := &wire.WriteCommand{Hash: writes[0].Hash, Key: writes[0].Key, Fence: b.Fence, Combined: uint32(len(writes))}
	var last *wire.Change
	var records packer
	var filed wire.Change
	for _, w := range writes {
		if w.Change != nil {
			last = w.Change
			filed.Records, filed.Patches = filed.Records+last.Records, append(filed.Patches, last.Patches...)
		}
		all.AfterUs = max(all.AfterUs, w.AfterUs)
		for _, c := range w.Commitments {
			all.Commitments = append(all.Commitments, withoutHosts(c))
		}
		all.Undo = joinUndo(all.Undo, w.Undo)
		for r := range recordsIn(w) {
			all.Records = records.pack(all.Records, r)
		}
	}
	if last != nil {
		all.Change = b.layout.change(all.Key, decodeRow(stored), decodeRow(last.Row))
	}
	if filed.Records > 0 {
		all.Change = cmp.Or(all.Change, new(wire.Change)) // the item may have come and gone
		all.Change.Records, all.Change.Patches = filed.Records, filed.Patches
	}
	return all
}

// withoutHosts returns a commitment in a third of the bytes. Its leader remembers the hosts. Its successor must search for them if the router has died too, but no client waits for that.
func withoutHosts(c *wire.Commitment) *wire.Commitment {
	short := &wire.Commitment{Attempt: c.Attempt, Reasons: c.Reasons}
	for _, party := range c.Locked {
		short.Locked = append(short.Locked, &wire.Party{Table: party.Table, Hash: party.Hash})
	}
	return short
}

// recordsIn yields the records of one item's command: that of a lone write, or those that Combine has packed.
func recordsIn(cmd *wire.WriteCommand) iter.Seq[record] {
	return func(yield func(record) bool) {
		if len(cmd.RequestId) > 0 && !yield(recordOf(cmd)) {
			return
		}
		var records packer
		for rest := cmd.Records; len(rest) > 0; {
			var r record
			r, rest = records.unpack(rest, cmd.Hash)
			if !yield(r) {
				return
			}
		}
	}
}

// A packer writes or reads the records of a combined entry. They are most of it, and so most of what it costs the ceiling. Each is
//
//	name (16 bytes), mask (1 byte), a varint for each bit of the mask, result
//
// The mask says which figures differ from those of the record before, and the varints by how much. A result that is much like the
// last is given as patches to that, each an offset and a byte. A crowd asks the same in the same second, so as a rule a record takes 19 bytes.
type packer struct {
	figures figures
	result  []byte
}

// The figures of a record: its own five, the length of what stands for its result, and 1 if that is patches.
type figures [7]uint64

// maxPatched keeps what replicas store in proportion to what is logged. Up to this size, a record costs a store about the same whatever it holds.
const maxPatched = 128

func (p *packer) pack(packed []byte, r record) []byte {
	result, patched := r.result, uint64(0)
	if patches, ok := patchesFrom(p.result, r.result); ok {
		result, patched = patches, 1
	}
	next := figures{r.digest, r.markedUnits, uint64(r.signedMs), uint64(r.signedAheadMs), r.uuidMs, uint64(len(result)), patched}
	packed = append(append(packed, r.name[:]...), 0)
	mask := len(packed) - 1
	for i, figure := range next {
		if figure != p.figures[i] {
			packed[mask] |= 1 << i
			packed = binary.AppendVarint(packed, int64(figure-p.figures[i]))
		}
	}
	*p = packer{next, r.result}
	return append(packed, result...)
}

// patchesFrom reports false if patches can't be used, or would save nothing.
func patchesFrom(last, next []byte) (patches []byte, ok bool) {
	if len(next) != len(last) || len(next) > maxPatched {
		return nil, false
	}
	for i := range next {
		if next[i] != last[i] {
			patches = append(patches, byte(i), next[i])
		}
	}
	return patches, len(patches) < len(next)
}

func (p *packer) unpack(packed []byte, hash uint64) (r record, rest []byte) {
	name, mask, f := [nameBytes]byte(packed), packed[nameBytes], &p.figures
	rest = packed[nameBytes+1:]
	for i := range f {
		if mask&(1<<i) != 0 {
			difference, n := binary.Varint(rest)
			f[i], rest = f[i]+uint64(difference), rest[n:]
		}
	}
	given, patched := rest[:f[5]], f[6] == 1
	if patched {
		p.result = bytes.Clone(p.result)
		for i := 0; i < len(given); i += 2 {
			p.result[given[i]] = given[i+1]
		}
	} else {
		p.result = given
	}
	return record{request{hash: hash, name: name, digest: f[0]}, f[1], int64(f[2]), uint32(f[3]), f[4], p.result}, rest[len(given):]
}
