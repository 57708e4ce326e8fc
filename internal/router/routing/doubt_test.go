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

// sendStuck sends a write that "a" takes and doesn't answer.
func sendStuck(b *bench, table *Table, gone func() bool) (answer **wire.Reply) {
	answer, b.stuck = new(*wire.Reply), table.id
	b.Send(b.time, table, &wire.Request{Kind: wire.Request_WRITE}, b.time+4*time.Second, gone, func(r *wire.Reply) { *answer = r })
	b.run(ms, func() {})
	return answer
}

// replyToWrite answers the one write that is under way on a node.
func replyToWrite(b *bench, address string, reply *wire.Reply) {
	s := b.nodes[address].stream
	for id, c := range s.tries {
		if c.outcome.write {
			reply.Id = id
		}
	}
	b.Receive(b.time, s, &wire.ReplyBatch{Replies: []*wire.Reply{reply}})
	b.run(ms, func() {})
}

// A planned handover is no fault, and must leave no write unknown.
func TestALateAnswerFromTheLastLeaderEndsAWritesDoubt(t *testing.T) {
	for late, want := range map[wire.Reply_Status]wire.Reply_Status{
		wire.Reply_MISADDRESSED: wire.Reply_REFUSED,
		wire.Reply_UNKNOWN:      wire.Reply_UNKNOWN,
		wire.Reply_DONE:         wire.Reply_UNKNOWN,
	} {
		b := newBench(500)
		table := b.table(1)
		answer := sendStuck(b, table, nil)
		moved := route(1, keyspace.All, 1, "b", "a", "c")
		moved.Term++
		table.Learn([]*wire.Route{moved})
		b.run(time.Second, func() {})
		b.Receive(b.time, b.nodes["a"].stream, &wire.ReplyBatch{Replies: []*wire.Reply{{Id: 1, Status: late}}})
		replyToWrite(b, "b", busy.CloneVT())
		if b.run(4*time.Second, func() {}); *answer == nil || (*answer).Status != want {
			t.Errorf("after a late %v: got %v, want %v", late, *answer, want)
		}
	}
}

func TestAWriteIsSentAgainOnlyWhileItsClientWaits(t *testing.T) {
	b, gone := newBench(500), false
	answer := sendStuck(b, b.table(1), func() bool { return gone })
	for _, gone = range []bool{false, true} {
		replyToWrite(b, "a", &wire.Reply{Status: wire.Reply_MISADDRESSED, SendAgain: true})
		if sent := b.received[wire.Request_WRITE]; sent != 2 || (*answer != nil) != gone {
			t.Errorf("client gone: %v. It has been sent %d times, and answered with %v", gone, sent, *answer)
		}
	}
}
