package dispatch

import (
	"sync"
	"testing"
	"time"

	"heatsink/internal/sys/evloop"
)

func newLock() *lock {
	return &lock{started: time.Now(), settle: func(time.Duration) []answer { return nil }}
}

func TestEveryEventRunsAloneAndInItsCallersOrder(t *testing.T) {
	const callers, events = 8, 5000
	l := newLock()
	var ran [callers]int
	var latest time.Duration
	var all sync.WaitGroup
	all.Add(callers * events)
	for caller := range callers {
		go func() {
			task := evloop.None.NewTask()
			for i := range events {
				event := func(now time.Duration) {
					if ran[caller] != i || now < latest {
						t.Errorf("event %d ran after %d of its caller's, at %v after one at %v", i, ran[caller], now, latest)
					}
					ran[caller], latest = i+1, now
					all.Done()
				}
				switch i % 100 {
				case 0:
					l.await(task, event)
				case 1:
					l.leave(l.enter())
					fallthrough
				default:
					l.do(event)
				}
			}
		}()
	}
	all.Wait()
}

func TestAHolderDoesOnlySoMuchForOthers(t *testing.T) {
	l := newLock()
	holderGone, finished := make(chan struct{}), make(chan struct{})
	entered := l.enter()
	l.do(func(time.Duration) { time.Sleep(2 * extraWork) }) // neither of these waits for the lock
	l.do(func(time.Duration) {
		<-holderGone // for ever, if the holder ran it
		close(finished)
	})
	l.leave(entered)
	close(holderGone)
	<-finished
	if l.leave(l.enter()); time.Duration(l.held.Load()) < 2*extraWork || time.Duration(l.waited.Load()) < 2*extraWork {
		t.Errorf("held for %d ns, and waited for for %d", l.held.Load(), l.waited.Load())
	}
}
