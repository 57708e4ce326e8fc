package backups

import (
	"context"
	"errors"

	"heatsink/internal/backup/archive"
	"heatsink/internal/rpc/wire"
)

// A set's summary says what was saved when it ended. Any cluster may since have deleted one of those backups by itself,
// and nothing in the store leads from a backup to its set. So a set is compared with the backups whenever it is shown.

// existingBackups returns the IDs of those that are published, and aren't being deleted. It must be called after the sets have been read.
func (m *Manager) existingBackups(ctx context.Context) (map[string]bool, error) {
	jobs, err := m.unsettled(ctx)
	if err != nil {
		return nil, err
	}
	names, err := m.store.List(ctx, "")
	existing := map[string]bool{}
	for _, name := range names {
		job := jobs[name.Id]
		existing[name.Id] = job == nil || job.Stage != wire.BackupJob_DELETING
	}
	return existing, err
}

// recount returns the members of a restorable set. Those whose backups no longer exist count as missed, there and in the set.
func (m *Manager) recount(ctx context.Context, set *wire.BackupSet, existing map[string]bool) ([]*wire.BackupSetMember, error) {
	members, err := m.store.Members(ctx, set)
	for _, member := range members {
		if member.Outcome == wire.BackupSetMember_SAVED && !existing[member.Backup] {
			member.Outcome = wire.BackupSetMember_MISSED
			set.Status, set.Missed, set.Done = wire.BackupSet_INCOMPLETE, set.Missed+1, set.Done-1
			set.Problem = "the backup of table " + member.Table + " has been deleted"
		}
	}
	return members, err
}

// recountAll also finds the sets whose lists can't be read.
func (m *Manager) recountAll(ctx context.Context, sets []*wire.BackupSet) error {
	if len(sets) == 0 {
		return nil
	}
	existing, err := m.existingBackups(ctx)
	if err != nil {
		return err
	}
	return inParallel(ctx, sets, func(ctx context.Context, _ int, set *wire.BackupSet) error {
		if !restorable(set) {
			return nil
		}
		_, err := m.recount(ctx, set, existing)
		if errors.Is(err, archive.ErrDamaged) {
			set.Status, set.Problem, err = wire.BackupSet_DAMAGED, err.Error(), nil
		}
		return err
	})
}
