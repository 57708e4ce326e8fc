package sim

import (
	"fmt"
	"slices"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/fairness/share"
	"heatsink/internal/lab/history"
	"heatsink/internal/rpc/wire"
)

const (
	routers      = 3
	keysPerTable = 12
	// A try is repeated elsewhere after hedgeAfter, but its own answer still counts until tryLimit.
	// A node that wakes from a pause thus gets the chance to give a stale one.
	hedgeAfter = 400 * ms
	tryLimit   = 4 * time.Second
	maxTries   = 5
)

// clients send the load, and record each try at a node as an attempt. They reach every node
// whatever is cut, so they find any deposed leader that is still willing to answer.
type clients struct {
	w       *world
	routers []*router
	lastOp  uint64
	stopped bool
	cutOff  bool // every node is, on purpose, so there is no failover to time
	pending map[*try]bool
	inDoubt []*operation  // once for each try that ended unknown
	probed  time.Duration // when the latest probe to get through was sent
}

type router struct {
	routes  map[*table]*routeMap
	shedder *heat.Shedder
	cursors map[*process]*uint64
	groups  share.Router[*try]
}

// An operation is a request and its tries.
type operation struct {
	history.Request
	table   *table
	wire    *wire.Request
	router  *router
	tries   int
	decided bool
	served  func() // if not nil, called when it is first done
}

func newClients(w *world) *clients {
	c := &clients{w: w, pending: map[*try]bool{}}
	for range routers {
		r := &router{routes: map[*table]*routeMap{}, shedder: heat.NewShedder(w.rng.Float64), cursors: map[*process]*uint64{}}
		for _, t := range w.control.tables {
			r.routes[t] = &routeMap{}
		}
		c.routers = append(c.routers, r)
	}
	writes := []history.Kind{history.Append, history.Append, history.Append, history.Append, history.Reset, history.Put, history.Delete}
	reads := []history.Kind{history.StrongRead, history.StrongRead, history.StrongRead, history.EventualRead}
	roomy, tight := w.control.tables[0], w.control.tables[1]
	c.crowd(roomy, keysPerTable, 40, writes)
	c.crowd(roomy, keysPerTable, 50, reads)
	c.crowd(tight, keysPerTable, 90, pick(w, writes, reads))
	c.crowd(tight, keysPerTable, 5, slices.Concat(writes, reads))
	if w.sharesReads {
		c.watch(w.control.tables[2], writes, reads)
	}
	return c
}

func (c *clients) stop() { c.stopped = true }

// abandon records the tries that a run cut short has left open. Their writes may have been seen.
func (c *clients) abandon() {
	for t := range c.pending {
		t.end(t.silence())
	}
}

func (c *clients) crowd(t *table, keys int, perSecond float64, kinds []history.Kind) {
	w := c.w
	w.every(func() time.Duration { return time.Duration(w.rng.ExpFloat64() / perSecond * float64(time.Second)) }, func() bool {
		if t.uncreated == 0 && !c.stopped {
			key := w.rng.IntN(1 + w.rng.IntN(keys)) // the low ones are hot
			c.try(c.newOperation(t, key, pick(w, kinds...)))
		}
		return !c.stopped
	})
}

func (c *clients) newOperation(t *table, key int, kind history.Kind) *operation {
	c.lastOp++
	o := &operation{table: t, router: pick(c.w, c.routers...)}
	o.Request = history.Request{Op: c.lastOp, Table: t.name, Key: keyOf(key), Kind: kind}
	o.wire = &wire.Request{
		Table: t.id, Key: encoded(o.Key), Hash: hashOf(t, o.Key),
		Strong: kind == history.StrongRead, Units: 1, TimeoutMs: uint32(tryLimit / ms),
	}
	if kind.Writes() {
		body, err := writeOf(o.Request).MarshalVT()
		must(err)
		o.wire.Kind, o.wire.Body, o.wire.RequestId = wire.Request_WRITE, body, fmt.Append(nil, "op", o.Op)
	}
	return o
}

func keyOf(i int) string { return fmt.Sprint("key", i) }

func encoded(key string) item.Key { return item.NewKey(item.String(key), item.Value{}) }

func hashOf(t *table, key string) uint64 {
	return keyspace.Seed{byte(t.id), byte(t.id >> 8)}.Hash(encoded(key))
}

