package disk

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/node/store"
)

const dataDir = "/node/data/"

// A folder is the contents of Pebble's files, by name.
type folder map[string][]byte

// copyFolder returns what kill -9 would leave.
func copyFolder(t *testing.T, fs *vfs.MemFS) folder {
	fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	names, err := fs.List(dataDir)
	if err != nil {
		t.Fatal(err)
	}
	f := folder{}
	for _, name := range names {
		if f[name], err = fs.UnsafeGetFileDataBuffer(dataDir + name); err != nil {
			t.Fatal(err)
		}
	}
	return f
}

func (f folder) disk(t *testing.T) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	if err := fs.MkdirAll(dataDir, 0o700); err != nil {
		t.Fatal(err)
	}
	for name, data := range f {
		file, err := fs.Create(dataDir+name, vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = file.Write(slices.Clone(data))
		}
		if err != nil {
			t.Fatal(err)
		}
		file.Close()
	}
	return fs
}

func (f folder) without(name string) folder {
	rest := maps.Clone(f)
	delete(rest, name)
	return rest
}

func (f folder) overlaidWith(other folder) folder {
	mixed := maps.Clone(f)
	maps.Copy(mixed, other)
	return mixed
}

// A life is a store in which step i has written the item i and the entry i, and its folder as it was after each step.
type life struct {
	id      uint64
	moments []folder
}

const steps = 14

// live takes steps that go through several logs, flushes and ingestions. The store has a ring from one of them on.
func live(t *testing.T, fs *vfs.MemFS, rng *rand.Rand, ringFrom uint64) life {
	o := options(fs)
	o.Cache, o.leaveAt = 16<<20, withoutRing
	e := open(t, o)
	defer func() { e.Close() }()
	l := life{id: e.ID()}
	for i := range uint64(steps) {
		if i == ringFrom {
			e = restartWithRing(t, e)
		}
		key := store.Items.Key(i)
		if rng.IntN(4) == 0 {
			s := e.Stage([]store.Span{store.Under(key)})
			e.check(s.Add(key, make([]byte, maxStagedBatch)))
			s.Install(func(w store.Writer) { w.Set(store.Log.Key(1, 1, i), nil) })
		} else {
			b := e.NewBatch()
			b.Set(key, make([]byte, rng.IntN(400<<10)))
			b.Set(store.Log.Key(1, 1, i), nil)
			b.Commit()
		}
		e.Sync()
		l.moments = append(l.moments, copyFolder(t, fs))
	}
	return l
}

// reopen returns how many steps the folder holds, or -1 if it was given up for a new store.
func (l life) reopen(t *testing.T, what string, f folder) (steps int) {
	t.Helper()
	e, err := Open(options(f.disk(t)))
	if err != nil {
		t.Fatalf("%s: %v", what, err)
	}
	defer e.Close()
	if e.ID() != l.id {
		return -1
	}
	for i := range l.moments {
		_, ok := e.Get(store.Items.Key(uint64(i)))
		if _, logged := e.Get(store.Log.Key(1, 1, uint64(i))); logged != ok {
			t.Fatalf("%s: the store opened with half of step %d", what, i)
		}
		if !ok {
			continue
		}
		if i != steps {
			t.Fatalf("%s: the store opened with step %d, and without step %d", what, i, steps)
		}
		steps++
	}
	return steps
}

// forLives runs the test on stores that are new, and on stores of the release that had no chain.
// They have a ring never, always, or from the middle on.
func forLives(t *testing.T, test func(*testing.T, life, *rand.Rand)) {
	for seed := range uint64(9) {
		if raced && seed < 7 {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			fs, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0))
			if seed%2 == 1 {
				formatUnchained(t, fs)
			}
			test(t, live(t, fs, rng, []uint64{steps, steps, steps, steps / 2, 0}[seed/2]), rng)
		})
	}
}

const unchainedStore = 42

