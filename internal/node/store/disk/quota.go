package disk

import "math"

// An allowance is how much there is of one thing that a disk can run out of.
type allowance struct{ free, all uint64 }

var unlimited = allowance{math.MaxUint64, math.MaxUint64}

// within returns the stricter of the allowance and a quota. Zero is no limit. A soft one counts, since it turns hard in time.
func (a allowance) within(used, soft, hard uint64) allowance {
	for _, limit := range [...]uint64{soft, hard} {
		if free := limit - min(used, limit); limit != 0 && free < a.free {
			a = allowance{free, limit}
		}
	}
	return a
}

// A quota is what this process's user and group may yet take of a disk. The file system's own figures don't show that.
type quota struct{ bytes, inodes allowance }

var noQuota = quota{unlimited, unlimited}
