package shipped

import (
	"context"
	"errors"

	"heatsink/internal/backup/archive"
	"heatsink/internal/rpc/wire"
)

const (
	dayMs = 24 * 60 * 60 * 1000
	// sectionOverhead counts a read of the store for the work that it is, so that a trickle of writes also comes to call for a base.
	sectionOverhead = 16 << 10
)

// A BasePolicy says when a table gets another base: once a restore would read half as much again in changes as in items.
// Bases are most of the objects that are written, and a restore reads changes far more quickly than it loads items.
type BasePolicy struct {
	LeastBytes uint64 // of changes, however small the table
	// The time since the last lies between these. The longer lets a quiet table's old files go.
	LeastMs, MostMs uint64
}

// BasesFor returns the policy for rounds that are so far apart. For a minute, bases are at most hourly and at least weekly.
func BasesFor(roundMs uint64) BasePolicy {
	return BasePolicy{LeastBytes: 16 << 20, LeastMs: 60 * roundMs, MostMs: 7 * dayMs}
}

func (p BasePolicy) isDue(t *wire.ShippedTable, elapsedMs uint64) bool {
	w := OpenWindow(t)
	if w == nil || t.Making != "" || w.Bases == 0 {
		return w != nil && t.Making == ""
	}
	age := elapsedMs - w.Newest.ElapsedMs
	return age >= p.MostMs || age >= p.LeastMs && t.UnbasedBytes >= max(uint64(w.Newest.Bytes)*3/2, p.LeastBytes)
}

// A Base is one that has been sealed, and that a round has yet to link.
type Base struct {
	*wire.ShippedBase
	unbased uint64 // the bytes of changes that it makes needless
}

// MakeBase makes the base that a manifest's table is waiting for. Export has every hash copied under the base's ID.
// If the table hasn't changed, and its last base is still whole, that serves again and nothing is copied.
func (s *Store) MakeBase(ctx context.Context, round uint64, t *wire.ShippedTable, export func() ([]*wire.BackupSegment, error)) (*Base, error) {
	w := OpenWindow(t)
	mark := &wire.BaseMark{FirstRound: round}
	base := &Base{&wire.ShippedBase{After: w.Links, Mark: mark}, t.UnbasedBytes}
	if w.Bases > 0 && t.UnbasedBytes == 0 {
		link, err := s.Link(ctx, w.LastBase)
		if err == nil {
			_, err = s.archive.Manifest(ctx, link.Base.Backup)
		}
		if err == nil {
			base.Backup, mark.Id, mark.Bytes, mark.FromUs = link.Base.Backup, w.Newest.Id, w.Newest.Bytes, max(w.Newest.FromUs, w.ToUs)
			return base, nil
		} else if !errors.Is(err, archive.ErrDamaged) {
			return nil, err
		}
	}
	if err := s.archive.Begin(ctx, t.Making); err != nil {
		return nil, err
	}
	segments, err := export()
	if err != nil {
		return nil, err
	}
	for _, segment := range segments {
		mark.FromUs = max(mark.FromUs, segment.LatestUs)
	}
	backup := &wire.Backup{Id: t.Making, Table: t.Table, CreatedMs: int64(mark.FromUs / 1000), HasRequestIds: true}
	if base.Backup, err = s.archive.Seal(ctx, backup, segments); err != nil {
		return nil, err
	}
	mark.Id, mark.Bytes = t.Making, base.Backup.Table.Bytes
	return base, nil
}
