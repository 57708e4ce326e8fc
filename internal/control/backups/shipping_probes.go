package backups

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"heatsink/internal/backup/shipped"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// catchUpLimit is how long a call waits for rounds.
const catchUpLimit = 5 * time.Second

// A probe finds a commit time that no write to a table exceeds which was acknowledged before the probe began.
// No clock can tell that, since writes are dated by other clocks, and may be dated ahead of all. So it goes by the partitions' timestamps.
//
// A transaction is acknowledged while it still holds locks, and its commit time may come from another table. So the probe
// waits for a round that finds none of the locks that its first round may have.
type probe struct {
	table   uint64
	firstUs uint64        // only the rounds use it
	foundUs atomic.Uint64 // zero until it is known
}

// startProbe returns one that the next rounds serve, until it is stopped.
func (s *Shipper) startProbe(table uint64) (_ *probe, stop func()) {
	p := &probe{table: table}
	s.mu.Lock()
	s.probes[p] = true
	s.mu.Unlock()
	return p, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.probes, p)
	}
}

// openProbes must come before the round asks any partition.
func (s *Shipper) openProbes() []*probe {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.probes))
}

func (p *probe) take(r *shipped.Round) {
	latestUs, lockedUs, known := r.Timestamps(p.table)
	if known && p.firstUs == 0 {
		p.firstUs = latestUs
	}
	if known && lockedUs > p.firstUs {
		p.foundUs.CompareAndSwap(0, latestUs)
	}
}

// hurry brings a table's next round forward.
func (s *Shipper) hurry(table uint64) {
	s.mu.Lock()
	s.urgent[table] = true
	s.mu.Unlock()
	s.Wake()
}

// hurryUntil reports whether the condition has come to hold.
func (s *Shipper) hurryUntil(ctx context.Context, table uint64, holds func() bool) bool {
	for !holds() {
		if s.hurry(table); !wait.For(ctx, firstPause) {
			return false
		}
	}
	return true
}

// probeNow returns the ID of a table whose recovery is on, or zero, and what a probe has found by the time that the context ends, or zero.
func (s *Shipper) probeNow(ctx context.Context, name string) (table, foundUs uint64) {
	if err := s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		t, err := c.DescribeTable(name)
		if t.GetRecoveryDays() > 0 && c.Shipping.Ending(t.Id) == wire.ShippedTable_NOT_ENDED && len(c.Shipping.Partitions(t.Id)) > 0 {
			table = t.Id
		}
		return err
	}); err != nil || table == 0 || s.store == nil {
		return 0, 0
	}
	p, stop := s.startProbe(table)
	defer stop()
	s.hurryUntil(ctx, table, func() bool { return p.foundUs.Load() != 0 })
	return table, p.foundUs.Load()
}

// CatchUp waits a moment for a table's changes so far to be restorable, if it has recovery. It is for one that is about to be deleted
// below level.ClosingTables, where nothing can stop its writes first.
func (s *Shipper) CatchUp(ctx context.Context, name string) {
	if m := s.Manifest(); m != nil && !slices.ContainsFunc(m.Tables, func(t *wire.ShippedTable) bool { return t.Table.Name == name && shipped.OpenWindow(t).GetBases() > 0 }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpLimit)
	defer cancel()
	table, foundUs := s.probeNow(ctx, name)
	if foundUs == 0 {
		return
	}
	secondUs := 1e6 * uint64(shipped.SecondOf(foundUs))
	wait.For(ctx, time.Duration(secondUs-foundUs)*time.Microsecond-firstPause) // which has passed since
	window := func() *wire.RecoveryWindow { return shipped.OpenWindow(shipped.Find(s.Manifest(), table)) }
	s.hurryUntil(ctx, table, func() bool { return window() == nil || window().GetToUs() >= secondUs })
}

// goneAfter takes the end of a deleted table's history, if that has all its writes. Otherwise all that is known is that it is gone by now.
func (s *Shipper) goneAfter(endUs uint64) int64 {
	if endUs == 0 {
		return s.present()
	}
	return s.secondOf(endUs / 1e6 * 1e6)
}
