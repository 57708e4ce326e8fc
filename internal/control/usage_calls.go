package control

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/controller"
	"heatsink/internal/control/usage"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
	"heatsink/internal/sys/wait"
)

func newUsageFolder(s *service) *usage.Folder {
	return &usage.Folder{Path: filepath.Join(s.cfg.Dir, "usage"), Spare: s.member.RoomWanted}
}

func (s *service) usageFiles() usage.Files {
	files := usage.Files{s.usage.Own()}
	for _, address := range slices.Compact(slices.Sorted(slices.Values(s.cfg.Control))) {
		if address != s.cfg.Advertise {
			files = append(files, wire.NewUsageFilesClient(s.peers.Conn(address)))
		}
	}
	return files
}

// A usageFiller gives a process that has started its copies of the ledger's files. They aren't in the catalog,
// so joining that doesn't bring them. Later files are sent to it as they are made.
type usageFiller struct {
	filled  atomic.Bool
	failure atomic.Pointer[error] // of the last try
}

// ready is for /readyz. A process with room only for the catalog serves that as well as any, and waiting won't give it more.
func (f *usageFiller) ready() error {
	if err := f.lack(); status.Code(err) != codes.ResourceExhausted {
		return err
	}
	return nil
}

// lack fails "heatsink status --check", which keeps an operator from replacing the next process too soon.
func (f *usageFiller) lack() error {
	if f.filled.Load() {
		return nil
	} else if err := f.failure.Load(); err != nil {
		return fmt.Errorf("can't copy the usage records from the other control processes: %w", *err)
	}
	return errors.New("copying the usage records")
}

func (f *usageFiller) run(ctx context.Context, s *service) {
	const lookEvery, tryEvery = 10 * time.Millisecond, 500 * time.Millisecond
	for wait.For(ctx, lookEvery) {
		record, err := s.member.Get(ctx, controller.UsageKey)
		if err != nil {
			continue
		}
		index := new(wire.UsageIndex)
		if err = index.UnmarshalVT(record); err == nil {
			err = s.usage.Fill(ctx, index, s.usageFiles())
		}
		if err == nil {
			f.filled.Store(true)
			return
		}
		f.failure.Store(&err)
		wait.For(ctx, tryEvery)
	}
}

// keepLedger runs the usage ledger for a term, from when the cluster's level allows one.
func (s *service) keepLedger(l *leader) {
	select {
	case <-s.level.Reached(level.Usage):
	case <-l.ctx.Done():
		return
	}
	var index *wire.UsageIndex
	l.besidePlan(func(st *controller.Controller, _ time.Duration) { index = st.Usage.Index() })
	ledger := usage.Open(index, ledgersCatalog{l}, s.usageFiles(), s.time.date)
	l.ledger.Store(ledger)
	ledger.Run(l.ctx)
}

// ledgersCatalog is a usage.Catalog that lets other calls have their turns between its parts.
type ledgersCatalog struct{ l *leader }

func (c ledgersCatalog) Tables() []*wire.Table {
	var ids []uint64
	c.l.with(func(st *controller.Controller, _ time.Duration) { ids = st.Usage.IDs() })
	return c.describe(ids, false)
}

func (c ledgersCatalog) Find(ids []uint64) []*wire.Table { return c.describe(ids, true) }

func (c ledgersCatalog) describe(ids []uint64, deleted bool) (tables []*wire.Table) {
	for len(ids) > 0 {
		var part []*wire.Table
		c.l.with(func(st *controller.Controller, _ time.Duration) { part, ids = st.Usage.Describe(ids, deleted) })
		tables = append(tables, part...)
	}
	return tables
}

func (c ledgersCatalog) Commit(ctx context.Context, index *wire.UsageIndex) error {
	return c.l.decide(ctx, func(st *controller.Controller, _ time.Duration) error {
		st.Usage.Save(index)
		return nil
	})
}

// rememberForLedger comes before a table is deleted.
func (l *leader) rememberForLedger(name string) {
	if ledger := l.ledger.Load(); ledger != nil {
		var tables []*wire.Table
		l.with(func(st *controller.Controller, _ time.Duration) { tables = st.Usage.Named(name) })
		ledger.Remember(tables)
	}
}

// withLedger makes a call that ends with the term, so that its caller asks the successor.
func withLedger[T any](ctx context.Context, s *service, call func(context.Context, *usage.Ledger) (T, error)) (none T, _ error) {
	l, err := s.elected(ctx)
	if err != nil {
		return none, err
	}
	ledger := l.ledger.Load()
	if !s.level.Allows(level.Usage) {
		return none, status.Error(codes.FailedPrecondition, level.Lacking(level.Usage, s.level.Level()))
	} else if ledger == nil {
		return none, keepCaller(ctx, errJustElected)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	answer, err := call(ctx, ledger)
	if l.ctx.Err() != nil {
		return none, errDeposed
	}
	return answer, err
}

func (s *service) ReportUsage(ctx context.Context, report *wire.UsageReport) (*wire.UsageReportAck, error) {
	return withLedger(ctx, s, func(ctx context.Context, l *usage.Ledger) (*wire.UsageReportAck, error) { return l.Hear(ctx, report) })
}

func (s *service) DescribeUsage(ctx context.Context, request *wire.UsageRequest) (*wire.UsagePage, error) {
	return withLedger(ctx, s, func(ctx context.Context, l *usage.Ledger) (*wire.UsagePage, error) { return l.Describe(ctx, request) })
}
