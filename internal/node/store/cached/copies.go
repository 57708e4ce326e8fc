package cached

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"
)

const (
	// entryOverhead is about what an entry takes besides its key and value: its header, and its place in the map.
	entryOverhead = 40
	headerSize    = 8 + 2 + 2 // the key's hash, and the lengths of the key and the value
	// One item may take this part of the room, so that a few large ones can't empty it.
	largestShare = 32
	// maxEntry keeps to items that the owner can answer with at once. Copying a larger one is work for another goroutine.
	maxEntry = 16 << 10
	// A chunk holds at least so many entries.
	entriesInChunk = 4
)

// copies are the items used most lately. They hold no pointers, since the collector would visit each of them several times a second.
//
// Entries are appended to chunks and never changed, and the oldest chunk is dropped to make room.
// One that is used while it is in the older half is appended again, which stands in for a list by recency.
type copies struct {
	seed    maphash.Seed
	places  map[uint64]place // by the key's hash. Of two keys with the same, only one is kept
	chunks  [][]byte
	dropped uint32 // how many came before those
	used    int    // of room, by all entries in the chunks
	room    int
}

type place struct{ chunk, offset uint32 }

func newCopies(room int) copies {
	return copies{seed: maphash.MakeSeed(), places: map[uint64]place{}, room: room}
}

func (c *copies) largest() int { return min(c.room/largestShare, maxEntry) }

// cutEntry decodes the first of some.
func cutEntry(entries []byte) (hash uint64, key, value, rest []byte) {
	le := binary.LittleEndian
	keyEnd := headerSize + int(le.Uint16(entries[8:]))
	end := keyEnd + int(le.Uint16(entries[10:]))
	if end > keyEnd { // or else the item is absent
		value = entries[keyEnd:end:end]
	}
	return le.Uint64(entries), entries[headerSize:keyEnd], value, entries[end:]
}

// get returns nil for an item that is known to be absent.
func (c *copies) get(key []byte) (value []byte, kept bool) {
	at, kept := c.places[maphash.Bytes(c.seed, key)]
	if !kept {
		return nil, false
	}
	i := int(at.chunk - c.dropped)
	hash, found, value, _ := cutEntry(c.chunks[i][at.offset:])
	if !bytes.Equal(found, key) {
		return nil, false
	}
	if i < len(c.chunks)/2 && 2*c.used > c.room {
		c.add(hash, key, value)
	}
	return value, true
}

func (c *copies) keep(key, value []byte) { c.add(maphash.Bytes(c.seed, key), key, value) }

// renew is keep for an item that has a copy already.
func (c *copies) renew(key, value []byte) {
	hash := maphash.Bytes(c.seed, key)
	if _, kept := c.places[hash]; kept {
		c.add(hash, key, value)
	}
}

func (c *copies) add(hash uint64, key, value []byte) {
	size := len(key) + len(value)
	if entryOverhead+size > c.largest() {
		delete(c.places, hash)
		return
	}
	for c.used += entryOverhead + size; c.used > c.room; {
		c.dropOldest()
	}
	last := len(c.chunks) - 1
	if last < 0 || cap(c.chunks[last])-len(c.chunks[last]) < headerSize+size {
		c.chunks, last = append(c.chunks, make([]byte, 0, entriesInChunk*c.largest())), last+1
	}
	le, chunk := binary.LittleEndian, c.chunks[last]
	c.places[hash] = place{c.dropped + uint32(last), uint32(len(chunk))}
	chunk = le.AppendUint16(le.AppendUint16(le.AppendUint64(chunk, hash), uint16(len(key))), uint16(len(value)))
	c.chunks[last] = append(append(chunk, key...), value...)
}

func (c *copies) dropOldest() {
	for rest := c.chunks[0]; len(rest) > 0; {
		hash, key, value, after := cutEntry(rest)
		if c.places[hash].chunk == c.dropped {
			delete(c.places, hash)
		}
		c.used, rest = c.used-entryOverhead-len(key)-len(value), after
	}
	c.chunks, c.dropped = slices.Delete(c.chunks, 0, 1), c.dropped+1
}