// writeOf gives an item the list and the counter that package history expects.
func writeOf(r history.Request) *wire.Write {
	onlyMe, one := item.List(item.Int(int64(r.Op))), item.Int(1)
	w := &wire.Write{Kind: wire.Write_UPDATE, Returns: wire.Write_ALL_OLD, Item: with(nil, "pk", item.String(r.Key))}
	list := expr.Const(onlyMe)
	switch r.Kind {
	case history.Delete:
		return &wire.Write{Kind: wire.Write_DELETE, Returns: wire.Write_ALL_OLD}
	case history.Put:
		w.Kind, w.Item = wire.Write_PUT, with(with(w.Item, "list", onlyMe), "count", one)
		return w
	case history.Append:
		list = expr.New(expr.ListAppend, expr.New(expr.IfNotExists, expr.Attr("list"), expr.Const(item.List())), list)
	}
	w.Update = expr.New(expr.Actions, expr.New(expr.Set, expr.Attr("list"), list), expr.New(expr.Add, expr.Attr("count"), expr.Const(one))).Compile()
	return w
}

func with(it item.Item, name string, v item.Value) item.Item {
	return it.With(item.Attribute{Name: name, Value: v})
}

func valueOf(it item.Item) (v history.Value) {
	if len(it) == 0 {
		return v
	}
	for element := range it.Get("list").Elements() {
		op, _ := element.Whole()
		v.List = append(v.List, uint64(op))
	}
	count, _ := it.Get("count").Whole()
	v.Count = uint64(count)
	return v
}

// aim returns the leader that the router knows of, or now and then any member.
func (c *clients) aim(o *operation) (*wire.Descriptor, *wire.Member) {
	routes := o.router.routes[o.table]
	if _, ok := routes.Get(o.wire.Hash); !ok || o.tries > 2 {
		fresh, _ := o.table.routes.Get(o.wire.Hash)
		routes.learn(fresh)
	}
	route, ok := routes.Get(o.wire.Hash)
	if !ok { // control's is older than a neighbour of it that the router has
		route, _ = o.table.routes.Get(o.wire.Hash)
	}
	if leader := route.Desc.Member(route.Leader); leader != nil && !c.w.oneIn(pick(c.w, 10, max(1, 10-4*o.tries))) {
		return route.Desc, leader
	}
	return route.Desc, pick(c.w, route.Desc.Members...)
}

func (c *clients) try(o *operation) {
	desc, member := c.aim(o)
	c.tryAt(o, desc.Generation, c.w.machine(member.Address))
}

// failoverLimit is the longest that one fault may keep a key from being written.
const failoverLimit = 1500 * ms

// probe writes to a quiet key through every node at once, so that no router's ignorance counts against the nodes.
func (c *clients) probe() {
	w, t := c.w, c.w.control.tables[0]
	var served time.Duration
	w.every(func() time.Duration { return 100 * ms }, func() bool {
		if c.cutOff {
			return false
		}
		if t.uncreated > 0 {
			served = w.now
			return true
		}
		if w.now-served > failoverLimit {
			w.breach(StaysUp, "the last write to get through was at %v", served)
			return false
		}
		o := c.newOperation(t, keysPerTable, history.Put)
		sent := w.now
		o.served = func() { served, c.probed = w.now, max(c.probed, sent) }
		for _, m := range w.machines {
			o.tries = maxTries
			c.tryAt(o, 0, m)
		}
		return !c.stopped
	})
}

func (c *clients) tryAt(o *operation, generation uint64, m *machine) {
	w := c.w
	req := o.wire.CloneVT()
	req.Generation, req.Retry, req.LeaderUnreachable = generation, o.tries > 0 && !w.oneIn(3), o.tries > 1 && w.oneIn(50)
	if o.Kind.Writes() { // each try is signed afresh, and a signed write's ID is kept longer
		req.SignedMs = w.wallMs()
	}
	o.router.shedder.Stamp(w.now, req)
	if o.tries++; !o.Kind.Writes() { // each try at a read is a read of its own
		c.lastOp++
		o.Op = c.lastOp
	}
	t := &try{clients: c, operation: o, at: m.process, attempt: history.Attempt{Request: o.Request, Sent: w.now}}
	c.pending[t] = true
	if t.at == nil {
		t.end(history.Unavailable)
		t.retry(w.between(10*ms, 300*ms))
		return
	}
	w.after(hedgeAfter, func() {
		if !t.ended {
			t.retry(0)
			w.after(tryLimit-hedgeAfter, func() { t.end(t.silence()) })
		}
	})
	if !t.gather(req) {
		t.send(req)
	}
}

