package split

import (
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	// scanSamples is enough to show where the scans of a partition begin, to a few percent of their demand.
	scanSamples = 32
	// Scans are far apart if they span wideShare of the range, or if the last is over leastLag behind the first.
	// The first tells at once of a parallel Scan, whose segments are spread over the whole range.
	wideShare = 0.25
	leastLag  = 5 * time.Second
)

// Scans remembers where the latest pages of a partition's scans began. The zero Scans is ready.
//
// A boundary helps only if it has pages on both sides at one time, as the segments of a parallel Scan have.
// Scans that all begin at one hash, or one that moves along the range, would bring all their demand to each piece
// in turn. That piece would split again, and every split adds to a scan's price.
type Scans struct {
	starts []uint64 // oldest first
	// How far the pages had come at markedAt, and at least leastLag before that.
	mark, oldMark uint64
	markedAt      time.Duration
}

// Note takes the hash at which a page begins.
func (s *Scans) Note(now time.Duration, hash uint64) {
	if len(s.starts) == scanSamples {
		s.starts = slices.Delete(s.starts, 0, 1)
	}
	s.starts = append(s.starts, hash)
	switch since := now - s.markedAt; {
	case since >= 2*leastLag: // the mark is that of scans which have ended
		s.oldMark, s.mark, s.markedAt = 0, hash, now
	case since >= leastLag:
		s.oldMark, s.mark, s.markedAt = s.mark, slices.Max(s.starts), now
	}
}

// Parallel reports whether the pages in this range keep going back to lower hashes, and far. To do so once may be a scan
// that follows another. And scans that follow each other closely would all be past a boundary soon after it was made.
func (s *Scans) Parallel(r keyspace.Range) bool {
	back := 0
	for i := 1; i < len(s.starts); i++ {
		if s.starts[i] < s.starts[i-1] {
			back++
		}
	}
	if back <= 1 {
		return false
	}
	lowest := slices.Min(s.starts)
	width := slices.Max(s.starts) - lowest
	lags := lowest < s.oldMark && (s.oldMark-lowest)/2 <= width // a mark far beyond them all is an earlier round's
	return lags || float64(width) >= wideShare*float64(r.Last-r.First)
}

// Spread divides so much demand among the hashes at which the pages began.
func (s *Scans) Spread(rate float64) []Key {
	var keys []Key
	for _, hash := range s.starts {
		keys = append(keys, Key{hash, rate / float64(len(s.starts))})
	}
	return keys
}

// WiderThanItsBudget reports whether a range would have been split in advance, if its table had partitions for its whole budget.
// Scans that aren't parallel may split it for their bytes until it no longer is. That bound keeps them from splitting it without end.
func WiderThanItsBudget(r keyspace.Range, s *wire.Settings) bool {
	return s.Warm != nil && float64(s.ReadBudget+s.WriteBudget)*r.Share() > float64(s.Ceiling)/2
}
