package intake

import (
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
)

// lossNews outlasts the gap between a paced router's batches, each of which repeats it.
const lossNews = 500 * time.Millisecond

// Losses tells all of a node's routers when enough of them are losing packets. It is safe for concurrent use.
//
// Which connection loses a packet on a full link is chance. If only that router backed off, the others would
// take its share and keep the link full, and its ordinary keys would wait while they served hot ones.
type Losses struct {
	until atomic.Int64

	mu              sync.Mutex
	span            int64 // of lossNews, counted from 1
	present, before struct{ routers, losing int }
}

// A Witness is one router's part in Losses: the last spans in which it was counted. It belongs to the stream's reader.
type Witness struct{ heard, losing int64 }

// Hear takes a router's batch.
func (l *Losses) Hear(now time.Duration, from *Witness, batch *wire.RequestBatch) {
	span := 1 + int64(now/lossNews)
	if from.heard == span && !batch.Losing {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for range min(span-l.span, 2) {
		l.span, l.before = span, l.present
		l.present.routers, l.present.losing = 0, 0
	}
	if from.heard != span {
		from.heard = span
		l.present.routers++
	}
	if !batch.Losing {
		return
	}
	if from.losing != span {
		from.losing = span
		l.present.losing++
	}
	if liveness.LossIsShared(max(l.present.losing, l.before.losing), max(l.present.routers, l.before.routers)) {
		l.until.Store(int64(now + lossNews))
	}
}

// Tell completes a batch of replies that has a stamp.
func (l *Losses) Tell(batch *wire.ReplyBatch) { batch.Losing = l.shared(time.Duration(batch.StampNs)) }

func (l *Losses) shared(now time.Duration) bool { return int64(now) < l.until.Load() }
