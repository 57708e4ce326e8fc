package partition

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// A shipper keeps one table's cursors, as control does.
type shipper struct {
	t       *table
	command wire.ShipCommand
}

func shippedTable(settings *wire.HistorySettings) *shipper {
	s := &shipper{t: newTable()}
	settings.Shipped = true
	s.t.setHistory(settings)
	s.command.Line, s.command.Window = 1, 1
	s.round(1<<20, math.MaxInt)
	return s
}

// round ships up to so many batches of each partition. It returns their rows, and whether the window is whole.
func (s *shipper) round(batchBytes, batches int) (rows []*wire.HistoryRow, whole bool) {
	s.command.Round++
	var cursors []*wire.ShippingCursor
	for _, p := range s.t.parts {
		order := &wire.ShipOrder{Table: 7, First: p.state.Desc.First, Last: p.state.Desc.Last, Command: s.command.CloneVT()}
		order.Command.Generation = p.state.Desc.Generation
		p.apply(&wire.Command{ClockMs: s.t.clockMs(), LeastUs: uint64(s.t.now().UnixMicro()), Kind: &wire.Command_Ship{Ship: order.Command}})
		cargo, left := NewCargo(p.state, order, math.MaxUint64), batches
		if cargo.Broken {
			return nil, false
		}
		if cargo.HasRows() && cargo.Freeze(p.disk, p.state) {
			cargo.Read(batchBytes, func(batch []*wire.HistoryRow, _ int) bool {
				rows, left = append(rows, batch...), left-1
				return left > 0
			})
		}
		cargo.Close()
		cursors = append(cursors, cargo.Cursors...)
	}
	s.command.Cursors, s.command.Lines, s.command.WholeRound = cursors, []uint64{s.command.Line}, s.command.Round
	return rows, true
}

func (s *shipper) want(t *testing.T, n int) {
	t.Helper()
	if rows, whole := s.round(1<<20, math.MaxInt); !whole || len(rows) != n || slices.ContainsFunc(rows, func(r *wire.HistoryRow) bool { return len(r.Item) < 2 }) {
		t.Fatalf("shipped %v, and not %d items. The window is whole: %t", rows, n, whole)
	}
}

func (s *shipper) wantBroken(t *testing.T) {
	t.Helper()
	for range 2 { // its clock has moved on since the first
		s.t.wait(time.Minute)
		if _, whole := s.round(1<<20, math.MaxInt); whole {
			t.Fatal("the window goes on")
		}
	}
}

func (s *shipper) put(n int) {
	for i := range n {
		s.t.crowd(increment(keyOf(i, 0)))
	}
}

func (s *shipper) rowsKept() (n int) {
	for _, p := range s.t.parts {
		p.disk.Scan(store.Under(store.History.Key()), false, func(_, value []byte) bool { n += min(len(value), 1); return true })
	}
	return n
}

func TestRowsWaitADayToBeShipped(t *testing.T) {
	s := shippedTable(&wire.HistorySettings{Era: 1, KeepS: 960})
	s.put(10)
	s.t.wait(23 * time.Hour)
	s.want(t, 10)
	s.want(t, 0) // which tells the partition
	if asleep := s.t.wait(time.Hour); !asleep || s.rowsKept() != 0 {
		t.Errorf("%d rows are kept after they were shipped", s.rowsKept())
	}
	s.put(10)
	if s.t.wait(25 * time.Hour); s.rowsKept() != 0 {
		t.Errorf("%d rows are kept for over a day", s.rowsKept())
	}
	s.wantBroken(t)
}

func TestAPartitionWhoseClockIsAheadTrimsWhatIsShipped(t *testing.T) {
	s := shippedTable(&wire.HistorySettings{Era: 1, KeepS: 960})
	s.t.split(1 << 63)
	s.t.parts[0].apply(&wire.Command{Kind: &wire.Command_Tick{Tick: uint64(s.t.now().AddDate(0, 1, 0).UnixMicro())}})
	s.put(10)
	s.want(t, 10)
	s.want(t, 0)
	if s.t.wait(time.Hour); s.rowsKept() != 0 {
		t.Errorf("%d rows are kept", s.rowsKept())
	}
	s.t.merge(0)
	s.t.wait(48 * time.Hour) // and an outage leaves no gap if nothing waits
	s.want(t, 0)
}

func TestAStreamsErasWaitToBeShipped(t *testing.T) {
	s := shippedTable(&wire.HistorySettings{Era: 1, KeepS: 3600, Shards: 2, Images: wire.Images_NO_IMAGES})
	s.put(10)
	s.t.setHistory(&wire.HistorySettings{Era: 2, OldestEra: 2, KeepS: 3600, Shipped: true})
	s.put(5)
	s.t.wait(2 * time.Hour)
	s.want(t, 15)
	s.want(t, 0)
	if s.t.wait(2 * time.Hour); s.rowsKept() != 0 {
		t.Errorf("%d rows are kept", s.rowsKept())
	}
}

