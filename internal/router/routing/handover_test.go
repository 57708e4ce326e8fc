package routing

import (
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
)

// handOver has "a" keep a hot key's read for longer than its patience, while it answers pings, and then send it on with these routes.
func handOver(b *bench, told []*wire.Route) *tally {
	table, hot := b.table(1), new(tally)
	b.shedder.Hear(b.time, []*wire.HeatHint{{Table: 1, Hash: 7, Heat: 100}})
	b.stuck = 1
	b.send(table, 7, hot)
	b.run(queue.HotPatience+5*ms, func() {})
	b.stuck = 0
	b.Receive(b.time, b.nodes["a"].stream, &wire.ReplyBatch{Replies: []*wire.Reply{{Id: 1, Status: wire.Reply_MISADDRESSED, Routes: told}}})
	return hot
}

// Control moves leaders off a node whose queue is long, which is when requests have waited longest there (bug 840).
func TestAHotKeysRequestFollowsAHandoverThoughItHasWaitedForTheLastLeader(t *testing.T) {
	moved := route(1, keyspace.All, 1, "b", "a", "c")
	moved.Term++
	for name, told := range map[string][]*wire.Route{"the successor is named": {moved}, "it has yet to be elected": nil} {
		b := newBench(10_000)
		b.leaderless = true
		hot := handOver(b, told)
		if told == nil {
			b.run(10*ms, func() {})
		}
		b.deposed = []*wire.Route{moved}
		if b.run(time.Second, func() {}); hot.served != 1 {
			t.Errorf("%s: %+v", name, hot)
		}
	}
}

func TestAHotKeysRequestIsGivenOnlyOneSearch(t *testing.T) {
	b := newBench(10_000)
	b.leaderless = true
	hot := handOver(b, nil)
	if b.run(time.Second, func() {}); hot.refused[wire.Refusal_BUSY] != 1 || hot.longest > 2*queue.HotPatience+shortestProbeGap*4 {
		t.Errorf("%+v", hot)
	}
}

func TestAHotKeyIsToldOfAnUnreachableLeaderOnlyOnceThatIsSuspected(t *testing.T) {
	b := newBench(10_000)
	table := b.table(1)
	b.shedder.Hear(b.time, []*wire.HeatHint{{Table: 1, Hash: 7, Heat: 100}})
	var before, stall, later tally
	b.run(100*ms, b.offer(table, 7, 1000, &before))
	b.paused = "a"
	b.run(80*ms, b.offer(table, 7, 1000, &stall))
	b.run(200*ms, b.offer(table, 7, 1000, new(tally)))
	b.run(200*ms, b.offer(table, 7, 1000, &later))
	if stall.refused[wire.Refusal_UNREACHABLE] != 0 || stall.refused[wire.Refusal_BUSY] == 0 {
		t.Errorf("in the first 80 ms: %+v", stall)
	}
	if len(later.refused) != 1 || later.refused[wire.Refusal_UNREACHABLE] != 200 {
		t.Errorf("later: %+v", later)
	}
}

// Only the leader's own word ends a router's doubt of it, and a cut keeps that word away (bug 1540).
func TestALeaderThatWasDisownedIsComplainedOfOnceItIsSilent(t *testing.T) {
	b := newBench(10_000)
	table := b.table(1)
	b.leaderless = true // "a" was named a moment before it could serve
	b.send(table, 7, new(tally))
	b.run(ms, func() {})
	b.paused = "a"
	if b.run(3*time.Second, func() {}); b.complaints == 0 || !slices.Equal(b.OutOfReach(), []string{"a"}) {
		t.Errorf("there were %d complaints, of %v", b.complaints, b.OutOfReach())
	}
}
