package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/archive"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
)

const (
	// patience is how long a set waits for a table that is getting nowhere. It then goes on without it,
	// since one table that is down must not leave all the others without backups.
	patience = 10 * time.Minute
	// lookEvery is how soon Sets notices what nothing wakes it for.
	lookEvery = time.Second
)

// Sets makes and deletes backup sets, through a Manager's jobs, for one term of the elected control process. It is safe for concurrent use.
type Sets struct {
	m       *Manager
	problem atomic.Pointer[string] // why the last step failed, if it did

	// Only Run uses these.
	inHand    *setInHand
	scheduler *scheduler
}

// A setInHand is what need not outlast a term, of the work on the catalog's current set.
type setInHand struct {
	id      string
	status  wire.BackupSet_Status
	list    *wire.BackupFile
	members []*wire.BackupSetMember

	refusedSince *time.Duration           // when a member was first refused its job. All share one wait, so that many can't add up
	heldUpSince  map[uint64]time.Duration // by job, and under 0 for the set's own files
}

// NewSets returns the sets of a manager's store. The date is in milliseconds since 1970. Controls are the control processes' addresses.
func NewSets(m *Manager, schedule Schedule, date func() int64, controls ...string) *Sets {
	s := &Sets{m: m}
	s.scheduler = &scheduler{Schedule: schedule, m: m, list: s.listSurely, date: date, controls: controls, marks: map[string]seenMark{}}
	return s
}

// Run works until the term ends.
func (s *Sets) Run(ctx context.Context) {
	var stalled []uint64
	for s.m.store != nil && ctx.Err() == nil {
		s.m.markRestores(ctx)
		stalled = s.m.reportStalled(ctx, stalled)
		if err := cmp.Or(s.step(ctx), s.m.writeOwedTombstones(ctx)); err == nil {
			s.problem.Store(nil)
		} else if s.problem.Swap(new(status.Convert(err).Message())) == nil && ctx.Err() == nil {
			slog.Warn("work on backup sets is held up", "err", err)
		}
		select {
		case <-s.m.ended:
		case <-time.After(lookEvery):
		case <-ctx.Done():
		}
	}
}

// HeldUp describes all work on backups that has a problem: the manager's jobs, and the sets' own.
func (s *Sets) HeldUp() []string {
	jobs := s.m.HeldUp()
	if problem := s.problem.Load(); problem != nil {
		return append(jobs, "backup sets: "+*problem)
	}
	return jobs
}

// step does what can be done at once for the current set.
func (s *Sets) step(ctx context.Context) error {
	set, _, err := s.current(ctx)
	if err != nil {
		return err
	}
	if set == nil {
		s.inHand = nil
		return s.scheduler.step(ctx)
	}
	if h := s.inHand; h == nil || h.id != set.Id || h.status != set.Status || !h.list.EqualVT(set.List) {
		if ended, err := s.endedBefore(ctx, set); err != nil {
			return err
		} else if ended {
			return s.save(ctx, set, nil)
		}
		members, err := s.takeUp(ctx, set)
		if err != nil {
			return err
		}
		s.inHand = &setInHand{id: set.Id, status: set.Status, list: set.List, members: members}
	}
	var done, stuck bool
	err = s.m.change(ctx, func(c *controller.Controller, now time.Duration) error {
		if !c.BackupSets.Current().EqualVT(set) {
			return nil
		}
		stuck = s.giveUpHeldUp(c.BackupSets, now)
		err := s.startJobs(c.BackupSets, now, set)
		c.BackupSets.Save(set)
		done = int(set.Started) >= len(s.inHand.members) && len(c.BackupSets.Jobs()) == 0
		return err
	})
	switch {
	case stuck && set.Status == wire.BackupSet_DELETING && s.m.checkMounted(ctx) == nil:
		return s.stopDeleting(ctx, set)
	case err != nil || !done:
		return err
	case set.Status == wire.BackupSet_CREATING:
		return s.publish(ctx, set)
	}
	if err := s.m.deleted(ctx, set.Id, s.m.store.DeleteSet(ctx, set.Id)); err != nil {
		return err
	}
	slog.Info("a backup set has been deleted", "set", set.Id)
	return s.save(ctx, set, nil)
}

