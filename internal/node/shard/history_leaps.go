package shard

import (
	"math"

	"heatsink/internal/rpc/wire"
)

// A leapWatch notes when a shipped partition's date leaps forward. If that was wrong, a leadWatch finds out only if it runs while the
// clocks are right and the lead lasts, and a power cut can take all that time. So the seconds from a leap to the next round are
// given up at once, and no write gets the new date until the log has that.
type leapWatch struct {
	offsetMs int64 // of the date from the monotonic clock
	known    bool
	leapt    bool // and that has yet to be logged
}

// look returns each leap once. A pause between its readings, or a report that comes late, can only make one seem smaller.
func (w *leapWatch) look(g *group) *wire.Misdating {
	h, st := g.s.host, g.replica.State()
	beforeMs := h.cfg.Env.Elapsed().Milliseconds()
	mostMs, dateUs := max(h.localWallClock(), h.latestWallClock(st.Desc)), dateOf(h, st.Desc)
	afterMs := h.cfg.Env.Elapsed().Milliseconds()
	if !w.known {
		w.offsetMs, w.known = mostMs-beforeMs, mostMs != math.MaxInt64
	}
	if !w.known || w.leapt {
		return nil
	}
	if fromUs := max(w.dateAt(afterMs), st.TimestampUs); dateUs > fromUs+wire.MaxLeadUs {
		w.leapt = true
		return &wire.Misdating{FromUs: fromUs, ToUs: math.MaxUint64, LeadUs: dateUs - fromUs}
	}
	w.offsetMs = max(int64(dateUs/1000)-afterMs, min(w.offsetMs, mostMs-beforeMs))
	return nil
}

func (w *leapWatch) dateAt(elapsedMs int64) uint64 {
	return 1000 * uint64(max(w.offsetMs+elapsedMs, 1))
}

// hold returns the date for a command.
func (w *leapWatch) hold(g *group, dateUs uint64) uint64 {
	if w.known {
		if steadyUs := w.dateAt(g.s.cfg.Env.Elapsed().Milliseconds()); dateUs > steadyUs+wire.MaxLeadUs {
			return steadyUs
		}
	}
	return dateUs
}

// accept is for when a leap, if there was one, has been logged, or a round has shown control the timestamps.
func (w *leapWatch) accept() {
	if w.leapt {
		*w = leapWatch{}
	}
}
