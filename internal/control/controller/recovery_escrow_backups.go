package controller

import (
	"maps"
	"slices"

	"heatsink/internal/rpc/wire"
)

// gatherBackups adds the work on backups that is under way, without its progress.
func (c escrowContents) gatherBackups(d *wire.CallsDeposit) {
	for _, id := range slices.Sorted(maps.Keys(c.backups.jobs)) {
		if job := c.backups.jobs[id]; job.Stage != wire.BackupJob_RESTORING {
			d.Jobs = append(d.Jobs, encodeAlike(job))
		}
	}
	d.Set = c.sets.record.CloneVT()
	d.Set.Schedule = nil
}

// takeBackups takes over the work that the catalog has missed. Deletions go on, and what was being made has failed.
func (c escrowContents) takeBackups(d *wire.CallsDeposit) {
	for _, encoded := range d.Jobs {
		if job := new(wire.BackupJob); job.UnmarshalVT(encoded) == nil && !job.EqualVT(c.backups.jobs[job.Id]) {
			c.sets.cuts.raise(job.Cut.GetNumber())
			c.backups.save(job)
		}
	}
	c.sets.cuts.raise(d.Set.GetCut())
	c.sets.update(func(r *wire.BackupSetRecord) {
		r.Current, r.Cut, r.LastStarted = d.Set.GetCurrent(), d.Set.GetCut(), d.Set.GetLastStarted()
		r.Failed, r.Scattered = d.Set.GetFailed(), d.Set.GetScattered()
	})
	c.sets.failUnfinished()
}
