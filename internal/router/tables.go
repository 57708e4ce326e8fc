package router

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/fairness/traffic"
	"heatsink/internal/router/dispatch"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
	"heatsink/internal/sys/wait"
)

const (
	// maxLoads bounds the names that wait their turn, which clients can make up freely.
	maxLoads = 4096
	// loadTimeout leaves a request that waited for its table some time to be served.
	loadTimeout = 3 * time.Second
	// recheckGap is the mean pause between checks of doubted tables. When control changes
	// hands every router doubts every table, and 200 of them then make 2,000 calls a second.
	recheckGap = 100 * time.Millisecond
	// maxRechecks bounds the queue for that. A table that finds it full tries again when next used.
	maxRechecks = 64
)

var (
	errNotLoaded = status.Error(codes.Unavailable, "this router doesn't know the table, and control hasn't answered")
	// A catalog that is an old copy can name a table that has been deleted, while the name is by now another's.
	errUnsure = status.Error(codes.Unavailable, "control has yet to hear from the nodes which table has this name")
)

// tables caches, by name, the tables that there were when this router started, and those that it has been asked for since.
// Nothing is ever evicted, since control may be down when it is next wanted.
type tables struct {
	ctx        context.Context
	control    wire.ControlClient
	dispatcher *dispatch.Dispatcher
	fetcher    *fetcher
	rechecks   chan *table
	meter      traffic.Meter
	date       clock.Clock

	mu    sync.RWMutex
	known map[string]*table
	loads map[string]*load
	news  *news // while every table is being loaded
}

// A table is a dynamo.Table.
type table struct {
	*dispatch.Table
	meta    *wire.Table
	counter *traffic.Counter
	earlier atomic.Pointer[wire.EarlierWrites]

	latest atomic.Pointer[wire.Table] // for its preparation, global indexes and streams, which change
	date   func() time.Time

	// doubted is set when its deletion could have been missed. It is served meanwhile: its
	// nodes would say so. But a request that fails the old key schema never reaches them.
	doubted atomic.Bool
}

// A load is one fetch of a table, shared by all who wait for it.
type load struct {
	done    chan struct{}
	table   *table
	err     error
	doubted bool // a deletion, or a rebuilt map, was announced meanwhile
}

func newTables(ctx context.Context, control wire.ControlClient, dispatcher *dispatch.Dispatcher) *tables {
	return &tables{
		ctx: ctx, control: control, dispatcher: dispatcher,
		fetcher: newFetcher(control), rechecks: make(chan *table, maxRechecks),
		known: map[string]*table{}, loads: map[string]*load{},
	}
}

// Table implements dynamo.Backend. That a table doesn't exist is never remembered,
// so one is found the moment it has been made.
func (ts *tables) Table(name string, deadline time.Time) (dynamo.Table, error) {
	if t := ts.KnownTable([]byte(name)); t != nil {
		return t, nil
	}
	return ts.await(name, deadline)
}

// KnownTable implements dynamo.Backend.
func (ts *tables) KnownTable(name []byte) dynamo.Table { return ts.lookUp(name, false) }

func (ts *tables) lookUp(name []byte, hidden bool) dynamo.Table {
	ts.mu.RLock()
	t := ts.known[string(name)]
	ts.mu.RUnlock()
	if t == nil || t.Dropped() || t.meta.Hidden() != hidden {
		return nil
	}
	if t.doubted.Load() && t.doubted.Swap(false) {
		ts.recheckSoon(t)
	}
	return t
}

func (ts *tables) recheckSoon(t *table) {
	select {
	case ts.rechecks <- t:
	default:
		t.doubted.Store(true)
	}
}

func (ts *tables) await(name string, deadline time.Time) (dynamo.Table, error) {
	timeout := time.After(time.Until(deadline))
	for second := false; ; second = true {
		l, began := ts.join(name)
		if l == nil {
			return nil, errNotLoaded
		}
		select {
		case <-l.done:
		case <-timeout:
			return nil, errNotLoaded
		}
		// A load that began before this request may have missed a table made before it, or the end of a backfill.
		switch fresh := began || second; {
		case l.err == nil && (fresh || !l.table.meta.IndexOf.GetBackfilling()):
			return l.table, nil
		case fresh:
			return nil, l.err
		}
	}
}

// join returns the load of a name, and whether it began just now; or nil if there are too many.
func (ts *tables) join(name string) (l *load, began bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if l := ts.loads[name]; l != nil || len(ts.loads) >= maxLoads {
		return l, false
	}
	l = &load{done: make(chan struct{})}
	if t := ts.known[name]; t != nil && !t.Dropped() {
		l.table = t
		close(l.done)
	} else {
		ts.loads[name] = l
		go ts.run(name, l)
	}
	return l, true
}

func (ts *tables) run(name string, l *load) {
	ctx, cancel := context.WithTimeout(ts.ctx, loadTimeout)
	defer cancel()
	found, err := ts.fetcher.fetch(ctx, name)
	complete := ts.loadIndexes(ctx, found.GetTable())
	ts.mu.Lock()
	defer ts.mu.Unlock()
	delete(ts.loads, name)
	if dropped := ts.known[name]; err == nil && found.Table.Unsure && dropped != nil && dropped.meta.Id == found.Table.Id {
		err = errUnsure
	} else if status.Code(err) != codes.Unavailable {
		delete(ts.known, name)
	}
	if l.err = err; err == nil {
		l.table = ts.add(found, l.doubted || !complete)
	}
	close(l.done)
}

