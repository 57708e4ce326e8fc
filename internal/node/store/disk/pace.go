package disk

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Every write to the store waits for a sync of the log, and that waits for whatever the disk was given before it.
// Left to itself, Pebble gives it megabytes to write at a time, and whole files to free. See journal/tail-latency.md.
const (
	// A flush or compaction writes a slice and then rests: 32 MB a second at most.
	slice = 128 << 10
	rest  = 4 * time.Millisecond
	// A dead file is freed by larger slices, fast enough for all that can write at once.
	deadSlice = 4 * slice

	// Flushes are behind once a second memtable has filled. Writes would stall at the fourth.
	memTablesBehind = 2
	// Compactions are behind once a read has this many layers to search in the top level. They begin at two.
	layersBehind = 5
	// Freeing is behind once the dead tables come to this, as when a large replica has gone.
	deadBehind = 256 << 20
	// Nothing is paced while the log takes this many bytes a second. Chores would then never
	// end, and reads would always have more places to search.
	busyLog = 12 << 20
	// lookEvery is how often a chore checks that.
	lookEvery = 20 * time.Millisecond
)

// flushCategory is how Pebble marks the output of flushes.
const flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"

// A pacer spreads the store's chores over time, for as long as that costs nothing. Once one
// is behind, or somebody waits for it, or room is scarce, or the log is busy, it runs as Pebble would run it.
type pacer struct {
	room    *room
	awaited atomic.Int32

	mu  sync.Mutex
	db  *pebble.DB // nil while it opens or closes
	log logRate
}

func (p *pacer) watch(db *pebble.DB) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.db = db
}

func (p *pacer) pressed(isBehind func(*pebble.Metrics) bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.db == nil || p.room.scarce() {
		return true
	}
	m := p.db.Metrics()
	return p.log.update(sinceStart(), m.WAL.BytesIn) > busyLog || isBehind(m)
}

// A logRate is how many bytes a second were logged between its last two readings.
type logRate struct {
	at        time.Duration
	bytes     uint64
	perSecond float64
}

func (r *logRate) update(now time.Duration, bytes uint64) (perSecond float64) {
	const shortest = 100 * time.Millisecond // or one large write would pass for a flood
	if now-r.at >= shortest {
		*r = logRate{now, bytes, float64(bytes-r.bytes) / (now - r.at).Seconds()}
	}
	return r.perSecond
}

// hurry suspends the pace until done is called.
func (p *pacer) hurry() (done func()) {
	p.awaited.Add(1)
	return func() { p.awaited.Add(-1) }
}

// A chore is the writing or freeing of one file.
type chore struct {
	*pacer
	isBehind func(*pebble.Metrics) bool

	looked time.Time
	urgent bool // and it stays so
}

// rest leaves the disk alone for a moment, or reports that there is no time to.
func (c *chore) rest() bool {
	if c.awaited.Load() > 0 {
		return false
	}
	if !c.urgent && time.Since(c.looked) >= lookEvery {
		c.looked, c.urgent = time.Now(), c.pressed(c.isBehind)
	}
	if !c.urgent {
		time.Sleep(rest)
	}
	return !c.urgent
}

// A pacedFS stands under Pebble, and applies a pacer.
type pacedFS struct {
	vfs.FS
	pacer        *pacer
	memTableSize uint64
	scrap        string // a folder that is emptied at start
}

func (p pacedFS) Unwrap() vfs.FS { return p.FS }

func (p pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	c := &chore{pacer: p.pacer}
	switch category {
	case flushCategory:
		c.isBehind = func(m *pebble.Metrics) bool { return m.MemTable.Size > memTablesBehind*p.memTableSize }
	case compactionCategory:
		c.isBehind = func(m *pebble.Metrics) bool { return m.Levels[0].Sublevels >= layersBehind || rewritesAreBehind(m) }
	case rewriteCategory:
		c.isBehind = rewritesAreBehind
	default:
		return file, nil
	}
	return &slicedFile{File: file, rest: c.rest}, nil
}

// Remove shortens a large file by slices first. A file system that tells the disk
// of each block it frees would otherwise keep it busy for about a millisecond a megabyte.
// Pebble removes them on a goroutine of their own, which holds no lock.
func (p pacedFS) Remove(name string) error {
	size := p.sizeIfDead(name)
	c := &chore{pacer: p.pacer, isBehind: func(m *pebble.Metrics) bool { return m.Table.ObsoleteSize+m.BlobFiles.ObsoleteSize > deadBehind }}
	// It is moved away, so that no crash, and no copy of the folder, finds half a file under its name.
	scrap := filepath.Join(p.scrap, filepath.Base(name))
	if size <= deadSlice || !c.rest() || p.Rename(name, scrap) != nil {
		return p.FS.Remove(name)
	}
	for size -= deadSlice; size > 0 && syscall.Truncate(scrap, size) == nil && c.rest(); {
		size -= deadSlice
	}
	return p.FS.Remove(scrap)
}

// sizeIfDead returns the size of a table, blob file or log that has no other name, and zero for anything else.
// A staged file lives on under the name that it was ingested by, and so may a backup's.
func (p pacedFS) sizeIfDead(name string) int64 {
	if kind := filepath.Ext(name); kind != ".sst" && kind != ".log" && !isBlob(name) {
		return 0
	}
	info, err := p.Stat(name)
	if err != nil {
		return 0
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); !ok || stat.Nlink != 1 {
		return 0
	}
	return info.Size()
}

// A slicedFile starts each slice on its way to the disk once it is written, so that the sync at its end is short.
type slicedFile struct {
	vfs.File
	rest func() bool // if set, it comes before each slice, and may leave that to Pebble

	written, sent int64
	dear          bool // this system can start a write only by a whole sync
}

func (f *slicedFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	f.written += int64(n)
	if end := f.written - f.written%slice; err == nil && end > f.sent && !f.dear {
		if f.sent = end; f.rest == nil || f.rest() {
			f.dear, err = f.SyncTo(end)
		}
	}
	return n, err
}
