package replica

import (
	"time"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

const (
	// backlogPatience is time enough for a disk that is full only in passing.
	backlogPatience = time.Minute
	// weighBytes of a backlog are read in one turn, since many partitions may have one at once.
	weighBytes = 256 << 10
)

// A backlog is the applied entries that a follower lacks. If its disk is full, it may be spared the very ones that would free it.
type backlog struct {
	stuckSince time.Duration // since when the follower has had one and logged none of it, or zero
	freeingTo  uint64        // the follower is sent the entries up to this one, though its disk is full
	givenUp    bool          // the log is not kept for the follower, until there is news of its node

	// The partition's size and fence where the backlog begins. If this leader never saw the follower in step, they are later ones.
	bytes int64
	fence uint64

	// The entries after one index and up to another have been found to take so many bytes.
	weighedFrom, weighedTo, weight uint64
}

func (b *backlog) beginAt(st *wire.PartitionState) {
	b.bytes, b.fence = partition.StoredBytes(st), st.Fence
}

// reviewBacklogs ends a Flush. A leader that has a full disk, or a follower with one, has a Flush about every second.
func (fs *followers) reviewBacklogs(now time.Duration) {
	for _, f := range fs.list {
		switch b := &f.backlog; {
		case f.match >= fs.state.Applied:
			b.stuckSince = 0
			b.beginAt(fs.state)
		case b.stuckSince == 0:
			b.stuckSince = now
		case now < b.stuckSince+backlogPatience:
		case fs.shouldGiveUp(f):
			b.givenUp = true
			fs.log.cut(fs.doneWith())
		case fs.haveRoom(wire.Fullness_FULL) && f.fullness == wire.Fullness_FULL && fs.wouldFree(f):
			b.stuckSince, b.freeingTo = now, fs.state.Applied
			b.beginAt(fs.state)
		}
	}
}

// shouldGiveUp reports whether the log is kept for a follower that is down and could do without it, though it takes more
// than its share of the disk, or writes are refused for want of room.
// The follower's snapshot must fit beside its old copy, and it can't be asked. So it is taken to have the room that the leader would have without logs.
func (fs *followers) shouldGiveUp(f *follower) bool {
	const slack = 2 // a snapshot also has the results of writes, and indexes
	space, size := fs.host.Space(), partition.StoredBytes(fs.state)
	kept := (fs.log.last.index - max(f.match, fs.log.record.Truncated)) * fs.log.bytesPerEntry()
	costly := !fs.haveRoom(wire.Fullness_FULL) || int64(kept) > space.BacklogFor(size)
	return costly && !fs.alive(fs.member(f)) && !f.full() && space.RoomWithoutLogs() > slack*size
}

// wouldFree reports whether a backlog is worth the reserve of the follower's disk: it is small, and it either deletes
// more than it takes, or forgets request IDs and adds no items. Forgetting raises the fence, and little else does.
func (fs *followers) wouldFree(f *follower) bool {
	shrunk, forgot := f.backlog.bytes-partition.StoredBytes(fs.state), f.backlog.fence != fs.state.Fence
	if shrunk < 0 || shrunk == 0 && !forgot || f.holds() < fs.log.record.Truncated {
		return false
	}
	bytes, whole := fs.weigh(f)
	return whole && bytes < cutBytes && (forgot || uint64(shrunk) > bytes)
}

// holds returns how far the follower's log is known to reach. A new leader never learns the match of one that it spares.
func (f *follower) holds() uint64 { return max(f.match, f.commit) }

// weigh reads a little more of the follower's backlog, up to cutBytes in all, and returns its size so far.
// The log's own estimate is by its mean entry, and so far out for deletes that follow large writes, or the reverse.
func (fs *followers) weigh(f *follower) (bytes uint64, whole bool) {
	b := &f.backlog
	if from := max(f.holds(), fs.log.record.Truncated); from != b.weighedFrom {
		b.weighedFrom, b.weighedTo, b.weight = from, from, 0
	}
	if b.weight < cutBytes && b.weighedTo < fs.state.Applied {
		run := entryRun{next: b.weighedTo + 1, maxBytes: weighBytes}
		scanLog(fs.host.Reader(), fs.log.span(run.next, fs.state.Applied+1), false, run.take)
		b.weighedTo, b.weight = run.next-1, b.weight+run.bytes
	}
	return b.weight, b.weighedTo >= fs.state.Applied
}

// sendsNothing reports whether the follower's disk is full, and neither it nor the group would gain by more entries.
func (fs *followers) sendsNothing(f *follower) bool {
	return fs.needless(f) && (f.fullness != wire.Fullness_FULL || f.match >= f.backlog.freeingTo)
}
