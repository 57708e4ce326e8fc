package controller

import (
	"slices"

	"heatsink/internal/rpc/wire"
)

// maxOwedTombstones is far more than the jobs that can be under way as a store fills. Deleting anything older makes room.
const maxOwedTombstones = 1000

// OweTombstone records that a backup or set is gone from a store that had no room to say so. It reports whether it could.
func (b *BackupSets) OweTombstone(id string) bool {
	if len(b.record.OwedTombstones) >= maxOwedTombstones {
		return false
	}
	b.update(func(r *wire.BackupSetRecord) { r.OwedTombstones = append(r.OwedTombstones, id) })
	return true
}

// OwedTombstones returns their IDs.
func (b *BackupSets) OwedTombstones() []string { return b.record.OwedTombstones }

// TombstoneWritten ends a debt.
func (b *BackupSets) TombstoneWritten(id string) {
	b.update(func(r *wire.BackupSetRecord) {
		r.OwedTombstones = slices.DeleteFunc(r.OwedTombstones, func(owed string) bool { return owed == id })
	})
}
