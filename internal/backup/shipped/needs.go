package shipped

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"heatsink/internal/backup/archive"
	"heatsink/internal/rpc/wire"
)

// NeededLines returns the other lines whose files a manifest may lead to. It accepts nil.
// An unchanged table keeps its base for good, and so for longer than the manifest lists that line as an ancestor.
func NeededLines(m *wire.ShippingManifest) (lines []uint64) {
	for _, a := range m.GetAncestors() {
		lines = append(lines, a.Line)
	}
	for _, t := range m.GetTables() {
		for _, line := range BaseLines(t) {
			if line != m.Line && !slices.Contains(lines, line) {
				lines = append(lines, line)
			}
		}
	}
	return lines
}

// BaseLines returns the lines that made the bases which CheckFiles looks for.
func BaseLines(t *wire.ShippedTable) (lines []uint64) {
	for _, w := range t.Windows {
		if w.Bases > 0 {
			oldest, _, _ := originOf(w.Oldest.Id)
			newest, _, _ := originOf(w.Newest.Id)
			lines = append(lines, oldest, newest)
		}
	}
	return lines
}

// ErrOpenBaseLost says that no time to come could be restored either, until the table is copied again.
var ErrOpenBaseLost = errors.New("the table is being copied again")

// CheckFiles fails with archive.ErrDamaged if a window's oldest or newest base has gone. That finds a folder that was deleted,
// or objects that a rule has expired, for a few calls. It reads no items, and no changes.
func (s *Store) CheckFiles(ctx context.Context, t *wire.ShippedTable) error {
	for _, w := range slices.Backward(t.Windows) {
		if w.Bases == 0 {
			continue
		}
		err := s.checkNewestBase(ctx, w)
		if errors.Is(err, archive.ErrDamaged) && w == OpenWindow(t) {
			return fmt.Errorf("%w, so %w", err, ErrOpenBaseLost)
		} else if err == nil && w.Oldest.Id != w.Newest.Id {
			err = s.archive.CheckData(ctx, w.Oldest.Id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) checkNewestBase(ctx context.Context, w *wire.RecoveryWindow) error {
	link, err := s.Link(ctx, w.LastBase)
	if err == nil {
		_, err = s.archive.Manifest(ctx, link.Base.Backup)
	}
	return err
}

// CopyAgain returns an edit that begins a base, unless the table has had another since.
func CopyAgain(was *wire.ShippedTable) Edit {
	return func(r *Round) {
		t := r.entries[was.Table.Id]
		if w := OpenWindow(t); w != nil && t.Making == "" && w.LastBase.EqualVT(OpenWindow(was).LastBase) {
			t.Making = baseID(r.next.Line, r.next.Round, t.Table.Id)
		}
	}
}
