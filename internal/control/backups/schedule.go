package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/backup/archive"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
)

const (
	// scheduledName is that of a schedule's sets and backups. A person may use it too, so it never decides what is deleted.
	scheduledName = "scheduled"
	// reviewEvery is how often expired sets are looked for, besides after each new one.
	reviewEvery = 10 * time.Minute
	// A restore changes its set's mark every markEvery, and the set is kept until that has stood for restoreGrace.
	// The grace also covers the time until someone resumes an interrupted restore of all tables.
	markEvery, restoreGrace = time.Minute, 24 * time.Hour
	// verifyFor bounds the reading of a set, during which no other work on sets is done. Of larger ones, two are kept.
	verifyFor = 30 * time.Second
)

// A Schedule holds control's flags for backups that it makes by itself. It bounds what losing the cluster costs. It is off by default
// because only the operator knows what the store may hold; turn it on wherever --backups is set. See journal/backup-sets.md.
type Schedule struct {
	Every time.Duration `placeholder:"DURATION" help:"Back up all tables this often, such as 24h (default: never)."`
	Keep  time.Duration `placeholder:"DURATION" help:"Delete those backups once they are this old, and later ones have taken their place. Lowering it shortens only the life of later ones (default: keep them)."`
}

// Check finds what is wrong with the flags, given --backups.
func (s Schedule) Check(store string) error {
	switch {
	case s == Schedule{}:
		return nil
	case s.Every < time.Second || s.Keep < 0:
		return errors.New("a schedule needs a --backup-every of at least 1s, and a --backup-keep that isn't negative")
	case store == "":
		return errors.New("--backup-every needs --backups")
	}
	return nil
}

// Overdue reports whether a whole period has passed since a set was due, and none has been completed. The state is nil if the schedule can't start.
func (s Schedule) Overdue(state *wire.BackupSchedule, dateMs int64) bool {
	return s.Every > 0 && apart(dateMs, state.GetGoodMs())/2 > s.Every
}

// apart has no sign, or a date that a fast clock recorded would stop the schedule until the true one had caught up.
func apart(aMs, bMs int64) time.Duration { return time.UnixMilli(aMs).Sub(time.UnixMilli(bMs)).Abs() }

// ownSets returns those that the schedule made, in the order that it did. One that has failed here may be another cluster's to finish.
func ownSets(all []*wire.BackupSet, schedule uint64) []*wire.BackupSet {
	own := slices.DeleteFunc(slices.Clone(all), func(set *wire.BackupSet) bool { return set.Schedule != schedule || set.Status == wire.BackupSet_FAILED })
	slices.SortStableFunc(own, func(a, b *wire.BackupSet) int { return cmp.Compare(a.Number, b.Number) })
	return own
}

// expired returns which of a schedule's own sets may go, and the newest complete one. The oldest come first, and last
// those whose deletion was stopped, which would otherwise stand in the way of the rest. Age alone is not enough,
// since clocks jump and backups fail: as many later sets must be complete as the schedule makes in the time that it keeps one.
func (s Schedule) expired(own []*wire.BackupSet, dateMs int64) (expired []*wire.BackupSet, newest *wire.BackupSet) {
	var covered time.Duration
	for _, set := range slices.Backward(own) {
		if s.Keep > 0 && covered >= s.Keep && s.hasOutlived(set, newest, dateMs) {
			expired = append(expired, set)
		} else if supersedes(set) {
			covered, newest = covered+s.Every, cmp.Or(newest, set)
		}
	}
	slices.Reverse(expired)
	begun := func(set *wire.BackupSet) bool { return set.Status == wire.BackupSet_DELETING }
	others := slices.DeleteFunc(slices.Clone(expired), begun)
	return append(others, slices.DeleteFunc(expired, func(set *wire.BackupSet) bool { return !begun(set) })...), newest
}

// hasOutlived holds a set for the longer of --backup-keep and the time that it records, by the date and by the count of sets since.
// Nothing tells an operator who has lowered the flag from a copy of the cluster with flags of its own, which must not delete the original's sets.
func (s Schedule) hasOutlived(set, newest *wire.BackupSet, dateMs int64) bool {
	keepMs := max(s.Keep.Milliseconds(), set.KeepMs)
	return set.KeepMs > 0 && dateMs-set.CreatedMs >= keepMs && int64(newest.Number-set.Number)*s.Every.Milliseconds() >= keepMs
}

