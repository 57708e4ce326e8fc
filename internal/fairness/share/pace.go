package share

import "time"

const (
	// Shared reads fill their partition up to fullShare of its ceiling. That keeps its bucket full, so
	// that writes to the same keys find room, and stays under the demand at which it would be split.
	fullShare = 0.85
	// An item's reads are never slowed to under leastShare of the ceiling, nor spaced by more than longestGap.
	// If that much doesn't fit, they are hot requests like any other: some are refused, and the partition splits.
	leastShare = 0.1
	longestGap = 100 * time.Millisecond

	pacePeriod = 100 * time.Millisecond
)

// A Pace spaces the shared reads of one partition, so that they take what its other requests leave.
//
// Each item may be read at the same rate. After every period, that rate is scaled by how far the partition
// was over or under its mark. The ceiling's own level would be a quicker signal, but every bystander's
// request would then delay a read. The zero Pace is ready.
type Pace struct {
	share float64 // of the ceiling, for each item; zero stands for the most
	units float64 // in this period
	since time.Duration
}

// Count takes the price of a request, shared or not, that has been offered to the partition's ceiling.
func (p *Pace) Count(now time.Duration, units uint32, ceiling uint64) {
	if period := now - p.since; period >= pacePeriod {
		used := max(p.units, 1) / period.Seconds() / float64(ceiling)
		p.share = min(max(p.itemShare()*fullShare/used, leastShare), fullShare)
		p.units, p.since = 0, now
	}
	p.units += float64(units)
}

// Gap returns how long to leave between the reads of an item of this price.
func (p *Pace) Gap(units uint32, ceiling uint64) time.Duration {
	seconds := float64(units) / (p.itemShare() * float64(ceiling))
	return time.Duration(min(seconds, longestGap.Seconds()) * float64(time.Second))
}

func (p *Pace) itemShare() float64 {
	if p.share == 0 {
		return fullShare
	}
	return p.share
}
