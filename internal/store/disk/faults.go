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

// maxLastRoom is enough for the flushes and compactions that are under way.
const maxLastRoom = 256 << 20

// Fullness looks at the disk. It is full once it is down to its reserve, and stays so until a quarter
// more than that is free, so that the answer doesn't flutter. It is spent once most of the reserve is gone too.
func (e *Engine) Fullness() (full, spent bool) {
	if usage, err := e.fs.GetDiskUsage(e.path()); err == nil {
		need := uint64(e.options.Reserve)
		if e.full.Load() {
			need += need / 4
		}
		e.full.Store(usage.AvailBytes < need)
		spent = usage.AvailBytes < uint64(min(e.options.Reserve/4, maxLastRoom))
	}
	spent = spent || e.WaitingForRoom()
	return e.full.Load() || spent, spent
}

// WaitingForRoom reports whether the reserve is gone too, so that some write is blocked until space is freed.
func (e *Engine) WaitingForRoom() bool { return e.starved.Load() > 0 }

// patiently repeats a write for as long as it fails for lack of room. Unlike a sync, a write
// that failed has lost nothing, and to Pebble it is then merely slow instead of fatal.
func (e *Engine) patiently(write func() error) error {
	const retryEvery = 100 * time.Millisecond
	err := write()
	if !isNoRoom(err) {
		return err
	}
	slog.Error("the disk has no room at all; waiting for some", "dir", e.path())
	e.starved.Add(1)
	defer e.starved.Add(-1)
	for ; isNoRoom(err); err = write() {
		time.Sleep(retryEvery)
	}
	return err
}

func isNoRoom(err error) bool {
	return err != nil && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT))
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

// A guardedFS stands under Pebble, and applies patiently and synced to every file that it writes.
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

func (g guardedFS) OpenDir(name string) (vfs.File, error) {
	return g.guard(vfs.WriteCategoryUnspecified, func() (vfs.File, error) { return g.FS.OpenDir(name) })
}

func (g guardedFS) Unwrap() vfs.FS { return g.FS }

func (g guardedFS) guard(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (file vfs.File, err error) {
	if err := g.engine.patiently(func() error { file, err = open(); return err }); err != nil {
		return nil, err
	}
	if category == logCategory {
		file = logFile{file, &g.engine.logCall}
	}
	return guardedFile{file, g.engine}, nil
}

type guardedFile struct {
	vfs.File
	engine *Engine
}

func (f guardedFile) Write(p []byte) (written int, err error) {
	err = f.engine.patiently(func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	return written, err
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
