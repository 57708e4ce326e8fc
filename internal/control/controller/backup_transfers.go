package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// BeginExport starts a job. Its result depends only on the store, so unlike a backup's it goes on after a founding of the catalog.
func (b *Backups) BeginExport(now time.Duration, call uint64, by string, export *wire.Backup) error {
	if err := cmp.Or(b.levels.Require(now, level.Needed(export)), b.checkRoom(by), b.lifecycle.escrow.checkRoom()); err != nil {
		return err
	}
	b.save(&wire.BackupJob{Id: call, Stage: wire.BackupJob_EXPORTING, Backup: export, By: by})
	return nil
}

// Workers returns every node's address in order, for work that any can do. The next that answers stands in for one that doesn't,
// so that the others keep their places. It returns none if no node answers, and fails once the job is over.
func (b *Backups) Workers(now time.Duration, job *wire.BackupJob) ([]string, error) {
	if t := b.tables.byID[job.Id]; !b.current(job) || job.Stage == wire.BackupJob_RESTORING && (t == nil || t.Table.Status == wire.Table_DELETING) {
		return nil, errJobOver
	}
	all := slices.Sorted(maps.Keys(b.nodes.byAddress))
	answers := func(address string) bool { return b.nodes.byAddress[address].answers(now) }
	first := slices.IndexFunc(all, answers)
	if first < 0 {
		return nil, nil
	}
	next := all[first]
	for i, address := range slices.Backward(all) {
		if answers(address) {
			next = address
		}
		all[i] = next
	}
	return all, nil
}

// GiveUpImport deletes the table of an import that has failed, whatever protection it has been given meanwhile. It has never served.
func (b *Backups) GiveUpImport(now time.Duration, job *wire.BackupJob) error {
	t := b.tables.byID[job.Id]
	if !b.current(job) || t == nil || t.Table.Status == wire.Table_DELETING {
		return nil
	}
	if err := t.checkCurrent(); err != nil {
		return err
	}
	b.lifecycle.beginDeleting(now, t)
	t.markOrdered()
	return nil
}
