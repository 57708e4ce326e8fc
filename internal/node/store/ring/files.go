package ring

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/sys/pagecache"
)

// Extension ends the name of each of a ring's files. The rest is the number of its first block.
const Extension = ".ring"

const (
	filesInRing  = 64
	smallestFile = 256 << 10
)

// A segment is one open file. It has its full length from the moment that it has its name.
type segment struct {
	vfs.File
	path       string
	first, end uint64 // blocks
}

func (s *segment) offset(blocks run) int64 { return int64(blocks.first-s.first) * blockSize }

func (s *segment) read(blocks run) error {
	n, err := s.ReadAt(blocks.bytes, s.offset(blocks))
	switch {
	case n == len(blocks.bytes):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: %s has been cut short", ErrDamaged, s.path)
	}
	return err
}

// uncache comes before a file is overwritten. Linux may cache a file in pieces of a megabyte or more,
// and would treat a whole piece as dirty at each write of one block.
func (s *segment) uncache() { pagecache.Drop(s.Fd()) }

// segments follow one another without a gap.
type segments []*segment

func (all segments) end() uint64 {
	if len(all) == 0 {
		return 0
	}
	return all[len(all)-1].end
}

func (all segments) bytes() int64 {
	if len(all) == 0 {
		return 0
	}
	return int64(all.end()-all[0].first) * blockSize
}

// each divides the blocks among the files that they belong in.
func (all segments) each(blocks run, do func(*segment, run) error) error {
	i := sort.Search(len(all), func(i int) bool { return all[i].end > blocks.first })
	for ; len(blocks.bytes) > 0; i++ {
		if i == len(all) || all[i].first > blocks.first {
			panic(fmt.Sprintf("ring: block %d has been released, or never had a file", blocks.first))
		}
		size := min(len(blocks.bytes), int(all[i].end-blocks.first)*blockSize)
		if err := do(all[i], run{blocks.first, blocks.bytes[:size]}); err != nil {
			return err
		}
		blocks = run{all[i].end, blocks.bytes[size:]}
	}
	return nil
}

// files are a ring's files.
type files struct {
	Config
	naming sync.Mutex               // for changes to inUse. A sync takes it only if it has run out of files
	inUse  atomic.Pointer[segments] // replaced, never altered. Their names are durable
	strays []*segment               // found at the start, and no part of the log
}

func (f *files) list() segments { return *f.inUse.Load() }

func (f *files) usualBlocks() uint64 {
	return uint64(max(f.Size/filesInRing, smallestFile)) / blockSize
}

func (f *files) pathOf(first uint64) string {
	return filepath.Join(f.Dir, fmt.Sprintf("%016d%s", first, Extension))
}

// openFiles opens every file, in order, as a stray.
func openFiles(c Config) (*files, error) {
	f := &files{Config: c}
	f.inUse.Store(new(segments))
	names, err := c.FS.List(c.Dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		first, err := strconv.ParseUint(strings.TrimSuffix(name, Extension), 10, 64)
		if err != nil || name != filepath.Base(f.pathOf(first)) {
			continue
		}
		s, err := f.open(first)
		if err != nil {
			return nil, errors.Join(err, f.close())
		}
		f.strays = append(f.strays, s)
	}
	return f, nil
}

func (f *files) open(first uint64) (*segment, error) {
	path := f.pathOf(first)
	file, err := f.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified, vfs.RandomReadsOption) // reading ahead would undo uncache
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &segment{file, path, first, first + uint64(info.Size())/blockSize}, nil
}

// useFrom takes into use the stray that holds a block, and those that follow it without a gap.
func (f *files) useFrom(block uint64) {
	var used segments
	for _, s := range f.strays {
		if s.first <= block && block < s.end {
			used = segments{s}
		} else if len(used) > 0 && s.first == used.end() && s.end > s.first {
			used = append(used, s)
		}
	}
	f.strays = slices.DeleteFunc(f.strays, func(s *segment) bool { return slices.Contains(used, s) })
	f.inUse.Store(&used)
}

