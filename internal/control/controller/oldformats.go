package controller

import "heatsink/internal/rpc/latecopy"

// adoptRestore sets the bars of a restore that release 0.2 began, which set none, unless it has finished and they would have run out.
// The backup had ended by the time the table was created. Loading starts over, since it is loads that tell partitions which UUIDv7s to refuse.
func (b *Backups) adoptRestore(t *table) {
	meta := t.Table
	recent := b.earlier.date() <= meta.CreatedMs+latecopy.Life.Milliseconds()
	if meta.Restore.GetBackup().GetTable() != meta.Name || meta.Restore.BarsSet || !meta.Restoring() && !recent {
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
