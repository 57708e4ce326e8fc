package shard

import (
	"bytes"
	"maps"
	"slices"

	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/node/store/cached"
	"heatsink/internal/rpc/wire"
)

// maxWritesPerJob is about as many small writes as a short job gets through.
const maxWritesPerJob = 16

// writeQueues takes a leader's writes from admission to the log.
//
// Each item has a queue, and one job at a time evaluates the writes at its head. So a write that is costly,
// or waits for the disk, holds up its own item and no other. The next job needn't wait for the log:
// it starts from the item as the last logged write leaves it.
type writeQueues struct {
	l         *leadership
	byPlace   map[string]*itemQueue // only those with something under way
	evaluated []*writeJob           // to be proposed in the group's next turn
}

// An itemQueue is the writes under way to one item.
type itemQueue struct {
	w     *writeQueues
	place []byte

	waiting   []*call
	taken     []*call              // by the latest job, until it has been logged or discarded
	busy      bool                 // with an evaluation that has yet to be logged
	claimed   bool                 // by a sweep, which has yet to delete the item
	overtaken bool                 // a sweep has claimed the item since the latest evaluation began
	unapplied []*wire.WriteCommand // in log order, including those that nobody waits for any more
}

func (w *writeQueues) queue(place []byte) *itemQueue {
	q := w.byPlace[string(place)]
	if q == nil {
		if w.byPlace == nil {
			w.byPlace = map[string]*itemQueue{}
		}
		q = &itemQueue{w: w, place: place}
		w.byPlace[string(place)] = q
	}
	return q
}

// sorted returns the queues in an order that a simulation can replay.
func (w *writeQueues) sorted() []*itemQueue {
	return slices.SortedFunc(maps.Values(w.byPlace), func(a, b *itemQueue) int { return bytes.Compare(a.place, b.place) })
}

func (w *writeQueues) add(c *call) {
	q := w.queue(partition.Place(c.req.Table, c.req.Hash, c.req.Key))
	c.watch.enter(w.l.s.now, phaseExecute)
	q.waiting = append(q.waiting, c)
	q.advance()
	if c.patience != 0 { // a hot key's writes are spared the rest of a slow job, and of those that are ahead of them
		q.turnAway(func(c *call) bool { return c.expired(w.l.s.now) })
	}
}

// turnAway refuses the waiting calls that are to leave.
func (q *itemQueue) turnAway(leaves func(*call) bool) {
	var leaving []*call
	q.waiting = slices.DeleteFunc(q.waiting, func(c *call) bool {
		if !leaves(c) {
			return false
		}
		leaving = append(leaving, c)
		return true
	})
	if len(leaving) > 0 {
		q.advance()
		q.w.l.s.turnAway(leaving...)
	}
}

// advance follows any change to a queue. It has the next writes evaluated if they can be, and drops a queue that is idle.
func (q *itemQueue) advance() {
	switch s := q.w.l.s; {
	case q.busy || q.claimed:
	case len(q.waiting) > 0 && !q.repeats(q.waiting[0], nil):
		q.busy, s.runnable = true, append(s.runnable, q)
	case len(q.waiting) == 0 && len(q.unapplied) == 0:
		delete(q.w.byPlace, string(q.place))
	}
}

func (q *itemQueue) release() {
	q.busy, q.taken = false, nil
	q.advance()
}

// repeats reports whether the call has the ID of a write that is ahead of it. It must then wait for that one's record.
func (q *itemQueue) repeats(c *call, ahead []*call) bool {
	id := c.req.RequestId
	return len(id) > 0 && (slices.ContainsFunc(q.unapplied, func(w *wire.WriteCommand) bool { return bytes.Equal(w.RequestId, id) }) ||
		slices.ContainsFunc(ahead, func(c *call) bool { return bytes.Equal(c.req.RequestId, id) }))
}

// awaitsRecord reports whether a write with the call's ID is queued for its item, or logged and not yet applied.
func (w *writeQueues) awaitsRecord(c *call) bool {
	q := w.byPlace[string(partition.Place(c.req.Table, c.req.Hash, c.req.Key))]
	return q != nil && (q.repeats(c, q.waiting) || q.repeats(c, q.taken))
}

// inLog returns the names of the writes that have been logged and not yet applied, including those that nobody waits for any more.
func (w *writeQueues) inLog() (names [][16]byte) {
	for _, q := range w.byPlace {
		for _, cmd := range q.unapplied {
			if !cmd.Bar {
				names = append(names, wire.WriteName(cmd.Key, cmd.RequestId))
			}
		}
	}
	return names
}

// mayLog reports whether the call is still this leader's to log.
func (w *writeQueues) mayLog(c *call) bool {
	l := w.l
	return l.g.lead == l && !l.stranded && l.open() && l.g.held.Contains(c.req.Hash) && !c.expired(l.s.now)
}

// evaluate makes a job of the first writes.
func (q *itemQueue) evaluate() {
	l := q.w.l
	j := &writeJob{queue: q}
	q.overtaken = false
	for !q.claimed && len(q.waiting) > 0 && len(j.calls) < maxWritesPerJob && !q.repeats(q.waiting[0], j.calls) {
		c := q.waiting[0]
		if q.waiting[0], q.waiting = nil, q.waiting[1:]; q.w.mayLog(c) {
			j.calls, j.paid = append(j.calls, c), append(j.paid, c.ticket.Units)
		} else {
			l.s.route(c)
		}
	}
	if len(j.calls) == 0 {
		q.release()
		return
	}
	st := l.g.replica.State()
	q.taken = j.calls
	j.Job, j.holding, j.basis = jobFor(j.calls[0], j), holdingOf(l.g), partition.BasisOf(st, l.s.host.wallClock(st.Desc))
	j.basis.LatestWallMs = l.s.host.latestWallClock(st.Desc)
	j.basis.DisksFull = !l.g.replica.AsLeader().HasRoom(wire.Fullness_FULL)
	j.basis.Backlog = l.g.table.feeder.Backlog()
	j.item.Key = q.place
	if j.item.Value, j.item.Known = q.logged(st.Fence); !j.item.Known {
		l.s.host.disk.Begin(&j.item)
	}
	l.s.jobs = append(l.s.jobs, &j.Job)
}

