package share

import (
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
)

const (
	// Shared reads fill their partition up to fullShare of its ceiling. That keeps its bucket full, so
	// that writes to the same keys find room, and stays under the demand at which it would be split.
	// A range of one key can't be split, and has no neighbours to save up for. But a new leader's bucket starts empty, and must fill.
	fullShare, fullShareAlone = 0.85, 0.92
	// Readers wait no longer than any hot request may. If even that many reads don't fit, admission refuses some.
	longestGap = queue.HotPatience

	pacePeriod = 100 * time.Millisecond
)

// A Pace spaces the shared reads and the combined writes of one partition, so that they take what its other requests leave.
//
// Each item may be read at the same rate. After every period, that rate is scaled by how far the partition
// was over or under its mark. The ceiling's own level would be a quicker signal, but every bystander's
// request would then delay a read. The zero Pace is ready.
type Pace struct {
	share float64 // of the ceiling, for each item; zero stands for the most
	units float64 // in this period
	since time.Duration

	latest  uint64  // the hash of the latest shared read
	foreign float64 // units that other hashes have had since
}

// Count takes a request of this price, shared or not, that has been offered to the ceiling of a range, or a correction of its price.
//
// It returns the units that were withheld from a shared item for the sake of other keys. Those count as demand, since a
// split would give them to its readers as a shorter wait. Its readers themselves don't, or one key would always be split.
func (p *Pace) Count(now time.Duration, req *wire.Request, units float64, r keyspace.Range, ceiling uint64) (withheld float64) {
	if period := now - p.since; period >= pacePeriod {
		full, used := fullShare, max(p.units, 1)/period.Seconds()/float64(ceiling)
		if r.First == r.Last {
			full = fullShareAlone
		}
		least := 1 / (longestGap.Seconds() * float64(ceiling)) // any less would change no gap, and take longer to recover from
		p.share = min(max(p.itemShare()*full/used, least), full)
		p.units, p.since = 0, now
	}
	p.units += units
	if req.Hash != p.latest {
		p.foreign += units
	}
	if req.Readers > 1 && units > 0 {
		withheld = min(p.foreign, float64(req.Readers-1)*units, longestGap.Seconds()*float64(ceiling))
		p.latest, p.foreign = req.Hash, 0
	}
	return withheld
}

// Gap returns how long to leave between the reads, or the entries, of an item of this price.
func (p *Pace) Gap(units float64, ceiling uint64) time.Duration {
	seconds := max(units/p.itemShare(), 1/fullShareAlone) / float64(ceiling) // none costs less than a unit
	return time.Duration(min(seconds, longestGap.Seconds()) * float64(time.Second))
}

func (p *Pace) itemShare() float64 {
	if p.share == 0 {
		return fullShare
	}
	return p.share
}
