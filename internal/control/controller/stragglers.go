package controller

import (
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// A router that is far later than the others stands aside: it fails /readyz, so that its load balancer sends the work elsewhere.
// Control decides that, since only one who sees them all can be sure to leave enough. See journal/starved-routers.md.
const (
	// It must be so late, and stragglerRatio times as late as the median router, in stragglerReports in a row. One pause is no reason.
	stragglerLateness, stragglerRatio, stragglerReports = 50 * time.Millisecond, 4, 3
	// So many routers must serve for each that stands aside, which gives them at most a quarter more to do.
	servingForEachAside = 4
	// An idle router can't tell whether it would be late under load, so after asideFor it is tried again. A trial that fails
	// costs its clients some seconds, so each doubles the time until the next, up to longestAside.
	asideFor, longestAside = 30 * time.Second, 8 * time.Minute
)

// A promptness is what is known of a router's speed. It outlasts the router's reports, and is not stored.
type promptness struct {
	lateness    time.Duration
	lateReports int // in a row
	asideUntil  time.Duration
	asideFor    time.Duration // the last time
}

// standsAside judges a router that has just reported its lateness.
func (ps *processSet) standsAside(now time.Duration, p *process) bool {
	s := &p.promptness
	aside := now < s.asideUntil
	if !aside && (s.lateness < stragglerLateness || p.Waiting != "") {
		s.lateReports = 0
		return false
	}
	serving, othersAside := ps.routersBesides(now, p)
	switch {
	case len(serving) < servingForEachAside*(othersAside+1): // which also brings it back early if others have gone
		*s = promptness{lateness: s.lateness}
	case aside:
	case s.lateness < stragglerRatio*serving[len(serving)/2]:
		s.lateReports = 0
	default:
		if s.lateReports++; s.lateReports >= stragglerReports {
			if now > s.asideUntil+s.asideFor { // it has since served for as long as it was away
				s.asideFor = 0
			}
			s.asideFor = min(max(asideFor, 2*s.asideFor), longestAside)
			s.lateReports, s.asideUntil = 0, now+s.asideFor
			ps.history.note(wire.Event_MEMBER, "", "router %s is much later than the others, and stands aside for %v", p.Address, s.asideFor)
		}
	}
	return now < s.asideUntil
}

// routersBesides returns the lateness of each other router that serves, in order, and how many stand aside.
func (ps *processSet) routersBesides(now time.Duration, one *process) (serving []time.Duration, aside int) {
	for _, p := range ps.byAddress {
		switch {
		case p == one || p.Role != wire.Process_ROUTER || !p.up(now):
		case now < p.promptness.asideUntil:
			aside++
		case p.Waiting == "" && !p.reach.none:
			serving = append(serving, p.promptness.lateness)
		}
	}
	slices.Sort(serving)
	return serving, aside
}

// A reach is what is known of a router's way to the nodes.
type reach struct {
	none    bool // by its latest report
	reports int  // in a row that said so while control heard a node
}

func (r *reach) hear(none, nodesAreUp bool) {
	if r.none, r.reports = none, r.reports+1; !none || !nodesAreUp {
		r.reports = 0
	}
}

// atFault waits for a few reports. By then the other routers have noticed too, if the fault is common to all.
func (r reach) atFault() bool { return r.reports >= stragglerReports }

// leavesToOthers judges a router that reaches no node. It serves nothing, so any number may stand aside, if one is left that does.
func (ps *processSet) leavesToOthers(now time.Duration, p *process) bool {
	if !p.reach.atFault() {
		return false
	}
	if p.reach.reports == stragglerReports {
		ps.history.note(wire.Event_MEMBER, "", "router %s reaches none of the storage nodes", p.Address)
	}
	serving, _ := ps.routersBesides(now, p)
	return len(serving) > 0
}
