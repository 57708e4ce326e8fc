package shard

import (
	"time"

	"heatsink/internal/rpc/wire"
)

// A phase is what a call is waiting for. wire.Timing says what each means.
type phase int

const (
	phaseQueue phase = iota
	phaseTokens
	phaseDisk
	phaseLog
	phaseExecute // with a job, or waiting for one. The node works it out, as what the others leave
	phases
)

// A stopwatch divides a timed call's stay in the shard among the phases. Other calls have a nil one, which does nothing.
type stopwatch struct {
	phase phase
	since time.Duration
	spent [phases]time.Duration
}

func startStopwatch(now time.Duration, req *wire.Request) *stopwatch {
	if !req.Timed {
		return nil
	}
	return &stopwatch{since: now}
}

func (w *stopwatch) enter(now time.Duration, next phase) {
	if w != nil {
		w.spent[w.phase] += now - w.since
		w.phase, w.since = next, now
	}
}

// enterWrite is for a write that is about to be logged: it waits for this node's disk, and then for a follower.
func (w *stopwatch) enterWrite(s *server) {
	if w == nil {
		return
	}
	w.enter(s.now, phaseDisk)
	s.host.afterSync(func() {
		if w.phase == phaseDisk {
			w.enter(s.now, phaseLog)
		}
	})
}

func (w *stopwatch) stop(now time.Duration) *wire.Timing {
	if w == nil {
		return nil
	}
	w.enter(now, phaseQueue)
	return &wire.Timing{
		Queue: int64(w.spent[phaseQueue]), Tokens: int64(w.spent[phaseTokens]),
		Disk: int64(w.spent[phaseDisk]), Log: int64(w.spent[phaseLog]),
	}
}
