package shipped

import (
	"context"
	"errors"
	"slices"

	"heatsink/internal/rpc/wire"
)

// A Window is the seconds since 1970 to which a table can be restored. It includes both ends.
type Window struct{ From, To int64 }

// Contains reports whether the window has that second.
func (w Window) Contains(second int64) bool { return w.From <= second && second <= w.To }

// windowOf is empty if From is after To.
func windowOf(w *wire.RecoveryWindow) Window {
	if w.Bases == 0 {
		return Window{From: 1}
	}
	return Window{SecondOf(w.FromUs), int64(w.ToUs / 1e6)}
}

// Windows returns those of a table, oldest first. They may reach back further than its recovery period, until that part is pruned.
// They overlap only if the table's clock fell when it was salvaged. It accepts nil.
func Windows(t *wire.ShippedTable) (windows []Window) {
	for _, stored := range t.GetWindows() {
		if w := windowOf(stored); w.From <= w.To {
			windows = append(windows, w)
		}
	}
	return windows
}

// ErrNotRestorable says that a time is in none of a table's windows.
var ErrNotRestorable = errors.New("the table can't be restored to that time")

// A Plan is all that a restore to one second needs.
//
// An item's state at that second is its last change, by timestamp, of those in the sections that Applies accepts. If there is none, it is as in the base.
type Plan struct {
	Base     *wire.Backup // sealed, so archive.Manifest reads it
	Sections []*wire.ShippedSection
}

// Applies reports whether a restore to a second takes a row over what the base has. The segment is the base's that has the row's hash.
func Applies(row *wire.HistoryRow, segment *wire.BackupSegment, second int64) bool {
	return row.TimestampUs > segment.ClockUs && SecondOf(row.CommitUs) <= second
}

// Plan follows a table's links, and reads nothing else. It reads one for each later base, and one for each round with changes between three bases.
func (s *Store) Plan(ctx context.Context, t *wire.ShippedTable, second int64) (*Plan, error) {
	for _, w := range slices.Backward(t.GetWindows()) {
		if windowOf(w).Contains(second) {
			return s.plan(ctx, w, second)
		}
	}
	return nil, ErrNotRestorable
}

func (s *Store) plan(ctx context.Context, w *wire.RecoveryWindow, second int64) (*Plan, error) {
	var base *wire.ShippedBase
	from := w.Last // the earliest link that is known to complete that second
	for at, left := w.LastBase, w.Bases; base == nil; left-- {
		if left == 0 {
			return nil, ErrNotRestorable
		}
		link, err := s.Link(ctx, at)
		if err != nil {
			return nil, err
		}
		if int64(link.ToUs/1e6) >= second {
			from = at
		}
		if at = link.PreviousBase; SecondOf(link.Base.GetMark().GetFromUs()) <= second {
			base = link.Base
		}
	}
	plan := &Plan{Base: base.Backup}
	for at := from; !at.EqualVT(base.After); {
		link, err := s.Link(ctx, at)
		if err != nil {
			return nil, err
		}
		for _, section := range link.Sections {
			if SecondOf(section.EarliestCommitUs) <= second {
				plan.Sections = append(plan.Sections, section)
			}
		}
		at = link.Previous
	}
	return plan, nil
}
