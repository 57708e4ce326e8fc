package partition

import (
	"bytes"
	"math"
	"time"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// A sweep applies in line with clients' requests, so it does a short step of work
// and leaves a gap before the next. Work is counted in bytes read, or the like of them.
const (
	stepWork  = 128 << 10
	visitWork = 128  // to step to the next key
	writeWork = 1024 // to set or delete one

	stepGapMs = 50
	// maxWallWaitMs bounds a wait for a date, because wall clocks get corrected.
	maxWallWaitMs = 60_000
)

// A Sweeper tells a leader when to propose a sweep. What is to be done, and how far
// it has got, is all in the replicated state, so a new leader starts with the zero Sweeper.
type Sweeper struct {
	notBeforeMs uint64
}

// Next returns a sweep to propose now, if there is one, and when to ask again: zero
// if there is nothing to wait for. A write or a change of settings may bring that
// time forward. Asking reads nothing from disk, and asking too often does no harm.
//
// clockMs is the partition's clock now. wallMs is a time that a majority of the
// group's wall clocks have reached, so that one wrong clock deletes nothing early.
func (s *Sweeper) Next(st *wire.PartitionState, clockMs uint64, wallMs int64) (cmd *wire.SweepCommand, again time.Duration) {
	waitMs, ok := untilChore(st, clockMs, wallMs)
	if !ok {
		return nil, 0
	}
	if waitMs = max(waitMs, int64(s.notBeforeMs-clockMs)); waitMs > 0 {
		return nil, time.Duration(waitMs) * time.Millisecond
	}
	s.notBeforeMs = clockMs + stepGapMs
	return &wire.SweepCommand{WallMs: wallMs}, stepGapMs * time.Millisecond
}

// untilChore returns how long it is until a sweep would do something, if one ever would.
func untilChore(st *wire.PartitionState, clockMs uint64, wallMs int64) (ms int64, ok bool) {
	if ttlSettingChanged(st) {
		return 0, true
	}
	ms = math.MaxInt64
	for _, volume := range st.Dedup.GetVolumes() {
		if volume.KeepUntilMs != 0 {
			ms = min(ms, int64(volume.KeepUntilMs-clockMs))
		}
	}
	if st.Census != nil {
		ms = min(ms, int64(st.Census.NotBeforeMs-clockMs))
	}
	if wait, ok := untilPass(st.Expiry, clockMs, wallMs); ok {
		ms = min(ms, wait, maxWallWaitMs)
	}
	return ms, ms != math.MaxInt64
}

func sweep(rw store.ReadWriter, st *wire.PartitionState, cmd *wire.SweepCommand) {
	if st.Census != nil && st.ClockMs >= st.Census.NotBeforeMs {
		stepCensus(rw, st)
	}
	if wait, ok := untilPass(st.Expiry, st.ClockMs, cmd.WallMs); ok && wait <= 0 {
		stepPass(rw, st, cmd.WallMs)
	}
}

// walk visits one step's worth of a span, from a position on. visit returns the work that
// each pair makes. The result is the position for the next step, or nil after the last.
func walk(r store.Reader, span store.Span, position []byte, visit func(key, value []byte) int) (next []byte) {
	if bytes.Compare(position, span.End) >= 0 { // it was inherited at a split
		return nil
	}
	if bytes.Compare(position, span.Start) > 0 {
		span.Start = position
	}
	work := 0
	r.Scan(span, false, func(key, value []byte) bool {
		if work >= stepWork {
			next = bytes.Clone(key)
			return false
		}
		work += visitWork + visit(key, value)
		return true
	})
	return next
}
