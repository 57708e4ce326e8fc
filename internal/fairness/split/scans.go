package split

import "slices"

// scanSamples is enough to show where the scans of a partition begin, to a few percent of their demand.
const scanSamples = 32

// Scans remembers where the latest pages of a partition's scans began. The zero Scans is ready.
//
// A boundary helps only if it has pages on both sides at one time, as the segments of a parallel Scan have.
// Scans that all begin at one hash, or one that moves along the range, would bring all their demand to each piece
// in turn. That piece would split again, and every split adds to a scan's price.
type Scans struct {
	starts []uint64 // oldest first
}

// Note takes the hash at which a page begins.
func (s *Scans) Note(hash uint64) {
	if len(s.starts) == scanSamples {
		s.starts = slices.Delete(s.starts, 0, 1)
	}
	s.starts = append(s.starts, hash)
}

// Parallel reports whether the pages keep going back to lower hashes. To do so once may be a scan that follows another.
func (s *Scans) Parallel() bool {
	back := 0
	for i := 1; i < len(s.starts); i++ {
		if s.starts[i] < s.starts[i-1] {
			back++
		}
	}
	return back > 1
}

// Spread divides so much demand among the hashes at which the pages began.
func (s *Scans) Spread(rate float64) []Key {
	var keys []Key
	for _, hash := range s.starts {
		keys = append(keys, Key{hash, rate / float64(len(s.starts))})
	}
	return keys
}
