package dispatch

import (
	"context"
	"sync"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
)

// lastTry is the least time that a try is begun with. With less, a write that
// could still be refused would most likely end as unknown.
const lastTry = 100 * time.Millisecond

// A Catalog returns control's copy of a table's routes, or ErrNoTable.
type Catalog func(ctx context.Context) ([]*wire.Route, error)

// A Table takes requests to the leaders of one table's partitions.
// While none arrives it has no goroutine, timer or connection.
type Table struct {
	*Dispatcher
	id      uint64
	catalog Catalog
	sharing sharing

	mu          sync.RWMutex
	routes      routes
	holds       map[keyspace.Range]*hold
	dropped     bool
	refreshing  bool
	nextRefresh time.Time
}

// NewTable starts from the given routes, which may be stale, and falls back
// on the catalog when they lead nowhere.
func (d *Dispatcher) NewTable(id uint64, known []*wire.Route, catalog Catalog) *Table {
	t := &Table{Dispatcher: d, id: id, catalog: catalog, routes: newRoutes(d.nodeAt), holds: map[keyspace.Range]*hold{}}
	t.learn(known)
	return t
}

// Drop takes the news that the table was deleted.
func (t *Table) Drop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dropped = true
	t.wakeHolds()
}

// Dropped reports whether the table is known to have been deleted.
func (t *Table) Dropped() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.dropped
}

// A call is one request on its way. For each try it is lent to a connection or a hold, which ends the loan
// by sending on done, once. But no goroutine waits for the first try: see [Table.Send].
type call struct {
	table    *Table // nil for a probe
	req      *wire.Request
	began    time.Time
	deadline time.Time
	weight   int64
	answer   func(*wire.Reply)

	done       chan *wire.Reply // from a hold, nil means "go now"
	to         target           // of the latest try
	unattended bool             // on loan to a connection, which must end the loan with Table.resume
	sent       bool             // on loan to a connection: the bytes may have left
}

func (c *call) hot() bool { return c.req.Heat > 0 }

// giveUp is when the call stops looking for a leader. A try that has found one may go on until the deadline.
func (c *call) giveUp() time.Time {
	if c.hot() {
		return c.began.Add(min(queue.HotPatience, c.deadline.Sub(c.began)-lastTry))
	}
	return c.deadline.Add(-lastTry)
}

// Shed returns a refusal if the key's leader has said that it would refuse this
// request anyway, and otherwise nil. Ask once, before any work is spent on the request.
func (t *Table) Shed(hash uint64, write bool) *wire.Reply {
	if !t.shedder.Shed(t.now(), t.id, hash, write) {
		return nil
	}
	t.metrics.shed.Inc()
	return hotKey
}

// Send returns at once, and calls answer once, by the deadline, with DONE, REFUSED, NO_TABLE or, for a
// write, UNKNOWN. The caller gives the request away, bytes and all, and must not change the reply.
// A write must have a request ID.
//
// As a rule the first try settles a request, which then needs no goroutine: answer runs on the one
// that reads the node's replies, and must not hold that up.
func (t *Table) Send(req *wire.Request, deadline time.Time, answer func(*wire.Reply)) {
	deadline = deadline.Add(-beat) // which is how late it may be noticed
	req.Table = t.id
	t.shedder.Stamp(t.now(), req)
	weight := weigh(req)
	if !t.capacity.enter(weight, req.Heat) {
		t.metrics.overCapacity.Inc()
		answer(busy)
	} else if !t.gather(reader{req, deadline, weight, answer}) {
		t.start(req, deadline, weight, answer)
	}
}

// start makes the first try of a request that has taken this much of the router's capacity.
func (t *Table) start(req *wire.Request, deadline time.Time, weight int64, answer func(*wire.Reply)) {
	c := t.calls.Get().(*call)
	*c = call{table: t, req: req, began: time.Now(), deadline: deadline, weight: weight, answer: answer, done: c.done}
	if c.unattended = deadline.Sub(c.began) > lastTry && t.aim(c) == nil; !c.unattended {
		go t.pursue(c, nil)
	} else if failure := c.to.leader.enqueue(c); failure != nil {
		t.resume(c, failure)
	}
}

