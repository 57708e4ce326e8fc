package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

// A new leader has an empty ceiling, a crowd of hot keys and a second's worth of backlog. A player's read was caught in the outage.
// It is sent again and three writes follow, all within 0.4 s. Each reaches the leader twice, as when its router has to try again.
func TestAPlayerWhoCatchesUpAfterAnOutageIsNotRefused(t *testing.T) {
	const player, crowd = 7, 30
	n := newLone(1e6, 100)
	n.Lead(n.now, whole, n.now, nil)
	for hash := range uint64(100) {
		req := write(hash, 1)
		req.WaitedMs, req.TimeoutMs = 200, 3800
		if hash == player {
			req.Kind, req.WaitedMs, req.Stale, req.TimeoutMs = wire.Request_GET, 3700, true, 300
		}
		n.offer(req)
	}
	var tickets []*admission.Ticket
	for i := range 300 {
		if i < 40 && i%5 == 0 {
			tk, d := n.offer(write(player, 1))
			tickets, n.resolved[tk] = append(tickets, tk), d
		}
		if i%10 == 0 {
			for key := range uint64(crowd) {
				req := write(500+key, 1)
				req.Heat = 10
				tk, _ := n.offer(req)
				n.Finish(n.now, tk, 1)
			}
		}
		n.pass(10 * time.Millisecond)
		for tk, d := range n.resolved {
			if d.Verdict == admission.Admitted {
				n.Finish(n.now, tk, 1)
			}
		}
	}
	for i, tk := range tickets {
		if d := n.resolved[tk]; d.Verdict != admission.Admitted {
			t.Errorf("try %d: %+v", i, d)
		}
	}
}

// Cold keys keep a queue of a second. A player's request and two retries are suspects at first, and then take their places by age.
func TestAPlayersRetriesWaitNoLongerThanOthersBehindABacklog(t *testing.T) {
	n := newLone(1e6, 100)
	served, refused, longest := n.outcomes(5*time.Second, func(ms int) (player, others []*wire.Request) {
		switch {
		case ms == 0:
			others = n.piledUp(150, time.Second)
		case ms%10 == 0:
			others = n.piledUp(1, 0)
		case ms == 105 || ms == 205 || ms == 305:
			player = append(player, write(7, 1))
		}
		return player, others
	})
	if served != 3 || longest > 1200*time.Millisecond {
		t.Errorf("%d of 3 were served, within %v; refused: %v", served, longest, refused)
	}
}

// A router holds up to heat.Flood requests of one key through a failover, and may let them go before the new leader has its lease.
func TestWhatARouterHeldIsNotRefusedForComingBeforeItsLeaderMints(t *testing.T) {
	n := newLone(10_000, 50_000)
	n.lease = 0
	n.Lead(n.now, whole, n.now, nil)
	served, refused, _ := n.outcomes(time.Second, func(ms int) (held, _ []*wire.Request) {
		switch ms {
		case 0:
			for range heat.Flood {
				req := write(7, 1)
				req.WaitedMs = 470
				held = append(held, req)
			}
		case 10:
			n.lease = budget.Never
		}
		return held, nil
	})
	if served != heat.Flood {
		t.Errorf("%d were served; refused: %v", served, refused)
	}
}

// The same backlog, in harder cases. Each table has the budget to serve all of it within a second of the lease.
func TestWhatARouterHeldIsNotRefusedAsHotByALeaderThatBeginsWithNothing(t *testing.T) {
	for name, c := range map[string]struct {
		budget, keys   uint64
		leaseMs, other int // other keys have one request each in the backlog
	}{
		"a lease that is 900 ms late": {budget: 10_000, keys: 1, leaseMs: 900},
		"a small budget":              {budget: 200, keys: 1, leaseMs: 400, other: 60},
		"a hundred such keys":         {budget: 10_000, keys: 100, leaseMs: 10},
	} {
		t.Run(name, func(t *testing.T) {
			n := newLone(c.budget, 50_000)
			n.lease = 0
			n.Lead(n.now, whole, n.now, nil)
			served, refused, _ := n.outcomes(3*time.Second, func(ms int) (held, others []*wire.Request) {
				switch ms {
				case 0:
					for i := range c.keys * heat.Flood {
						req := write(10*(i%c.keys), 1)
						req.WaitedMs = 470
						held = append(held, req)
					}
					others = n.piledUp(c.other, 470*time.Millisecond)
				case c.leaseMs:
					n.lease = budget.Never
				}
				return held, others
			})
			if refused[wire.Refusal_HOT_KEY] > 0 {
				t.Errorf("%d were served; refused: %v", served, refused)
			}
		})
	}
}
