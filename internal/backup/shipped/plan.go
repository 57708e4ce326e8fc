package shipped

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/rpc/wire"
)

// A Window is the seconds since 1970 to which a table can be restored. It includes both ends.
type Window struct {
	From, To int64
	LeadS    int64 // how far its timestamps are ahead of those
}

// Contains reports whether the window has that second.
func (w Window) Contains(second int64) bool { return w.From <= second && second <= w.To }

// windowOf is in seconds of timestamps. It is empty if From is after To.
func windowOf(w *wire.RecoveryWindow) Window {
	if w.Bases == 0 {
		return Window{From: 1}
	}
	return Window{From: SecondOf(w.FromUs), To: int64(w.ToUs / 1e6)}
}

// Windows returns those of a table, oldest first. They may reach back further than its recovery period, until that part is pruned.
// They overlap only if the table's clock fell when it was salvaged. It accepts nil.
func Windows(t *wire.ShippedTable) (windows []Window) {
	for _, stored := range t.GetWindows() {
		windows = append(windows, piecesOf(stored)...)
	}
	return windows
}

// piecesOf returns what is left of a window between the seconds that it refuses. Its lead changes only within those.
func piecesOf(stored *wire.RecoveryWindow) (windows []Window) {
	left := windowOf(stored)
	for _, m := range refused(stored) {
		windows = append(windows, Window{From: left.From, To: min(left.To, int64(m.FromUs/1e6))})
		left.From = max(left.From, secondAfter(m))
	}
	windows = slices.DeleteFunc(append(windows, left), func(w Window) bool { return w.From > w.To })
	for i, w := range windows {
		leadS := wire.LeadAt(stored.Leads, 1e6*uint64(w.From))
		windows[i] = Window{w.From - leadS, w.To - leadS, leadS}
	}
	return windows
}

// holding returns the latest window that can be restored to a second, or nil, and its lead then.
func holding(t *wire.ShippedTable, second int64) (_ *wire.RecoveryWindow, leadS int64) {
	for _, w := range slices.Backward(t.GetWindows()) {
		for _, piece := range slices.Backward(piecesOf(w)) {
			if piece.Contains(second) {
				return w, piece.LeadS
			}
		}
	}
	return nil, 0
}

// LeadAt returns what to add to a restorable second, to get that of its timestamps. Sections, Applies and folds take the sum.
func LeadAt(t *wire.ShippedTable, second int64) int64 {
	_, leadS := holding(t, second)
	return leadS
}

// End returns the last second of a deleted table's history, and its lead. A restore of all that the table had needs no date,
// so it may end there even if that second is refused.
func End(t *wire.ShippedTable) (second, leadS int64, ok bool) {
	if t.GetEnding() != wire.ShippedTable_DELETED || len(t.Windows) == 0 {
		return 0, 0, false
	}
	stored := t.Windows[len(t.Windows)-1]
	w := windowOf(stored)
	leadS = wire.LeadAt(stored.Leads, 1e6*uint64(w.To))
	return w.To - leadS, leadS, w.From <= w.To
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

// Plan is Start and Sections.
func (s *Store) Plan(ctx context.Context, t *wire.ShippedTable, second int64) (*Plan, error) {
	base, stretch, err := s.Start(ctx, t, second)
	if err != nil {
		return nil, err
	}
	sections, err := s.Sections(ctx, stretch, second+LeadAt(t, second))
	return &Plan{base, sections}, err
}

// Start returns the base for a restore to a second, and the links that have the changes since. It reads one link for each later base.
func (s *Store) Start(ctx context.Context, t *wire.ShippedTable, second int64) (base *wire.Backup, _ *wire.ShippedStretch, _ error) {
	w, leadS := holding(t, second)
	return s.start(ctx, w, second+leadS)
}

// StartForEnd is Start for a table that has an [End].
func (s *Store) StartForEnd(ctx context.Context, t *wire.ShippedTable) (base *wire.Backup, _ *wire.ShippedStretch, _ error) {
	w := t.Windows[len(t.Windows)-1]
	return s.start(ctx, w, windowOf(w).To)
}

// start takes a second of timestamps.
func (s *Store) start(ctx context.Context, w *wire.RecoveryWindow, second int64) (base *wire.Backup, _ *wire.ShippedStretch, _ error) {
	last := w.GetLast() // the earliest link that is known to complete that second
	for at, left := w.GetLastBase(), w.GetBases(); left > 0; left-- {
		link, err := s.Link(ctx, at)
		if err != nil {
			return nil, nil, err
		}
		if int64(link.ToUs/1e6) >= second {
			last = at
		}
		if at = link.PreviousBase; SecondOf(link.Base.GetMark().GetFromUs()) <= second {
			return link.Base.Backup, &wire.ShippedStretch{Last: last, After: link.Base.After}, nil
		}
	}
	return nil, nil, ErrNotRestorable
}

// linksToMilestone is also how many are read at once, which hides a remote store's latency.
const linksToMilestone = 64

// Sections returns those of some links that have changes up to a second, the latest first.
func (s *Store) Sections(ctx context.Context, stretch *wire.ShippedStretch, second int64) ([]*wire.ShippedSection, error) {
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(linksToMilestone)
	var found []*[]*wire.ShippedSection
	for at := stretch.Last; ; {
		first, err := s.Link(ctx, at)
		if err != nil {
			return nil, cmp.Or(reading.Wait(), err)
		}
		milestone, sections := (first.Number-1)/linksToMilestone*linksToMilestone, new([]*wire.ShippedSection)
		found = append(found, sections)
		reading.Go(func() (err error) {
			*sections, err = s.sectionsBackTo(ctx, first, max(milestone, stretch.After), second)
			return err
		})
		if at = first.PreviousMilestone; milestone <= stretch.After {
			break
		}
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	var all []*wire.ShippedSection
	for _, sections := range found {
		all = append(all, *sections...)
	}
	return all, nil
}

func (s *Store) sectionsBackTo(ctx context.Context, link *wire.ShippedLink, after uint64, second int64) (sections []*wire.ShippedSection, err error) {
	for {
		for _, section := range link.Sections {
			if SecondOf(section.EarliestCommitUs) <= second {
				sections = append(sections, section)
			}
		}
		if link.Number <= after+1 {
			return sections, nil
		}
		if link, err = s.Link(ctx, link.Previous); err != nil {
			return nil, err
		}
	}
}
