package feed

import (
	"sync/atomic"
	"time"
)

// A key that has lately run out of room is given what is free at a rate that would fill it in refill. That is several reviews, so the
// rate stays even though its index takes changes in lumps. Its queue settles at that much less than keyLag.
const refill = 5 * reviewEvery

// A ration is the changes that a key with a long queue may yet take before the next review. Any goroutine may call take.
//
// A flood would use a ration up at once, and come in pulses at its full rate, each of which holds up the table's other writers. So it is spread over time.
// A key that has never run out may take it all at once, since it may be only a burst, or late for a fault of its index's.
type ration struct {
	changes float64
	since   time.Duration
	spread  bool

	taken  atomic.Int64
	ranOut atomic.Bool
}

func (r *ration) take(now time.Duration) bool {
	taken := float64(r.taken.Load())
	if taken+1 > r.changes || r.spread && taken > r.changes*float64(now-r.since)/float64(refill) {
		r.ranOut.Store(true)
		return false
	}
	r.taken.Add(1)
	return true
}
