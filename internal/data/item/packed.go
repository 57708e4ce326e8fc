package item

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// Packed is a run of items, each with its hash and key: what backups hold, and restores log.
// Any stretch of it from one entry to another is Packed too.
type Packed []byte

// An Entry is one item of a Packed, whose bytes it shares.
type Entry struct {
	Hash uint64
	Key  Key
	Item Item
}

// Append adds an entry.
func (p Packed) Append(e Entry) Packed {
	p = binary.BigEndian.AppendUint64(p, e.Hash)
	return protowire.AppendBytes(protowire.AppendBytes(p, e.Key), e.Item)
}

// Cut returns the first entry and what follows it, or false if there is no whole entry.
func (p Packed) Cut() (e Entry, rest Packed, ok bool) {
	if len(p) < 8 {
		return Entry{}, p, false
	}
	key, keyEnd := protowire.ConsumeBytes(p[8:])
	if keyEnd < 0 {
		return Entry{}, p, false
	}
	it, itemEnd := protowire.ConsumeBytes(p[8+keyEnd:])
	if itemEnd < 0 {
		return Entry{}, p, false
	}
	return Entry{binary.BigEndian.Uint64(p), key, it}, p[8+keyEnd+itemEnd:], true
}
