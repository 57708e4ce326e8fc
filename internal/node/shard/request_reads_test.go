package shard

import (
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// D1008. The page is 200 units, and the ceiling takes 125 at once. Routers of release 0.5 would pay no instalments.
func TestAPartitionGivesItsPartOfAPageInOneRead(t *testing.T) {
	const items = 200
	scan, _ := (&wire.RangeRead{LastHash: 10}).MarshalVT()
	for _, at := range []level.Level{level.WholeReads - 1, level.WholeReads} {
		st := newStageAt(t, level.NewGate(at), "a", "b", "c")
		for range items {
			st.do(st.putOwn(4000))
		}
		st.shareReads(false, 60_000)
		for _, req := range []*wire.Request{topOf(0), {Table: testTable, Kind: wire.Request_SCAN, Body: scan, Units: 1}} {
			st.run(time.Second)
			reply, result := st.ask("a", req), new(wire.ReadResult)
			must(result.UnmarshalVT(reply.Body))
			if whole := len(result.Items) == items && result.Stop == wire.ReadResult_END; whole != (at == level.WholeReads) || whole != (result.OwedUnits > 0) {
				t.Errorf("at level %d a %v got %d items, and owes %d", at, req.Kind, len(result.Items), result.OwedUnits)
			}
			if reply.Units > 125 || reply.Units+result.OwedUnits != item.ReadUnits(int(result.Bytes)) || !result.Unpaid {
				t.Errorf("at level %d a %v of %d bytes paid %d and owes %d", at, req.Kind, result.Bytes, reply.Units, result.OwedUnits)
			}
		}
	}
}

func TestInstalmentsKeepToTheCeiling(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.shareReads(true, 60_000)
	const owed, ceiling = 2000, 500
	began := st.now
	for left := uint32(owed); left > 0; {
		reply := st.ask("a", &wire.Request{Table: testTable, Hash: 1, Kind: wire.Request_QUERY, Units: left, PageStep: wire.PageStep_INSTALMENT, TimeoutMs: 4000})
		if reply.GetStatus() != wire.Reply_DONE || reply.Units == 0 || reply.Units > min(left, ceiling/4) {
			t.Fatalf("with %d units left, an instalment got %v", left, reply)
		}
		left -= reply.Units
	}
	if took := (st.now - began).Seconds(); took < owed/ceiling-0.5 || took > owed/ceiling+0.5 {
		t.Errorf("%d units took %.1f s", owed, took)
	}
}
