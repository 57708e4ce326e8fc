package controller

import "heatsink/internal/rpc/wire"

// A set has each key's items as of some moment since it began, and a table's settings as of its turn. If time to live
// changed meanwhile, a restore could apply it to dates that never counted, and delete those items. So it is left off.

// noteChange comes before a table gets this description.
func (b *BackupSets) noteChange(t *table, next *wire.Table) {
	if b.record.Current == nil || next.TtlAttribute == t.Table.TtlAttribute {
		return
	}
	b.backups.log.Warn("a table's time to live was changed during a backup set, and may be off if it is restored from that", "table", t.Table.Name)
	t.ExpiryChangedAtCut = b.record.Cut
	for _, job := range b.Jobs() { // without a cut, only a change during its turn matters
		if job.Stage == wire.BackupJob_WRITING && job.Backup.Table.Id == t.Table.Id {
			job = job.CloneVT()
			job.Backup.Table.TtlAttribute, b.backups.jobs[job.Id] = "", job
			b.backups.out.put(backupJobKey(job.Id), job)
		}
	}
}

// withSafeExpiry returns the backup that a job has written, as it is to be published.
func (b *Backups) withSafeExpiry(job *wire.BackupJob, written *wire.Backup) *wire.Backup {
	t := b.tables.byID[job.Backup.Table.Id]
	changed := job.Backup.Table.TtlAttribute == "" || t != nil && job.Cut != nil && t.ExpiryChangedAtCut == job.Cut.Number
	if changed && written.Table.GetTtlAttribute() != "" {
		written = written.CloneVT()
		written.Table.TtlAttribute = ""
	}
	return written
}
