package disk

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/sys/wait"
)

// sums proves that each table and blob file is the one that was written under its name. Pebble's checksums
// are of single blocks, and its manifest has only sizes, so any other valid file of that size would pass.
//
// A file's sum is taken as it is written. To check it takes a reading of the whole file, which is therefore
// made only if the file's [stamp] has changed. See journal/bugs/k10-a-node-doesnt-notice-a-data.md.
type sums struct {
	engine *Engine
	byPath sync.Map // of *fileSum
	ledger sumLedger
	// unknown are the files that the start found without a sum: an earlier release wrote them, or a crash took their lines.
	unknown []string
	// stale says that the ledger has lines for files that are gone. Pebble may use their names again.
	stale bool
}

type fileSum struct {
	size    int64
	crc     uint32
	checked atomic.Pointer[stamp] // that of the file when it was last known to have this sum
}

// A stamp changes when a file is replaced or written to.
type stamp struct {
	inode    uint64
	modified int64
}

func stampOf(info vfs.FileInfo) stamp {
	s := stamp{modified: info.ModTime().UnixNano()}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		s.inode = stat.Ino
	}
	return s
}

func newFileSum(size int64, crc uint32, at stamp) *fileSum {
	sum := &fileSum{size: size, crc: crc}
	sum.checked.Store(&at)
	return sum
}

// isSummed reports whether a file is of a kind that is written once.
func isSummed(name string) bool {
	kind := filepath.Ext(name)
	return kind == ".sst" || kind == keptExtension || isBlob(name)
}

// of returns nil if the file has no sum.
func (s *sums) of(path string) *fileSum {
	found, _ := s.byPath.Load(path)
	sum, _ := found.(*fileSum)
	return sum
}

func (s *sums) add(path string, sum *fileSum) {
	s.byPath.Store(path, sum)
	s.ledger.add(path, sum)
}

func (s *sums) forget(path string) { s.byPath.Delete(path) }

// load checks every file before Pebble reads any.
func (s *sums) load() error {
	e := s.engine
	s.byPath.Clear()
	s.unknown, s.stale = nil, false
	names, err := e.fs.List(e.path("data"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	recorded, err := s.ledger.read()
	if err != nil {
		return err
	}
	for _, name := range names {
		if isSummed(name) {
			if err := s.loadOne(e.path("data", name), recorded[name]); err != nil {
				return err
			}
			delete(recorded, name)
		}
	}
	s.stale = len(recorded) > 0
	return nil
}

func (s *sums) loadOne(path string, sum *fileSum) error {
	info, err := s.engine.fs.Stat(path)
	if err != nil {
		return err
	}
	// The manifest judges a size. A release that keeps no sums may have reused the number of a file that never came into use.
	if sum == nil || sum.size != info.Size() {
		s.unknown = append(s.unknown, path)
		return nil
	}
	s.byPath.Store(path, sum)
	if stampOf(info) == *sum.checked.Load() {
		return nil
	}
	file, err := guardedFS{s.engine.options.fs, s.engine}.openForReading(path)
	if err != nil {
		return err
	}
	return errors.Join(file.checkSum(), file.Close())
}

// checkSum vouches for all that has been read from the file so far.
func (f readFile) checkSum() error {
	if f.sum == nil {
		return nil
	}
	info, err := f.Stat()
	if err != nil || info.Size() == f.sum.size && stampOf(info) == *f.sum.checked.Load() {
		return err
	}
	crc, err := crcOf(readFile{File: f.File, engine: f.engine, name: f.name}, info.Size())
	if err != nil {
		return err
	}
	if crc != f.sum.crc {
		return fmt.Errorf("%w: %s is not the file that was written under that name", errDamaged, f.name)
	}
	f.sum.checked.Store(new(stampOf(info)))
	return nil
}

func crcOf(file io.ReaderAt, size int64) (uint32, error) {
	h := crc32.NewIEEE()
	_, err := io.CopyBuffer(h, io.NewSectionReader(file, 0, size), make([]byte, slice))
	return h.Sum32(), err
}

// learnAfter leaves the disk to the node's start.
const learnAfter = time.Second

// learnUnknown takes the files without a sum as it finds them, at a compaction's pace. It leaves failed reads to those who need the data.
func (s *sums) learnUnknown(ctx context.Context) {
	wait.For(ctx, learnAfter)
	for _, path := range s.unknown {
		if ctx.Err() != nil {
			return
		}
		if file, err := s.engine.options.fs.Open(path); err == nil {
			s.learn(ctx, path, file)
			_ = file.Close() // it was only read
		}
	}
}

func (s *sums) learn(ctx context.Context, path string, file vfs.File) {
	info, err := file.Stat()
	if err != nil {
		return
	}
	if crc, err := crcOf(restingReader{ctx, file}, info.Size()); err == nil {
		s.add(path, newFileSum(info.Size(), crc, stampOf(info)))
	}
}

type restingReader struct {
	ctx  context.Context
	file io.ReaderAt
}

func (r restingReader) ReadAt(p []byte, offset int64) (int, error) {
	if !wait.For(r.ctx, rest) {
		return 0, r.ctx.Err()
	}
	return r.file.ReadAt(p, offset)
}

// A summedFile gets its sum once all of it is durable, so that no power cut can leave it with another.
type summedFile struct {
	vfs.File
	sums    *sums
	path    string
	size    int64
	crc     uint32 // not by Castagnoli's polynomial, which the blocks' own checksums might cancel
	durable bool
}

func (f *summedFile) Write(p []byte) (int, error) {
	crc := crc32.Update(f.crc, crc32.IEEETable, p) // a write that succeeds may change p
	n, err := f.File.Write(p)
	if n < len(p) {
		crc = crc32.Update(f.crc, crc32.IEEETable, p[:n])
	}
	f.size, f.crc, f.durable = f.size+int64(n), crc, false
	return n, err
}

func (f *summedFile) Sync() error     { return f.synced(f.File.Sync()) }
func (f *summedFile) SyncData() error { return f.synced(f.File.SyncData()) }

func (f *summedFile) synced(err error) error {
	f.durable = err == nil
	return err
}

func (f *summedFile) Close() error {
	var at stamp // without one, the first read checks the file
	if info, err := f.Stat(); err == nil {
		at = stampOf(info)
	}
	if f.durable {
		f.sums.add(f.path, newFileSum(f.size, f.crc, at))
	}
	return f.File.Close()
}
