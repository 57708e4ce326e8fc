package shard

import (
	"errors"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

var (
	errNotLeading = errors.New("it doesn't lead that partition")
	errLocked     = errors.New("a transaction is unfinished in that partition")
	errNoRoom     = errors.New("the partition's disks are full")
	errLastTenth  = errors.New("the partition's disks are 90% full, and the rest is kept for other tables' writes: free some room, add nodes, or delete this table")
)

// SnapshotItems freezes the table's items from the first hash on, as far as one partition reaches.
// They are no older than the cut, or without one than the call: it logs the cut or an empty command, behind every write
// that has been acknowledged, waits for the locks that are there by then, and looks once all that is on the disk.
// It calls done once, now or from a later call.
func (s *Shard) SnapshotItems(now time.Duration, table uint64, hashes keyspace.Range, cut *wire.Cut, done func(*partition.Snapshot, error)) {
	s.now = now
	g := s.tables.holder(table, hashes.First)
	cmd := new(wire.Command)
	if cut != nil {
		cmd = cutCommand(cut.At(wire.Cut_MADE))
	}
	logCommand(g, cmd, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		applied, clockUs := g.held, g.replica.State().TimestampUs // after a split, the other pieces have logs of their own
		look := func() {
			if g.held == nil || !applied.Contains(hashes.First) || !g.held.Contains(hashes.First) {
				done(nil, errNotApplied)
				return
			}
			hashes.Last = min(hashes.Last, applied.Last, g.held.Last)
			done(partition.TakeSnapshot(s.cfg.Engine, g.replica.State(), hashes, cut, clockUs))
		}
		unlocked := func(gone bool) {
			if gone {
				s.host.afterSync(look)
			} else {
				done(nil, errLocked)
			}
		}
		if !g.lead.locks.await(nil, hashes, s.now+staleCommitment, unlocked) {
			unlocked(true)
		}
	})
}

// LoadItems logs items for a table that is being restored. It calls done once, now or from a later call.
func (s *Shard) LoadItems(now time.Duration, table uint64, load *wire.LoadCommand, done func(error)) {
	s.now = now
	g := s.tables.holder(table, load.First)
	if g.leads() && !g.replica.AsLeader().HasRoom(wire.Fullness_FULL) {
		done(errNoRoom)
		return
	}
	if g.leads() && g.replica.AsLeader().Serving() && g.replica.AsLeader().Disks().Crowded() {
		askAboutDisks(g)
		done(errLastTenth)
		return
	}
	logCommand(g, &wire.Command{Kind: &wire.Command_Load{Load: load}}, func(err error) {
		if err == nil {
			g.lead.maintainAt(s.now + maintenanceDelay) // it may have grown enough to split
		}
		done(err)
	})
}

func logCommand(g *group, cmd *wire.Command, done func(error)) {
	applied := func(took bool) {
		if took {
			done(nil)
		} else {
			done(errNotApplied)
		}
	}
	if !g.leads() || !g.lead.command(cmd, applied) {
		done(errNotLeading)
	}
}
