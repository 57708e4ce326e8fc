package model

import (
	"maps"
	"slices"
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
)

// How long the others take to replace a leader.
const (
	afterCrash   = 100 * time.Millisecond
	afterSilence = time.Second
)

// A node stands in for a shard: it is the admission.Host of one gate.
type node struct {
	c     *cluster
	name  string
	index int

	gate   *admission.Gate
	hints  *heat.Bulletin
	offset time.Duration            // of its clock
	tickAt time.Duration            // the tick that is scheduled
	leases map[uint64]time.Duration // by partition that it believes it leads; Never while in touch
	sent   []time.Duration          // when its last message to each node arrives

	down, cut, paused bool
	pausedAt          time.Duration
	deferred          []func()
}

type call struct {
	outcome *Outcome
	request *wire.Request
	router  *router
	began   time.Duration // at its router
	arrived time.Duration
	table   *admission.Table
	ticket  admission.Ticket
}

func (n *node) boot() {
	c := n.c
	n.down, n.hints, n.tickAt = false, new(heat.Bulletin), budget.Never
	n.leases, n.sent = map[uint64]time.Duration{}, make([]time.Duration, len(c.nodes))
	n.offset = time.Duration(c.random.Int64N(int64(time.Minute))) - c.now
	n.gate = admission.New(admission.Config{Address: n.name, Boot: c.random.Uint64(), Hints: n.hints}, n)
	directory := &wire.Directory{Table: table, Version: 1}
	for _, host := range c.nodes {
		directory.Hosts = append(directory.Hosts, host.name)
	}
	directory.PoolHomes = directory.Hosts[:min(3, len(c.nodes))]
	if len(c.Faults) > 1 { // the lowest range may end up anywhere
		directory.PoolHomes = directory.Hosts
	}
	n.table().SetDirectory(directory)
	n.table().Configure(n.clock(), &wire.Settings{
		Version: 1, ReadBudget: uint64(c.ReadBudget), WriteBudget: uint64(c.WriteBudget),
		Ceiling: uint64(c.Ceiling), ReshapeOff: !c.Reshape,
	})
}

func (n *node) clock() time.Duration    { return n.c.now + n.offset }
func (n *node) table() *admission.Table { return n.gate.Table(table) }
func (n *node) healthy() bool           { return !n.down && !n.cut && !n.paused }

// do runs a step of the node, when it can, and then sets its timer.
func (n *node) do(step func()) {
	if n.paused {
		n.deferred = append(n.deferred, step)
		return
	}
	step()
	if at, ok := n.gate.NextTick(); ok && at-n.offset < n.tickAt {
		at = max(at-n.offset, n.c.now)
		n.tickAt = at
		n.c.at(at, func() {
			if n.tickAt == at {
				n.do(n.tick)
			}
		})
	}
}

func (n *node) tick() {
	n.tickAt = budget.Never
	n.c.record.Ticks++
	n.c.record.LastTick = n.c.now
	n.gate.Tick(n.clock())
}

func (n *node) lead(g *group, mintFrom time.Duration) {
	g.leader, n.leases[g.desc.Id] = n, budget.Never
	n.table().Lead(n.clock(), g.desc, mintFrom+n.offset, g.debt)
}

func (n *node) resign(id uint64) {
	delete(n.leases, id)
	n.table().Resign(n.clock(), id)
}

func (n *node) admit(call *call) {
	call.arrived, call.table, call.ticket.Handle = n.c.now, n.table(), call
	n.Resolve(&call.ticket, call.table.Admit(n.clock(), &call.ticket, call.request))
}

