package controller

import (
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// Only the founding of the catalog that began a backup or a set writes under its ID. A later one can't tell whether control has
// restarted, or has been copied from a cluster that is still at that work: a copy has the same identity, and the same view of the
// store. So it reports the work as failed, and leaves the files alone, also when that is deleted. See journal/backup-writers.md.

const (
	// interrupted begins the problem of such work. Catalogs hold these words, so they must not change.
	interrupted  = "it had not ended when control went on from a catalog that might be a copy"
	adviceToRedo = ", as after a power cut. Make another, and delete this one"
	// maxFailedSets bounds the record, which the escrow holds. The finished backups of a set that is forgotten can still be deleted one by one.
	maxFailedSets = 32
)

// failUnfinished is for a catalog all of whose work was begun by earlier foundings.
func (b *BackupSets) failUnfinished() {
	for _, id := range slices.Sorted(maps.Keys(b.backups.jobs)) {
		switch job := b.backups.jobs[id]; {
		case !job.Makes() || job.Failed():
		case job.By == SetsKey: // the set's failure speaks for it
			b.backups.end(job)
			b.out.jobsChanged = true
		default:
			b.backups.Fail(job, interrupted+adviceToRedo)
		}
	}
	if set := b.record.Current; set != nil && set.Status == wire.BackupSet_CREATING {
		b.update(func(r *wire.BackupSetRecord) { r.Current.Problem, r.Cut = interrupted+adviceToRedo, 0 })
	}
}

// Fail ends the work on a backup, and frees its cut. The job stays, to say why, until the backup is deleted.
func (b *Backups) Fail(job *wire.BackupJob, why string) {
	if b.current(job) {
		job = b.jobs[job.Id].CloneVT()
		job.Backup.Problem, job.Cut = why, nil
		b.save(job)
	}
}

// ForgetInterrupted is how a backup that an earlier founding left unfinished is deleted. It reports whether the backup is such a one.
// The store must not have it: then it is like any other.
func (b *Backups) ForgetInterrupted(backup string) bool {
	job := b.find(backup, wire.BackupJob_WRITING, wire.BackupJob_PUBLISHING)
	if job == nil || !strings.HasPrefix(job.Backup.Problem, interrupted) {
		return false
	}
	b.end(job)
	b.out.jobsChanged = true
	return true
}

// FailedStatus returns the status of a backup that has failed. Routers of release 0.4 know only DAMAGED, which also can only be deleted.
func (b *Backups) FailedStatus(now time.Duration) wire.Backup_Status {
	if b.levels.Require(now, level.FailedBackups) != nil {
		return wire.Backup_DAMAGED
	}
	return wire.Backup_FAILED
}

// ShelveFailed must pass before any work on the current set. If that has failed, it makes way for the next.
// A founding can't do this itself, since it may have yet to learn the cluster's level.
func (b *BackupSets) ShelveFailed(now time.Duration) error {
	set := b.Current()
	if set.GetProblem() == "" {
		return nil
	}
	unlisted := b.levels.Require(now, level.FailedBackups)
	if status.Code(unlisted) == codes.Unavailable {
		return unlisted
	}
	b.backups.log.Warn("a backup set has failed, unless the store has it", "set", set.Id, "why", set.Problem)
	b.update(func(r *wire.BackupSetRecord) {
		r.Current = nil
		if unlisted == nil {
			set.Status = wire.BackupSet_FAILED
			r.Failed = append(r.Failed[max(0, len(r.Failed)+1-maxFailedSets):], set)
		}
		if set.Schedule != 0 && r.Schedule != nil { // or a power cut would cost a whole period's backup
			r.Schedule.BegunMs = 0
		}
	})
	return nil
}

// forgetFailed is how a set that has failed is deleted.
func (b *BackupSets) forgetFailed(id string) {
	b.update(func(r *wire.BackupSetRecord) {
		r.Failed = slices.DeleteFunc(r.Failed, func(failed *wire.BackupSet) bool { return failed.Id == id })
	})
}

// Failed returns copies of the sets that have failed here. Whatever the store knows of one counts for more: another cluster may have finished it.
func (b *BackupSets) Failed() []*wire.BackupSet { return b.record.CloneVT().Failed }
