package shard

import (
	"testing"
	"time"

	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
)

// Its followers take a refused connection for a crash, and don't wait for its lease to end.
func TestALeaderBehindAFirewallDoesNotDenyItsSuccessorsWrite(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	for _, name := range []string{"b", "c"} { // a is not told
		st.cut[pair("a", name)] = true
		follower := st.actors[name]
		gone := follower.shard.host.Peer("a")
		gone.Alive, gone.Epoch, gone.LeaseEnds = false, gone.Epoch+1, st.now+replica.LeaseTerm
		follower.do(func() { follower.shard.PeerChanged(st.now, gone) })
	}
	leaseEnds, write := st.now+replica.LeaseTerm, st.increment(1)
	if st.do(write, "a"); st.now >= leaseEnds {
		t.Fatal("the story needs the write to be stored while the old lease lasts")
	}
	inquiry := &wire.Request{Table: write.Table, Hash: write.Hash, Kind: wire.Request_INQUIRY, Body: wire.AppendInquired(nil, write)}
	if findings := st.ask("a", inquiry).GetBody(); len(findings) == 1 && findings[0] == wire.Unseen {
		t.Error("a says that the write has not taken effect, so its retry would be throttled")
	}
}

func TestAStormOfInquiriesTakesFewMessages(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	before := st.sent
	asked := st.flood(time.Second, 2, func() *wire.Request {
		return &wire.Request{Table: testTable, Hash: 1, Kind: wire.Request_INQUIRY, Body: wire.AppendInquired(nil, st.increment(1))}
	})
	st.run(denialGap + time.Millisecond)
	for i, k := range asked {
		if findings := k.reply.GetBody(); len(findings) != 1 || findings[0] != wire.Unseen {
			t.Fatalf("inquiry %d got %v", i, k.reply)
		}
	}
	const messagesPerEntry = 4
	if sent := st.sent - before; sent > messagesPerEntry*(len(asked)/fullEntry+2) {
		t.Errorf("%d inquiries took %d messages", len(asked), sent)
	}
}

func TestOnlyAFullEntryOfDenialsLeavesBeforeItsGap(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.wantFinding("a", st.increment(1), wire.Unseen) // the gap begins
	var waiting []*ticket
	for i := range fullEntry {
		waiting = append(waiting, st.send("a", &wire.Request{Table: testTable, Hash: 1, Kind: wire.Request_INQUIRY, Body: wire.AppendInquired(nil, st.increment(1))}))
		st.run(denialGap / (2 * fullEntry))
		if answered := waiting[0].reply != nil; answered != (i == fullEntry-1) {
			t.Fatalf("with %d denials waiting, the first has the reply %v", i+1, waiting[0].reply)
		}
	}
}

func TestHurriedInquiriesAreAnsweredSoonAndStillShareEntries(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	before, mostWaiting := st.sent, 0
	var waiting []*ticket
	for range time.Second / time.Millisecond {
		inquiry := &wire.Request{Table: testTable, Hash: 1, Kind: wire.Request_INQUIRY, Hurried: true, Body: wire.AppendInquired(nil, st.increment(1))}
		waiting = append(waiting, st.send("a", inquiry))
		for st.run(time.Millisecond); len(waiting) > 0 && waiting[0].reply != nil; waiting = waiting[1:] {
			if findings := waiting[0].reply.Body; len(findings) != 1 || findings[0] != wire.Unseen {
				t.Fatalf("an inquiry got %v", waiting[0].reply)
			}
		}
		mostWaiting = max(mostWaiting, len(waiting))
	}
	longest, sent := time.Duration(mostWaiting)*time.Millisecond, st.sent-before
	if longest > hurriedGap+time.Millisecond || sent > 5*int(time.Second/hurriedGap) {
		t.Errorf("they waited up to %v, and took %d messages", longest, sent)
	}
}
