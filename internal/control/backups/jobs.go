package backups

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/controller"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// work does the job's present stage, and commits that it has.
func (m *Manager) work(ctx context.Context, job *wire.BackupJob) (err error) {
	if m.store == nil {
		return errors.New(noStore)
	}
	began := time.Now()
	commit := func(b *controller.Backups) { b.Finish(job) }
	switch job.Stage {
	case wire.BackupJob_WRITING:
		var sealed *wire.Backup
		sealed, err = m.write(ctx, job)
		commit = func(b *controller.Backups) { b.Seal(job.Id, sealed) }
	case wire.BackupJob_PUBLISHING:
		err = m.store.Publish(ctx, job.Backup)
	case wire.BackupJob_DELETING:
		err = m.store.Delete(ctx, job.Backup.FullName())
	case wire.BackupJob_RESTORING:
		if err = m.load(ctx, job); err != nil {
			if _, gone := m.leaders(ctx, job.Id); status.Code(gone) == codes.NotFound {
				err = nil // deleting the table is how a restore is given up
			}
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

func (m *Manager) write(ctx context.Context, job *wire.BackupJob) (*wire.Backup, error) {
	id, table := job.Backup.Id, job.Backup.Table.Id
	if err := m.store.Begin(ctx, id); err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var segments []*wire.BackupSegment
	err := m.cover(ctx, job, table, func(ctx context.Context, agent wire.BackupAgentClient, hashes keyspace.Range) (uint64, error) {
		segment, err := agent.Export(ctx, &wire.ExportRequest{Url: m.store.url, Backup: id, Table: table, First: hashes.First, Last: hashes.Last})
		if err != nil {
			return 0, err
		}
		mu.Lock()
		defer mu.Unlock()
		segments = append(segments, segment)
		return segment.Last, nil
	})
	if err != nil {
		return nil, err
	}
	return m.store.Seal(ctx, job.Backup, segments)
}

func (m *Manager) load(ctx context.Context, job *wire.BackupJob) error {
	manifest, err := m.store.Manifest(ctx, job.Backup)
	if err != nil {
		return err
	}
	var loaded atomic.Int64
	err = m.cover(ctx, job, job.Id, func(ctx context.Context, agent wire.BackupAgentClient, hashes keyspace.Range) (uint64, error) {
		whole := manifest.Segments[sort.Search(len(manifest.Segments), func(i int) bool { return manifest.Segments[i].Last >= hashes.First })]
		part := &wire.BackupSegment{First: hashes.First, Last: min(hashes.Last, whole.Last), Files: whole.Files, RecordFiles: whole.RecordFiles}
		if job.KeepsName {
			part.Dedup = whole.Dedup
		}
		result, err := agent.Load(ctx, &wire.LoadRequest{Url: m.store.url, Backup: job.Backup.Id, Table: job.Id, Segment: part})
		loaded.Add(result.GetItems())
		return part.Last, err
	})
	if want := job.Backup.Table.Items; err == nil && loaded.Load() != want {
		return fmt.Errorf("%d items were loaded, and the backup has %d", loaded.Load(), want)
	}
	return err
}

func (m *Manager) leaders(ctx context.Context, table uint64) (leaders *keyspace.Map[string], err error) {
	err = m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		leaders, err = c.Backups.Leaders(table)
		return err
	})
	return leaders, err
}

// cover has the table's leaders call step until it has been through every hash.
func (m *Manager) cover(ctx context.Context, job *wire.BackupJob, table uint64, step func(context.Context, wire.BackupAgentClient, keyspace.Range) (last uint64, _ error)) error {
	turns := m.turnsOf(job)
	c := &coverage{
		leaders: func(ctx context.Context) (*keyspace.Map[string], error) { return m.leaders(ctx, table) },
		note:    func(err error) { m.note(job, err) },
		step: func(ctx context.Context, address string, hashes keyspace.Range) (last uint64, err error) {
			turn := turns.at(address)
			if err := turn.Acquire(ctx, 1); err != nil {
				return 0, err
			}
			defer turn.Release(1)
			agent, err := m.dial(address)
			if err == nil {
				last, err = step(ctx, agent, hashes)
			}
			if err != nil {
				return 0, fmt.Errorf("node %s: %s", address, status.Convert(err).Message())
			}
			return last, nil
		},
	}
	return c.run(ctx)
}
