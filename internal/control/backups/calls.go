package backups

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/archive"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

const (
	maxListed = 100 // as in DynamoDB
	// readsAtOnce hides a remote store's latency.
	readsAtOnce = 16

	noStore = "this cluster has nowhere to keep backups: start control with --backups"
)

var (
	// ErrNoStore answers whatever needs a store.
	ErrNoStore  = status.Error(codes.InvalidArgument, noStore)
	errNotFound = status.Error(codes.NotFound, "there is no such backup")
)

// storeFailure makes an archive's error fit to show to a user.
func storeFailure(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return errNotFound
	case errors.Is(err, archive.ErrDamaged):
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return status.Error(codes.Unavailable, wire.StoreTrouble+err.Error())
}

// checkMounted must pass before the archive is believed to lack something. A mount point looks like an empty archive,
// and only the catalog knows better.
func (m *Manager) checkMounted(ctx context.Context) error { return m.checkUsed(ctx, m.store.url) }

// checkUsed fails if the store shows no sign of use, and the catalog has last published at the URL. That is empty if it knows of none.
func (m *Manager) checkUsed(ctx context.Context, publishedAt string) error {
	if used, err := m.store.Used(ctx); used || err != nil {
		return err
	}
	return m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		if c.Backups.PublishedAt() == publishedAt {
			return errors.New("it has held backups, and now shows no sign of them. Is it mounted on the elected control process's machine? " +
				"If it was emptied on purpose, put an empty file named USED in it")
		}
		return nil
	})
}

// change is decide for a call that may start or end a job.
func (m *Manager) change(ctx context.Context, f func(*controller.Controller, time.Duration) error) error {
	defer wait.Wake(m.wake)
	return m.decide(ctx, f)
}

// Create starts a backup.
func (m *Manager) Create(ctx context.Context, origin *wire.Origin, wallMs int64, request *wire.NewBackup) (backup *wire.Backup, err error) {
	if m.store == nil {
		return nil, ErrNoStore
	}
	var made *wire.BackupName // by an earlier attempt
	err = m.change(ctx, func(c *controller.Controller, now time.Duration) error {
		backup, err = controller.Once(c, now, origin, func() (*wire.Backup, error) {
			return c.Backups.Create(origin.Call, request.By, request.Table, &wire.Backup{Id: archive.NewID(wallMs, origin.Call), Name: request.Name, CreatedMs: wallMs})
		}, func(first *wire.Decision) (*wire.Backup, error) {
			made = &wire.BackupName{Table: request.Table, Id: first.Made}
			return nil, nil
		})
		return err
	})
	if err != nil || made == nil {
		return backup, err
	}
	if backup, err = m.Describe(ctx, made); err == errNotFound {
		return deleted(made), nil
	}
	return backup, err
}

// deleted returns all that is known of a backup that is gone.
func deleted(name *wire.BackupName) *wire.Backup {
	return &wire.Backup{Id: name.Id, Table: &wire.Table{Name: name.Table}, Status: wire.Backup_DELETED}
}

// unsettled returns, by backup, the jobs that overrule what the archive says of it.
// They must be read before the archive is, since a job ends only after it has changed that.
func (m *Manager) unsettled(ctx context.Context) (map[string]*wire.BackupJob, error) {
	byBackup := map[string]*wire.BackupJob{}
	return byBackup, m.decide(ctx, func(c *controller.Controller, now time.Duration) error {
		for _, job := range c.Backups.Jobs() {
			if job.Failed() {
				job = job.CloneVT()
				job.Backup.Status = c.Backups.FailedStatus(now)
			}
			if job.Stage != wire.BackupJob_RESTORING && job.Stage != wire.BackupJob_EXPORTING {
				byBackup[job.Backup.Id] = job
			}
		}
		return nil
	})
}

// find returns a backup, given the job that is under way on it, if any.
func (m *Manager) find(ctx context.Context, name *wire.BackupName, job *wire.BackupJob) (*wire.Backup, error) {
	switch {
	case job == nil && m.store == nil || !archive.ValidID(name.GetId()):
		return nil, errNotFound
	case job == nil:
		backup, err := m.store.Summary(ctx, name)
		if errors.Is(err, fs.ErrNotExist) {
			err = cmp.Or(m.checkMounted(ctx), err)
		}
		return backup, storeFailure(err)
	case job.Stage == wire.BackupJob_DELETING || job.Backup.Table.Name != name.Table: // the caller's rights are to that table
		return nil, errNotFound
	case job.Failed():
		return m.findFailed(ctx, job)
	}
	backup := job.Backup.CloneVT()
	backup.Status, backup.Problem = wire.Backup_CREATING, m.Problem(job.Id)
	if backup.Problem == "" && m.hasTombstone(ctx, backup.Id) {
		return nil, errNotFound
	}
	return backup, nil
}

