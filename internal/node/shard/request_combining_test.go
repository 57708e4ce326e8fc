package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

const crowdCeiling = 500

func combining(t *testing.T, adjust ...func(*wire.Settings)) *stage {
	st := newStage(t, "a", "b", "c")
	settings := st.holder("a", 1).replica.State().Settings.CloneVT()
	settings.Version++
	settings.CombineWrites, settings.Ceiling, settings.WriteBudget = true, crowdCeiling, 60_000
	for _, f := range adjust {
		f(settings)
	}
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	st.run(4 * time.Second)
	return st
}

func (st *stage) writeWith(change func(*wire.Write)) *wire.Request {
	req, write := st.increment(1), new(wire.Write)
	must(write.UnmarshalVT(req.Body))
	change(write)
	req.Body, _ = write.MarshalVT()
	return req
}

// takeSeat returns a write that takes the next of so many numbers.
func (st *stage) takeSeat(seats int) *wire.Request {
	return st.writeWith(func(w *wire.Write) {
		n := expr.Attr("n")
		w.Condition = expr.New(expr.Or, expr.New(expr.NotExists, n), expr.New(expr.Lt, n, expr.Const(item.Int(int64(seats))))).Compile()
		w.Returns = wire.Write_UPDATED_NEW
	})
}

func asPut(w *wire.Write, bytes int) {
	w.Kind, w.Update, w.Item = wire.Write_PUT, nil, item.Item(w.Item).With(item.Attribute{Name: "x", Value: item.String(strings.Repeat("x", bytes))})
}

// putOwn returns a write of a new item under the same key.
func (st *stage) putOwn(bytes int) *wire.Request {
	req := st.writeWith(func(w *wire.Write) { asPut(w, bytes) })
	req.Key, req.Units = item.NewKey(item.String("k"), item.String(fmt.Sprint(st.ids))), item.WriteUnits(bytes)
	return req
}

// seat is zero if the write got none.
func (k *ticket) seat() int64 {
	var result wire.WriteResult
	must(result.UnmarshalVT(k.reply.GetBody()))
	n, _ := item.Item(result.Item).Get("n").Whole()
	return n
}

// flood sends so many requests in each millisecond.
func (st *stage) flood(d time.Duration, each int, request func() *wire.Request) (sent flow) {
	for range d / time.Millisecond {
		for range each {
			sent = append(sent, st.send("a", request()))
		}
		st.run(time.Millisecond)
	}
	return sent
}

func TestEachOfACrowdGetsItsOwnSeatFromTheFirstRequest(t *testing.T) {
	t.Parallel()
	const seats = 15_000
	st := combining(t)
	var requests []*wire.Request
	writes := st.flood(2*time.Second, 10, func() *wire.Request {
		requests = append(requests, st.takeSeat(seats))
		return requests[len(requests)-1]
	})
	st.run(time.Second)
	for i, k := range writes {
		if want := int64(i + 1); k.reply.Status != wire.Reply_DONE || want <= seats && k.seat() != want || want > seats && k.seat() != 0 {
			t.Fatalf("write %d got seat %d: %v", want, k.seat(), k.reply)
		}
	}
	if stats := st.actors["a"].shard.Stats(); stats.Combined.Entries > 2*crowdCeiling || stats.InFlight != 0 || len(st.holder("a", 1).lead.writes.byPlace) > 0 {
		t.Errorf("counted %+v", stats.RequestStats)
	}

	st.kill("a")
	for i := 0; i < len(requests); i += 97 {
		if again := st.do(requests[i]); string(again.Body) != string(writes[i].reply.Body) {
			t.Fatalf("write %d got %v, and its retry %v", i+1, writes[i].reply, again)
		}
	}
	st.wantCount(1, seats)
}

func TestTheCeilingBoundsWhatACrowdLogs(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{20, 900, 30_000} {
		const seconds = 2
		st := combining(t, func(s *wire.Settings) { s.WriteBudget = 1e6 })
		logged := 0
		st.drop = func(from, to string, m *wire.PeerMessage) bool {
			if from == "a" && to == "b" {
				logged += m.SizeVT()
			}
			return false
		}
		writes := st.flood(seconds*time.Second, 10, func() *wire.Request { return st.putOwn(bytes) })
		st.run(100 * time.Millisecond)
		const framing = 1.05 // messages have headers that entries lack
		if units := float64(logged) / item.WriteUnitBytes; units > framing*(seconds+0.5)*crowdCeiling || units < 0.8*seconds*crowdCeiling {
			t.Errorf("%d writes of %d bytes logged %.0f KiB in %d s", writes.served(), bytes, units, seconds)
		}
		if items := st.holder("a", 1).replica.State().Items; items != int64(writes.served()) {
			t.Errorf("%d writes of %d bytes were served, and %d stored", writes.served(), bytes, items)
		}
	}
}

