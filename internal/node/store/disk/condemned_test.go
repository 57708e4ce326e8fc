package disk

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/node/store"
)

// soundStore returns a closed store whose items are in table files, with nothing unsynced.
func soundStore(t *testing.T) (fs *vfs.MemFS, id uint64) {
	fs = vfs.NewCrashableMem()
	e := compacted(t, options(fs), 1000)
	e.put(stateKey, []byte("in the log"))
	e.check(e.Close())
	return fs, e.ID()
}

func whatAKillLeaves(fs *vfs.MemFS) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func wantStoreKept(t *testing.T, fs vfs.FS, id uint64) {
	t.Helper()
	e := open(t, options(fs))
	defer e.Close()
	if _, ok := e.Get(store.Items.Key(0)); !ok || e.ID() != id {
		t.Errorf("every file was sound, and the store %x was given up for the empty %x", id, e.ID())
	}
}

// Like too many open files, such an error can strike all three replicas at once.
func TestOneFailedReadDoesNotCostTheStore(t *testing.T) {
	if knownbug.Fails(t, "D2") {
		return
	}
	failOnce := func(fs vfs.FS, armed *atomic.Bool, kind errorfs.OpKind, name string) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && strings.Contains(op.Path, name) && armed.CompareAndSwap(true, false) {
				return syscall.EIO
			}
			return nil
		}))
	}
	t.Run("while it serves", func(t *testing.T) {
		var armed atomic.Bool
		fs, id := soundStore(t)
		e, ended := openMortal(t, options(failOnce(fs, &armed, errorfs.OpFileReadAt, ".sst")))
		armed.Store(true)
		returned := make(chan struct{})
		go func() { e.Get(store.Items.Key(0)); close(returned) }()
		select {
		case <-ended:
		case <-returned:
		}
		wantStoreKept(t, whatAKillLeaves(fs), id)
	})
	t.Run("as it starts", func(t *testing.T) {
		var armed atomic.Bool
		armed.Store(true)
		fs, id := soundStore(t)
		if e, err := Open(options(failOnce(fs, &armed, errorfs.OpOpen, "MANIFEST"))); err == nil {
			e.Close()
		}
		wantStoreKept(t, fs, id)
	})
}

// "If every replica were damaged at once, they would be all that is left."
func TestAStoreThatLostAnEmptyFileKeepsItsTables(t *testing.T) {
	if knownbug.Fails(t, "D11") {
		return
	}
	fs, _ := soundStore(t)
	files := copyFolder(t, fs)
	maps.DeleteFunc(files, func(name string, _ []byte) bool { return strings.HasPrefix(name, "marker.manifest") })
	fs = files.disk(t)
	e := open(t, options(fs))
	_, served := e.Get(store.Items.Key(0))
	if e.Close(); served {
		return
	}
	left := map[string]bool{}
	folders, _ := fs.List("/node")
	for _, folder := range folders {
		if names, _ := fs.List("/node/" + folder); strings.HasPrefix(folder, "damaged-") {
			for _, name := range names {
				left[name] = true
			}
		}
	}
	for name := range files {
		if strings.HasSuffix(name, ".sst") && !left[name] {
			t.Errorf("%s was deleted, and not set aside among %v", name, folders)
		}
	}
}

// "The same command line restarts one, whatever became of its --dir."
func TestAFlippedBitInTheOptionsFileDoesNotStopEveryStart(t *testing.T) {
	if knownbug.Fails(t, "H10") {
		return
	}
	fs, _ := soundStore(t)
	files := copyFolder(t, fs)
	for name, text := range files {
		if strings.HasPrefix(name, "OPTIONS") {
			files[name] = bytes.Replace(text, []byte("Bytewise"), []byte("Bytdwise"), 1)
		}
	}
	o := options(files.disk(t))
	e, err := Open(o)
	if err != nil {
		e, err = Open(o)
	}
	if err != nil {
		t.Fatalf("the second start failed too: %v", err)
	}
	e.Close()
}

// Each start writes a new manifest, and then a marker that names it. The folder is synced only after both.
func TestAPowerCutDuringAStartDoesNotPassForDamage(t *testing.T) {
	if knownbug.Fails(t, "D11") {
		return
	}
	fs, id := soundStore(t)
	var mu sync.Mutex
	var left []*vfs.MemFS
	marked := false
	e := open(t, options(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "marker.manifest") {
			marked = true
		} else if marked && op.Kind == errorfs.OpFileSync && left == nil {
			for seed := range uint64(40) {
				left = append(left, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed, 0))}))
			}
		}
		return nil
	}))))
	e.Close()
	lost := 0
	for _, fs := range left {
		e := open(t, options(fs))
		if e.Close(); e.ID() != id {
			lost++
		}
	}
	if lost > 0 {
		t.Errorf("%d of %d power cuts cost the store", lost, len(left))
	}
}
