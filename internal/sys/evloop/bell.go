package evloop

import (
	"runtime"
	"sync/atomic"
	"time"
)

// The states of a Bell.
const (
	unrung uint32 = iota
	rung
	nappedOn
	sleptOn
)

// yieldEvery is well within the 10 ms after which Go's monitor thread takes the place of a goroutine that never yields.
// If it finds that one in a system call, it goes on to poll every 20 µs.
const yieldEvery = int64(5 * time.Millisecond)

// A Bell wakes one goroutine that the loops hand work to all the time, and that can't be a task because the work waits for the disk.
type Bell struct {
	state  atomic.Uint32
	signal chan struct{}

	// These are the waiter's.
	rings   rhythm
	yielded int64
}

// NewBell returns one that hasn't been rung.
func NewBell() *Bell { return &Bell{signal: make(chan struct{}, 1)} }

// Ring ends the present Wait, or else the next.
func (b *Bell) Ring() {
	switch b.state.Swap(rung) {
	case nappedOn:
		endNapOn(&b.state)
	case sleptOn:
		b.signal <- struct{}{}
	}
}

// Wait returns once the bell has been rung since it last did.
func (b *Bell) Wait() {
	began := now()
	if began-b.yielded > yieldEvery {
		b.yielded = began
		runtime.Gosched()
	}
	if b.rings.lively(began) && beginNap() {
		if b.state.CompareAndSwap(unrung, nappedOn) {
			napOn(&b.state, nappedOn)
			b.state.CompareAndSwap(nappedOn, unrung)
		}
		endNap()
	}
	if b.state.CompareAndSwap(unrung, sleptOn) {
		<-b.signal
		b.yielded = now()
	}
	b.state.Swap(unrung) // unlike a store, it comes after all that the ringer did
	b.rings.beat(now())
}
