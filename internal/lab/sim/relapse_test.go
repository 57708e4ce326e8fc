//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// Promise 9. The links carry the load whole until one of them is cut to a tenth for 5 s. From 10 s after that,
// 99% must be served within a second, as "bench overload" asks. Not every seed relapses, so several are tried.
func TestServiceReturnsForGoodAfterOneSlowLink(t *testing.T) {
	t.Parallel()
	const from, to, end = 5 * time.Second, 10 * time.Second, 27 * time.Second
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 11} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			// About one seed in twenty relapses, and which ones changes with the code.
			if seed == 11 && knownbug.Fails(t, "F12", `: \d% were refused or took over a second`) {
				return
			}
			r := Play(t, Scenario{
				Seed: seed, Cluster: Cluster{Nodes: 3, Routers: 4, Ceiling: 500, NodeLink: Link{Packets: 1e5, Bytes: 150e3}},
				ReadBudget: 4000, WriteBudget: 4000, Partitions: 24,
				Traffic: Traffic{Duration: end, Writes: 0.3, Cold: 1200},
				Faults:  []Fault{{Kind: SlowLink, At: from, For: to - from, Share: 0.1}},
			}, OpenBug("F12", 8000, OutlastsOverload))
			if before := shareUnserved(r, 0, from-time.Second); before > 0 {
				t.Logf("seed %d shows nothing, since %.1f%% went unserved before the fault", seed, 100*before)
			} else if after := shareUnserved(r, to+10*time.Second, end); after > 0.01 {
				t.Errorf("seed %d: %.0f%% were refused or took over a second, from 10 s after the link was back", seed, 100*after)
			}
		})
	}
}

// onNarrowLinks plays ordinary traffic, far below any limit, on three nodes whose links carry at least 1,600 requests a second for each 150 KB.
func onNarrowLinks(t *testing.T, seed uint64, bytes, rate float64, end time.Duration, faults ...Fault) *Record {
	return Play(t, Scenario{
		Seed: seed, Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 500, NodeLink: Link{Packets: 1e5, Bytes: bytes}},
		ReadBudget: 4000, WriteBudget: 4000, Partitions: 24,
		Traffic: Traffic{Duration: end, Writes: 0.3, Cold: rate}, Faults: faults,
	})
}

// Promise 9. One link stays too slow for its node's share. A quarter of the load is at stake.
func TestControlRelievesANodeWhoseLinkStaysSlow(t *testing.T) {
	t.Parallel()
	const from, end, seeds = 3 * time.Second, 18 * time.Second, 8
	var share float64
	for seed := range uint64(seeds) {
		r := onNarrowLinks(t, seed, 150e3, 600, end, Fault{Kind: SlowLink, At: from, For: end, Share: 0.2})
		share += shareUnserved(r, from+10*time.Second, end) / seeds
	}
	if share > 0.1 {
		t.Errorf("%.0f%% were refused or took over a second, from 10 s after the link turned slow", 100*share)
	}
}

// Promise 9. One link stays slow. The other two nodes could serve it all, and soon do if that link is five times slower still.
func TestLeadersLeaveANodeWhoseLinkStaysSlow(t *testing.T) {
	t.Parallel()
	const from, end = 3 * time.Second, 18 * time.Second
	for seed := range uint64(24) {
		r := onNarrowLinks(t, 1+seed, 150e3, 600, end, Fault{Kind: SlowLink, At: from, For: end, Share: 0.15})
		if share := shareUnserved(r, from+10*time.Second, end); share > 0.01 {
			t.Fatalf("seed %d: %.0f%% were refused or took over a second, from 10 s after the link turned slow", 1+seed, 100*share)
		}
	}
}

// Promise 9. The node keeps up as a follower, and is probed again and again. None of that may reach a client.
func TestANodeThatStaysSlowIsNotOverloadedAgain(t *testing.T) {
	t.Parallel()
	const from, end = 3 * time.Second, 100 * time.Second
	r := onNarrowLinks(t, 1, 150e3, 600, end, Fault{Kind: SlowLink, At: from, For: end, Share: 0.3})
	if share := shareUnserved(r, from+10*time.Second, end); share > 0 {
		t.Errorf("%.2f%% were refused or took over a second, from 10 s after the link turned slow", 100*share)
	}
}

// onSixNodes returns the replicas and leaders of the fault's node as the fault ends and at the end, and the number of moves.
func onSixNodes(t *testing.T, rate float64, end time.Duration, f Fault) (during, after *wire.NodeStatus, moves int) {
	s := Scenario{
		Seed: 1, Cluster: Cluster{Nodes: 6, Routers: 3, Ceiling: 500, NodeLink: Link{Packets: 1e5, Bytes: 150e3}},
		ReadBudget: 4000, WriteBudget: 4000, Partitions: 24,
		Traffic: Traffic{Duration: end, Writes: 0.3, Cold: rate}, Faults: []Fault{f},
	}
	p := &performance{world: newWorld(s.Seed, nil), Record: &Record{Scenario: s}}
	p.workLimit = 1 << 40
	p.every(func() time.Duration { return time.Second }, func() bool {
		if p.began == 0 {
			return true
		}
		for _, n := range p.control.DescribeCluster(p.control.now()).Nodes {
			if n.Node.Address != p.ranks[f.Node].address {
				continue
			}
			if after = n; p.now < p.began+f.At+f.For {
				during = n
			}
		}
		return true
	})
	p.judge(p.play).check(t)
	return during, after, p.counts["moves"]
}

