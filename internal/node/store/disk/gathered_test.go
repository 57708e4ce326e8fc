package disk

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/node/store"
	"heatsink/internal/node/store/storetest"
)

// A restless engine drains before some of its batches, so that the writes of one key lie at every depth.
type restless struct {
	*Engine
	rng *rand.Rand
}

func (r restless) NewBatch() store.Batch {
	if r.rng.IntN(3) == 0 {
		r.gathered.drain()
	}
	return r.Engine.NewBatch()
}

func TestConformanceAcrossDrains(t *testing.T) {
	var wrap func(storetest.Subject) storetest.Subject
	wrap = func(s storetest.Subject) storetest.Subject {
		return storetest.Subject{
			Engine: restless{s.Engine.(*Engine), rand.New(rand.NewPCG(1, 2))},
			Crash:  func(rng *rand.Rand) storetest.Subject { return wrap(s.Crash(rng)) },
		}
	}
	storetest.Run(t, func(t *testing.T) storetest.Subject { return wrap(subject(t, withRing, vfs.NewCrashableMem())) })
}

// Each batch replaces a window of keys with the next, and some are large enough to go straight to the tree.
func TestAReaderSeesOneMomentWhileWritesPassToTheTree(t *testing.T) {
	const batches, window = 1500, 8
	e := open(t, options(vfs.NewMem()))
	defer e.Close()
	all := store.Under(store.Items.Key())
	var committed atomic.Uint64
	write := func(n uint64) {
		b := e.NewBatch()
		if n%7 == 0 {
			b.DeleteLongSpan(all)
		} else {
			b.Delete(store.Items.Key(n - 1))
		}
		for i := range uint64(window) {
			b.Set(store.Items.Key(n+i), be.AppendUint64(nil, n))
		}
		b.Set(store.Requests.Key(n), nil)
		if n%11 == 0 {
			b.Set(store.Undo.Key(), make([]byte, e.gathered.limit()))
		}
		b.Commit()
		committed.Store(n)
	}
	look := func(from store.Reader, atLeast uint64, reverse bool) {
		seen := map[uint64]int{}
		from.Scan(all, reverse, func(_, value []byte) bool { seen[be.Uint64(value)]++; return true })
		for n, keys := range seen {
			if n < atLeast || keys != window {
				t.Errorf("after batch %d, a scan saw so many keys of these batches: %v", atLeast, seen)
			}
		}
		if _, found := from.Get(store.Requests.Key(atLeast)); !found || len(seen) != 1 {
			t.Errorf("after batch %d, its ID was found: %v, and a scan saw %v", atLeast, found, seen)
		}
	}
	write(1)
	var others sync.WaitGroup
	for _, step := range []func(){
		e.gathered.drain,
		func() { look(e, committed.Load(), false) },
		func() {
			atLeast := committed.Load()
			view := e.View(nil)
			look(view, atLeast, true)
			view.Close()
		},
	} {
		others.Go(func() {
			for committed.Load() < batches && !t.Failed() {
				step()
			}
		})
	}
	for n := uint64(2); n <= batches; n++ {
		write(n)
	}
	others.Wait()
}

func TestNoReadAndNoSmallCommitWaitsForADrain(t *testing.T) {
	e := open(t, options(vfs.NewMem()))
	defer e.Close()
	e.gathered.draining.Lock()
	defer e.gathered.draining.Unlock()
	all := store.Under(store.Items.Key())
	fill(e, store.Items, 10, []byte("gathered"))
	view := e.View([]store.Span{all})
	defer view.Close()
	b := e.NewBatch()
	b.DeleteSpan(store.Span{Start: all.Start, End: store.Items.Key(4)})
	b.Commit()
	var then, now int
	view.Each(func(_, _ []byte) bool { then++; return true })
	e.Scan(all, false, func(_, _ []byte) bool { now++; return true })
	if then != 10 || now != 8 {
		t.Errorf("the view has %d keys, and the store %d", then, now)
	}
}

func TestWritesThatAreOverwrittenBeforeTheyReachTheTreeTakeNoRoom(t *testing.T) {
	e := open(t, options(vfs.NewMem()))
	defer e.Close()
	const size, times = 1000, 30
	e.gathered.draining.Lock()
	for range times {
		fill(e, store.Items, 1, make([]byte, size))
	}
	e.gathered.draining.Unlock()
	if e.gathered.drain(); e.room.owed.Load() > 2*size {
		t.Errorf("%d bytes are thought to await a flush", e.room.owed.Load())
	}
}