// add needs the lock. An index that is being backfilled isn't kept.
func (ts *tables) add(found *wire.TableRoutes, doubted bool) *table {
	meta := found.Table
	t := &table{Table: ts.dispatcher.NewTable(meta.Id, found.Routes, ts.catalog(meta)), meta: meta, counter: ts.meter.Counter(meta.Name, meta.Id), date: ts.date.Now}
	t.latest.Store(meta)
	t.doubted.Store(doubted)
	t.inherit(found.Earlier)
	if !meta.IndexOf.GetBackfilling() {
		ts.known[meta.Name] = t
	}
	return t
}

func (ts *tables) catalog(meta *wire.Table) dispatch.Catalog {
	return func(ctx context.Context) ([]*wire.Route, error) {
		found, err := ts.fetcher.fetch(ctx, meta.Name)
		if gone(meta, found.GetTable(), err) {
			return nil, dispatch.ErrNoTable
		} else if err == nil && found.Table.Id != meta.Id {
			return nil, errUnsure
		} else if found.GetTable().GetUnsure() {
			err = errUnsure
		}
		return found.GetRoutes(), err
	}
}

// gone reports whether control's answer about a name shows that the table was deleted.
func gone(was, is *wire.Table, err error) bool {
	return status.Code(err) == codes.NotFound || err == nil && !is.Unsure && (is.Id != was.Id || is.Status == wire.Table_DELETING)
}

// Forget implements dynamo.Backend.
func (ts *tables) Forget(name string, id uint64) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.news.note(name)
	if t := ts.known[name]; t != nil && t.meta.Id == id && t.meta.Unsure {
		t.Drop() // and kept, so that it is recognized if control names it again
	} else if t != nil && t.meta.Id == id {
		delete(ts.known, name)
	}
}

// deleted takes control's announcement.
func (ts *tables) deleted(name string, id uint64) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if l := ts.loads[name]; l != nil {
		l.doubted = true
	}
	if t := ts.known[name]; t != nil && t.meta.Id == id {
		t.Drop()
		delete(ts.known, name)
	}
}

// heardOfMap takes the version of a table's map. Routes of an earlier one may be false, and
// would outrank the true ones, so the table is loaded afresh.
func (ts *tables) heardOfMap(name string, version uint64) {
	ts.mu.Lock()
	if l := ts.loads[name]; l != nil && version > 0 {
		l.doubted = true
	}
	t := ts.known[name]
	outdated := t != nil && t.meta.MapVersion < version
	if outdated {
		delete(ts.known, name)
	}
	ts.mu.Unlock()
	if outdated {
		ts.join(name) // now, since control may be down when it is next wanted
	}
}

// doubtAll takes the news that announcements were missed. Only the tables still in use get checked.
func (ts *tables) doubtAll() {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for _, l := range ts.loads {
		l.doubted = true
	}
	for _, t := range ts.known {
		t.doubted.Store(true)
	}
}

func (ts *tables) recheck(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case t := <-ts.rechecks:
			callCtx, cancel := context.WithTimeout(ctx, loadTimeout)
			is, err := ts.control.DescribeTable(callCtx, &wire.TableName{Name: t.meta.Name})
			cancel()
			if gone(t.meta, is, err) {
				ts.deleted(t.meta.Name, t.meta.Id)
			} else if err != nil || is.Id != t.meta.Id {
				t.doubted.Store(true)
			} else {
				t.latest.Store(is)
				ts.heardOfMap(is.Name, is.MapVersion)
				if !ts.loadIndexes(ctx, is) {
					t.doubted.Store(true)
				}
			}
			wait.For(ctx, rand.N(2*recheckGap))
		}
	}
}

// Meta implements dynamo.Table.
func (t *table) Meta() *wire.Table { return t.meta }

// inherit keeps the writes of earlier tables for as long as copies of them can come, and then their dates.
func (t *table) inherit(earlier *wire.EarlierWrites) {
	if earlier == nil {
		return
	}
	t.earlier.Store(earlier)
	forgettable := weak.Make(t) // a table that is loaded again and again must not leave a list behind each time
	time.AfterFunc(latecopy.Life, func() {
		if t := forgettable.Value(); t != nil {
			t.earlier.Store(latecopy.Aged(t.earlier.Load()))
		}
	})
}

// EarlierWrites implements dynamo.Table.
func (t *table) EarlierWrites() *wire.EarlierWrites { return t.earlier.Load() }

// Counter implements dynamo.Table.
func (t *table) Counter() *traffic.Counter { return t.counter }

// Partitions implements dynamo.Table.
func (t *table) Partitions(ctx context.Context) ([]*wire.PartitionStatus, error) {
	partitions, err := t.Table.Partitions(ctx)
	return partitions, asStatus(err)
}

// Split implements dynamo.Table.
func (t *table) Split(ctx context.Context, hash, caller uint64, wanted func() error) error {
	var unwanted error
	err := t.Table.Split(ctx, hash, caller, func() error { unwanted = wanted(); return unwanted })
	return cmp.Or(unwanted, asStatus(err))
}

func asStatus(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, dispatch.ErrNoTable):
		return status.Error(codes.NotFound, err.Error())
	case err == dispatch.ErrRevoked:
		return status.Error(codes.Unauthenticated, err.Error())
	default:
		return status.Error(codes.Unavailable, err.Error())
	}
}
