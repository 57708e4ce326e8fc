package replica

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// LogLimits say when a log is cut, and how fast it is sent. Only a simulation has reason to differ from DefaultLogLimits.
type LogLimits struct {
	// A log is cut once this many entries, or cutBytes, are no longer needed. Such a cut may be a
	// range deletion, which reads must step over until it is compacted, so they are few.
	Cut uint64
	// This many applied entries stay, for a follower whose progress a new leader has yet to learn.
	Spare uint64
	// A leader keeps at least this much for a follower that is away, since a snapshot costs far more.
	Bytes uint64
	// A follower that doesn't answer is sent this many bytes and no more.
	InFlight uint64
}

// DefaultLogLimits are those of a real node.
var DefaultLogLimits = LogLimits{Cut: 1024, Spare: 128, Bytes: 32 << 20, InFlight: 8 << 20}

const (
	cutBytes = 4 << 20
	// Entries that every member has are cut for this little.
	earlyCutBytes = 16 << 10
	// While a snapshot is sent, hot keys may make the log this long, or as large as the partition.
	snapshotLogBytes = 512 << 20
	// Entries that wait to be applied are kept in memory up to this size. A follower that replays can log far ahead.
	maxTailBytes = 32 << 20
)

// A position names an entry. Of two logs, the one that ends at the later position is the better.
type position struct{ term, index uint64 }

func (p position) before(o position) bool {
	return p.term < o.term || p.term == o.term && p.index < o.index
}

// A logDisk is the part of a Host that a log needs.
type logDisk interface {
	LogLimits() LogLimits
	// Reader sees everything that has been written to Batch.
	Reader() store.Reader
	// Batch is committed once every replica with work to do has been flushed, or sooner, but never during one's Flush.
	Batch() store.ReadWriter
}

// raftLog is a replica's log on the disk. Only entries
// that have yet to be applied, or to end a rebuild, are kept in memory, so an idle replica holds none.
// The host bounds the sum of those (ShortenTail), and what it drops is read back when it is needed.
type raftLog struct {
	disk   logDisk
	name   Name
	record *wire.ReplicaRecord
	last   position
	// Every entry from runStart to the last has the last one's term, which answers nearly every call of Term.
	runStart  uint64
	tail      []*raftpb.Entry
	tailBytes uint64
	bytes     uint64 // an estimate, which leaves out what was written before this run
	inherited uint64 // the last entry that was written before this run
	// The index of the latest change of membership appended in this run.
	lastMembership uint64
}

func openLog(disk logDisk, name Name, record *wire.ReplicaRecord) *raftLog {
	l := &raftLog{disk: disk, name: name, record: record, last: position{record.TruncatedTerm, record.Truncated}}
	scanLog(disk.Reader(), l.span(record.Truncated+1, math.MaxUint64), true, func(e *raftpb.Entry) bool {
		l.last = position{e.GetTerm(), e.GetIndex()}
		return false
	})
	l.runStart, l.inherited = l.last.index, l.last.index
	return l
}

func (l *raftLog) key(index uint64) []byte {
	return store.Log.Key(l.name.Table, l.name.Partition, index)
}

func (l *raftLog) span(from, to uint64) store.Span {
	return store.Span{Start: l.key(from), End: l.key(to)}
}

func scanLog(disk store.Reader, span store.Span, reverse bool, visit func(*raftpb.Entry) bool) {
	disk.Scan(span, reverse, func(key, value []byte) bool {
		var e wire.LogEntry
		must(level.Unmarshal(value, &e))
		return visit(entryFromWire(&e, numberAt(key, 2)))
	})
}

