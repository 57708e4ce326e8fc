package shipped

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// A Round makes the next manifest from the last. It decides what nodes are asked, and what their answers make restorable.
// It is for one goroutine, and reads no clock.
//
// A partition's answer closes a time: it has filed every change that will ever be committed by then. The least of a table's is
// restorable once all those rows are shipped. If the table kept its shape, this round has them. If not, one may have been filed under
// a home that had answered already, so the time is pending until a later round has shipped all that there is.
type Round struct {
	next    *wire.ShippingManifest
	last    uint64
	entries map[uint64]*wire.ShippedTable
	tables  map[uint64]*progress // those that it ships
}

// A Partition is what control knows of one.
type Partition struct {
	Hashes     keyspace.Range
	Generation uint64
}

type progress struct {
	*wire.ShippedTable
	command   *wire.ShipCommand // for all hashes
	planned   []Partition       // before any was asked
	left      keyspace.Map[struct{}]
	shipments []*wire.Shipment
	// What any of those has shown:
	broken, reshaped, cutShort bool
}

// Follow returns the manifest with which a line begins. It accepts nil, for the first that a cluster has.
func Follow(ancestor *wire.ShippingManifest, line, round uint64) *wire.ShippingManifest {
	m := cmp.Or(ancestor.CloneVT(), new(wire.ShippingManifest))
	if ancestor != nil {
		m.Ancestors = append(m.Ancestors, &wire.Ancestor{Line: m.Line, Round: m.Round, ElapsedMs: m.ElapsedMs, Pruned: m.Pruned})
	}
	m.Line, m.Round, m.Pruned = line, round, nil
	for _, t := range m.Tables {
		abandonBase(m, t) // another cluster may still be writing it
	}
	return m
}

// NewRound takes a manifest, which it leaves as it is, and the time that has passed since.
func NewRound(last *wire.ShippingManifest, round, sinceMs uint64, dateMs int64) *Round {
	r := &Round{next: last.CloneVT(), last: last.Round, entries: map[uint64]*wire.ShippedTable{}, tables: map[uint64]*progress{}}
	r.next.Round, r.next.WrittenMs, r.next.ElapsedMs = round, dateMs, last.ElapsedMs+sinceMs
	for _, t := range r.next.Tables {
		r.entries[t.Table.Id] = t
	}
	r.useShelf(LinkShelf)
	return r
}

func (r *Round) useShelf(shelf uint32) {
	if r.next.Pruned == nil {
		r.next.Pruned = map[uint32]uint64{}
	}
	if _, used := r.next.Pruned[shelf]; !used {
		r.next.Pruned[shelf] = r.last // rounds that failed since may have left files
	}
}

// OpenWindow returns the window to which a table's changes are being added, or nil. It accepts nil.
func OpenWindow(t *wire.ShippedTable) *wire.RecoveryWindow {
	if len(t.GetCursors()) == 0 {
		return nil
	}
	return t.Windows[len(t.Windows)-1]
}

// Restorable reports whether a table's open window has a second yet. It accepts nil.
func Restorable(t *wire.ShippedTable) bool {
	w := OpenWindow(t)
	return w != nil && windowOf(w).From <= windowOf(w).To
}

// Describe takes a table whose recovery is on, when it is new or has changed.
func (r *Round) Describe(table *wire.Table) {
	if r.entries[table.Id] == nil {
		r.entries[table.Id] = new(wire.ShippedTable)
	}
	r.entries[table.Id].Table = table
}

// Resize takes a table's size, by which a restore knows how many partitions to begin with. Zero may mean that no node has reported yet.
func (r *Round) Resize(id uint64, bytes int64) {
	if t := r.entries[id]; t != nil && bytes > 0 {
		t.Table.Bytes = bytes
	}
}

// End is for a table that is to be shipped no more. One that was deleted must have been so by the end of the second.
func (r *Round) End(id uint64, why wire.ShippedTable_Ending, second int64) {
	if t := r.entries[id]; t != nil {
		if t.Ending == wire.ShippedTable_NOT_ENDED {
			t.EndedMs = r.next.ElapsedMs
		}
		if t.Ending = why; why == wire.ShippedTable_DELETED {
			t.GoneAfterS = second
		}
		closeWindow(r.next, t)
	}
}

func closeWindow(m *wire.ShippingManifest, t *wire.ShippedTable) {
	if w := OpenWindow(t); w != nil && w.Bases == 0 {
		t.Windows = t.Windows[:len(t.Windows)-1]
	}
	t.Cursors, t.PendingUs, t.UnbasedBytes, t.Behind = nil, 0, 0, false
	abandonBase(m, t)
}

func abandonBase(m *wire.ShippingManifest, t *wire.ShippedTable) {
	if t.Making != "" {
		m.Discarded, t.Making = append(m.Discarded, t.Making), ""
	}
}

