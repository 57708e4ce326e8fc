package backups

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
)

// Each founding begins a line of manifests, which goes on from an earlier line's. That one may have gone on too, since this cluster may be a copy.

// marksLimit is how long a caller waits for partitions' marks.
const marksLimit = 2 * time.Second

var errNothingToShip = errors.New("no table can be shipped yet")

// lastKnown returns the latest manifest that the catalog leads to, or nil, and whether this founding wrote it.
func (s *Shipper) lastKnown(ctx context.Context) (last *wire.ShippingManifest, own bool, err error) {
	var line, parent uint64
	err = s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		line, own = c.Shipping.Line()
		parent = c.Shipping.Parent()
		return nil
	})
	if err == nil && line != 0 {
		last, err = s.store.Latest(ctx, line)
	}
	if own = own && last != nil; err == nil && last == nil && parent != 0 {
		last, err = s.store.Latest(ctx, parent)
	}
	return last, own, err
}

// stored returns this cluster's past before the rounds have found it, or nil. It writes nothing, so the store may be full.
func (s *Shipper) stored(ctx context.Context) (*wire.ShippingManifest, error) {
	if inherited := s.inherited.Load(); inherited != nil {
		return inherited, nil
	}
	last, own, err := s.lastKnown(ctx)
	if err != nil || own || last == nil {
		return last, err
	}
	var sources []controller.Source
	if err := s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		sources = c.Shipping.Sources(nil)
		return nil
	}); err != nil {
		return nil, err
	}
	asking, cancel := context.WithTimeout(ctx, marksLimit)
	defer cancel()
	marks, _ := s.askMarks(asking, sources)
	if len(marks) == 0 { // a cluster that has lost its nodes has the most need of its past
		return last, nil
	}
	last, _, err = s.inherit(ctx, last, marks)
	return last, err
}

// open finds the manifest to go on from. After a founding that begins a new line.
func (s *Shipper) open(ctx context.Context, sources []controller.Source) error {
	if err := s.m.checkMounted(ctx); err != nil {
		return err
	}
	last, own, err := s.lastKnown(ctx)
	if err != nil && !errors.Is(err, archive.ErrDamaged) {
		return err
	}
	if !own {
		if last, err = s.beginLine(ctx, last, sources); err != nil {
			return err
		}
	}
	s.described, s.checked, s.owedAfterMs = nil, time.Now(), last.ElapsedMs
	s.manifest.Store(&latestManifest{last, s.checked})
	return nil
}

// askMarks returns those of each partition that answers, and some reason for the others.
func (s *Shipper) askMarks(ctx context.Context, sources []controller.Source) (marks []shipped.Marks, trouble error) {
	orders := map[string][]*wire.ShipOrder{}
	for _, t := range sources {
		for _, p := range t.Partitions {
			orders[p.Leader] = append(orders[p.Leader], &wire.ShipOrder{Table: t.ID, First: p.Hashes.First, Last: p.Hashes.Last})
		}
	}
	trouble = s.ask(ctx, &wire.ShipRequest{Url: s.m.store.url}, orders, time.Now().Add(s.work()), func(order *wire.ShipOrder, shipment *wire.Shipment) {
		marks = append(marks, shipped.Marks{Table: order.Table, OfLines: shipment.Marks})
	})
	return marks, trouble
}

// inherit returns what is this cluster's of the latest manifest that the catalog or the partitions know of. Only they can tell it from its copy's.
// It reports whether that manifest has more, which is the original's alone.
func (s *Shipper) inherit(ctx context.Context, ancestor *wire.ShippingManifest, marks []shipped.Marks) (_ *wire.ShippingManifest, copied bool, _ error) {
	lines := map[uint64]bool{}
	for _, partition := range marks {
		for _, m := range partition.OfLines {
			lines[m.Line] = true
		}
	}
	for _, line := range slices.Sorted(maps.Keys(lines)) {
		m, err := s.store.Latest(ctx, line)
		if err != nil && !errors.Is(err, archive.ErrDamaged) {
			return nil, false, err
		}
		if m.GetRound() > ancestor.GetRound() {
			ancestor = m
		}
	}
	if ancestor == nil && len(lines) > 0 { // a catalog that was lost doesn't know that the store has been used, but the partitions do
		if err := s.m.checkUsed(ctx, ""); err != nil {
			return nil, false, err
		} else if len(s.deletions) > 0 { // a backup may have marked a bare mount point as used, and a new line would let them go
			return nil, false, errors.New("the store lacks the history that the partitions have been shipped to. Is it mounted on the elected control process's machine?")
		}
	}
	if ancestor, copied = shipped.Shared(ancestor, marks); len(lines) > 0 {
		s.inherited.Store(ancestor)
	}
	return ancestor, copied, nil
}

func (s *Shipper) beginLine(ctx context.Context, ancestor *wire.ShippingManifest, sources []controller.Source) (*wire.ShippingManifest, error) {
	marks, trouble := s.askMarks(ctx, sources)
	if len(marks) == 0 && (trouble != nil || ancestor == nil) {
		return nil, cmp.Or(trouble, errNothingToShip)
	}
	ancestor, copied, err := s.inherit(ctx, ancestor, marks)
	if err != nil {
		return nil, err
	}
	line, round, err := s.begin(ctx, ancestor)
	if err != nil {
		return nil, err
	}
	first := shipped.Follow(ancestor, line, round)
	first.WrittenMs = s.date()
	if copied {
		if err := s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
			first.Ancestors[len(first.Ancestors)-1].Copied = c.Shipping.MayMarkCopies()
			return nil
		}); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(s.m.store.MarkUsed(ctx), s.store.PutManifest(ctx, first)); err != nil {
		return nil, err
	}
	return first, s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		c.Backups.NotePublished(s.m.store.url)
		return nil
	})
}
