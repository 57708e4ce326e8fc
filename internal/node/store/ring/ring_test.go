package ring

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func config(fs vfs.FS) Config {
	return Config{FS: fs, Dir: "/", Scratch: "/", Size: 4 * smallestFile, Patiently: func(write func() error) error { return write() }}
}

type record struct {
	at    Position
	bytes []byte
}

// A model is the records that a ring has been given and has not released.
type model struct {
	records []record
	synced  int
}

func (m *model) append(r *Ring, rng *rand.Rand) {
	// The last size ends a record within a few bytes of a block's end, so that lengths are divided between blocks too.
	size := []int{rng.IntN(50), rng.IntN(30_000), payloadSize - rng.IntN(9)}[rng.IntN(3)]
	p := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(rng.Uint32()), byte(rng.Uint32())}).Read(p)
	at, _ := r.Append(p[:size/2], p[size/2:])
	m.records = append(slices.Clip(m.records), record{at, p})
}

// step appends and syncs, and sometimes does the chores.
func (m *model) step(t *testing.T, r *Ring, rng *rand.Rand) {
	for range 1 + rng.IntN(4) {
		m.append(r, rng)
	}
	m.read(t, r, rng)
	check(t, r.Sync())
	m.synced = len(m.records)
	if rng.IntN(8) == 0 {
		m.records = m.records[rng.IntN(len(m.records)):]
		m.synced = len(m.records)
		check(t, r.Release(m.records[0].at))
	}
	if rng.IntN(8) == 0 {
		check(t, r.Provide(0))
	}
	if rng.IntN(16) == 0 {
		check(t, r.Trim(0))
	}
}

func (m *model) read(t *testing.T, r *Ring, rng *rand.Rand) {
	reader := r.NewReader()
	for _, want := range m.records {
		offset := rng.IntN(len(want.bytes) + 1)
		got, err := reader.Read(want.at, offset, len(want.bytes)-offset)
		if err != nil || !bytes.Equal(got, want.bytes[offset:]) {
			t.Fatalf("the record at %d reads differently: %v", want.at, err)
		}
	}
}

// open fails the test unless what it finds is a prefix of the records. It returns how many that is.
func (m model) open(t *testing.T, fs vfs.FS) (r *Ring, found int, err error) {
	r, err = Open(config(fs), m.records[0].at, func(at Position, got []byte) error {
		if found == len(m.records) || at != m.records[found].at || !bytes.Equal(got, m.records[found].bytes) {
			t.Fatalf("record %d, at %d, was never written", found, at)
		}
		found++
		return nil
	})
	return r, found, err
}

func begin(t *testing.T, fs vfs.FS, rng *rand.Rand) (*Ring, model) {
	r, err := Create(config(fs))
	check(t, err)
	var m model
	m.step(t, r, rng)
	return r, m
}

// Each life starts from one of the cuts of the last, so later ones meet the blocks of earlier torn writes.
// CrashClone draws for its files in a map's order, so the seed doesn't fix how far a life gets: the test goes on until it has seen enough.
func TestAPowerCutAtAnyCallLosesOnlyWhatWasNotSynced(t *testing.T) {
	type cut struct {
		fs *vfs.MemFS
		model
	}
	rng, now := rand.New(rand.NewPCG(1, 0)), cut{fs: vfs.NewCrashableMem()}
	_, now.model = begin(t, now.fs, rng)
	for life, torn, laps := 0, 0, int64(0); life < 60 || torn == 0 || laps < 2; life++ {
		if life == 600 {
			t.Fatalf("in %d lives, %d writes were torn, in %d laps", life, torn, laps)
		}
		var cuts []cut
		r, found, err := now.open(t, errorfs.Wrap(now.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				cuts = append(cuts, cut{now.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 80, 100}[rng.IntN(4)], RNG: rng}), now.model})
			}
			return nil
		})))
		check(t, err)
		check(t, r.Resume(now.records[0].at, func(Position, []byte) error { return nil }))
		now.model = model{now.records[:found], found}
		for range 8 {
			now.step(t, r, rng)
		}
		for _, c := range cuts {
			_, found, err := c.open(t, c.fs)
			if err != nil || found < c.synced {
				t.Fatalf("%d records were synced, and %d were found: %v", c.synced, found, err)
			}
			if found > c.synced && found < len(c.records) {
				torn++
			}
		}
		now = cuts[rng.IntN(len(cuts))]
		laps = int64(now.records[0].at) / config(nil).Size
	}
}

