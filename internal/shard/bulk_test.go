package shard

import (
	"testing"
	"time"

	"heatsink/internal/wire"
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
	if left := st.actors["a"].shard.bulk.units; left != 0 {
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
