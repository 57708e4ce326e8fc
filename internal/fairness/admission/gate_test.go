package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
)

// A lone node leads the one partition of a table, which has been idle for a minute.
type lone struct {
	*admission.Table
	gate     *admission.Gate
	now      time.Duration
	lease    time.Duration
	unleased uint64  // a partition that has none
	strain   float64 // what the node's level lacks of 1
	tries    int     // calls of NodeLevel, which each try of a request makes
	resolved map[*admission.Ticket]admission.Decision
	fresh    uint64
	hints    heat.Bulletin
	sent     []*wire.AdmissionMessage
}

var whole = &wire.Descriptor{Id: 1, Last: keyspace.All.Last}

func newLone(rate, ceiling uint64) *lone {
	n := &lone{now: time.Minute, lease: budget.Never, resolved: map[*admission.Ticket]admission.Decision{}, fresh: 1000}
	n.gate = admission.New(admission.Config{Address: "a", Boot: 1, Hints: &n.hints}, n)
	n.Table = n.gate.Table(1)
	n.Configure(0, &wire.Settings{Version: 1, ReadBudget: rate, WriteBudget: rate, Ceiling: ceiling})
	n.Lead(0, whole, 0, nil)
	return n
}

func (n *lone) MintUntil(_, partition uint64) time.Duration {
	if partition == n.unleased {
		return 0
	}
	return n.lease
}

func (n *lone) Lateness() time.Duration                            { return 0 }
func (n *lone) NodeLevel() float64                                 { n.tries++; return 1 - n.strain }
func (n *lone) Send(_ string, _ uint64, m *wire.AdmissionMessage)  { n.sent = append(n.sent, m) }
func (n *lone) Split(_, _ uint64, _ split.Plan)                    {}
func (n *lone) Resolve(tk *admission.Ticket, d admission.Decision) { n.resolved[tk] = d }

func (n *lone) pass(d time.Duration) {
	end := n.now + d
	for at, ok := n.gate.NextTick(); ok && at <= end; at, ok = n.gate.NextTick() {
		n.now = max(n.now, at)
		n.gate.Tick(n.now)
	}
	n.now = end
}

func (n *lone) offer(req *wire.Request) (*admission.Ticket, admission.Decision) {
	tk := new(admission.Ticket)
	return tk, n.Admit(n.now, tk, req)
}

func write(hash uint64, units uint32) *wire.Request {
	return &wire.Request{Hash: hash, Kind: wire.Request_WRITE, Units: units}
}

// knowsSteady has an earlier leader say that the keys have long come so many times a second.
func (n *lone) knowsSteady(rate float32, hashes ...uint64) {
	m := &wire.AdmissionMessage{Kind: wire.AdmissionMessage_BASELINES}
	for _, hash := range hashes {
		m.Baselines = append(m.Baselines, &wire.Baseline{Hash: hash, Visits: 15 * rate, Seconds: 15})
	}
	n.gate.Receive(n.now, "b", 1, m)
}

// cold writes to a key never seen before.
func (n *lone) cold(units uint32) (*admission.Ticket, admission.Decision) {
	n.fresh++
	return n.offer(write(n.fresh, units))
}

// drain serves cold writes until one has to wait, and counts them.
func (n *lone) drain(used uint32, limit int) (admitted int) {
	for ; admitted < limit; admitted++ {
		tk, d := n.cold(1)
		if d.Verdict != admission.Admitted {
			break
		}
		n.Finish(n.now, tk, used)
	}
	return admitted
}

// flood serves one key until it is refused.
func (n *lone) flood(hash uint64) admission.Decision {
	for {
		tk, d := n.offer(write(hash, 1))
		switch d.Verdict {
		case admission.Refused:
			return d
		case admission.Admitted:
			n.Finish(n.now, tk, 1)
		}
	}
}

