package controller

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// routers report once a second. One that stands aside has no load, and so no lateness.
type routers struct {
	*world
	late   []time.Duration // under load; one that is negative doesn't report
	aside  map[int]bool
	cutOff int // so many, from the first on, reach no node
}

func newRouters(t *testing.T, count int, late time.Duration) *routers {
	r := &routers{world: newWorld(t, 3), aside: map[int]bool{}}
	for range count {
		r.late = append(r.late, late)
	}
	r.report(2)
	return r
}

// report returns the most that stood aside at once.
func (r *routers) report(seconds int) (most int) {
	for range seconds {
		r.run(time.Second)
		for i, late := range r.late {
			report := &wire.MemberReport{Member: &wire.Process{Address: fmt.Sprint("router-", i)}, LatenessNs: int64(late), CutOff: i < r.cutOff}
			if r.aside[i] {
				report.LatenessNs, report.Member.Waiting = 0, "standing aside"
			}
			if delete(r.aside, i); late >= 0 && r.ReportMember(r.clock, report) {
				r.aside[i] = true
			}
			most = max(most, len(r.aside))
		}
	}
	return most
}

func TestARouterThatIsFarLaterThanTheOthersStandsAsideForAWhile(t *testing.T) {
	r := newRouters(t, 10, 10*time.Millisecond)
	for range 5 { // pauses
		r.late[3] = time.Second
		most := r.report(stragglerReports - 1)
		if r.late[3] = 0; most+r.report(1) > 0 {
			t.Fatal("it stood aside for a moment's lateness")
		}
	}
	r.late[3] = 100 * time.Millisecond
	if r.report(stragglerReports); !r.aside[3] || len(r.aside) > 1 {
		t.Fatalf("these stand aside: %v", r.aside)
	}
	r.late[3] = 0
	if r.report(int(asideFor/time.Second) - 1); !r.aside[3] {
		t.Fatal("it came back early")
	}
	if r.report(1); len(r.aside) > 0 {
		t.Fatal("it never came back")
	}
}

func TestMostRoutersAlwaysServe(t *testing.T) {
	for _, c := range []struct{ routers, late, want int }{{1, 1, 0}, {4, 1, 0}, {5, 2, 1}, {20, 9, 4}, {20, 12, 0}, {20, 20, 0}} {
		r := newRouters(t, c.routers, 0)
		for i := range c.late {
			r.late[i] = time.Second
		}
		if most := r.report(70); most != c.want {
			t.Errorf("with %d late of %d, up to %d stood aside", c.late, c.routers, most)
		}
	}
}

func TestARouterStopsStandingAsideWhenOthersHaveGone(t *testing.T) {
	r := newRouters(t, 5, 0)
	r.late[0] = time.Second
	if r.report(stragglerReports); !r.aside[0] {
		t.Fatal("it doesn't stand aside")
	}
	r.late[4] = -1
	if r.report(int(silence/time.Second) + 1); r.aside[0] {
		t.Error("it stands aside though only three serve")
	}
}

func TestARouterThatStaysLateIsTriedLessAndLessOften(t *testing.T) {
	r := newRouters(t, 10, 0)
	standsAsideFor := func(want time.Duration) {
		t.Helper()
		r.report(stragglerReports)
		var away time.Duration
		for ; r.aside[3] && away <= want; away += time.Second {
			r.report(1)
		}
		if away != want {
			t.Fatalf("it stood aside for %v, and not %v", away, want)
		}
	}
	r.late[3] = time.Second
	for _, times := range []time.Duration{1, 2, 4, 8, 16, 16} {
		standsAsideFor(times * asideFor)
	}
	r.late[3] = 0
	r.report(int(longestAside / time.Second))
	r.late[3] = time.Second
	standsAsideFor(asideFor)
}

func TestARouterThatReachesNoNodeStandsAsideUnlessAllAreLikeIt(t *testing.T) {
	r := newRouters(t, 3, 0)
	want := func(when string, aside, waiting int) {
		t.Helper()
		r.report(stragglerReports + 1)
		shown := 0
		for _, p := range r.DescribeCluster(r.clock).Processes {
			if p.State() == "waiting" {
				shown++
			}
		}
		if len(r.aside) != aside || shown != waiting {
			t.Fatalf("%s: these stand aside: %v, and %d are shown as waiting", when, r.aside, shown)
		}
	}
	r.cutOff = 1
	want("one is cut off", 1, 1)
	r.cutOff = 2
	want("two are", 2, 2)
	r.cutOff = 3
	want("all are", 0, 3)
	r.cutOff = 2
	want("one is back", 2, 2)
	r.late[2] = -1
	r.report(int(silence / time.Second))
	want("that one has died", 0, 2)
	r.cutOff, r.late[2] = 0, 0
	want("all are back", 0, 0)

	for _, h := range r.hosts {
		h.down = true
	}
	r.report(int(silence/time.Second) + 1)
	r.cutOff = 2 // the third has yet to notice
	want("every node is down", 0, 0)
}
