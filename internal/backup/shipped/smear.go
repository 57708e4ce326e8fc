package shipped

import (
	"heatsink/internal/rpc/wire"
)

// After clocks have been a day ahead, tables would have no new restorable time for a day. So once the clocks are known to be right, control
// ends every window, and the next ones have a wire.Smear that starts above all timestamps. It must be every window, since transactions
// carry timestamps between tables, and are whole only if a second stands for the same timestamp in all of them.

const (
	// longestWaitUs is the lead that is waited out, since a smear costs every table a new base.
	longestWaitUs = 60 * 60 * 1e6
	// latestSmearUs keeps timestamps within the digits of a stream's sequence numbers.
	latestSmearUs = 9e15
	// offAgreedMs is how far right clocks may be from the agreed date.
	offAgreedMs = 2 * agreedSlackMs
)

// areRight reports whether some clocks show the date that no jump moves. Otherwise they may be slow, and the seconds to come may have passed.
func areRight(c *wire.NodeClocks) bool {
	return c.GetAgreedMs() != 0 && c.PassedMs <= c.AgreedMs+offAgreedMs &&
		int64(c.EarliestUs/1000) <= c.AgreedMs+offAgreedMs && c.AgreedMs <= int64(c.LatestUs/1000)+offAgreedMs
}

// smearIfDue comes at the end of a round, so no partition hears of a smear that no manifest has.
func (r *Round) smearIfDue() {
	now, due, latestUs := r.clocks.now, false, uint64(0)
	if !areRight(now) {
		return
	}
	for _, t := range r.next.Tables {
		if w := OpenWindow(t); w != nil {
			due, latestUs = due || w.LatestUs > now.LatestUs+longestWaitUs, max(latestUs, wire.Smear(w.SmearUs).Timestamp(w.LatestUs))
		}
	}
	smearUs := 1e6 * uint64(SecondOf(2*(latestUs+wire.MaxLeadUs)-now.EarliestUs))
	if !due || smearUs > latestSmearUs {
		return
	}
	r.next.SmearUs, r.next.SmearedFromUs = smearUs, max(now.LatestUs, r.next.SmearedFromUs)
	for _, t := range r.next.Tables {
		closeWindow(r.next, t)
		for _, w := range t.Windows {
			w.ToUs, w.LatestUs, w.Ahead = min(w.ToUs, r.next.SmearedFromUs), min(w.LatestUs, r.next.SmearedFromUs), nil
		}
	}
}

func (r *Round) newWindow() *wire.RecoveryWindow {
	w := &wire.RecoveryWindow{Began: r.next.Round, Oldest: &wire.BaseMark{FirstRound: r.next.Round}, SmearUs: r.next.SmearUs}
	if w.SmearUs != 0 { // its partitions' clocks may be slow
		refuse(w, 0, r.next.SmearedFromUs)
	}
	return w
}

// firstDateWith returns the date from which a window's restores hold a timestamp.
func firstDateWith(w *wire.RecoveryWindow, timestampUs uint64) uint64 {
	if timestampUs < w.SmearUs {
		timestampUs = 1e6 * uint64(SecondOf(timestampUs))
	}
	return wire.Smear(w.SmearUs).Date(timestampUs)
}
