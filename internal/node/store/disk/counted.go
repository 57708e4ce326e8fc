package disk

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/sys/stall"
)

// Calls counts a store's calls to the disk while they are under way. None of them includes a wait for room.
type Calls struct {
	Reads   stall.Calls // that list, open and read files
	Changes stall.Calls // all the others
}

// A diskCall is one of [Calls].
type diskCall struct {
	calls *stall.Calls
	era   uint32
}

func (c *Calls) read() diskCall   { return diskCall{&c.Reads, c.Reads.Begin()} }
func (c *Calls) change() diskCall { return diskCall{&c.Changes, c.Changes.Begin()} }
func (c diskCall) end()           { c.calls.End(c.era) }

// A countedFS lies under everything else, so that no call escapes the count.
type countedFS struct {
	vfs.FS
	*Calls
}

func (c countedFS) Unwrap() vfs.FS { return c.FS }

func (c countedFS) file(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return countedFile{file, c.Calls}, nil
}

func (c countedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer c.read().end()
	return c.file(c.FS.Open(name, options...))
}

func (c countedFS) OpenDir(name string) (vfs.File, error) {
	defer c.read().end()
	return c.file(c.FS.OpenDir(name))
}

func (c countedFS) List(dir string) ([]string, error) {
	defer c.read().end()
	return c.FS.List(dir)
}

func (c countedFS) Stat(name string) (vfs.FileInfo, error) {
	defer c.read().end()
	return c.FS.Stat(name)
}

func (c countedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer c.change().end()
	return c.file(c.FS.Create(name, category))
}

func (c countedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer c.change().end()
	return c.file(c.FS.OpenReadWrite(name, category, options...))
}

func (c countedFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer c.change().end()
	return c.file(c.FS.ReuseForWrite(old, name, category))
}

func (c countedFS) Link(old, name string) error {
	defer c.change().end()
	return c.FS.Link(old, name)
}

func (c countedFS) Rename(old, name string) error {
	defer c.change().end()
	return c.FS.Rename(old, name)
}

func (c countedFS) Remove(name string) error {
	defer c.change().end()
	return c.FS.Remove(name)
}

func (c countedFS) MkdirAll(dir string, mode os.FileMode) error {
	defer c.change().end()
	return c.FS.MkdirAll(dir, mode)
}

func (c countedFS) Lock(name string) (io.Closer, error) {
	defer c.change().end()
	return c.FS.Lock(name)
}

func (c countedFS) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	defer c.change().end()
	return c.FS.GetDiskUsage(dir)
}

// RemoveAll takes a folder's files one at a time, since all of a large store's could pass for a stall.
func (c countedFS) RemoveAll(name string) error {
	look := c.read()
	info, err := os.Lstat(name) // which follows no link out of the folder
	look.end()
	if err == nil && info.IsDir() {
		children, _ := c.List(name) // the call below meets whatever fails here
		for _, child := range children {
			_ = c.RemoveAll(c.PathJoin(name, child))
		}
	}
	defer c.change().end()
	return c.FS.RemoveAll(name)
}

type countedFile struct {
	vfs.File
	*Calls
}

func (c countedFile) Read(p []byte) (int, error) {
	defer c.read().end()
	return c.File.Read(p)
}

func (c countedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer c.read().end()
	return c.File.ReadAt(p, offset)
}

func (c countedFile) Prefetch(offset, length int64) error {
	defer c.read().end()
	return c.File.Prefetch(offset, length)
}

func (c countedFile) Stat() (vfs.FileInfo, error) {
	defer c.read().end()
	return c.File.Stat()
}

func (c countedFile) Write(p []byte) (int, error) {
	defer c.change().end()
	return c.File.Write(p)
}

func (c countedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer c.change().end()
	return c.File.WriteAt(p, offset)
}

func (c countedFile) Preallocate(offset, length int64) error {
	defer c.change().end()
	return c.File.Preallocate(offset, length)
}

func (c countedFile) Sync() error {
	defer c.change().end()
	return c.File.Sync()
}

func (c countedFile) SyncData() error {
	defer c.change().end()
	return c.File.SyncData()
}

func (c countedFile) SyncTo(length int64) (bool, error) {
	defer c.change().end()
	return c.File.SyncTo(length)
}

func (c countedFile) Close() error {
	defer c.change().end()
	return c.File.Close()
}
