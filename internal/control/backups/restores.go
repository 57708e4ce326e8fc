package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sort"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/archive"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// errBackupDeleted ends a restore. A cluster can't keep others from deleting its backup if it can't write to the store (sharing.go).
var errBackupDeleted = errors.New(wire.BackupWasDeleted)

func (m *Manager) restore(ctx context.Context, job *wire.BackupJob) error {
	if err := m.load(ctx, job); err != nil && !m.givenUp(ctx, job) {
		return err
	}
	return nil
}

// givenUp reports whether a restore's table has been deleted. Or it had ended, and an old catalog didn't know.
func (m *Manager) givenUp(ctx context.Context, job *wire.BackupJob) bool {
	_, err := m.leaders(ctx, job, job.Id)
	return status.Code(err) == codes.NotFound
}

func (m *Manager) load(ctx context.Context, job *wire.BackupJob) error {
	manifest, err := m.store.Manifest(ctx, job.Backup)
	if err != nil && m.backupIsGone(ctx, job) {
		return errBackupDeleted
	} else if err != nil {
		return err
	}
	loading, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	parts, err := m.cover(loading, job, job.Id, func(ctx context.Context, agent wire.BackupAgentClient, hashes keyspace.Range) (*wire.BackupSegment, error) {
		whole := manifest.Segments[sort.Search(len(manifest.Segments), func(i int) bool { return manifest.Segments[i].Last >= hashes.First })]
		part := &wire.BackupSegment{First: hashes.First, Last: min(hashes.Last, whole.Last), Files: whole.Files, RecordFiles: whole.RecordFiles}
		part.Dedup = whole.Dedup
		if job.ForgottenUuidMs > whole.Dedup.GetForgottenUuidMs() {
			part.Dedup = cmp.Or(whole.Dedup.CloneVT(), new(wire.Dedup))
			part.Dedup.ForgottenUuidMs = job.ForgottenUuidMs
		}
		result, err := agent.Load(ctx, &wire.LoadRequest{Url: m.store.url, Backup: job.Backup.Id, Table: job.Id, Segment: part})
		if err != nil && m.backupIsGone(ctx, job) {
			stop(errBackupDeleted)
		}
		return &wire.BackupSegment{First: part.First, Last: part.Last, Items: result.GetItems()}, err
	})
	if context.Cause(loading) == errBackupDeleted {
		return errBackupDeleted
	}
	var loaded int64
	for _, part := range parts {
		loaded += part.Items
	}
	if want := job.Backup.Table.Items; err == nil && loaded != want {
		return m.startOver(ctx, job, fmt.Errorf("%d items were loaded, and the backup has %d", loaded, want))
	}
	return err
}

// backupIsGone doesn't go by the tombstone alone, since a mirror of the store gets those and keeps the files.
func (m *Manager) backupIsGone(ctx context.Context, job *wire.BackupJob) bool {
	if deleted, err := m.store.Deleted(ctx, job.Backup.Id); !deleted || err != nil {
		return false
	}
	_, err := m.store.Manifest(ctx, job.Backup)
	return errors.Is(err, archive.ErrDamaged)
}

// awaitTablesDeletion keeps a table that lacks items from opening, and has it say why. It asks nothing more of the store or the nodes.
func (m *Manager) awaitTablesDeletion(ctx context.Context, job *wire.BackupJob) error {
	m.note(job, errBackupDeleted)
	for !m.givenUp(ctx, job) {
		if !wait.For(ctx, lookEvery) {
			return ctx.Err()
		}
	}
	return nil
}