// Do is Send for a caller that waits.
func (t *Table) Do(req *wire.Request, deadline time.Time) *wire.Reply {
	answer := make(chan *wire.Reply, 1)
	t.Send(req, deadline, func(reply *wire.Reply) { answer <- reply })
	return <-answer
}

// resume takes the end of a call's first try.
func (t *Table) resume(c *call, reply *wire.Reply) {
	c.unattended = false
	if t.tried(c, c.began, reply); astray(reply) {
		go t.pursue(c, reply)
	} else {
		t.finish(c, reply)
	}
}

func (t *Table) finish(c *call, reply *wire.Reply) {
	answer := c.answer
	t.hearOfSharing(c.req, reply)
	t.capacity.leave(c.weight)
	*c = call{done: c.done} // or the pool would keep the request
	t.calls.Put(c)
	answer(reply)
}

// pursue drives a call that its first try, if it had one, didn't settle.
func (t *Table) pursue(c *call, first *wire.Reply) { t.finish(c, t.settle(c, first)) }

// settle makes tries until one settles the call, or its time is up.
func (t *Table) settle(c *call, reply *wire.Reply) *wire.Reply {
	o := outcome{write: c.req.Kind == wire.Request_WRITE}
	for ; reply != nil || time.Now().Before(c.giveUp()); reply = nil {
		if reply == nil {
			reply = t.try(c)
		}
		answer, pause := o.after(reply)
		if answer != nil {
			return answer
		}
		t.metrics.retries.Inc()
		time.Sleep(min(pause, time.Until(c.giveUp())))
		c.req = c.req.CloneVT() // a connection may still be marshalling the last
		if o.doubt {
			c.req.Retry, c.req.Shed = true, 0 // those shed for it are demand only once
		}
	}
	return o.outOfTime()
}

func (t *Table) try(c *call) *wire.Reply {
	if reply, tried := t.tryLeader(c); tried {
		return reply
	}
	return t.tryAfterHold(c)
}

// tryLeader sends the call to its partition's leader, if one is known.
func (t *Table) tryLeader(c *call) (reply *wire.Reply, tried bool) {
	if failure := t.aim(c); failure != nil {
		return failure, failure == noTable
	}
	began := time.Now()
	reply = c.to.leader.exchange(c)
	t.tried(c, began, reply)
	return reply, true
}

// aim addresses a call's next try to its partition's leader, or says why it can't.
func (t *Table) aim(c *call) (failure *wire.Reply) {
	var dropped bool
	switch c.to, dropped = t.locate(c.req.Hash); {
	case dropped:
		return noTable
	case c.to.leader == nil:
		return unsent
	}
	c.req.Generation = c.to.route.Desc.Generation
	return nil
}

// tried learns from the end of a try.
func (t *Table) tried(c *call, began time.Time, reply *wire.Reply) {
	if timing := reply.Timing; timing != nil { // what the node doesn't account for is put down to the network
		timing.Network = int64(time.Since(began) - timing.Total())
	}
	t.heed(reply)
	// A hot key gives up on a node long before there is reason to doubt that it leads.
	if impatient := c.hot() && (reply == unsent || reply == unanswered) && !c.to.leader.shunned.Load(); astray(reply) && !impatient {
		t.mu.Lock()
		t.routes.disown(c.req.Hash, c.to)
		t.mu.Unlock()
	}
}

func (t *Table) locate(hash uint64) (to target, dropped bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return *t.routes.at(hash), t.dropped
}

// heed takes what a reply says about the table.
func (t *Table) heed(reply *wire.Reply) {
	if reply.Status == wire.Reply_NO_TABLE {
		t.Drop()
	} else if len(reply.Routes) > 0 {
		t.learn(reply.Routes)
	}
}

// learn reports whether any of the routes was news.
func (t *Table) learn(routes []*wire.Route) (news bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, route := range routes {
		news = t.routes.learn(route) || news
	}
	if news {
		t.wakeHolds()
	}
	return news
}

func (t *Table) wakeHolds() {
	for _, h := range t.holds {
		h.wake()
	}
}
