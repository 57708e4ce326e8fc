package shard

import (
	"cmp"
	"slices"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/background"
	"heatsink/internal/node/feed"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

const (
	// A partition of a global index holds maxDeliveries batches, and logs about maxEntriesBytes of them at a time.
	maxDeliveries   = 256
	maxEntriesBytes = 64 << 10
)

// entries takes the batches for a partition of a global index from their arrival to their receipt:
//
//	pay → evaluate → propose → applied
//
// One command at a time is being evaluated or logged, and all the batches that are paid for meanwhile share the next.
type entries struct {
	l      *leadership
	paying []*feed.Delivery
	paid   []*feed.Delivery
	job    *entriesJob
}

// takeBatch is the start for a batch, whether or not this node leads its partition.
func takeBatch(s *server, from string, index uint64, b *wire.FeedBatch) {
	if len(b.Parts) > 0 {
		g := s.tables.holder(index, b.Parts[0].Hash)
		if g.leads() && g.lead.open() && g.replica.State().Settings.IndexOf == b.Source && !g.replica.State().Settings.Deleted {
			g.lead.entries.add(from, b)
			return
		}
	}
	sendReceipt(s, from, b, &wire.FeedReceipt{Index: index})
}

// sendReceipt adds the routes that the batch's sender may lack.
func sendReceipt(s *server, to string, b *wire.FeedBatch, r *wire.FeedReceipt) {
	if t := s.tables.byID[r.Index]; t != nil {
		for _, g := range t.ranges.Overlapping(keyspace.Range{First: b.First, Last: b.Last}) {
			if st := g.replica.State(); !st.Settings.Deleted && (len(r.Parts) == 0 || st.Desc.Generation != b.Generation) {
				r.Routes = append(r.Routes, g.route())
			}
			if len(r.Parts) == 0 && !g.leads() { // the sender is looking for the leader, which may have gone silent
				s.host.peers.watchClosely(s.now, g)
			}
		}
	}
	if r.Id, r.Via = b.Id, b.Via; r.Id != 0 || len(r.Routes) > 0 {
		s.host.sendVia(r.Via, to, &wire.PeerMessage{Table: b.Source, Kind: &wire.PeerMessage_FeedReceipt{FeedReceipt: r}})
	}
}

func (e *entries) add(from string, b *wire.FeedBatch) {
	s, g := e.l.s, e.l.g
	s.host.peers.noteRequest(s.now, g)
	d := feed.NewDelivery(s.now, s.host.localWallClock(), from, b, g.replica.State(), g.table.admission, func() { s.runQueue.add(g) })
	switch {
	case e.isStale(d):
		e.turnAway(d)
	case len(e.paying)+len(e.paid) >= maxDeliveries || !e.hasRoomFor(b):
		d.Refuse(wire.Refusal_BUSY)
		e.turnAway(d)
	default:
		e.paying = append(e.paying, d)
		s.runQueue.add(g)
	}
}

func (e *entries) isStale(d *feed.Delivery) bool {
	return d.Batch.Epoch < e.l.g.replica.State().FedEpoch
}

// hasRoomFor lets a batch that only removes entries use the disks' reserves.
func (e *entries) hasRoomFor(b *wire.FeedBatch) bool {
	adds := func(p *wire.FeedPart) bool {
		return slices.ContainsFunc(p.Changes, func(c *wire.FeedChange) bool { return len(c.Row) > 0 })
	}
	r := e.l.g.replica.AsLeader()
	return r.HasRoom(wire.Fullness_FULL) || r.HasRoom(wire.Fullness_SPENT) && !slices.ContainsFunc(b.Parts, adds)
}

// turnAway answers batches of which nothing has been logged, or ever will be.
func (e *entries) turnAway(deliveries ...*feed.Delivery) {
	for _, d := range deliveries {
		e.answer(d, &wire.FeedReceipt{Parts: d.Answers(nil)})
	}
}

func (e *entries) answer(d *feed.Delivery, r *wire.FeedReceipt) {
	r.Index, r.Epoch, r.Preparation = e.l.g.name.Table, e.l.g.replica.State().GetFedEpoch(), d.News()
	sendReceipt(e.l.s, d.From, d.Batch, r)
}

// review follows each turn of the group.
func (e *entries) review() {
	e.paying = slices.DeleteFunc(e.paying, func(d *feed.Delivery) bool {
		finished := d.Pay(e.l.s.now)
		if finished {
			e.paid = append(e.paid, d)
			if g := e.l.g; g.table.recorder != nil {
				d.Record(e.l.s.now, g.table.recorder, g.replica.State().Desc)
			}
		}
		return finished
	})
	if e.job == nil && len(e.paid) > 0 {
		e.evaluate()
	}
}

// evaluate makes a job of the first batches. They take effect in the order of their epochs.
func (e *entries) evaluate() {
	l := e.l
	j := &entriesJob{e: e, holding: holdingOf(l.g), desc: l.g.applied()}
	slices.SortStableFunc(e.paid, func(a, b *feed.Delivery) int { return cmp.Compare(a.Batch.Epoch, b.Batch.Epoch) })
	for bytes := 0; len(e.paid) > 0 && bytes < maxEntriesBytes; e.paid = slices.Delete(e.paid, 0, 1) {
		d := e.paid[0]
		if parts := d.Paid(j.desc.Range()); len(parts) > 0 && !e.isStale(d) {
			j.deliveries, j.parts, j.epoch, bytes = append(j.deliveries, d), append(j.parts, parts...), d.Batch.Epoch, bytes+d.Batch.SizeVT()
		} else {
			e.turnAway(d)
		}
	}
	if len(j.deliveries) > 0 {
		j.Job = Job{Terms{Flow: queue.Flow{ID: l.g.name.Table}}, j}
		e.job, l.s.jobs = j, append(l.s.jobs, &j.Job)
	}
}

// logged returns the command that is in the log and has yet to be applied, or nil.
func (e *entries) logged() *wire.EntriesCommand {
	if e.job == nil || !e.job.logged {
		return nil
	}
	return e.job.command
}

func (e *entries) applied(took bool) {
	s, j := e.l.s, e.job
	if e.job = nil; !took {
		e.turnAway(j.deliveries...)
		return
	}
	var work int
	for _, p := range j.parts {
		work += partition.BackfillWork(p.Changes)
	}
	var restNs int64
	if work > 0 {
		restNs = int64(s.host.cfg.Background.Spend(s.now, background.Jobs, work))
	}
	for _, d := range j.deliveries {
		e.answer(d, &wire.FeedReceipt{Parts: d.Answers(new(j.desc.Range())), RestNs: restNs})
	}
	e.l.maintainAt(s.now + maintenanceDelay)
}

// abandon answers the batches that no job has. Those in the log get no receipt unless this leader sees them applied.
func (e *entries) abandon() {
	e.turnAway(slices.Concat(e.paying, e.paid)...)
	e.paying, e.paid = nil, nil
}

// An entriesJob finds the entries that some batches replace.
type entriesJob struct {
	Job
	e *entries
	holding

	desc       *wire.Descriptor
	deliveries []*feed.Delivery
	parts      []*wire.FeedPart
	epoch      uint64

	command *wire.EntriesCommand
	logged  bool
}

func (j *entriesJob) run(disk store.Reader, effort int) bool {
	j.command = partition.EvaluateEntries(disk, j.desc, j.parts, effort)
	return j.command != nil
}

func (j *entriesJob) finish() {
	l := j.e.l
	j.command.Epoch = j.epoch
	if j.logged = l.g.lead == l && !l.stranded && j.lasts() && l.command(&wire.Command{Kind: &wire.Command_Entries{Entries: j.command}}, nil); j.logged {
		l.sweep.wroteEntries(j.command)
		return
	}
	j.e.job = nil
	j.e.turnAway(j.deliveries...)
	l.s.runQueue.add(l.g)
}