// stopDeleting is for a store that answers, and won't delete, as a write-once bucket does within its retention.
// Control works on one set at a time, so to go on trying would stop all later backups.
func (s *Sets) stopDeleting(ctx context.Context, set *wire.BackupSet) error {
	slog.Warn("the store won't delete a backup set, so what is left of it stays until it is deleted again", "set", set.Id, "why", s.HeldUp())
	return s.m.change(ctx, func(c *controller.Controller, _ time.Duration) error {
		c.BackupSets.StopDeleting(set)
		return nil
	})
}

// current returns the set that is being worked on, if any, and how many jobs it has.
func (s *Sets) current(ctx context.Context) (set *wire.BackupSet, jobs uint32, err error) {
	err = s.m.decide(ctx, func(c *controller.Controller, now time.Duration) error {
		s.scheduler.checkHome(c)
		if err := c.BackupSets.ShelveFailed(now); err != nil {
			return err
		}
		set, jobs = c.BackupSets.Current(), uint32(len(c.BackupSets.Jobs()))
		return nil
	})
	return set, jobs, err
}

// save replaces the current set, unless a call has given it up meanwhile.
func (s *Sets) save(ctx context.Context, was, is *wire.BackupSet) error {
	return s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		if c.BackupSets.IsCurrent(was) {
			c.BackupSets.Save(is)
		}
		return nil
	})
}

// endedBefore reports whether the work was done already, by a predecessor that couldn't commit it, or unknown to an old copy of the catalog.
func (s *Sets) endedBefore(ctx context.Context, set *wire.BackupSet) (bool, error) {
	if err := s.m.checkMounted(ctx); err != nil {
		return false, err
	}
	_, err := s.m.store.Set(ctx, set.Id)
	if errors.Is(err, fs.ErrNotExist) {
		return s.m.store.Deleted(ctx, set.Id)
	}
	return err == nil && set.Status == wire.BackupSet_CREATING, err
}

// takeUp returns the members that are to be worked through. A new set gets its list here.
func (s *Sets) takeUp(ctx context.Context, set *wire.BackupSet) ([]*wire.BackupSetMember, error) {
	switch {
	case set.Status == wire.BackupSet_CREATING && set.List == nil:
		return s.listTables(ctx, set)
	case set.Status == wire.BackupSet_CREATING:
		return s.m.store.Members(ctx, set)
	case set.List == nil:
		return nil, nil
	}
	// Other clusters should know that it is no longer whole. But a full store has no room for that, and deleting is what makes room.
	// Each write would start a write-once bucket's retention afresh, so there is only one.
	if stored, _ := s.m.store.Set(ctx, set.Id); stored.GetStatus() != wire.BackupSet_DELETING {
		if err := s.m.store.PutSet(ctx, set); err != nil {
			slog.Warn("can't mark a backup set as being deleted", "set", set.Id, "err", err)
		}
	}
	members, err := s.m.store.Members(ctx, set)
	if errors.Is(err, archive.ErrDamaged) {
		slog.Warn("a backup set's list is damaged, so its tables' backups stay", "set", set.Id, "err", err)
		return nil, nil
	}
	return members[:min(len(members), int(set.Tables))], err
}

func (s *Sets) listTables(ctx context.Context, set *wire.BackupSet) (members []*wire.BackupSetMember, err error) {
	err = s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		members = c.BackupSets.Tables()
		return c.CheckComplete(new(wire.TableList))
	})
	if err != nil {
		return nil, err
	}
	for i, member := range members {
		member.Backup = archive.MemberID(set, i)
	}
	if set.List, err = s.m.store.PutMembers(ctx, set.Id, members); err != nil {
		return nil, err
	}
	set.Tables = uint32(len(members))
	return members, s.save(ctx, set, set)
}

