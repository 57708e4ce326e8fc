package partition

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
)

// For point-in-time recovery, a leader ships the rows that come after a cursor, which control has from the store. The partition
// keeps no cursor of its own. It only proves that control's fits, and otherwise says that the table's window is broken:
//
//   - A mark shows that this very partition, or one that it comes from, has been shipped as far as the cursor. A copy of the cluster
//     has none for what the original shipped since, and nor has a cluster that has gone back to old disks.
//   - Whatever changes an item without a row, or loses rows, drops the marks.
//   - A cursor that is older than one by which it has trimmed doesn't fit. That goes by rounds, since partitions' clocks may be far apart.

// maxUnshippedMs is how long rows wait to be shipped.
const maxUnshippedMs = 24 * 60 * 60 * 1000

func followShipping(st *wire.PartitionState) {
	if wanted := st.Settings.GetHistory().GetShipped(); wanted != (st.History.GetShipping() != nil) {
		st.Fence++ // evaluations may have been making no rows
		if st.History.Shipping = nil; wanted {
			st.History.Shipping = new(wire.ShippingState)
		}
	}
}

// BreakWindow is for a partition whose items are no longer what its history says.
func BreakWindow(st *wire.PartitionState) {
	if s := st.History.GetShipping(); s != nil {
		s.Marks = nil
	}
}

func markOf(s *wire.ShippingState, line uint64) *wire.ShippingState_Mark {
	for _, m := range s.GetMarks() {
		if m.Line == line {
			return m
		}
	}
	return nil
}

// fits reports whether the partition has all that comes after those of a command's cursors that are its own.
func fits(st *wire.PartitionState, cmd *wire.ShipCommand) bool {
	s := st.History.GetShipping()
	return len(s.GetMarks()) > 0 && s.Window == cmd.Window && !slices.ContainsFunc(cmd.Cursors, func(c *wire.ShippingCursor) bool {
		return c.Range().Overlaps(st.Desc.Range()) && (c.ThroughUs > markOf(s, c.Line).GetClockUs() || c.Round < s.WholeRound)
	})
}

// IsLate reports whether the partition has had a later round's command, of any line. Its cursors would no longer fit.
func IsLate(st *wire.PartitionState, cmd *wire.ShipCommand) bool {
	return slices.ContainsFunc(st.History.GetShipping().GetMarks(), func(m *wire.ShippingState_Mark) bool { return m.Round > cmd.Round })
}

func applyShip(st *wire.PartitionState, cmd *wire.ShipCommand) (took bool) {
	s := st.History.GetShipping()
	switch begins := cmd.Window == cmd.Round; {
	case cmd.Generation != st.Desc.Generation || s == nil && begins || IsLate(st, cmd):
		return false
	case begins:
		s.Window, s.Marks, s.Misdatings, s.ShippedUs, s.WholeRound = cmd.Window, nil, nil, st.TimestampUs, 0
	case !fits(st, cmd):
		BreakWindow(st) // or its clock could pass the cursor, and the next round would find nothing wrong
		return true
	}
	s.Marks = slices.DeleteFunc(s.Marks, func(m *wire.ShippingState_Mark) bool {
		return m.Line == cmd.Line || !slices.Contains(cmd.Lines, m.Line)
	})
	s.Marks = append(s.Marks, &wire.ShippingState_Mark{Line: cmd.Line, Round: cmd.Round, ClockUs: st.TimestampUs})
	own := wire.CursorsIn(cmd.Cursors, st.Desc.Range())
	if len(own) == 0 || own[0].First != st.Desc.First || own[len(own)-1].Last != st.Desc.Last {
		return true
	}
	forgetMisdatings(s, own)
	if cmd.WholeRound != 0 {
		s.WholeRound, s.ShippedUs = cmd.WholeRound, math.MaxUint64
		for _, c := range own {
			s.ShippedUs = min(s.ShippedUs, c.ThroughUs)
		}
	}
	return true
}

