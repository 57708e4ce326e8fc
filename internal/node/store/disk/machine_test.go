package disk

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const pageSize = 4096

// A machine is a disk under a cache like Linux's: the pages of a failed sync stay readable, and no later sync writes them.
type machine struct {
	mu     sync.Mutex // held during each call, so none is under way once its process has ended
	disk   *vfs.MemFS
	cached map[string]*cachedPages // by the files' present names
}

type cachedPages struct {
	dirty   map[int64][]byte // what the disk has in place of each page that was written since the last sync
	dropped map[int64][]byte // the pages that only the cache has
}

func newMachine(disk *vfs.MemFS) *machine {
	return &machine{disk: disk, cached: map[string]*cachedPages{}}
}

// afterPowerCut returns another machine, whose disk has kept so much of what waited for a sync.
func (m *machine) afterPowerCut(percent int) *machine {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, folder := range []string{"/node", dataDir} {
		if dir, err := m.disk.OpenDir(folder); err == nil && percent == 100 {
			_ = dir.Sync() // a clone by itself undoes every removal that wasn't synced
		}
	}
	return newMachine(m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, 1))}))
}

func (m *machine) pagesOf(path string) *cachedPages {
	if m.cached[path] == nil {
		m.cached[path] = &cachedPages{map[int64][]byte{}, map[int64][]byte{}}
	}
	return m.cached[path]
}

// A call is one that a process makes to the system.
type call struct {
	verb, path string
	offset     int64
}

// A fault returns the error that a call is to fail with, or nil. It is asked about one call at a time.
type fault func(call) error

func noFault(call) error { return nil }

// run opens the store, uses it and closes it, as a process would. It returns errExited if the store ended the process.
func (m *machine) run(at era, f fault, use func(*Engine)) error {
	p := &process{FS: m.disk, machine: m, fault: f, outcome: make(chan error, 1)}
	o := optionsAt(at, p)
	o.noStats = true
	o.exit = func() {
		p.end(errExited)
		select {}
	}
	go func() {
		e, err := Open(o)
		if err == nil {
			use(e)
			err = e.Close()
		}
		p.end(err)
	}()
	return <-p.outcome
}

var errExited = errors.New("the store ended the process")

// A process is a machine's files as one run sees them.
type process struct {
	vfs.FS
	*machine
	fault   fault
	outcome chan error
	ended   bool
}

func (p *process) end(outcome error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.ended {
		p.ended = true
		p.outcome <- outcome
	}
}

func (p *process) do(c call, act func() error) error {
	p.mu.Lock()
	if p.ended {
		p.mu.Unlock()
		select {}
	}
	defer p.mu.Unlock()
	if err := p.fault(c); err != nil {
		return &os.PathError{Op: c.verb, Path: c.path, Err: err}
	}
	return act()
}

func ask[T any](p *process, c call, act func() (T, error)) (answer T, err error) {
	err = p.do(c, func() error { answer, err = act(); return err })
	return answer, err
}

func (p *process) open(verb, path string, open func() (vfs.File, error)) (vfs.File, error) {
	return ask(p, call{verb: verb, path: path}, func() (vfs.File, error) {
		file, err := open()
		if err != nil {
			return nil, err
		}
		return &processFile{File: file, process: p, path: path, cachedPages: p.pagesOf(path)}, nil
	})
}

func (p *process) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.open("create", path, func() (vfs.File, error) {
		delete(p.cached, path)
		return p.FS.Create(path, category)
	})
}

func (p *process) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	return p.open("open", path, func() (vfs.File, error) { return p.FS.Open(path) })
}

func (p *process) OpenDir(path string) (vfs.File, error) { return p.Open(path) }

func (p *process) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return p.open("open", path, func() (vfs.File, error) { return p.FS.OpenReadWrite(path, category) })
}

func (p *process) ReuseForWrite(old, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := p.Rename(old, path); err != nil {
		return nil, err
	}
	return p.OpenReadWrite(path, category)
}

func (p *process) name(verb, old, path string, name func(old, path string) error) error {
	return p.do(call{verb: verb, path: path}, func() error {
		err := name(old, path)
		if err == nil {
			p.cached[path] = p.pagesOf(old)
		}
		return err
	})
}

func (p *process) Rename(old, path string) error { return p.name("rename", old, path, p.FS.Rename) }
func (p *process) Link(old, path string) error   { return p.name("link", old, path, p.FS.Link) }

func (p *process) Remove(path string) error {
	return p.do(call{verb: "remove", path: path}, func() error { return p.FS.Remove(path) })
}

func (p *process) RemoveAll(path string) error {
	return p.do(call{verb: "remove", path: path}, func() error { return p.FS.RemoveAll(path) })
}

func (p *process) MkdirAll(path string, mode os.FileMode) error {
	return p.do(call{verb: "mkdir", path: path}, func() error { return p.FS.MkdirAll(path, mode) })
}

func (p *process) Lock(path string) (io.Closer, error) {
	return ask(p, call{verb: "lock", path: path}, func() (io.Closer, error) { return io.NopCloser(nil), nil })
}

func (p *process) List(path string) ([]string, error) {
	return ask(p, call{verb: "list", path: path}, func() ([]string, error) { return p.FS.List(path) })
}

func (p *process) Stat(path string) (vfs.FileInfo, error) {
	return ask(p, call{verb: "stat", path: path}, func() (vfs.FileInfo, error) { return p.FS.Stat(path) })
}

type processFile struct {
	vfs.File
	*cachedPages
	process *process
	path    string
	offset  int64
}

func (f *processFile) Stat() (vfs.FileInfo, error) {
	return ask(f.process, call{verb: "stat", path: f.path}, f.File.Stat)
}

func (f *processFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *processFile) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *processFile) ReadAt(p []byte, offset int64) (int, error) {
	return ask(f.process, call{"read", f.path, offset}, func() (int, error) {
		n, err := f.File.ReadAt(p, offset)
		for at, page := range f.dropped {
			if from := max(at, offset); from < min(at+int64(len(page)), offset+int64(n)) {
				copy(p[from-offset:n], page[from-at:])
			}
		}
		return n, err
	})
}

func (f *processFile) WriteAt(p []byte, offset int64) (int, error) {
	return ask(f.process, call{"write", f.path, offset}, func() (int, error) {
		for at := offset - offset%pageSize; at < offset+int64(len(p)); at += pageSize {
			if f.dirty[at] == nil {
				f.dirty[at] = f.page(at)[:pageSize]
			}
			if page := f.dropped[at]; page != nil {
				f.setPage(at, page)
				delete(f.dropped, at)
			}
		}
		return f.File.WriteAt(p, offset)
	})
}

func (f *processFile) page(at int64) []byte {
	page := make([]byte, pageSize)
	n, _ := f.File.ReadAt(page, at) // the last is short
	return page[:n]
}

func (f *processFile) setPage(at int64, page []byte) {
	if _, err := f.File.WriteAt(page, at); err != nil {
		panic(err)
	}
}

func (f *processFile) SyncData() error { return f.Sync() }

func (f *processFile) Sync() error {
	err := f.process.do(call{verb: "sync", path: f.path}, func() error {
		clear(f.dirty)
		return f.File.Sync()
	})
	if err != nil {
		f.process.mu.Lock()
		defer f.process.mu.Unlock()
		for at, old := range f.dirty {
			f.dropped[at] = f.page(at)
			f.setPage(at, old[:len(f.dropped[at])])
		}
		clear(f.dirty)
	}
	return err
}