// A scheduler decides which set is to be made or deleted next. One goroutine uses it.
type scheduler struct {
	Schedule
	m        *Manager
	list     func(context.Context) ([]*wire.BackupSet, error)
	date     func() int64
	controls []string // this cluster's

	// known has the IDs of the schedule's sets: those in the store when this term first looked, and those that it has begun.
	// An old catalog may not remember the former. Any other is the work of a twin: a cluster with a copy of this catalog.
	known map[string]bool

	reviewed bool // since a set was last begun
	reviewAt time.Time
	tooLarge string              // the ID of the set that verifyFor last proved too short for
	marks    map[string]seenMark // of expired sets, by ID
}

// A seenMark is timed by this process's monotonic clock, so no machine's date matters. An election only makes the wait longer.
type seenMark struct {
	mark  string
	since time.Time
}

// step is called while no set is being worked on. Making and deleting take turns, so that neither starves the other.
func (s *scheduler) step(ctx context.Context) error {
	if s.Every == 0 {
		return nil
	}
	var state *wire.BackupSchedule
	date := s.date()
	err := s.m.decide(ctx, func(c *controller.Controller, now time.Duration) error {
		state = c.BackupSets.EnsureSchedule(now, newScheduleID(), date)
		return nil
	})
	due := apart(date, state.GetBegunMs()) >= s.Every
	if err != nil || state == nil || !due && time.Now().Before(s.reviewAt) {
		return err
	}
	all, err := s.list(ctx)
	if err != nil {
		return err
	}
	own := ownSets(all, state.Id)
	if s.meetsTwin(own) {
		return s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
			s.disown(c, "another cluster makes sets in this one's name")
			return nil
		})
	}
	if !due || !s.reviewed {
		s.reviewed, s.reviewAt = true, time.Now().Add(reviewEvery)
		if err := s.review(ctx, own); err != nil && ctx.Err() == nil {
			slog.Warn("expired backups are being kept", "err", err)
		}
		return nil
	}
	set := &wire.BackupSet{Id: archive.NewID(date, rand.Uint64()), Name: scheduledName, CreatedMs: date, Schedule: state.Id, KeepMs: s.Keep.Milliseconds()}
	if len(own) > 0 { // the store knows, where an old copy of the catalog wouldn't
		set.Number = own[len(own)-1].Number + 1
	}
	s.reviewed, s.reviewAt, s.known[set.Id] = false, time.Time{}, true
	return s.m.decide(ctx, func(c *controller.Controller, now time.Duration) error {
		c.BackupSets.BeginScheduled(now, set)
		return nil
	})
}

// checkHome must come before any work on a set.
func (s *scheduler) checkHome(c *controller.Controller) {
	if c.BackupSets.MoveSchedule(s.controls) {
		s.disown(c, "every control process has a new address")
	}
}

// supersedes reports whether a set has every table that outlived it. Tables that come and go daily must not stop all expiry.
func supersedes(set *wire.BackupSet) bool { return restorable(set) && set.Missed == 0 }

func newScheduleID() uint64 { return rand.Uint64() | 1 }

func (s *scheduler) meetsTwin(own []*wire.BackupSet) bool {
	if s.known == nil {
		s.known = map[string]bool{}
		for _, set := range own {
			s.known[set.Id] = true
		}
	}
	return slices.ContainsFunc(own, func(set *wire.BackupSet) bool { return !s.known[set.Id] })
}

func (s *scheduler) disown(c *controller.Controller, why string) {
	c.BackupSets.DisownSets(newScheduleID())
	slog.Warn("this catalog may have been copied, so the backup sets made so far will not expire; delete them yourself once no cluster needs them", "why", why)
}

// review notes the newest complete set, and starts to delete the oldest that may go.
func (s *scheduler) review(ctx context.Context, own []*wire.BackupSet) error {
	expired, newest := s.expired(own, s.date())
	if newest == nil {
		return nil
	}
	err := s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		c.BackupSets.NoteGood(newest)
		return nil
	})
	if err != nil {
		return err
	}
	for _, set := range expired {
		if used, err := s.inUse(ctx, set); err != nil {
			return err
		} else if used {
			continue
		}
		lost, err := s.lostTable(ctx, set, newest)
		if err != nil {
			return err
		}
		if lost == "" {
			return s.retire(ctx, set, newest, own)
		}
		slog.Warn("an expired backup set is kept, since it has a table that is gone and is not known to have been deleted", "set", set.Id, "table", lost)
	}
	return nil
}