// A try is one sending to one node, and the shard.Client that takes its reply.
type try struct {
	clients   *clients
	operation *operation
	at        *process
	attempt   history.Attempt
	request   *wire.Request      // once it is sent
	group     *share.Group[*try] // if it is sent for others too

	replied, ended, retried bool
}

func (t *try) send(req *wire.Request) {
	t.request = req.CloneVT()
	t.at.after(t.clients.w.network.latency(), func() {
		k := t.at.workerOf(req.Table)
		t.at.owed++
		k.post(func() { k.shard.Request(k.now(), t, req) })
	})
}

func (t *try) Reply(reply *wire.Reply, _ queue.Flow) {
	w, r := t.clients.w, t.operation.router
	if t.replied {
		w.breach(AnswersOnce, "%v was answered again", &t.attempt)
	}
	t.replied = true
	t.at.owed--
	if r.cursors[t.at] == nil {
		r.cursors[t.at] = new(uint64)
	}
	hints, reply := t.at.hints.Since(t.at.now(), r.cursors[t.at]), reply.CloneVT()
	w.after(w.network.latency(), func() {
		r.shedder.Hear(w.now, hints)
		for _, route := range reply.Routes {
			r.routes[t.operation.table].learn(route)
		}
		t.spread(reply)
	})
}

func (t *try) hear(reply *wire.Reply) {
	w, o := t.clients.w, t.operation
	if o.served != nil && reply.Status == wire.Reply_DONE && !o.decided {
		o.served()
	}
	switch {
	case t.ended:
	case reply.Status == wire.Reply_DONE:
		t.attempt.Partition, o.decided = keyspace.Format(reply.Partition), true
		t.end(t.read(reply.Body))
		if o.Kind.Writes() && w.oneIn(15) { // as if the client had missed the answer
			w.after(w.between(0, 3*time.Second), func() { t.clients.try(o) })
		}
	case reply.Status == wire.Reply_UNKNOWN:
		t.end(history.Unknown)
		t.retry(w.between(0, 200*ms))
	case reply.Status == wire.Reply_MISADDRESSED:
		t.end(history.Unavailable)
		t.retry(w.between(0, time.Duration(o.tries)*40*ms))
	case reply.Status == wire.Reply_REFUSED:
		t.end(history.Throttled)
	default:
		t.attempt.Detail = reply.String()
		t.end(history.Malformed)
	}
}

func (t *try) read(body []byte) history.Outcome {
	if t.attempt.Kind.Writes() {
		var result wire.WriteResult
		if result.UnmarshalVT(body) != nil || result.Status != wire.WriteResult_OK {
			t.attempt.Detail = result.String()
			return history.Malformed
		}
		t.attempt.Saw = valueOf(result.Item)
		return history.Done
	}
	var result wire.ReadResult
	must(result.UnmarshalVT(body))
	if len(result.Items) > 0 {
		t.attempt.Saw = valueOf(result.Items[0])
	}
	return history.Done
}

func (t *try) silence() history.Outcome {
	if t.attempt.Kind.Writes() {
		return history.Unknown
	}
	return history.Unavailable
}

func (t *try) end(outcome history.Outcome) {
	if w := t.clients.w; !t.ended {
		t.ended, t.attempt.Outcome, t.attempt.Ended = true, outcome, w.now
		delete(t.clients.pending, t)
		if outcome == history.Unknown {
			t.clients.inDoubt = append(t.clients.inDoubt, t.operation)
		}
		w.history.Attempts = append(w.history.Attempts, t.attempt)
		if w.trace != nil && t.at != nil {
			w.log("%s answers %v %.4s %v", t.at.self.Address, &t.attempt, t.attempt.Partition, t.attempt.Saw)
		}
	}
}

func (t *try) retry(after time.Duration) {
	if o := t.operation; !t.retried && o.tries < maxTries {
		t.retried = true
		t.clients.w.after(after, func() {
			if !o.decided {
				t.clients.try(o)
			}
		})
	}
}
