package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// WriteName stands for an item's key and a request ID, which together can run to 3 KiB. It is the same in every table.
func WriteName(key, id []byte) [16]byte {
	var room [128]byte
	sum := sha256.Sum256(append(append(binary.AppendUvarint(room[:0], uint64(len(key))), key...), id...))
	return [16]byte(sum[:])
}

// WriteDigest tells a retry from another write under the same ID. It is kept in the ID's record.
func WriteDigest(body []byte) uint64 { return xxhash.Sum64(body) }

// Fingerprint shortens a WriteName. Two must not collide: a restored table would refuse the new write, and its retries, for ten minutes.
func Fingerprint(name [16]byte) uint64 { return binary.BigEndian.Uint64(name[:]) }
