package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A guardedFS stands under Pebble, and decides what a lack of room, a failed sync or a failed read means for each file.
// It lets nothing be changed once the store has failed.
type guardedFS struct {
	vfs.FS
	engine *Engine
}

func (g guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	switch h := &g.engine.history; {
	case category == logCategory && h.ring.Load() != nil:
		return newRetiredLog(h), nil
	case category == flushCategory:
		g.engine.syncRing() // or a crash could keep a batch's other writes, and lose its entries
	}
	create := func() (vfs.File, error) {
		return g.guard(category, func() (vfs.File, error) { return g.createSummed(name, category) })
	}
	if isBlob(name) && isAbandonable(category) {
		file, err := create()
		if err != nil {
			return nil, err
		}
		return &abandonableBlob{guardedFile: file.(guardedFile), remove: func() error { return g.FS.Remove(name) }}, nil
	}
	if !strings.HasPrefix(filepath.Base(name), "marker.") {
		return create()
	}
	// Pebble makes a manifest, makes a marker that names it, and removes the old marker, with no sync of
	// the folder between. A power cut must not keep a later step without the one before it.
	if err := g.engine.syncDir(filepath.Dir(name)); err != nil {
		return nil, err
	}
	marker, err := create()
	if err != nil {
		return nil, err
	}
	if err := g.engine.syncDir(filepath.Dir(name)); err != nil {
		return nil, errors.Join(err, marker.Close())
	}
	return marker, nil
}

func (g guardedFS) createSummed(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := g.FS.Create(name, category)
	if err != nil || !isSummed(name) {
		return file, err
	}
	g.engine.sums.forget(name)
	return &summedFile{File: file, sums: &g.engine.sums, path: name}, nil
}

func (g guardedFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if h := &g.engine.history; h.ring.Load() != nil { // Pebble reuses only its logs
		_ = g.FS.Remove(old) // it seldom exists, and whatever stays goes at the next start
		return newRetiredLog(h), nil
	}
	return g.guard(category, func() (vfs.File, error) { return g.FS.ReuseForWrite(old, name, category) })
}

func (g guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	// Pebble reads its last options only to compare them with the present ones, which the label's format
	// already settles. The file has no checksum, so a flipped bit would pass for a mismatch at every start.
	if strings.HasPrefix(filepath.Base(name), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil
	}
	file, err := g.openForReading(name, options...)
	if isBlob(name) && errors.Is(err, fs.ErrNotExist) { // Pebble would panic
		g.engine.fail(fmt.Errorf("%w: %w", errDamaged, err))
	}
	if err != nil {
		return nil, err
	}
	if isBlob(name) {
		return &blobReader{readFile: file}, nil
	}
	return file, nil
}

func (g guardedFS) openForReading(name string, options ...vfs.OpenOption) (readFile, error) {
	file, err := g.FS.Open(name, options...)
	return readFile{file, g.engine, name, g.engine.sums.of(name)}, g.engine.noteRead(name, err)
}

func (g guardedFS) List(dir string) ([]string, error) {
	names, err := g.FS.List(dir)
	return names, g.engine.noteRead(dir, err)
}

func (g guardedFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := g.FS.Stat(name)
	return info, g.engine.noteRead(name, err)
}

func (g guardedFS) OpenDir(name string) (vfs.File, error) {
	return g.guard(vfs.WriteCategoryUnspecified, func() (vfs.File, error) { return g.FS.OpenDir(name) })
}

func (g guardedFS) Remove(name string) error {
	g.engine.haltIfFailed()
	g.engine.sums.forget(name)
	return g.FS.Remove(name)
}

func (g guardedFS) Rename(old, name string) error {
	g.engine.haltIfFailed()
	return g.FS.Rename(old, name)
}

// Link rewords EPERM, by which Linux says that a file system has no hard links. Pebble copies the file after any other error.
func (g guardedFS) Link(old, name string) error {
	g.engine.haltIfFailed()
	err := g.FS.Link(old, name)
	if errors.Is(err, syscall.EPERM) {
		return fmt.Errorf("link %s: %w", name, syscall.ENOTSUP)
	}
	if sum := g.engine.sums.of(old); err == nil && sum != nil {
		g.engine.sums.add(name, sum)
	}
	return err
}

func (g guardedFS) Unwrap() vfs.FS { return g.FS }

func (g guardedFS) guard(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (file vfs.File, err error) {
	if err := g.engine.write(category, func() error { file, err = open(); return err }); err != nil {
		if category == logCategory { // Pebble would panic
			g.engine.fail(err)
		}
		return nil, err
	}
	if category == logCategory {
		file = logFile{file, &g.engine.logCall}
		return retiredLog{guardedFile{file, g.engine, category}, &g.engine.history}, nil
	}
	return guardedFile{file, g.engine, category}, nil
}

// compactionCategory is how Pebble marks the output of compactions, but not of flushes.
const compactionCategory vfs.DiskWriteCategory = "pebble-compaction"

// isAbandonable reports whether a file is a spare or only replaces others, so that nothing is lost if it is never finished.
func isAbandonable(category vfs.DiskWriteCategory) bool {
	return category == compactionCategory || category == rewriteCategory || category == ringCategory
}

var errCramped = fmt.Errorf("what room is left is for the log: %w", syscall.ENOSPC)

// write waits for room, unless it is for a compaction. That holds its output and its input
// at once, so it may well be what took the room, and abandoning it gives the room back.
func (e *Engine) write(category vfs.DiskWriteCategory, call func() error) error {
	write := func() error {
		e.haltIfFailed()
		return call()
	}
	switch {
	case !isAbandonable(category):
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
	return written, f.written(err)
}

// WriteAt is the ring's, which waits for room by itself.
func (f guardedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.engine.haltIfFailed()
	n, err := f.File.WriteAt(p, offset)
	return n, f.written(err)
}

// written lets a write fail only for lack of room. Pebble panics at some other failures, and retries the rest for ever.
func (f guardedFile) written(err error) error {
	if err != nil && !isNoRoom(err) {
		f.engine.fail(fmt.Errorf("a write failed: %w", err))
	}
	return err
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
	f.engine.haltIfFailed()
	began := time.Now()
	err := sync()
	if time.Since(began) > slowSync {
		f.engine.plodded.Store(true)
	}
	return f.engine.synced(err)
}

func (f guardedFile) SyncTo(length int64) (bool, error) {
	f.engine.haltIfFailed()
	full, err := f.File.SyncTo(length)
	return full, f.engine.synced(err)
}
