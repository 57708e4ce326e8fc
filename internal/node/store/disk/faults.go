package disk

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func (e *Engine) check(err error) {
	if err != nil {
		e.fail(err)
	}
}

// fail ends the process. If the files are to blame, it tells the next run not to use them.
// Other errors, such as too many open files, must not cost the store: they can strike
// all three replicas at once.
func (e *Engine) fail(err error) {
	if isDamage(err) {
		slog.Error("the store is damaged; when restarted, this node will set it aside and be refilled", "dir", e.path(), "err", err)
		e.markDamaged(err)
	} else {
		slog.Error("the store can't go on", "dir", e.path(), "err", err)
	}
	e.options.exit()
}

func isDamage(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, syscall.EIO) || pebble.IsCorruptionError(err)
}

// markDamaged does its best on a disk that is failing. Should the mark be lost,
// the next run still meets the checksums, and treats the store as possibly rolled back.
func (e *Engine) markDamaged(why error) {
	note, err := e.options.fs.Create(e.path("DAMAGED"), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = io.WriteString(note, why.Error())
		err = errors.Join(err, note.Sync(), note.Close())
	}
	if err != nil {
		slog.Error("the store could not be marked as damaged; empty its folder before restarting", "err", err)
	}
}

// backgroundError hears of failed flushes and compactions, which Pebble would retry for ever.
func (e *Engine) backgroundError(err error) {
	if isDamage(err) {
		e.fail(err)
	} else if isNoRoom(err) {
		e.scheduler.pause()
	}
	slog.Warn("a flush or compaction failed", "err", err)
}

type logger struct{ engine *Engine }

func (logger) Infof(format string, args ...any)  { slog.Debug(fmt.Sprintf(format, args...)) }
func (logger) Errorf(format string, args ...any) { slog.Warn(fmt.Sprintf(format, args...)) }

func (l logger) Fatalf(format string, args ...any) {
	err := fmt.Errorf(format, args...)
	for _, arg := range args {
		if cause, ok := arg.(error); ok && isDamage(cause) {
			err = fmt.Errorf("%w: %w", errDamaged, err)
		}
	}
	l.engine.fail(err)
}

// synced never lets a failed sync return. The kernel has marked the lost pages clean,
// so a second try would succeed without writing them.
func (e *Engine) synced(err error) error {
	if err != nil && !isNoRoom(err) {
		err = fmt.Errorf("%w: a sync failed: %w", errDamaged, err)
	}
	e.check(err)
	return nil
}

// A guardedFS stands under Pebble, and decides what a lack of room or a failed sync means for each file that it writes.
type guardedFS struct {
	vfs.FS
	engine *Engine
}

func (g guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.guard(category, func() (vfs.File, error) { return g.FS.Create(name, category) })
}

func (g guardedFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.guard(category, func() (vfs.File, error) { return g.FS.ReuseForWrite(old, name, category) })
}

func (g guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	reads := &g.engine.reads
	defer reads.End(reads.Begin())
	file, err := g.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readFile{file, reads}, nil
}

func (g guardedFS) OpenDir(name string) (vfs.File, error) {
	return g.guard(vfs.WriteCategoryUnspecified, func() (vfs.File, error) { return g.FS.OpenDir(name) })
}

func (g guardedFS) Unwrap() vfs.FS { return g.FS }

func (g guardedFS) guard(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (file vfs.File, err error) {
	if err := g.engine.write(category, func() error { file, err = open(); return err }); err != nil {
		return nil, err
	}
	if category == logCategory {
		file = logFile{file, &g.engine.logCall}
	}
	return guardedFile{file, g.engine, category}, nil
}

// compactionCategory is how Pebble marks the output of compactions, but not of flushes.
const compactionCategory vfs.DiskWriteCategory = "pebble-compaction"

var errCramped = fmt.Errorf("what room is left is for the log: %w", syscall.ENOSPC)

// write waits for room, unless it is for a compaction. That holds its output and its input
// at once, so it may well be what took the room, and abandoning it gives the room back.
func (e *Engine) write(category vfs.DiskWriteCategory, write func() error) error {
	switch {
	case category != compactionCategory:
		return e.room.patiently(write)
	case !e.room.mayCompact():
		return errCramped
	}
	return write()
}

type guardedFile struct {
	vfs.File
	engine   *Engine
	category vfs.DiskWriteCategory
}

func (f guardedFile) Write(p []byte) (written int, err error) {
	err = f.engine.write(f.category, func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	f.engine.room.wrote(written)
	return written, err
}

// Preallocate only makes the log's syncs quicker, which is not worth a full disk's room.
func (f guardedFile) Preallocate(offset, length int64) error {
	room := f.engine.room
	if room.look(); room.full.Load() {
		return nil
	}
	defer room.wrote(int(length))
	return f.File.Preallocate(offset, length)
}

func (f guardedFile) Sync() error     { return f.sync(f.File.Sync) }
func (f guardedFile) SyncData() error { return f.sync(f.File.SyncData) }

func (f guardedFile) sync(sync func() error) error {
	began := time.Now()
	err := sync()
	if time.Since(began) > slowSync {
		f.engine.plodded.Store(true)
	}
	return f.engine.synced(err)
}

func (f guardedFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.engine.synced(err)
}
