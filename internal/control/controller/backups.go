package controller

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// The access keys share places for jobs. Most tables are on a few nodes, so one key's half must be some for each node, or many would idle.
// Nodes keep to one pace for all jobs, so more would end no sooner.
const leastBackupPlaces, backupPlacesForNode = 100, 4

// Backups holds the jobs on backups that are under way, and keeps them and their tables out of each other's way.
// A finished backup is known only to the archive, which is how it outlives the catalog.
type Backups struct {
	jobs     map[uint64]*wire.BackupJob        // replaced, never altered
	progress map[uint64][]*wire.BackupManifest // by job: the records of what its present stage has copied
	archive  *wire.ArchiveRecord

	tables    *tableSet
	nodes     *nodeSet
	lifecycle *lifecycle
	streams   *streams
	earlier   *earlierWrites
	levels    *Levels
	log       *slog.Logger
	out       *outbox
}

func backupJobKey(id uint64) string { return backupJobPrefix + keyspace.Format(id) }

// save begins a stage of a job.
func (b *Backups) save(job *wire.BackupJob) {
	b.ForgetProgress(job.Id)
	b.jobs[job.Id], b.out.jobsChanged = job, true
	b.out.put(backupJobKey(job.Id), job)
}

// startAt has a job write its backup from the beginning, at a cut. With nil it has yet to take one.
func (b *Backups) startAt(id uint64, cut *wire.Cut) {
	job := b.jobs[id].CloneVT()
	job.Cut = cut
	b.save(job)
}

var errJobOver = status.Error(codes.NotFound, "the job is over")

// current reports whether the job is still at that stage.
func (b *Backups) current(job *wire.BackupJob) bool {
	now := b.jobs[job.Id]
	return now != nil && now.Stage == job.Stage
}

func backupProgressKey(id uint64, done *wire.BackupManifest) string {
	return backupProgressPrefix + keyspace.Format(id) + "/" + keyspace.Format(done.Segments[0].First)
}

// Advance records segments that the job has written or loaded, so that a successor need not copy them again.
// Each call makes a record of its own, so it costs the same however far the job has got.
func (b *Backups) Advance(job *wire.BackupJob, segments []*wire.BackupSegment) {
	if len(segments) > 0 && b.current(job) {
		done := &wire.BackupManifest{Segments: segments}
		b.progress[job.Id] = append(b.progress[job.Id], done)
		b.out.put(backupProgressKey(job.Id, done), done)
	}
}

// Progress returns all that Advance has recorded, in hash order.
func (b *Backups) Progress(job *wire.BackupJob) (segments []*wire.BackupSegment) {
	for _, done := range b.progress[job.Id] {
		segments = append(segments, done.Segments...)
	}
	slices.SortFunc(segments, func(a, b *wire.BackupSegment) int { return cmp.Compare(a.First, b.First) })
	return segments
}

// ForgetProgress makes a job start over.
func (b *Backups) ForgetProgress(id uint64) {
	for _, done := range b.progress[id] {
		b.out.delete(backupProgressKey(id, done))
	}
	delete(b.progress, id)
}

func (b *Backups) loadProgress(name string, value []byte) error {
	job, _, _ := strings.Cut(name, "/")
	id, err := keyspace.Parse(job)
	done := new(wire.BackupManifest)
	if err := errors.Join(err, done.UnmarshalVT(value)); err != nil {
		return err
	}
	b.progress[id] = append(b.progress[id], done)
	return nil
}

// Jobs returns all the jobs.
func (b *Backups) Jobs() []*wire.BackupJob { return slices.Collect(maps.Values(b.jobs)) }

func (b *Backups) find(backup string, stages ...wire.BackupJob_Stage) *wire.BackupJob {
	for _, job := range b.jobs {
		if job.Backup.Id == backup && slices.Contains(stages, job.Stage) {
			return job
		}
	}
	return nil
}

// isBeingRestored leaves out a restore whose table has been deleted, though its job has yet to notice.
func (b *Backups) isBeingRestored(backup string) bool {
	for _, job := range b.jobs {
		if t := b.tables.byID[job.Id]; job.Backup.Id == backup && job.Stage == wire.BackupJob_RESTORING && t != nil && t.Table.Status != wire.Table_DELETING {
			return true
		}
	}
	return false
}

func (b *Backups) beingWritten(t *table) *wire.Backup {
	for _, job := range b.jobs {
		if job.Stage == wire.BackupJob_WRITING && !job.Failed() && job.Backup.Table.Id == t.Table.Id {
			return job.Backup
		}
	}
	return nil
}

// checkRoom lets an access key start a job while it has fewer than there are places free. So one key gets half of
// the places, and the next half of the rest. A key with no job may always start one, whatever the others have taken.
func (b *Backups) checkRoom(by string) error {
	held := 0
	for _, job := range b.jobs {
		if job.By == by {
			held++
		}
	}
	if held > 0 && held >= max(leastBackupPlaces, backupPlacesForNode*len(b.nodes.byAddress))-len(b.jobs) {
		return status.Errorf(codes.ResourceExhausted, "this access key has %d backups that are being made, deleted or restored, or have failed, which is its share"+wire.AdviceToWait+" for one of them, or delete one", held)
	}
	return nil
}

