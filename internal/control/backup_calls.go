package control

import (
	"context"

	"heatsink/internal/control/backups"
	"heatsink/internal/control/client"
	"heatsink/internal/rpc/wire"
)

// manage passes a call to the elected process's manager of backups.
func manage[T any](ctx context.Context, s *service, f func(*backups.Manager) (T, error)) (none T, _ error) {
	l, err := s.elected(ctx)
	if err != nil {
		return none, err
	}
	if err := l.awaitCatchUp(ctx); err != nil {
		return none, keepCaller(ctx, err)
	}
	answer, err := f(l.backups)
	return answer, keepCaller(ctx, err)
}

func (s *service) CreateBackup(ctx context.Context, request *wire.NewBackup) (*wire.Backup, error) {
	return manage(ctx, s, func(m *backups.Manager) (*wire.Backup, error) {
		return m.Create(ctx, client.OriginOf(ctx), s.time.date(), request)
	})
}

func (s *service) DescribeBackup(ctx context.Context, name *wire.BackupName) (*wire.Backup, error) {
	return manage(ctx, s, func(m *backups.Manager) (*wire.Backup, error) { return m.Describe(ctx, name) })
}

func (s *service) ListBackups(ctx context.Context, request *wire.ListBackupsRequest) (*wire.BackupList, error) {
	return manage(ctx, s, func(m *backups.Manager) (*wire.BackupList, error) { return m.List(ctx, request) })
}

func (s *service) DeleteBackup(ctx context.Context, request *wire.BackupDeletion) (*wire.Backup, error) {
	return manage(ctx, s, func(m *backups.Manager) (*wire.Backup, error) { return m.Delete(ctx, client.OriginOf(ctx), request) })
}

func (s *service) RestoreBackup(ctx context.Context, request *wire.RestoreRequest) (*wire.Table, error) {
	return manage(ctx, s, func(m *backups.Manager) (*wire.Table, error) {
		return m.Restore(ctx, client.OriginOf(ctx), s.time.date(), request)
	})
}

// manageSets is manage for calls about backup sets.
func manageSets[T any](ctx context.Context, s *service, f func(*backups.Sets) (T, error)) (none T, _ error) {
	l, err := s.elected(ctx)
	if err != nil {
		return none, err
	}
	if err := l.awaitCatchUp(ctx); err != nil {
		return none, keepCaller(ctx, err)
	}
	answer, err := f(l.sets)
	return answer, keepCaller(ctx, err)
}

func (s *service) CreateBackupSet(ctx context.Context, request *wire.BackupSetRequest) (*wire.BackupSet, error) {
	return manageSets(ctx, s, func(sets *backups.Sets) (*wire.BackupSet, error) {
		return sets.Create(ctx, client.OriginOf(ctx), s.time.date(), request.Name)
	})
}

func (s *service) DescribeBackupSet(ctx context.Context, request *wire.BackupSetRequest) (*wire.BackupSetPage, error) {
	return manageSets(ctx, s, func(sets *backups.Sets) (*wire.BackupSetPage, error) {
		return sets.Describe(ctx, request.Id, request.From)
	})
}

func (s *service) ListBackupSets(ctx context.Context, _ *wire.BackupSetRequest) (*wire.BackupSetList, error) {
	sets, err := manageSets(ctx, s, func(sets *backups.Sets) ([]*wire.BackupSet, error) { return sets.List(ctx) })
	return &wire.BackupSetList{Sets: sets}, err
}

func (s *service) DeleteBackupSet(ctx context.Context, request *wire.BackupSetRequest) (*wire.BackupSet, error) {
	return manageSets(ctx, s, func(sets *backups.Sets) (*wire.BackupSet, error) {
		return sets.Delete(ctx, client.OriginOf(ctx), request.Id)
	})
}

func (s *service) ListTimelines(ctx context.Context, request *wire.TimelinesRequest) (*wire.TimelineList, error) {
	return manage(ctx, s, func(m *backups.Manager) (*wire.TimelineList, error) { return m.Pasts.ListTimelines(ctx, request) })
}

func (s *service) FindRestorePoint(ctx context.Context, point *wire.RestorePoint) (*wire.Backup, error) {
	return manage(ctx, s, func(m *backups.Manager) (*wire.Backup, error) { return m.Pasts.FindRestorePoint(ctx, point) })
}

func (s *service) StartTransfer(ctx context.Context, request *wire.TransferRequest) (*wire.Transfer, error) {
	return manage(ctx, s, func(m *backups.Manager) (*wire.Transfer, error) {
		return m.Transfers.Start(ctx, client.OriginOf(ctx), request)
	})
}

func (s *service) DescribeTransfer(ctx context.Context, name *wire.TransferName) (*wire.Transfer, error) {
	return manage(ctx, s, func(m *backups.Manager) (*wire.Transfer, error) { return m.Transfers.Describe(ctx, name) })
}

func (s *service) ListTransfers(ctx context.Context, request *wire.ListTransfersRequest) (*wire.TransferList, error) {
	return manage(ctx, s, func(m *backups.Manager) (*wire.TransferList, error) { return m.Transfers.List(ctx, request) })
}