// joinShipping accepts nil for either.
func joinShipping(left, right *wire.ShippingState) {
	if left == nil {
		return
	}
	if len(left.Marks) == 0 || len(right.GetMarks()) == 0 || left.Window != right.Window {
		left.Marks = nil
	} else {
		for _, theirs := range right.Marks {
			if ours := markOf(left, theirs.Line); ours != nil {
				ours.Round, ours.ClockUs = max(ours.Round, theirs.Round), max(ours.ClockUs, theirs.ClockUs)
			} else {
				left.Marks = append(left.Marks, theirs)
			}
		}
	}
	left.ShippedUs, left.WholeRound = min(left.ShippedUs, right.GetShippedUs()), max(left.WholeRound, right.GetWholeRound())
	left.EarlierErasUs = max(left.EarlierErasUs, right.GetEarlierErasUs())
	for _, m := range right.GetMisdatings() {
		left.Misdatings = withMisdating(left.Misdatings, m)
	}
}

// heldForShipping returns the time, by the partition's clock, from which volumes must stay, and the first era that must.
func heldForShipping(st *wire.PartitionState, clockMs uint64) (fromMs, era uint64) {
	h, s := st.History, st.History.GetShipping()
	for _, v := range h.GetVolumes() {
		if len(s.GetMarks()) == 0 || v.LastUs <= s.ShippedUs || v.LatestMs+maxUnshippedMs < clockMs {
			continue
		}
		if s.EarlierErasUs > s.ShippedUs {
			return v.LatestMs, h.OldestEra
		}
		return v.LatestMs, oldestEraOf(st)
	}
	return math.MaxUint64, oldestEraOf(st)
}

// dropsUnshipped reports whether a step takes rows that have waited too long to be shipped.
func dropsUnshipped(h *wire.HistoryState, step *wire.TrimStep) bool {
	s := h.Shipping
	return s != nil && slices.ContainsFunc(h.Volumes, func(v *wire.HistoryVolume) bool {
		return v.LastUs > s.ShippedUs && (trims(step, h, v) || step.OldestEra > h.OldestEra && s.EarlierErasUs > s.ShippedUs && v.FirstUs <= s.EarlierErasUs)
	})
}

// A Cargo is a partition's answer to an order to ship, and a frozen copy of its rows for another goroutine to read.
type Cargo struct {
	*wire.Shipment
	order *wire.ShipOrder
	view  store.View // nil if there is no row to ship
}

// NewCargo takes the state as the order's command has just left it, and the earliest timestamp among the partition's locks.
func NewCargo(st *wire.PartitionState, order *wire.ShipOrder, lockedUs uint64) *Cargo {
	c := &Cargo{Shipment: &wire.Shipment{Last: min(order.Last, st.Desc.Last), Generation: st.Desc.Generation}, order: order}
	c.Broken, c.ClosedUs = !fits(st, order.Command), min(st.TimestampUs, lockedUs)
	c.ClockUs, c.LockedUs = st.TimestampUs, lockedUs
	for _, m := range st.History.GetShipping().GetMisdatings() {
		c.Misdatings = append(c.Misdatings, m.CloneVT())
	}
	hashes := keyspace.Range{First: order.First, Last: c.Last}
	now := &wire.ShippingCursor{Line: order.Command.Line, Round: order.Command.Round}
	if order.Command.Window == order.Command.Round {
		c.Cursors = append(c.Cursors, now.At(hashes, c.ClockUs))
	}
	for _, at := range wire.CursorsIn(order.Command.Cursors, hashes) {
		if at.ThroughUs >= st.History.GetLatestUs() {
			at.ThroughUs = c.ClockUs
		}
		c.Cursors = wire.AppendCursor(c.Cursors, now.At(at.Range(), at.ThroughUs))
	}
	return c
}

// HasRows reports whether Freeze must follow.
func (c *Cargo) HasRows() bool {
	return !c.Broken && slices.ContainsFunc(c.Cursors, func(at *wire.ShippingCursor) bool { return at.ThroughUs < c.ClockUs })
}

// Freeze takes the state as it is once the engine has the order's command. It reports false if rows may have gone meanwhile.
func (c *Cargo) Freeze(engine store.Engine, st *wire.PartitionState) bool {
	if st.Desc.Generation != c.Generation || !fits(st, c.order.Command) {
		return false
	}
	c.view = engine.View(nil)
	return true
}

