package controller

import (
	"time"

	"heatsink/internal/control/placement"
)

// A Plan is the search for the next moves of replicas and leaders, which takes tens of milliseconds in a large cluster.
//
// Make uses only placement. So from the Flush that returned the plan until Follow, another goroutine may call those
// of the Controller's methods that routers depend on, and that change nothing: Routes, Maps, Cursor, Changes and NodeAddresses. It may call no other.
type Plan struct {
	s     *Controller
	at    time.Duration
	steps []placement.Step
}

// Make finds the steps.
func (p *Plan) Make() { p.steps = p.s.placement.Plan(p.at) }

// Follow takes them.
func (p *Plan) Follow(now time.Duration) {
	for _, step := range p.steps {
		p.s.takeStep(now, step)
	}
	p.s.preparations.review(now)
	p.s.merger.review(now)
}
