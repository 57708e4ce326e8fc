package shard

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/rpc/wire"
)

func TestNewsOfACommitWaitsForTheNextWrite(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.wantSettled(1, "a", "b", "c")
	const writes = 10
	st.sent = 0
	for range writes {
		st.do(st.increment(1))
		st.run(700 * time.Millisecond)
	}
	if st.sent != 4*writes {
		t.Errorf("%d writes took %d messages, want an append to each follower and its answer", writes, st.sent)
	}
	st.run(time.Second)
	if want := st.holder("a", 1).replica.State(); !st.holder("b", 1).replica.State().EqualVT(want) {
		t.Error("a follower never heard that the last write was committed")
	}
}

// heartbeats counts those sent to each node. Nodes that are deaf get none.
type heartbeats struct {
	to   map[string]int
	deaf map[string]bool
}

// readingStage has had a partition start at each of the hashes, all led by a, which has timed both followers.
func readingStage(t *testing.T, hashes ...uint64) (*stage, *heartbeats) {
	st, h := newStage(t, "a", "b", "c"), &heartbeats{to: map[string]int{}, deaf: map[string]bool{}}
	for _, hash := range hashes {
		st.admin(hash, splitOp())
		st.run(time.Second)
	}
	st.wantSettled(1, "a", "b", "c")
	st.wantCount(1, 0)
	st.drop = func(_, to string, m *wire.PeerMessage) bool {
		if m.GetRaft() != nil && raftpb.MessageType(m.GetRaft().Type) == raftpb.MsgHeartbeat {
			h.to[to]++
		}
		return h.deaf[to]
	}
	return st, h
}

// timeRead returns how long a takes over a strong read.
func (st *stage) timeRead(hash uint64) time.Duration {
	st.t.Helper()
	began := st.now
	if r := st.ask("a", get(hash)); r.GetStatus() != wire.Reply_DONE {
		st.t.Fatalf("got %v for a read of %x", r, hash)
	}
	return st.now - began
}

func TestOneFollowerConfirmsARead(t *testing.T) {
	st, h := readingStage(t)
	for range 10 {
		st.timeRead(1)
		st.run(20 * time.Millisecond)
	}
	if h.to["b"]+h.to["c"] != 10 {
		t.Errorf("ten reads took these heartbeats: %v", h.to)
	}
}

func TestAnAnswerOfAnEarlierTermConfirmsNoRead(t *testing.T) {
	st, h := readingStage(t)
	answers := map[string]*wire.PeerMessage{}
	counting := st.drop
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		if hasType(m, raftpb.MsgHeartbeatResp) && m.GetRaft().Context != nil {
			answers[from] = m.CloneVT()
		}
		return counting(from, to, m)
	}
	st.timeRead(1)
	st.handOver(1, "b")
	st.run(3 * time.Second)
	st.handOver(1, "a")
	st.run(time.Second)
	h.deaf["b"], h.deaf["c"] = true, true
	reads := make([]*ticket, 3) // so that the new term has rounds of the same numbers
	for i := range reads {
		reads[i] = st.send("a", get(1))
		st.run(time.Millisecond)
	}
	if len(answers) == 0 {
		t.Fatal("no follower answered the first read")
	}
	for from, m := range answers {
		st.actors[from].Send("a", m)
	}
	if st.run(10 * time.Millisecond); reads[0].reply != nil {
		t.Errorf("got %v", reads[0].reply)
	}
}

func TestAPausedFollowerHoldsUpOneReadInAllPartitions(t *testing.T) {
	hashes := []uint64{100, 200, 300, 400}
	st, h := readingStage(t, hashes...)
	h.deaf["b"] = true
	if took := st.timeRead(1); took == 0 || took > 5*time.Millisecond {
		t.Errorf("the read that found the pause took %v", took)
	}
	for _, hash := range hashes {
		if took := st.timeRead(hash); took > time.Millisecond {
			t.Errorf("a later read, of another partition, took %v", took)
		}
	}
	if h.to["b"] != 1 {
		t.Errorf("the paused follower was asked %d times", h.to["b"])
	}
}

func TestAFollowerThatWasPassedOverIsTriedAgain(t *testing.T) {
	st, h := readingStage(t)
	h.deaf["b"] = true
	st.timeRead(1)
	h.deaf["b"] = false
	st.run(time.Second)
	st.timeRead(1)
	st.run(10 * time.Millisecond)
	h.deaf["c"] = true
	if took := st.timeRead(1); took > 5*time.Millisecond {
		t.Errorf("with the other follower paused, a read took %v", took)
	}
}

func TestNobodyIsAskedAgainWhileBothFollowersAreLate(t *testing.T) {
	hashes := []uint64{100, 200, 300, 400, 500, 600}
	st, h := readingStage(t, hashes...)
	h.deaf["b"], h.deaf["c"] = true, true
	reads := []*ticket{st.send("a", get(1))}
	st.run(20 * time.Millisecond)
	clear(h.to)
	for _, hash := range hashes {
		reads = append(reads, st.send("a", get(hash)))
	}
	if st.run(50 * time.Millisecond); h.to["b"]+h.to["c"] != len(hashes) {
		t.Errorf("%d reads took these heartbeats: %v", len(hashes), h.to)
	}
	st.run(time.Second)
	for _, read := range reads {
		if read.reply != nil {
			t.Fatalf("got %v with no follower's word", read.reply)
		}
	}
	h.deaf["c"] = false
	st.run(time.Second)
	for _, read := range reads {
		if read.reply.GetStatus() != wire.Reply_DONE {
			t.Errorf("got %v once a follower was back", read.reply)
		}
	}
}
