package disk

import (
	"math"
	"syscall"
)

// maxReservedInodes is enough for the files of the flushes and compactions that a deletion sets off.
// A file system with very few gives up a third of them instead.
const maxReservedInodes = 256

// roomInInodes returns the free inodes as bytes, at the rate by which the reserved ones come to the reserve.
// A store must make files in order to free any, so it may no more run out of inodes than of bytes.
func (r *room) roomInInodes(quota allowance) int64 {
	free, all := r.inodes(r.dir)
	if all == 0 || quota.free < free {
		free, all = quota.free, quota.all
	}
	reserved := min(all/3, maxReservedInodes)
	if r.reserve == 0 || free >= ballastBelow*reserved {
		return math.MaxInt64
	}
	return int64(free) * r.reserve / int64(reserved)
}

// countInodes returns zeros if it can't tell, as do file systems that have no limit.
func countInodes(dir string) (free, all uint64) {
	var disk syscall.Statfs_t
	if syscall.Statfs(dir, &disk) != nil {
		return 0, 0
	}
	return uint64(disk.Ffree), uint64(disk.Files)
}
