package wire

// FullName returns what the backup is found by.
func (b *Backup) FullName() *BackupName {
	return &BackupName{Table: b.GetTable().GetName(), Id: b.GetId()}
}

// Restoring reports whether the table is still being filled from a backup.
func (t *Table) Restoring() bool { return t.GetRestore() != nil && t.Restore.Stage != Restore_DONE }

// UnrecordedOrigin returns the backup that the table was restored from, if that has another name, which the cluster's level didn't let it record.
func (t *Table) UnrecordedOrigin() *BackupName {
	if first := t.Restore.GetBackup(); first.GetTable() != t.Name && len(t.Restore.GetFormerNames()) == 0 {
		return first
	}
	return nil
}
