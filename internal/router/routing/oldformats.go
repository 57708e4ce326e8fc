package routing

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"heatsink/internal/rpc/wire"
)

// keyedDigest is all that a transaction's record has if release 0.3 made it.
// It goes by the tables' names, and not by their IDs or the order that follows from those, so that a retry is still known in a restored table.
// It covers the encoded keys, so it can't be worked out once one of the tables has gone.
func keyedDigest(parts []*part) (sum uint64) {
	for _, p := range parts {
		d := xxhash.NewWithSeed(uint64(p.index))
		_, _ = d.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, p.req.Digest), wire.WriteDigest(p.req.Body)))
		_, _ = d.Write(p.req.Key)
		sum += d.Sum64()
	}
	return sum
}
