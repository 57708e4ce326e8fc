package controller

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/control/placement"
	"heatsink/internal/rpc/wire"
)

func testNodes(addresses ...string) *nodeSet {
	ns := &nodeSet{
		history: newHistory(new(outbox)), byAddress: map[string]*node{},
		placement: placement.New(rand.New(rand.NewPCG(1, 2))), out: new(outbox), log: slog.New(slog.DiscardHandler),
	}
	ns.placement.SetGrace(leastGrace, mostGrace)
	for _, address := range addresses {
		ns.heard(0, reportFrom(address, true))
	}
	return ns
}

func reportFrom(address string, full bool) *wire.NodeReport {
	return &wire.NodeReport{Node: &wire.Identity{Address: address, Store: uint64(address[0])}, Full: full}
}

func TestANodeFallsSilentDiesAndReturns(t *testing.T) {
	ns := testNodes("a")
	for _, step := range []struct {
		at     time.Duration
		report *wire.NodeReport
		want   placement.Condition
	}{
		{silence - 1, nil, placement.Up},
		{silence, nil, placement.Silent},
		{leastGrace, nil, placement.Dead},
		{time.Minute, reportFrom("a", false), placement.Closed}, // it may have missed anything
		{time.Minute, reportFrom("a", true), placement.Up},
	} {
		if step.report != nil {
			ns.heard(step.at, step.report)
		}
		if ns.review(step.at); ns.byAddress["a"].condition != step.want {
			t.Errorf("at %v it is %v, want %v", step.at, ns.byAddress["a"].condition, step.want)
		}
	}
}

func TestANodeThatMissedACommandOwesAFullReport(t *testing.T) {
	ns := testNodes("a", "b")
	ns.tell(0, "a", dropTable(1))
	ns.out.take().Commands[0].then(0, nil)
	if a, b := ns.byAddress["a"], ns.byAddress["b"]; a.wantsFull(resyncEvery-1) || !a.wantsFull(resyncEvery) || b.wantsFull(resyncEvery) {
		t.Error("want a full report from that node alone, and not at once")
	}
}

func TestAfterABlackoutEveryNodeHasItsGraceAnew(t *testing.T) {
	ns := testNodes("a", "b", "c", "d", "e", "f")
	for now := time.Duration(0); now <= 5*time.Minute; now += time.Second {
		if now >= 4*time.Minute {
			for _, address := range []string{"a", "b", "c", "d", "e"} {
				ns.heard(now, reportFrom(address, true))
			}
		}
		ns.review(now)
		if dead, want := ns.byAddress["f"].condition == placement.Dead, now >= 4*time.Minute+leastGrace-time.Second; dead != want {
			t.Fatalf("at %v the node that stays away is dead: %v", now, dead)
		}
	}
}
