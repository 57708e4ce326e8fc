package backups

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/archive"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// membersInPage keeps an answer under 1 MiB, with the longest names.
const membersInPage = 3000

var errNoSet = status.Error(codes.NotFound, "there is no such backup set")

// Create starts a backup of all tables.
func (s *Sets) Create(ctx context.Context, origin *wire.Origin, wallMs int64, name string) (*wire.BackupSet, error) {
	if s.m.store == nil {
		return nil, ErrNoStore
	}
	set := &wire.BackupSet{Id: archive.NewID(wallMs, origin.Call), Name: name, CreatedMs: wallMs}
	return s.once(ctx, origin, set, func(sets *controller.BackupSets, now time.Duration) error {
		s.makeWay(sets)
		return sets.Begin(now, set)
	})
}

// makeWay stops a schedule's deletion that is held up. The schedule tries again, and in a write-once bucket it may always have one under way.
func (s *Sets) makeWay(sets *controller.BackupSets) {
	stalled := func(job *wire.BackupJob) bool { return s.m.isStalled(job.Id) }
	if set := sets.Current(); set.GetSchedule() != 0 && (s.problem.Load() != nil || slices.ContainsFunc(sets.Jobs(), stalled)) {
		sets.StopDeleting(set)
	}
}

// Delete starts to delete a set and its tables' backups.
func (s *Sets) Delete(ctx context.Context, origin *wire.Origin, id string) (*wire.BackupSet, error) {
	set, problem := s.find(ctx, id)
	if problem == nil && restorable(set) {
		problem = s.m.checkNotRestoredElsewhere(ctx, func(backup string) bool { return archive.DateOf(backup) == archive.DateOf(id) })
	}
	return s.once(ctx, origin, &wire.BackupSet{Id: id}, func(sets *controller.BackupSets, now time.Duration) error {
		switch {
		case problem != nil:
			return problem
		case set.Status == wire.BackupSet_CREATING && sets.Current().GetId() != id:
			return status.Error(codes.Unavailable, "the set has just ended") // so what was found may lack its list
		}
		return sets.Delete(now, set)
	})
}

// once makes a change to a set, unless the call has been decided before. Then only the set's ID is known.
func (s *Sets) once(ctx context.Context, origin *wire.Origin, set *wire.BackupSet, change func(*controller.BackupSets, time.Duration) error) (answer *wire.BackupSet, err error) {
	defer wait.Wake(s.m.ended)
	err = s.m.change(ctx, func(c *controller.Controller, now time.Duration) error {
		answer, err = controller.Once(c, now, origin,
			func() (*wire.BackupSet, error) { return set, change(c.BackupSets, now) },
			func(first *wire.Decision) (*wire.BackupSet, error) { return &wire.BackupSet{Id: first.Made}, nil })
		return err
	})
	return answer, err
}

// inProgress is current, as a caller is to see it. It must be read before the archive is, since work on a set ends only after it has changed that.
func (s *Sets) inProgress(ctx context.Context) (*wire.BackupSet, error) {
	if s.m.store == nil {
		return nil, ErrNoStore
	}
	set, jobs, err := s.current(ctx)
	if set != nil {
		set.Done = set.Started - min(jobs, set.Started)
		if problems := s.HeldUp(); len(problems) > 0 {
			set.Problem = problems[len(problems)-1]
		}
	}
	return set, err
}

func (s *Sets) find(ctx context.Context, id string) (*wire.BackupSet, error) {
	if set, err := s.inProgress(ctx); err != nil || set != nil && set.Id == id {
		return set, err
	}
	set, err := s.stored(ctx, id)
	if err != errNoSet {
		return set, err
	}
	failed, err := s.failed(ctx, func(other string) bool { return other == id })
	if len(failed) == 0 {
		return nil, cmp.Or(err, errNoSet)
	}
	return failed[0], err
}

// failed returns those of the wanted sets that have failed here, and that no cluster has deleted since.
func (s *Sets) failed(ctx context.Context, wanted func(id string) bool) (sets []*wire.BackupSet, _ error) {
	var all []*wire.BackupSet
	err := s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		all = c.BackupSets.Failed()
		return nil
	})
	for _, set := range all {
		if !wanted(set.Id) {
			continue
		}
		if deleted, err := s.m.store.Deleted(ctx, set.Id); err != nil {
			return nil, storeFailure(err)
		} else if !deleted {
			sets = append(sets, set)
		}
	}
	return sets, err
}

func (s *Sets) stored(ctx context.Context, id string) (*wire.BackupSet, error) {
	if !archive.ValidID(id) {
		return nil, errNoSet
	}
	set, err := s.m.store.Set(ctx, id)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(storeFailure(s.m.checkMounted(ctx)), errNoSet)
	}
	if restorable(set) {
		set.Done = set.Tables - set.Missed
	}
	return set, storeFailure(err)
}

func restorable(set *wire.BackupSet) bool {
	return set.GetStatus() == wire.BackupSet_AVAILABLE || set.GetStatus() == wire.BackupSet_INCOMPLETE
}

// Describe returns a set, and a page of its members if it can be restored.
func (s *Sets) Describe(ctx context.Context, id string, from uint32) (*wire.BackupSetPage, error) {
	set, err := s.find(ctx, id)
	page := &wire.BackupSetPage{Set: set}
	if err != nil || !restorable(set) {
		return page, err
	}
	deleted, err := s.deletedMembers(ctx, []*wire.BackupSet{set}, recountLimit)
	if err != nil {
		return nil, storeFailure(err)
	}
	members, err := s.recount(ctx, set, deleted)
	if page.Members = members[min(int(from), len(members)):]; len(page.Members) > membersInPage {
		page.Members, page.Next = page.Members[:membersInPage], from+membersInPage
	}
	return page, storeFailure(err)
}

// List returns the sets of every cluster that has used the store, the oldest first.
func (s *Sets) List(ctx context.Context) ([]*wire.BackupSet, error) {
	return s.list(ctx, recountLimit)
}

// listSurely is List for the schedule, which can wait, and must not count a set as complete that isn't.
func (s *Sets) listSurely(ctx context.Context) ([]*wire.BackupSet, error) {
	return s.list(ctx, patience)
}

func (s *Sets) list(ctx context.Context, limit time.Duration) ([]*wire.BackupSet, error) {
	current, err := s.inProgress(ctx)
	if err != nil {
		return nil, err
	}
	ids, err := s.m.store.SetIDs(ctx)
	if err == nil && len(ids) == 0 {
		err = s.m.checkMounted(ctx)
	}
	if err != nil {
		return nil, storeFailure(err)
	}
	sets := make([]*wire.BackupSet, len(ids))
	err = inParallel(ctx, ids, func(ctx context.Context, i int, id string) (err error) {
		if sets[i], err = s.stored(ctx, id); err == errNoSet {
			return nil
		}
		return err
	})
	if err == nil {
		err = storeFailure(s.recountAll(ctx, sets, limit))
	}
	if err != nil {
		return nil, err
	}
	failed, err := s.failed(ctx, func(id string) bool { return !slices.Contains(ids, id) })
	sets = slices.DeleteFunc(append(sets, failed...), func(set *wire.BackupSet) bool { return set == nil || set.Id == current.GetId() })
	if current != nil {
		sets = append(sets, current)
	}
	slices.SortFunc(sets, func(a, b *wire.BackupSet) int { return cmp.Compare(a.Id, b.Id) })
	return sets, err
}
