package controller

import (
	"cmp"
	"time"

	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

// Below level 5, release 0.4 may run beside this one. It doesn't know that a table without has_all_ids refuses
// writes at first (latecopy.ReadOnlyUntil), so it is told the same in the fields that it does read.

// barIn04 has its routers refuse those writes.
func barIn04(writes *wire.EarlierWrites, meta *wire.Table) *wire.EarlierWrites {
	if until := latecopy.ReadOnlyUntil(meta); until != 0 {
		writes = cmp.Or(writes, new(wire.EarlierWrites))
		writes.RetriesUntilMs, writes.CopiesUntilMs = until, until
	}
	return writes
}

// describeTo04 says that the table may hold any write up to its creation without that write's ID.
func describeTo04(restore *wire.Restore, createdMs int64) {
	restore.BarsSet, restore.UnrecordedMs = true, createdMs
}

// handOverTo04 is for its control process, which may be elected next, and takes the dates from the catalog.
func (b *Backups) handOverTo04(now time.Duration, meta *wire.Table, job *wire.BackupJob) {
	job.KeepsName = true
	if writes := barIn04(b.earlier.byName[meta.Name].CloneVT(), meta); writes != nil {
		writes.StampMs = b.earlier.uptime.stamp(now)
		b.earlier.byName[meta.Name] = writes
		b.out.put(earlierWritesPrefix+meta.Name, writes)
	}
}