// written returns a ring of several files, and the first block of its last write.
func written(t *testing.T, seed uint64) (fs *vfs.MemFS, r *Ring, m model, lastWrite uint64) {
	fs, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0))
	for r, m = begin(t, fs, rng); len(r.files.list()) < 3 || r.open.first < r.files.list()[2].first+20; {
		lastWrite = r.open.first
		m.append(r, rng)
		m.append(r, rng)
		check(t, r.Sync())
	}
	return fs, r, m, lastWrite
}

func edit(t *testing.T, fs *vfs.MemFS, path string, change func([]byte) []byte) {
	data, err := fs.UnsafeGetFileDataBuffer(path)
	check(t, err)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = file.Write(change(slices.Clone(data)))
	check(t, errors.Join(err, file.Close()))
}

func TestDamageBeforeTheLastWriteIsNeverTakenForTheEnd(t *testing.T) {
	fs, r, m, lastWrite := written(t, 1)
	another, _, _, _ := written(t, 2)
	rng := rand.New(rand.NewPCG(1, 0))
	for name, damage := range map[string]func(file, foreign []byte, at, lastWrite int) []byte{
		"a bit of a header": func(file, _ []byte, at, _ int) []byte { file[at+rng.IntN(headerSize)] ^= 1 << rng.IntN(8); return file },
		"any bit":           func(file, _ []byte, at, _ int) []byte { file[at+rng.IntN(blockSize)] ^= 1 << rng.IntN(8); return file },
		"a lost write":      func(file, _ []byte, at, _ int) []byte { clear(file[at:][:blockSize]); return file },
		"many lost writes":  func(file, _ []byte, at, end int) []byte { clear(file[at:min(end, len(file))]); return file },
		"a misplaced block": func(file, _ []byte, at, _ int) []byte {
			copy(file[at:][:blockSize], file[(at+blockSize)%len(file):])
			return file
		},
		"another log's block": func(file, foreign []byte, at, _ int) []byte { copy(file[at:][:blockSize], foreign[at:]); return file },
		"a shortened file":    func(file, _ []byte, at, _ int) []byte { return file[:at+rng.IntN(blockSize)] },
	} {
		t.Run(name, func(t *testing.T) {
			for _, s := range r.files.list() {
				foreign, err := another.UnsafeGetFileDataBuffer(s.path)
				check(t, err)
				for n := s.first; n < min(s.end, lastWrite); n++ {
					if n == 0 && name == "another log's block" {
						continue // its records are visited before the next block gives it away, which model.open doesn't allow
					}
					left := fs.CrashClone(vfs.CrashCloneCfg{})
					edit(t, left, s.path, func(file []byte) []byte {
						return damage(file, foreign, int(n-s.first)*blockSize, int(lastWrite-s.first)*blockSize)
					})
					if _, found, err := m.open(t, left); !errors.Is(err, ErrDamaged) {
						t.Fatalf("with block %d damaged it opened with %d of %d records: %v", n, found, len(m.records), err)
					}
				}
			}
		})
	}
}

func TestALostFileIsDamage(t *testing.T) {
	fs, r, m, _ := written(t, 1)
	for _, s := range r.files.list() {
		left := fs.CrashClone(vfs.CrashCloneCfg{})
		check(t, left.Remove(s.path))
		if _, found, err := m.open(t, left); !errors.Is(err, ErrDamaged) {
			t.Errorf("without %s it opened with %d of %d records: %v", s.path, found, len(m.records), err)
		}
	}
}

