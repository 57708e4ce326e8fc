package split

import (
	"fmt"
	"math"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// A merge must leave a partition this far below the load and the size at which it would split again.
// That is above half the ceiling, which is what a table that uses all of its budget evenly puts on one.
const mergeShare = 0.75

// A Neighbour is one of a table's partitions, as a candidate for merging.
type Neighbour struct {
	keyspace.Range
	Peak  float64 // its highest load of late, from a History
	Bytes int64
}

// A Run is the partitions from From up to, but not including, To.
type Run struct {
	From, To int
	Peak     float64 // their sum
}

// Cooled returns the runs of a table's partitions that should each become one, and reports whether there could
// ever be any. The table must be left with ranges no wider than if it were cut into least equal ones.
//
// The boundaries that are to stay are chosen first, by width alone. Were whatever is cool merged
// as far as it fits, it would cross them, and leave remainders too wide to join anything.
func Cooled(partitions []Neighbour, least int, s *wire.Settings) (runs []Run, surplus bool) {
	widest := math.MaxUint64 / uint64(max(least, InitialPartitions(s, 1)))
	var run Run
	var first uint64 // of the range that the run must stay in
	var bytes int64
	for i, p := range partitions {
		within := i > 0 && p.Last-first <= widest
		if surplus = surplus || within; !within {
			first = p.First
		}
		if !within || run.Peak+p.Peak > mergeShare*float64(s.Ceiling) || float64(bytes+p.Bytes) > mergeShare*float64(s.SplitBytes) {
			runs, run, bytes = append(runs, run), Run{From: i}, 0
		}
		run.To, run.Peak, bytes = i+1, run.Peak+p.Peak, bytes+p.Bytes
	}
	return slices.DeleteFunc(append(runs, run), func(r Run) bool { return r.To-r.From < 2 }), surplus
}

// CheckMerge returns the limit that a partition would be over if an operator made it, or nil.
func CheckMerge(joined keyspace.Range, bytes int64, s *wire.Settings) error {
	switch {
	case bytes > int64(s.SplitBytes):
		return fmt.Errorf("the joined partition would hold %d bytes, over the limit of %d", bytes, s.SplitBytes)
	case !s.ReshapeOff && InitialPartitions(s, joined.Share()) > 1:
		return fmt.Errorf("the joined partition's slice of the budget or warm throughput, %.0f units a second, would be over half the ceiling of %d",
			slice(s, joined.Share()), s.Ceiling)
	}
	return nil
}

// maxSamples bounds a History. Beyond that it errs toward the higher load.
const maxSamples = 8

// A History knows a partition's highest load within a sliding window. The zero History begins at time zero.
type History struct {
	begins  time.Duration // nothing is known of the time before
	samples []sample      // each lower and later than the one before; the last still holds
}

type sample struct {
	load  float64
	until time.Duration
}

// NewHistory returns that of a partition which has just been made by a split.
func NewHistory(now time.Duration) History { return History{begins: now} }

// Note takes the load that holds from now on.
func (h *History) Note(now, window time.Duration, load float64) {
	if n := len(h.samples); n > 0 {
		h.samples[n-1].until = now
	} else if load == 0 {
		return
	}
	h.samples = slices.DeleteFunc(h.samples, func(s sample) bool { return s.load <= load || s.until <= now-window })
	if n := len(h.samples); n == maxSamples {
		h.samples[n-2].until, h.samples = h.samples[n-1].until, h.samples[:n-1]
	}
	h.samples = append(h.samples, sample{load, math.MaxInt64})
}

// Peak returns the highest load in the window that ends now, or infinity if not all of that is known.
func (h *History) Peak(now, window time.Duration) float64 {
	if now-window < h.begins {
		return math.Inf(1)
	}
	return h.highest(now - window)
}

func (h *History) highest(after time.Duration) float64 {
	for _, s := range h.samples {
		if s.until > after {
			return s.load
		}
	}
	return 0
}

// Join takes in a neighbour's history. Their peaks may have come together, so they add up.
func (h *History) Join(now, window time.Duration, other History) {
	h.Note(now, window, h.highest(now-window)+other.highest(now-window))
	h.begins = max(h.begins, other.begins)
}
