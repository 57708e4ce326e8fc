package partition

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// denyMany logs so many denials of one key's writes, a thousand in each millisecond.
func (t *table) denyMany(hash uint64, n int) { t.denyAttempts(hash, n, 2) }

func (t *table) denyAttempts(hash uint64, n int, count byte) {
	for ; n > 0; n -= 1000 {
		var list DenialList
		for i := range 1000 {
			var name [nameBytes]byte
			binary.BigEndian.PutUint64(name[:], uint64(n+i))
			list.Add(hash, name, wire.NewAttempt(t.now().Unix(), count), 0)
		}
		t.logDenials(hash, &list)
	}
}

func (t *table) logDenials(hash uint64, list *DenialList) {
	t.elapsed += time.Millisecond
	cmd := list.Command(true)
	cmd.ClockMs = t.clockMs()
	t.at(hash).state.Applied++
	t.at(hash).apply(cmd)
}

func TestAStormOfDenialsTakesBoundedRoomAndCostsOnlyItsKey(t *testing.T) {
	tb := newTable()
	tb.denyMany(hashOf(key), 10*DenialsKept)
	const keysOfAThousand = 1 + 1000 // their block, and since they are retries, one for each
	if kept := 1000 * tb.stored(store.Requests) / keysOfAThousand; kept < DenialsKept || kept > 2*(DenialsKept+1000) {
		t.Errorf("%d denials are kept", kept)
	}
	aged := func(w write, ms uint32) wire.Refusal {
		req := w.signed(tb.now()).request()
		req.CheckDenials, req.PredatesMemory, req.WaitedMs = true, true, ms
		return tb.serve(req).Refusal
	}
	expect(t, aged(increment(key).as("its denial may have been dropped"), 500), wire.Refusal_BUSY)
	expect(t, aged(increment(key).as("its denial would be on record"), 20), wire.Refusal_NOT_REFUSED)
	expect(t, aged(increment(keyOf(77, 1)).as("a bystander's"), 500), wire.Refusal_NOT_REFUSED)

	tb.wait(time.Hour)
	expect(t, tb.stored(store.Requests), 0)
}

// D52, a limit. The held attempt is new to its router, as behind a proxy that has kept it.
func TestADenialStopsAHeldAttemptUntilItIsDropped(t *testing.T) {
	for later, want := range map[int]wire.Refusal{DenialsKept: wire.Refusal_BUSY, 3 * DenialsKept: wire.Refusal_NOT_REFUSED} {
		tb := newTable()
		held := increment(key).as("held").signed(tb.now()).request()
		held.Attempt, held.CheckDenials = 1, true
		var list DenialList
		list.Add(held.Hash, requestOf(held).name, wire.NewAttempt(tb.now().Unix(), 2), 0)
		tb.logDenials(held.Hash, &list)
		tb.denyMany(held.Hash, later)
		expect(t, tb.serve(held).Refusal, want)
	}
}

func TestAMergeDoesNotHastenTheEndOfEitherSidesDenials(t *testing.T) {
	const almost = DenialsKept - 2000
	for _, c := range []struct{ before, after, neighbours int }{
		{before: DenialsKept - 1000, after: 2000, neighbours: 2*DenialsKept - 2000}, // the same volume is open, and the neighbour's is nearly full
		{before: DenialsKept - 1000, after: 2000, neighbours: almost},
		{neighbours: 2*DenialsKept - 2000},
	} {
		for _, neighbour := range []uint64{0, math.MaxUint64} {
			tb := newTable()
			tb.parts[0].state.Level = uint32(level.WholeDenials)
			tb.split(max(hashOf(key), neighbour))
			held := increment(key).as("held").signed(tb.now()).request()
			held.Attempt, held.CheckDenials = 1, true
			tb.denyAttempts(neighbour, c.neighbours, 1)
			tb.denyAttempts(held.Hash, c.before, 1)
			var list DenialList
			for range 1000 { // which fills the volume
				list.Add(held.Hash, requestOf(held).name, wire.NewAttempt(tb.now().Unix(), 2), 0)
			}
			tb.logDenials(held.Hash, &list)
			tb.denyAttempts(held.Hash, c.after, 1)
			tb.merge(0)
			tb.denyAttempts(neighbour, almost-c.after, 1)
			expect(t, tb.serve(held).Refusal, wire.Refusal_BUSY)
			tb.denyAttempts(neighbour, 2*DenialsKept+2000, 1)
			expect(t, tb.serve(held).Refusal, wire.Refusal_NOT_REFUSED)
		}
	}
}

// D1131.
func TestTheNextTableOfANameRefusesAThrottledWrite(t *testing.T) {
	const limit = 100
	for name, c := range map[string]struct {
		stored bool
		others int
		ahead  time.Duration
		try    wire.SDKTry
	}{
		"alone":                           {},
		"with a try":                      {stored: true, try: wire.NewSDKTry([]byte("call"), 2)},
		"among too many":                  {stored: true, others: 1000},
		"among too many, and none stored": {others: 1000},
		"of a fast clock":                 {stored: true, ahead: 10 * time.Minute},
		"of a fast clock, among too many": {stored: true, others: 1000, ahead: 10 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			tb := newTable()
			if c.stored {
				tb.do(increment(key).as("stored").signed(tb.now()))
			}
			throttledAt := tb.now().Add(c.ahead)
			held := increment(key).as("held").signed(throttledAt.Add(time.Second).Truncate(time.Second)).request() // its SDK then set its clock back
			var list DenialList
			list.Add(held.Hash, requestOf(held).name, wire.NewAttempt(throttledAt.Unix(), 2), c.try)
			tb.logDenials(held.Hash, &list)
			tb.denyMany(held.Hash, c.others)

			p, all := tb.at(held.Hash), new(wire.RecentWrites)
			latecopy.Gather(all, ListWrites(p.state).Read(p.disk, limit, unlimited), limit)
			earlier := latecopy.AfterDeletion(nil, all, tb.now().UnixMilli(), limit)
			expect(t, latecopy.BarsCopy(earlier, held), true)
			expect(t, latecopy.BarsCopy(earlier, increment(key).as("new").signed(tb.now()).request()), c.others > 0)
			expect(t, latecopy.BarsCopy(earlier, increment(key).as("later").signed(tb.now().Add(3*time.Second)).request()), false)
		})
	}
}
