package peers

import (
	"slices"
	"time"
)

// Items are read by jobs, which no ping or shard waits for. So the disk's reads are timed too, and count as a shard's wait does.
// They are timed from outside, at no cost to them: their mean is the time that they spend under way, over how many end.

// readWindow is the time over which a mean is taken. Most of the latest few must be slow, so that a hiccup moves no leader.
const readWindow = time.Second

type readTimes struct {
	means [5]time.Duration // of the latest windows, oldest first

	began      time.Duration // the present window
	endedSince uint64        // the count at that time
	spent      time.Duration
	sampled    time.Duration
	underWay   int // at that time
}

// DiskReads takes how many reads of the disk are under way, and how many have ever ended. Call it before each Tick.
func (t *Tracker) DiskReads(now time.Duration, underWay int, ended uint64) {
	r := &t.reads
	r.spent += time.Duration(min(underWay, r.underWay)) * min(now-r.sampled, 2*Interval) // beyond that the whole process was held up
	r.sampled, r.underWay = now, underWay
	if now-r.began >= readWindow {
		copy(r.means[:], r.means[1:])
		r.means[len(r.means)-1] = r.spent / time.Duration(max(ended-r.endedSince, uint64(underWay), 1))
		r.began, r.endedSince, r.spent = now, ended, 0
	}
}

// usual returns how long a read takes, or zero if that is too short to count against this node or for another.
func (r *readTimes) usual() time.Duration {
	means := r.means
	slices.Sort(means[:])
	if median := means[len(means)/2]; median >= starvedAt/starvedRatio {
		return median
	}
	return 0
}

// DoubtsReads reports whether the node should keep reading its disk. One that leads nothing may not otherwise, and would seem to have recovered.
func (t *Tracker) DoubtsReads() bool { return slices.Max(t.reads.means[:]) >= starvedAt }
