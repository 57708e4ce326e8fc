package sim

import (
	"math"
	"time"

	"heatsink/internal/lab/history"
)

// Hosts says how crowded the machines are that the cluster runs on. The zero value is machines of its own.
//
// With CrowdedHosts, a bare round trip takes about what it did in the runs of journal/where-the-time-goes.md.
type Hosts struct {
	Jitter   time.Duration // the most that is added to any packet's way
	Withheld float64       // the part of its time for which a process is stopped
	// The last so many nodes and routers are on the worst hosts, which withhold far more, and for longer.
	StarvedNodes, StarvedRouters int
}

// CrowdedHosts are like the typical ones of those runs.
var CrowdedHosts = Hosts{Jitter: 24 * ms, Withheld: 0.2}

const (
	// Most stops are about shortestStop long. Each doubling is a third as likely, up to longestStop.
	shortestStop, longestStop = 5 * ms, 320 * ms
	// A starved process is stopped for about this part of its time, and a node's stops or a router's begin so many times as long.
	starvedShare, starvedNodeTimes, starvedRouterTimes = 0.8, 4, 24
)

// crowd has the hosts behave so until the traffic ends.
func (p *performance) crowd(h Hosts) {
	end := p.now + p.Scenario.Traffic.Duration
	p.history.Faults = append(p.history.Faults, history.Fault{Kind: "crowded hosts", From: p.now, To: end})
	p.betweenNodes(func(path *path) func() { return raise(&path.delay, h.Jitter) })
	withhold := func(starved bool, starvedTimes float64, stop func() (resume func())) {
		share, times := h.Withheld, 1.0
		if starved {
			share, times = starvedShare, starvedTimes
		}
		var next func()
		next = func() {
			if share == 0 || p.now >= end {
				return
			}
			length := min(times*float64(shortestStop)*math.Pow(1-p.rng.Float64(), -math.Ln2/math.Log(3)), float64(longestStop))
			resume := stop()
			p.after(time.Duration(length), func() {
				resume()
				p.after(time.Duration(p.rng.ExpFloat64()*length*(1-share)/share), next)
			})
		}
		next()
	}
	for i, m := range p.machines {
		for _, r := range p.routers {
			raise(&p.network.path(m.host, r.host).delay, h.Jitter)
			raise(&p.network.path(r.host, m.host).delay, h.Jitter)
		}
		withhold(i >= len(p.machines)-h.StarvedNodes, starvedNodeTimes, func() func() {
			if resume := p.faults.pause(m); resume != nil {
				return resume
			}
			return func() {}
		})
	}
	for i, r := range p.routers {
		withhold(i >= len(p.routers)-h.StarvedRouters, starvedRouterTimes, r.pause)
	}
}
