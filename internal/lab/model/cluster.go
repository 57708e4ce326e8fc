package model

import (
	"cmp"
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
)

const (
	table = 1
	// lease is how far ahead a leader in touch with its group may mint.
	lease = 600 * time.Millisecond
	// service is how long admitted work takes, and a split too.
	service = 3 * time.Millisecond
	// timeout is how long a router tries to find a leader.
	timeout = 4 * time.Second
	// shunAfter is how long routers go on sending to a node that is paused.
	shunAfter = 200 * time.Millisecond
	// retryWait is how long a client that retries waits after a refusal.
	retryWait = 2 * time.Millisecond
	// drain is how long a run goes on after its traffic, so that everything ends.
	drain = 60 * time.Second
)

// A Scenario is one table, its cluster, its traffic and its luck.
type Scenario struct {
	Seed                             uint64
	ReadBudget, WriteBudget, Ceiling float64
	Partitions, Nodes, Routers       int
	Reshape                          bool
	// Carved starts the table with its first hot key in a range of its own, led by the last node.
	Carved bool
	// LogDebts passes a write's debt on to the next leader, as a log does. Otherwise it is forgotten, like a read's.
	LogDebts bool
	// Trusting routers send to a paused leader until it is replaced, so that it wakes to a larger backlog.
	Trusting bool
	// Replan, if set, replaces the plan of each split for heat.
	Replan func(d *wire.Descriptor, plan split.Plan, now time.Duration) split.Plan

	Delay, Jitter time.Duration // one way; by default 250 µs each
	Loss          float64       // of messages between nodes

	Traffic Traffic
	Faults  []Fault
}

// A Fault befalls a node. Node 0 starts with the pool.
type Fault struct {
	At, For time.Duration
	Node    int
	Kind    FaultKind
}

// A FaultKind is what befalls a node. After each, its partitions get other leaders.
type FaultKind int

// The kinds of fault.
const (
	Crash    FaultKind = iota // it restarts with no memory and another clock
	Pause                     // it then gets all that was sent to it, believing that it still leads
	Cut                       // from other nodes; routers still reach it
	Handover                  // it gives its partitions away
)

type cluster struct {
	Scenario
	now     time.Duration
	events  events
	random  *rand.Rand
	nodes   []*node
	byName  map[string]*node
	routers []*router
	routes  keyspace.Map[*group]
	groups  map[uint64]*group
	record  *Record
}

// A group is a partition, as one who sees everything knows it.
type group struct {
	desc   *wire.Descriptor
	leader *node  // whom routers try
	debt   uint32 // as logged with its last write
}

type router struct {
	shedder *heat.Shedder
	cursors map[*heat.Bulletin]*uint64
}

// Run plays a scenario to its end.
func Run(s Scenario) *Record {
	if s.Delay == 0 {
		s.Delay, s.Jitter = 250*time.Microsecond, 250*time.Microsecond
	}
	c := newCluster(s)
	for _, f := range s.Faults {
		c.at(f.At, func() { c.nodes[f.Node].suffer(f) })
	}
	arrivals := s.Traffic.Arrivals(s.Seed)
	if s.Carved {
		c.carve(arrivals[slices.IndexFunc(arrivals, func(r Request) bool { return r.Class == Hot })].Hash)
	}
	c.record.Outcomes = make([]Outcome, len(arrivals))
	for i, r := range arrivals {
		c.runUntil(r.At)
		c.record.Outcomes[i].Request = r
		c.arrive(&c.record.Outcomes[i])
	}
	for r, g := range c.routes.Overlapping(keyspace.All) {
		c.record.Ranges = append(c.record.Ranges, r)
		c.record.Reasons = append(c.record.Reasons, g.leader.table().Status(g.desc.Id).SplitReason)
	}
	c.runUntil(s.Traffic.Duration + drain)
	return c.record
}

func newCluster(s Scenario) *cluster {
	c := &cluster{
		Scenario: s, random: rand.New(rand.NewPCG(s.Seed, 2)), record: &Record{Scenario: s},
		byName: map[string]*node{}, groups: map[uint64]*group{},
		now: -time.Minute, // the table has been idle for a while
	}
	for i := range s.Nodes {
		n := &node{c: c, name: fmt.Sprint("node", i), index: i}
		c.nodes, c.byName[n.name] = append(c.nodes, n), n
	}
	for _, n := range c.nodes {
		n.boot()
	}
	for range max(1, s.Routers) {
		c.routers = append(c.routers, &router{heat.NewShedder(c.random.Float64), map[*heat.Bulletin]*uint64{}})
	}
	for i, r := range keyspace.All.Divide(s.Partitions) {
		c.nodes[i%s.Nodes].lead(c.newGroup(r, 1000/uint32(s.Partitions)+3, c.random.Uint64()), c.now)
	}
	return c
}

