package admission

import (
	"time"

	"heatsink/internal/heat"
	"heatsink/internal/split"
	"heatsink/internal/wire"
)

// A Host is the shard that owns a Gate. Its methods may call back into the Gate,
// except for MintUntil and Send.
type Host interface {
	// MintUntil says until when this node is sure to be the partition's only minter.
	// It is asked often, and may return an earlier time than before (at a handover).
	MintUntil(table, partition uint64) time.Duration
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
}

// A Verdict is what became of a request for admission.
type Verdict uint8

const (
	Admitted Verdict = iota // Finish the ticket when the request ends
	Refused                 // the ticket is spent
	Waiting                 // Host.Resolve will follow, with another verdict
	NotLed                  // this node doesn't lead the hash; the ticket is spent
)

// A Decision is a verdict and, for a refusal, what to tell the client.
type Decision struct {
	Verdict    Verdict
	Cause      wire.Refusal
	RetryAfter time.Duration
}

// A Ticket follows one request from Admit to Finish. The caller allocates it,
// most cheaply as a field of its own record of the request, and doesn't move it.
type Ticket struct {
	Handle any // the caller's

	Hot   bool   // queue it behind requests that aren't
	Units uint32 // paid so far; more than the request asked, if its key is known to be dear
	Debt  uint32 // to be logged with a write: what the next leader must still repay
}

// A Gate admits requests to the partitions that one shard leads.
type Gate struct{}

// New returns a Gate with no tables.
func New(cfg Config, host Host) *Gate { return &Gate{} }

// Table returns the table's admission on this node, and creates it if need be.
func (g *Gate) Table(id uint64) *Table { return &Table{} }

// Drop forgets a table. Its waiting tickets resolve as NotLed.
func (g *Gate) Drop(now time.Duration, id uint64) {}

// Receive takes a message from the node at this address.
func (g *Gate) Receive(now time.Duration, from string, table uint64, m *wire.AdmissionMessage) {}

// NextTick says when Tick next has work, which may be at once. Any call can change it.
func (g *Gate) NextTick() (at time.Duration, ok bool) { return 0, false }

// Tick does whatever is due. An early call costs next to nothing.
func (g *Gate) Tick(now time.Duration) {}

// Counters returns the totals over all tables, dropped ones included.
func (g *Gate) Counters() Counters { return Counters{} }

// Counters count requests since the process started, apart from Units and Borrowed.
type Counters struct {
	Admitted uint64
	Waited   uint64
	Refused  [wire.Refusal_BUSY + 1]uint64 // by cause
	Units    uint64                        // admitted
	Borrowed float64                       // tokens received from the pool
}

// A Table is the admission of one table on one node.
type Table struct{}

// Configure takes settings that one of the table's partitions has applied. Older ones are ignored.
func (t *Table) Configure(now time.Duration, s *wire.Settings) {}

// SetDirectory says where to borrow. Older directories are ignored.
func (t *Table) SetDirectory(d *wire.Directory) {}

// Lead starts admitting for a partition, with no tokens. It mints from mintFrom on,
// by when its predecessor must have stopped. Debt is Ticket.Debt of its last write.
func (t *Table) Lead(now time.Duration, d *wire.Descriptor, mintFrom time.Duration, debt uint32) {}

// Resign stops admitting for a partition. Its waiting tickets resolve as NotLed.
func (t *Table) Resign(now time.Duration, partition uint64) {}

// Reshape replaces a partition that is led here with the pieces of its split, which are
// all led here too. Given one descriptor, it notes a change of split credit.
func (t *Table) Reshape(now time.Duration, pieces ...*wire.Descriptor) {}

// Admit decides a request, without reading its body. Pressure is how near
// the node is to its own capacity, from 0 to 1: the higher, the cooler a key must be.
func (t *Table) Admit(now time.Duration, tk *Ticket, req *wire.Request, pressure float64) Decision {
	tk.Units = max(1, req.Units)
	return Decision{}
}

// Reprice admits an admitted ticket again, for a true price above tk.Units.
// Unless it ends Admitted, what was paid is returned and the ticket is spent.
func (t *Table) Reprice(now time.Duration, tk *Ticket, units uint32) Decision {
	tk.Units = units
	return Decision{}
}

// Finish ends an admitted ticket. Used is the request's true price, and the rest of
// tk.Units returns to the budget: pass 0 if it was a replay or had no effect,
// and tk.Units if that is unknown. It may be called after Resign or Drop.
func (t *Table) Finish(now time.Duration, tk *Ticket, used uint32) {}

// PageUnits is the most that one page of a query or scan should cost.
func (t *Table) PageUnits() uint32 { return 64 }

// Status describes a partition that is led here.
func (t *Table) Status(now time.Duration, partition uint64) Status { return Status{} }

// Status is what a leader's admission knows of its partition.
type Status struct {
	Load        float64 // units admitted a second
	SplitReason string  // the latest decision to split for heat, or not to
	WantsCredit bool
}
