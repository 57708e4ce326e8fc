package backups

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// pruneRounds is the time between two prunings. It is also the least that a file outlasts the manifest which let go of it,
// so that a restore which has planned on that file has time to announce itself.
const pruneRounds = 15

// An editQueue holds pruning's edits until a manifest has them.
type editQueue struct {
	mu    sync.Mutex
	edits []shipped.Edit
}

func (q *editQueue) add(edits []shipped.Edit) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.edits = append(q.edits, edits...)
}

func (q *editQueue) peek() []shipped.Edit {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Clone(q.edits)
}

func (q *editQueue) any() bool { return len(q.peek()) > 0 }

func (q *editQueue) drop(n int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.edits = slices.Delete(q.edits, 0, n)
}

// prune runs until the term ends.
func (s *Shipper) prune(ctx context.Context) {
	var aged *wire.ShippingManifest
	failing, begun := false, map[archive.Restore]uint64{}
	for sweeper := s.store.NewSweeper(); wait.For(ctx, pruneRounds*s.every); {
		latest := s.Manifest()
		if latest == nil || s.edits.any() { // no round has ended since the last time
			continue
		}
		err := s.pruneOnce(ctx, sweeper, aged, latest, begun)
		if err != nil && !failing && ctx.Err() == nil {
			slog.Warn("old files of point-in-time recovery stay in the store for now", "err", err)
		}
		aged, failing = s.Manifest(), err != nil
	}
}

// pruneOnce keeps, for each restore and export, the round in which it first saw it.
func (s *Shipper) pruneOnce(ctx context.Context, sweeper *shipped.Sweeper, aged, latest *wire.ShippingManifest, begun map[archive.Restore]uint64) error {
	jobs, err := s.m.jobs(ctx) // its commit also shows that any successor will begin from these manifests, or later ones
	if err != nil {
		return err
	}
	expired, unread := s.store.Expire(ctx, latest)
	s.edits.add(expired)
	undeleted := s.store.DeleteManifests(ctx, latest.Line)
	restores, err := s.m.liveRestores(ctx, func(r archive.Restore) bool { return shipped.IsBase(r.Backup) })
	for _, job := range jobs {
		base := job.Backup
		if job.Stage == wire.BackupJob_EXPORTING { // which notes its base in the store, and needs nothing until it has
			base = new(wire.Backup)
			if unnoted := s.m.store.Note(ctx, job.Backup.Id, baseNote, base); !errors.Is(unnoted, fs.ErrNotExist) {
				err = cmp.Or(err, unnoted)
			}
		}
		if shipped.IsBase(base.Id) {
			restores = append(restores, archive.Restore{Backup: base.Id, Job: job.Id})
		}
	}
	maps.DeleteFunc(begun, func(r archive.Restore, _ uint64) bool { return !slices.Contains(restores, r) })
	var readers []shipped.Reader
	for _, r := range restores {
		begun[r] = cmp.Or(begun[r], s.Manifest().Round)
		readers = append(readers, shipped.Reader{Base: r.Backup, Round: begun[r]})
	}
	if err == nil && aged != nil {
		var swept []shipped.Edit
		swept, err = sweeper.Sweep(ctx, aged, readers...)
		s.edits.add(swept)
	}
	return errors.Join(unread, undeleted, err)
}