// Include has the round ship a table that has been described, now or before. Its partitions must be as they were before any order is given.
func (r *Round) Include(id uint64, partitions []Partition) {
	t := r.entries[id]
	p := &progress{ShippedTable: t, planned: partitions, command: &wire.ShipCommand{Line: r.next.Line, Round: r.next.Round, Window: r.next.Round}}
	p.left.Set(keyspace.All, struct{}{})
	if w := OpenWindow(t); w != nil {
		p.command.Window, p.command.WholeRound = w.Began, t.Cursors[0].Round
	}
	for _, c := range t.Cursors {
		if c.Round != p.command.WholeRound {
			p.command.WholeRound = 0
		}
		if !slices.Contains(p.command.Lines, c.Line) {
			p.command.Lines = append(p.command.Lines, c.Line)
		}
	}
	t.Ending, t.Shelves, r.tables[id] = wire.ShippedTable_NOT_ENDED, t.Shelves|1<<t.Table.GetRecoveryDays(), p
	r.useShelf(t.Table.GetRecoveryDays())
}

// Unanswered returns the tables that have hashes to ask about. Those that the last round left behind come last, so that they hold up no other.
func (r *Round) Unanswered() []uint64 {
	var ids, behind []uint64
	for _, id := range slices.Sorted(maps.Keys(r.tables)) {
		switch p := r.tables[id]; {
		case p.left.Len() == 0 || p.broken:
		case p.Behind:
			behind = append(behind, id)
		default:
			ids = append(ids, id)
		}
	}
	if n := uint64(len(behind)); n > 0 { // and they take turns at being first
		behind = slices.Concat(behind[r.next.Round%n:], behind[:r.next.Round%n])
	}
	return append(ids, behind...)
}

// Orders returns what to ask of one of a table's partitions. Each order must be answered, or given up, before its hashes are asked for again.
func (r *Round) Orders(id uint64, partition keyspace.Range) (orders []*wire.ShipOrder) {
	p := r.tables[id]
	for left := range p.left.Overlapping(partition) {
		hashes, cmd := keyspace.Range{First: max(left.First, partition.First), Last: min(left.Last, partition.Last)}, p.command.CloneVT()
		cmd.Cursors = wire.CursorsIn(p.Cursors, hashes)
		orders = append(orders, &wire.ShipOrder{Table: id, Shelf: p.Table.GetRecoveryDays(), First: hashes.First, Last: hashes.Last, Command: cmd, Behind: p.Behind})
	}
	return orders
}

// Take takes an answer that has no problem.
func (r *Round) Take(order *wire.ShipOrder, s *wire.Shipment) {
	p, hashes := r.tables[order.Table], keyspace.Range{First: order.First, Last: s.Last}
	p.left.Delete(hashes)
	at, found := slices.BinarySearchFunc(p.planned, hashes.First, func(p Partition, hash uint64) int { return cmp.Compare(p.Hashes.First, hash) })
	asPlanned := found && p.planned[at].Hashes == hashes && p.planned[at].Generation == s.Generation
	p.shipments, p.broken, p.reshaped, p.cutShort = append(p.shipments, s), p.broken || s.Broken, p.reshaped || !asPlanned, p.cutShort || s.CutShort
}

// Broken returns the tables whose windows end with this round.
func (r *Round) Broken() (tables []*wire.Table) {
	for _, p := range r.tables {
		if p.broken {
			tables = append(tables, p.Table)
		}
	}
	return tables
}

// Backlogged reports whether a partition ran out of time.
func (r *Round) Backlogged() bool {
	for _, p := range r.tables {
		if p.cutShort {
			return true
		}
	}
	return false
}

// Timestamps returns the latest of a table's, and the earliest among its locks, if all its partitions have answered.
func (r *Round) Timestamps(id uint64) (latestUs, lockedUs uint64, known bool) {
	p, lockedUs := r.tables[id], uint64(math.MaxUint64)
	if p == nil || p.left.Len() > 0 {
		return 0, 0, false
	}
	for _, s := range p.shipments {
		latestUs, lockedUs = max(latestUs, s.ClockUs), min(lockedUs, s.LockedUs)
	}
	return latestUs, lockedUs, true
}

