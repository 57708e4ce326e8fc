package disk

import (
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/node/store/ring"
)

// migrate gives a store a ring as it opens, if it is new or release 0.2 made it. It moves no data. The last batch in
// Pebble's log is the first record in the ring, and raises the label's format. A crash before it is synced leaves a store without a ring.
func (h *history) migrate() {
	if h.ring.Load() != nil {
		return
	}
	e := h.engine
	log, err := ring.Create(h.ringConfig())
	e.check(err)
	first := record{link: rand.Uint64()}
	at, _ := first.appendTo(log)
	e.check(log.Sync())

	// The label is amended and not replaced, since its first version is the only proof that the start of the history hasn't been lost.
	b := e.db.NewBatch()
	e.check(b.Merge(labelKey, fmt.Appendf(nil, `{"format":%d}`, ringFormat), nil)) // Pebble's merge appends

	h.now = checkpoint{record: at, tail: at}
	value := h.now.encode()
	e.check(h.chain.commit(b, first.link, value[:]))
	e.check(b.Close())
	e.Sync()
	h.ring.Store(log)
}

// A retiredLog is Pebble's write-ahead log, which goes nowhere once the store has a ring.
// Pebble's own switch can't be used: it is read before the database says whether it has a ring, and the move needs the log.
type retiredLog struct {
	vfs.File
	history *history
}

// newRetiredLog returns one that has no file.
func newRetiredLog(h *history) vfs.File { return retiredLog{vfs.NewMemFile(nil), h} }

func (f retiredLog) unless(call func() error) error {
	if f.history.ring.Load() != nil {
		return nil
	}
	return call()
}

func (f retiredLog) Write(p []byte) (int, error) {
	if f.history.ring.Load() != nil {
		return len(p), nil
	}
	return f.File.Write(p)
}

// Stat is called for a log that is reused. Pebble would panic if it failed.
func (f retiredLog) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	f.history.engine.check(err)
	return info, nil
}

func (f retiredLog) Sync() error     { return f.unless(f.File.Sync) }
func (f retiredLog) SyncData() error { return f.unless(f.File.SyncData) }

func (f retiredLog) Preallocate(offset, length int64) error {
	return f.unless(func() error { return f.File.Preallocate(offset, length) })
}

func (h *history) ringConfig() ring.Config {
	e := h.engine
	return ring.Config{FS: ringFS{guardedFS{e.options.fs, e}}, Dir: e.path("data"), Scratch: e.path("staging"), Size: ringSize * e.room.memTable, Patiently: e.room.patiently}
}

// ringCategory marks the ring's files. Only the zeros of a spare one are written in sequence, and it can be abandoned.
const ringCategory vfs.DiskWriteCategory = "ring"

// A ringFS stands under the ring, and treats failed syncs and reads as those of Pebble's files are treated.
// It leaves a lack of room to the ring, since a file that is released meanwhile may do instead.
type ringFS struct{ guardedFS }

func (r ringFS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := r.FS.Create(name, ringCategory)
	if err != nil {
		return nil, err
	}
	c := &chore{pacer: &r.engine.pacer, isBehind: func(*pebble.Metrics) bool { return false }}
	return &slicedFile{File: guardedFile{file, r.engine, ringCategory}, rest: c.rest}, nil
}

func (r ringFS) OpenReadWrite(name string, _ vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	e := r.engine
	file, err := r.FS.OpenReadWrite(name, ringCategory, options...)
	if err != nil {
		return nil, e.noteRead(name, err)
	}
	return guardedFile{logFile{readFile{File: file, engine: e, name: name}, &e.logCall}, e, ringCategory}, nil
}