// Answer returns the shipment, which has no sections. Its cursors move as Read goes on.
func (c *Cargo) Answer() *wire.Shipment { return c.Shipment }

// Read passes on the rows, in batches of about so many bytes, until take returns false. Each has its timestamp and its commit time.
// The cursors then stand after the last batch that it was given. No iterator is open during take, which may be slow.
func (c *Cargo) Read(batchBytes int, take func(rows []*wire.HistoryRow, bytes int) bool) {
	if c.view == nil {
		return
	}
	b := &batcher{limit: batchBytes, take: take}
	before := c.Cursors
	c.Cursors = nil
	for _, at := range before {
		done := func(first, last, throughUs uint64) {
			c.Cursors = wire.AppendCursor(c.Cursors, at.At(keyspace.Range{First: first, Last: last}, throughUs))
		}
		home, throughUs, ended := b.readHomes(c.view, c.order.Table, at, c.ClockUs)
		if ended {
			done(at.First, at.Last, c.ClockUs)
			continue
		}
		if c.CutShort = true; home > at.First {
			done(at.First, home-1, c.ClockUs)
		}
		if done(home, home, throughUs); home < at.Last {
			done(home+1, at.Last, at.ThroughUs)
		}
	}
	b.flush()
}

// Close lets the engine forget the rows.
func (c *Cargo) Close() {
	if c.view != nil {
		c.view.Close()
	}
}

type batcher struct {
	limit   int
	take    func([]*wire.HistoryRow, int) bool
	rows    []*wire.HistoryRow
	bytes   int
	stopped bool
}

func (b *batcher) flush() {
	if len(b.rows) > 0 {
		b.stopped, b.rows, b.bytes = !b.take(b.rows, b.bytes), nil, 0
	}
}

// readHomes returns the home at which it has stopped, and how far it has got there, unless it has read all up to the clock.
func (b *batcher) readHomes(disk store.Reader, table uint64, at *wire.ShippingCursor, clockUs uint64) (home, throughUs uint64, ended bool) {
	if at.ThroughUs >= clockUs {
		return 0, 0, true
	}
	for runs := runsIn(disk, table, at.Range()); len(runs) > 0; {
		n := sort.Search(len(runs), func(i int) bool { return runs[i].home > runs[0].home })
		for throughUs = at.ThroughUs; ; {
			if throughUs = b.fill(disk, runs[:n], throughUs, clockUs); throughUs == clockUs {
				break
			}
			if b.flush(); b.stopped {
				return runs[0].home, throughUs, false
			}
		}
		runs = runs[n:]
	}
	return 0, 0, true
}

// fill adds all of one home's rows between two timestamps, and lowers the later until they fit. It returns that.
func (b *batcher) fill(disk store.Reader, runs []run, afterUs, throughUs uint64) uint64 {
	var rows []*wire.HistoryRow
	for _, r := range runs { // whose timestamps may interleave
		if afterUs == throughUs {
			break
		}
		bytes := b.bytes
		disk.Scan(r.span(afterUs+1, throughUs), false, func(key, value []byte) bool {
			_, us := parseRowKey(key)
			if b.stopped || bytes >= b.limit {
				throughUs = us - 1
				return false
			}
			if len(value) > 0 {
				rows, bytes = append(rows, shippedRow(value, us)), bytes+len(key)+len(value)
			}
			return true
		})
	}
	for _, row := range rows {
		if row.TimestampUs <= throughUs {
			b.rows, b.bytes = append(b.rows, row), b.bytes+row.SizeVT()
		}
	}
	return throughUs
}

func shippedRow(value []byte, timestampUs uint64) *wire.HistoryRow {
	row := new(wire.HistoryRow)
	invariant.Hold(row.UnmarshalVTUnsafe(bytes.Clone(value)) == nil, "a row of the history can be read")
	row.TimestampUs = timestampUs
	row.CommitUs, row.Records, row.Patches = cmp.Or(row.CommitUs, firstOf(row)), 0, nil
	return row
}
