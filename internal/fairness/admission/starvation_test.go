package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/rpc/wire"
)

// behindABacklog has a new leader's cold keys alone ask for more than its ceiling of 100, while
// each busy key asks 20 times a second. It counts each one's requests served from 0.75 s to 2 s.
func behindABacklog(busyKeys uint64, past string) (served map[uint64]int) {
	n := newLone(1e6, 100)
	n.Lead(n.now, whole, n.now, nil)
	if past == "steady" {
		for key := range busyKeys {
			n.knowsSteady(20, key)
		}
	}
	keys, served := map[*admission.Ticket]uint64{}, map[uint64]int{}
	for step := range 40 {
		finish := func(tk *admission.Ticket, d admission.Decision) {
			if key, busy := keys[tk]; busy && step >= 15 && d.Verdict == admission.Admitted {
				served[key]++
			}
			n.Finish(n.now, tk, 1)
		}
		for range 6 {
			finish(n.cold(1))
		}
		for key := range busyKeys {
			req := write(key, 1)
			if past == "hot" {
				req.Heat = 100
			}
			tk, d := n.offer(req)
			keys[tk] = key
			finish(tk, d)
		}
		n.pass(50 * time.Millisecond)
		for tk, d := range n.resolved {
			finish(tk, d)
		}
		clear(n.resolved)
	}
	return served
}

func TestABacklogShutsOutNoKey(t *testing.T) {
	for _, past := range []string{"unknown", "steady", "hot"} {
		served, total := behindABacklog(6, past), 0
		for _, n := range served {
			total += n
		}
		// Their part is a sixteenth of the ceiling, and can be drawn a second in advance.
		least, most := 6, 15
		if past == "steady" { // they are ordinary keys, and ask for as much as the cold ones: half of 125 is theirs
			least, most = 56, 69
		}
		if len(served) != 6 || total < least || total > most {
			t.Errorf("%s keys were served %v times", past, served)
		}
	}
}

func TestACrowdOfBusyKeysYieldsToABacklog(t *testing.T) {
	want(t, "hot keys served ahead of the backlog", len(behindABacklog(100, "hot")), 0)
}

func TestAKeyThatComesAfterAFailoverWaitsBehindOneRequestOfEachOtherKey(t *testing.T) {
	n := newLone(1e6, 100)
	n.Lead(n.now, whole, n.now, nil)
	for i := range uint64(80) { // ten keys have each sent eight in the last second
		req := write(i%10, 1)
		req.WaitedMs = uint32(1000 - 10*i)
		n.offer(req)
	}
	newcomer, _ := n.cold(1)
	for range 15 {
		n.pass(10 * time.Millisecond)
		for tk := range n.resolved {
			n.Finish(n.now, tk, 1)
		}
	}
	if d, resolved := n.resolved[newcomer]; !resolved || d.Verdict != admission.Admitted {
		t.Errorf("it is not among the first %d", len(n.resolved))
	}
}

// Eight steady keys go on asking for nearly all of the ceiling, so their backlog takes seconds to drain.
func TestAKeyThatKeepsAskingANewLeaderDoesNotWaitOutTheBacklog(t *testing.T) {
	n := newLone(1e6, 120)
	n.Lead(n.now, whole, n.now, nil)
	n.knowsSteady(14, 10, 20, 30, 40, 50, 60, 70, 80)
	for i := range uint64(90) {
		req := write(10*(1+i%8), 1)
		req.WaitedMs = uint32(1000 - 10*i)
		n.offer(req)
	}
	retry := write(1, 1) // it makes the next write a second visit
	retry.WaitedMs = 1000
	n.offer(retry)
	var asked []*admission.Ticket
	for step := range uint64(40) {
		n.offer(write(10*(1+step%8), 1))
		if step%10 == 4 {
			tk, _ := n.offer(write(1, 1))
			asked = append(asked, tk)
		}
		n.pass(10 * time.Millisecond)
		for tk := range n.resolved {
			n.Finish(n.now, tk, 1)
		}
	}
	if d, resolved := n.resolved[asked[0]]; !resolved || d.Verdict != admission.Admitted {
		t.Errorf("its first write is not among the first %d", len(n.resolved))
	}
}

// outcomes offers each millisecond's requests, finishes what is admitted, and says what became of the counted ones.
func (n *lone) outcomes(length time.Duration, offers func(ms int) (counted, others []*wire.Request)) (served int, refused map[wire.Refusal]int, longest time.Duration) {
	refused = map[wire.Refusal]int{}
	came := map[*admission.Ticket]time.Duration{}
	for ms := range int(length / time.Millisecond) {
		counted, others := offers(ms)
		for i, req := range append(counted, others...) {
			tk, d := n.offer(req)
			if i < len(counted) {
				came[tk] = n.now
			}
			if d.Verdict != admission.Waiting {
				n.resolved[tk] = d
			}
		}
		n.pass(time.Millisecond)
		for tk, d := range n.resolved {
			n.Finish(n.now, tk, tk.Units)
			if at, counts := came[tk]; counts && d.Verdict == admission.Admitted {
				served, longest = served+1, max(longest, n.now-at)
			} else if counts {
				refused[d.Cause]++
			}
		}
		clear(n.resolved)
	}
	return served, refused, longest
}

// piledUp makes writes to keys never seen before, which have waited so long at a router.
func (n *lone) piledUp(count int, waited time.Duration) (backlog []*wire.Request) {
	for range count {
		n.fresh++
		req := write(n.fresh, 1)
		req.WaitedMs, req.Stale = uint32(waited.Milliseconds()), waited > 2*time.Second
		backlog = append(backlog, req)
	}
	return backlog
}

