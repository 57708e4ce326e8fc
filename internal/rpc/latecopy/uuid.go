package latecopy

import (
	"encoding/binary"

	"github.com/google/uuid"
)

// UUIDDate returns the Unix milliseconds of an ID that is a UUIDv7. It is never zero, which stands for none.
func UUIDDate(text []byte, random bool) (ms uint64, ok bool) {
	const hyphenated = 36 // in bare hex, one random ID in 64 would pass for a UUIDv7
	if random || len(text) != hyphenated {
		return 0, false
	}
	id, err := uuid.ParseBytes(text)
	if err != nil || id.Version() != 7 || id.Variant() != uuid.RFC4122 {
		return 0, false
	}
	return max(1, binary.BigEndian.Uint64(id[:])>>16), true
}
