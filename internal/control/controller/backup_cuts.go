package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// cutNumbers issues the numbers of cuts. None is issued twice, even by an old copy of the catalog.
type cutNumbers struct {
	last     uint64
	founding uint64
	out      *outbox
}

func (n *cutNumbers) next() uint64 {
	n.raise(max(n.last, n.founding<<versionShift) + 1)
	return n.last
}

func (n *cutNumbers) raise(to uint64) {
	if n.last < to && to < maxVersion {
		n.last = to
		n.out.put(lastCutKey, &wire.Cut{Number: to})
	}
}

func (n *cutNumbers) load(value []byte) error {
	last := new(wire.Cut)
	err := last.UnmarshalVT(value)
	n.last = last.Number
	return err
}

// BackupCuts gives each backup the cut at which its table is copied, and has partitions release the cuts that no backup needs.
// It goes by what they report, so nothing stays behind however a backup has ended. See journal/backup-cuts.md.
type BackupCuts struct {
	keepers map[*partition]bool // those that keep a cut, and whether each is being told to release one
	stalled []uint64            // jobs

	numbers *cutNumbers
	backups *Backups
	sets    *BackupSets
	tables  *tableSet
	out     *outbox
}

// Take returns the cut of a job that is writing, which is nil until the cluster's level allows one. A table has one cut of its own
// at a time, so the job may first have to wait for another, which is then returned. All that have waited share the next cut.
func (b *BackupCuts) Take(now time.Duration, job *wire.BackupJob) (cut *wire.Cut, ahead *wire.BackupJob, _ error) {
	if !b.backups.current(job) || b.backups.jobs[job.Id].Failed() {
		return nil, nil, errJobOver
	}
	if cut := b.backups.jobs[job.Id].Cut; cut != nil {
		return cut, nil, nil
	}
	var waiting []*wire.BackupJob
	for _, other := range b.backups.jobs {
		switch {
		case other.Stage != wire.BackupJob_WRITING || other.Failed() || other.Backup.Table.Id != job.Backup.Table.Id:
		case other.Cut == nil:
			waiting = append(waiting, other)
		case other.Cut.Scope == wire.Cut_TABLE:
			return nil, other, nil
		}
	}
	cut = &wire.Cut{Scope: wire.Cut_TABLE, Number: b.numbers.next()}
	for _, other := range waiting {
		b.backups.startAt(other.Id, cut)
	}
	return cut, nil, nil
}

// Lose takes word that a partition can no longer be copied at the job's cut. The job starts over, unless other tables have been copied at that cut.
func (b *BackupCuts) Lose(job *wire.BackupJob, cut *wire.Cut) {
	if cut.Scope == wire.Cut_SET {
		b.sets.GiveUp(job)
	} else if b.backups.current(job) {
		b.backups.startAt(job.Id, nil)
	}
}

// SetStalled names the jobs that have got nowhere for so long that their cuts are no longer worth the room that they take.
func (b *BackupCuts) SetStalled(jobs []uint64) { b.stalled = jobs }

// hear takes the current status of a partition. A number that this catalog hasn't issued is recorded before its cut is released,
// so a control process that has been deposed can't release its successor's.
func (b *BackupCuts) hear(t *table, status *wire.PartitionStatus) {
	for _, cut := range status.Cuts {
		p, _ := t.partitions.Get(status.Route.Desc.First)
		p.cuts = p.cuts.With(cut)
		b.numbers.raise(cut.Number)
		if _, known := b.keepers[p]; !known && cut.IsKept() {
			b.keepers[p] = false
		}
	}
}

func (b *BackupCuts) review() {
	type use struct{ table, cut uint64 }
	used := map[use]bool{}
	for _, job := range b.backups.jobs {
		if job.Cut != nil && !slices.Contains(b.stalled, job.Id) {
			used[use{job.Backup.Table.Id, job.Cut.Number}] = true
		}
	}
	byHash := func(a, b *partition) int { return cmp.Compare(a.span.First, b.span.First) } // so that a simulation can be replayed
	for _, p := range slices.SortedFunc(maps.Keys(b.keepers), byHash) {
		holder, _ := p.table.partitions.Get(p.span.First)
		if !b.tables.holds(p.table) || holder != p || !slices.ContainsFunc(p.cuts, (*wire.Cut).IsKept) {
			delete(b.keepers, p)
			continue
		}
		for _, cut := range p.cuts {
			if meta := p.table.Table; cut.IsKept() && !used[use{meta.Id, cut.Number}] && !b.sets.willCopy(meta.Name, cut) {
				b.release(p, cut)
			}
		}
	}
}

// release makes one try. The answer has the partition's status, which tells the next review whether another is needed.
func (b *BackupCuts) release(p *partition, cut *wire.Cut) {
	if b.keepers[p] || p.leader() == "" {
		return
	}
	b.keepers[p] = true
	op := &wire.AdminOp{Table: p.table.Table.Id, Hash: p.span.First, Kind: &wire.AdminOp_ReleaseCut{ReleaseCut: cut}}
	b.out.send(p.leader(), op, func(time.Duration, *wire.AdminResult) { b.keepers[p] = false })
}
