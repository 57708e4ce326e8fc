package controller

// adoptRestore sets the bars of an unfinished restore that release 0.2 began, which set none.
// The backup had ended by the time the table was created. Loading starts over, since it is loads that tell partitions which UUIDv7s to refuse.
func (b *Backups) adoptRestore(t *table) {
	if meta := t.Table; !meta.Restoring() || meta.Restore.BarsSet || meta.Restore.Backup.GetTable() != meta.Name {
		return
	}
	t.Table = t.Table.CloneVT()
	t.Table.Restore.BarsSet, t.Table.Restore.UnrecordedMs = true, min(t.Table.CreatedMs, b.earlier.date())
	b.tables.save(t)
	forgotten := b.barRestoredWrites(0, t.Table, false)
	if job := b.jobs[t.Table.Id].CloneVT(); job != nil {
		job.KeepsName, job.ForgottenUuidMs = true, forgotten
		b.save(job)
	}
}