// startJobs moves on through the list for as long as there is room.
func (s *Sets) startJobs(sets *controller.BackupSets, now time.Duration, set *wire.BackupSet) error {
	for h := s.inHand; int(set.Started) < len(h.members); set.Started++ {
		member := h.members[set.Started]
		if s.m.isHeld(backupOf(member)) {
			return nil
		}
		switch err := sets.Start(rand.Uint64(), set, member); status.Code(err) {
		case codes.OK:
		case codes.ResourceExhausted:
			return nil
		default:
			h.refusedSince = cmp.Or(h.refusedSince, &now)
			if set.Status == wire.BackupSet_DELETING || now-*h.refusedSince < patience {
				return fmt.Errorf("table %s: %s", member.Table, status.Convert(err).Message())
			}
		}
	}
	return nil
}

func backupOf(member *wire.BackupSetMember) *wire.BackupName {
	return &wire.BackupName{Table: member.Table, Id: member.Backup}
}

// giveUpHeldUp gives up the backups that have got nowhere for too long, and reports whether any of the set's work has.
func (s *Sets) giveUpHeldUp(sets *controller.BackupSets, now time.Duration) (stuck bool) {
	still := map[uint64]time.Duration{}
	tooLong := func(id uint64) bool {
		since, known := s.inHand.heldUpSince[id]
		if !known {
			since = now
		}
		still[id] = since
		return now-since >= patience
	}
	jobs := sets.Jobs()
	stuck = len(jobs) == 0 && s.problem.Load() != nil && tooLong(0)
	for _, job := range jobs {
		if s.m.isStalled(job.Id) && tooLong(job.Id) {
			sets.GiveUp(job)
			stuck = true
		}
	}
	s.inHand.heldUpSince = still
	return stuck
}

// publish ends a set whose jobs have all ended. The archive says what each came to, so the catalog need not.
func (s *Sets) publish(ctx context.Context, set *wire.BackupSet) (err error) {
	members, ended := s.inHand.members, set.CloneVT()
	err = inParallel(ctx, members, func(ctx context.Context, _ int, member *wire.BackupSetMember) error {
		member.Outcome = wire.BackupSetMember_MISSED
		switch backup, err := s.m.find(ctx, backupOf(member), nil); {
		case err == errNotFound:
		case err != nil:
			return err
		case backup.Status == wire.Backup_AVAILABLE:
			member.Outcome = wire.BackupSetMember_SAVED
		}
		return nil
	})
	if err != nil {
		return err
	}
	ended.Status = wire.BackupSet_AVAILABLE
	err = s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		line, own := c.Shipping.Line()
		if !own { // a copy's catalog has the original's, until it has shipped
			line = 0
		}
		c.BackupSets.Sign(ended, line, s.scheduler.controls)
		for _, member := range members {
			switch {
			case member.Outcome == wire.BackupSetMember_SAVED:
			case c.BackupSets.Gone(member):
				member.Outcome = wire.BackupSetMember_GONE
			default:
				ended.Status, ended.Missed = wire.BackupSet_INCOMPLETE, ended.Missed+1
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if before, err := s.endedBefore(ctx, set); err != nil { // again, since another cluster may have deleted it meanwhile
		return err
	} else if before {
		return s.save(ctx, set, nil)
	}
	byName := slices.SortedFunc(slices.Values(members), func(a, b *wire.BackupSetMember) int { return cmp.Compare(a.Table, b.Table) })
	if ended.List, err = s.m.store.PutMembers(ctx, set.Id, byName); err != nil {
		return err
	}
	if err := s.m.store.PutSet(ctx, ended); err != nil {
		return err
	}
	slog.Info("a backup set has been made", "set", set.Id, "tables", ended.Tables, "missed", ended.Missed)
	return s.save(ctx, set, nil)
}

// inParallel calls read for each element, a few at once, until one fails.
func inParallel[T any](ctx context.Context, all []T, read func(context.Context, int, T) error) error {
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for i := 0; i < len(all) && reading.Err() == nil; i++ {
		reads.Go(func() error { return read(reading, i, all[i]) })
	}
	return cmp.Or(reads.Wait(), ctx.Err())
}