// append writes the entries, in place of any that the log holds from the first one's index on.
func (l *raftLog) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	batch := l.disk.Batch()
	if first := entries[0].GetIndex(); first <= l.last.index {
		batch.DeleteSpan(l.span(first, l.last.index+1))
		for len(l.tail) > 0 && l.tail[len(l.tail)-1].GetIndex() >= first {
			l.forget(len(l.tail) - 1)
			l.tail = l.tail[:len(l.tail)-1]
		}
		l.runStart = first
	}
	for _, e := range entries {
		l.bytes += uint64(writeEntry(batch, l.key(e.GetIndex()), e))
		if e.GetTerm() != l.last.term {
			l.runStart = e.GetIndex()
		}
		if e.GetType() != raftpb.EntryNormal {
			l.lastMembership = e.GetIndex()
		}
		l.last = position{e.GetTerm(), e.GetIndex()}
		l.tailBytes += sizeOf(e)
	}
	l.tail = append(l.tail, entries...)
	l.release(l.last.index - min(l.last.index, l.entriesIn(maxTailBytes)))
}

// scratch holds buffers for entries on their way into a batch. Large ones would otherwise set off many collections.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

func writeEntry(w store.Writer, key []byte, e *raftpb.Entry) (size int) {
	stored, buf := entryToWire(e), scratch.Get().(*[]byte)
	defer scratch.Put(buf)
	size = stored.SizeVT()
	*buf = slices.Grow((*buf)[:0], size)[:size]
	_, err := stored.MarshalToSizedBufferVT(*buf)
	must(err)
	w.Set(key, *buf)
	return size
}

// offerToQuote comes before a command is applied, since the items that it writes are slices of its entry.
func (l *raftLog) offerToQuote(e *raftpb.Entry) {
	const dataField = 3 // of a wire.LogEntry, and its last
	if len(e.Data) < store.MinQuoted {
		return
	}
	if q, ok := l.disk.Batch().(store.Quoter); ok {
		head := protowire.AppendTag(marshal(&wire.LogEntry{Term: e.GetTerm()}), dataField, protowire.BytesType)
		q.QuoteFrom(l.key(e.GetIndex()), protowire.AppendVarint(head, uint64(len(e.Data))), e.Data)
	}
}

// release drops from memory the entries up to an index.
func (l *raftLog) release(index uint64) {
	for len(l.tail) > 0 && l.tail[0].GetIndex() <= index {
		l.forget(0)
		l.tail = l.tail[1:]
	}
	if len(l.tail) == 0 {
		l.tail = nil
	}
}

// forget lets go of an entry that is about to leave the tail. The library is given copies of the slice, never the tail itself.
func (l *raftLog) forget(i int) {
	l.tailBytes -= sizeOf(l.tail[i])
	l.tail[i] = nil
}

// TailBytes returns the size of the entries that the log keeps in memory.
func (c *core) TailBytes() uint64 { return c.log.tailBytes }

// ShortenTail drops the oldest of those, until they take no more than so many bytes.
func (c *core) ShortenTail(bytes uint64) {
	for c.log.tailBytes > bytes {
		c.log.release(c.log.tail[0].GetIndex())
	}
}

// inMemory reports whether the entries from an index on need no reading.
func (l *raftLog) inMemory(from uint64) bool { return len(l.tail) > 0 && from >= l.tail[0].GetIndex() }

func (l *raftLog) bytesPerEntry() uint64 { return l.bytes/max(l.last.index-l.record.Truncated, 1) + 1 }

// entriesIn returns about how many entries make up so many bytes.
func (l *raftLog) entriesIn(bytes uint64) uint64 { return bytes / l.bytesPerEntry() }

// trim cuts the log if that is worthwhile. It keeps the entries after wanted.
// The cut goes into the batch after what was applied, so no crash can keep the one without the other.
func (l *raftLog) trim(applied, wanted uint64) {
	limits := l.disk.LogLimits()
	length := l.last.index - l.record.Truncated
	if length < limits.Cut && l.bytes < cutBytes {
		return
	}
	perEntry := l.bytesPerEntry()
	to := min(wanted, applied-min(applied, limits.Spare, cutBytes/perEntry))
	if to <= l.record.Truncated {
		return
	}
	cut := to - l.record.Truncated
	if cut < limits.Cut && cut*perEntry < cutBytes {
		return
	}
	l.cut(to)
}

// cutEarly keeps no spare entries, so those up to the index must be of no use to any member.
// A cut costs little while its entries are in the store's ring, and those that stay there for long are written again.
func (l *raftLog) cutEarly(to uint64) {
	if cut := to - min(to, l.record.Truncated); cut*l.bytesPerEntry() >= earlyCutBytes {
		l.cut(to)
	}
}

