package evloop

import (
	"runtime"
	"sync/atomic"
	"time"
)

// A nap is a short sleep in the kernel that Go's scheduler isn't told of.
//
// Whenever a goroutine wakes, Go also wakes a second thread to look for more work, and runs the goroutine on whichever
// is at hand, away from its caches. A thread that naps is the only one to wake. Go takes it to be running, so
// other threads take over its timers and goroutines, and the collector ends the nap with a signal.
//
// Whoever has had no work for longestNap sleeps as usual, so an idle process is still idle.
const longestNap = 3 * time.Millisecond

// freeNaps is how many more threads may nap.
var freeNaps atomic.Int32

// AllowNaps lets so many threads nap at once. Each keeps its place in GOMAXPROCS meanwhile, so that is raised by as many.
// A process needs one for its loops, and one for each [Bell].
func AllowNaps(threads int) {
	if supported {
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + threads)
		freeNaps.Add(int32(threads))
	}
}

// beginNap reports whether the caller may nap, and must then call endNap.
func beginNap() bool {
	free := freeNaps.Load()
	return free > 0 && freeNaps.CompareAndSwap(free, free-1)
}

func endNap() { freeNaps.Add(1) }

// A rhythm tells whether work comes so often that it is best awaited in naps.
type rhythm struct{ last, before int64 }

func (r *rhythm) beat(at int64) { r.last, r.before = at, r.last }

func (r *rhythm) lively(at int64) bool {
	return max(at-r.last, r.last-r.before) < int64(longestNap)
}
