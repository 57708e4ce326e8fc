package control

import (
	"context"
	"path/filepath"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/controller"
	"heatsink/internal/control/usage"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

func newUsageFolder(s *service) *usage.Folder {
	return &usage.Folder{Path: filepath.Join(s.cfg.Dir, "usage"), Spare: s.member.RoomWanted}
}

// keepLedger runs the usage ledger for a term, from when the cluster's level allows one.
func (s *service) keepLedger(l *leader) {
	select {
	case <-s.level.Reached(level.Usage):
	case <-l.ctx.Done():
		return
	}
	files := usage.Files{s.usage.Own()}
	for _, address := range l.sender.others {
		files = append(files, wire.NewUsageFilesClient(s.peers.Conn(address)))
	}
	var index *wire.UsageIndex
	l.besidePlan(func(st *controller.Controller, _ time.Duration) { index = st.Usage.Index() })
	ledger := usage.Open(index, ledgersCatalog{l}, files, s.time.date)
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