// findFailed lets the store have the last word, since the founding that began the backup may have finished it, here or in another cluster.
func (m *Manager) findFailed(ctx context.Context, job *wire.BackupJob) (*wire.Backup, error) {
	backup, err := m.find(ctx, job.Backup.FullName(), nil)
	if err == errNotFound && !m.hasTombstone(ctx, job.Backup.Id) {
		return job.Backup.CloneVT(), nil
	}
	return backup, err
}

// hasTombstone finds out a job that an old catalog has brought back, before its own work does. It reports false if the
// store doesn't soon say, since a backup that is held up by its store must still be there to be described and deleted.
func (m *Manager) hasTombstone(ctx context.Context, id string) bool {
	if m.store == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, firstPause)
	defer cancel()
	deleted, err := m.store.Deleted(ctx, id)
	return deleted && err == nil
}

// Describe returns a backup.
func (m *Manager) Describe(ctx context.Context, name *wire.BackupName) (*wire.Backup, error) {
	jobs, err := m.unsettled(ctx)
	if err != nil {
		return nil, err
	}
	return m.find(ctx, name, jobs[name.GetId()])
}

// Delete starts to delete a backup, and returns it as it was.
func (m *Manager) Delete(ctx context.Context, origin *wire.Origin, request *wire.BackupDeletion) (backup *wire.Backup, err error) {
	name := &wire.BackupName{Table: request.Table, Id: request.Id}
	found, problem := m.Describe(ctx, name)
	if problem == nil && found.Status == wire.Backup_AVAILABLE {
		problem = m.checkNotRestoredElsewhere(ctx, func(backup string) bool { return backup == name.Id })
	}
	err = m.change(ctx, func(c *controller.Controller, now time.Duration) error {
		backup, err = controller.Once(c, now, origin, func() (*wire.Backup, error) {
			if problem != nil {
				return nil, problem
			}
			if m.isHeld(name) { // this decides nothing, since that restore may be a late copy, or be rejected
				return nil, status.Error(codes.Unavailable, "a table may be about to be restored from this backup")
			}
			published := found.Status == wire.Backup_AVAILABLE
			if found.Status, found.Problem = wire.Backup_DELETED, ""; !published && c.Backups.ForgetInterrupted(found.Id) {
				return found, nil
			}
			return found, c.Backups.Delete(origin.Call, request.By, found)
		}, func(*wire.Decision) (*wire.Backup, error) { return deleted(name), nil })
		return err
	})
	return backup, err
}

// Restore starts to fill a new table from a backup. What is missing or cut short is noticed at once.
// Other damage is found as the files are read, and the table then never opens.
func (m *Manager) Restore(ctx context.Context, origin *wire.Origin, wallMs int64, request *wire.RestoreRequest) (table *wire.Table, err error) {
	defer m.hold(request.Backup)()
	backup, problem := m.restorable(ctx, request)
	err = m.change(ctx, func(c *controller.Controller, now time.Duration) error {
		table, err = controller.Once(c, now, origin, func() (*wire.Table, error) {
			if problem != nil {
				return nil, problem
			}
			return c.RestoreTable(now, origin.Call, wallMs, request, backup)
		}, func(first *wire.Decision) (*wire.Table, error) { return c.DescribeDecided(first, request.Table), nil })
		return err
	})
	return table, err
}

// hold keeps a backup from being deleted between a restore's look at the archive and the start of its job.
func (m *Manager) hold(name *wire.BackupName) (release func()) {
	key := backupKey{name.GetTable(), name.GetId()}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.starting[key]++
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.starting[key]--
		if m.starting[key] == 0 {
			delete(m.starting, key)
		}
	}
}

func (m *Manager) isHeld(name *wire.BackupName) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.starting[backupKey{name.Table, name.Id}] > 0
}

func (m *Manager) restorable(ctx context.Context, request *wire.RestoreRequest) (*wire.Backup, error) {
	if r := request.Rejection; r != nil {
		return nil, status.Error(codes.Code(r.Code), r.Message)
	}
	var backup *wire.Backup
	var err error
	if request.Point != nil {
		backup, err = m.Pasts.FindRestorePoint(ctx, request.Point)
	} else {
		backup, err = m.Describe(ctx, request.Backup)
	}
	switch {
	case err != nil:
		return nil, err
	case backup.Status == wire.Backup_CREATING:
		return nil, status.Error(codes.FailedPrecondition, "the backup is still being made")
	case backup.Status == wire.Backup_FAILED:
		return nil, status.Error(codes.InvalidArgument, "the backup has failed: "+backup.Problem)
	case backup.Status == wire.Backup_DAMAGED:
		return nil, status.Error(codes.InvalidArgument, backup.Problem)
	}
	m.markRestore(ctx, backup)
	_, err = m.store.Manifest(ctx, backup)
	return backup, storeFailure(err)
}
