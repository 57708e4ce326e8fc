package disk

import (
	"context"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"heatsink/internal/sys/wait"
)

// A scheduler starts compactions as Pebble's own does, unless it is paused.
//
// Pebble's own wakes ten times a second for ever, nine tenths of an idle node's CPU. So this one is
// built on its variant for tests, which has no goroutine and acts only when a compaction ends.
type scheduler struct {
	pebble.CompactionScheduler
	resting         atomic.Bool
	paused, flushed chan struct{}
}

func newScheduler() *scheduler {
	return &scheduler{
		CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(),
		paused:              make(chan struct{}, 1),
		flushed:             make(chan struct{}, 1),
	}
}

func (s *scheduler) Register(goroutines int, db pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutines, pausable{db, &s.resting})
}

// UpdateGetAllowedWithoutPermission hears that a flush has ended. Pebble holds the lock that starting a compaction takes.
func (s *scheduler) UpdateGetAllowedWithoutPermission() { wait.Wake(s.flushed) }

// run starts the further compactions that are allowed as flushes pile up. One that gathers values
// can take many seconds, and if the top level waited for its end, reads would have ever more files to search.
func (s *scheduler) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.flushed:
			s.startWaiting()
		}
	}
}

func (s *scheduler) pause() {
	if !s.resting.Swap(true) {
		wait.Wake(s.paused)
	}
}

func (s *scheduler) resume() {
	s.resting.Store(false)
	s.startWaiting()
}

// startWaiting takes a turn and ends it, which starts whatever waits. If none is to be had, the end of another will.
func (s *scheduler) startWaiting() {
	if ok, turn := s.TrySchedule(); ok {
		turn.Done()
	}
}

type pausable struct {
	pebble.DBForCompaction
	resting *atomic.Bool
}

func (p pausable) GetAllowedWithoutPermission() int {
	if p.resting.Load() {
		return 0
	}
	return p.DBForCompaction.GetAllowedWithoutPermission()
}
