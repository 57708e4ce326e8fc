package shard

import (
	"heatsink/internal/fairness/budget"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/node/store/cached"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// read needs no second look at leadership: whatever has been applied here since the
// call was cleared to read is committed, and no older than what it was owed.
func (s *server) read(c *call) {
	g := s.tables.holder(c.req.Table, c.req.Hash)
	if g == nil {
		s.route(c)
		return
	}
	if c.req.Kind == wire.Request_HISTORY {
		readHistory(s, g, c)
		return
	}
	if c.req.OnlyPays() {
		s.answer(c, result{g.name.Partition, partition.Outcome{Units: c.ticket.Units}})
		return
	}
	var place []byte
	if c.req.Kind == wire.Request_GET {
		place = partition.Place(c.req.Table, c.req.Hash, c.req.Key)
	}
	if c.req.Step.Is(wire.Step_STAMP) {
		s.reply(c, &wire.Reply{Status: wire.Reply_DONE, Stamp: g.lead.stamps.of(g.lead, c.req, place)}, 0)
	} else if g.replica.State().Transactions == nil || !g.lead.locks.delays(c, place) {
		s.readUnlocked(g, c, place)
	}
}

// readUnlocked goes on once the locks that a read found have gone. Place is nil for a page.
func (s *server) readUnlocked(g *group, c *call, place []byte) {
	if place != nil {
		if c.req.Step.Is(wire.Step_READ) {
			c.stamp = g.lead.stamps.of(g.lead, c.req, place)
		}
		if row, kept := s.host.disk.Kept(place); kept {
			s.wasRead(c, result{g.name.Partition, partition.Get(row)})
			return
		}
	}
	j := &readJob{s: s, call: c, holding: holdingOf(g), desc: g.replica.State().Desc}
	if j.item.Key = place; place != nil {
		s.host.disk.Begin(&j.item)
	} else if j.limits = c.admitter.PageLimits(s.now, &c.ticket); c.wasCut {
		j.limits = j.limits.Uncut(c.ticket.Units)
	}
	if j.walk = partition.WalkOf(c.req.Table, c.req); j.walk != nil {
		s.host.disk.BeginWalk(j.walk)
	}
	c.watch.enter(s.now, phaseExecute)
	c.wait(s.now, 0)
	j.Job = jobFor(c, j)
	s.jobs = append(s.jobs, &j.Job)
}

func (s *server) wasRead(c *call, r result) {
	if r.outcome.Disputed {
		refuseDisputed(s, c)
		return
	}
	if c.req.Step.Is(wire.Step_READ) {
		r.outcome.Units *= wire.TransactionPrice
	}
	if c.req.Step != nil && c.req.PageStep == wire.PageStep_LATER_READ { // its transaction has paid the budget for so many
		r.outcome.Unpaid = r.outcome.Units <= c.req.Units
	}
	covered := c.ticket.Read(r.outcome.Units, r.outcome.Unpaid)
	// A further read would be of another moment, and could meet an index's entry again or miss it. So this one is made again
	// in one piece, but only once it has been admitted at its price, or a flood could have whole pages read for nothing.
	again := r.outcome.Cut && s.host.Level().Allows(level.WholeReads)
	if c.wasCut = c.wasCut || again; !again {
		if covered {
			s.answer(c, r)
			return
		}
		c.result = new(r)
	}
	reprice(s, c, r.outcome.Units)
}

// A readJob reads a page, or an item that isn't cached.
type readJob struct {
	Job
	s    *server
	call *call
	holding

	desc   *wire.Descriptor
	item   cached.Lookup
	walk   *cached.Walk // of a Query
	limits budget.PageLimits

	outcome partition.Outcome
	done    bool
}

func (j *readJob) run(disk store.Reader, effort int) bool {
	if req := j.call.req; req.Kind == wire.Request_GET {
		j.outcome, j.done = partition.Get(j.item.From(disk)), true
	} else {
		j.outcome, j.done = partition.ReadRange(j.s.host.cfg.Engine, j.desc, req, j.walk, j.limits, effort)
	}
	return j.done
}

func (j *readJob) finish() {
	if j.walk != nil && !j.s.host.disk.EndWalk(j.walk) && j.done {
		j.done, j.s.jobs = false, append(j.s.jobs, &j.Job)
		return
	}
	if j.s.host.disk.End(&j.item); j.done && j.lasts() {
		j.s.wasRead(j.call, result{j.desc.Id, j.outcome})
	} else {
		j.s.route(j.call)
	}
}
