package routing

import (
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// Ordinary requests are refused from a full window's queue. A write that may have applied can't be, so
// every turn that it lost there would bring it nearer to its deadline, and to an answer of unknown.
func TestAWriteInDoubtDoesNotQueueForAFullWindow(t *testing.T) {
	const writes = 60
	b := newBench(500)
	table, doubts := b.table(1), new(wire.ReplyBatch)
	reelected := []*wire.Route{route(1, keyspace.All, 1, "a", "b", "c")} // so the router needn't look for the leader
	reelected[0].Term++
	b.stuck = 1
	for i := range uint64(writes) {
		b.Send(b.time, table, &wire.Request{Kind: wire.Request_WRITE, Hash: i}, b.time+time.Minute, nil, func(*wire.Reply) {})
		doubts.Replies = append(doubts.Replies, &wire.Reply{Id: i + 1, Status: wire.Reply_UNKNOWN, Routes: reelected})
	}
	b.run(ms, func() {})
	b.stuck = 0
	var others tally
	load := b.offer(table, 0, 5000, &others)
	b.run(6*time.Second, load)
	if b.received[wire.Request_WRITE] != writes || others.refused == nil {
		t.Fatalf("the story needs one try of each write, and a full window: %v, %+v", b.received, others)
	}

	b.Receive(b.time, b.nodes["a"].stream, doubts)
	b.run(ms, load)
	if again := b.received[wire.Request_WRITE] - writes; again != writes {
		t.Errorf("%d of %d were tried again at once", again, writes)
	}
}
