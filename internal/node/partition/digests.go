package partition

import (
	"cmp"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// A transaction has two digests. The keyed one covers its encoded keys, and is all that release 0.3 recorded. The plain one
// depends on no table's schema, so a router that lacks one of the tables can still tell a retry from another transaction.
//
// A record has the keyed one in its usual place. If it has plainMark, the plain one follows its result, in the form of a field.
const plainMark = 1 << 35

var plainTag = protowire.AppendTag(nil, 60, protowire.Fixed64Type) // which wire.WriteResult reserves

// digestsToRecord returns a plain digest of zero unless the request is a transaction's.
func (q request) digestsToRecord(req *wire.Request) (usual, plain uint64) {
	if req.Step.GetPlainDigest() || len(req.BarResult) > 0 {
		return cmp.Or(q.otherDigest, q.digest), q.digest
	}
	return q.digest, 0
}

func withPlainDigest(result []byte, digest uint64) []byte {
	return binary.LittleEndian.AppendUint64(slices.Concat(result, plainTag), digest)
}

// cutPlainDigest takes what follows a record's units.
func cutPlainDigest(rest []byte, markedUnits uint64) (result []byte, digest uint64) {
	if markedUnits&plainMark == 0 {
		return rest, 0
	}
	at := len(rest) - 8
	return rest[:at-len(plainTag)], binary.LittleEndian.Uint64(rest[at:])
}

var otherTransaction = marshal(&wire.WriteResult{Status: wire.WriteResult_MISMATCH, Message: wire.TokenReused})

// hasPlainDigest reports whether the ID's record has plainMark.
func (q request) hasPlainDigest(disk store.Reader, b Basis) bool {
	for volume := range uint32(volumes) {
		if record, found := disk.Get(q.keyIn(b.table, volume)); found && marked(record, plainMark) {
			return true
		}
	}
	return false
}
