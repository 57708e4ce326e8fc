package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func inquiryAbout(write *wire.Request) *wire.Request {
	inquiry := &wire.Request{Table: write.Table, Hash: write.Hash, Kind: wire.Request_INQUIRY, Body: wire.AppendInquired(nil, write)}
	inquiry.Attempts, inquiry.SdkTries = []uint64{uint64(wire.AttemptOf(write))}, []uint32{write.SdkTry}
	return inquiry
}

func (st *stage) wantFinding(name string, write *wire.Request, want wire.Finding) {
	st.t.Helper()
	if reply := st.ask(name, inquiryAbout(write)); len(reply.Body) != 1 || reply.Body[0] != want {
		st.t.Fatalf("%s answered %v, want finding %d", name, reply, want)
	}
}

func TestAnInquiryFindsAWriteFromItsAdmissionOnAndAcrossAFailover(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	write, other := st.increment(1), st.increment(1)
	st.wantFinding("a", write, wire.Unseen)
	st.wantFinding("b", write, wire.NotLed)

	st.drop = func(_, to string, _ *wire.PeerMessage) bool { return to == "a" }
	st.send("a", write)
	st.run(10 * time.Millisecond)
	st.wantFinding("a", write, wire.Seen)

	st.drop = nil
	st.kill("a")
	st.wantCount(1, 2, "a")
	st.wantFinding(st.leader(1), write, wire.Seen)
	st.wantFinding(st.leader(1), other, wire.Unseen)
}

// A result that is given again takes no tokens, so it needs a bound of its own. That is not one of the table's limits.
func TestFreeReplaysAreBounded(t *testing.T) {
	const ceiling = maxRecalls / 8 // so that it is the ceiling that bounds them
	st := newStage(t, "a", "b", "c")
	settings := st.holder("a", 1).replica.State().Settings.CloneVT()
	settings.Version, settings.Ceiling = 2, ceiling
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	write := st.increment(1)
	st.do(write)
	write.Retry = true
	var tickets []*ticket
	for range 3 * ceiling {
		tickets = append(tickets, st.send("a", write))
	}
	st.run(100 * time.Millisecond)
	replayed := 0
	for _, k := range tickets {
		if k.reply.GetStatus() == wire.Reply_DONE {
			replayed++
		} else if k.reply.GetRefusal() != wire.Refusal_BUSY {
			t.Fatalf("got %v", k.reply)
		}
	}
	if replayed == 0 || replayed > ceiling*11/10 {
		t.Errorf("%d were replayed, at a ceiling of %d", replayed, ceiling)
	}
	st.wantCount(1, 1)
}

// D51: its client has timed out, or lost its router, and a retry must not be throttled while this attempt can still be admitted.
func TestAnInquiryFindsAWriteThatWaitsForTokens(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.shareReads(false, 200) // and a write budget of as much
	var writes []*wire.Request
	var tickets flow
	for hash := range uint64(300) {
		writes = append(writes, st.increment(100+hash))
		tickets = append(tickets, st.send("a", writes[hash]))
	}
	st.run(50 * time.Millisecond)
	last := len(writes) - 1
	if tickets[last].reply != nil {
		t.Fatalf("the last of the burst didn't wait: %v", tickets[last].reply)
	}
	st.wantFinding("a", writes[last], wire.Seen)
	st.wantFinding("a", st.increment(writes[last].Hash), wire.Unseen)
	st.run(3 * time.Second)
	st.wantCount(writes[last].Hash, 1)
	if left := len(st.actors["a"].shard.server.unanswered); left != 0 {
		t.Errorf("%d keys' writes are still listed", left)
	}
}

// The client gave up on an attempt that its router was holding, and sent a retry through another.
func TestAnAttemptThatWasHeldUpIsNotStoredAfterItsRetryWasThrottled(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	held := st.increment(1)
	st.wantFinding("a", held, wire.Unseen)
	st.run(10 * time.Millisecond)
	held.WaitedMs = 500
	st.ask("a", held)
	st.wantCount(1, 1)
}

// D55: its router has called it unknown, and a retry may have been throttled since.
func TestAWriteThatArrivesAfterItsDeadlineIsNotLogged(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	late := st.increment(1)
	late.TimeoutMs = wire.TimedOut
	if reply := st.ask("a", late); reply.Status != wire.Reply_REFUSED {
		t.Errorf("got %v", reply)
	}
	st.wantCount(1, 1)
}

// The attempt's age gives nothing away, as when its router was paused before it read it.
func TestARouterMustLookForItsClientAgainIfARetryMayHaveBeenThrottledSince(t *testing.T) {
	const hash = 1 << 63
	for name, meanwhile := range map[string]func(*stage){
		"by this leader":     func(*stage) {},
		"before a split":     func(st *stage) { st.admin(hash, splitOp()) },
		"by the last leader": func(st *stage) { st.kill("a") },
		"and forgotten in a storm": func(st *stage) {
			for i := range uint64(2 * unseenPerGeneration) {
				st.actors["a"].shard.server.unseen.note(st.now, i, [16]byte{}, wire.Throttle{})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			held := st.increment(hash)
			held.WantedNs = int64(st.now)
			st.run(time.Millisecond)
			st.wantFinding("a", held, wire.Unseen)
			meanwhile(st)
			st.run(time.Second)
			if reply := st.ask(st.leader(hash), held); !reply.GetSendAgain() {
				t.Errorf("got %v", reply)
			}
			st.wantCount(hash, 0)

			held.WantedNs = int64(st.now)
			st.ask(st.leader(hash), held)
			st.wantCount(hash, 1)
		})
	}
}

func TestCallingAnIDUnseenStopsNeitherLaterAttemptsNorOtherWrites(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	retry, other := st.increment(1), st.increment(1)
	other.WantedNs, other.WaitedMs = int64(st.now), 2000
	st.run(time.Millisecond)
	st.wantFinding("a", retry, wire.Unseen)
	st.run(50 * time.Millisecond)
	retry.WantedNs, retry.QueuedMs = int64(st.now), 40
	st.ask("a", retry)
	st.ask("a", other)
	st.wantCount(1, 2)
}