func formatUnchained(t *testing.T, fs vfs.FS, use ...func(*pebble.DB) error) {
	db, err := pebble.Open(dataDir, &pebble.Options{FS: fs, Logger: logger{}, FormatMajorVersion: pebble.FormatTableFormatV6, MemTableSize: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	raw, _ := json.Marshal(map[string]any{"format": oldestFormat, "store": unchainedStore, "address": options(fs).Address})
	if err := db.Set(labelKey, raw, pebble.Sync); err != nil {
		t.Fatal(err)
	}
	for _, write := range use {
		if err := write(db); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAStoreWithoutAChainIsKept(t *testing.T) {
	fs := vfs.NewMem()
	formatUnchained(t, fs)
	for range 2 {
		e := open(t, options(fs))
		if e.Close(); e.ID() != unchainedStore {
			t.Fatalf("it was replaced by %x", e.ID())
		}
	}
}

// The label is what shows that the first log is missing, and the migration changes it.
func TestALostFirstLogLeavesNoHoleAfterAMigration(t *testing.T) {
	fs := vfs.NewCrashableMem()
	o := options(fs)
	o.Cache = 64 << 20
	e := open(t, o)
	for i := range uint64(8) { // enough for a second memtable, and too little for a flush
		e.put(store.Items.Key(i), make([]byte, 64<<10))
	}
	e.Close()
	wantNewStore(t, options(copyFolder(t, fs).without("000002.log").disk(t)), e.ID())
}

func TestAnUntouchedFolderIsWhole(t *testing.T) {
	forLives(t, func(t *testing.T, l life, _ *rand.Rand) {
		for i, f := range l.moments {
			if steps := l.reopen(t, "untouched", f); steps != i+1 {
				t.Errorf("after %d steps it opened with %d", i+1, steps)
			}
		}
	})
}

func TestALostFileLeavesNoHole(t *testing.T) {
	forLives(t, func(t *testing.T, l life, _ *rand.Rand) {
		for i, f := range l.moments {
			for name := range f {
				l.reopen(t, fmt.Sprintf("step %d without %s", i, name), f.without(name))
			}
		}
	})
}

func TestAMixtureOfTwoMomentsLeavesNoHole(t *testing.T) {
	forLives(t, func(t *testing.T, l life, rng *rand.Rand) {
		for i, later := range l.moments {
			for j, earlier := range l.moments[:i] {
				what := fmt.Sprintf("step %d over step %d", j, i)
				l.reopen(t, what, later.overlaidWith(earlier))
				for _, kind := range []string{"MANIFEST", ".log", ".ring"} {
					part := maps.Clone(earlier)
					maps.DeleteFunc(part, func(name string, _ []byte) bool { return !strings.Contains(name, kind) })
					l.reopen(t, kind+" of "+what, later.overlaidWith(part))
				}
				part := folder{}
				for _, name := range slices.Sorted(maps.Keys(earlier)) {
					if rng.IntN(2) == 0 {
						part[name] = earlier[name]
					}
				}
				l.reopen(t, fmt.Sprintf("%v of %s", slices.Sorted(maps.Keys(part)), what), later.overlaidWith(part))
			}
		}
	})
}

// BenchmarkCommit commits the four keys that a replica writes for one item, without a ring and with one.
func BenchmarkCommit(b *testing.B) {
	for extension, at := range bothLogs {
		b.Run(extension, func(b *testing.B) {
			o := options(nil)
			o.Dir, o.Cache, o.leaveAt = b.TempDir(), 256<<20, at
			e := open(b, o)
			defer e.Close()
			value := make([]byte, 100)
			b.RunParallel(func(pb *testing.PB) {
				for log, index := rand.Uint64(), uint64(1); pb.Next(); index++ {
					batch := e.NewBatch()
					for _, f := range []store.Family{store.Items, store.Replicas, store.Requests} {
						batch.Set(f.Key(rand.Uint64()), value)
					}
					if batch.Set(store.Log.Key(1, log, index), value); index%1024 == 0 {
						batch.DeleteLongSpan(store.Span{Start: store.Log.Key(1, log, index-1024), End: store.Log.Key(1, log, index)})
					}
					batch.Commit()
				}
			})
		})
	}
}
