package intake

import (
	"sync/atomic"
	"time"

	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
)

// replyOverhead stands for all of a reply but its body.
const replyOverhead = 48

// ReplySize is about what a reply takes on the wire.
func ReplySize(r *wire.Reply) int { return replyOverhead + len(r.Body) }

// An Echo returns a router's stamps to it, by which it times the network. Hear is for the stream's reader, and Stamp for its writer.
type Echo struct {
	latest atomic.Pointer[arrival] // nil once it has been echoed
	pace   time.Duration           // the router's
}

// An arrival is what the next batch of replies needs of the last batch of requests.
type arrival struct{ stamp, at, lateness time.Duration }

// Hear takes a batch of requests.
func (e *Echo) Hear(now time.Duration, batch *wire.RequestBatch) {
	if batch.StampNs != 0 {
		e.latest.Store(&arrival{time.Duration(batch.StampNs), now, time.Duration(batch.LatenessNs)})
	}
}

// Stamp completes a batch of replies, and returns the gap that the router's lateness calls for after it.
func (e *Echo) Stamp(now time.Duration, batch *wire.ReplyBatch) (pace time.Duration) {
	batch.StampNs, batch.EchoNs, batch.HeldNs = int64(now), 0, 0
	if a := e.latest.Swap(nil); a != nil {
		batch.EchoNs, batch.HeldNs = int64(a.stamp), int64(now-a.at)
		e.pace = liveness.Pace(a.lateness)
	}
	return e.pace
}
