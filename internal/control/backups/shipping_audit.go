package backups

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// auditedInRound keeps the audit's calls on the store to about the cost of a round's own.
const auditedInRound = 4

// A fileAudit notices that files have gone which the manifest leads to. Rounds only add files, so they would go on without knowing.
// It looks at a few tables in each round's time, and at all once one of those has changed, since files are as a rule lost, or put back, together.
type fileAudit struct {
	next int // the place in the manifest at which the next sample begins

	mu      sync.Mutex
	lacking map[uint64]string // by table: what it lacks
}

// run returns when the term ends.
func (a *fileAudit) run(ctx context.Context, s *Shipper) {
	for unfinished := false; wait.For(ctx, s.every); {
		m := s.Manifest()
		if changed, _ := a.check(ctx, s, a.sample(m)); changed || unfinished { // the rounds report a store that doesn't answer
			_, err := a.check(ctx, s, m.GetTables())
			unfinished = err != nil
		}
	}
}

// sample returns the tables whose turn it is, one for each earlier line that has bases, and one that lacks files.
func (a *fileAudit) sample(m *wire.ShippingManifest) []*wire.ShippedTable {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.lacking, func(id uint64, _ string) bool { return shipped.Find(m, id) == nil })
	tables, chosen, lines := m.GetTables(), map[*wire.ShippedTable]bool{}, map[uint64]bool{m.GetLine(): true}
	for id := range a.lacking {
		chosen[shipped.Find(m, id)] = true
		break
	}
	for i := range tables {
		t := tables[(a.next+i)%len(tables)]
		for _, line := range shipped.BaseLines(t) {
			if i < auditedInRound || !lines[line] {
				chosen[t], lines[line] = true, true
			}
		}
	}
	a.next += auditedInRound
	return slices.Collect(maps.Keys(chosen))
}

// check reports whether any table has begun or ceased to lack files.
func (a *fileAudit) check(ctx context.Context, s *Shipper, tables []*wire.ShippedTable) (bool, error) {
	var changed atomic.Bool
	err := inParallel(ctx, tables, func(ctx context.Context, _ int, t *wire.ShippedTable) error {
		if t = shipped.Find(s.Manifest(), t.Table.Id); t == nil { // as it is now, since pruning goes on meanwhile
			return nil
		}
		found := s.store.CheckFiles(ctx, t)
		if found != nil && !errors.Is(found, archive.ErrDamaged) {
			return found
		} else if found != nil { // as every file seems to be, in a folder that isn't mounted
			if err := s.m.checkMounted(ctx); err != nil {
				return err
			}
		}
		if errors.Is(found, shipped.ErrOpenBaseLost) && t.Making == "" {
			s.edits.add([]shipped.Edit{shipped.CopyAgain(t)})
		}
		if a.note(t.Table, found) {
			changed.Store(true)
		}
		return nil
	})
	return changed.Load(), err
}

func (a *fileAudit) note(table *wire.Table, damage error) (changed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, lacked := a.lacking[table.Id]
	if damage == nil {
		delete(a.lacking, table.Id)
		return lacked
	}
	if len(a.lacking) == 0 {
		slog.Error("the store has lost files that point-in-time recovery needs", "table", table.Name, "err", damage)
		a.lacking = map[uint64]string{}
	}
	a.lacking[table.Id] = fmt.Sprintf("%s: %v", table.Name, damage)
	return !lacked
}

func (a *fileAudit) heldUp() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.lacking) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("point-in-time recovery: until lost files are put back, some times can't be restored of %d tables, such as %s",
		len(a.lacking), slices.Min(slices.Collect(maps.Values(a.lacking))))}
}
