package heat

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/rpc/wire"
)

// Every leader offers its ranks to every router, so they grow with the whole cluster's rate. A router that hears too many
// rations them: each request or notice that it sends to a node then earns that node the right to send so many.
// So the nodes that it needs most send most. A key whose rank is left out waits as an ordinary one. See journal/routers-lock.md.

const (
	// ranksASecond is what a router is willing to hear: twice what it has room to remember, since many are repeats.
	ranksASecond = 2 * stripes * stripeSize / float64(rememberFor/time.Second)
	// A ration is reviewed this often, or as soon as the ranks of so long have been heard.
	rationGap = 250 * time.Millisecond
	// A ration that has grown to this, and still isn't half used, is lifted.
	ampleRation = 4 * maxRankBytes / rankBytes
	// What a node has earned and not spent fades in about this long.
	earningsLast = time.Second
)

// A Ration is a router's limit on the ranks that it is sent. The zero Ration has set none.
type Ration struct {
	each     float64 // ranks for a request or notice, or zero for no limit
	reviewed time.Duration
	heard    uint64 // by then
	sent     int    // since then
}

// Offer completes a batch, given how many ranks the router has ever heard.
func (r *Ration) Offer(now time.Duration, batch *wire.RequestBatch, heard uint64) {
	r.sent += earners(batch)
	news, passed := float64(heard-r.heard), now-r.reviewed
	if passed >= rationGap || passed > 0 && news > ranksASecond*rationGap.Seconds() {
		wanted := ranksASecond * passed.Seconds()
		// Nodes that have little to say leave some of their part unused, so the others may have more than this.
		even := wanted / float64(max(1, r.sent))
		switch {
		case r.each == 0 && news <= wanted, r.each >= ampleRation && news <= wanted/2:
			r.each = 0
		default:
			r.each = max(even, r.each*min(2, wanted/news))
		}
		r.reviewed, r.heard, r.sent = now, heard, 0
	}
	batch.RanksEach = float32(r.each)
}

func earners(batch *wire.RequestBatch) int { return len(batch.Requests) + len(batch.Notices) }

// An Allowance keeps a node within one router's Ration. Earn is for the stream's reader, and Spend for its writer.
type Allowance struct {
	rationed atomic.Bool

	mu     sync.Mutex
	ranks  float64
	earned time.Duration // when it last did
}

// Earn takes a batch of requests.
func (a *Allowance) Earn(now time.Duration, batch *wire.RequestBatch) {
	rationed := batch.RanksEach > 0
	if a.rationed.Store(rationed); rationed {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.ranks *= math.Exp(float64(a.earned-now) / float64(earningsLast))
		a.ranks, a.earned = a.ranks+float64(batch.RanksEach)*float64(earners(batch)), now
	}
}

// Spend reuses the slice, and returns the hints that may be sent. If ranks are too many, every table keeps the same
// part of its own, which are those of the keys that ask most. Hints of hot keys are always sent.
func (a *Allowance) Spend(hints []*wire.HeatHint) []*wire.HeatHint {
	if len(hints) == 0 || !a.rationed.Load() {
		return hints
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	offered := ranksAmong(hints)
	allowed := int(min(a.ranks, float64(offered)))
	if a.ranks -= float64(allowed); allowed == offered {
		return hints
	}
	kept, seen := hints[:0], 0
	for _, h := range hints {
		before := seen * allowed / offered
		seen += len(h.Ranks) / rankBytes
		if n := seen*allowed/offered - before; n > 0 {
			kept = append(kept, &wire.HeatHint{Table: h.Table, Ranks: h.Ranks[:n*rankBytes]}) // other streams share the original
		} else if len(h.Ranks) == 0 {
			kept = append(kept, h)
		}
	}
	return kept
}

func ranksAmong(hints []*wire.HeatHint) (n int) {
	for _, h := range hints {
		n += len(h.Ranks) / rankBytes
	}
	return n
}
