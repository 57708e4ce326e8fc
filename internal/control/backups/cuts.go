package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

var errCutLost = errors.New("a partition no longer has its items as they were when the backup began, since its disks filled or the backup was held up for too long")

// takeCut returns the cut at which the job is to copy its table, once the table's earlier backups have been copied.
func (m *Manager) takeCut(ctx context.Context, job *wire.BackupJob) (cut *wire.Cut, err error) {
	for {
		var ahead *wire.BackupJob
		err = m.decide(ctx, func(c *controller.Controller, now time.Duration) (err error) {
			cut, ahead, err = c.BackupCuts.Take(now, job)
			return err
		})
		if err != nil {
			return nil, err
		}
		if ahead == nil {
			return cut, nil
		}
		if problem := m.Problem(ahead.Id); problem != "" {
			err = fmt.Errorf("it waits for backup %s: %s", ahead.Backup.Id, problem)
		}
		m.note(job, err)
		if !wait.For(ctx, firstPause) {
			return nil, ctx.Err()
		}
	}
}

// loseCut returns the reason for which the job has stopped.
func (m *Manager) loseCut(ctx context.Context, job *wire.BackupJob, cut *wire.Cut) error {
	m.note(job, nil) // the nodes and the store have answered, so its next cut deserves a new wait
	m.note(job, errCutLost)
	return cmp.Or(m.change(ctx, func(c *controller.Controller, _ time.Duration) error {
		c.BackupCuts.Lose(job, cut)
		return nil
	}), errCutLost)
}

// reportStalled keeps a backup that can't go on from filling the nodes' disks with old rows. It takes what it returned last.
func (m *Manager) reportStalled(ctx context.Context, reported []uint64) []uint64 {
	var stalled []uint64
	m.mu.Lock()
	for id, r := range m.running {
		if r.problem != "" && time.Since(r.problemSince) >= patience {
			stalled = append(stalled, id)
		}
	}
	m.mu.Unlock()
	slices.Sort(stalled)
	report := func(c *controller.Controller, _ time.Duration) error {
		c.BackupCuts.SetStalled(stalled)
		return nil
	}
	if slices.Equal(stalled, reported) || m.decide(ctx, report) != nil {
		return reported
	}
	return stalled
}
