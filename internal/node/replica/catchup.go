package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/node/store"
)

// A catchUp fetches, for a follower that is behind, entries that the leader has applied and no longer has in memory.
//
// Raft asks for entries and expects them at once. Where they would have to be read, it is told instead that they are gone,
// and that there is no snapshot just now, which makes it send nothing. Once they have been read, a heartbeat makes it ask again.
type catchUp struct {
	read    *LogRead // wanted or under way; one at a time
	started bool
	fetched []*raftpb.Entry
}

// A LogRead reads applied entries, which never change, on any goroutine.
type LogRead struct {
	span           store.Span
	from, maxBytes uint64
	entries        []*raftpb.Entry
}

// entries returns those that have been fetched, or has them fetched.
func (c *catchUp) entries(l *raftLog, from, to, maxBytes uint64) ([]*raftpb.Entry, error) {
	if fetched := c.fetched; len(fetched) > 0 && fetched[0].GetIndex() == from {
		c.fetched = nil
		return fetched, nil
	}
	if c.read == nil {
		c.read = &LogRead{span: l.span(from, to), from: from, maxBytes: maxBytes}
	}
	return nil, raft.ErrCompacted
}

// Run reads as many entries as fit a message. It gives up, and returns false, if those are more than the limit's bytes.
func (r *LogRead) Run(disk store.Reader, limit uint64) (done bool) {
	run := entryRun{next: r.from, maxBytes: r.maxBytes}
	scanLog(disk, r.span, false, func(e *raftpb.Entry) bool { return run.take(e) && run.bytes <= limit })
	r.entries = run.entries
	return run.bytes <= limit
}

// TakeLogRead returns a read to be run once the batch has been committed, or nil. LogWasRead must follow.
func (r *Replica) TakeLogRead() *LogRead {
	c := &r.catchUp
	if c.read == nil || c.started {
		return nil
	}
	c.started = true
	return c.read
}

// LogWasRead ends what TakeLogRead began. The caller must Flush.
func (r *Replica) LogWasRead() {
	if read := r.catchUp.read; r.lead != nil {
		r.catchUp = catchUp{fetched: read.entries}
		r.raft.Tick()
	} else {
		r.catchUp = catchUp{}
	}
}
