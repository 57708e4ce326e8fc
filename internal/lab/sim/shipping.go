package sim

import (
	"context"
	"maps"
	"math"
	"time"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/backup/shipped/shippedtest"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// In every other stretch of seeds from shippedSeeds on, in each family of faulty runs, all tables have point-in-time recovery:
// first alone, then beside streams, and then beside streams that are trimmed.
const shippedSeeds, shippedStretch = streamedSeeds - 25_000, 25_000

func shipsHistories(seed uint64) bool {
	return seed%1_000_000 >= shippedSeeds && seed/shippedStretch%2 == 1
}

// A day of a recovery period passes in so long, so that pruning has work.
const shippedDay = 4 * time.Second

// A shipper stands in for control's and for the nodes' agents. Package shipped decides, with a store in memory that is often down.
type shipper struct {
	w       *world
	ctx     context.Context
	archive *archive.Archive
	store   *shipped.Store
	sweeper *shipped.Sweeper
	watch   *restoreWatch

	last, aged *wire.ShippingManifest
	lastAt     time.Duration
	edits      []shipped.Edit
	bases      map[string]*shipped.Base // nil until it is sealed
	downUntil  time.Duration
	stopped    bool
}

// shipHistories comes before the tables' creation is first tried.
func (c *control) shipHistories() {
	w, bucket := c.w, new(shippedtest.Memory)
	if w.histories == nil {
		w.histories = c.newHistoryWatch()
	}
	s := &shipper{w: w, ctx: context.Background(), archive: archive.In(bucket), bases: map[string]*shipped.Base{}}
	s.store = shipped.In(s.archive)
	s.sweeper, s.watch, w.shipper = s.store.NewSweeper(), &restoreWatch{shipper: s}, s
	bucket.Refuse = func(string, bool) bool { return w.now < s.downUntil }
	for _, t := range c.tables {
		t.spec.RecoveryDays = new(pick(w, uint32(1), 2, 35))
	}
	w.after(w.between(0, 5*time.Second), s.round)
}

func (s *shipper) round() {
	w, c := s.w, s.w.control
	if s.stopped {
		return
	}
	if w.now < faultsEnd && w.now >= s.downUntil && w.oneIn(20) {
		s.downUntil = w.now + w.between(0, pick(w, time.Second, 2*shortRetention))
	}
	again := func() { w.after(w.between(0, pick(w, 20*ms, 600*ms)), s.round) }
	line, number := c.Shipping.BeginRound(s.last.GetLine(), s.last.GetRound())
	if c.flush(); s.last.GetLine() != line {
		if first := shipped.Follow(s.last, line, number); s.store.PutManifest(s.ctx, first) == nil {
			s.last, s.aged, s.edits = first, nil, nil
			w.counts["lines of manifests"]++
		}
		again()
		return
	}
	began, bases, edits := w.now, maps.Clone(s.bases), len(s.edits)
	r := shipped.NewRound(s.last, number, uint64((began-s.lastAt).Seconds()/shippedDay.Seconds()*24*60*60*1000), math.MaxInt64)
	for _, edit := range s.edits {
		edit(r)
	}
	for _, t := range s.last.Tables {
		if why := c.Shipping.Ending(t.Table.Id); why != wire.ShippedTable_NOT_ENDED {
			w.breach(RestorableStays, "table %s is taken to be %v", t.Table.Name, why)
		}
	}
	for _, source := range c.Shipping.Sources(nil) {
		if source.Table != nil { // an old catalog gives none
			r.Describe(source.Table)
		}
		if len(source.Partitions) > 0 {
			var planned []shipped.Partition
			for _, p := range source.Partitions {
				planned = append(planned, shipped.Partition{Hashes: p.Hashes, Generation: p.Generation})
			}
			r.Include(source.ID, planned)
		}
	}
	s.ask(r, &wire.ShipRequest{Line: line, Round: number, LastRound: s.last.Round}, pick(w, 1, 3, 3), func() {
		defer again()
		for _, t := range r.Broken() {
			if shipped.OpenWindow(shipped.Find(s.last, t.Id)).GetBases() > 0 { // a merge can spoil a beginning, which is then made again
				w.breach(RestorableStays, "the window of %s is broken", t.Name)
			}
		}
		if w.now < faultsEnd && w.oneIn(10) { // control is deposed
			return
		}
		next, err := r.Close(s.ctx, s.store, bases, shipped.BasePolicy{LeastMs: 12 * 60 * 60 * 1000, MostMs: 24 * 60 * 60 * 1000})
		if err == nil {
			s.watch.closed(s.last, next)
			s.last, s.lastAt, s.edits = next, began, s.edits[edits:]
			s.beginBases()
			s.prune()
		}
	})
}

// ask makes some passes. An order may be obeyed long after its pass has ended, and partitions may reshape between two of one pass.
func (s *shipper) ask(r *shipped.Round, request *wire.ShipRequest, passes int, then func()) {
	w, open, over := s.w, 0, false
	end := func() {
		if !over {
			if over = true; passes > 1 && len(r.Unanswered()) > 0 {
				w.after(w.between(0, 200*ms), func() { s.ask(r, request, passes-1, then) })
			} else {
				then()
			}
		}
	}
	spread := pick(w, 0, 0, 20*ms, 700*ms)
	for _, id := range r.Unanswered() {
		for _, p := range w.control.Shipping.Partitions(id) {
			for _, order := range r.Orders(id, p.Hashes) {
				open++
				delay := w.between(0, spread)
				if w.now < faultsEnd && w.oneIn(100) {
					delay = w.between(0, 3*time.Second)
				}
				w.after(delay, func() {
					s.obey(w.machine(p.Leader), request, order, func(shipment *wire.Shipment) {
						if shipment != nil && !over {
							r.Take(order, shipment)
						}
						if open--; open == 0 {
							w.after(0, end)
						}
					})
				})
			}
		}
	}
	w.after(spread+time.Second, end)
}

// obey gives nil for an order that has failed, and nothing if its process ends first.
func (s *shipper) obey(m *machine, request *wire.ShipRequest, order *wire.ShipOrder, done func(*wire.Shipment)) {
	w := s.w
	if m == nil || m.process == nil {
		done(nil)
		return
	}
	k := m.process.workerOf(order.Table)
	k.post(func() {
		k.shard.Ship(k.now(), order, func(cargo *partition.Cargo, err error) {
			if err != nil || cargo.Problem != "" {
				done(nil)
				return
			}
			defer cargo.Close()
			hold, hurried := s.store.NewHold(request), w.now < faultsEnd && w.oneIn(8)
			cargo.Read(pick(w, 300, 1<<20), func(rows []*wire.HistoryRow, _ int) bool {
				var sections []*wire.ShippedSection
				sections, err = hold.AddRows(s.ctx, order.Shelf, rows)
				cargo.Sections = append(cargo.Sections, sections...)
				return err == nil && !hurried
			})
			if cargo.CutShort {
				w.counts["shipments cut short"]++
			}
			if err != nil || hold.Flush(s.ctx) != nil {
				done(nil)
			} else {
				done(cargo.Shipment)
			}
		})
	})
}

func (s *shipper) beginBases() {
	for _, t := range s.last.Tables {
		if _, begun := s.bases[t.Making]; !begun && t.Making != "" {
			s.bases[t.Making] = nil
			(&baseCopy{shipper: s, round: s.last.Round, entry: t}).step()
		}
	}
}

// A baseCopy makes one base, a segment at a time.
type baseCopy struct {
	*shipper
	round    uint64
	entry    *wire.ShippedTable
	segments []*wire.BackupSegment
	next     uint64 // hash
	asked    int    // only the latest call's answer counts
}

func (b *baseCopy) step() {
	w, id := b.w, b.entry.Table.Id
	if b.stopped || shipped.Find(b.last, id).Making != b.entry.Making {
		return
	}
	b.asked++
	asked := b.asked
	carryOn := func() {
		if b.asked == asked {
			b.asked++
			w.after(w.between(0, pick(w, 5*ms, 300*ms)), b.step)
		}
	}
	if len(b.segments) > 0 && b.next == 0 {
		base, err := b.store.MakeBase(b.ctx, b.round, b.entry, func() ([]*wire.BackupSegment, error) { return b.segments, nil })
		if b.bases[b.entry.Making] = base; err != nil {
			w.after(time.Second, carryOn)
		}
		return
	}
	leaders := w.clients.claimants(w.control.named(b.entry.Table.Name), b.next)
	if w.after(time.Second, carryOn); len(leaders) == 0 {
		return
	}
	hashes := keyspace.Range{First: b.next, Last: pick(w, keyspace.All.Last, keyspace.All.Last, max(b.next, w.rng.Uint64()))}
	k := pick(w, leaders...).process.workerOf(id)
	k.post(func() {
		k.shard.SnapshotItems(k.now(), id, hashes, nil, func(snapshot *partition.Snapshot, err error) {
			if err == nil {
				defer snapshot.Close()
				if b.asked == asked {
					b.take(snapshot)
				}
			}
			carryOn()
		})
	})
}

func (b *baseCopy) take(snapshot *partition.Snapshot) {
	segment, files := &wire.BackupSegment{First: snapshot.Hashes().First, Last: snapshot.Hashes().Last}, b.archive.NewWriter(b.entry.Making)
	segment.ClockUs, segment.LatestUs = snapshot.Clocks()
	var err error
	snapshot.Each(func(e item.Entry, _ int) bool { err = files.Add(b.ctx, e); return err == nil })
	if err == nil {
		segment.Files, err = files.Close(b.ctx)
	}
	if err == nil {
		b.segments, b.next = append(b.segments, segment), segment.Last+1
	}
}

func (s *shipper) prune() {
	if len(s.edits) > 0 || !s.w.oneIn(3) {
		return
	}
	edits, err := s.store.Expire(s.ctx, s.last)
	must(err)
	s.w.counts["windows shortened"] += len(edits)
	if s.edits = edits; s.aged != nil {
		swept, _ := s.sweeper.Sweep(s.ctx, s.aged) // the store may be down
		s.edits = append(s.edits, swept...)
	}
	_ = s.store.DeleteManifests(s.ctx, s.last.Line) // likewise
	s.aged = s.last
}

// checkEnding waits until the store has each table as its replicas do, and then judges all restores. It accepts nil.
func (s *shipper) checkEnding() bool {
	if s == nil {
		return true
	}
	ok := s.w.await(RestoresAreRight, s.watch.unshipped)
	s.stopped = true
	s.watch.judge()
	return ok
}