func TestABacklogIsShippedOnceThroughSplitsAndMerges(t *testing.T) {
	s := shippedTable(&wire.HistorySettings{Era: 1, KeepS: 960})
	cuts := keyspace.All.Divide(4)
	for _, r := range cuts {
		s.t.split(r.First)
		s.put(20)
	}
	seen := map[[2]uint64]bool{}
	for i := 0; len(seen) < 80; i++ {
		if s.t.merge(0); i%3 == 2 {
			s.t.split(cuts[2].First + 5)
		}
		rows, whole := s.round(200, 1)
		if !whole || len(rows) == 0 {
			t.Fatalf("only %d rows were shipped", len(seen))
		}
		for _, row := range rows {
			if at := [2]uint64{row.Hash, row.TimestampUs}; seen[at] {
				t.Fatalf("%v is shipped again", row)
			} else {
				seen[at] = true
			}
		}
	}
	s.want(t, 0)
}

func TestWritesThatChangeNothingShipTheirIDsUnseenByStreams(t *testing.T) {
	const each = 20
	s := shippedTable(&wire.HistorySettings{Era: 1, KeepS: 960, Shards: 1})
	for i := range each {
		s.t.crowd(increment(keyOf(0, 0)).as(fmt.Sprint(i)))
		s.t.crowd(remove(keyOf(1, 0)).as(fmt.Sprint(i)))
	}
	p := s.t.parts[0]
	page, _ := BeginHistoryPage(p.state, 0, &wire.HistoryRead{Era: 1, LastHash: math.MaxUint64, MaxRecords: 1000})
	if page.Read(p.disk); len(page.result.Rows) != each {
		t.Errorf("a stream has %d rows", len(page.result.Rows))
	}
	ids, keyless := map[[nameBytes]byte]int{}, 0
	for len(ids) < 2*each {
		rows, _ := s.round(200, 1)
		if len(rows) == 0 || len(rows) > each/2 {
			t.Fatalf("after %d IDs, a small batch has %d rows", len(ids), len(rows))
		}
		for _, row := range rows {
			keyless += 1 - min(len(row.Key), 1)
			for r := range recordsInIDs(row.Hash, row.Ids) {
				ids[r.name]++
			}
		}
	}
	s.want(t, 0)
	s.want(t, 0)
	if s.t.wait(time.Hour); keyless != each || slices.Max(slices.Collect(maps.Values(ids))) > 1 || s.rowsKept() != 0 {
		t.Errorf("%d rows had no key, %d are kept, and the IDs are %v", keyless, s.rowsKept(), ids)
	}
}

func TestAWindowEndsIfItsHistoryIsNotThePartitions(t *testing.T) {
	for name, spoil := range map[string]func(*shipper){
		"a copy of the cluster, which the original has shipped beyond": func(s *shipper) {
			copied := s.t.parts[1].state.CloneVT()
			s.t.wait(time.Minute)
			s.round(1<<20, 1)
			s.t.parts[1].state = copied
			s.command.Line++
		},
		"an earlier manifest, since the last was lost": func(s *shipper) {
			earlier := s.command.CloneVT().Cursors
			for range 2 {
				s.t.wait(time.Minute)
				s.round(1<<20, 1)
			}
			s.command.Cursors, s.command.WholeRound = earlier, earlier[0].Round
		},
		"a salvaged partition that has merged": func(s *shipper) { BreakWindow(s.t.parts[1].state); s.t.merge(0) },
		"writes while recovery was off": func(s *shipper) {
			s.t.setHistory(&wire.HistorySettings{Era: 1, KeepS: 960})
			s.put(1)
			s.t.setHistory(&wire.HistorySettings{Era: 1, KeepS: 960, Shipped: true})
			s.t.merge(0)
		},
		"a dispute that has ended": func(s *shipper) {
			st, key := s.t.parts[0].state, keyOf(0, 0)
			ended := &wire.DisputeCommand_Item{Place: Place(7, 0, key), Change: new(wire.Change)}
			s.t.parts[0].apply(&wire.Command{Kind: &wire.Command_Dispute{Dispute: &wire.DisputeCommand{Fence: st.Fence, Items: []*wire.DisputeCommand_Item{ended}}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := shippedTable(&wire.HistorySettings{Era: 1, KeepS: 960})
			s.t.split(1 << 63)
			s.put(10)
			s.want(t, 10)
			spoil(s)
			s.wantBroken(t)
		})
	}
}
