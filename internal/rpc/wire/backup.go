package wire

// FullName returns what the backup is found by.
func (b *Backup) FullName() *BackupName {
	return &BackupName{Table: b.GetTable().GetName(), Id: b.GetId()}
}

// Restoring reports whether the table is still being filled from a backup.
func (t *Table) Restoring() bool { return t.GetRestore() != nil && t.Restore.Stage != Restore_DONE }

// Failed reports whether the job is that of a backup which will never be published.
func (j *BackupJob) Failed() bool { return j.Makes() && j.Backup.Problem != "" }

// Makes reports whether the job is that of a backup which has yet to be published.
func (j *BackupJob) Makes() bool {
	return j != nil && (j.Stage == BackupJob_WRITING || j.Stage == BackupJob_PUBLISHING)
}

// BackupWasDeleted is the problem of a restore that can never end.
const BackupWasDeleted = "its backup has been deleted, so the restore can never end. Delete the table, and restore it from another backup"

// StillListing is in the answer to a call that waits for a listing of the whole store, which goes on without it.
const StillListing = "control is still listing its backups"

// StoreTrouble begins control's refusal of a call for which the store of backups has failed it.
const StoreTrouble = "the store of backups: "

// ClockDisputed begins control's refusal of a time that may stand for either of two moments. That try has changed nothing.
const ClockDisputed = "most nodes' clocks have been "

// Uncounted stands for the items of a segment that has been narrowed to some of its hashes.
const Uncounted = -1
