package backups

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"heatsink/internal/backup/shipped"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// A deletion is that of a table which waits for its history. It takes four steps, and a successor can tell from the catalog and
// the manifest alone where to go on:
//
//  1. Every partition logs that it takes no more writes. The table is then closed.
//  2. A probe finds the time of its last write, and rounds ship it up to the end of that second.
//  3. A manifest ends its history there.
//  4. The catalog lets it go, and its partitions are dropped.
type deletion struct {
	name      string
	since     time.Time
	probe     *probe // nil until the table is closed
	stopProbe func()
}

// lastSecondUs returns the end of the table's history once that has been shipped, and until then zero.
func (d *deletion) lastSecondUs(entry *wire.ShippedTable) uint64 {
	if d.probe == nil || d.probe.foundUs.Load() == 0 {
		return 0
	}
	if us := 1e6 * uint64(shipped.SecondOf(d.probe.foundUs.Load())); shipped.OpenWindow(entry).GetToUs() >= us {
		return us
	}
	return 0
}

// followDeletions takes the next step with each, before a round. It returns the last seconds of the histories that the round is to end.
func (s *Shipper) followDeletions(ctx context.Context, last *wire.ShippingManifest, sources []controller.Source) (endsUs map[uint64]uint64, _ error) {
	deletions, endsUs := map[uint64]*deletion{}, map[uint64]uint64{}
	var done []uint64
	for _, t := range sources {
		if t.Deleting == "" {
			continue
		}
		entry := shipped.Find(last, t.ID)
		if last != nil && shipped.OpenWindow(entry).GetBases() == 0 { // its history has been ended, or is in a gap, or has no first copy
			done = append(done, t.ID)
			continue
		}
		d := *cmp.Or(s.deletions[t.ID], &deletion{name: t.Deleting, since: time.Now()}) // a copy, since others may be reading it
		if t.Closed && d.probe == nil {
			d.probe, d.stopProbe = s.startProbe(t.ID)
		}
		if deletions[t.ID] = &d; d.lastSecondUs(entry) != 0 {
			endsUs[t.ID] = d.lastSecondUs(entry)
		}
	}
	for id, d := range s.deletions {
		if deletions[id] == nil && d.probe != nil {
			d.stopProbe()
		}
	}
	s.mu.Lock()
	s.deletions = deletions
	s.mu.Unlock()
	return endsUs, s.letGo(ctx, done)
}

func (s *Shipper) letGo(ctx context.Context, tables []uint64) error {
	if len(tables) == 0 {
		return nil
	}
	return s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		for _, id := range tables {
			c.Shipping.LetGo(id)
		}
		return nil
	})
}

// deletionsDue returns when those that wait should have their next round. That grows with the wait, since each round writes the whole manifest.
func (s *Shipper) deletionsDue() time.Duration {
	due := s.every
	for _, d := range s.deletions {
		due = min(due, time.Since(d.since)/8)
	}
	return due
}

// deletionsHeldUp names the deletion that has waited longest, if that is more than a matter of a few rounds. The caller holds the lock.
func (s *Shipper) deletionsHeldUp() []string {
	if len(s.deletions) == 0 {
		return nil
	}
	d := slices.MinFunc(slices.Collect(maps.Values(s.deletions)), func(a, b *deletion) int { return a.since.Compare(b.since) })
	why := "its last changes have yet to be shipped"
	switch waited := time.Since(d.since); {
	case waited < catchUpLimit || s.problem == "" && waited < 2*s.every:
		return nil
	case d.probe == nil:
		why = "not all of its partitions have stopped taking writes"
	case s.problem != "":
		why = s.problem
	case d.probe.foundUs.Load() == 0:
		why = "a transaction on it is unfinished"
	}
	return []string{fmt.Sprintf("the deletion of %s, among %d that wait for their histories: %s. To give up its last changes, turn its point-in-time recovery off", d.name, len(s.deletions), why)}
}

// AwaitEnd waits a moment for the history of a table that is being deleted to end, so that as a rule its caller can restore it at once.
func (s *Shipper) AwaitEnd(ctx context.Context, table uint64) {
	ctx, cancel := context.WithTimeout(ctx, catchUpLimit/2) // its call has waited for the partitions already
	defer cancel()
	for shipped.OpenWindow(shipped.Find(s.Manifest(), table)).GetBases() > 0 && wait.For(ctx, firstPause) {
	}
}