// logged returns the item's row as the unapplied writes leave it, if they change it. Those of an earlier fence won't.
func (q *itemQueue) logged(fence uint64) (row []byte, changed bool) {
	for _, w := range slices.Backward(q.unapplied) {
		if w.Change != nil && w.Fence == fence {
			return w.Change.Row, true
		}
	}
	return nil, false
}

// A writeJob evaluates writes to one item, each on the result of the last.
type writeJob struct {
	Job
	queue *itemQueue
	holding

	basis partition.Basis
	item  cached.Lookup
	calls []*call
	paid  []uint32

	evaluations []partition.Evaluation // of the first so many calls
}

// run goes on for as long as the job stays short. Only the first write may make it long.
func (j *writeJob) run(disk store.Reader, effort int) bool {
	row, left := j.item.From(disk), shortEffort
	for i, c := range j.calls {
		e := j.basis.Evaluate(disk, c.req, row, j.paid[i], effort)
		if e.Effort > effort {
			return i > 0
		}
		if change := e.Command.GetChange(); change != nil {
			row = change.Row
		}
		j.evaluations = append(j.evaluations, e)
		if left -= e.Effort; left <= 0 {
			break
		}
		effort = left
	}
	return true
}

func (j *writeJob) finish() {
	q, n := j.queue, len(j.evaluations)
	l := q.w.l
	l.s.host.disk.End(&j.item)
	if j.holds() {
		j.calls, q.waiting = j.calls[:n], slices.Insert(q.waiting, 0, j.calls[n:]...)
		q.w.evaluated = append(q.w.evaluated, j)
		l.s.runQueue.add(l.g)
	} else {
		j.discard()
	}
}

// holds reports whether the job's results may be used. A change of fence after this is caught when they apply.
func (j *writeJob) holds() bool {
	l := j.queue.w.l
	return l.g.lead == l && !l.stranded && l.open() && j.lasts() && j.basis.Fence == l.g.replica.State().Fence
}

// discard sends the job's calls back to the start.
func (j *writeJob) discard() {
	j.queue.release()
	j.queue.w.l.reroute(j.calls)
}

// redo puts the job's calls back at the head of their queue, and reports true, if a sweep may have deleted
// the item that it started from, or if one of them has had its reply meanwhile.
func (j *writeJob) redo() bool {
	q := j.queue
	if !q.overtaken && !slices.ContainsFunc(j.calls, func(c *call) bool { return c.told }) {
		return false
	}
	q.waiting = slices.Insert(q.waiting, 0, j.calls...)
	q.release()
	return true
}

// propose logs together all that has been evaluated since the group's last turn.
func (w *writeQueues) propose() {
	l, jobs := w.l, slices.DeleteFunc(w.evaluated, (*writeJob).redo)
	w.evaluated = nil
	var commands []*wire.Command
	for _, j := range jobs {
		for _, e := range j.evaluations {
			if e.Command != nil {
				commands = append(commands, &wire.Command{Proposal: l.s.nextProposal(), Kind: &wire.Command_Write{Write: e.Command}})
			}
		}
	}
	proposed := len(commands) == 0 || l.g.replica.AsLeader().Propose(l.s.now, commands...)
	for _, j := range jobs {
		if proposed {
			commands = j.logged(commands)
		} else {
			j.discard()
		}
	}
}

// logged takes the job's commands from the front of those that have been proposed, and returns the rest.
func (j *writeJob) logged(commands []*wire.Command) []*wire.Command {
	q, l := j.queue, j.queue.w.l
	for i, e := range j.evaluations {
		c := j.calls[i]
		if e.NoRoom {
			l.s.refuseForRoom(l.g, c)
			continue
		}
		if e.Command == nil {
			l.s.written(c, true, result{l.g.name.Partition, e.Outcome})
			continue
		}
		c.enterLog()
		l.impatience.begin(c)
		c.watch.enterWrite(l.s)
		q.unapplied = append(q.unapplied, e.Command)
		l.sweep.wrote(e.Command)
		l.proposed, commands = append(l.proposed, proposal{id: commands[0].Proposal, call: c, outcome: e.Outcome}), commands[1:]
	}
	q.release()
	return commands
}

// applied takes one of this leader's writes, whether or not it had an effect.
func (w *writeQueues) applied(cmd *wire.WriteCommand) {
	q := w.byPlace[string(partition.Place(w.l.g.name.Table, cmd.Hash, cmd.Key))]
	q.unapplied[0], q.unapplied = nil, q.unapplied[1:]
	q.advance()
}

// takeWaiting removes the calls that are neither in the log nor with a job that is running.
func (w *writeQueues) takeWaiting() (calls []*call) {
	for _, j := range w.evaluated {
		calls, j.queue.busy, j.queue.taken = append(calls, j.calls...), false, nil
	}
	w.evaluated = nil
	for _, q := range w.sorted() {
		calls, q.waiting = append(calls, q.waiting...), nil
		q.advance()
	}
	return calls
}
