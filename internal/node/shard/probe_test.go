package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// A router calls an item of a batch unprocessed on the strength of an answer with no body.
func TestAProbeTellsWhetherARequestIDIsOnRecord(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	leader, write := st.leader(1), st.increment(1)
	probe := &wire.Request{Table: testTable, Hash: 1, Kind: wire.Request_PROBE, Key: write.Key, RequestId: write.RequestId}
	if r := st.ask(leader, probe); r.GetStatus() != wire.Reply_DONE || len(r.Body) > 0 {
		t.Errorf("before the write: %v", r)
	}

	st.send(leader, write)
	st.runUntil(time.Second, func() bool {
		queues := st.holder(leader, 1).lead.writes.sorted()
		return len(queues) > 0 && len(queues[0].unapplied) > 0
	})
	if r := st.ask(leader, probe); r.GetStatus() != wire.Reply_REFUSED {
		t.Errorf("while the write has yet to be committed: %v", r)
	}

	st.do(write)
	if r := st.do(probe); len(r.Body) == 0 {
		t.Errorf("after the write: %v", r)
	}
	st.wantCount(1, 2)
}

// Its successor's records are unknown to it, so its word would have a written item called unprocessed.
func TestADeposedLeaderDoesNotSayThatARequestIDHasNoRecord(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	// The others give a up for dead, and a hears nothing, as when it is paused.
	st.cut[pair("a", "b")], st.cut[pair("a", "c")] = true, true
	st.actors["b"].learn("a")
	st.actors["c"].learn("a")
	write := st.increment(1)
	st.do(write, "a")
	probe := &wire.Request{Table: testTable, Hash: 1, Kind: wire.Request_PROBE, Key: write.Key, RequestId: write.RequestId}
	if r := st.ask("a", probe); r.GetStatus() == wire.Reply_DONE && len(r.Body) == 0 {
		t.Fatal("the old leader said that a write which was acknowledged has no record")
	}
}

func barFor(write *wire.Request) *wire.Request {
	return &wire.Request{
		Table: testTable, Hash: write.Hash, Kind: wire.Request_PROBE, Key: write.Key, RequestId: write.RequestId,
		SignedMs: write.SignedMs, Bar: wire.Refusal_HOT_KEY,
	}
}

func TestABarOutlivesItsLeaderAndADeposedOneSetsNone(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	late := st.increment(1)
	late.SignedMs = 1000
	if r := st.do(barFor(late)); len(r.Body) > 0 {
		t.Fatalf("before the write: %v", r)
	}
	st.cut[pair("a", "b")], st.cut[pair("a", "c")] = true, true
	st.actors["b"].learn("a")
	st.actors["c"].learn("a")
	written := st.increment(1)
	successor := st.do(written, "a")
	if r := st.ask("a", barFor(written)); r.GetStatus() == wire.Reply_DONE && len(r.Body) == 0 {
		t.Error("the old leader barred a write that was acknowledged")
	}
	if r := st.do(barFor(written), "a"); len(r.Body) == 0 {
		t.Errorf("after %v, the new leader barred it too", successor)
	}
	if st.ask("b", late).GetRefusal() != wire.Refusal_HOT_KEY && st.ask("c", late).GetRefusal() != wire.Refusal_HOT_KEY {
		t.Error("the new leader didn't refuse the late attempt")
	}
	late = late.CloneVT()
	late.SignedMs += 1000
	st.do(late, "a")
}

func TestALeaderHasOnlySoManyBarsUnderWay(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	leader := st.leader(1)
	for range maxBars {
		st.send(leader, barFor(st.increment(1)))
	}
	if r := st.ask(leader, barFor(st.increment(1))); r.GetRefusal() != wire.Refusal_BUSY {
		t.Errorf("one more got %v", r)
	}
	st.runUntil(time.Second, func() bool { return false })
	st.do(barFor(st.increment(1)))
}

// A batch whose bar is refused is unknown, which a table that is merely over its budget must not cause.
func TestALeaderThatKeepsUpRefusesNoBar(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	leader, began := st.leader(1), st.now
	for batch := range 2 * maxBars / 24 {
		var bars []*ticket
		for range 24 {
			bars = append(bars, st.send(leader, barFor(st.increment(1))))
		}
		for _, bar := range bars {
			if st.runUntil(time.Second, func() bool { return bar.reply != nil }); bar.reply.GetStatus() != wire.Reply_DONE {
				t.Fatalf("batch %d, after %v, got %v", batch, st.now-began, bar.reply)
			}
		}
	}
}

func TestALeaderWhoseDisksAreFullLogsOnlySoManyBarsASecond(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.tell(Conditions{Disk: wire.Fullness_FULL}, st.names...)
	st.run(time.Second)
	leader := st.leader(1)
	for i := range maxRationedBars {
		if r := st.ask(leader, barFor(st.increment(1))); r.GetStatus() != wire.Reply_DONE {
			t.Fatalf("bar %d got %v", i, r)
		}
	}
	if r := st.ask(leader, barFor(st.increment(1))); r.GetRefusal() != wire.Refusal_BUSY {
		t.Errorf("one more got %v", r)
	}
	st.run(time.Second)
	st.do(barFor(st.increment(1)))
}

// A client that goes on naming a deleted table has its other items barred at every call, and pays for none.
func TestALeaderLogsOnlySoManyUnpaidBarsASecond(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	for i := range maxRationedBars + 1 {
		bar := barFor(st.increment(1))
		bar.BarUnpaid = true
		if r := st.ask(st.leader(1), bar); (r.GetStatus() == wire.Reply_DONE) != (i < maxRationedBars) {
			t.Fatalf("bar %d got %v", i, r)
		}
	}
	if r := st.ask(st.leader(1), barFor(st.increment(1))); r.GetStatus() != wire.Reply_DONE {
		t.Errorf("the bar of a batch that has paid got %v", r)
	}
}

// A router that is told of a record tells its client that the token is used up.
func TestARecordThatALeaderCannotSpareTheWorkForIsRefused(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	record := barFor(st.increment(1))
	record.BarResult = []byte{8, byte(wire.WriteResult_BLAMELESS)}
	leader := st.leader(1)
	st.holder(leader, 1).lead.bars.underWay = maxBars / 2
	if r := st.ask(leader, record); r.GetRefusal() != wire.Refusal_BUSY {
		t.Errorf("got %v", r)
	}
}
