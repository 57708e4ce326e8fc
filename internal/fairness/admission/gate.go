// Package admission decides which requests a leader serves, so that a hot key costs only itself.
//
// A request must pass four limits: its partition's ceiling, its table's budget, the work already
// in flight, and its node's network. Each only says whether it has room for a request of this class (package heat).
// If one hasn't, a hot key is refused. Any other key waits, unless those that rank no worse overload that limit.
// internal/fairness/doc.go tells the whole story.
//
// A Gate belongs to one single-threaded shard. It has no clock, goroutine or socket, and
// a table without traffic costs it no ticks, no messages and next to no memory.
package admission

import (
	"time"

	"github.com/google/btree"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
)

// A Host is the shard that owns a Gate. Its methods may call back into the Gate,
// except for MintUntil, Lateness, NodeLevel and Send.
type Host interface {
	// MintUntil says until when this node is sure to be the partition's only minter.
	// It is asked often, and may return an earlier time than before (at a handover).
	MintUntil(table, partition uint64) time.Duration
	// Lateness is that of the node (package liveness).
	Lateness() time.Duration
	// NodeLevel says how much room the node has, on the scale of the other limits.
	NodeLevel() float64
	// Send may lose or delay the message, but must not deliver it twice.
	Send(address string, table uint64, m *wire.AdmissionMessage)
	// Resolve ends the wait of a ticket. It is called only from Tick.
	Resolve(t *Ticket, d Decision)
	// Split asks for a split for heat. It is called only from Tick, and again
	// every second or two for as long as the split is wanted and hasn't happened.
	Split(table, partition uint64, plan split.Plan)
}

// Config says who a Gate is.
type Config struct {
	Address string         // of this node, as directories name it
	Boot    uint64         // differs from one run of the process, and so of its clock, to the next
	Hints   *heat.Bulletin // shared by the node's shards
	Minted  Ledger         // may be nil
	// Pledge puts one in a partition's log, and calls logged if that takes effect. It is called only from Tick.
	// Without it, no request is admitted that needs one.
	Pledge func(table, partition uint64, pledge *wire.Pledge, logged func())
	// Ban asks for bans in a partition, at each review for as long as they are wanted. It is called only from Tick, and may be nil.
	Ban func(table, partition uint64, wishes []*heat.BanWish)
}

// A Ledger is told of each stretch of time for which a range's slice is minted.
// No one node can tell that a token is minted only once; whoever keeps a ledger for all of them can.
type Ledger func(table uint64, hashes keyspace.Range, from, to time.Duration)

// Counters count requests since the process started, apart from Units and Borrowed.
type Counters struct {
	Admitted uint64
	Waited   uint64
	Refused  [wire.Refusal_BUSY + 1]uint64 // by cause
	Units    float64                       // admitted, as budgets count them
	Borrowed float64                       // tokens received from the pool, or gathered
}

// A Gate admits requests to the partitions that one shard leads.
type Gate struct {
	cfg       Config
	host      Host
	tables    map[uint64]*Table
	questions map[string]*questions // by node
	agenda    *btree.BTreeG[*Table] // those that need a tick
	scheduled uint64
	counters  Counters
	pressure  pressure // on the node
	// Calls that the host is owed. They are made last, since the host may call back.
	owed []func()
}

// New returns a Gate with no tables.
func New(cfg Config, host Host) *Gate {
	return &Gate{cfg: cfg, host: host, tables: map[uint64]*Table{}, questions: map[string]*questions{}, agenda: btree.NewG(8, sooner)}
}

// Table returns the table's admission on this node, and creates it if need be.
func (g *Gate) Table(id uint64) *Table {
	t := g.tables[id]
	if t == nil {
		t = &Table{gate: g, id: id, due: budget.Never}
		g.tables[id] = t
	}
	return t
}

// Drop forgets a table. Its waiting tickets resolve as NotLed.
func (g *Gate) Drop(now time.Duration, id uint64) {
	if t := g.tables[id]; t != nil {
		for len(t.led) > 0 {
			t.Resign(now, t.led[0].desc.Id)
		}
		delete(g.tables, id)
	}
}

// Receive takes a message from the node at this address.
func (g *Gate) Receive(now time.Duration, from string, table uint64, m *wire.AdmissionMessage) {
	g.hear(from, m)
	t := g.tables[table]
	switch known := t != nil && t.settings != nil; {
	case m.Kind == wire.AdmissionMessage_NO_POOL:
	case known && m.Kind == wire.AdmissionMessage_BASELINES:
		t.adopt(now, m.Baselines)
	case known && m.Kind == wire.AdmissionMessage_SAVINGS:
		g.hearSavings(now, t, m.Savings)
	case known && (len(t.led) > 0 || m.StandIn || m.Kind == wire.AdmissionMessage_SPILL || m.BetweenPools):
		t.wake(now)
		t.receive(now, from, m)
		t.exchange(now)
	case isQuestion(m) && m.Kind != wire.AdmissionMessage_ASK:
		g.host.Send(from, table, budget.Decline(m))
	default:
		g.lackPool(from, table, m)
	}
}

// NextTick says when Tick next has work, which may be at once. Any call can change it.
func (g *Gate) NextTick() (at time.Duration, ok bool) {
	if t, ok := g.agenda.Min(); ok {
		return t.due, true
	}
	return 0, false
}

// Tick does whatever is due. An early call costs next to nothing.
func (g *Gate) Tick(now time.Duration) {
	var due []*Table
	for at, ok := g.NextTick(); ok && at <= now; at, ok = g.NextTick() {
		t, _ := g.agenda.DeleteMin()
		t.due = budget.Never
		due = append(due, t)
	}
	for _, t := range due {
		t.tick(now)
	}
	owed := g.owed
	g.owed = nil
	for _, call := range owed {
		call()
	}
}

// Counters returns the totals over all tables, dropped ones included.
func (g *Gate) Counters() Counters { return g.counters }

// schedule makes sure that the table is ticked by this time.
func (t *Table) schedule(at time.Duration) {
	if g := t.gate; at < t.due {
		g.agenda.Delete(t)
		g.scheduled++
		t.due, t.place = at, g.scheduled
		g.agenda.ReplaceOrInsert(t)
	}
}

func sooner(a, b *Table) bool { return a.due < b.due || a.due == b.due && a.place < b.place }
