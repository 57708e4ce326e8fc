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
	"heatsink/internal/backup/shipped"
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
	fold, err := foldOf(ctx, m.store, job.Backup.Point)
	if err != nil {
		return err
	}
	return loadSegments(ctx, m, job, manifest, fold)
}

// loadSegments fills the job's table. The fold, which has the sections of all hashes, is nil for an ordinary backup.
func loadSegments(ctx context.Context, m *Manager, job *wire.BackupJob, manifest *wire.BackupManifest, fold *wire.Fold) error {
	loading, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	parts, err := m.cover(loading, job, job.Id, func(ctx context.Context, agent wire.BackupAgentClient, hashes keyspace.Range) (*wire.BackupSegment, error) {
		request := &wire.LoadRequest{Url: m.store.url, Backup: job.Backup.Id, Table: job.Id}
		if fold != nil {
			request.Fold = &wire.Fold{AtS: fold.AtS}
			hashes, request.Fold.Sections = sectionsOf(fold.Sections, hashes)
		}
		segments := segmentsOf(manifest, hashes, job.ForgottenUuidMs)
		if request.Segment = segments[0]; request.Fold != nil {
			request.Fold.LaterSegments = segments[1:]
		}
		result, err := agent.Load(ctx, request)
		if err != nil && m.backupIsGone(ctx, job) {
			stop(errBackupDeleted)
		}
		return &wire.BackupSegment{First: hashes.First, Last: segments[result.GetLaterSegments()].Last, Items: result.GetItems()}, err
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

// segmentsInStep is a partition of the default size.
const segmentsInStep = 16

// segmentsOf returns the first of the segments that have some hashes, narrowed to those.
func segmentsOf(manifest *wire.BackupManifest, hashes keyspace.Range, forgottenUUIDMs uint64) (parts []*wire.BackupSegment) {
	first := sort.Search(len(manifest.Segments), func(i int) bool { return manifest.Segments[i].Last >= hashes.First })
	for _, whole := range manifest.Segments[first:] {
		if whole.First > hashes.Last || len(parts) == segmentsInStep {
			break
		}
		part := &wire.BackupSegment{
			First: max(hashes.First, whole.First), Last: min(hashes.Last, whole.Last),
			Files: whole.Files, RecordFiles: whole.RecordFiles, Dedup: whole.Dedup, ClockUs: whole.ClockUs,
		}
		if forgottenUUIDMs > whole.Dedup.GetForgottenUuidMs() {
			part.Dedup = cmp.Or(whole.Dedup.CloneVT(), new(wire.Dedup))
			part.Dedup.ForgottenUuidMs = forgottenUUIDMs
		}
		parts = append(parts, part)
	}
	return parts
}

// foldOf returns one with the sections of all hashes, or nil for the restore of an ordinary backup.
func foldOf(ctx context.Context, store *Store, point *wire.RestorePoint) (*wire.Fold, error) {
	if point == nil {
		return nil, nil
	}
	sections, err := shipped.In(store.Archive).Sections(ctx, &wire.ShippedStretch{Last: point.LastLink, After: point.AfterLink}, point.AtS+point.LeadS)
	return &wire.Fold{AtS: point.AtS + point.LeadS, Sections: sections}, err
}

// sectionsInStep keeps a call to a node at about 15 MB. One hash is in fewer: a week has 10,080 rounds.
const sectionsInStep = 100_000

// sectionsOf returns the sections that have some of the hashes. It leaves the later hashes out if there are too many.
func sectionsOf(all []*wire.ShippedSection, hashes keyspace.Range) (keyspace.Range, []*wire.ShippedSection) {
	some := overlapping(all, hashes)
	if len(some) > sectionsInStep && hashes.First < hashes.Last {
		return sectionsOf(some, keyspace.Range{First: hashes.First, Last: hashes.First + (hashes.Last-hashes.First)/2})
	}
	return hashes, some
}

func overlapping(all []*wire.ShippedSection, hashes keyspace.Range) (some []*wire.ShippedSection) {
	for _, s := range all {
		if s.First <= hashes.Last && s.Last >= hashes.First {
			some = append(some, s)
		}
	}
	return some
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