func TestCombinedWritesKeepToTheBudget(t *testing.T) {
	t.Parallel()
	st := combining(t, func(s *wire.Settings) { s.WriteBudget = 1000 })
	writes := st.flood(10*time.Second, 3, func() *wire.Request { return st.increment(1) })
	st.run(time.Second)
	if n := writes.served(); n < 9_500 || n > 11_000 {
		t.Errorf("served %d", n)
	}
	st.wantCount(1, int64(writes.served()))
}

func TestAKeyThatIsNotHotNeverWaitsForACrowd(t *testing.T) {
	st := combining(t)
	for range 10 { // a player's burst
		st.flood(10*time.Millisecond, 5, func() *wire.Request { return st.increment(1) })
		began := st.now
		if reply := st.ask("a", st.increment(2)); reply.GetStatus() != wire.Reply_DONE || st.now-began > 20*time.Microsecond {
			t.Fatalf("%v took %v", reply, st.now-began)
		}
	}
}

func TestAnAnnouncedKeysWritesAreCombined(t *testing.T) {
	t.Parallel()
	st := combining(t, func(s *wire.Settings) {
		s.CombineWrites, s.Preparation = false, &wire.Preparation{Hashes: []uint64{1}, UntilMs: 1e6}
	})
	writes := st.flood(time.Second, 5, func() *wire.Request { return st.increment(1) })
	st.run(time.Second)
	if writes.served() != len(writes) {
		t.Errorf("%d of %d were served", writes.served(), len(writes))
	}
}

func TestAnInquiryFindsACombinedWriteWhereverItIs(t *testing.T) {
	st := combining(t)
	st.flood(20*time.Millisecond, 5, func() *wire.Request { return st.increment(1) })
	st.run(50 * time.Millisecond)
	st.actors["b"].stuck, st.actors["c"].stuck = true, true
	st.send("a", st.increment(1))
	st.run(time.Microsecond)
	writes := []*wire.Request{st.increment(1), st.increment(1), st.putOwn(10)}
	var sent flow
	for _, write := range writes {
		sent = append(sent, st.send("a", write))
	}
	wantSeen := func(leader string, ofAnother wire.Finding) {
		t.Helper()
		for _, write := range writes {
			st.wantFinding(leader, write, wire.Seen)
		}
		st.wantFinding(leader, st.increment(1), ofAnother)
	}
	before := st.actors["a"].shard.Stats().Combined
	wantSeen("a", wire.Unrecorded) // in their crowd
	st.run(10 * time.Millisecond)
	if after := st.actors["a"].shard.Stats().Combined; after != (CombinedStats{before.Entries + 1, before.Writes + 3}) || sent.served() > 0 {
		t.Fatalf("the story needs them to be in one entry: %+v, and then %+v", before, after)
	}
	wantSeen("a", wire.Unrecorded)

	st.kill("a")
	st.actors["b"].unstick()
	st.actors["c"].unstick()
	st.wantCount(1, 103, "a")
	wantSeen(st.leader(1), wire.Unseen)
}

func TestACrowdsEntryStaysSmallUnderAnyCeiling(t *testing.T) {
	t.Parallel()
	st := combining(t, func(s *wire.Settings) { s.Ceiling, s.WriteBudget = 1e7, 1e6 })
	largest := 0
	st.actors["a"].holdsJob = func(j *Job) bool { _, is := j.task.(*writeJob); return is }
	writes := st.flood(time.Millisecond, 500, func() *wire.Request {
		req := st.writeWith(func(w *wire.Write) { asPut(w, 12_000); w.Returns = wire.Write_ALL_OLD })
		req.Units, req.Heat = 12, 1
		return req
	})
	for a := st.actors["a"]; len(a.jobs) > 0; st.run(100 * time.Microsecond) {
		j := a.jobs[0]
		a.jobs = a.jobs[1:]
		a.runJob(j)
		largest = max(largest, j.task.(*writeJob).entry.SizeVT())
		a.do(func() { a.shard.JobDone(st.now, j) })
	}
	if writes.served() != len(writes) || largest < maxEntryBytes/2 || largest > 2*maxEntryBytes {
		t.Errorf("%d were served, in entries of up to %d bytes", writes.served(), largest)
	}
}

// A new leader's ceiling starts empty, so the crowd's first write waits for a token, and no entry has shown what the rest will cost.
func TestANewLeaderLetsTheCrowdIn(t *testing.T) {
	t.Parallel()
	st := combining(t)
	st.order(1, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors["b"].self.Store}})
	st.runUntil(time.Second, func() bool { return st.leader(1) == "b" && st.holder("b", 1).lead.open() })
	var writes flow
	for i := range 2500 {
		req := st.increment(1)
		req.Heat = 1000
		if writes = append(writes, st.send("b", req)); i >= 100 { // so many were held for it
			st.run(200 * time.Microsecond)
		}
	}
	if st.run(time.Second); writes.served() != len(writes) {
		t.Errorf("%d of %d were served", writes.served(), len(writes))
	}
}
