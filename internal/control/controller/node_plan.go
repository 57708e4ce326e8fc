package controller

import "time"

// A Plan is work on placement, which takes tens of milliseconds in a large cluster, and the first time up to a second.
//
// Make changes only placement. So from the Flush that returned the plan until Follow, another goroutine may call those
// of the Controller's methods that routers depend on, and that change nothing: Routes, Maps, Cursor, Changes and NodeAddresses. It may call no other.
type Plan struct {
	make   func()
	follow func(now time.Duration)
}

// Make does the work.
func (p *Plan) Make() { p.make() }

// Follow acts on it.
func (p *Plan) Follow(now time.Duration) { p.follow(now) }
