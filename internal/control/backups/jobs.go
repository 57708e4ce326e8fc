package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/archive"
	"heatsink/internal/control/controller"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// work does the job's present stage, and commits that it has.
func (m *Manager) work(ctx context.Context, job *wire.BackupJob) (err error) {
	if m.store == nil {
		return errors.New(noStore)
	}
	if job.Failed() {
		return m.awaitDeletion(ctx, job)
	}
	began := time.Now()
	commit := func(b *controller.Backups) { b.Finish(job) }
	switch job.Stage {
	case wire.BackupJob_WRITING:
		var sealed *wire.Backup
		if sealed, err = m.write(ctx, job); sealed != nil {
			commit = func(b *controller.Backups) { b.Seal(job.Id, sealed) }
		}
	case wire.BackupJob_PUBLISHING:
		err = m.publish(ctx, job)
		m.index.note(job.Backup.FullName(), true)
		commit = func(b *controller.Backups) {
			b.NotePublished(m.store.url)
			b.Finish(job)
		}
		if errors.Is(err, archive.ErrDamaged) {
			return m.giveUpSealed(ctx, job, err)
		}
	case wire.BackupJob_DELETING:
		if err = m.checkMounted(ctx); err == nil {
			err = m.deleted(ctx, job.Backup.Id, m.store.Delete(ctx, job.Backup.FullName()))
		}
		if err == nil {
			m.index.note(job.Backup.FullName(), false)
		}
	case wire.BackupJob_EXPORTING:
		err = m.Transfers.export(ctx, job)
	case wire.BackupJob_RESTORING:
		if job.Backup.Transfer != nil {
			err = m.Transfers.importFiles(ctx, job)
			break
		}
		err = m.announcing(ctx, job, func() error { return m.restore(ctx, job) })
		if err == errBackupDeleted {
			err = m.awaitTablesDeletion(ctx, job)
		}
	}
	if err != nil {
		return err
	}
	slog.Info("work on a backup has ended", "backup", job.Backup.Id, "table", job.Backup.Table.Name, "stage", job.Stage, "took", time.Since(began))
	return m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		commit(c.Backups)
		return nil
	})
}

// published reports whether the job has ended before, as one in an old copy of the catalog may have.
// To publish again would put later items in place of the backup's, or bring back one that was deleted.
func (m *Manager) published(ctx context.Context, job *wire.BackupJob) (bool, error) {
	_, err := m.store.Summary(ctx, job.Backup.FullName())
	if errors.Is(err, fs.ErrNotExist) {
		if deleted, err := m.store.Deleted(ctx, job.Backup.Id); deleted || err != nil {
			return deleted, err
		}
		return false, m.checkMounted(ctx)
	}
	return err == nil, err
}

func (m *Manager) publish(ctx context.Context, job *wire.BackupJob) error {
	deleted, err := m.store.Deleted(ctx, job.Backup.Id) // unknown to an old copy of the catalog
	if err == nil && !deleted {
		err = m.store.Publish(ctx, job.Backup)
	}
	if err != nil {
		return err
	}
	return m.store.MarkUsed(ctx)
}

// giveUpSealed is for a backup that has lost a file since it was sealed. It is not written again: a deposed control process
// may still be publishing the first attempt, and would put its summary over the second's, and delete that one's files.
func (m *Manager) giveUpSealed(ctx context.Context, job *wire.BackupJob, reason error) error {
	done, err := m.published(ctx, job)
	if err != nil {
		return err
	}
	return m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		switch {
		case done:
			c.Backups.Finish(job)
		case slices.ContainsFunc(c.BackupSets.Jobs(), func(member *wire.BackupJob) bool { return member.Id == job.Id }):
			slog.Warn("a backup has lost a file, and its set goes on without it", "backup", job.Backup.Id, "table", job.Backup.Table.Name, "err", reason)
			return c.Backups.Delete(job.Id, job.By, job.Backup)
		default:
			c.Backups.Fail(job, reason.Error())
		}
		return nil
	})
}

// awaitDeletion is all the work on a backup that has failed. Its job ends sooner if the store has the backup after all, or its tombstone.
func (m *Manager) awaitDeletion(ctx context.Context, job *wire.BackupJob) error {
	switch done, err := m.published(ctx, job); {
	case err != nil:
		return err
	case done:
		return m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
			c.Backups.Finish(job)
			return nil
		})
	}
	m.note(job, nil)
	slog.Warn("a backup has failed", "backup", job.Backup.Id, "table", job.Backup.Table.Name, "why", job.Backup.Problem)
	<-ctx.Done()
	return ctx.Err()
}

