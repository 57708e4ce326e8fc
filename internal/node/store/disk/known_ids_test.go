package disk

import (
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/node/store"
	"heatsink/internal/sys/wait"
)

func requestKey(n uint64) []byte { return store.Requests.Key(1, bits.Reverse64(n)) }

func openWithIDFilter(t *testing.T, fs vfs.FS) *Engine {
	e := open(t, options(fs))
	await(t, "the first filter", func() bool { return e.IDs.filters.Load().whole != nil })
	return e
}

// renewIDFilter returns once a filter that was begun after the call is in use.
func renewIDFilter(t *testing.T, e *Engine) {
	for range 2 {
		old := e.IDs.filters.Load().whole
		old.room.Store(-1)
		wait.Wake(e.IDs.full)
		await(t, "a new filter", func() bool { return e.IDs.filters.Load().whole != old })
	}
}

func TestARequestIDIsFoundAtEveryMomentOfFlushesAndNewFilters(t *testing.T) {
	const ids = 3 * idStride
	e := openWithIDFilter(t, vfs.NewMem())
	defer e.Close()
	var written atomic.Uint64
	var reading sync.WaitGroup
	reading.Go(func() {
		for n := uint64(0); n < ids && !t.Failed(); n = written.Load() {
			if back := rand.Uint64N(500); back < n {
				if _, ok := e.Get(requestKey(n - back)); !ok {
					t.Errorf("ID %d of %d was not found", n-back, n)
				}
			}
		}
	})
	defer reading.Wait()
	for n := uint64(1); n <= ids; n++ {
		e.put(requestKey(n), make([]byte, 1<<10))
		written.Store(n)
		if n%500 == 0 {
			e.IDs.filters.Load().whole.room.Store(0)
		}
	}
	renewIDFilter(t, e)
	for n := uint64(1); n <= ids; n++ {
		if _, ok := e.Get(requestKey(n)); !ok {
			t.Fatalf("ID %d was not found", n)
		}
	}
}

func TestTheFilterOfIDsOutlastsARestartAndForgetsWhatIsDeleted(t *testing.T) {
	const ids = 1000
	fs := vfs.NewMem()
	e := openWithIDFilter(t, fs)
	for n := range uint64(ids) {
		set(e, requestKey(n), "result")
	}
	e.check(e.Close())
	e = openWithIDFilter(t, fs)
	defer e.Close()
	lacking := func() (lacking int) {
		for n := range uint64(ids) {
			if e.IDs.Lacks(requestKey(n)) {
				lacking++
			}
		}
		return lacking
	}
	if n := lacking(); n > 0 {
		t.Errorf("after a restart it lacks %d", n)
	}
	before := e.View(nil)
	defer before.Close()
	b := e.NewBatch()
	b.DeleteSpan(store.Under(store.Requests.Key()))
	b.Commit()
	if renewIDFilter(t, e); lacking() != ids {
		t.Errorf("it has forgotten only %d", lacking())
	}
	if _, ok := before.Get(requestKey(1)); !ok {
		t.Error("a view has lost an ID that was deleted after it was taken")
	}
}

func TestNoFilterOfIDsIsBegunThatWouldMissThoseOfASnapshot(t *testing.T) {
	e := openWithIDFilter(t, vfs.NewMem())
	defer e.Close()
	data := e.Stage([]store.Span{store.Under(store.Requests.Key())})
	e.check(data.Add(requestKey(2), make([]byte, 2*maxStagedBatch)))
	if e.IDs.begin(1) != nil {
		t.Error("one was begun while the snapshot was out of sight")
	}
	data.Install(newState)
	renewIDFilter(t, e)
	if _, ok := e.Get(requestKey(2)); !ok {
		t.Error("the ID was not found")
	}
}

func TestARequestIDIsFoundInASnapshotThatWaitsForAFlush(t *testing.T) {
	released := make(chan struct{})
	e := openWithIDFilter(t, heldFS{vfs.NewMem(), flushCategory, released})
	defer e.Close()
	defer close(released)
	e.put(requestKey(1), nil)
	data := e.Stage([]store.Span{store.Under(store.Requests.Key())})
	e.check(data.Add(requestKey(2), make([]byte, 2*maxStagedBatch)))
	data.Install(newState)
	_, replaced := e.Get(requestKey(1))
	if _, installed := e.Get(requestKey(2)); replaced || !installed {
		t.Errorf("the old ID is found: %v; the new one: %v", replaced, installed)
	}
}

// BenchmarkNewID looks up IDs beside a memtable of others.
func BenchmarkNewID(b *testing.B) {
	o := options(vfs.NewMem())
	o.Cache = 256 << 20
	e := open(b, o)
	defer e.Close()
	for n := range uint64(200_000) {
		set(e, requestKey(n), string(make([]byte, 300)))
	}
	for name, get := range map[string]func(key []byte){
		"filtered":   func(key []byte) { e.Get(key) },
		"unfiltered": func(key []byte) { reader{engine: e}.getUnlikely(key) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				get(requestKey(rand.Uint64()))
			}
		})
	}
}
