package intake

import (
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
)

// pollSpan outlasts the gap between a paced router's batches, each of which repeats what it has to say.
const pollSpan = 500 * time.Millisecond

// Witnesses sums up what a node's routers say of it, since each has too little traffic to be sure. It is safe for concurrent use.
type Witnesses struct {
	losses, backlogs, windows poll
	trial                     trial
}

// A Witness is one router's part in Witnesses. It belongs to the stream's reader.
type Witness struct{ losses, backlogs, windows ballot }

// Hear takes a router's batch.
func (w *Witnesses) Hear(now time.Duration, from *Witness, batch *wire.RequestBatch) {
	w.Lost(int(batch.LostPackets))
	w.losses.hear(now, &from.losses, batch.Losing, liveness.LossIsShared)
	w.windows.hear(now, &from.windows, batch.HoldsBack, func(yes, all int) bool { return 4*yes >= all })
	w.backlogs.hear(now, &from.backlogs, batch.FallsBehind, func(yes, all int) bool { return 2*yes > all })
}

// Tell completes a batch of replies that has a stamp. It tells all routers when enough of them are losing packets.
//
// Which connection loses a packet on a full link is chance. If only that router backed off, the others would
// take its share and keep the link full, and its ordinary keys would wait while they served hot ones.
func (w *Witnesses) Tell(batch *wire.ReplyBatch) {
	batch.Losing = w.losses.carried(time.Duration(batch.StampNs))
	batch.LeewayMs = uint32(time.Duration(w.trial.leeway.Load()).Milliseconds())
	var served int64
	for _, reply := range batch.Replies {
		if reply.Status == wire.Reply_DONE {
			served++
		}
	}
	w.trial.answers.Add(served)
}

// Lost takes the news that so many packets were lost on the way to or from a router.
func (w *Witnesses) Lost(packets int) {
	if packets > 0 {
		w.trial.lost.Add(int64(packets))
	}
}

// Review must be called several times a second, and from one goroutine.
func (w *Witnesses) Review(now time.Duration) { w.trial.review(now, w.windows.carried(now)) }

// Backlog is how long requests have been piling up for this node, at least, in most routers, while other nodes keep up. Otherwise it is zero.
//
// The node can't see that for itself. Routers' windows keep its own queues short, and on crowded hosts it need be little later than its peers.
func (w *Witnesses) Backlog(now time.Duration) time.Duration {
	if w.backlogs.carried(now) {
		return liveness.FallsBehindAfter
	}
	return 0
}

// A poll counts the routers that have lately said something, among all that were heard.
type poll struct {
	until atomic.Int64

	mu              sync.Mutex
	span            int64 // of pollSpan, counted from 1
	present, before struct{ all, yes int }
}

// A ballot is the last spans in which a router was counted.
type ballot struct{ heard, yes int64 }

func (p *poll) hear(now time.Duration, from *ballot, yes bool, enough func(yes, all int) bool) {
	span := 1 + int64(now/pollSpan)
	if from.heard == span && !yes {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for range min(span-p.span, 2) {
		p.span, p.before = span, p.present
		p.present.all, p.present.yes = 0, 0
	}
	if from.heard != span {
		from.heard = span
		p.present.all++
	}
	if !yes {
		return
	}
	if from.yes != span {
		from.yes = span
		p.present.yes++
	}
	if enough(max(p.present.yes, p.before.yes), max(p.present.all, p.before.all)) {
		p.until.Store(int64(now + pollSpan))
	}
}

func (p *poll) carried(now time.Duration) bool { return int64(now) < p.until.Load() }
