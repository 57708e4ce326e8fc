package load

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"sync"
)

const (
	// The sizes that an item may have. The smallest holds its key, its stamp and some filler.
	MinSize, MaxSize = 64, 400 << 10

	// itemOverhead is what an item holds besides its value: two attribute names, and the key.
	itemOverhead = len("pk") + len("player-00000000") + len("data")

	// stampSize is the hex of a version, a table and a key.
	stampSize = 2 * (8 + 4 + 4)

	// filledVersion is that of every item written by Fill. A generator's versions start with its number.
	filledVersion = 1
)

// filler is random text, so that values can't be compressed to nothing, and cost only a copy to make.
// It is made on first use, since every node and router is this same program.
var filler = sync.OnceValue(func() []byte {
	const letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	random := rand.New(rand.NewPCG(1, 1))
	text := make([]byte, 4<<20)
	for i := range text {
		text[i] = letters[random.IntN(len(letters))]
	}
	return text
})

// sizeOf returns the size that a key's item always has.
func sizeOf(key uint32, sizes []int) int { return sizes[scramble(uint64(key))%uint64(len(sizes))] }

// ListSize returns what a list of so many NULLs adds to an item's size.
func ListSize(n int) int {
	if n == 0 {
		return 0
	}
	return len("l") + 3 + 2*n
}

func scramble(n uint64) uint64 {
	var pcg rand.PCG
	pcg.Seed(n, n)
	return pcg.Uint64()
}

// appendValue makes the one value that is right for the sample's version, table and key.
func appendValue(b []byte, s *Sample, size int) []byte {
	var stamp [stampSize / 2]byte
	binary.BigEndian.PutUint64(stamp[:], s.Version)
	binary.BigEndian.PutUint32(stamp[8:], s.Table)
	binary.BigEndian.PutUint32(stamp[12:], s.Key)
	from := scramble(s.Version^uint64(s.Key)<<24) % uint64(len(filler())-MaxSize)
	return append(hex.AppendEncode(b, stamp[:]), filler()[from:][:size-itemOverhead-stampSize]...)
}

// readValue sets the sample's version from the value, and reports whether every
// byte is what a write of that version to this key would have held.
func readValue(s *Sample, value []byte, size int, scratch *[]byte) bool {
	var version [8]byte
	if len(value) < stampSize {
		return false
	}
	if _, err := hex.Decode(version[:], value[:2*len(version)]); err != nil {
		return false
	}
	s.Version = binary.BigEndian.Uint64(version[:])
	*scratch = appendValue((*scratch)[:0], s, size)
	return bytes.Equal(value, *scratch)
}

// appendRequestID makes an ID of the form that the AWS SDKs send, a random UUID.
func appendRequestID(b []byte, run, version uint64) []byte {
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], scramble(run^version)&^0xf000|0x4000)
	binary.BigEndian.PutUint64(id[8:], version|1<<63)
	for _, part := range [][]byte{id[:4], id[4:6], id[6:8], id[8:10]} {
		b = append(hex.AppendEncode(b, part), '-')
	}
	return hex.AppendEncode(b, id[10:])
}
