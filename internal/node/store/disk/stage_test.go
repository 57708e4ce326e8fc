package disk

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heatsink/internal/node/store"
)

var stateKey = store.Replicas.Key(1)

func set(e *Engine, key []byte, value string) {
	b := e.NewBatch()
	b.Set(key, []byte(value))
	b.Commit()
}

// stageLarge stages one item, too large to be installed as a batch.
func stageLarge(e *Engine) store.Staged {
	data := e.Stage([]store.Span{store.Under(store.Items.Key())})
	e.check(data.Add(store.Items.Key(1), make([]byte, 2*maxStagedBatch)))
	e.check(data.Finish())
	return data
}

func newState(w store.Writer) { w.Set(stateKey, []byte("new")) }

func TestAnInstallLeavesTheMemtableAlone(t *testing.T) {
	e := open(t, options(vfs.NewMem()))
	defer e.Close()
	set(e, stateKey, "old")
	stageLarge(e).Install(newState)
	if m := e.Metrics(); m.Flush.Count != 0 || m.MemTable.Count != 1 {
		t.Errorf("%d flushes, and %d memtables", m.Flush.Count, m.MemTable.Count)
	}
}

// A busyFS can be cloned while it is in use. Pebble's own takes a lock twice in some calls, and would deadlock.
type busyFS struct {
	*vfs.MemFS
	cloning sync.Mutex
}

func (b *busyFS) alone() (done func()) {
	b.cloning.Lock()
	return b.cloning.Unlock
}

func (b *busyFS) Link(old, name string) error {
	defer b.alone()()
	return b.MemFS.Link(old, name)
}

func (b *busyFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer b.alone()()
	return b.MemFS.ReuseForWrite(old, name, category)
}

func (b *busyFS) CrashClone(cfg vfs.CrashCloneCfg) *vfs.MemFS {
	defer b.alone()()
	return b.MemFS.CrashClone(cfg)
}

// crashesDuringAt returns what a power cut would leave before each of f's operations on the disk, and after the last.
func crashesDuringAt(t *testing.T, at era, prepare func(*Engine) (f func())) (left []vfs.FS) {
	fs, watching := &busyFS{MemFS: vfs.NewCrashableMem()}, false
	var mu sync.Mutex
	crash := func(errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for percent := 0; watching && percent <= 100; percent += 50 {
			left = append(left, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, uint64(len(left))))}))
		}
		return nil
	}
	o := options(errorfs.Wrap(fs, errorfs.InjectorFunc(crash)))
	o.leaveAt = at
	e := open(t, o)
	f := prepare(e)
	mu.Lock()
	watching = true
	mu.Unlock()
	f()
	e.check(e.Close())
	return left
}

func TestAnInstallIsWholeOrAbsentWhereverThePowerIsCut(t *testing.T) {
	forBothLogs(t, testAnInstallIsWholeOrAbsent)
}

func testAnInstallIsWholeOrAbsent(t *testing.T, at era, _ string) {
	for _, overwrites := range []bool{false, true} { // Pebble ingests through the log only in the second case
		t.Run(fmt.Sprint("overwrites ", overwrites), func(t *testing.T) {
			seen := map[string]int{}
			for _, fs := range crashesDuringAt(t, at, func(e *Engine) func() {
				if set(e, stateKey, "old"); overwrites {
					set(e, store.Items.Key(2), "old")
				}
				e.Sync()
				data := stageLarge(e)
				return func() { data.Install(newState) }
			}) {
				e := open(t, options(fs))
				if e.Fresh() {
					t.Error("a power cut passed for damage")
				}
				state, _ := e.Get(stateKey)
				_, installed := e.Get(store.Items.Key(1))
				_, kept := e.Get(store.Items.Key(2))
				if seen[string(state)]++; installed != (string(state) == "new") || kept != (overwrites && !installed) {
					t.Errorf("the state is %q; the new item is there: %v; the old one: %v", state, installed, kept)
				}
				e.Scan(store.Under(store.Node.Key()), false, func(key, _ []byte) bool {
					if string(key) != string(labelKey) && string(key) != string(e.history.chain.last) {
						t.Errorf("%q was left behind", key)
					}
					return true
				})
				e.Close()
			}
			if len(seen) != 2 || seen["old"] == 0 || seen["new"] == 0 {
				t.Errorf("the cuts left these states: %v", seen)
			}
		})
	}
}
