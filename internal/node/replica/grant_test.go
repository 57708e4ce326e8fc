package replica

import (
	"testing"
	"time"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/rpc/wire"
)

func TestWhatASuccessorMustLeaveToTheLastLeader(t *testing.T) {
	const accepted, ms = time.Minute, time.Millisecond
	for _, c := range []struct {
		name       string
		end        func(g *grant, now time.Duration)
		after      time.Duration
		left, kept time.Duration
	}{
		{"it fell silent", (*grant).abandon, time.Hour, 0, 0},
		{"it refused a connection", func(g *grant, now time.Duration) { g.abandon(now + 100*ms) }, time.Hour, 110 * ms, 0},
		{"it resigned", (*grant).release, time.Hour, 0, 0},
		{"it resigned while it may have been ahead", (*grant).release, 427500 * time.Microsecond, 110 * ms, 0},
		{"it resigned at once", (*grant).release, 0, LeaseTerm, 0},
		{"it seemed to die at once", (*grant).abandon, 0, LeaseTerm, minTenure},
		{"nothing is known", func(*grant, time.Duration) {}, time.Hour, LeaseTerm, 0},
		{"the replica restarted", func(g *grant, now time.Duration) { *g = forgottenGrant(now) }, time.Hour, LeaseTerm, LeaseTerm},
	} {
		var g grant
		g.renew(accepted, 1, &wire.RaftMessage{Term: 5, Round: 2})
		now := accepted + c.after
		g.renew(now, 1, &wire.RaftMessage{Term: 5, Round: 3})
		if c.end(&g, now); g.left(now).Round(ms) != c.left || max(g.keptUntil()-now, 0) != c.kept {
			t.Errorf("%s: %v is left, and nobody is elected for %v", c.name, g.left(now), max(g.keptUntil()-now, 0))
		}
	}
}

func TestALeaderOfTheShortestTenureEndsWhereItsSuccessorBegins(t *testing.T) {
	next := minTenure + LeaseTerm // both the end of its lease, and its successor's first moment
	if got := (budget.Takeover{First: LeaseTerm}).Moment(next); got > next {
		t.Errorf("it mints up to %v, and its successor from %v", got, next)
	}
}

// The promise is 110% in any ten seconds.
func TestSavingsAndAnOverlapFitTheBound(t *testing.T) {
	overlap := budget.Takeover{First: LeaseTerm}.Moment(LeaseTerm) - LeaseTerm
	if sum := budget.Life + overlap; sum > 950*time.Millisecond {
		t.Errorf("a table can get %v ahead of its budget", sum)
	}
}

// The leader's head start was measured by its own clock, so all of it is in doubt, however little seems to be left.
func TestASuccessorAllowsForASlowClockToTheEndOfTheHeadStart(t *testing.T) {
	const accepted = time.Minute
	slow := budget.Takeover{At: accepted, First: accepted + LeaseTerm*11/10} // by the follower's clock
	for tenure := minTenure; tenure < 2*LeaseTerm; tenure += 10 * time.Millisecond {
		var g grant
		g.renew(accepted, 1, &wire.RaftMessage{Term: 5})
		now := accepted + tenure
		if g.release(now); now+g.left(now) < slow.Moment(now) {
			t.Fatalf("after a tenure of %v, %v is minted twice", tenure, slow.Moment(now)-now-g.left(now))
		}
	}
}

// Raft deposes a leader at once, but it steps down only when the turn ends.
func TestADeposedLeaderKeepsItsGrantToItsSuccessor(t *testing.T) {
	const now, successor = time.Minute, 2
	var g grant
	g.renew(now, successor, &wire.RaftMessage{Term: 5, Round: firstRound})
	if g.resign(now); g.leader != successor || g.left(now) != LeaseTerm || g.keptUntil() <= now {
		t.Errorf("it is free to elect another, who would leave the successor %v", g.left(now))
	}
}
