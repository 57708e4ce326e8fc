package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"heatsink/internal/fairness/traffic"
	"heatsink/internal/rpc/wire"
)

const (
	// forgetAfter is how long a router that died is listed as down. Under an autoscaler it will never return.
	forgetAfter = time.Hour
	// sumEvery bounds the work of adding up the routers' reports, however many operators look.
	sumEvery = 500 * time.Millisecond
)

// A process is a router or a control process.
type process struct {
	*wire.Process
	heard   time.Duration // zero until it has reported to this controller
	missed  bool          // its silence has been noted
	traffic *wire.Traffic // from its latest report
	cursor  uint64        // of the last changes that it has acted on
	seconds float64       // that the traffic was counted over

	promptness promptness
	reach      reach
}

func (p *process) up(now time.Duration) bool { return p.heard > 0 && now-p.heard < silence }

// A processSet knows the routers and the control processes. Routers are recorded, so that a successor misses a dead one too.
type processSet struct {
	byAddress map[string]*process
	sum       *traffic.Sum
	summedAt  time.Duration
	lags      streamLags

	history *history
	out     *outbox
}

func (ps *processSet) heard(now time.Duration, report *wire.MemberReport, nodes *nodeSet) (standAside bool) {
	address := report.Member.Address
	ps.lags.hear(now, report.StreamLagsMs)
	if report.Stopping {
		ps.forget(address)
		return false
	}
	was := ps.byAddress[address]
	if was == nil && report.Member.Role == wire.Process_ROUTER {
		ps.out.put(routerPrefix+address, report.Member)
	} else if was != nil && was.missed {
		ps.history.note(wire.Event_MEMBER, "", "%s %s is back", was.RoleName(), address)
	}
	p := &process{Process: report.Member, heard: max(1, now), traffic: report.Traffic, cursor: report.Cursor, seconds: float64(report.SpanMs) / 1000}
	if was != nil {
		p.promptness, p.reach = was.promptness, was.reach
	}
	ps.byAddress[address], p.promptness.lateness = p, time.Duration(report.LatenessNs)
	if p.reach.hear(report.CutOff, report.CutOff && nodes.anyUp(now)); p.reach.none {
		return ps.leavesToOthers(now, p)
	}
	return ps.standsAside(now, p)
}

func (ps *processSet) heardWithin(now time.Duration, address string, span time.Duration) bool {
	p := ps.byAddress[address]
	return p != nil && p.heard > 0 && now-p.heard <= span
}

func (ps *processSet) isRouter(address string) bool {
	p := ps.byAddress[address]
	return p != nil && p.Role == wire.Process_ROUTER
}

func (ps *processSet) forget(address string) {
	if ps.isRouter(address) {
		delete(ps.byAddress, address)
		ps.out.delete(routerPrefix + address)
	}
}

// review notices those that have fallen silent. It forgets no router while a node with replicas is down too: they may be cut off together, which a salvage must know.
func (ps *processSet) review(now time.Duration, nodes *nodeSet) {
	ps.lags.review(now)
	for address, p := range ps.byAddress {
		if silent := now - p.heard; silent >= forgetAfter && !nodes.anyDown(now) {
			ps.forget(address)
		} else if silent >= silence && !p.missed {
			p.missed = true
			ps.history.note(wire.Event_MEMBER, "", "%s %s has stopped reporting", p.RoleName(), address)
		}
	}
}

// rates returns the requests a second in the routers' latest reports.
func (ps *processSet) rates(now time.Duration) *traffic.Sum {
	if ps.sum == nil || now-ps.summedAt >= sumEvery {
		ps.sum, ps.summedAt = new(traffic.Sum), now
		for _, p := range ps.byAddress {
			if p.up(now) && p.seconds > 0 {
				ps.sum.Add(p.traffic, 1/p.seconds)
			}
		}
	}
	return ps.sum
}

func (ps *processSet) describe(now time.Duration) (list []*wire.Process) {
	for _, p := range slices.SortedFunc(maps.Values(ps.byAddress), func(a, b *process) int {
		return cmp.Or(cmp.Compare(b.Role, a.Role), cmp.Compare(a.Address, b.Address))
	}) {
		d := p.CloneVT()
		d.Up, d.SilentMs = p.up(now), uint64((now - p.heard).Milliseconds())
		if p.reach.atFault() {
			d.Waiting = cmp.Or(d.Waiting, "it reaches none of the storage nodes, though they are up")
		}
		list = append(list, d)
	}
	return list
}
