package controller

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// SetsKey stands for an access key in the jobs of a set. So a set gets one key's share of the places, and of each node's turns.
const SetsKey = "backup sets"

// BackupSets holds the backup set that is being made or deleted. There is one at a time. Its list of tables is in the
// archive, and the catalog has only a place in that list, which moves in the same commit as starts the members' jobs.
type BackupSets struct {
	record *wire.BackupSetRecord // replaced, never altered

	cuts       *cutNumbers
	backups    *Backups
	tables     *tableSet
	strayNames func() []string // of the tables that nodes hold, and the catalog has missed
	levels     *Levels
	out        *outbox
}

func (b *BackupSets) update(change func(*wire.BackupSetRecord)) {
	b.record = b.record.CloneVT()
	change(b.record)
	b.out.put(backupSetsKey, b.record)
}

// Current returns a copy of the set that is being worked on, or nil.
func (b *BackupSets) Current() *wire.BackupSet { return b.record.Current.CloneVT() }

// IsCurrent reports whether the set is still being worked on, to the same end.
func (b *BackupSets) IsCurrent(set *wire.BackupSet) bool {
	return b.record.Current.GetId() == set.Id && b.record.Current.Status == set.Status
}

// Jobs returns those that sets have started.
func (b *BackupSets) Jobs() (jobs []*wire.BackupJob) {
	for _, job := range b.backups.jobs {
		if job.By == SetsKey {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// Begin starts to make or to delete a set, as its status says.
func (b *BackupSets) Begin(now time.Duration, set *wire.BackupSet) error {
	if other := b.record.Current; other != nil {
		return status.Errorf(codes.FailedPrecondition, "backup set %s is %s, and control works on one at a time", other.Id, other.Status)
	}
	b.begin(set.CloneVT())
	return nil
}

// begin gives a new set the one cut at which all its tables are copied.
func (b *BackupSets) begin(set *wire.BackupSet) {
	b.forgetFailed(set.Id) // another cluster may have finished the one that is now being deleted
	b.update(func(r *wire.BackupSetRecord) {
		r.Current, r.Cut, r.LastStarted = set, 0, ""
		if set.Status == wire.BackupSet_CREATING {
			r.Cut = b.cuts.next()
		}
		r.Scattered = b.levels.allows(level.ScatteredSets)
	})
}

// willCopy reports whether a set is being made at the cut, and has yet to come to the table.
func (b *BackupSets) willCopy(table string, cut *wire.Cut) bool {
	r := b.record
	return r.Current != nil && r.Current.Status == wire.BackupSet_CREATING && r.Cut == cut.Number && (r.LastStarted == "" || b.compare(table, r.LastStarted) > 0)
}

// compare gives the order in which the current set comes to tables. Those with like names were as a rule
// made together, and so are on the same nodes: in the order of their names, a set would leave the others idle.
func (b *BackupSets) compare(table, other string) int {
	if !b.record.Scattered {
		return strings.Compare(table, other)
	}
	return cmp.Or(cmp.Compare(xxhash.Sum64String(table), xxhash.Sum64String(other)), strings.Compare(table, other))
}

// Save records how far the current set has got. Nil ends the work on it.
func (b *BackupSets) Save(set *wire.BackupSet) {
	if !set.EqualVT(b.record.Current) {
		b.update(func(r *wire.BackupSetRecord) { r.Current = set.CloneVT() })
	}
}

// Delete starts to delete a set, or gives up the one that is being made.
func (b *BackupSets) Delete(now time.Duration, set *wire.BackupSet) error {
	if set.Status == wire.BackupSet_FAILED {
		b.forgetFailed(set.Id)
		return nil
	}
	date, _, _ := strings.Cut(set.Id, "-") // which its members' IDs share
	for _, job := range b.backups.jobs {
		if strings.HasPrefix(job.Backup.Id, date) && b.backups.isBeingRestored(job.Backup.Id) {
			return status.Errorf(codes.FailedPrecondition, "table %s is being restored from this set", job.Backup.Table.Name)
		}
	}
	current := b.Current()
	switch {
	case current.GetId() != set.Id:
		set = set.CloneVT()
		set.Status, set.Started, set.Done, set.Problem = wire.BackupSet_DELETING, 0, 0, ""
		return b.Begin(now, set)
	case current.Status == wire.BackupSet_CREATING:
		for _, job := range b.Jobs() {
			b.GiveUp(job)
		}
		current.Status, current.Tables, current.Started = wire.BackupSet_DELETING, current.Started, 0
		b.Save(current)
	}
	return nil
}

// StopDeleting ends the work on the current set if that is its deletion, and leaves the rest of it in the archive.
func (b *BackupSets) StopDeleting(set *wire.BackupSet) {
	if set.Status == wire.BackupSet_DELETING && b.IsCurrent(set) {
		for _, job := range b.Jobs() {
			b.backups.end(job)
		}
		b.Save(nil)
	}
}

// GiveUp deletes a member's backup, if it is still being written.
func (b *BackupSets) GiveUp(job *wire.BackupJob) {
	if job.Stage == wire.BackupJob_WRITING && b.backups.current(job) {
		b.backups.save(&wire.BackupJob{Id: job.Id, Stage: wire.BackupJob_DELETING, Backup: job.Backup, By: job.By})
	}
}

// Tables lists those that a new set is to hold: all that have ever taken requests, and aren't being deleted.
// A record that may be out of date can't rule its table out. Nor can the lack of one, for a table that the nodes hold.
func (b *BackupSets) Tables() (members []*wire.BackupSetMember) {
	for _, name := range b.tables.names {
		if t := b.tables.byName[name]; !t.Table.Hidden() && (t.takesRequests() || !t.current()) {
			members = append(members, &wire.BackupSetMember{Table: name, TableId: t.Table.Id})
		}
	}
	for _, name := range b.strayNames() {
		if b.tables.byName[name] == nil {
			members = append(members, &wire.BackupSetMember{Table: name})
		}
	}
	slices.SortFunc(members, func(one, other *wire.BackupSetMember) int { return b.compare(one.Table, other.Table) })
	return members
}

// Gone reports whether a member's table has been deleted since it was listed. One that has taken its name is another table, which lacks its writes.
func (b *BackupSets) Gone(member *wire.BackupSetMember) bool {
	t, err := b.tables.named(member.Table)
	return status.Code(err) == codes.NotFound || err == nil && (t.Table.Status == wire.Table_DELETING || member.TableId != 0 && member.TableId != t.Table.Id)
}

// WasDeleted reports whether the catalog remembers the deletion of a member's table.
func (b *BackupSets) WasDeleted(member *wire.BackupSetMember) bool {
	return b.tables.deleted(member.TableId)
}

// Start gives a member of the set a job with that ID. It is RESOURCE_EXHAUSTED while the set has its share of jobs.
func (b *BackupSets) Start(job uint64, set *wire.BackupSet, member *wire.BackupSetMember) (err error) {
	backup := &wire.Backup{Id: member.Backup, Name: set.Name, CreatedMs: set.CreatedMs, Table: &wire.Table{Name: member.Table}}
	switch {
	case set.Status == wire.BackupSet_DELETING:
		err = b.backups.Delete(job, SetsKey, backup)
	case !b.Gone(member):
		_, err = b.backups.Create(job, SetsKey, member.Table, backup)
		if err == nil && b.record.Cut != 0 {
			b.backups.startAt(job, &wire.Cut{Scope: wire.Cut_SET, Number: b.record.Cut})
			b.update(func(r *wire.BackupSetRecord) { r.LastStarted = member.Table })
		}
	}
	return err
}

// Sign puts into a set which cluster has made it.
func (b *BackupSets) Sign(set *wire.BackupSet, line uint64, controls []string) {
	if !b.levels.allows(level.SetMakers) {
		return
	}
	if set.Line = line; len(controls) > 0 {
		set.Control = controls[0]
	}
}

// Schedule returns how the schedule stands, or nil if there has never been one.
func (b *BackupSets) Schedule() *wire.BackupSchedule { return b.record.Schedule }

// EnsureSchedule returns the schedule, and starts one at that date if there is none. It returns nil until the catalog has caught up
// and has a level. A set that began sooner would be forgotten by the catch-up, or would record no end and be kept for good.
func (b *BackupSets) EnsureSchedule(now time.Duration, id uint64, dateMs int64) *wire.BackupSchedule {
	if !b.levels.caughtUp() || b.levels.Require(now, level.Oldest) != nil {
		return nil
	}
	if b.record.Schedule == nil {
		b.update(func(r *wire.BackupSetRecord) { r.Schedule = &wire.BackupSchedule{Id: id, GoodMs: dateMs} })
	}
	return b.record.Schedule
}

// MoveSchedule notes which control processes run the schedule. It reports whether none of them did before,
// so that the catalog may be a copy of one that is still in use.
func (b *BackupSets) MoveSchedule(controls []string) (elsewhere bool) {
	before := b.record.Schedule.GetControls()
	if b.record.Schedule == nil || slices.Equal(before, controls) {
		return false
	}
	b.update(func(r *wire.BackupSetRecord) { r.Schedule.Controls = controls })
	return len(before) > 0 && !slices.ContainsFunc(controls, func(address string) bool { return slices.Contains(before, address) })
}

// DisownSets gives the schedule a new ID, so that it deletes none of the sets that were made under its old one.
func (b *BackupSets) DisownSets(id uint64) {
	b.update(func(r *wire.BackupSetRecord) { r.Schedule.Id = id })
}

// BeginScheduled starts the schedule's next set, unless another is being worked on.
func (b *BackupSets) BeginScheduled(now time.Duration, set *wire.BackupSet) {
	if b.levels.Require(now, level.KeptSets) != nil {
		set.KeepMs = 0
	}
	if b.record.Current == nil {
		b.begin(set)
		b.update(func(r *wire.BackupSetRecord) { r.Schedule.BegunMs = set.CreatedMs })
	}
}

// NoteGood takes the schedule's newest complete set.
func (b *BackupSets) NoteGood(set *wire.BackupSet) {
	if set.CreatedMs != b.record.Schedule.GoodMs {
		b.update(func(r *wire.BackupSetRecord) { r.Schedule.GoodMs = set.CreatedMs })
	}
}
