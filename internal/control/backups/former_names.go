package backups

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"

	"heatsink/internal/backup/archive"
	"heatsink/internal/rpc/wire"
)

// namesLeft returns what the archive can tell of the names that a backup's items leave behind, beyond those that its table has recorded.
func (m *Manager) namesLeft(ctx context.Context, backup *wire.Backup, target string) (names []*wire.FormerName, _ error) {
	if first := backup.Table.UnrecordedOrigin(); first != nil {
		if left, err := m.lastWrites(ctx, first); err == nil {
			names = append(names, left)
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, archive.ErrDamaged) {
			return nil, storeFailure(err)
		}
	}
	if target == backup.Table.Name {
		return names, nil
	}
	left, err := m.lastWrites(ctx, backup.FullName())
	return append(names, left), storeFailure(err)
}

func (m *Manager) lastWrites(ctx context.Context, name *wire.BackupName) (*wire.FormerName, error) {
	backup, err := m.store.Summary(ctx, name)
	if err != nil {
		return nil, err
	} else if backup.Status == wire.Backup_DAMAGED {
		return nil, archive.ErrDamaged
	}
	manifest, err := m.store.Manifest(ctx, backup)
	if err != nil {
		return nil, err
	}
	left := &wire.FormerName{Name: name.Table, Table: backup.Table.Id, LastWriteMs: backup.Table.Restore.GetUnrecordedMs()}
	recent := !backup.HasRequestIds
	for _, segment := range manifest.Segments {
		left.ForgottenUuidMs = max(left.ForgottenUuidMs, segment.Dedup.GetForgottenUuidMs())
		recent = recent || len(segment.RecordFiles) > 0
	}
	if recent {
		left.LastWriteMs, err = m.store.Ended(ctx, backup)
		left.LastWriteMs = cmp.Or(left.LastWriteMs, math.MaxInt64) // for all that the store can tell, just now
	}
	return left, err
}
