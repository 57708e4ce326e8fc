package sim

import (
	"time"

	"heatsink/internal/lab/history"
)

// From firstImpatientSeed on, the faulty runs also have routers that pause, and clients that hang up on a slow write and retry it.
const firstImpatientSeed = 28_000_000_000

// From firstProxiedSeed on, those clients are behind a proxy that tells no router of a hang-up, and now and then holds an SDK's attempt back.
const firstProxiedSeed = 33_000_000_000

func hasImpatientClients(seed uint64) bool {
	return among(seed, firstImpatientSeed) || among(seed, firstProxiedSeed)
}

func pauseRoutersNowAndThen(w *world) {
	const longest = 5 * time.Second // beyond any deadline
	w.every(w.around(time.Second), func() bool {
		if r := pick(w, w.routers...); !r.paused {
			length := w.between(50*ms, pick(w, time.Second, time.Second, longest))
			w.log("FAULT %s pauses for %v", r.address, length)
			w.history.Faults = append(w.history.Faults, history.Fault{Kind: RouterPause, Targets: []string{r.address}, From: w.now, To: w.now + length})
			w.after(length, r.pause())
		}
		return w.now < faultsEnd-longest
	})
}

// tryImpatiently sends a write through a router, which learns of a hang-up only by asking.
func (c *clients) tryImpatiently(o *operation, r *router) {
	w, t := c.w, c.begin(o, r.host)
	req := o.wire.CloneVT()
	t.attempt.Router = r.address
	proxied := among(w.history.Seed, firstProxiedSeed)
	if proxied && o.Op%2 == 0 { // the others are under their applications' own IDs, and have no count
		req.Attempt = uint32(o.tries)
	}
	arrive := func() {
		arrived := w.now
		r.run(func() {
			client := caller{r, func() bool { return t.ended && !proxied }}
			if proxied {
				req.UnreadMs = uint32((w.now - arrived) / ms)
			}
			ways[r.fate(o.table, req)](client, o.table, req, t.hear)
		})
	}
	if req.Attempt > 0 && w.oneIn(10) {
		w.counts["attempts held back"]++
		w.after(w.between(400*ms, 5*time.Second), arrive)
	} else if arrive(); w.oneIn(10) {
		return // it waits
	}
	w.after(w.between(20*ms, 400*ms), t.hangUp)
}

// hangUp gives up on a try that is still open, and makes another.
func (t *try) hangUp() {
	if !t.ended {
		t.clients.w.counts["hang-ups"]++
		t.attempt.HungUp = true
		t.end(history.Unanswered)
		t.retry(0)
	}
}
