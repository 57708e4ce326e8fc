package partition

import (
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/rpc/wire"
)

// bar asks for a bar up to the write's date, and reports whether there now is one.
func (t *table) bar(w write) bool {
	req := w.request()
	req.Kind, req.Body, req.Bar = wire.Request_PROBE, nil, wire.Refusal_HOT_KEY
	return len(t.serve(req).Body) == 0
}

func TestABarStopsEarlierAttemptsAndNoOthers(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 12 * time.Minute} { // after which records go to the other volume
		tb := newTable()
		late := increment(key).as("a").signed(tb.now())
		expect(t, tb.bar(late), true)
		expect(t, tb.bar(late.signed(tb.now().Add(-time.Minute))), true) // which must not lower it
		tb.wait(pause)
		tb.split(hashOf(key))
		expect(t, tb.serve(late.request()).Refusal, wire.Refusal_HOT_KEY)
		expect(t, tb.do(late.as("b")), counted(1))
		expect(t, tb.do(late.signed(tb.now())), counted(2))
		expect(t, tb.do(late), counted(2)+" again")
		expect(t, tb.bar(late), false)
	}
}

func TestABarLeavesItsDateBehind(t *testing.T) {
	tb := newTable()
	late := increment(key).as("a").signed(tb.now())
	expect(t, tb.bar(late), true)
	tb.wait(2 * time.Hour)
	expect(t, tb.do(late), string(errStale))
	expect(t, tb.bar(late), false)
}

// barWithDigest is bar as a batch asks for it, and describes the answer.
func (t *table) barWithDigest(w write) string {
	req := w.request()
	req.Kind, req.Body, req.Bar, req.Digest = wire.Request_PROBE, nil, wire.Refusal_HOT_KEY, wire.WriteDigest(req.Body)
	return describe(t.serve(req))
}

func TestABarSaysWrittenOnlyOfTheSameWriteThatSucceeded(t *testing.T) {
	tb := newTable()
	says := func(w write, status wire.WriteResult_Status) {
		t.Helper()
		expect(t, strings.Fields(tb.barWithDigest(w.signed(tb.now())))[0], status.String())
	}
	done, failed := put(key, number("n", 1)).as("a"), remove(key).when(expr.NotExists, "n").as("b")
	tb.do(done)
	tb.do(failed)
	says(done, wire.WriteResult_WRITTEN)
	says(put(key, number("n", 2)).as("a"), wire.WriteResult_MISMATCH)
	says(failed, wire.WriteResult_CONDITION_FAILED)
	for range 2 { // nor is a bar's own record taken for a result
		says(done.as("c"), wire.WriteResult_OK)
	}
	expect(t, tb.serve(done.as("c").signed(tb.now()).request()).Refusal, wire.Refusal_HOT_KEY)
}

// Its client has been told that the item was written, as after a replay.
func TestACopyOfALateRetryNeverAppliesThoughOnlyItsBarArrived(t *testing.T) {
	tb := newTable()
	first := remove(key).as("a").signed(tb.now())
	tb.do(first)
	tb.wait(20 * time.Minute)
	retry := first.signed(tb.now())
	expect(t, tb.barWithDigest(retry), tb.barWithDigest(first))
	for range 120 {
		tb.wait(time.Minute)
	}
	expect(t, tb.do(retry), string(errStale))
}

// barDigest bars the write's digest, as a transaction does whose token is taken.
func (t *table) barDigest(w write) *wire.Reply {
	req := w.request()
	req.Kind, req.Body, req.Bar, req.BarDigest, req.Digest = wire.Request_PROBE, nil, wire.Refusal_BUSY, true, wire.WriteDigest(req.Body)
	return &wire.Reply{Body: t.serve(req).Body}
}

func TestABarredDigestIsAMismatchAndSparesTheTokensOwner(t *testing.T) {
	for _, others := range []int{1, maxMismatched - 1, maxMismatched} {
		tb := newTable()
		owner, other := increment(key).as("a"), func(i int) write { return put(key, number("n", int64(i))).as("a").signed(tb.now()) }
		mismatched := func(w write) bool { return strings.HasPrefix(tb.do(w), "MISMATCH") }
		for i := range others {
			expect(t, len(tb.barDigest(other(i)).Body), 0)
		}
		tb.wait(12 * time.Minute) // after which records go to the other volume
		tb.bar(owner.signed(tb.now()))
		tb.wait(time.Second)
		tb.split(hashOf(key))
		for i := range others {
			expect(t, mismatched(other(i)), true)
			expect(t, tb.barDigest(other(i)).TokenIsTaken(), true)
		}
		expect(t, mismatched(owner.signed(tb.now())), others == maxMismatched)
		expect(t, mismatched(other(0)), true)
	}
}
