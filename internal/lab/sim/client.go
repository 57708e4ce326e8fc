package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/lab/history"
	"heatsink/internal/rpc/wire"
)

const (
	keysPerTable = 12
	// A try that goes straight to a node is repeated elsewhere after hedgeAfter, but its own answer still counts until tryLimit.
	// A node that wakes from a pause thus gets the chance to give a stale one.
	hedgeAfter = 400 * ms
	tryLimit   = requestTimeout
	maxTries   = 5
)

// clients send the load, and record each try as an attempt. Half of the tries go through a router. The others go straight
// to any node that believes it leads, whatever is cut, so they find a deposed leader that routers would know better than to ask.
type clients struct {
	w        *world
	lastOp   uint64
	stopped  bool
	cutOff   bool          // every node is, on purpose, so there is no failover to time
	hints    *heat.Shedder // what leaders have said of keys, which direct tries pass on as routers do
	pending  map[*try]bool
	lastSeen map[string][]uint64 // of each item of the crowded table
	inDoubt  []*operation        // once for each try that ended unknown
	probed   time.Duration       // when the latest probe to get through was sent
}

// An operation is a request and its tries.
type operation struct {
	history.Request
	table   *table
	wire    *wire.Request
	tries   int
	decided bool
	unknown bool   // some try has ended so
	reasons string // of a transaction's first cancellation
	served  func() // if not nil, called when it is first done
}

func (c *clients) start() {
	w := c.w
	if w.bank != nil {
		w.bank.start()
		return
	}
	writes := []history.Kind{history.Append, history.Append, history.Append, history.Append, history.Reset, history.Put, history.Delete}
	reads := []history.Kind{history.StrongRead, history.StrongRead, history.StrongRead, history.EventualRead}
	roomy, tight := w.control.tables[0], w.control.tables[1]
	c.crowd(roomy, keysPerTable, 40, writes)
	c.crowd(roomy, keysPerTable, 50, reads)
	c.crowd(tight, keysPerTable, 90, pick(w, writes, reads))
	c.crowd(tight, keysPerTable, 5, slices.Concat(writes, reads))
	if hasImpatientClients(w.history.Seed) {
		pauseRoutersNowAndThen(w)
		c.crowd(tight, keysPerTable, 150, []history.Kind{history.Append, history.Append, history.Append, history.Reset})
		return // nothing is promised to a bystander whose router has paused
	}
	c.bystanders(roomy, 6)
	c.bystanders(tight, 3)
	if among(w.history.Seed, firstCrowdSeed) {
		c.lastSeen = map[string][]uint64{}
		c.throng(w.control.tables[2], writes, reads)
	} else if w.sharesReads {
		c.watch(w.control.tables[2], writes, reads)
	}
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
		if t.active && !c.stopped {
			key := w.rng.IntN(1 + w.rng.IntN(keys)) // the low ones are hot
			c.try(c.newOperation(t, key, pick(w, kinds...)))
		}
		return !c.stopped
	})
}

func (c *clients) newOperation(t *table, key int, kind history.Kind) *operation {
	return c.operationOn(t, t.itemName(key), hashOf(t, t.itemName(key)), kind, 1)
}

// operationOn makes an operation whose item, if it puts one, costs so many units.
func (c *clients) operationOn(t *table, key string, hash uint64, kind history.Kind, units uint32) *operation {
	c.lastOp++
	o := &operation{table: t}
	o.Request = history.Request{Op: c.lastOp, Table: t.name, Key: key, Kind: kind}
	o.wire = &wire.Request{
		Table: t.id, Key: encoded(o.Key), Hash: hash,
		Strong: kind == history.StrongRead, HalfPrice: kind == history.EventualRead, Units: 1, TimeoutMs: uint32(tryLimit / ms),
	}
	if kind.Writes() {
		var gold *int64
		if c.w.bank != nil {
			gold = new(int64)
		}
		body, err := writeOf(o.Request, units, gold).MarshalVT()
		must(err)
		o.wire.Units = units
		o.wire.Kind, o.wire.Body, o.wire.RequestId = wire.Request_WRITE, body, fmt.Append(nil, "op", o.Op)
	}
	c.readThroughIndex(o)
	c.readByQuery(o)
	return o
}

func keyOf(i int) string { return fmt.Sprint("key", i) }