func (c *cluster) newGroup(r keyspace.Range, credit uint32, id uint64) *group {
	g := &group{desc: &wire.Descriptor{Table: table, Id: id, First: r.First, Last: r.Last, SplitCredit: credit}}
	c.routes.Set(r, g)
	c.groups[id] = g
	return g
}

func (c *cluster) carve(hash uint64) {
	g, _ := c.routes.Get(hash)
	g.leader.divide(g.desc.Id, split.ForHeat(g.desc, &wire.Settings{Ceiling: 1}, split.Demand{Total: 1, Keys: []split.Key{{Hash: hash, Rate: 1}}}))
	g, _ = c.routes.Get(hash)
	g.leader.handOver(g.desc.Id, len(c.nodes)-2)
}

func (c *cluster) arrive(o *Outcome) {
	r, now := c.routers[c.random.IntN(len(c.routers))], c.now+time.Hour
	if r.shedder.Shed(now, table, o.Hash, o.Write) {
		o.Shed, o.Decided = true, c.now
		c.refused(o)
		return
	}
	o.Shed = false
	req := &wire.Request{Table: table, Hash: o.Hash, Units: 1}
	if o.Write {
		req.Kind, req.Units = wire.Request_WRITE, o.Units
	}
	r.shedder.Stamp(now, req)
	c.route(&call{outcome: o, request: req, router: r, began: c.now})
}

// refused has a hot key's client try again, if it has attempts left.
func (c *cluster) refused(o *Outcome) {
	if o.Class == Hot && o.Retries < c.Traffic.Retries {
		o.Retries++
		c.at(c.now+retryWait, func() { c.arrive(o) })
	}
}

// route sends a request to its leader, or holds it while there is none.
func (c *cluster) route(call *call) {
	g, _ := c.routes.Get(call.outcome.Hash)
	switch {
	case c.now > call.began+timeout:
		call.outcome.Decided = c.now
	case g.leader.down, g.leader.paused && !c.Trusting && c.now > g.leader.pausedAt+shunAfter:
		c.at(c.now+20*time.Millisecond, func() { c.route(call) })
	default:
		n := g.leader
		call.request.WaitedMs = uint32((c.now - call.began).Milliseconds())
		c.at(c.now+c.Delay, func() { n.do(func() { n.admit(call) }) })
	}
}

// reply brings the router the node's latest hints.
func (c *cluster) reply(n *node, r *router) {
	if r.cursors[n.hints] == nil {
		r.cursors[n.hints] = new(uint64)
	}
	hints := n.hints.Since(n.clock(), r.cursors[n.hints])
	r.shedder.Hear(c.now+time.Hour, hints)
}

// send keeps the order of one node's messages to another, as a stream does.
func (c *cluster) send(from, to *node, m *wire.AdmissionMessage) {
	c.record.Messages++
	if from.cut || to.cut || c.random.Float64() < c.Loss {
		return
	}
	arrival := max(from.sent[to.index], c.now+c.Delay+time.Duration(c.random.Int64N(int64(c.Jitter)+1)))
	from.sent[to.index] = arrival
	c.at(arrival, func() { to.do(func() { to.gate.Receive(to.clock(), from.name, table, m) }) })
}

// elect gives a partition to the next healthy node, which may mint from the given time.
func (c *cluster) elect(g *group, after int, mintFrom time.Duration) {
	for i := range c.nodes {
		if n := c.nodes[(after+1+i)%len(c.nodes)]; n.healthy() {
			n.do(func() { n.lead(g, mintFrom) })
			return
		}
	}
	c.at(c.now+100*time.Millisecond, func() { c.elect(g, after, mintFrom) })
}

func (c *cluster) at(at time.Duration, do func()) {
	c.events.made++
	heap.Push(&c.events, event{max(at, c.now), c.events.made, do})
}

func (c *cluster) runUntil(until time.Duration) {
	for len(c.events.heap) > 0 && c.events.heap[0].at <= until {
		e := heap.Pop(&c.events).(event)
		c.now = e.at
		e.do()
	}
	c.now = until
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

type events struct {
	heap []event
	made uint64
}

func (e *events) Len() int      { return len(e.heap) }
func (e *events) Swap(i, j int) { e.heap[i], e.heap[j] = e.heap[j], e.heap[i] }
func (e *events) Push(x any)    { e.heap = append(e.heap, x.(event)) }

func (e *events) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(e.heap[i].at, e.heap[j].at), cmp.Compare(e.heap[i].order, e.heap[j].order)) < 0
}

func (e *events) Pop() any {
	last := e.heap[len(e.heap)-1]
	e.heap = e.heap[:len(e.heap)-1]
	return last
}
