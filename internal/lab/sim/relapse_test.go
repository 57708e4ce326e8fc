//go:build !race

package sim

import (
	"testing"
	"time"
)

// Promise 9. The links carry the load whole until one of them is cut to a tenth for 5 s. From 10 s after that,
// 99% must be served within a second, as "bench overload" asks. Not every seed relapses, so several are tried.
func TestServiceReturnsForGoodAfterOneSlowLink(t *testing.T) {
	t.Parallel()
	const from, to, end = 5 * time.Second, 10 * time.Second, 27 * time.Second
	for seed := range uint64(6) {
		r := Play(t, Scenario{
			Seed: seed, Cluster: Cluster{Nodes: 3, Routers: 4, Ceiling: 500, NodeLink: Link{Packets: 1e5, Bytes: 150e3}},
			ReadBudget: 4000, WriteBudget: 4000, Partitions: 24,
			Traffic: Traffic{Duration: end, Writes: 0.3, Cold: 1200},
			Faults:  []Fault{{Kind: SlowLink, At: from, For: to - from, Share: 0.1}},
		}, OpenBug("F12", OutlastsOverload))
		if before := shareUnserved(r, 0, from-time.Second); before > 0 {
			t.Logf("seed %d shows nothing, since %.1f%% went unserved before the fault", seed, 100*before)
		} else if after := shareUnserved(r, to+10*time.Second, end); after > 0.01 {
			t.Errorf("seed %d: %.0f%% were refused or took over a second, from 10 s after the link was back", seed, 100*after)
		}
	}
}

// shareUnserved is of the requests that arose in a span of time: those that were refused, or took over a second.
func shareUnserved(r *Record, from, to time.Duration) float64 {
	var asked, unserved float64
	for _, o := range r.Outcomes {
		if o.At < from || o.At >= to {
			continue
		}
		asked++
		if !o.Admitted || o.Decided-o.At > time.Second {
			unserved++
		}
	}
	return unserved / asked
}
