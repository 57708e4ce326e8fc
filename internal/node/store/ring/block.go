package ring

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A Position counts the bytes that blocks have room for, from the start of the log. It never wraps.
type Position uint64

func (p Position) block() uint64 { return uint64(p) / payloadSize }
func (p Position) offset() int   { return int(uint64(p) % payloadSize) }

// A block is the unit of writing. It starts with a header, whose fields are little-endian and lie at these offsets.
type block []byte

const (
	sumAt      = 0  // CRC-32C of the rest of the block
	previousAt = 4  // that of the block before it, which ties the log into one history
	numberAt   = 8  // its place in the log, which tells it from what its file held before it was reused
	rankAt     = 16 // how many blocks came before it in the same write
	usedAt     = 20 // how many bytes of records follow
	headerSize = 24

	// blockSize is the most that a disk is taken to tear when it loses power.
	blockSize   = 4096
	payloadSize = blockSize - headerSize
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func (b block) sum() uint32      { return le.Uint32(b[sumAt:]) }
func (b block) previous() uint32 { return le.Uint32(b[previousAt:]) }
func (b block) number() uint64   { return le.Uint64(b[numberAt:]) }
func (b block) payload() []byte  { return b[headerSize:][:le.Uint32(b[usedAt:])] }

// firstOfWrite returns the block with which this one's write began. All before that one had been synced by then.
func (b block) firstOfWrite() uint64 { return b.number() - uint64(le.Uint32(b[rankAt:])) }

// is reports whether this is an intact block of that number.
func (b block) is(number uint64) bool {
	return b.number() == number && b.sum() == crc32.Checksum(b[previousAt:], castagnoli) && le.Uint32(b[usedAt:]) <= payloadSize
}

// A run is consecutive blocks in memory. The last may be unfinished.
type run struct {
	first uint64
	bytes []byte
}

func (r *run) end() uint64 { return r.first + uint64(len(r.bytes)+blockSize-1)/blockSize }

func (r *run) holds(number uint64) bool { return r.first <= number && number < r.end() }

func (r *run) block(number uint64) block { return r.bytes[(number-r.first)*blockSize:][:blockSize] }

// cover makes room for the blocks from first up to end, in place of those that it held.
func (r *run) cover(first, end uint64) {
	size := int(end-first) * blockSize
	r.first, r.bytes = first, slices.Grow(r.bytes[:0], size)[:size]
}

// next returns where the next byte will be added.
func (r *run) next() Position {
	whole, rest := len(r.bytes)/blockSize, len(r.bytes)%blockSize
	return Position((r.first+uint64(whole))*payloadSize) + Position(max(rest-headerSize, 0))
}

func (r *run) add(p []byte) {
	if need := len(p) + (len(p)/payloadSize+1)*headerSize + blockSize; cap(r.bytes)-len(r.bytes) < need {
		r.bytes = slices.Grow(r.bytes, max(need, len(r.bytes))) // append would grow a large one by only a quarter
	}
	for len(p) > 0 {
		if len(r.bytes)%blockSize == 0 {
			r.bytes = append(r.bytes, make([]byte, headerSize)...)
		}
		n := min(len(p), blockSize-len(r.bytes)%blockSize)
		r.bytes, p = append(r.bytes, p[:n]...), p[n:]
	}
}

// pad finishes the last block, and returns how many bytes that took.
func (r *run) pad() int {
	padding := -len(r.bytes) & (blockSize - 1)
	r.bytes = append(r.bytes, make([]byte, padding)...)
	return padding
}

// seal fills in the headers of one write. It takes the checksum of the block before, and returns that of the last.
func (r *run) seal(sum uint32, padding int) uint32 {
	for n := r.first; n < r.end(); n++ {
		b, used := r.block(n), payloadSize
		if n+1 == r.end() {
			used -= padding
		}
		le.PutUint32(b[previousAt:], sum)
		le.PutUint64(b[numberAt:], n)
		le.PutUint32(b[rankAt:], uint32(n-r.first))
		le.PutUint32(b[usedAt:], uint32(used))
		sum = crc32.Checksum(b[previousAt:], castagnoli)
		le.PutUint32(b[sumAt:], sum)
	}
	return sum
}

// copyOut fills p with bytes of one record. It reads no header, so it may run beside seal.
func (r *run) copyOut(p []byte, at Position) {
	for len(p) > 0 {
		start := int(at.block()-r.first) * blockSize
		n := copy(p, r.bytes[start+headerSize+at.offset():min(start+blockSize, len(r.bytes))])
		p, at = p[n:], at+Position(n)
	}
}