// encoded takes what follows a slash for a sort key.
func encoded(key string) item.Key {
	if partition, sort, found := strings.Cut(key, "/"); found {
		return item.NewKey(item.String(partition), item.String(sort))
	}
	return item.NewKey(item.String(key), item.Value{})
}

func hashOf(t *table, key string) uint64 {
	return keyspace.Seed{byte(t.id), byte(t.id >> 8)}.Hash(encoded(key).Partition())
}

// writeOf gives an item the list and the counter that package history expects.
// Unless gold is nil, the item also names its last write, for transactions' conditions, and an update adds so much.
func writeOf(r history.Request, units uint32, gold *int64) *wire.Write {
	onlyMe, one := item.List(item.Int(int64(r.Op))), item.Int(1)
	w := &wire.Write{Kind: wire.Write_UPDATE, Returns: wire.Write_ALL_OLD, Item: with(nil, "pk", item.String(r.Key))}
	list := expr.Const(onlyMe)
	switch r.Kind {
	case history.Delete:
		return &wire.Write{Kind: wire.Write_DELETE, Returns: wire.Write_ALL_OLD}
	case history.Put:
		w.Kind, w.Item = wire.Write_PUT, with(with(w.Item, "list", onlyMe), "count", one)
		if gold != nil {
			w.Item = with(w.Item, "last", item.Int(int64(r.Op)))
		}
		if units > 1 {
			w.Item = with(w.Item, "padding", item.String(strings.Repeat("x", int(units-1)*item.WriteUnitBytes)))
		}
		return w
	case history.Append:
		list = expr.New(expr.ListAppend, expr.New(expr.IfNotExists, expr.Attr("list"), expr.Const(item.List())), list)
	}
	actions := []expr.Expr{expr.New(expr.Set, expr.Attr("list"), list), expr.New(expr.Add, expr.Attr("count"), expr.Const(one))}
	if gold != nil {
		actions = append(actions, expr.New(expr.Set, expr.Attr("last"), expr.Const(item.Int(int64(r.Op)))), expr.New(expr.Add, expr.Attr("gold"), expr.Const(item.Int(*gold))))
	}
	w.Update = expr.New(expr.Actions, actions...).Compile()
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
	v.Gold, _ = it.Get("gold").Whole()
	return v
}

func (c *clients) try(o *operation) {
	if w := c.w; w.bank != nil {
		w.bank.try(o)
	} else if hasImpatientClients(w.history.Seed) && o.Kind.Writes() && o.table.active && !c.stopped {
		c.tryImpatiently(o, pick(w, w.routers...))
	} else if w.oneIn(2) && o.table.active && !hasImpatientClients(w.history.Seed) {
		c.tryThrough(o, pick(w, w.routers...))
	} else {
		c.tryAt(o, c.aim(o))
	}
}

// claimants returns the machines that believe they lead a hash.
func (c *clients) claimants(t *table, hash uint64) (leaders []*machine) {
	for _, m := range c.w.machines {
		if m.process != nil && m.process.workerOf(t.id).shard.Leads(t.id, hash) {
			leaders = append(leaders, m)
		}
	}
	return leaders
}

// aim returns one of the machines that believe they lead the key, or now and then any.
func (c *clients) aim(o *operation) *machine {
	w, leaders := c.w, c.claimants(o.table, o.wire.Hash)
	if len(leaders) == 0 || w.oneIn(10) {
		return pick(w, w.machines...)
	}
	return pick(w, leaders...)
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
		if !t.active {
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
			c.tryAt(o, m)
		}
		return !c.stopped
	})
}

// A try is one sending, to a router or a node.
type try struct {
	clients   *clients
	operation *operation
	to        string
	attempt   history.Attempt

	ended, retried bool
}

func (c *clients) begin(o *operation, to *host) *try {
	o.tries++
	if !o.Kind.Writes() { // each try at a read is a read of its own
		c.lastOp++
		o.Op = c.lastOp
	} else { // each try is signed afresh, and a signed write's ID is kept longer
		o.wire.SignedMs, o.wire.MayRepeat = c.w.wallMs(), o.wire.MayRepeat || o.tries > 1
	}
	t := &try{clients: c, operation: o, to: to.address, attempt: history.Attempt{Request: o.Request, Sent: c.w.now}}
	c.pending[t] = true
	return t
}

