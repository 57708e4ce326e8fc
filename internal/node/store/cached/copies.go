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
	headerSize    = 8 + 2 + 2 + 1 // the key's hash, the lengths of the key and the value, and whether it has been used
	usedAt        = headerSize - 1
	// One item may take this part of the room, so that a few large ones can't empty it.
	largestShare = 32
	// maxEntry keeps to items that the owner can answer with at once. Copying a larger one is work for another goroutine.
	maxEntry = 16 << 10
	// A chunk holds at least so many entries.
	entriesInChunk = 4
)

// copies are the items used most lately. They hold no pointers, since the collector would visit each of them several times a second.
//
// Entries are appended to chunks, and the oldest chunk is dropped to make room. Those of its
// entries that have been used since are appended again, which stands in for a list by recency.
type copies struct {
	seed    maphash.Seed
	places  map[uint64]place // by the key's hash. Of two keys with the same, only one is kept
	chunks  [][]byte
	spare   []byte // the last to be dropped
	dropped uint32 // how many came before those
	used    int    // of room, by all entries in the chunks
	room    int
}

type place struct{ chunk, offset uint32 }

func newCopies(room int) copies {
	return copies{seed: maphash.MakeSeed(), places: map[uint64]place{}, room: room}
}

func (c *copies) largest() int { return min(c.room/largestShare, maxEntry) }

// An entry is the rest of a chunk, from a header on.
type entry []byte

var le = binary.LittleEndian

func (e entry) hash() uint64  { return le.Uint64(e) }
func (e entry) key() []byte   { return e[headerSize:][:le.Uint16(e[8:])] }
func (e entry) value() []byte { return e[headerSize+len(e.key()):][:le.Uint16(e[10:])] }
func (e entry) size() int     { return len(e.key()) + len(e.value()) }

// find returns nil if no key with that hash is kept.
func (c *copies) find(hash uint64) entry {
	at, kept := c.places[hash]
	if !kept {
		return nil
	}
	return c.chunks[at.chunk-c.dropped][at.offset:]
}

// get returns a value that lasts until the next change, or nil for an item that is known to be absent.
func (c *copies) get(key []byte) (value []byte, kept bool) {
	e := c.find(maphash.Bytes(c.seed, key))
	if e == nil || !bytes.Equal(e.key(), key) {
		return nil, false
	}
	if e[usedAt] = 1; len(e.value()) == 0 {
		return nil, true
	}
	return e.value(), true
}

func (c *copies) keep(key, value []byte) { c.add(maphash.Bytes(c.seed, key), key, value) }

// renew is keep for an item that has a copy already.
func (c *copies) renew(key, value []byte) {
	hash := maphash.Bytes(c.seed, key)
	switch e := c.find(hash); {
	case e == nil:
	case len(e.value()) == len(value) && bytes.Equal(e.key(), key):
		copy(e.value(), value)
	default:
		c.add(hash, key, value)
	}
}

func (c *copies) add(hash uint64, key, value []byte) {
	delete(c.places, hash)
	if size := entryOverhead + len(key) + len(value); size <= c.largest() {
		for c.used+size > c.room {
			c.dropOldest()
		}
		c.append(hash, key, value)
	}
}

func (c *copies) append(hash uint64, key, value []byte) {
	last := len(c.chunks) - 1
	if last < 0 || cap(c.chunks[last])-len(c.chunks[last]) < headerSize+len(key)+len(value) {
		c.chunks, c.spare, last = append(c.chunks, slices.Grow(c.spare[:0], entriesInChunk*c.largest())), nil, last+1
	}
	chunk := c.chunks[last]
	c.places[hash] = place{c.dropped + uint32(last), uint32(len(chunk))}
	chunk = append(le.AppendUint16(le.AppendUint16(le.AppendUint64(chunk, hash), uint16(len(key))), uint16(len(value))), 0)
	c.chunks[last] = append(append(chunk, key...), value...)
	c.used += entryOverhead + len(key) + len(value)
}

// dropOldest frees at least a quarter of a chunk, so that no call goes through them all.
func (c *copies) dropOldest() {
	chunk, number := c.chunks[0], c.dropped
	c.chunks[0], c.chunks, c.dropped = nil, c.chunks[1:], number+1
	for offset, mayKeep := 0, len(chunk)*3/4; offset < len(chunk); {
		e := entry(chunk[offset:])
		if at, kept := c.places[e.hash()]; kept && at == (place{number, uint32(offset)}) {
			if delete(c.places, e.hash()); e[usedAt] != 0 && headerSize+e.size() <= mayKeep {
				mayKeep -= headerSize + e.size()
				c.append(e.hash(), e.key(), e.value())
			}
		}
		c.used, offset = c.used-entryOverhead-e.size(), offset+headerSize+e.size()
	}
	c.spare = chunk
}
