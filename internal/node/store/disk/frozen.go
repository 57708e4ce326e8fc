package disk

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Frozen reports whether a commit waits, while one call on the log has taken longer than the limit.
// Commits seldom wait for the disk: only the one that fills a memtable does, for its log to be closed.
// That takes several syncs, so each is timed by itself, or a slow disk would pass for a frozen one.
func (e *Engine) Frozen(limit time.Duration) bool {
	began := e.logCall.Load()
	return began != 0 && e.committing.Load() > 0 && sinceStart()-time.Duration(began) > limit
}

// Commits returns how many commits have ended, and whether one is under way. A snapshot's installation counts as one.
func (e *Engine) Commits() (ended uint64, underWay bool) {
	return e.committed.Load(), e.committing.Load() > 0 || e.installing.Load() > 0
}

// slowSync is so long that the few syncs which one commit may wait for could pass for a stall.
const slowSync = 250 * time.Millisecond

// Plodded reports whether a slow sync has ended since the last call: the disk is slow, but it answers.
func (e *Engine) Plodded() bool { return e.plodded.Swap(false) }

// Calls returns those of the options, or else the store's own.
func (e *Engine) Calls() *Calls { return e.options.Calls }

var start = time.Now()

func sinceStart() time.Duration { return max(time.Since(start), 1) }

// logCategory is how Pebble marks its write-ahead log.
const logCategory vfs.DiskWriteCategory = "pebble-wal"

// A logFile notes when the call in progress began. Pebble makes one at a time on its log, and so does the ring.
type logFile struct {
	vfs.File
	began *atomic.Int64
}

func (f logFile) begin() { f.began.Store(int64(sinceStart())) }

func (f logFile) Write(p []byte) (int, error) {
	f.begin()
	defer f.began.Store(0)
	return f.File.Write(p)
}

func (f logFile) WriteAt(p []byte, offset int64) (int, error) {
	f.begin()
	defer f.began.Store(0)
	return f.File.WriteAt(p, offset)
}

func (f logFile) Preallocate(offset, length int64) error {
	f.begin()
	defer f.began.Store(0)
	return f.File.Preallocate(offset, length)
}

func (f logFile) SyncData() error {
	f.begin()
	defer f.began.Store(0)
	return f.File.SyncData()
}

// A readFile notes the reads that fail.
type readFile struct {
	vfs.File
	engine *Engine
	name   string
	sum    *fileSum // nil if it has none
}

func (f readFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	return n, f.engine.noteRead(f.name, err)
}

func (f readFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if err != nil {
		return n, f.engine.noteRead(f.name, err)
	}
	if err := f.vouch(); err != nil {
		return 0, err
	}
	return n, nil
}

// vouch is checkSum, but doesn't return if the file is damaged.
func (f readFile) vouch() error {
	err := f.checkSum()
	if isDamage(err) {
		f.engine.fail(err)
	}
	return err
}

func (f readFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.engine.noteRead(f.name, err)
}
