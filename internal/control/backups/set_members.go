package backups

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"heatsink/internal/backup/archive"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
)

// A set's summary says what was saved when it ended. Any cluster may since have deleted one of those backups by itself.
// So whenever a set is shown, it is compared with the tombstones of its date, which are few however many backups the store has.

// recountLimit is how long a caller waits for those. A folder can't be listed by date, and gains a tombstone for every backup that expires.
const recountLimit = 2 * time.Second

// deletedMembers returns the IDs of the sets' backups that have been deleted, or are being, and perhaps others.
// If the store can't tell within recountLimit, the sets' problems say so. Any other limit ends in a failure.
func (s *Sets) deletedMembers(ctx context.Context, sets []*wire.BackupSet, limit time.Duration) (map[string]bool, error) {
	var unrecorded []string // which must be read before the store is
	err := s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		unrecorded = slices.Clone(c.BackupSets.OwedTombstones())
		for _, job := range c.Backups.Jobs() {
			if job.Stage == wire.BackupJob_DELETING {
				unrecorded = append(unrecorded, job.Backup.Id)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	listing, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	deleted, err := s.m.store.DeletedFrom(listing, sets)
	if err != nil && listing.Err() != nil && limit == recountLimit {
		for _, set := range sets {
			set.Problem = "the store is too slow to tell whether any of its backups has been deleted since"
		}
		err = ctx.Err()
	}
	for _, id := range unrecorded {
		deleted[id] = true
	}
	return deleted, err
}

// recount returns the members of a restorable set. Those whose backups have been deleted count as missed, there and in the set.
// A table that was deleted before its turn leaves the set incomplete too, though it isn't counted.
func (s *Sets) recount(ctx context.Context, set *wire.BackupSet, deleted map[string]bool) ([]*wire.BackupSetMember, error) {
	members, err := s.m.store.Members(ctx, set)
	for _, member := range members {
		if member.Outcome == wire.BackupSetMember_SAVED && deleted[member.Backup] {
			member.Outcome = wire.BackupSetMember_MISSED
			set.Status, set.Missed, set.Done = wire.BackupSet_INCOMPLETE, set.Missed+1, set.Done-1
			set.Problem = "the backup of table " + member.Table + " has been deleted"
		} else if member.Outcome == wire.BackupSetMember_GONE {
			set.Status, set.Done = wire.BackupSet_INCOMPLETE, set.Done-1
			set.Problem = cmp.Or(set.Problem, "table "+member.Table+" was deleted before its turn")
		}
	}
	return members, err
}

// recountAll also finds the sets whose lists can't be read.
func (s *Sets) recountAll(ctx context.Context, sets []*wire.BackupSet, limit time.Duration) error {
	if sets = slices.DeleteFunc(slices.Clone(sets), func(set *wire.BackupSet) bool { return !restorable(set) }); len(sets) == 0 {
		return nil
	}
	deleted, err := s.deletedMembers(ctx, sets, limit)
	if err != nil {
		return err
	}
	return inParallel(ctx, sets, func(ctx context.Context, _ int, set *wire.BackupSet) error {
		_, err := s.recount(ctx, set, deleted)
		if errors.Is(err, archive.ErrDamaged) {
			set.Status, set.Problem, err = wire.BackupSet_DAMAGED, err.Error(), nil
		}
		return err
	})
}
