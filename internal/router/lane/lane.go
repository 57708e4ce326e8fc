// Package lane has the semaphore by which a router's callers take turns, at the cores or at the cluster.
package lane

import (
	"sync"
	"time"

	"heatsink/internal/fairness/queue"
)

// A Lane lets so many in at a time, and serves its waiters fairly.
type Lane struct {
	mu      sync.Mutex
	free    int
	waiting queue.Queue[chan bool] // each is told once whether it got in
}

// New returns a lane for so many at a time. Those that wait may cost so much together, or anything if that is zero.
func New(width int, backlog int64) *Lane {
	return &Lane{free: width, waiting: queue.Queue[chan bool]{MaxCost: backlog}}
}

// Enter waits for a place, which the caller must Leave. It returns false if there
// is no room to wait, or when it is time to give up, which with the zero time it never is.
func (l *Lane) Enter(r queue.Request, giveUp time.Time) bool {
	admitted := l.join(r)
	if admitted == nil {
		return true
	}
	if !giveUp.IsZero() {
		defer time.AfterFunc(time.Until(giveUp), func() { l.withdraw(admitted) }).Stop()
	}
	return <-admitted
}

// EnterUnless is Enter for a caller that gives up when it is interrupted.
func (l *Lane) EnterUnless(r queue.Request, interrupt <-chan struct{}) bool {
	admitted := l.join(r)
	if admitted == nil {
		return true
	}
	select {
	case in := <-admitted:
		return in
	case <-interrupt:
		l.withdraw(admitted)
		return <-admitted // it may have got in meanwhile
	}
}

// join takes a free place and returns nil, or else queues the caller and returns where it will be told.
func (l *Lane) join(r queue.Request) chan bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.free > 0 {
		l.free--
		return nil
	}
	admitted := make(chan bool, 1)
	for _, evicted := range l.waiting.Push(r, admitted) {
		evicted <- false
	}
	return admitted
}

func (l *Lane) withdraw(admitted chan bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting.Sweep(func(waiter chan bool) bool {
		if waiter == admitted {
			waiter <- false
		}
		return waiter == admitted
	})
}

// Leave gives the caller's place to whoever is next.
func (l *Lane) Leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if next, ok := l.waiting.Pop(); ok {
		next <- true
	} else {
		l.free++
	}
}

// Waiting counts those who have yet to get in.
func (l *Lane) Waiting() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.waiting.Len()
}
