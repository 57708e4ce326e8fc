package latecopy

import (
	"encoding/binary"
	"time"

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

// OnlyLooksDated reports whether an ID has the form of a UUIDv7, with a date that no clock gave it: before 2020, or over a year
// after its request was signed. One in 64 hashes has that form, if it is written as a UUID.
func OnlyLooksDated(text []byte, signedMs int64) bool {
	ms, ok := UUIDDate(text, false)
	date := time.UnixMilli(int64(ms)).UTC()
	return ok && (date.Year() < 2020 || date.After(time.UnixMilli(signedMs).UTC().AddDate(1, 0, 0)))
}

// DatedLike returns an ID that is made of a hash of 16 bytes, and has the date of another ID if that has one.
func DatedLike(hash, other []byte, random bool) []byte {
	ms, dated := UUIDDate(other, random)
	if !dated {
		return hash
	}
	id := uuid.UUID(hash)
	copy(id[:6], binary.BigEndian.AppendUint64(nil, ms<<16))
	id[6], id[8] = 0x70|id[6]&0x0f, 0x80|id[8]&0x3f // the version and the variant
	return []byte(id.String())
}