// lostTable names one that a set has and the newest lacks, unless the catalog knows that it was deleted. An old catalog may never have heard of it.
func (s *scheduler) lostTable(ctx context.Context, set, newest *wire.BackupSet) (lost string, _ error) {
	if !restorable(set) {
		return "", nil
	}
	members, err := s.m.store.Members(ctx, set)
	if errors.Is(err, archive.ErrDamaged) { // deleting it then leaves its tables' backups
		return "", nil
	} else if err != nil {
		return "", err
	}
	latest, err := s.m.store.Members(ctx, newest)
	if err != nil {
		return "", err
	}
	saved := map[uint64]bool{} // not by name, since another table may have taken that
	for _, member := range latest {
		saved[member.TableId] = member.Outcome == wire.BackupSetMember_SAVED
	}
	err = s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		for _, member := range members {
			if member.Outcome == wire.BackupSetMember_SAVED && !saved[member.TableId] && !c.BackupSets.WasDeleted(member) {
				lost = member.Table
			}
		}
		return nil
	})
	return lost, err
}

func (s *scheduler) retire(ctx context.Context, set, newest *wire.BackupSet, own []*wire.BackupSet) error {
	err := s.checkWhole(ctx, newest)
	spare := func(other *wire.BackupSet) bool {
		return other != set && other != newest && supersedes(other)
	}
	if err == nil && restorable(set) && !slices.ContainsFunc(own, spare) {
		err = s.verify(ctx, newest)
	}
	if err != nil {
		return fmt.Errorf("the newest set, %s: %w", newest.Id, err)
	}
	if used, err := s.inUse(ctx, set); used || err != nil { // again, since that check can take minutes
		return err
	}
	err = s.m.decide(ctx, func(c *controller.Controller, now time.Duration) error { return c.BackupSets.Delete(now, set) })
	if err == nil {
		s.reviewAt = time.Time{} // there may be more
		delete(s.marks, set.Id)
	}
	return err
}

// inUse reports whether some cluster may be restoring from the set.
func (s *scheduler) inUse(ctx context.Context, set *wire.BackupSet) (bool, error) {
	mark, err := s.m.store.RestoringMark(ctx, set.Id)
	if err != nil || mark == "" {
		return false, err
	}
	if s.marks[set.Id].mark != mark {
		s.marks[set.Id] = seenMark{mark, time.Now()}
	}
	return time.Since(s.marks[set.Id].since) < restoreGrace, nil
}

// checkWhole fails if one of a set's backups has been deleted or has lost a file, since an older one may then be its table's best.
func (s *scheduler) checkWhole(ctx context.Context, set *wire.BackupSet) error {
	jobs, err := s.m.unsettled(ctx)
	if err != nil {
		return err
	}
	members, err := s.m.store.Members(ctx, set)
	if err != nil {
		return err
	}
	return inParallel(ctx, members, func(ctx context.Context, _ int, member *wire.BackupSetMember) error {
		if member.Outcome != wire.BackupSetMember_SAVED {
			return nil
		}
		backup, err := s.m.find(ctx, backupOf(member), jobs[member.Backup])
		if err == nil {
			_, err = s.m.store.Manifest(ctx, backup)
		}
		if err != nil {
			return fmt.Errorf("table %s: %w", member.Table, err)
		}
		return nil
	})
}

// verify reads a set that is about to be the only complete one. It holds one file at a time.
func (s *scheduler) verify(ctx context.Context, set *wire.BackupSet) error {
	errTooLarge := fmt.Errorf("control can't read it in %v, so it is not left as the only one", verifyFor)
	if s.tooLarge == set.Id {
		return errTooLarge
	}
	members, err := s.m.store.Members(ctx, set)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, verifyFor)
	defer cancel()
	for _, member := range members {
		if member.Outcome != wire.BackupSetMember_SAVED {
			continue
		}
		backup, err := s.m.store.Summary(ctx, backupOf(member))
		if err == nil {
			err = s.m.store.Verify(ctx, backup)
		}
		if ctx.Err() != nil {
			s.tooLarge = set.Id
			return errTooLarge
		} else if err != nil {
			return fmt.Errorf("table %s: %w", member.Table, err)
		}
	}
	return nil
}
