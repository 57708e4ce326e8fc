package admission_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// Thirty keys each send a burst of four a second, which cold keys push over the budget. Their bursts then grow to forty, and none is a retry.
func TestKeysWhoseBurstsGrowDuringAnOverloadAreRefusedAsHot(t *testing.T) {
	if knownbug.Fails(t, "F2", `they were refused as .*TABLE_BUDGET`) {
		return
	}
	const keys, growsAt, countedFrom, end = 30, 8000, 12_000, 20_000
	n := newLone(60, 1e6)
	_, refused, _ := n.outcomes(end*time.Millisecond, func(ms int) (counted, others []*wire.Request) {
		if key := uint64(ms % 1000 / 33); ms%1000%33 == 0 && key < keys {
			burst := 4
			if ms >= growsAt {
				burst = 40
			}
			for range burst {
				others = append(others, write(10*key, 1))
			}
		}
		if ms >= countedFrom {
			return others, nil
		}
		return nil, others
	})
	if refused[wire.Refusal_TABLE_BUDGET] > refused[wire.Refusal_HOT_KEY]/10 {
		t.Errorf("from 4 s after their bursts grew, they were refused as %v", refused)
	}
}

// floodThroughAnOutage has key 7 come 45 times a second, within the budget, until its leader lacks a lease for 2 s and sees nothing of it.
// The outage's backlog then keeps the budget low for seconds. It returns whether the key was hot before, and the longest that it waited afterwards.
func floodThroughAnOutage(seed uint64, outageAt int) (wasHot bool, longest time.Duration) {
	const key, other = 7, 70
	n, random, backAt := newLone(200, 1e6), rand.New(rand.NewPCG(seed, 1)), outageAt+2000
	came := map[*admission.Ticket]time.Duration{}
	offer := func(req *wire.Request) {
		tk, d := n.offer(req)
		if d.Verdict != admission.Waiting {
			n.resolved[tk] = d
		} else if req.Hash == key {
			came[tk] = n.now
		}
	}
	for ms := range backAt + 6000 {
		var others []*wire.Request
		switch {
		case ms == outageAt:
			wasHot, n.lease = n.Hot(n.now, key), n.now
			n.flood(other) // once the table has refused something, routers are told of its hot keys
		case ms == backAt:
			n.lease, others = budget.Never, n.piledUp(300, time.Second)
		case ms > backAt && ms%7 == 0:
			others = n.piledUp(1, 0)
		}
		if (ms < outageAt || ms >= backAt) && random.IntN(1000) < 45 {
			req := write(key, 1)
			if wasHot {
				req.Heat = 50
			}
			others = append(others, req)
		}
		for _, req := range others {
			offer(req)
		}
		n.pass(time.Millisecond)
		for tk := range n.resolved {
			n.Finish(n.now, tk, tk.Units)
			if at, counts := came[tk]; counts {
				longest = max(longest, n.now-at)
			}
		}
		clear(n.resolved)
	}
	return wasHot, longest
}

// The key's silence in the outage passes for part of a calm past. That must not excuse a key that routers were refusing as hot.
func TestAHotKeyIsNotKeptWaitingByALeaderThatRegainsItsLease(t *testing.T) {
	for seed := range uint64(10) {
		if wasHot, longest := floodThroughAnOutage(seed, 1200); !wasHot || longest > 500*time.Millisecond {
			t.Errorf("seed %d: it waited up to %v; hot before the outage: %v", seed, longest, wasHot)
		}
	}
}

// The key has had 3 s of calm, which earns it a baseline, so routers are never told of it.
func TestAFloodThatBeganInCalmIsNotKeptWaitingBehindABacklog(t *testing.T) {
	if knownbug.Fails(t, "F10", `it waited up to`) {
		return
	}
	for seed := range uint64(10) {
		if _, longest := floodThroughAnOutage(seed, 3000); longest > 500*time.Millisecond {
			t.Fatalf("seed %d: it waited up to %v", seed, longest)
		}
	}
}
