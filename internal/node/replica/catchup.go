package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"heatsink/internal/node/store"
)

const (
	// catchUpBytes of entries are sent at a time, which is a short turn for the follower. No fewer are read at a time.
	catchUpBytes = 64 << 10
	// maxLogReads is more than a leader has followers.
	maxLogReads = 4
	// largeEntry is about the most that a write logs: an item, and as much again for its result.
	largeEntry = 1 << 20
)

// A catchUp fetches, for followers that are behind, entries that the leader has applied and no longer has in memory.
//
// Raft asks for entries and expects them at once. Where they would have to be read, it is told instead that they are gone,
// and then that there is no snapshot just now, which makes it send nothing. Once they have been read, a heartbeat makes it ask again.
type catchUp struct {
	reads     []*LogRead // oldest first
	postponed bool       // the last answer to Raft was of that kind
}

// A LogRead reads applied entries, which never change, on any goroutine.
type LogRead struct {
	from          uint64 // the first entry that has yet to be taken
	logEnd        uint64 // where the log ended when the read was asked for
	started, done bool
	holds         uint64 // bytes: the most that it may bring while it runs, and then those that have yet to be taken

	span store.Span
	run  entryRun
}

// Run is the only method that any goroutine may call.
func (r *LogRead) Run(disk store.Reader) { scanLog(disk, r.span, false, r.run.take) }

// Bytes is how much it has read, up to one piece. The pause that this earns is fixed when the read ends,
// so charging for all of a large read would stall the follower long after the lateness had passed.
func (r *LogRead) Bytes() int { return int(min(r.run.bytes, catchUpBytes)) }

// take returns entries from an index on if they have been read, and then has the next ones read. Otherwise it has these read.
//
// Each read costs a wait in the leader's queues and a round trip, which on a busy leader are long. So a read takes in
// twice what was logged during the last, and the follower gains ground however long that was.
func (c *catchUp) take(l *raftLog, from, applied, maxBytes uint64) (entries []*raftpb.Entry) {
	piece := min(maxBytes, catchUpBytes)
	readBytes := piece
	if i := c.find(from); i >= 0 && c.reads[i].done {
		read := c.reads[i]
		entries = read.next(piece)
		from = read.from
		readBytes += 2 * (l.last.index - read.logEnd) * l.bytesPerEntry()
		if len(read.run.entries) == 0 {
			c.reads = slices.Delete(c.reads, i, i+1)
		}
	}
	if from <= applied && c.find(from) < 0 && c.makeRoom() {
		run := entryRun{next: from, maxBytes: min(readBytes, l.disk.LogLimits().InFlight/2)}
		c.reads = append(c.reads, &LogRead{from: from, logEnd: l.last.index, span: l.span(from, applied+1), run: run})
	}
	c.postponed = entries == nil
	return entries
}

// next removes and returns the first of the entries that have been read, up to so many bytes.
func (r *LogRead) next(maxBytes uint64) []*raftpb.Entry {
	piece := entryRun{next: r.from, maxBytes: maxBytes}
	for len(r.run.entries) > 0 && piece.take(r.run.entries[0]) {
		r.run.entries[0], r.run.entries = nil, r.run.entries[1:]
	}
	r.from, r.holds = piece.next, r.holds-piece.bytes
	return piece.entries
}

func (c *catchUp) find(from uint64) int {
	return slices.IndexFunc(c.reads, func(r *LogRead) bool { return r.from == from })
}

// makeRoom drops the oldest read if there are too many, unless that is still under way.
func (c *catchUp) makeRoom() bool {
	if len(c.reads) == maxLogReads && c.reads[0].done {
		c.reads = slices.Delete(c.reads, 0, 1)
	}
	return len(c.reads) < maxLogReads
}

// ReadAheadBytes returns what the reads that have been started hold, or may be about to. The host bounds the sum.
func (c *core) ReadAheadBytes() (sum uint64) {
	for _, r := range c.catchUp.reads {
		sum += r.holds
	}
	return sum
}

// dropUnwantedReads keeps only those that a follower is about to be sent. Others would hold memory that other partitions' reads wait for.
// Nothing is dropped for its age: on a late network each read would go just before it was asked for.
func (fs *followers) dropUnwantedReads() {
	fs.catchUp.reads = slices.DeleteFunc(fs.catchUp.reads, func(r *LogRead) bool {
		running := r.started && !r.done
		return !running && !fs.awaits(r.from)
	})
}

// awaits reports whether the entry is the next to be sent to a follower that answers. One whose full disk is spared
// doesn't count: what was read would be withheld, and the heartbeat that ends each read would ask for another, without a pause.
func (fs *followers) awaits(index uint64) (awaited bool) {
	fs.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		f := fs.find(id)
		awaited = awaited || f != nil && p.Next == index && !f.silent && !fs.sendsNothing(f) && fs.alive(fs.member(f))
	})
	return awaited && index > fs.log.record.Truncated
}

// WantsLogRead reports whether TakeLogRead has a read to give.
func (l *Leader) WantsLogRead() bool {
	return slices.ContainsFunc(l.catchUp.reads, func(r *LogRead) bool { return !r.started })
}

// LogReadIsOverdue reports whether more has been logged while a read waited than it would bring.
func (l *Leader) LogReadIsOverdue() bool {
	return slices.ContainsFunc(l.catchUp.reads, func(r *LogRead) bool {
		return !r.started && (l.log.last.index-r.logEnd)*l.log.bytesPerEntry() > catchUpBytes
	})
}

// HasMajorityInStep reports whether the leader can commit without the followers that are catching up.
func (l *Leader) HasMajorityInStep() bool {
	return l.followers.quorum(func(f *follower) bool { return f.confirmed && f.match >= l.state.Applied })
}

// CatchingUp yields the addresses of the followers that lack entries which have been applied here.
func (l *Leader) CatchingUp(yield func(address string) bool) {
	for _, f := range l.followers.list {
		if f.match < l.state.Applied && !yield(l.followers.member(f).Address) {
			return
		}
	}
}

// TakeLogRead returns a read to be run once the batch has been committed, or nil. LogWasRead must follow.
func (l *Leader) TakeLogRead() *LogRead {
	for _, read := range l.catchUp.reads {
		if !read.started {
			read.started, read.holds = true, max(read.run.maxBytes, largeEntry)
			return read
		}
	}
	return nil
}

// LogWasRead ends what TakeLogRead began. The caller must Flush.
func (l *Leader) LogWasRead(read *LogRead) {
	read.done, read.holds = true, read.run.bytes
	// A follower that is spared may lack the same entries. If it answered first they would be taken for it, withheld, and read again.
	for _, f := range l.followers.list {
		f.passedOver = f.passedOver || l.followers.sendsNothing(f)
	}
	l.raft.Tick()
}