// shed is cutEarly for a full disk, which may hold thousands of logs that are idle.
func (l *raftLog) shed(to uint64) {
	cut := to - min(to, l.record.Truncated)
	sizeUnknown := l.record.Truncated < l.inherited
	if sizeUnknown || cut > l.disk.LogLimits().Spare {
		l.cut(to)
	}
	l.cutEarly(to)
}

// cut drops the entries up to an index, which must have been applied.
func (l *raftLog) cut(to uint64) {
	if to <= l.record.Truncated {
		return
	}
	term, err := l.Term(to)
	must(err)
	batch := l.disk.Batch()
	batch.DeleteLongSpan(l.span(l.record.Truncated+1, to+1))
	perEntry := l.bytes/(l.last.index-l.record.Truncated) + 1
	l.bytes -= min(l.bytes, (to-l.record.Truncated)*perEntry)
	l.record.Truncated, l.record.TruncatedTerm = to, term
	l.saveRecord(batch)
}

// restart empties the log, which now follows on from a snapshot.
func (l *raftLog) restart(w store.Writer, at position) {
	w.DeleteSpan(l.span(0, math.MaxUint64))
	l.record.Truncated, l.record.TruncatedTerm, l.record.Heard = at.index, at.term, nil
	*l = raftLog{disk: l.disk, name: l.name, record: l.record, last: at, runStart: at.index}
	l.saveRecord(w)
}

func (l *raftLog) saveRecord(w store.Writer) {
	record := l.record
	if record.Commit > l.last.index { // between a snapshot and the entries that follow it
		record = record.CloneVT()
		record.Commit = l.last.index
	}
	w.Set(recordKey(l.name.Table, l.name.Partition, kindRecord), marshal(record))
}

// The methods below are those of raft.Storage.

func (l *raftLog) FirstIndex() (uint64, error) { return l.record.Truncated + 1, nil }
func (l *raftLog) LastIndex() (uint64, error)  { return l.last.index, nil }

func (l *raftLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.record.Truncated:
		return 0, raft.ErrCompacted
	case index == l.record.Truncated:
		return l.record.TruncatedTerm, nil
	case index > l.last.index:
		return 0, raft.ErrUnavailable
	case index >= l.runStart:
		return l.last.term, nil
	}
	entries, err := l.Entries(index, index+1, 0)
	if err != nil {
		return 0, err
	}
	return entries[0].GetTerm(), nil
}

func (l *raftLog) Entries(from, to, maxBytes uint64) ([]*raftpb.Entry, error) {
	if from <= l.record.Truncated {
		return nil, raft.ErrCompacted
	}
	run := entryRun{next: from, maxBytes: maxBytes}
	take := func(e *raftpb.Entry) bool { return run.take(e) && run.next < to }
	if l.inMemory(from) {
		for _, e := range l.tail[from-l.tail[0].GetIndex():] {
			if !take(e) {
				break
			}
		}
	} else {
		scanLog(l.disk.Reader(), l.span(from, to), false, take)
	}
	if len(run.entries) == 0 {
		return nil, fmt.Errorf("partition %016x: entry %d is missing from the log", l.name.Partition, from)
	}
	return run.entries, nil
}

// An entryRun gathers consecutive entries, up to so many bytes unless the first alone is more.
type entryRun struct {
	next, maxBytes uint64
	entries        []*raftpb.Entry
	bytes          uint64
}

// sizeOf is an upper bound on an entry's coded size: the library expects its own measure to be kept.
func sizeOf(e *raftpb.Entry) uint64 {
	const framing = 32
	return uint64(len(e.Data)) + framing
}

func (r *entryRun) take(e *raftpb.Entry) bool {
	bytes := r.bytes + sizeOf(e)
	if e.GetIndex() != r.next || len(r.entries) > 0 && bytes > r.maxBytes {
		return false
	}
	r.entries, r.bytes = append(r.entries, e), bytes
	r.next++
	return true
}