func TestABitThatFlipsWhileTheRingIsOpenIsNeverRead(t *testing.T) {
	fs, r, m, _ := written(t, 1)
	data, err := fs.UnsafeGetFileDataBuffer(r.files.list()[0].path)
	check(t, err)
	data[headerSize+lengthSize] ^= 1
	if _, err := r.NewReader().Read(m.records[0].at, 0, 1); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestASyncInSteadyStateOnlyOverwrites(t *testing.T) {
	var calls []errorfs.OpKind
	r, err := Create(config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		calls = append(calls, op.Kind)
		return nil
	}))))
	check(t, err)
	const lap = 4 * smallestFile / blockSize
	for i := range 4 * lap {
		calls = nil
		at, _ := r.Append(fmt.Append(nil, i))
		check(t, r.Sync())
		if i > 0 && !slices.Equal(calls, []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData}) {
			t.Fatalf("sync %d made the calls %v", i, calls)
		}
		check(t, errors.Join(r.Release(at), r.Provide(0)))
		if i > lap && slices.Contains(calls, errorfs.OpCreate) || r.Bytes() > config(nil).Size {
			t.Fatalf("after sync %d the ring has %d bytes, and made the calls %v", i, r.Bytes(), calls)
		}
	}
}

// A cachedFS is a kernel's cache over a disk. A sync copies what has been written since the last one, unless it fails: then it never will.
type cachedFS struct {
	vfs.FS
	disk   vfs.FS
	broken *bool
}

func (c cachedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	cached, err := c.FS.OpenReadWrite(name, category)
	stored, err2 := c.disk.OpenReadWrite(name, category)
	return &cachedFile{cached, stored, c.broken, map[int64][]byte{}}, errors.Join(err, err2)
}

type cachedFile struct {
	vfs.File
	stored vfs.File
	broken *bool
	dirty  map[int64][]byte
}

func (f *cachedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.dirty[offset] = slices.Clone(p)
	return f.File.WriteAt(p, offset)
}

func (f *cachedFile) SyncData() (err error) {
	defer clear(f.dirty)
	if *f.broken {
		return errors.New("the sync failed")
	}
	for offset, p := range f.dirty {
		_, err = f.stored.WriteAt(p, offset)
	}
	return err
}

func TestWhatAFailedSyncLeftInTheCacheIsMadeDurable(t *testing.T) {
	cache, _, m, _ := written(t, 1)
	disk, broken := cache.CrashClone(vfs.CrashCloneCfg{}), false
	start := func() *Ring {
		r, _, err := m.open(t, cachedFS{cache, disk, &broken})
		check(t, err)
		check(t, r.Resume(m.records[0].at, func(Position, []byte) error { return nil }))
		return r
	}
	r := start()
	m.append(r, rand.New(rand.NewPCG(1, 0)))
	broken = true
	if r.Sync() == nil {
		t.Fatal("a failed sync passed for a good one")
	}
	broken = false
	start()
	if _, found, err := m.open(t, disk); found != len(m.records) {
		t.Errorf("the disk has %d of the %d records that the last run saw: %v", found, len(m.records), err)
	}
}

// A later write would say that the failed one had been synced, and the hole would then pass for damage.
func TestNothingIsWrittenAfterAFailedWrite(t *testing.T) {
	fs, rng, broken := vfs.NewMem(), rand.New(rand.NewPCG(1, 0)), false
	r, m := begin(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		if broken {
			return errorfs.ErrInjected
		}
		return nil
	})), rng)
	m.append(r, rng)
	broken = true
	if r.Sync() == nil {
		t.Fatal("a failed write passed for a good one")
	}
	broken = false
	if r.Sync() == nil {
		t.Error("the next sync vouched for the record that was lost")
	}
	m.append(r, rng)
	if r.Sync() == nil {
		t.Error("a record was synced beyond the hole")
	}
	if _, found, err := m.open(t, fs); err != nil || found != m.synced {
		t.Errorf("%d records were synced, and %d were found: %v", m.synced, found, err)
	}
}
