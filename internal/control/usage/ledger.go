package usage

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/fairness/traffic"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

const (
	// saveEvery is how much routers must keep, and how often sizes and tags are looked at.
	saveEvery = time.Minute
	// A query, and a router's start or stop, ask for a save at once. So that those take a bounded part of
	// control's time, a save is followed by a rest of saveRest times its length, up to longestRest.
	saveRest, longestRest = 10, 5 * time.Second
	// freshWait is how long a query waits for that save, before it answers from the last.
	freshWait = 2 * time.Second
)

// A Catalog is the controller, as the ledger needs it. Its tables have only Id, Name, Tags, CreatedMs and Bytes, which is negative if it isn't known.
type Catalog interface {
	// Tables returns all that there are, with the hidden ones of global indexes.
	Tables() []*wire.Table
	// Find returns what is left of tables that aren't among those.
	Find(ids []uint64) []*wire.Table
	// Commit fails only if the term is over.
	Commit(context.Context, *wire.UsageIndex) error
}

// A Ledger is the elected control process's, for one term. It is safe for concurrent use.
type Ledger struct {
	catalog Catalog
	files   Files
	date    func() int64
	index   atomic.Pointer[wire.UsageIndex] // as committed
	wake    chan struct{}                   // asks for a save
	reading chan struct{}                   // held by one query at a time

	mu       sync.Mutex
	tally    *tally
	news     bool          // since the last cut
	stuck    bool          // a save has failed, so routers are to keep their slots
	saved    chan struct{} // closed once all that has been heard is saved
	departed departed
}

// Open reads nothing. The index is nil if the catalog has none.
func Open(index *wire.UsageIndex, catalog Catalog, files Files, date func() int64) *Ledger {
	now := date()
	if index == nil {
		index = &wire.UsageIndex{BeganMs: now, SavedMs: now, SettledMs: floor(now-settleAfter, slotSpan)}
	}
	l := &Ledger{
		catalog: catalog, files: files, date: date, wake: make(chan struct{}, 1), reading: make(chan struct{}, 1),
		tally: newTally(now, index), saved: make(chan struct{}), departed: departed{},
	}
	l.index.Store(index)
	close(l.saved)
	return l
}

// Hear takes a router's report.
func (l *Ledger) Hear(ctx context.Context, report *wire.UsageReport) (*wire.UsageReportAck, error) {
	for _, slot := range report.Slots {
		if len(slot.Halves) != len(slot.Tables)*len(traffic.Units{}) {
			return nil, status.Error(codes.InvalidArgument, "a slot's figures don't match its tables")
		}
	}
	l.mu.Lock()
	first := l.tally.runs[report.Run] == nil
	ack := &wire.UsageReportAck{Next: l.tally.hear(l.date(), report, l.stuck)}
	saved := l.noteNews()
	l.mu.Unlock()
	if first || report.Last {
		wait.Wake(l.wake)
	}
	if report.Last {
		select {
		case <-saved:
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
	index := l.index.Load()
	for _, r := range index.Runs {
		if r.Id == report.Run {
			ack.Saved, ack.SettledMs = r.Counted, index.SettledMs
		}
	}
	return ack, nil
}

// noteNews needs the lock.
func (l *Ledger) noteNews() (saved chan struct{}) {
	if !l.news {
		l.news, l.saved = true, make(chan struct{})
	}
	return l.saved
}

// Remember takes tables that are about to be deleted, since their last counts come afterwards.
func (l *Ledger) Remember(tables []*wire.Table) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.departed.add(l.date(), tables)
}

// AddRates says of each table in a list, and of its global indexes, what it has just consumed.
func (l *Ledger) AddRates(list *wire.TableList) {
	l.mu.Lock()
	defer l.mu.Unlock()
	of := l.tally.rates(l.date())
	for _, t := range list.Tables {
		t.Consumed = of(t.Id)
		for _, g := range t.GlobalIndexes {
			if g.State != nil {
				g.State.Consumed = of(g.Table)
			}
		}
	}
}

// Run saves the ledger, and keeps every process's files whole, until ctx ends.
func (l *Ledger) Run(ctx context.Context) {
	var tidying sync.WaitGroup
	defer tidying.Wait()
	untidy := make(chan struct{}, 1)
	tidying.Go(func() {
		for awaits(ctx, untidy, saveEvery) {
			l.tidy(ctx)
		}
	})
	for awaits(ctx, l.wake, saveEvery) {
		began := time.Now()
		l.save(ctx)
		wait.Wake(untidy)
		wait.For(ctx, min(saveRest*time.Since(began), longestRest))
	}
}

// awaits returns after an event or a while, and reports whether ctx lasts.
func awaits(ctx context.Context, event <-chan struct{}, limit time.Duration) bool {
	select {
	case <-event:
	case <-time.After(limit):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// save returns once what has been heard so far is saved, or ctx has ended.
func (l *Ledger) save(ctx context.Context) {
	l.mu.Lock()
	now, saved := l.date(), l.noteNews()
	added, own := l.tally.cut(now)
	gone := l.departed.list(now)
	l.news = false
	l.mu.Unlock()
	for {
		d := draft{files: l.files, catalog: l.catalog}
		index, err := d.write(ctx, now, l.index.Load(), own, added, gone)
		if err == nil {
			err = l.catalog.Commit(ctx, index)
		}
		l.mu.Lock()
		was := l.stuck
		l.stuck = err != nil
		l.mu.Unlock()
		if err == nil {
			l.index.Store(index)
			close(saved)
			return
		}
		if !was && ctx.Err() == nil {
			slog.Error("usage: can't save the ledger; routers keep their counts meanwhile", "err", err)
		}
		if !wait.For(ctx, longestRest) {
			return
		}
	}
}

// lockFiles keeps the files of the index that it returns from being deleted, until unlockFiles.
func (l *Ledger) lockFiles(ctx context.Context) (*wire.UsageIndex, error) {
	select {
	case l.reading <- struct{}{}:
		return l.index.Load(), nil
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

func (l *Ledger) unlockFiles() { <-l.reading }

func (l *Ledger) tidy(ctx context.Context) {
	index, err := l.lockFiles(ctx)
	if err != nil {
		return
	}
	l.unlockFiles() // whoever comes next reads this index, or a later one
	for folder, lacking := range l.files.prune(ctx, index) {
		l.files.refill(ctx, folder, lacking)
	}
}

// Describe answers a query.
func (l *Ledger) Describe(ctx context.Context, request *wire.UsageRequest) (*wire.UsagePage, error) {
	l.mu.Lock()
	saved, news := l.saved, l.news
	l.mu.Unlock()
	if request.Start == nil && request.UntilMs > floor(l.index.Load().SettledMs, hour) {
		if news {
			wait.Wake(l.wake)
		}
		awaits(ctx, saved, freshWait)
	}
	index, err := l.lockFiles(ctx)
	if err != nil {
		return nil, err
	}
	defer l.unlockFiles()
	return answerQuery(ctx, l.date(), index, l.files, request)
}
