package evloop

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// After a slow piece, its like stay off the loops for banishment times as long as it was too slow. So such excess holds the loops up for at most a twentieth of the time.
	banishment        = 20
	longestBanishment = int64(time.Second)
	// So much of it is forgiven after a quiet spell. On a busy machine, most slow pieces have only lost their core for a moment.
	forgiven = banishment * heldAtMost
	// A loop that is held up for heldAtLeast may be replaced, and one that is held up for heldAtMost is. The gap spares most pieces a system call.
	heldAtLeast, heldAtMost = int64(time.Millisecond), int64(3 * time.Millisecond)
)

// A Probation lets a kind of work run on the loops that is nearly always quick, but might wait for the disk or turn out to be long.
// While it has lately been slow it steps aside, and so runs beside its like. If it is slow without warning, its loop is replaced.
// Several tasks may share one.
type Probation struct {
	Quick        time.Duration // the most that a piece should take
	banishedTill atomic.Int64
}

// Do has the task do one piece of the work.
func (p *Probation) Do(t *Task, work func()) {
	if t.loops == None {
		work()
		return
	}
	guard, quick, began := &t.loops.guard, int64(p.Quick), now()
	if !t.aside && (began < p.banishedTill.Load() || began-t.resumed > quick || !guard.enter(t, began)) {
		t.Aside()
		began = now()
	}
	work()
	if !t.aside && !guard.leave(t) {
		t.aside, t.keptLoop = true, true
	}
	if ended := now(); ended-began > quick {
		p.banish(ended, ended-began-quick)
	}
}

// banish takes a piece that was too slow by so much. Banishments add up only while they are forgiven, since pieces that have stepped aside hold nothing up.
func (p *Probation) banish(at, excess int64) {
	till := p.banishedTill.Load()
	from := min(max(till, at-forgiven), at)
	p.banishedTill.Store(max(till, from+min(excess*banishment, longestBanishment)))
}

// A guard replaces a loop that work on probation holds up. The work keeps the goroutine, as if it had stepped aside.
// It watches one piece at a time: when there are more, the process is busy enough for more threads.
type guard struct {
	timer *kernelTimer // one of Go's would wake a thread at its old time, however often it was put off

	mu      sync.Mutex
	watched *Task
	due     int64 // when the timer will fire, or zero if it won't
}

func (g *guard) enter(t *Task, at int64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.watched != nil {
		return false
	}
	g.watched = t
	if g.due < at+heldAtLeast {
		g.due = at + heldAtMost
		g.timer.set(time.Duration(heldAtMost))
	}
	return true
}

// leave returns false if the task's loop has been replaced.
func (g *guard) leave(t *Task) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.watched != t {
		return false
	}
	g.watched = nil
	return true
}

// rest keeps the timer from waking a process that has nothing to do.
func (g *guard) rest() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.watched == nil && g.due != 0 {
		g.due = 0
		g.timer.set(0)
	}
}

// run returns once the timer is closed.
func (g *guard) run(replaceLoop func()) {
	for g.timer.wait() {
		g.mu.Lock()
		if now() >= g.due {
			if g.watched != nil {
				replaceLoop()
			}
			g.watched, g.due = nil, 0
		}
		g.mu.Unlock()
	}
}
