package dispatch

import (
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/sys/evloop"
)

// extraWork bounds the time that a holder spends on other callers' events. Its own sockets wait meanwhile.
const extraWork = 200 * time.Microsecond

// A lock gives the router to one event at a time. A loop that finds it taken leaves its event to the holder, and goes on with other work.
//
// To spin would waste a core for as long as a batch of replies takes. To park is worse: a virtual machine can take
// milliseconds to wake a thread, and finished answers pile up meanwhile. See journal/routers-lock.md.
type lock struct {
	started time.Time
	settle  func(now time.Duration) []answer // ends each hold, and returns what is to be given after it

	mu   sync.Mutex
	left evloop.Line[event] // whoever releases mu sees to these

	held, waited atomic.Int64 // in all
}

// An event is work on the router that has been left to another.
type event struct {
	do   func(now time.Duration)
	left time.Duration
}

func (l *lock) now() time.Duration { return time.Since(l.started) }

// do never waits, and may return before f has run. The calls of one goroutine take effect in their order.
func (l *lock) do(f func(now time.Duration)) {
	if now, entered := l.try(); entered {
		f(now)
		l.leave(now)
		return
	}
	l.leaveToHolder(f)
}

func (l *lock) leaveToHolder(f func(now time.Duration)) {
	l.left.Add(event{f, l.now()})
	l.catchUp() // the holder may have gone meanwhile
}

// await is do for a task that needs the result. It may use up a Wake that was meant for something else.
func (l *lock) await(task *evloop.Task, f func(now time.Duration)) {
	var done atomic.Bool
	l.do(func(now time.Duration) {
		f(now)
		done.Store(true)
		task.Wake()
	})
	for !done.Load() {
		task.Wait()
	}
}

// try is enter, unless the router is taken or other events wait for it.
func (l *lock) try() (now time.Duration, entered bool) {
	if l.left.Len() > 0 || !l.mu.TryLock() {
		return 0, false
	}
	return l.now(), true
}

// enter waits until the caller has the router to itself. It is for what is rare, or isn't on a loop.
func (l *lock) enter() (now time.Duration) {
	asked := l.now()
	l.mu.Lock()
	now = l.now()
	l.waited.Add(int64(now - asked))
	return now
}

func (l *lock) catchUp() {
	if l.mu.TryLock() {
		l.leave(l.now())
	}
}

// leave runs what has been left to the caller, who entered at the time given, and releases the router.
func (l *lock) leave(entered time.Duration) {
	now := l.now()
	for until := now + extraWork; ; entered = now {
		for l.left.Len() > 0 && now < until {
			var room [1]event
			e := l.left.Take(room[:])[0]
			now = max(now, e.left)
			l.waited.Add(int64(now - e.left))
			e.do(now)
			now = l.now()
		}
		answers := l.settle(now)
		l.held.Add(int64(now - entered))
		l.mu.Unlock()
		give(answers)
		if l.left.Len() > 0 && now >= until {
			go l.catchUp() // as a rule, the next event's caller is there first
			return
		}
		if l.left.Len() == 0 || !l.mu.TryLock() {
			return
		}
		now = l.now()
	}
}
