package shard

import (
	"errors"
	"slices"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

var errNotDeletedHere = errors.New("no replica here has logged the table's deletion")

// listWrites tells control which writes a deleted partition remembers. Any replica will do, since none takes another.
func (s *server) listWrites(c adminCall, limit uint32) {
	g := c.tables.holder(c.op.Table, c.op.Hash)
	if g == nil || !g.replica.State().Settings.Deleted {
		c.conclude(errNotDeletedHere)
		return
	}
	if mayOweOutcomes(s, g) {
		c.conclude(errOwesOutcomes)
		return
	}
	j := &listingJob{call: c, holding: holdingOf(g), listing: partition.ListWrites(g.replica.State()), limit: int(limit)}
	j.Job = Job{Terms{Flow: queue.Flow{ID: c.op.Table}}, j}
	s.jobs = append(s.jobs, &j.Job)
}

var errOwesOutcomes = errors.New("transactions that were decided here may be unfinished in other tables")

// mayOweOutcomes holds a table's deletion up, since control waits for the listing. A lock that found its anchor gone would be taken for aborted.
// A deleted partition logs nothing more, so only its leader can tell which commitments are still needed.
func mayOweOutcomes(s *server, g *group) bool {
	if g.leads() && g.lead.admitting {
		return g.lead.settler.owes()
	}
	return slices.ContainsFunc(partition.Unfinished(s.host.Reader(), g.replica.State()), func(cmd *wire.WriteCommand) bool { return cmd.Lock == nil })
}

type listingJob struct {
	Job
	holding
	call    adminCall
	listing partition.Listing
	limit   int

	writes *wire.RecentWrites
}

func (j *listingJob) run(disk store.Reader, effort int) bool {
	j.writes = j.listing.Read(disk, j.limit, effort)
	return j.writes != nil
}

func (j *listingJob) finish() {
	c := j.call
	if j.writes == nil || c.tables.holder(c.op.Table, c.op.Hash) != j.g || !j.lasts() {
		c.conclude(errNotDeletedHere)
		return
	}
	salvaged := j.g.replica.State().Transactions.GetSalvagedIn() != 0
	c.done(&wire.AdminResult{Status: wire.AdminResult_OK, Partitions: c.describe(), Writes: j.writes, OutcomesLost: salvaged})
}
