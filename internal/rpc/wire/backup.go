package wire

// FullName returns what the backup is found by.
func (b *Backup) FullName() *BackupName {
	return &BackupName{Table: b.GetTable().GetName(), Id: b.GetId()}
}

// Restoring reports whether the table is still being filled from a backup.
func (t *Table) Restoring() bool { return t.GetRestore() != nil && t.Restore.Stage != Restore_DONE }
