// Package stall notices a disk that has stopped answering, and ends the process if it stays so.
package stall

import (
	"log/slog"
	"sync/atomic"
	"time"

	"heatsink/internal/sys/stderr"
)

const (
	// LookEvery is how often Look is to be called.
	LookEvery = 500 * time.Millisecond
	// Stalls are counted in looks and not by the clock, so a pause of the whole process is never one.
	looksToStall = 5  // above the slowest sync of a disk that is merely busy
	looksToExit  = 60 // so that whoever supervises the process finds out
)

// An Activity lets one goroutine see that another is stuck in a piece of work.
type Activity struct {
	steps atomic.Uint64 // odd during the work

	seen  uint64 // these two are the onlooker's
	looks int
}

// Begin comes before each piece of work.
func (a *Activity) Begin() { a.steps.Add(1) }

// End comes after it.
func (a *Activity) End() { a.steps.Add(1) }

// Advance ends one piece and begins the next.
func (a *Activity) Advance() { a.steps.Add(2) }

// Count returns how many pieces have ended.
func (a *Activity) Count() uint64 { return a.steps.Load() / 2 }

// Forgive starts the count of looks afresh, because the work is known to be getting on. Only the onlooker may call it.
func (a *Activity) Forgive() { a.looks = 0 }

// look returns for how many looks the same piece of work has been going on.
func (a *Activity) look() int {
	if steps := a.steps.Load(); steps != a.seen || steps%2 == 0 {
		a.seen, a.looks = steps, 0
	} else {
		a.looks++
	}
	return a.looks
}

// Calls are like an Activity, for any number of goroutines at once.
type Calls struct {
	era      atomic.Uint32   // moves on at a look, once all calls of the era before have ended
	underWay [2]atomic.Int32 // of even eras, and of odd ones
	ended    atomic.Uint64
	looks    int // the onlooker's
}

// Begin comes before each call.
func (c *Calls) Begin() (era uint32) {
	era = c.era.Load()
	c.underWay[era%2].Add(1)
	return era
}

// End comes after it, with what Begin returned.
func (c *Calls) End(era uint32) {
	c.underWay[era%2].Add(-1)
	c.ended.Add(1)
}

// Count returns how many calls are under way, and how many have ended.
func (c *Calls) Count() (underWay int, ended uint64) {
	return int(c.underWay[0].Load() + c.underWay[1].Load()), c.ended.Load()
}

// look returns for how many looks the oldest call has been going on.
func (c *Calls) look() int {
	if next := c.era.Load() + 1; c.underWay[next%2].Load() == 0 {
		c.era.Store(next)
		c.looks = 0
	} else {
		c.looks++
	}
	return c.looks
}

// Work is an Activity, or Calls.
type Work interface {
	look() int
}

// Look reports whether any of the work has stalled. Unless there is an excuse, it exits once some has for long.
func Look(excused bool, work ...Work) (stalled bool) {
	stuck := 0
	for _, w := range work {
		stuck = max(stuck, w.look())
	}
	if stuck >= looksToExit && !excused {
		slog.Error("the disk has not answered for too long; exiting", "waited", time.Duration(stuck)*LookEvery)
		stderr.Exit(1) // a graceful stop would wait for the disk
	}
	return stuck >= looksToStall
}
