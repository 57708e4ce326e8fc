package routing

import (
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// A stepStory is a transaction on an item in each of two tables, whose steps the test answers. The second item is the anchor.
type stepStory struct {
	*bench
	t      *testing.T
	answer *wire.Reply
}

func beginStepStory(t *testing.T) *stepStory {
	s := &stepStory{bench: newBench(0), t: t}
	requests := []*wire.Request{{Kind: wire.Request_WRITE}, {Kind: wire.Request_WRITE}}
	s.Transactions.Run(s.time, []*Table{s.table(1), s.table(2)}, requests, 1, s.time+4*time.Second, nil, func(r *wire.Reply) { s.answer = r })
	return s
}

// reply answers the step that is under way in a role.
func (s *stepStory) reply(role wire.Step_Role, reply *wire.Reply) {
	s.t.Helper()
	s.run(5*ms, func() {})
	stream := s.nodes["a"].stream
	for id, c := range stream.tries {
		if c.req.Step.Is(role) {
			reply = reply.CloneVT()
			reply.Id = id
			s.Receive(s.time, stream, &wire.ReplyBatch{Replies: []*wire.Reply{reply}})
			return
		}
	}
	s.t.Fatalf("no %v is under way, and the answer is %v", role, s.answer)
}

// handOver answers as a leader does that steps down with the step in its log.
func (s *stepStory) handOver(role wire.Step_Role) {
	s.t.Helper()
	next := route(1, keyspace.All, 1, "a", "b", "c")
	next.Term++
	s.reply(role, &wire.Reply{Status: wire.Reply_UNKNOWN, Routes: []*wire.Route{next}})
}

func stepEnded(status wire.StepResult_Status) *wire.Reply {
	body, _ := (&wire.StepResult{Status: status, Parts: []*wire.TransactionResult_Part{{}}}).MarshalVT()
	return &wire.Reply{Status: wire.Reply_DONE, Body: body}
}

// A planned handover is no fault. A lost PREPARE can leave only a lock, which comes to nothing unless its attempt is decided.
func TestAHandoverDuringAPrepareLeavesNoTransactionUnknown(t *testing.T) {
	s := beginStepStory(t)
	s.handOver(wire.Step_PREPARE)
	s.reply(wire.Step_PREPARE, stepEnded(wire.StepResult_OK))
	s.reply(wire.Step_DECIDE, hotKey)
	if s.answer.GetRefusal() != wire.Refusal_HOT_KEY {
		t.Errorf("its one decision was refused, and the answer is %v", s.answer)
	}
}

func TestATransactionWhoseDecisionIsLostIsNeverRefused(t *testing.T) {
	s := beginStepStory(t)
	s.reply(wire.Step_PREPARE, stepEnded(wire.StepResult_OK))
	s.handOver(wire.Step_DECIDE)
	s.reply(wire.Step_DECIDE, hotKey)
	s.run(4*time.Second, func() {})
	if s.answer.GetStatus() != wire.Reply_UNKNOWN {
		t.Errorf("the answer is %v", s.answer)
	}
}

func TestALostDecisionOfAVoidAttemptLeavesNoTransactionUnknown(t *testing.T) {
	s := beginStepStory(t)
	s.reply(wire.Step_PREPARE, stepEnded(wire.StepResult_OK))
	s.handOver(wire.Step_DECIDE)
	s.reply(wire.Step_DECIDE, stepEnded(wire.StepResult_VOID))
	s.reply(wire.Step_PREPARE, hotKey)
	if s.answer.GetRefusal() != wire.Refusal_HOT_KEY {
		t.Errorf("one attempt was void and the next refused, and the answer is %v", s.answer)
	}
}
