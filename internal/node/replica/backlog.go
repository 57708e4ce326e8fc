package replica

import (
	"time"

	"heatsink/internal/rpc/wire"
)

// backlogPatience is time enough for a restart, or for a disk that is full only in passing.
const backlogPatience = time.Minute

// A backlog is the applied entries that a follower lacks. One that stays untaken can keep disks full in two ways.
// The others' logs hold it for a follower that is away, and their disks refuse writes for its sake.
// Or the follower's own disk is full, and is spared the very entries that would free it.
type backlog struct {
	stuckSince time.Duration // since when the follower has had one and logged none of it, or zero
	leftBehind bool          // full disks don't keep it, until the follower has logged something
	freeingTo  uint64        // the follower is sent the entries up to this one, though its disk is full

	// The partition's size and fence where the backlog begins. If this leader never saw the follower in step, they are later ones.
	bytes int64
	fence uint64
}

func (b *backlog) beginAt(st *wire.PartitionState) { b.bytes, b.fence = st.Bytes, st.Fence }

func (fs *followers) inStep(f *follower) bool { return f.match >= fs.state.Applied }

// reviewBacklogs ends a Flush. A leader that has a full disk, or a follower with one, has a Flush about every second.
func (fs *followers) reviewBacklogs(now time.Duration) {
	for _, f := range fs.list {
		switch b := &f.backlog; {
		case fs.inStep(f):
			b.stuckSince = 0
			b.beginAt(fs.state)
		case b.stuckSince == 0:
			b.stuckSince = now
		case now < b.stuckSince+backlogPatience:
		case !fs.haveRoom(wire.Fullness_FULL):
			b.stuckSince, b.leftBehind = now, b.leftBehind || fs.worthCutting(f)
		case f.fullness == wire.Fullness_FULL:
			if b.stuckSince = now; fs.wouldFree(f) {
				b.freeingTo = fs.state.Applied
				b.beginAt(fs.state)
			}
		}
	}
}

// worthCutting reports whether to make the follower need a snapshot, which its own disk may have no room for.
// That is not done to one that the majority needs, nor for a backlog that is small, unless the snapshot is smaller.
func (fs *followers) worthCutting(f *follower) bool {
	return fs.quorum(fs.inStep) && fs.backlogBytes(f) >= min(cutBytes, uint64(max(fs.state.Bytes, shedBytes)))
}

// wouldFree reports whether a backlog is worth the reserve of the follower's disk: it is small, and it either deletes
// more than it takes, or forgets request IDs and adds no items. Forgetting raises the fence, and little else does.
func (fs *followers) wouldFree(f *follower) bool {
	shrunk, forgot := f.backlog.bytes-fs.state.Bytes, f.backlog.fence != fs.state.Fence
	if shrunk < 0 || shrunk == 0 && !forgot {
		return false
	}
	bytes := fs.backlogBytes(f)
	return bytes < cutBytes && (forgot || uint64(shrunk) > bytes)
}

// backlogBytes goes by the follower's commit index too, since a new leader never learns the match of one that it spares.
func (fs *followers) backlogBytes(f *follower) uint64 {
	return fs.log.bytesAfter(max(f.match, f.commit))
}

// sendsNothing reports whether the follower's disk is full, and neither it nor the group would gain by more entries.
func (fs *followers) sendsNothing(f *follower) bool {
	return fs.needless(f) && (f.fullness != wire.Fullness_FULL || f.match >= f.backlog.freeingTo)
}

// needsNoLog is false during a rebuild, which would be in vain without the entries that follow its snapshot.
func (f *follower) needsNoLog() bool { return f.backlog.leftBehind && !f.rebuild.underWay() }
