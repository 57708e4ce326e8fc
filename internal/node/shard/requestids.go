package shard

import (
	"github.com/cespare/xxhash/v2"

	"heatsink/internal/rpc/wire"
)

// requestIDs counts the request IDs that a leader has logged and not yet applied.
//
// An established leader has applied every entry but those. So an ID that is neither here nor
// on record appears nowhere earlier in the log, and the leader can tell all three replicas not
// to search for it. Two IDs that share a fingerprint only lose that saving.
type requestIDs map[uint64]int

func fingerprint(w *wire.WriteCommand) uint64 { return w.Hash ^ xxhash.Sum64(w.RequestId) }

// add reports whether the write is the only one with its ID.
func (ids *requestIDs) add(w *wire.WriteCommand) (only bool) {
	if *ids == nil {
		*ids = requestIDs{}
	}
	id := fingerprint(w)
	(*ids)[id]++
	return (*ids)[id] == 1
}

func (ids requestIDs) remove(w *wire.WriteCommand) {
	if id := fingerprint(w); ids[id] > 1 {
		ids[id]--
	} else {
		delete(ids, id)
	}
}
