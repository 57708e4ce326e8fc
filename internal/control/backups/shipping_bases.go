package backups

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/shipped"
	"heatsink/internal/control/controller"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// basesAtOnce keeps most nodes of a large cluster busy. Nodes keep to one pace for all backups, so more would end no sooner.
const basesAtOnce = 512

// A baseMaker makes the bases that the latest manifest waits for. It is safe for concurrent use.
// Its progress is only in memory, so a successor copies each table from the start.
type baseMaker struct {
	m       *Manager
	store   *shipped.Store
	hurry   func()
	turns   turns
	first   *semaphore.Weighted // tables that have no base don't wait behind those that do
	later   *semaphore.Weighted
	running sync.WaitGroup

	mu   sync.Mutex
	byID map[string]*baseRun
}

type baseRun struct {
	table   string
	cancel  context.CancelFunc
	base    *shipped.Base // once it is sealed
	problem error
}

// follow begins the bases that a manifest names, and gives up all others.
func (b *baseMaker) follow(ctx context.Context, m *wire.ShippingManifest) {
	b.mu.Lock()
	defer b.mu.Unlock()
	unwanted := maps.Clone(b.byID)
	for _, t := range m.Tables {
		if delete(unwanted, t.Making); t.Making != "" && b.byID[t.Making] == nil {
			ctx, cancel := context.WithCancel(ctx)
			run, round := &baseRun{table: t.Table.Name, cancel: cancel}, m.Round
			b.byID[t.Making] = run
			b.running.Go(func() { b.persist(ctx, run, round, t) })
		}
	}
	for id, run := range unwanted {
		run.cancel()
		delete(b.byID, id)
	}
}

func (b *baseMaker) persist(ctx context.Context, run *baseRun, round uint64, t *wire.ShippedTable) {
	places := b.later
	if shipped.OpenWindow(t).Bases == 0 {
		places = b.first
		defer b.hurry()
	}
	for pause := firstPause; places.Acquire(ctx, 1) == nil; pause = min(2*pause, longestPause) {
		base, err := b.store.MakeBase(ctx, round, t, func() ([]*wire.BackupSegment, error) { return b.export(ctx, run, t) })
		places.Release(1)
		if ctx.Err() != nil || status.Code(err) == codes.NotFound {
			return
		}
		if b.note(run, base, err); err == nil {
			return
		}
		wait.For(ctx, pause)
	}
}

func (b *baseMaker) note(run *baseRun, base *shipped.Base, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err != nil && run.problem == nil {
		slog.Warn("a base for point-in-time recovery is held up", "table", run.table, "err", err)
	}
	run.base, run.problem = base, err
}

func (b *baseMaker) export(ctx context.Context, run *baseRun, t *wire.ShippedTable) ([]*wire.BackupSegment, error) {
	c, segments := new(coverage), new(segmentList)
	*c = coverage{
		leaders: func(ctx context.Context) (*keyspace.Map[string], error) {
			leaders := new(keyspace.Map[string])
			return leaders, b.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
				if c.Shipping.Ending(t.Table.Id) == wire.ShippedTable_DELETED {
					return status.Error(codes.NotFound, "the table has been deleted")
				}
				leaders.Set(keyspace.All, "")
				for _, p := range c.Shipping.Partitions(t.Table.Id) {
					leaders.Set(p.Hashes, p.Leader)
				}
				return nil
			})
		},
		note: func(err error) { b.note(run, nil, err) },
		step: c.stepBy(b.m.dial, &b.turns, segments, func(ctx context.Context, agent wire.BackupAgentClient, hashes keyspace.Range) (*wire.BackupSegment, error) {
			segment, err := agent.Export(ctx, &wire.ExportRequest{Url: b.m.store.url, Backup: t.Making, Table: t.Table.Id, First: hashes.First, Last: hashes.Last})
			if err != nil && ctx.Err() == nil && b.m.checkMounted(ctx) == nil { // as for a backup
				_ = b.m.store.Begin(ctx, t.Making)
			}
			return segment, err
		}),
	}
	err := c.run(ctx)
	return segments.take(), err
}

// sealed returns the bases that are ready to be linked.
func (b *baseMaker) sealed() map[string]*shipped.Base {
	b.mu.Lock()
	defer b.mu.Unlock()
	bases := map[string]*shipped.Base{}
	for id, run := range b.byID {
		if run.base != nil {
			bases[id] = run.base
		}
	}
	return bases
}

// heldUp names one table, since as a rule all have the same trouble.
func (b *baseMaker) heldUp() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	var problems []string
	for _, run := range b.byID {
		if run.problem != nil {
			problems = append(problems, fmt.Sprintf("table %s: %s", run.table, status.Convert(run.problem).Message()))
		}
	}
	if len(problems) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("copying %d tables for point-in-time recovery, such as %s", len(problems), slices.Min(problems))}
}