// A router lets its backlog go as fast as its window opens, so the queue grows for a while. The leader is not new.
func TestARoutersBacklogIsNoStandingQueue(t *testing.T) {
	n := newLone(1000, 1e6)
	served, refused, _ := n.outcomes(3*time.Second, func(ms int) (counted, others []*wire.Request) {
		if ms < 500 {
			others = n.piledUp(4, time.Second)
		}
		if ms < 1000 && ms%4 == 0 {
			counted = n.piledUp(1, 0)
		}
		return counted, others
	})
	if served != 250 {
		t.Errorf("%d of 250 fresh writes were served; refused: %v", served, refused)
	}
}

// The backlog is 6 s of the limit. Each player comes twice, which is a little evidence against it.
func TestWhatOutlastedAFailoverTakesOnlyWhatLaterRequestsLeave(t *testing.T) {
	for limit, fresh := range map[string]func() *lone{"budget": func() *lone { return newLone(100, 1e6) }, "ceiling": func() *lone { return newLone(1e6, 100) }} {
		story := func(n *lone, ms int) (players, backlog []*wire.Request) {
			if ms == 0 {
				backlog = n.piledUp(600, 3*time.Second)
			} else if ms <= 2000 && ms%50 == 0 {
				players = append(players, write(uint64(10*(ms/200*2+ms/50%2)), 1))
			}
			return players, backlog
		}
		n := fresh()
		served, refused, longest := n.outcomes(6*time.Second, func(ms int) (_, _ []*wire.Request) { return story(n, ms) })
		if served != 40 || longest > 300*time.Millisecond {
			t.Errorf("at the %s, %d of 40 players' writes were served, within %v; refused: %v", limit, served, longest, refused)
		}
		n = fresh()
		served, refused, _ = n.outcomes(6*time.Second, func(ms int) (_, _ []*wire.Request) {
			players, backlog := story(n, ms)
			return backlog, players
		})
		if served < 200 || served+refused[wire.Refusal_BUSY] != 600 {
			t.Errorf("at the %s, %d of the backlog were served; refused: %v", limit, served, refused)
		}
	}
}

func TestRetriesOfWhatALongOutageHeldUpDoNotMakeAKeyHot(t *testing.T) {
	n := newLone(1e6, 100)
	n.Lead(n.now, whole, n.now, nil) // so it has no tokens
	for range 8 {
		req := write(7, 1)
		req.WaitedMs, req.Stale, req.TimeoutMs = 3900, true, 1
		n.offer(req)
	}
	visit := func(times int) {
		for range times {
			n.pass(100 * time.Millisecond)
			n.offer(write(7, 1))
		}
	}
	n.pass(5 * time.Millisecond)
	want(t, "refused", len(n.resolved), 8)
	visit(8)
	want(t, "hot after a retry of each", n.Hot(n.now, 7), false)
	visit(9)
	want(t, "hot after nine more", n.Hot(n.now, 7), true)
}

// A backlog and then cold keys keep others waiting for the ceiling throughout, about half a second each.
func TestAPlayerWhoComesBackQuicklyDoesNotWaitOutABacklog(t *testing.T) {
	n := newLone(1e6, 100)
	served, refused, longest := n.outcomes(5*time.Second, func(ms int) (player, others []*wire.Request) {
		switch {
		case ms == 0:
			others = n.piledUp(100, time.Second)
		case ms%10 == 0:
			others = n.piledUp(1, 0)
		case ms == 105 || ms == 205 || ms == 305:
			player = append(player, write(7, 1))
		}
		return player, others
	})
	if served != 3 || longest > time.Second {
		t.Errorf("%d of 3 were served, within %v; refused: %v", served, longest, refused)
	}
}

// Large items ask for four times the ceiling, so their queue stands. Small ones come in bursts, of which some must wait.
func TestAStandingQueueOfLargeItemsCostsSmallOnesNothing(t *testing.T) {
	n := newLone(1e6, 100)
	served, refused, _ := n.outcomes(9*time.Second, func(ms int) (small, large []*wire.Request) {
		if ms%50 == 0 {
			n.fresh++
			large = append(large, write(n.fresh, 20))
		}
		if ms%1000 == 0 && ms < 8000 {
			small = n.piledUp(60, 0)
		}
		return small, large
	})
	if served != 480 {
		t.Errorf("%d of 480 were served; refused: %v", served, refused)
	}
}

// A few cold keys are the first to find no room, so none is modest. Then some keys send bursts, which makes
// two steady keys modest. Those ask for all that there is, and must not go ahead of the first for ever.
func TestThoseWhoWaitedFirstAreNotOvertakenForEverByModestRequests(t *testing.T) {
	const first, bursting, burst = 10, 4, 16
	n := newLone(30, 1e6)
	n.drain(1, 100)
	n.knowsSteady(20, 1, 2)
	served, refused, longest := n.outcomes(4*time.Second, func(ms int) (counted, others []*wire.Request) {
		switch {
		case ms == 0:
			counted = n.piledUp(first, 0)
		case ms%500 == 1:
			for i := range uint64(bursting * burst) {
				others = append(others, write(100+i%bursting, 1))
			}
		case ms%25 == 10:
			others = append(others, write(uint64(1+ms/25%2), 1))
		}
		return counted, others
	})
	if served != first || longest > 1500*time.Millisecond {
		t.Errorf("%d of %d were served, within %v, and these refused: %v", served, first, longest, refused)
	}
}