// Create starts a backup of the table, under an ID, name and time that the caller has filled in.
func (b *Backups) Create(call uint64, by, table string, backup *wire.Backup) (*wire.Backup, error) {
	if job := b.jobs[call]; job != nil {
		return job.Backup, nil
	}
	t, err := b.tables.named(table)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(t.checkCurrent(), b.checkRoom(by), b.lifecycle.escrow.checkRoom()); err != nil {
		return nil, err
	}
	if backup.Table = b.tables.describe(t); backup.Table.Status == wire.Table_CREATING || backup.Table.Status == wire.Table_DELETING {
		return nil, status.Errorf(codes.FailedPrecondition, "table %s is %s", table, backup.Table.Status)
	}
	backup.HasRequestIds = true
	backup.Table.GlobalIndexes = slices.DeleteFunc(backup.Table.GlobalIndexes, func(g *wire.GlobalIndex) bool { return g.Stage == wire.GlobalIndex_DROPPING })
	backup.Table = b.lifecycle.policy.unmarked(backup.Table)
	b.save(&wire.BackupJob{Id: call, Backup: backup, By: by})
	return backup, nil
}

// Seal settles, for good, which attempt at a backup is to be published. Control processes that were elected one after another may each
// finish one, but only the present one can commit. So a deposed one that publishes late writes the same summary, and keeps the same files.
func (b *Backups) Seal(id uint64, sealed *wire.Backup) {
	if job := b.jobs[id]; job != nil && job.Stage == wire.BackupJob_WRITING {
		b.save(&wire.BackupJob{Id: id, Stage: wire.BackupJob_PUBLISHING, Backup: b.withSafeExpiry(job, sealed), By: job.By})
	}
}

// Delete starts to delete a backup, or gives up one that is being made.
func (b *Backups) Delete(call uint64, by string, backup *wire.Backup) error {
	if b.isBeingRestored(backup.Id) {
		return status.Error(codes.FailedPrecondition, "a table is being restored from this backup: wait for it, or delete it")
	}
	id := call
	if job := b.find(backup.Id, wire.BackupJob_WRITING, wire.BackupJob_PUBLISHING, wire.BackupJob_DELETING); job != nil {
		id = job.Id // so that its work has stopped before this begins
		by = job.By // it keeps its place
	} else if err := b.checkRoom(by); err != nil {
		return err
	}
	b.save(&wire.BackupJob{Id: id, Stage: wire.BackupJob_DELETING, Backup: backup, DeletedBy: call, By: by})
	return nil
}

func (b *Backups) end(job *wire.BackupJob) {
	b.ForgetProgress(job.Id)
	delete(b.jobs, job.Id)
	b.out.delete(backupJobKey(job.Id))
}

// Finish ends a job whose work is done, unless it has been given other work since. A restored table then opens.
func (b *Backups) Finish(done *wire.BackupJob) {
	if !b.current(done) {
		return
	}
	b.end(done)
	if t := b.tables.byID[done.Id]; done.Stage == wire.BackupJob_RESTORING && t != nil && t.Table.Status != wire.Table_DELETING {
		meta := t.Table.CloneVT()
		if meta.Restore.AllSettings { // no sooner: nothing may expire from a table that isn't whole, and deleting it is how a restore is given up
			was := done.Backup.Table
			meta.TtlAttribute, meta.DeletionProtection = was.TtlAttribute, meta.DeletionProtection || was.DeletionProtection
			b.streams.restore(t, meta, was)
			if was.GetRecoveryDays() > 0 {
				meta.RecoveryDays, b.out.jobsChanged = cmp.Or(meta.RecoveryDays, was.RecoveryDays), true
			}
		}
		meta.Restore.Stage, meta.Restore.Source = wire.Restore_OPENING, nil
		b.lifecycle.revise(t, meta)
	}
}

// HasHadTable reports whether this cluster has a table with that ID, or remembers deleting one.
func (b *Backups) HasHadTable(id uint64) bool {
	return b.tables.byID[id] != nil || b.tables.deleted(id)
}

// DeletedNames returns those of the given names whose table this cluster is deleting, or remembers deleting.
func (b *Backups) DeletedNames(names ...string) map[string]bool {
	deleted := map[string]bool{}
	if len(names) == 0 {
		return deleted
	}
	for _, name := range names {
		t := b.tables.byName[name]
		deleted[name] = t != nil && t.Table.Status == wire.Table_DELETING
	}
	for _, t := range b.tables.buried {
		if _, asked := deleted[t.Name]; asked {
			deleted[t.Name] = true
		}
	}
	return deleted
}

// PublishedAt returns the URL of the archive in which a backup was last published, if any.
func (b *Backups) PublishedAt() string { return b.archive.GetUrl() }

// NotePublished takes the URL of an archive in which a backup has been published.
func (b *Backups) NotePublished(url string) {
	if url != b.PublishedAt() {
		b.archive = &wire.ArchiveRecord{Url: url}
		b.out.put(archiveKey, b.archive)
	}
}

// Leaders returns who is thought to lead each hash of the job's table. It is NOT_FOUND once the table is being deleted, or the job is over.
func (b *Backups) Leaders(job *wire.BackupJob, table uint64) (*keyspace.Map[string], error) {
	switch t := b.tables.byID[table]; {
	case !b.current(job):
		return nil, errJobOver
	case t == nil || t.Table.Status == wire.Table_DELETING:
		return nil, status.Error(codes.NotFound, "the table has been deleted")
	case t.Table.Status == wire.Table_CREATING:
		return nil, status.Error(codes.Unavailable, "the table's partitions are being created")
	case job.Stage == wire.BackupJob_RESTORING && !t.current():
		return nil, t.checkCurrent()
	default:
		leaders := new(keyspace.Map[string])
		for p := range t.all() {
			leaders.Set(p.span, p.leader())
		}
		return leaders, nil
	}
}
