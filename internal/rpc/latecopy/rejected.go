package latecopy

import (
	"maps"
	"slices"

	"heatsink/internal/rpc/wire"
)

// A table that doesn't exist has no keys, so its writes are told apart by their IDs alone.
func fingerprintOf(id []byte) uint64 { return wire.Fingerprint(wire.WriteName(nil, id)) }

// Rejection lists one write, whose attempts were signed by that date.
func Rejection(id []byte, untilMs int64) *wire.RejectedWrites {
	r := &wire.RejectedWrites{UntilMs: map[uint64]int64{}}
	if len(id) > 0 {
		r.UntilMs[fingerprintOf(id)] = untilMs
	}
	return r
}

// AddRejected adds the writes that another list names. It may change the first list, which may be nil.
func AddRejected(r, more *wire.RejectedWrites) *wire.RejectedWrites {
	if r == nil {
		r = &wire.RejectedWrites{UntilMs: map[uint64]int64{}}
	}
	for id, until := range more.UntilMs {
		r.UntilMs[id] = max(r.UntilMs[id], until)
	}
	return r
}

// TrimRejected replaces the earlier half of a list that is too long with its latest date.
// That stops at the present one, or a fast clock's flood would shut out the clocks that are right.
func TrimRejected(r *wire.RejectedWrites, most int, dateMs int64) {
	if len(r.UntilMs) <= most {
		return
	}
	last := slices.Sorted(maps.Values(r.UntilMs))[len(r.UntilMs)-most/2-1]
	maps.DeleteFunc(r.UntilMs, func(_ uint64, until int64) bool { return until <= last })
	r.AllUntilMs = max(r.AllUntilMs, min(last, dateMs))
}

// BarsRejected reports whether a write may be an attempt of one that was rejected. The list may be nil.
func BarsRejected(r *wire.RejectedWrites, write *wire.Request) bool {
	return r != nil && write.SignedMs <= max(r.AllUntilMs, r.UntilMs[fingerprintOf(write.RequestId)])
}
