package backups

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/archive"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// Clusters that share a store know of each other's restores only through it. A restore is announced there while it runs, which
// holds off people's deletions. It also changes its set's mark, which holds off a schedule's for restoreGrace after it has ended.
// It goes on without either, since the store may be read-only or full. Both are timed by whoever would delete, on its own monotonic clock.

// noticeTimeout bounds each of those writes, for a store that serves reads and leaves writes unanswered.
const noticeTimeout = 5 * time.Second

func briefly[T any](ctx context.Context, write func(context.Context, T) error, what T) error {
	ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
	defer cancel()
	return write(ctx, what)
}

// announcing runs a restore's work, and keeps it announced meanwhile.
func (m *Manager) announcing(ctx context.Context, job *wire.BackupJob, work func() error) error {
	restore := archive.Restore{Backup: job.Backup.Id, Job: job.Id}
	working, stop := context.WithCancel(ctx)
	var announcer sync.WaitGroup
	announcer.Go(func() {
		for pause := time.Duration(0); wait.For(working, pause); {
			pause = markEvery
			if briefly(ctx, m.store.Announce, restore) != nil { // the work's end doesn't cut it short, or it might land after the withdrawal
				pause = lookEvery
			}
		}
	})
	err := work()
	stop()
	announcer.Wait()
	if err == nil || err == errBackupDeleted {
		_ = briefly(ctx, m.store.Withdraw, restore) // or else it lapses
	}
	return err
}

// checkNotRestoredElsewhere fails if another cluster is restoring one of the backups.
func (m *Manager) checkNotRestoredElsewhere(ctx context.Context, among func(backup string) bool) error {
	own, err := m.jobs(ctx)
	if err != nil {
		return err
	}
	others, err := m.liveRestores(ctx, func(r archive.Restore) bool {
		return among(r.Backup) && !slices.ContainsFunc(own, func(job *wire.BackupJob) bool { return job.Id == r.Job })
	})
	if len(others) > 0 {
		return status.Errorf(codes.FailedPrecondition, "another cluster is restoring a table from backup %s: wait for that, or delete the table there. "+
			"If that cluster is gone, try again in %v", others[0].Backup, patience+markEvery)
	}
	return storeFailure(err)
}

// liveRestores returns those of the wanted ones that may be under way. One is taken for lost only once this process has seen
// its notice stand unchanged for long. That notice is then withdrawn, so that no successor has to wait again.
func (m *Manager) liveRestores(ctx context.Context, wanted func(archive.Restore) bool) (live []archive.Restore, _ error) {
	asked := time.Now() // and not later, or a pause of this process would pass for the restore's silence
	notices, err := m.store.Restores(ctx, wanted)
	if err != nil {
		return nil, err
	}
	var lost []archive.Restore
	m.mu.Lock()
	maps.DeleteFunc(m.notices, func(r archive.Restore, seen seenMark) bool { return wanted(r) && seen.mark != notices[r] })
	for r, notice := range notices {
		if _, seen := m.notices[r]; !seen {
			m.notices[r] = seenMark{notice, time.Now()}
		}
		if asked.Sub(m.notices[r].since) < patience {
			live = append(live, r)
		} else {
			lost = append(lost, r)
		}
	}
	m.mu.Unlock()
	for _, r := range lost {
		_ = briefly(ctx, m.store.Withdraw, r) // or else it stays lost
	}
	return live, nil
}

// watchRestores looks at the notices until the term ends, so that a lost cluster's have run out by the time that someone deletes their backups.
func (m *Manager) watchRestores(ctx context.Context) {
	for m.store != nil && wait.For(ctx, markEvery) {
		_, _ = m.liveRestores(ctx, func(archive.Restore) bool { return true }) // a deletion looks again, and reports any failure
	}
}

// An ownMark is what this manager has done about one set's mark.
type ownMark struct {
	backup                 string // any of the set's
	wanted, tried, written time.Time
}

// markRestores renews the marks of the restores that are under way. One that couldn't be written is tried again even if its restore has ended.
func (m *Manager) markRestores(ctx context.Context) {
	m.mu.Lock()
	for _, r := range m.running {
		if r.job.Stage == wire.BackupJob_RESTORING && r.problem != wire.BackupWasDeleted {
			m.wantMark(r.job.Backup)
		}
	}
	maps.DeleteFunc(m.marks, func(_ string, mark *ownMark) bool { return time.Since(mark.wanted) >= patience })
	marks := slices.Collect(maps.Values(m.marks))
	m.mu.Unlock()
	for _, mark := range marks {
		m.writeMark(ctx, mark)
	}
}

// markRestore tells whichever cluster's schedule made the backup to keep its set.
func (m *Manager) markRestore(ctx context.Context, backup *wire.Backup) {
	m.mu.Lock()
	mark := m.wantMark(backup)
	m.mu.Unlock()
	if mark != nil {
		ctx, cancel := context.WithTimeout(ctx, lookEvery) // a client waits, and markRestores will try again
		defer cancel()
		m.writeMark(ctx, mark)
	}
}

// wantMark returns nil for a backup that no schedule has made. The caller holds the mutex.
func (m *Manager) wantMark(backup *wire.Backup) *ownMark {
	if backup.Name != scheduledName {
		return nil
	}
	date := archive.DateOf(backup.Id)
	if m.marks[date] == nil {
		m.marks[date] = &ownMark{backup: backup.Id}
	}
	m.marks[date].wanted = time.Now()
	return m.marks[date]
}

// writeMark does so if that is due.
func (m *Manager) writeMark(ctx context.Context, mark *ownMark) {
	now := time.Now()
	m.mu.Lock()
	due, failedBefore := mark.wanted.Sub(mark.written) >= markEvery && now.Sub(mark.tried) >= lookEvery, mark.tried.After(mark.written)
	if due {
		mark.tried = now
	}
	m.mu.Unlock()
	if !due {
		return
	}
	if err := briefly(ctx, m.store.MarkRestoring, mark.backup); err == nil {
		m.mu.Lock()
		mark.written = now
		m.mu.Unlock()
	} else if !failedBefore {
		slog.Warn("can't mark a backup as being restored, so the cluster that made it may delete it when it expires", "backup", mark.backup, "err", err)
	}
}
