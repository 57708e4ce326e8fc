package shard

import (
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/node/background"
	"heatsink/internal/rpc/wire"
)

// stall sends twice as many large writes as may be logged, and then a small one, while nothing can commit.
func stall(t *testing.T) (st *stage, large []*ticket, small *ticket) {
	const units = 256
	st = newStage(t, "a", "b", "c")
	st.actors["b"].stuck, st.actors["c"].stuck = true, true
	for hash := range uint64(2 * maxBulk / units) {
		req := st.increment(hash)
		req.Units = units
		large = append(large, st.send("a", req))
	}
	small = st.send("a", st.increment(1000))
	st.run(100 * time.Millisecond)
	if logged := len(st.holder("a", 0).lead.proposed); logged != len(large)/2+1 {
		t.Fatalf("%d writes were logged; want half of the %d large ones, and the small one", logged, len(large))
	}
	return st, large, small
}

func TestLargeWritesWaitForRoomInTheLog(t *testing.T) {
	st, large, small := stall(t)
	st.actors["b"].unstick()
	st.run(time.Millisecond)
	for i, write := range append(large, small) {
		if write.reply.GetStatus() != wire.Reply_DONE {
			t.Fatalf("write %d: %v", i, write.reply)
		}
	}
	if left := st.actors["a"].shard.server.bulk.units; left != 0 {
		t.Errorf("%d units are still counted", left)
	}
}

func TestALargeWriteThatWaitsTooLongIsRefusedAndHasNoEffect(t *testing.T) {
	st, large, _ := stall(t)
	st.run(2 * bulkPatience)
	last := len(large) - 1
	if large[0].reply != nil || large[last].reply.GetRefusal() != wire.Refusal_BUSY {
		t.Fatalf("the first got %v, and the last %v", large[0].reply, large[last].reply)
	}
	st.actors["b"].unstick()
	st.wantCount(0, 1)
	st.wantCount(uint64(last), 0)
}

func TestLargeWritesThatWaitAreSentOnWhenTheLeaderFalls(t *testing.T) {
	st, large, _ := stall(t)
	st.sever("a", "b", "c")
	st.run(time.Millisecond)
	if first, last := large[0].reply, large[len(large)-1].reply; first.GetStatus() != wire.Reply_UNKNOWN || last.GetStatus() != wire.Reply_MISADDRESSED {
		t.Fatalf("the first got %v, and the last %v", first, last)
	}
}

// An update of a large item is logged once to learn its price, and then waits for that much of its ceiling.
func TestLargeWritesThatWaitForTokensHoldUpNoOtherPartition(t *testing.T) {
	const units, elsewhere = 256, 1000
	st := newStage(t, "a", "b", "c")
	st.admin(elsewhere, splitOp())
	put := func(hash uint64) *wire.Request {
		req := st.increment(hash)
		body, err := (&wire.Write{Kind: wire.Write_PUT, Item: item.Item(nil).With(
			item.Attribute{Name: "pk", Value: item.String("k")}, item.Attribute{Name: "film", Value: item.String(strings.Repeat("x", (units-1)<<10))},
		)}).MarshalVT()
		must(err)
		req.Body, req.Units = body, units
		return req
	}
	const items = 2 * maxBulk / units
	for hash := range uint64(items) {
		st.do(put(hash))
	}
	settings := st.holder("a", 1).replica.State().Settings.CloneVT()
	settings.Version, settings.Ceiling = 2, 2*units
	for _, hash := range []uint64{0, elsewhere} {
		st.admin(hash, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	}
	st.run(time.Minute)
	for hash := range uint64(items) {
		st.send("a", st.increment(hash))
	}
	st.run(10 * time.Millisecond)
	write := st.send("a", put(elsewhere))
	if st.run(10 * time.Millisecond); write.reply.GetStatus() != wire.Reply_DONE {
		t.Errorf("a write to an idle partition got %v", write.reply)
	}
}

func TestOnlyAHotKeysLargeWritesGiveWayToOrdinaryRequests(t *testing.T) {
	st, budget := newStage(t, "a", "b", "c"), background.New(nil)
	st.actors["a"].shard.server.host.cfg.Background = budget
	write := func(hash uint64, units uint32) *ticket {
		req := st.increment(hash)
		req.Units = units
		return st.send("a", req)
	}
	var served, refused int
	for i := range uint64(200) {
		for range 5 {
			budget.Served(st.now, time.Second, false)
		}
		hot, small, cold := write(1, 100), write(1, 1), write(1000+i, 16)
		st.run(10 * time.Millisecond)
		if hot.reply.GetRefusal() == wire.Refusal_HOT_KEY {
			refused++
		} else if hot.reply.GetStatus() == wire.Reply_DONE {
			served++
		}
		if small.reply.GetStatus() != wire.Reply_DONE || cold.reply.GetStatus() != wire.Reply_DONE {
			t.Fatalf("a small write got %v, and an ordinary key's %v", small.reply, cold.reply)
		}
	}
	if served < 50 || refused < 50 || served+refused != 200 {
		t.Errorf("%d were served, and %d refused at once", served, refused)
	}
	st.wantCount(1, int64(200+served))
}
