package disk

import (
	"errors"
	"io"
	"sync"
	"time"
)

// A scan takes turns among up to a hundred blob files, and reads a run of blocks in each. Pebble would make two system calls, and
// wait for the disk, for every one. So a run is read a buffer at a time. It is often short, since it is one partition's
// share of one flush, so it is recognized at its second read. See journal/cheaper-repairs.md.
const (
	// A read may skip this much and still belong to a run: values that are dead, or were in the cache.
	runGap = 16 << 10
	// There are enough buffers for eight snapshots. One that has not been used for bufferIdle may go to another run.
	runBufferSize, runBufferCount, bufferIdle = 24 << 10, 2048, 500 * time.Millisecond
	// The system is asked to fetch meanwhile what a run should read within horizon, but no more than the run has read, or at first firstAhead.
	// A snapshot's runs are too slow for that. They would take seconds over it, and a system that is short of memory would drop it first.
	horizon, firstAhead, mostAhead = 200 * time.Millisecond, 64 << 10, 256 << 10
)

// A readAhead finds the runs among one blob file's reads.
type readAhead struct {
	mu   sync.Mutex
	runs [16]run // for the snapshots that are being sent, and the single reads among them
}

type run struct {
	start, end int64 // of its reads
	asked      int64 // the end of what the system has been asked for
	read       time.Duration
	fetched    time.Duration // when it last went to the file
	endThen    int64
	buffer     *runBuffer // which another run may have taken since
}

// follow takes a read, and returns the run that it continues, or nil.
func (a *readAhead) follow(now time.Duration, start, end int64) (*run, *runBuffer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	stalest := &a.runs[0]
	for i := range a.runs {
		r := &a.runs[i]
		if r.end != 0 && start >= r.end && start <= r.end+runGap {
			r.end, r.read = end, now
			return r, r.buffer
		}
		if r.read < stalest.read {
			stalest = r
		}
	}
	*stalest = run{start: start, end: end, read: now, fetched: now, endThen: end}
	return nil, nil
}

// fetched notes that a run has gone to the file, up to an offset. It returns what to ask the system for, if anything.
func (a *readAhead) fetched(now time.Duration, r *run, buffer *runBuffer, end int64) (from, length int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	window := min((r.end-r.endThen)*int64(horizon)/int64(max(now-r.fetched, 1)), max(r.end-r.start, firstAhead), mostAhead)
	if r.buffer, r.fetched, r.endThen = buffer, now, r.end; window < runBufferSize || r.asked-end > window/2 {
		return 0, 0
	}
	from = max(end, r.asked)
	r.asked = from + window
	return from, window
}

// A runBuffer holds some of a blob file.
type runBuffer struct {
	mu   sync.Mutex
	file *blobReader
	at   int64
	data []byte
	used time.Duration
}

// runBuffers are an engine's. Each is made when it is first needed.
type runBuffers struct {
	mu   sync.Mutex
	all  []*runBuffer
	next int
}

// take returns a locked buffer, or nil. It never takes one that is in use: too many runs would then each read a buffer for every block.
func (bs *runBuffers) take(now time.Duration) *runBuffer {
	const looks = 8
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for range min(looks, len(bs.all)) {
		bs.next = (bs.next + 1) % len(bs.all)
		if b := bs.all[bs.next]; b.mu.TryLock() {
			if now-b.used > bufferIdle {
				return b
			}
			b.mu.Unlock()
		}
	}
	if len(bs.all) == runBufferCount {
		return nil
	}
	b := &runBuffer{data: make([]byte, runBufferSize)}
	b.mu.Lock()
	bs.all = append(bs.all, b)
	return b
}

// lockFor returns the buffer, locked, if it still holds a run of the file that has come about as far as the offset. It accepts nil.
func (b *runBuffer) lockFor(f *blobReader, offset int64) *runBuffer {
	if b == nil || !b.mu.TryLock() {
		return nil
	}
	if b.file != f || offset < b.at || offset > b.at+runBufferSize+runGap {
		b.mu.Unlock()
		return nil
	}
	return b
}

// fill replaces what the buffer holds. It is short at the end of the file.
func (b *runBuffer) fill(f *blobReader, offset int64) error {
	n, err := f.readFile.ReadAt(b.data[:runBufferSize], offset)
	if errors.Is(err, io.EOF) {
		err = f.vouch()
	}
	if err != nil {
		n = 0
	}
	b.file, b.at, b.data = f, offset, b.data[:n]
	return err
}

// readInRuns is ReadAt.
func (f *blobReader) readInRuns(p []byte, offset int64) (n int, err error) {
	now, end := sinceStart(), offset+int64(len(p))
	r, b := f.ahead.follow(now, offset, end)
	if r == nil {
		return f.readFile.ReadAt(p, offset)
	}
	if len(p) > runBufferSize/2 {
		b = nil
	} else if b = b.lockFor(f, offset); b == nil {
		if b = f.engine.runBuffers.take(now); b != nil {
			b.file = nil
		}
	}
	if b == nil {
		n, err = f.readFile.ReadAt(p, offset)
	} else {
		defer b.mu.Unlock()
		if b.used = now; b.file == f && end <= b.at+int64(len(b.data)) {
			return copy(p, b.data[offset-b.at:]), nil
		}
		if err = b.fill(f, offset); err == nil && len(b.data) < len(p) {
			err = io.EOF
		}
		n, end = copy(p, b.data), offset+int64(len(b.data))
	}
	if from, length := f.ahead.fetched(now, r, b, end); length > 0 {
		_ = f.readFile.Prefetch(from, length) // it is only advice
	}
	return n, err
}

// Prefetch ignores Pebble's advice, which takes no account of how quick a run is.
func (*blobReader) Prefetch(_, _ int64) error { return nil }
