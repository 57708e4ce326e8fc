package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/sys/wait"
)

// A Follow copies tables from a service while they are written to, and then keeps them up to date from their streams.
// They take no other writes until [Follow.Cutover] or [Promote] has opened them.
type Follow struct {
	Copy
	All    bool  // it follows every table, and so also those that the source gains
	Verify bool  // it compares the tables again, and goes on past a gap in a stream
	Reads  int64 // the units a second at which each table is scanned; zero for half of what it can serve
	// SurveyEvery is how soon the source's new tables and settings are carried over.
	SurveyEvery time.Duration
	// Note hears what becomes of each table, one call at a time.
	Note func(table, news string)

	Records atomic.Int64 // that have been applied

	turns   chan struct{} // to scan
	mu      sync.Mutex
	tables  map[string]*follower
	stopped map[string]error
	noted   map[string]string
}

// A Standing is how one table is doing.
type Standing struct {
	Table   string
	Ready   bool          // it has been copied and verified, and has missed nothing since
	Stopped bool          // by an error
	Behind  time.Duration // an estimate, or zero if it has not begun
	Mended  int64         // items that this run has found to differ
}

// Standings may be called at any time.
func (f *Follow) Standings() (all []Standing) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(f.tables)) {
		s := Standing{Table: name, Stopped: f.stopped[name] != nil}
		if t := f.tables[name]; t != nil && t.stream != nil {
			through, _ := t.stream.progress()
			s.Ready, s.Behind, s.Mended = t.ready.Load() && !s.Stopped, max(time.Since(through), 0), t.mended.Load()
		}
		all = append(all, s)
	}
	return all
}

func (f *Follow) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

// note leaves out repeats.
func (f *Follow) note(table, news string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.noted[table] != news {
		f.noted[table] = news
		f.Note(table, news)
	}
}

// smallFill is the write budget for a table of one page.
func (f *Follow) smallFill() int64 { return budgetToFill(1000, f.Budget) }

// enlist returns a follower for each plan that isn't nil.
func (f *Follow) enlist(plans []*Plan) (names []string, tables []*follower, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.turns, f.tables, f.stopped, f.noted = make(chan struct{}, tablesAtOnce), map[string]*follower{}, map[string]error{}, map[string]string{}
	for _, p := range plans {
		if p != nil {
			f.tables[p.Name] = f.of(p)
			f.tables[p.Name].named = p.Lost // by the caller
			names, tables = append(names, p.Name), append(tables, f.tables[p.Name])
		}
	}
	if len(tables) == 0 {
		return nil, nil, errors.New("the source has no table to follow")
	}
	return names, tables, os.MkdirAll(f.Checkpoints, 0o700)
}

// Run waits out refusals and outages at both ends. One table's error doesn't stop the others, and it returns once all have stopped.
// If the tables were named, it changes nothing unless all can be followed.
func (f *Follow) Run(ctx context.Context, plans []*Plan) error {
	names, tables, err := f.enlist(plans)
	if err != nil {
		return err
	}
	if !f.All {
		if err := eachTable(names, changesAtOnce, func(i int) error { return tables[i].prepare(ctx) }); err != nil {
			return err
		}
	}
	running, starting, ends := 0, make(chan struct{}, changesAtOnce), make(chan struct{})
	start := func(t *follower) {
		running++
		go func() {
			f.stop(ctx, t.name, t.explain(ctx, t.run(ctx, starting)))
			ends <- struct{}{}
		}()
	}
	for _, t := range tables {
		start(t)
	}
	watching, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	found := make(chan *follower)
	if f.All {
		watcher.Go(func() { f.watchForTables(watching, found) })
	}
	for running > 0 {
		select {
		case t := <-found:
			start(t)
		case <-ends:
			running--
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	names = slices.Sorted(maps.Keys(f.stopped))
	return cmp.Or(ctx.Err(), eachTable(names, 1, func(i int) error { return f.stopped[names[i]] }))
}

func (t *follower) run(ctx context.Context, starting chan struct{}) (err error) {
	starting <- struct{}{}
	if t.job.All {
		err = t.prepare(ctx)
	}
	if err == nil {
		err = t.claimTable(ctx)
	}
	if <-starting; err != nil {
		return err
	}
	return t.follow(ctx)
}

func (f *Follow) stop(ctx context.Context, table string, err error) {
	if ctx.Err() != nil {
		return
	}
	f.note(table, fmt.Sprintf("NOT FOLLOWED: %v", err))
	f.locked(func() {
		t := f.tables[table] // nil if it couldn't be surveyed
		f.tables[table], f.stopped[table] = t, err
	})
}

// watchForTables also tries again those that this run has never claimed, such as a new one whose stream was yet to be enabled.
// One that the source has made again is among them, and is refused until the operator has deleted the old copy.
func (f *Follow) watchForTables(ctx context.Context, found chan<- *follower) {
	for wait.For(ctx, f.SurveyEvery) {
		names, err := listTables(ctx, f.source())
		if err == nil { // or else the next listing may do better
			f.forgetDeleted(ctx, names)
		}
		for _, name := range names {
			var old *follower
			var stopped bool
			if f.locked(func() { old, stopped = f.tables[name], f.stopped[name] != nil }); old != nil && !stopped {
				continue
			}
			p, err := survey(ctx, f.source(), name)
			if old != nil && old.claim != nil && (err != nil || old.isOf(p)) {
				continue
			} else if err != nil {
				f.stop(ctx, name, err)
				continue
			}
			t := f.of(p)
			f.locked(func() { f.tables[name] = t; delete(f.stopped, name) })
			select {
			case found <- t:
			case <-ctx.Done():
			}
		}
	}
}

// forgetDeleted is for the tables that have stopped, and that neither end has any more.
func (f *Follow) forgetDeleted(ctx context.Context, listed []string) {
	for _, s := range f.Standings() {
		if !s.Stopped || slices.Contains(listed, s.Table) {
			continue
		} else if _, err := describe(ctx, f.To, s.Table); client.IsType(err, "ResourceNotFoundException") {
			f.locked(func() { delete(f.tables, s.Table); delete(f.stopped, s.Table); delete(f.noted, s.Table) })
		}
	}
}