// removeStrays also makes the other files' names durable, which a run that was killed may not have done.
func (f *files) removeStrays() error {
	err := f.remove(f.strays)
	f.strays = nil
	return errors.Join(err, f.syncDir())
}

func (f *files) syncDir() error {
	dir, err := f.FS.OpenDir(f.Dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (f *files) close() (err error) {
	for _, s := range slices.Concat(f.list(), f.strays) {
		err = errors.Join(err, s.Close())
	}
	return err
}

// store writes and syncs the blocks. The block after them has a file first, so a log that ends where its files do has lost one.
func (f *files) store(blocks run) error {
	err := f.Patiently(func() error {
		if err := f.extend(blocks.end() + 1); err != nil {
			return err
		}
		return f.list().each(blocks, func(s *segment, part run) error {
			_, err := s.WriteAt(part.bytes, s.offset(part))
			return err
		})
	})
	if err != nil {
		return err
	}
	return f.list().each(blocks, func(s *segment, _ run) error { return s.SyncData() })
}

// extend makes sure of files for all blocks before one, as quickly as it can.
func (f *files) extend(end uint64) error {
	have := f.list().end()
	if have >= end {
		return nil
	}
	size := int64((end-have-1)/f.usualBlocks()+1) * int64(f.usualBlocks()) * blockSize
	return f.add("needed", func(file vfs.File) error {
		_ = file.Preallocate(0, size) // not every file system can
		_, err := file.WriteAt([]byte{0}, size-1)
		return err
	})
}

// provide is extend with time to spare. Only blocks that have been written can be overwritten without a change of metadata.
func (f *files) provide(end uint64) error {
	for f.list().end() < end {
		err := f.add("spare", func(file vfs.File) (err error) {
			zeros := make([]byte, smallestFile/2)
			for left := int(f.usualBlocks()) * blockSize; left > 0 && err == nil; left -= len(zeros) {
				_, err = file.Write(zeros[:min(left, len(zeros))])
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// add makes a file under a scratch name, and then puts it after the last.
func (f *files) add(scratch string, fill func(vfs.File) error) error {
	path := filepath.Join(f.Scratch, scratch+Extension)
	file, err := f.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = fill(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, f.FS.Remove(path))
	}
	return f.attach(path)
}

// attach moves a file to the end of the ring, or else removes it.
func (f *files) attach(path string) error {
	f.naming.Lock()
	defer f.naming.Unlock()
	all := f.list()
	if err := f.FS.Rename(path, f.pathOf(all.end())); err != nil {
		return errors.Join(err, f.FS.Remove(path))
	}
	if err := f.syncDir(); err != nil {
		return err
	}
	s, err := f.open(all.end())
	if err != nil {
		return err
	}
	s.uncache()
	f.inUse.Store(new(append(slices.Clip(all), s)))
	return nil
}

// trim removes the files that begin at or after a block. It calls detached before the slow part, once they are out of use.
func (f *files) trim(block uint64, detached func()) error {
	f.naming.Lock()
	defer f.naming.Unlock()
	all := f.list()
	kept := sort.Search(len(all), func(i int) bool { return all[i].first >= block })
	f.inUse.Store(new(all[:kept]))
	detached()
	return f.remove(all[kept:])
}

func (f *files) remove(some []*segment) (err error) {
	for _, s := range some {
		err = errors.Join(err, s.Close(), f.FS.Remove(s.path))
	}
	return err
}

// release reuses the files that end before a block, as far as the ring's size allows.
func (f *files) release(block uint64) error {
	for f.list()[0].end <= block {
		f.naming.Lock()
		all := f.list()
		f.inUse.Store(new(all[1:]))
		f.naming.Unlock()
		dispose := f.attach
		if all.bytes() > f.Size {
			dispose = f.FS.Remove
		}
		if err := errors.Join(all[0].Close(), dispose(all[0].path)); err != nil {
			return err
		}
	}
	return nil
}
