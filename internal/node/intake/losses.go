package intake

import (
	"sync/atomic"
	"time"

	"heatsink/internal/rpc/wire"
)

// lossNews outlasts the gap between a paced router's batches, each of which repeats it.
const lossNews = 500 * time.Millisecond

// Losses tells all of a node's routers when one of them is losing packets. It is safe for concurrent use.
//
// Which connection loses a packet on a full link is chance. If only that router backed off, the others would
// take its share and keep the link full, and its ordinary keys would wait while they served hot ones.
type Losses struct{ until atomic.Int64 }

// Hear takes any router's batch.
func (l *Losses) Hear(now time.Duration, batch *wire.RequestBatch) {
	if batch.Losing {
		l.until.Store(int64(now + lossNews))
	}
}

// Tell completes a batch of replies that has a stamp.
func (l *Losses) Tell(batch *wire.ReplyBatch) { batch.Losing = batch.StampNs < l.until.Load() }