func (c *clients) tryThrough(o *operation, r *router) {
	t := c.begin(o, r.host)
	ways[r.fate(o.table, o.wire)](caller{router: r}, o.table, o.wire.CloneVT(), t.hear)
}

func (c *clients) tryAt(o *operation, m *machine) {
	t := c.begin(o, m.host)
	t.attempt.Direct = true
	w, p, req := c.w, m.process, o.wire.CloneVT()
	req.Retry, req.LeaderUnreachable = o.tries > 1 && !w.oneIn(3), o.tries > 2 && w.oneIn(50)
	c.hints.Stamp(w.now, req)
	if p == nil {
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
	p.after(w.network.latency(), func() {
		p.offer(req, func(reply *wire.Reply, _ queue.Flow) {
			hints := p.hints.Since(p.now(), &p.hintsTold)
			w.after(w.network.latency(), func() {
				c.hints.Hear(w.now, hints)
				t.hear(reply)
			})
		})
	})
}

func (t *try) hear(reply *wire.Reply) {
	w, o := t.clients.w, t.operation
	if o.served != nil && reply.Status == wire.Reply_DONE && !o.decided {
		o.served()
	}
	if t.ended {
		return
	}
	t.conclude(reply)
	switch t.attempt.Outcome {
	case history.Done:
		if o.Kind.Writes() && w.oneIn(15) { // as if the client had missed the answer
			w.after(w.between(0, 3*time.Second), func() { t.clients.try(o) })
		}
	case history.Unknown:
		t.retry(w.between(0, 200*ms))
	case history.Unavailable:
		if reply.Refusal != wire.Refusal_BUSY {
			t.retry(w.between(0, time.Duration(o.tries)*40*ms))
		}
	}
}

// conclude records a reply.
func (t *try) conclude(reply *wire.Reply) {
	switch {
	case reply.Status == wire.Reply_DONE:
		t.attempt.Partition, t.attempt.Units, t.operation.decided = keyspace.Format(reply.Partition), int(reply.Units), true
		t.end(t.read(reply.Body))
	case reply.Status == wire.Reply_UNKNOWN:
		t.end(history.Unknown)
	case reply.Status == wire.Reply_MISADDRESSED, reply.Refusal == wire.Refusal_UNREACHABLE:
		t.end(history.Unavailable)
	case reply.Status == wire.Reply_REFUSED && !reply.Refusal.OverALimit():
		t.attempt.Detail = reply.Refusal.String()
		t.end(history.Unavailable)
	case reply.Status == wire.Reply_REFUSED:
		t.attempt.Detail = reply.Refusal.String()
		t.end(history.Throttled)
	default:
		t.attempt.Detail = reply.String()
		t.end(history.Malformed)
	}
}

func (t *try) read(body []byte) history.Outcome {
	if t.attempt.Parts != nil {
		return t.readParts(body)
	}
	if t.attempt.Kind.Writes() {
		var result wire.WriteResult
		outcome := history.Done
		if err := result.UnmarshalVT(body); err == nil && result.Status == wire.WriteResult_CONDITION_FAILED && t.attempt.IfLast != 0 {
			outcome = history.ConditionFailed
		} else if err != nil || result.Status != wire.WriteResult_OK {
			t.attempt.Detail = result.String()
			return history.Malformed
		}
		t.attempt.Saw = valueOf(result.Item)
		return outcome
	}
	var result wire.ReadResult
	must(result.UnmarshalVT(body))
	if len(result.Items) > 1 {
		t.clients.w.breach(history.IndexesExact, "%v found %d entries for one item", &t.attempt, len(result.Items))
	}
	if len(result.Items) > 0 {
		t.attempt.Saw = valueOf(result.Items[0])
	}
	if t.attempt.Table == crowdedTable {
		t.clients.lastSeen[t.attempt.Key] = t.attempt.Saw.List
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
			t.operation.unknown = true
			t.clients.inDoubt = append(t.clients.inDoubt, t.operation)
		}
		w.history.Attempts = append(w.history.Attempts, t.attempt)
		w.bank.saw(&t.attempt)
		if w.trace != nil {
			w.log("%s answers %v %.4s %v", t.to, &t.attempt, t.attempt.Partition, t.attempt.Saw)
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
