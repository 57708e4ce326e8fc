package intake

import (
	"cmp"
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

	// The node's clock less the router's, by the quickest of the recent batches, and when the last one came.
	offset, heard time.Duration
}

// An arrival is what the next batch of replies needs of the last batch of requests.
type arrival struct{ stamp, at, lateness time.Duration }

// maxDrift is a divisor: two machines' monotonic clocks part by far less than that fraction of the time.
const maxDrift = 256

// Hear takes a batch of requests, and shortens their timeouts by the time that it was held up on its way.
// A write that has lain in a socket through a pause or a cut must not be logged after its router has called it unknown.
func (e *Echo) Hear(now time.Duration, batch *wire.RequestBatch) {
	sent := time.Duration(cmp.Or(batch.StampNs, batch.SentNs))
	offset := now - sent
	if e.heard == 0 {
		e.offset = offset
	}
	e.offset, e.heard = min(offset, e.offset+(now-e.heard)/maxDrift), now
	if late := (offset - e.offset).Milliseconds(); late > 0 && sent != 0 {
		for _, req := range batch.Requests {
			req.TimeoutMs = uint32(max(int64(req.TimeoutMs)-late, min(int64(req.TimeoutMs), wire.TimedOut)))
			req.QueuedMs += uint32(late)
		}
		for _, notice := range batch.Notices {
			notice.QueuedMs += uint32(late)
		}
	}
	for _, req := range batch.Requests {
		if batch.ClientsWait && req.Kind == wire.Request_WRITE {
			req.WantedNs = max(batch.EchoNs, 1)
		}
	}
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
