package shard

import (
	"bytes"
	"maps"
	"slices"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// writeQueues takes a leader's writes from admission to the log.
//
// Each item has a queue, and one job at a time evaluates the writes at its head. So a write that is costly,
// or waits for the disk, holds up its own item and no other. The next job needn't wait for the log:
// it starts from the item as the last logged write leaves it.
type writeQueues struct {
	l         *leadership
	byPlace   map[string]*itemQueue // only those with something under way
	evaluated []*writeJob           // to be proposed in the group's next turn
	crowds    crowds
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
	unapplied []*wire.WriteCommand // in log order, and each as it would be logged alone. Nobody may wait for them any more
	locking   int                  // how many of those lock or unlock the item

	teams     []*team // that wait for it, oldest first. They and the other writes take turns
	afterTeam bool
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
	if c.team != nil {
		c.team.arrive(w, c)
		return
	}
	q := w.queue(partition.Place(c.req.Table, c.req.Hash, c.req.Key))
	c.watch.enter(w.l.s.now, phaseExecute)
	if c.combines {
		w.crowds.of(c.req.Hash).excuse(w.l.s.now, c)
	}
	if c.passedOver = false; c.req.Step.Releases() { // the others would only find the lock
		q.waiting = slices.Insert(q.waiting, 0, c)
	} else {
		q.waiting = append(q.waiting, c)
	}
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
	if q.busy || q.claimed {
		return
	}
	switch l, next := q.w.l, q.next(); {
	case len(q.teams) > 0 && (next < 0 || !q.afterTeam):
		q.teams[0].consider()
	case next >= 0 && q.waiting[next].combines:
		k := q.w.crowds.of(q.waiting[next].req.Hash)
		q.busy, k.queues = true, append(k.queues, q)
		l.s.runQueue.add(l.g)
	case next >= 0:
		q.busy, l.s.runnable = true, append(l.s.runnable, q)
	case len(q.waiting) == 0 && len(q.unapplied) == 0:
		delete(q.w.byPlace, string(q.place))
	}
}

func (q *itemQueue) release() {
	q.busy, q.taken = false, nil
	q.reconsider()
}

// reconsider is advance for when writes have left taken or unapplied, so that their retries may have no more reason to wait.
func (q *itemQueue) reconsider() {
	for _, c := range q.waiting {
		c.passedOver = false
	}
	q.advance()
}

// repeats reports whether the call has the ID of a write that is ahead of it. It must then wait for that one's record.
func (q *itemQueue) repeats(c *call, ahead []*call) bool {
	id := c.req.RequestId
	return len(id) > 0 && (slices.ContainsFunc(q.unapplied, func(w *wire.WriteCommand) bool { return bytes.Equal(w.RequestId, id) }) ||
		slices.ContainsFunc(ahead, func(c *call) bool { return bytes.Equal(c.req.RequestId, id) }))
}

// next returns the place of the waiting call that is to be evaluated next, or -1.
// A crowd passes over its retries, or each of them would hold it up for a round trip.
func (q *itemQueue) next() int {
	for i, c := range q.waiting {
		if c.passedOver { // a search for each retry, for each write that is taken, would hold up the shard for up to a second
			continue
		}
		if !q.repeats(c, q.taken) {
			return i
		} else if !c.combines {
			break
		}
		c.passedOver = true
	}
	return -1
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
	return l.g.lead == l && !l.stranded && l.open() && l.g.held.Contains(c.req.Hash) && !c.expired(l.s.now) && !l.bans.judge(c).stopped
}

// evaluate makes a job of the first writes.
func (q *itemQueue) evaluate() {
	j := newWriteJob(q.w.l, false)
	j.take(q)
	j.handOut()
}

// take removes up to so many waiting writes for a job, which is a crowd's or not.
func (q *itemQueue) take(most int, combined bool) []*call {
	q.overtaken, q.afterTeam = false, false
	for !q.claimed && len(q.taken) < most {
		next := q.next()
		if next < 0 || q.waiting[next].combines != combined {
			break
		}
		c := q.waiting[next]
		copy(q.waiting[1:], q.waiting[:next])
		if q.waiting[0], q.waiting = nil, q.waiting[1:]; q.w.mayLog(c) {
			q.taken = append(q.taken, c)
		} else {
			q.w.l.s.route(c)
		}
		if c.req.Step.Releases() { // only its evaluation tells which ID it records, and so whose retries must wait
			break
		}
	}
	return q.taken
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

// saved returns the scopes of the cuts for which those writes keep the item's old row.
func (q *itemQueue) saved(fence uint64) (scopes uint32) {
	for _, w := range q.unapplied {
		if w.Fence == fence {
			scopes |= w.Undo.GetRowScopes()
		}
	}
	return scopes
}

// applied takes one of this leader's entries, whether or not it had an effect.
func (w *writeQueues) applied(cmd *wire.WriteCommand, took bool) {
	for it := range cmd.Items {
		q, writes := w.byPlace[string(partition.Place(w.l.g.name.Table, it.Hash, it.Key))], max(1, it.Combined)
		var commitments []*wire.Commitment // with the hosts that a combined entry leaves out
		for _, alone := range q.unapplied[:writes] {
			commitments = append(commitments, alone.Commitments...)
		}
		clear(q.unapplied[:writes])
		if q.unapplied = q.unapplied[writes:]; it.Lock != nil || it.Unlock {
			q.locking--
		}
		if w.l.locks.applied(it, took); took {
			for _, c := range commitments {
				c.CommitUs = partition.CommitTime(it)
				w.l.settler.keep(it.Hash, c)
			}
		}
		q.reconsider()
	}
}

// takeWaiting removes the calls that are neither in the log nor with a job that is running.
func (w *writeQueues) takeWaiting() (calls []*call) {
	for _, j := range w.evaluated {
		for _, it := range j.items {
			calls, it.queue.busy, it.queue.taken = append(calls, it.calls...), false, nil
		}
	}
	for _, k := range w.crowds {
		for _, q := range k.queues {
			q.busy = false
		}
		k.queues = nil
	}
	w.evaluated, w.crowds = nil, nil
	var teams []*team
	for _, q := range w.sorted() {
		teams, q.teams = append(teams, q.teams...), nil
	}
	for _, t := range teams {
		calls, t.ready, t.queues = append(calls, t.ready...), nil, nil
	}
	for _, q := range w.sorted() {
		calls, q.waiting = append(calls, q.waiting...), nil
		q.advance()
	}
	return calls
}
