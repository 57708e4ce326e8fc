package evloop

import "sync/atomic"

// A deputy is a loop that has run out of work, and waits to be called back.
//
// Work comes in bursts, so a busy process wants one more loop about every millisecond. To start a goroutine for that
// wakes two threads and grows a stack, where a deputy that naps costs one wake. See journal/the-routers-path.md.
type deputy struct {
	bell    *Bell
	taken   atomic.Bool // the place
	waiting atomic.Bool // and nobody has called
}

// enlist returns false if there is a deputy already. Otherwise the caller must wait.
func (d *deputy) enlist() bool {
	if !d.taken.CompareAndSwap(false, true) {
		return false
	}
	d.waiting.Store(true)
	return true
}

func (d *deputy) wait() {
	d.bell.Wait()
	d.taken.Store(false)
}

// call returns false if none waits.
func (d *deputy) call() bool {
	if !d.waiting.CompareAndSwap(true, false) {
		return false
	}
	d.bell.Ring()
	return true
}
