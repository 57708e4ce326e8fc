package shard

import (
	"maps"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// A lock is orphaned if its outcome has been lost with its anchor's disks. To abort it might undo an acknowledged transaction,
// and to commit it might carry out a cancelled one. So it stays until an operator says which.

// orphanNews is how long a shard tells control of an orphaned lock. Its question is answered more often than that while it lasts.
const orphanNews = 3 * longestQuestionGap

// lastOrphan is the latest that a shard has heard of.
type lastOrphan struct {
	table uint64
	until time.Duration
}

func (z *settler) orphan(lock *heldLock) {
	s := z.l.g.s
	lock.orphaned, s.reports.orphan = true, lastOrphan{z.l.g.name.Table, s.now + orphanNews}
}

// SettleLocks begins to free the orphaned locks that an operator has decided, and returns all that the shard's leaders still have.
func (s *Shard) SettleLocks(now time.Duration, orders *wire.LockOrders) (orphans []*wire.OrphanedLock) {
	s.now = now
	for g := range s.tables.groups {
		if !g.leads() || !g.lead.admitting {
			continue
		}
		locks := g.lead.locks.current()
		for _, place := range slices.Sorted(maps.Keys(locks)) {
			lock := locks[place]
			if !lock.orphaned {
				continue
			}
			orphans = append(orphans, &wire.OrphanedLock{Attempt: lock.Attempt, Table: g.table.describe().Name, Key: slices.Clone(lock.key)})
			switch {
			case lock.releasing:
			case slices.Contains(orders.Commit, lock.Attempt):
				if commitUs, ok := g.lead.dater.dateLostCommit(lock.TimestampUs); ok {
					g.lead.settler.release(lock, &wire.Settlement{Kind: wire.Settlement_COMMITTED, CommitUs: commitUs})
				}
			case slices.Contains(orders.Abort, lock.Attempt):
				g.lead.settler.release(lock, &wire.Settlement{Kind: wire.Settlement_ABORTED})
			}
		}
	}
	return orphans
}