// write returns nil if the backup has been published already.
func (m *Manager) write(ctx context.Context, job *wire.BackupJob) (*wire.Backup, error) {
	id, table := job.Backup.Id, job.Backup.Table.Id
	if done, err := m.published(ctx, job); done || err != nil {
		return nil, err
	}
	if err := m.store.Begin(ctx, id); err != nil {
		return nil, err
	}
	cut, err := m.takeCut(ctx, job)
	if err != nil {
		return nil, err
	}
	copying, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	segments, err := m.cover(copying, job, table, func(ctx context.Context, agent wire.BackupAgentClient, hashes keyspace.Range) (*wire.BackupSegment, error) {
		segment, err := agent.Export(ctx, &wire.ExportRequest{Url: m.store.url, Backup: id, Table: table, First: hashes.First, Last: hashes.Last, Cut: cut})
		if cut != nil && status.Code(err) == codes.Aborted {
			stop(errCutLost)
		}
		if err != nil && ctx.Err() == nil && m.checkMounted(ctx) == nil {
			// The node may not see what was begun, since control's folder wasn't mounted then. If this fails, so will the next step.
			_ = m.store.Begin(ctx, id)
		}
		return segment, err
	})
	if context.Cause(copying) == errCutLost {
		return nil, m.loseCut(ctx, job, cut)
	}
	if err != nil {
		return nil, err
	}
	if done, err := m.published(ctx, job); done || err != nil { // the folder may have been mounted meanwhile
		return nil, err
	}
	sealed, err := m.store.Seal(ctx, job.Backup, segments)
	if errors.Is(err, archive.ErrDamaged) {
		return nil, m.startOver(ctx, job, err)
	}
	return sealed, err
}

// startOver is for a job that has been through every hash, and whose result is wrong. It returns the reason.
func (m *Manager) startOver(ctx context.Context, job *wire.BackupJob, reason error) error {
	m.mu.Lock()
	m.running[job.Id].startedOver = "it had to start over: " + reason.Error()
	m.mu.Unlock()
	return cmp.Or(m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		c.Backups.ForgetProgress(job.Id)
		return nil
	}), reason)
}

func (m *Manager) leaders(ctx context.Context, job *wire.BackupJob, table uint64) (leaders *keyspace.Map[string], err error) {
	err = m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		leaders, err = c.Backups.Leaders(job, table)
		return err
	})
	return leaders, err
}

// progress commits the segments, and returns all that the job has done.
func (m *Manager) progress(ctx context.Context, job *wire.BackupJob, segments []*wire.BackupSegment) (done []*wire.BackupSegment, err error) {
	err = m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		c.Backups.Advance(job, segments)
		done = c.Backups.Progress(job)
		return nil
	})
	return done, err
}

// A copyStep has a node work from the first hash on, and returns what it has done.
type copyStep func(context.Context, wire.BackupAgentClient, keyspace.Range) (*wire.BackupSegment, error)

// cover has the table's leaders call step on the hashes that the job has yet to do, and returns the segments of all hashes.
func (m *Manager) cover(ctx context.Context, job *wire.BackupJob, table uint64, step copyStep) ([]*wire.BackupSegment, error) {
	done, err := m.progress(ctx, job, nil)
	if err != nil {
		return nil, err
	}
	turns, unrecorded := m.turnsOf(job), new(segmentList)
	c := new(coverage)
	*c = coverage{
		before: done, rank: rankOf(job),
		// Each plan waits for a commit anyway, so that one carries the progress, and no step has to wait.
		leaders: func(ctx context.Context) (leaders *keyspace.Map[string], err error) {
			err = m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
				c.Backups.Advance(job, unrecorded.take())
				leaders, err = c.Backups.Leaders(job, table)
				return err
			})
			return leaders, err
		},
		note: func(err error) { m.note(job, err) },
		step: c.stepBy(m.dial, turns, unrecorded, step),
	}
	if err := c.run(ctx); err != nil {
		return nil, err
	}
	return m.progress(ctx, job, unrecorded.take())
}

// stepBy returns a step that waits for its turn at the node, and keeps what that has done.
func (c *coverage) stepBy(dial func(string) (wire.BackupAgentClient, error), turns *turns, done *segmentList, step copyStep) func(context.Context, string, keyspace.Range) (uint64, error) {
	return func(ctx context.Context, address string, hashes keyspace.Range) (last uint64, err error) {
		giveBack, err := turns.take(ctx, address, c.rank)
		if err != nil {
			return 0, err
		}
		defer giveBack()
		c.calling.Add(1)
		defer c.calling.Add(-1)
		var segment *wire.BackupSegment
		agent, err := dial(address)
		if err == nil {
			segment, err = step(ctx, agent, hashes)
		}
		if err != nil {
			return 0, fmt.Errorf("node %s: %s", address, status.Convert(err).Message())
		}
		done.add(segment)
		return segment.Last, nil
	}
}

// A segmentList is safe for concurrent use.
type segmentList struct {
	mu       sync.Mutex
	segments []*wire.BackupSegment
}

func (l *segmentList) add(segment *wire.BackupSegment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = append(l.segments, segment)
}

func (l *segmentList) take() (segments []*wire.BackupSegment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	segments, l.segments = l.segments, nil
	return segments
}