// Resolve carries a request on from any verdict.
func (n *node) Resolve(tk *admission.Ticket, d admission.Decision) {
	c, call := n.c, tk.Handle.(*call)
	o := call.outcome
	switch {
	case d.Verdict == admission.Waiting:
	case d.Verdict == admission.NotLed:
		c.at(c.now+10*time.Millisecond, func() { c.route(call) })
	case d.Verdict == admission.Admitted && tk.Units < o.Units: // a read finds the size of its item
		n.Resolve(tk, call.table.Reprice(n.clock(), tk, o.Units))
	default:
		o.Admitted, o.Decided, o.Waited = d.Verdict == admission.Admitted, c.now, max(o.Waited, c.now-call.arrived)
		c.reply(n, call.router)
		if g, _ := c.routes.Get(o.Hash); c.LogDebts && o.Admitted && o.Write {
			g.debt = tk.Debt
		}
		if o.Admitted {
			c.at(c.now+service, func() { n.do(func() { call.table.Finish(n.clock(), tk, o.Units) }) })
		} else {
			c.refused(o)
		}
	}
}

// MintUntil is a lease that is renewed for as long as the node is healthy.
func (n *node) MintUntil(_, partition uint64) time.Duration {
	return min(n.leases[partition], n.c.now+lease) + n.offset
}

// Lateness is zero, since the model's network has no queues.
func (n *node) Lateness() time.Duration { return 0 }

// Send puts a message on the network.
func (n *node) Send(address string, _ uint64, m *wire.AdmissionMessage) {
	n.c.send(n, n.c.byName[address], m)
}

// Split applies a plan, and then spreads the pieces' leaders as control would.
func (n *node) Split(_, partition uint64, plan split.Plan) {
	c := n.c
	if n.leases[partition] != budget.Never {
		return
	}
	if c.Replan != nil {
		plan = c.Replan(c.groups[partition].desc, plan, c.now)
	}
	if len(plan.Pieces) < 2 {
		return
	}
	c.record.Splits = append(c.record.Splits, c.now)
	for _, d := range n.divide(partition, plan)[1:] {
		c.at(c.now+2*time.Second, func() { n.handOver(d.Id, c.random.IntN(len(c.nodes))) })
	}
}

func (n *node) divide(partition uint64, plan split.Plan) (pieces []*wire.Descriptor) {
	c := n.c
	for i, piece := range plan.Pieces {
		id := partition
		if i > 0 {
			id = c.random.Uint64()
		}
		g := c.newGroup(piece.Range, piece.Credit, id)
		g.leader, n.leases[id], pieces = n, budget.Never, append(pieces, g.desc)
	}
	n.table().Reshape(n.clock(), pieces...)
	return pieces
}

func (n *node) handOver(id uint64, after int) {
	if n.healthy() && n.leases[id] == budget.Never {
		n.do(func() { n.resign(id) })
		n.c.elect(n.c.groups[id], after, n.c.now)
	}
}

func (n *node) suffer(f Fault) {
	c := n.c
	if !n.healthy() {
		return
	}
	led := slices.Sorted(maps.Keys(n.leases))
	if f.Kind == Handover {
		for i, id := range led {
			n.handOver(id, n.index+i%2)
		}
		return
	}
	replaced, mintFrom := c.now+afterSilence, c.now+lease
	if f.Kind == Crash {
		replaced, mintFrom = c.now+afterCrash, c.now
		n.gate.Drop(n.clock(), table)
		n.do(n.tick) // its routers see their connections break, and try elsewhere
	}
	n.down, n.paused, n.cut = f.Kind == Crash, f.Kind == Pause, f.Kind == Cut
	n.pausedAt = c.now
	for i, id := range led {
		n.leases[id] = mintFrom
		c.at(replaced, func() { c.elect(c.groups[id], n.index+i%2, mintFrom) })
	}
	c.at(max(replaced, c.now+f.For), func() { n.recover(led) })
}

// recover lets the node work off its backlog before it learns that it leads no more.
func (n *node) recover(led []uint64) {
	if n.down {
		n.boot()
		return
	}
	deferred := n.deferred
	n.paused, n.deferred = false, nil
	for _, step := range deferred {
		n.do(step)
	}
	n.c.at(n.c.now+20*time.Millisecond, func() {
		n.cut = false
		for _, id := range led {
			if n.leases[id] != budget.Never {
				n.do(func() { n.resign(id) })
			}
		}
	})
}
