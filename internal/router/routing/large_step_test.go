package routing

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// beginInOnePartition is a stepStory whose two items would share a step.
func beginInOnePartition(t *testing.T, kind wire.Request_Kind) *stepStory {
	s := &stepStory{bench: newBench(0), t: t}
	table, requests := s.table(1), []*wire.Request{{Kind: kind, Hash: 1}, {Kind: kind, Hash: 2}}
	s.Transactions.Run(s.time, []*Table{table, table}, requests, 1, s.time+4*time.Second, nil, func(r *wire.Reply) { s.answer = r })
	return s
}

func TestItemsThatFitNoLogEntryTogetherArePreparedOneByOne(t *testing.T) {
	s := beginInOnePartition(t, wire.Request_WRITE)
	s.reply(wire.Step_DECIDE, stepEnded(wire.StepResult_TOO_LARGE))
	s.reply(wire.Step_PREPARE, stepEnded(wire.StepResult_OK))
	s.reply(wire.Step_DECIDE, stepEnded(wire.StepResult_OK))
	if s.answer.GetStatus() != wire.Reply_DONE {
		t.Errorf("the answer is %v", s.answer)
	}
}

func TestItemsThatFitNoReplyTogetherAreReadOneByOne(t *testing.T) {
	s := beginInOnePartition(t, wire.Request_GET)
	for range 2 {
		s.reply(wire.Step_READ, &wire.Reply{Status: wire.Reply_DONE, Body: make([]byte, wire.MaxStepBytes/2+1)})
	}
	for range 2 {
		s.reply(wire.Step_STAMP, &wire.Reply{Status: wire.Reply_DONE, Stamp: []byte("changed")})
	}
	s.reply(wire.Step_PREPARE, stepEnded(wire.StepResult_OK))
	s.reply(wire.Step_REVIEW, stepEnded(wire.StepResult_OK))
	if s.answer.GetStatus() != wire.Reply_DONE {
		t.Errorf("the answer is %v", s.answer)
	}
}