func want[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestIdlenessSavesUpLessThanASecond(t *testing.T) {
	if n := newLone(100, 10000).drain(1, 1000); n < 75 || n > 80 {
		t.Errorf("%d admitted at once on a budget of 100", n)
	}
	want(t, "admitted at once under a ceiling of 100", newLone(10000, 100).drain(1, 1000), 50)
}

func TestRefusalsNameTheirCause(t *testing.T) {
	for _, c := range []struct {
		rate, ceiling uint64
		cause         wire.Refusal
	}{{100, 10000, wire.Refusal_TABLE_BUDGET}, {10000, 100, wire.Refusal_PARTITION_CEILING}} {
		n := newLone(c.rate, c.ceiling)
		want(t, "a hot key", n.flood(7).Cause, wire.Refusal_HOT_KEY)
		if served := n.drain(1, 1000); served < 12 {
			t.Errorf("the hot key left room for only %d cold requests", served)
		}
		var last *admission.Ticket
		for range 1000 {
			last, _ = n.cold(1)
		}
		n.pass(time.Millisecond)
		for range 3000 { // whatever is admitted finishes
			for tk, d := range n.resolved {
				if d.Verdict == admission.Admitted {
					n.Finish(n.now, tk, 1)
					delete(n.resolved, tk)
				}
			}
			n.pass(time.Millisecond)
		}
		want(t, "the last of too many cold keys", n.resolved[last].Cause, c.cause)
	}
}

func TestAReplayCostsTheCeilingButNotTheBudget(t *testing.T) {
	want(t, "replays on a budget of 10, under a ceiling of 1,000", newLone(10, 1000).drain(0, 1000), 500)
}

func TestNothingIsMintedWithoutALease(t *testing.T) {
	n := newLone(100, 10000)
	n.lease = n.now - budget.Life
	want(t, "admitted", n.drain(1, 1000), 0)
	n.pass(time.Second)
	n.lease = budget.Never
	want(t, "admitted for the time without one", n.drain(1, 1000), 0)
}

func TestAShortLapseOfTheLeaseIsMadeUp(t *testing.T) {
	n := newLone(100, 10000)
	n.lease = n.now - budget.Life/2
	during := n.drain(1, 1000)
	n.lease = budget.Never
	n.pass(time.Millisecond)
	if after := n.drain(1, 1000); during > 40 || during+after < 70 || during+after > 81 {
		t.Errorf("%d were admitted during the lapse, and %d after it", during, after)
	}
}

func TestASuccessorLeavesItsPredecessorsLeaseUnminted(t *testing.T) {
	for after, tokens := range map[time.Duration]int{30 * time.Millisecond: 10, 450 * time.Millisecond: 150, 750 * time.Millisecond: 450} {
		n := newLone(1000, 100000)
		n.Lead(n.now, whole, n.now+300*time.Millisecond, nil)
		n.pass(after)
		if got := n.drain(1, 1000); got < tokens-1 || got > tokens {
			t.Errorf("it had %d tokens after %v, want %d", got, after, tokens)
		}
	}
}

func TestASuccessorStartsEmptyAndKeepsItsPredecessorsPledge(t *testing.T) {
	n := newLone(100, 10000)
	n.Lead(n.now, whole, n.now, &wire.Pledge{Writes: 0.75})
	tk, d := n.cold(1)
	want(t, "at first", d.Verdict, admission.Waiting)
	n.pass(100 * time.Millisecond)
	want(t, "resolved", len(n.resolved), 1)
	want(t, "then", n.resolved[tk], admission.Decision{})
	n.Finish(n.now, tk, 1)
	n.pass(time.Second)
	if got := n.drain(1, 1000); got < 15 || got > 20 {
		t.Errorf("it had %d tokens, want a quarter of 80", got)
	}
	n.pass(12 * time.Second)
	if got := n.drain(1, 1000); got < 75 {
		t.Errorf("it had %d tokens once the pledge was kept", got)
	}
}

func TestATruePriceIsPaidAndRemembered(t *testing.T) {
	n := newLone(100, 10000)
	tk, _ := n.offer(write(7, 1))
	want(t, "repriced", n.Reprice(n.now, tk, 30).Verdict, admission.Admitted)
	n.Finish(n.now, tk, 30)

	tk, _ = n.offer(write(7, 1))
	want(t, "paid up front the next time", tk.Units, 30)
	n.Finish(n.now, tk, 2) // the item has shrunk
	if left := n.drain(1, 1000); left < 80-32-5 || left > 80-32 {
		t.Errorf("%d tokens are left of 80, after spending 32", left)
	}
}

func TestAStallCannotStoreUpABurst(t *testing.T) {
	n := newLone(1000, 10000)
	admitted := 0
	for range 1000 { // nothing finishes
		if _, d := n.cold(1); d.Verdict == admission.Admitted {
			admitted++
		}
		n.pass(time.Millisecond)
	}
	want(t, "in flight", admitted+len(n.resolved), 200)
}

func TestAHotKeyHasBoundedWorkInFlight(t *testing.T) {
	n := newLone(10000, 500)
	admitted := 0
	for range 1000 {
		if _, d := n.offer(write(7, 1)); d.Verdict == admission.Admitted {
			admitted++
		}
		n.pass(time.Millisecond)
	}
	if admitted < 50 || admitted > 100 { // at most a fifth of a second of the ceiling
		t.Errorf("%d in flight", admitted)
	}
	_, d := n.cold(1)
	want(t, "its neighbour", d.Verdict, admission.Admitted)
}

func TestScansYield(t *testing.T) {
	n := newLone(10000, 100)
	n.flood(7)
	tk, d := n.offer(&wire.Request{Kind: wire.Request_SCAN, Units: 1})
	want(t, "while a key is being refused", d.Verdict, admission.Waiting)
	n.pass(time.Second)
	d, resolved := n.resolved[tk]
	want(t, "admitted afterwards", resolved && d.Verdict == admission.Admitted, true)
}

func TestWaitingRequestsFollowASplitAndLeaveWithTheLeadership(t *testing.T) {
	n := newLone(10000, 2)
	n.drain(1, 1000)
	low, _ := n.offer(write(1, 1))
	high, _ := n.offer(write(1<<63, 1))
	n.Reshape(n.now, &wire.Descriptor{Id: 1, Last: 1<<63 - 1}, &wire.Descriptor{Id: 2, First: 1 << 63, Last: keyspace.All.Last})
	n.Resign(n.now, 1)
	n.pass(time.Second)
	want(t, "resolved", len(n.resolved), 3)
	want(t, "in the piece that is gone", n.resolved[low].Verdict, admission.NotLed)
	want(t, "in the other", n.resolved[high].Verdict, admission.Admitted)
}

func TestANewLeaderTakesTheRoutersWord(t *testing.T) {
	n := newLone(1000, 1000)
	n.Lead(n.now, whole, n.now, nil)
	n.pass(50 * time.Millisecond)
	req := write(7, 1)
	req.Heat = 500
	hot, _ := n.offer(req)
	cold, _ := n.cold(1)
	want(t, "the hot key's first request is hot", hot.Hot, true)
	want(t, "a cold key's is", cold.Hot, false)
	want(t, "the top key", n.TopKeys(1)[0].Hash, 7)
}

func TestABacklogIsServedOldestFirstAndIsNoFlood(t *testing.T) {
	n := newLone(1e6, 500)
	n.Lead(n.now, whole, n.now, nil)
	for range 4 { // one key's, over the three seconds of an outage
		req := write(7, 1)
		req.WaitedMs = 2000
		for range 100 {
			n.cold(1)
		}
		tk, _ := n.offer(req)
		n.pass(40 * time.Millisecond)
		d, decided := n.resolved[tk]
		want(t, "an old request went ahead of the fresh ones", decided && d.Verdict == admission.Admitted, true)
		want(t, "it is hot", tk.Hot, false)
		for tk := range n.resolved {
			n.Finish(n.now, tk, 1)
		}
	}
}

func TestANewLeaderServesAHotKeyBelowTheCeilingAtOnce(t *testing.T) {
	n := newLone(1e6, 500)
	n.Lead(n.now, whole, n.now, nil)
	for i := range 1000 {
		n.pass(3 * time.Millisecond)
		req := write(7, 1)
		req.Heat = 1600
		tk, d := n.offer(req)
		if d.Verdict != admission.Admitted {
			t.Fatalf("request %d: %+v", i, d)
		}
		n.Finish(n.now, tk, 1)
	}
}

func BenchmarkAdmit(b *testing.B) {
	for name, keys := range map[string]uint64{"cold": 1 << 40, "hot": 300} {
		b.Run(name, func(b *testing.B) {
			n, req := newLone(1e9, 1e9), write(0, 1)
			var tk admission.Ticket
			for i := uint64(0); b.Loop(); i++ {
				n.now += 10 * time.Microsecond
				req.Hash = i % keys * 0x9e3779b97f4a7c15
				n.Admit(n.now, &tk, req)
				n.Finish(n.now, &tk, 1)
				n.gate.Tick(n.now)
			}
		})
	}
}

// Each partition's work in flight is small, but a node may lead many, and a stall holds them all.
func TestAStallOfManyPartitionsIsMadeUpFor(t *testing.T) {
	const rate, partitions = 1000, 16
	n := newLone(rate, 10000)
	var pieces []*wire.Descriptor
	for i, r := range keyspace.All.Divide(partitions) {
		pieces = append(pieces, &wire.Descriptor{Id: uint64(i + 1), First: r.First, Last: r.Last})
	}
	n.Reshape(n.now, pieces...)
	var flying []*admission.Ticket
	// step offers twice the budget for a millisecond, and counts the requests that end.
	step := func(stalled bool) (done int) {
		for range 2 {
			n.fresh += 0x9e3779b97f4a7c15
			if tk, d := n.offer(write(n.fresh, 1)); d.Verdict == admission.Admitted {
				flying = append(flying, tk)
			}
		}
		n.pass(time.Millisecond)
		for tk, d := range n.resolved {
			if d.Verdict == admission.Admitted {
				flying = append(flying, tk)
			}
		}
		if clear(n.resolved); stalled {
			return 0
		}
		for _, tk := range flying {
			n.Finish(n.now, tk, 1)
		}
		done, flying = len(flying), nil
		return done
	}
	for range 2000 {
		step(true)
	}
	done := 0
	for range 10_000 {
		done += step(false)
	}
	if done > 11*rate || done < 10*rate {
		t.Errorf("%d writes were done in the 10 s after a stall, on a budget of %d", done, rate)
	}
}

func TestSmallRequestsDoNotOvertakeAnOlderOneOfSeveralUnits(t *testing.T) {
	for limit, n := range map[string]*lone{"budget": newLone(100, 1e6), "ceiling": newLone(1e6, 100)} {
		n.Lead(n.now, whole, n.now, nil)
		req := write(7, 3)
		req.WaitedMs = 1000
		tk, _ := n.offer(req)
		for range 10 {
			n.cold(1)
		}
		n.pass(35 * time.Millisecond)
		_, served := n.resolved[tk]
		want(t, "the first three tokens of the "+limit+" went to it", served, true)
	}
}

func TestOnlyAFloodGivesUpOnAStall(t *testing.T) {
	for requests, impatient := range map[int]bool{8: false, 100: true} {
		n := newLone(100_000, 1_000_000)
		for range requests {
			n.offer(write(7, 1))
			n.pass(800 * time.Millisecond / time.Duration(requests))
		}
		for _, d := n.cold(100); d.Verdict == admission.Admitted; { // nothing finishes
			_, d = n.cold(100)
		}
		last, d := n.offer(write(7, 1))
		want(t, "at first", d.Verdict, admission.Waiting)
		want(t, "hot", last.Hot, true)
		n.pass(50 * time.Millisecond)
		want(t, "refused", n.resolved[last].Verdict == admission.Refused, impatient)
	}
}

func TestANarrowPartitionThatWasQuietCanHaveWorkInFlight(t *testing.T) {
	n := newLone(10_000, 500)
	n.Reshape(n.now, &wire.Descriptor{Id: 1, Last: 1 << 20}, &wire.Descriptor{Id: 2, First: 1<<20 + 1, Last: keyspace.All.Last})
	for range 20 {
		_, d := n.cold(1)
		want(t, "with nothing finished", d.Verdict, admission.Admitted)
	}
}

func TestAFullQueueTurnsOutASuspectFirst(t *testing.T) {
	n := newLone(10, 1e6)
	n.Lead(n.now, whole, n.now, nil)
	large, _ := n.cold(100)
	waiting := 0
	for _, d := n.cold(1); d.Verdict == admission.Waiting && waiting < 100_000; _, d = n.cold(1) {
		waiting++
	}
	n.pass(0)
	want(t, "ordinary requests that may wait", waiting, 4096)
	want(t, "the large one", n.resolved[large].Verdict, admission.Refused)
}

// steadyKey returns a leader with one follower, which has served one key 4 times a second for so long.
func steadyKey(d time.Duration) *lone {
	n := newLone(1000, 1000)
	n.Reshape(n.now, &wire.Descriptor{Id: whole.Id, Last: whole.Last, Members: []*wire.Member{{Address: "a"}, {Address: "b"}}})
	for end := n.now + d; n.now < end; n.pass(250 * time.Millisecond) {
		tk, _ := n.offer(write(7, 1))
		n.Finish(n.now, tk, 1)
	}
	return n
}

func TestASuccessorKnowsASteadyKeyThoughItsLeaderGaveNoNotice(t *testing.T) {
	old := steadyKey(10 * time.Second)
	want(t, "hints to routers", len(old.hints.Since(old.now, new(uint64))), 0)
	for _, told := range []bool{true, false} {
		n := newLone(1000, 100)
		n.Resign(n.now, whole.Id)
		if told {
			n.gate.Receive(n.now, "b", 1, old.sent[len(old.sent)-1])
		}
		n.pass(4 * time.Second) // since it last told, and until it was given up
		n.Lead(n.now, whole, n.now, nil)
		refused := false
		for step := range 1000 { // a surge holds the partition at its ceiling from the start
			hashes := []uint64{8, 8}
			if step%25 == 0 {
				hashes = append(hashes, 7)
			}
			for _, hash := range hashes {
				tk, d := n.offer(write(hash, 1))
				n.Finish(n.now, tk, 1)
				refused = refused || hash == 7 && (tk.Hot || n.Hot(n.now, 7) || d.Verdict == admission.Refused)
			}
			n.pass(10 * time.Millisecond)
			for tk := range n.resolved {
				n.Finish(n.now, tk, 1)
			}
			clear(n.resolved)
		}
		want(t, "taken for a hot key", refused, !told)
	}
}

func TestALeaderThatLeavesPassesOnItsBaselines(t *testing.T) {
	n := steadyKey(10 * time.Second)
	n.sent = nil
	n.Resign(n.now, whole.Id)
	if len(n.sent) != 1 || len(n.sent[0].Baselines) != 1 {
		t.Fatalf("it sent %v", n.sent)
	}
	if b := n.sent[0].Baselines[0]; b.Visits < 3*b.Seconds || b.Visits > 5*b.Seconds {
		t.Errorf("of a key that sends 4 a second, its follower hears %v", b)
	}
}

func TestAFollowerForgetsTheBaselinesThatItIsNoLongerTold(t *testing.T) {
	n := newLone(1000, 100)
	n.Resign(n.now, whole.Id)
	n.knowsSteady(4, 7)
	n.pass(15 * time.Second)
	_, ticks := n.gate.NextTick()
	want(t, "it still ticks", ticks, false)
}

func TestAnItemThatALimitCouldNeverHoldIsToldTheLeastThatWould(t *testing.T) {
	for _, c := range []struct {
		rate, ceiling uint64
		cause         wire.Refusal
		least         uint32
	}{{39, 500, wire.Refusal_TABLE_BUDGET, 40}, {1000, 275, wire.Refusal_PARTITION_CEILING, 276}} {
		n := newLone(c.rate, c.ceiling)
		_, known := n.cold(400)
		tk, _ := n.cold(1) // a delete, say
		for _, d := range []admission.Decision{known, n.Reprice(n.now, tk, 400)} {
			want(t, "the refusal", d, admission.Decision{Verdict: admission.Refused, Cause: c.cause, RetryAfter: time.Second, Least: c.least})
		}
	}
}

// A leader that wakes from a pause takes seconds to find that a partition has no majority. The one beside it has a slice of 30 a second, and is asked for 20.
func TestAPartitionWithoutALeaseDoesNotStarveItsNeighbour(t *testing.T) {
	n := newLone(1500, 500)
	narrow := &wire.Descriptor{Id: 2, Last: keyspace.All.Last / 50}
	n.Lead(n.now, &wire.Descriptor{Id: whole.Id, First: narrow.Last + 1, Last: whole.Last}, 0, nil)
	n.Lead(n.now, narrow, 0, nil)
	n.unleased = whole.Id
	late := 0
	for range 80 {
		for range 10 {
			n.fresh++
			n.offer(&wire.Request{Hash: narrow.Last + n.fresh})
		}
		n.fresh++
		tk, d := n.offer(&wire.Request{Hash: n.fresh})
		if d.Verdict != admission.Waiting {
			n.resolved[tk] = d
		}
		n.pass(50 * time.Millisecond)
		if d, ended := n.resolved[tk]; !ended || d.Verdict != admission.Admitted {
			late++
		}
		for tk := range n.resolved {
			n.Finish(n.now, tk, 1)
		}
	}
	if late > 4 {
		t.Errorf("%d of the neighbour's 80 requests were not admitted within 50 ms", late)
	}
}