// Close writes the links and the manifest. The bases must have been sealed before the round began, and are by ID.
func (r *Round) Close(ctx context.Context, s *Store, bases map[string]*Base, policy BasePolicy) (*wire.ShippingManifest, error) {
	links := s.NewPacker(r.next.Line, LinkShelf, r.next.Round)
	for _, id := range slices.Sorted(maps.Keys(r.tables)) {
		p := r.tables[id]
		if link := r.conclude(p, bases[p.Making]); link != nil {
			if err := appendLink(ctx, links, OpenWindow(p.ShippedTable), link); err != nil {
				return nil, err
			}
		}
		if policy.isDue(p.ShippedTable, r.next.ElapsedMs) {
			p.Making = baseID(r.next.Line, r.next.Round, id)
		}
	}
	r.next.Tables = slices.DeleteFunc(slices.Collect(maps.Values(r.entries)), func(t *wire.ShippedTable) bool {
		return t.Ending != wire.ShippedTable_NOT_ENDED && len(t.Windows) == 0 && t.EndedMs+uint64(t.Table.GetRecoveryDays())*dayMs <= r.next.ElapsedMs
	})
	slices.SortFunc(r.next.Tables, func(a, b *wire.ShippedTable) int { return cmp.Compare(a.Table.Id, b.Table.Id) })
	if err := links.Flush(ctx); err != nil {
		return nil, err
	}
	if err := s.PutManifest(ctx, r.next); err != nil {
		return nil, err
	}
	return r.next, s.CheckManifest(ctx, r.next.Line, r.last) // or else a folder has been unmounted, and this one is beneath it
}

// conclude moves a table's cursors and its window, and returns what is to be linked, if anything.
func (r *Round) conclude(p *progress, base *Base) *wire.ShippedLink {
	answered, w := p.left.Len() == 0, OpenWindow(p.ShippedTable)
	switch {
	case p.broken:
		closeWindow(r.next, p.ShippedTable)
		return nil
	case w == nil && !r.allHaveHeard(p):
		return nil
	case w == nil:
		w = &wire.RecoveryWindow{Began: r.next.Round, Oldest: &wire.BaseMark{FirstRound: r.next.Round}}
		p.Windows = append(p.Windows, w)
		noteLead(w, 0, r.next.Setting.GetLeadS())
	}
	r.noteShipments(w, p)
	var cursors keyspace.Map[*wire.ShippingCursor]
	for _, c := range p.Cursors {
		cursors.Set(c.Range(), c)
	}
	link, closedUs := new(wire.ShippedLink), uint64(math.MaxUint64)
	for _, s := range p.shipments {
		for _, c := range s.Cursors {
			cursors.Set(c.Range(), c)
		}
		link.Sections, closedUs = append(link.Sections, s.Sections...), min(closedUs, s.ClosedUs)
	}
	p.Cursors, p.Behind = nil, p.cutShort
	for hashes, c := range cursors.Overlapping(keyspace.All) {
		p.Cursors = wire.AppendCursor(p.Cursors, c.At(hashes, c.ThroughUs))
	}
	for _, section := range link.Sections {
		p.UnbasedBytes += uint64(section.Bytes + sectionOverhead)
	}
	if answered && !p.cutShort {
		w.ElapsedMs, w.UntimedMs = r.next.ElapsedMs, 0
		if w.ToUs = max(w.ToUs, p.PendingUs); !p.reshaped {
			w.ToUs = max(w.ToUs, closedUs)
		}
	}
	if answered {
		p.PendingUs = max(p.PendingUs, closedUs)
	}
	if answered && base != nil { // every partition has shown that the window was still whole after the base was copied
		link.Base, p.Making, p.UnbasedBytes = base.ShippedBase.CloneVT(), "", p.UnbasedBytes-base.unbased
		link.Base.Mark.ElapsedMs = r.next.ElapsedMs
	}
	if link.Base == nil && len(link.Sections) == 0 {
		return nil
	}
	return link
}

func appendLink(ctx context.Context, links *Packer, w *wire.RecoveryWindow, link *wire.ShippedLink) (err error) {
	w.Links++
	link.Number, link.ToUs, link.Previous, link.PreviousMilestone = w.Links, w.ToUs, w.Last, w.Milestone
	if link.Base != nil {
		link.PreviousBase = w.LastBase
	}
	if w.Last, err = links.AddLink(ctx, link); w.Links%linksToMilestone == 0 {
		w.Milestone = w.Last
	}
	if link.Base == nil {
		return err
	}
	switch w.Bases, w.LastBase, w.Newest = w.Bases+1, w.Last, link.Base.Mark; w.Bases {
	case 1:
		w.Oldest, w.FromUs = w.Newest, w.Newest.FromUs
	case 2:
		w.Second = w.Newest
	}
	return err
}

// Find returns a table's entry, or nil. It accepts a nil manifest.
func Find(m *wire.ShippingManifest, id uint64) *wire.ShippedTable {
	if at, found := slices.BinarySearchFunc(m.GetTables(), id, func(t *wire.ShippedTable, id uint64) int { return cmp.Compare(t.Table.Id, id) }); found {
		return m.Tables[at]
	}
	return nil
}