func TestANodeThatStaysSlowLosesItsReplicasUntilItHasRecovered(t *testing.T) {
	t.Parallel()
	during, after, _ := onSixNodes(t, 600, 80*time.Second, Fault{Kind: SlowLink, At: 3 * time.Second, For: 35 * time.Second, Share: 0.15})
	if !during.Slow || during.Replicas > 0 {
		t.Errorf("while its link is slow: %v", during)
	}
	if after.Slow || after.Leaders == 0 {
		t.Errorf("afterwards: %v", after)
	}
}

func TestAnOverloadOfAllNodesMovesNoReplica(t *testing.T) {
	t.Parallel()
	if _, _, moves := onSixNodes(t, 1200, 45*time.Second, Fault{Kind: Squeeze, At: 3 * time.Second, For: time.Minute, Share: 0.3}); moves > 0 {
		t.Errorf("%d were moved", moves)
	}
}

// The node is too slow to follow, and is left behind. Then its link is only narrow, and the majority comes to depend on it.
func TestAFollowerThatWasLeftBehindIsCaughtUpOnceItIsNeeded(t *testing.T) {
	t.Parallel()
	const from, crash, end = 3 * time.Second, 15 * time.Second, 30 * time.Second
	r := onNarrowLinks(t, 1, 1e6, 300, end, Fault{Kind: SlowLink, At: from, For: end, Share: 0.004},
		Fault{Kind: SlowLink, At: crash, For: end, Share: 0.03}, Fault{Kind: Crash, At: crash, For: end, Node: 1})
	if share := shareUnserved(r, crash+10*time.Second, end); share > 0.01 {
		t.Errorf("%.0f%% were refused or took over a second, from 10 s after the crash", 100*share)
	}
}

// Promise 9. All links are narrowed, and show for 4 s that they still carry the load. So there is no excess.
func TestLinksThatBarelySufficeRefuseNothing(t *testing.T) {
	if knownbug.Fails(t, "F11", ` \d\.\d% were refused or took over a second`) {
		return
	}
	t.Parallel()
	const from, shown, end = 3 * time.Second, 7 * time.Second, 20 * time.Second
	for seed := range uint64(6) {
		r := onNarrowLinks(t, 1+seed, 150e3, 1200, end, Fault{Kind: Squeeze, At: from, For: end, Share: 0.7})
		if share := shareUnserved(r, shown, end); share > 0.005 && shareUnserved(r, 0, shown) == 0 {
			t.Fatalf("seed %d: %.1f%% were refused or took over a second", 1+seed, 100*share)
		}
	}
}

// Promises 8 and 9. Every node is paused for 11 s. The load is a fifth of what the links carry, and only the backlog is an excess.
func TestThoseWhoComeAfterALongOutageAreNotRefusedForItsBacklog(t *testing.T) {
	t.Parallel()
	const from, to, end = 3 * time.Second, 14 * time.Second, 18 * time.Second
	var faults []Fault
	for node := range 3 {
		faults = append(faults, Fault{Kind: Pause, At: from, For: to - from, Node: node})
	}
	if asked, refused := scriptedTally(onNarrowLinks(t, 1, 300e3, 600, end, faults...), Cold, to, end); refused > 0 {
		t.Errorf("%d of the %d that came after it were refused", refused, asked)
	}
}

// Every node is paused for 11 s, and one stays so. The others must elect leaders for its partitions, which takes longer than routers allow for
// when they tell the backlog from what came after it. The load is half of the budget, and clients try twice.
func TestThoseWhoComeJustAsALongOutageEndsAreNotRefusedWithItsBacklog(t *testing.T) {
	if knownbug.Fails(t, "F9", `after the outage was refused`) {
		return
	}
	t.Parallel()
	const from, to, end = 3 * time.Second, 14 * time.Second, 19 * time.Second
	for seed := range uint64(4) {
		r := Play(t, Scenario{
			Seed: 1 + seed, Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 500}, ReadBudget: 200, WriteBudget: 200, Partitions: 6,
			Traffic: Traffic{Duration: end, Cold: 100, Patience: 1},
			Faults:  []Fault{{Kind: Pause, At: from, For: end}, {Kind: Pause, At: from, For: to - from, Node: 1}, {Kind: Pause, At: from, For: to - from, Node: 2}},
		})
		for _, o := range r.Outcomes {
			if o.At >= to && (!o.Admitted || o.Retries > 0) {
				t.Fatalf("seed %d: a read that came %v after the outage was refused, having waited %v for tokens", 1+seed, o.At-to, o.Waited)
			}
		}
	}
}

// Promise 8. The other two nodes could serve it all. A second and a half is what a crash may cost.
func TestALinkThatTurnsSlowCostsNoMoreThanACrash(t *testing.T) {
	if knownbug.Fails(t, "F109", `% were refused or took over a second`) {
		return
	}
	t.Parallel()
	const from, end = 3 * time.Second, 9 * time.Second
	for seed := range uint64(6) {
		r := onNarrowLinks(t, 1+seed, 150e3, 600, end, Fault{Kind: SlowLink, At: from, For: end, Share: 0.15})
		if share := shareUnserved(r, from+1500*ms, end); share > 0 {
			t.Fatalf("seed %d: %.1f%% were refused or took over a second, from 1.5 s after the link turned slow", 1+seed, 100*share)
		}
	}
}
