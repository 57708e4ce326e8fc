package admission

import (
	"math"
	"time"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

const (
	// A partition may have flightSeconds of its throughput in flight, so that the end of
	// a stall can't release a burst that breaks the budget. A partition too narrow or too
	// quiet to have a throughput may have up to flightUnits.
	flightSeconds = 0.2
	flightUnits   = 64
	// A hot key may have hotFlightSeconds of the ceiling in flight. Units stand for both
	// requests and bytes, so this bounds what can be ahead of a bystander in the log.
	hotFlightSeconds = 0.1

	// scanGrade ranks a scan like a key that is very hot.
	scanGrade = 0.75

	// loneGrade is the most of its ceiling that a key leaves in a range of its own.
	loneGrade = 0.3

	// A shared read is granted at most grantSeconds of the budget, and the rest of its readers
	// are left out. It then never needs a debt, or more tokens than one node can soon gather.
	grantSeconds = 0.05

	// newLeader is for how long a leader takes routers' word for the heat of a key.
	newLeader = 3 * time.Second
)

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
	// Readers is how many clients the request may answer: one, unless it is a shared read.
	// The budget is paid Units for each of them, and the ceiling only once.
	Readers uint32

	hash      uint64
	kind      heat.Kind
	scan      bool
	cold      bool      // its key's first request
	key       *heat.Key // nil for a cold key, and for a scan
	partition *partition
	receipt   budget.Receipt
	paidAt    time.Duration
	inFlight  bool
	heavy     bool    // see crowded
	weight    float64 // requests that it stands for, counting those that were shed
	asked     uint32  // the request's own estimate of its price
	wait      wait
}

// An obstacle is the limit that stands in a request's way.
type obstacle uint8

const (
	none      obstacle = iota
	atNode             // the node's own capacity
	atLevel            // the table's budget, as a whole
	atCeiling          // the level of the partition's ceiling
	atRefill           // the tokens of that ceiling, which time will bring
	atFlight           // too much is admitted and unfinished
	atAccount          // this node's tokens; a loan may bring more
)

// Admit decides a request, without reading its body. Pressure is how near
// the node is to its own capacity, from 0 to 1: the higher, the cooler a key must be.
func (t *Table) Admit(now time.Duration, tk *Ticket, req *wire.Request, pressure float64) Decision {
	p, ok := t.partitions.Get(req.Hash)
	if !ok || t.settings == nil {
		return Decision{Verdict: NotLed}
	}
	t.wake(now)
	*tk = Ticket{
		Handle: tk.Handle, Units: max(1, req.Units), asked: req.Units, weight: 1 + float64(req.Shed),
		hash: req.Hash, scan: req.Kind == wire.Request_SCAN, partition: p,
		wait: waitOf(now, req), Readers: max(1, req.Readers),
	}
	if req.Kind == wire.Request_WRITE {
		tk.kind = heat.Write
	}
	if !tk.scan {
		t.observe(now, tk, req)
	}
	if tk.Readers > 1 {
		t.share(now, tk)
	}
	p.load[tk.kind].offered += float64(tk.Units) * tk.weight
	if tk.key == nil {
		tk.cold = !tk.scan
		p.load[tk.kind].offeredCold += float64(tk.Units)
	}
	if rank := tk.rank(); pressure >= 1 || rank.Hot && rank.Grade > 1-pressure {
		return t.refuse(now, tk, atNode)
	}
	return t.decide(now, tk)
}

func (t *Table) observe(now time.Duration, tk *Ticket, req *wire.Request) {
	offer := heat.Offer{
		Hash: req.Hash, Kind: tk.kind, Units: tk.Units, Waited: waited(req), Watched: now - max(t.live.woke, tk.partition.since),
		Shed: float64(req.Shed), Usual: float64(req.Usual),
	}
	if calm := &tk.partition.load[tk.kind].calmUntil; t.contended(now, tk) {
		offer.Contended = max(1, now-*calm)
	} else {
		*calm = now
	}
	if now-tk.partition.since < newLeader {
		offer.NewLeader, offer.Heat = true, float64(req.Heat)
	}
	if tk.key = t.live.keys.Observe(now, offer); tk.key != nil {
		tk.Units = max(tk.Units, tk.key.Price[tk.kind])
	}
}

// share counts a shared read's other readers as demand for its key, but not for its partition:
// neither they nor those that were shed would have cost the ceiling anything.
func (t *Table) share(now time.Duration, tk *Ticket) {
	if tk.key == nil {
		tk.key = t.live.keys.Track(now, tk.hash)
	}
	tk.key.Want(tk.kind, float64(tk.Readers-1)*float64(tk.Units)*tk.weight)
	tk.weight = 1
}

// grant leaves out the readers that are more than one request may pay for.
func (t *Table) grant(tk *Ticket) {
	if most := max(1, grantSeconds*t.live.terms[tk.kind].Budget/float64(tk.Units)); float64(tk.Readers) > most {
		tk.Readers = uint32(most)
		tk.key.Refuse(tk.kind)
	}
}

// cost is what the budget pays when each reader pays this much.
func (tk *Ticket) cost(units uint32) float64 { return float64(units) * float64(tk.Readers) }

// contended reports whether the ticket's ceiling or budget has lately been a limit, or is about to be.
func (t *Table) contended(now time.Duration, tk *Ticket) bool {
	const low = 0.75 // above the grade of any key that could pass for steady
	return now < max(tk.partition.contendedUntil, t.live.spentUntil[tk.kind]) ||
		min(tk.partition.ceiling.Level(now), t.live.accounts[tk.kind].Level(now)) < low
}

// rank is that of the key's latest request, so a request that waits
// loses its place if its key turns out to be hot.
func (tk *Ticket) rank() heat.Rank {
	if tk.scan {
		return heat.Rank{Hot: true, Grade: scanGrade, Budget: [heat.Kinds]float64{scanGrade}}
	}
	var rank heat.Rank
	if tk.key != nil && !tk.wait.reprieved {
		rank = tk.key.Rank
	}
	return rank.For(tk.Units).Aged(tk.wait.seniority)
}

func (tk *Ticket) claims() (onCeiling, onBudget budget.Claim) {
	rank, units := tk.rank(), float64(tk.Units)
	return budget.Claim{Units: units, Grade: rank.Grade, Hot: rank.Hot},
		budget.Claim{Units: tk.cost(tk.Units), Grade: rank.Budget[tk.kind], Hot: rank.Hot}
}

func (t *Table) decide(now time.Duration, tk *Ticket) Decision {
	var d Decision
	t.grant(tk)
	if in := t.plead(now, tk); in != none {
		d = t.hold(now, tk, in)
	}
	t.schedule(t.live.accounts[tk.kind].Tick(now))
	t.deliver(now)
	return d
}

// try admits the ticket if every limit allows it, and otherwise takes nothing.
func (t *Table) try(now time.Duration, tk *Ticket) obstacle {
	p, account := tk.partition, &t.live.accounts[tk.kind]
	onCeiling, onBudget := tk.claims()
	tk.Hot = onCeiling.Hot
	if p.desc.First == p.desc.Last { // it has no neighbours to save up for
		onCeiling.Grade = min(onCeiling.Grade, loneGrade)
	}
	switch {
	case tk.Hot && !tk.wait.cleared && account.Level(now) < onBudget.Grade:
		return atLevel
	case tk.Hot && !tk.wait.refill && p.ceiling.Level(now) < onCeiling.Grade:
		return atCeiling
	case !p.ceiling.Allows(now, onCeiling):
		tk.wait.refill = tk.Hot
		return atRefill
	case t.crowded(tk):
		return atFlight
	}
	receipt, ok := account.Pay(now, onBudget)
	if !ok {
		// From here on it is part of the backlog, which itself lowers the level.
		tk.wait.cleared = tk.Hot
		return atAccount
	}
	p.ceiling.Take(onCeiling)
	tk.receipt, tk.paidAt = receipt, now
	if tk.kind == heat.Write {
		tk.Debt = uint32(math.Ceil(account.Owed()))
	}
	if tk.key != nil {
		tk.key.Turn[tk.kind] = now
	}
	tk.fly(+1)
	t.count(tk, float64(tk.Units))
	t.gate.counters.Admitted++
	return none
}

// crowded reports whether too much is in flight. Heavy work, which is a hot key's
// or a large item's, never counts against light work.
func (t *Table) crowded(tk *Ticket) bool {
	load, whole := &tk.partition.load[tk.kind], t.live.terms[tk.kind].Budget
	limit := max(flightSeconds*max(whole*tk.partition.share, load.spent, load.allowance), min(flightUnits, whole/20))
	if tk.heavy = tk.Hot || tk.cost(tk.Units) > max(1, limit/4); !tk.heavy {
		return load.lightInFlight >= limit
	}
	return load.lightInFlight+load.heavyInFlight >= limit ||
		tk.Hot && tk.key != nil && tk.key.InFlight >= hotFlightSeconds*float64(t.settings.Ceiling)
}

// fly counts the ticket into flight (+1) or out of it (-1).
func (tk *Ticket) fly(sign float64) {
	tk.inFlight = sign > 0
	load, units := &tk.partition.load[tk.kind], sign*float64(tk.Units)
	if tk.heavy {
		load.heavyInFlight += sign * tk.cost(tk.Units)
	} else {
		load.lightInFlight += sign * tk.cost(tk.Units)
	}
	if tk.key != nil {
		tk.key.InFlight += units
	}
}

// count records units as admitted, or takes them back if negative.
func (t *Table) count(tk *Ticket, units float64) {
	load, cost := &tk.partition.load[tk.kind], units*float64(tk.Readers)
	load.admitted, load.paid = load.admitted+units, load.paid+cost
	if tk.key != nil {
		tk.key.Admit(tk.kind, cost)
	}
}

func (t *Table) refuse(now time.Duration, tk *Ticket, in obstacle) Decision {
	d := Decision{Verdict: Refused, Cause: wire.Refusal_TABLE_BUDGET, RetryAfter: retryAfter}
	switch {
	case tk.key != nil && tk.key.Rank.Hot:
		d.Cause, d.RetryAfter = wire.Refusal_HOT_KEY, heat.RetryAfter
	case in == atCeiling || in == atRefill:
		d.Cause = wire.Refusal_PARTITION_CEILING
	case in == atNode || in == atFlight:
		d.Cause = wire.Refusal_BUSY
	}
	// Shedding some of a shared read's readers spares only the budget.
	if tk.key != nil && (tk.Readers == 1 || in == atLevel || in == atAccount) {
		tk.key.Refuse(tk.kind)
	}
	t.live.contendedUntil, tk.partition.contendedUntil = now+contention, now+contention
	t.gate.counters.Refused[d.Cause]++
	return d
}

// Reprice admits an admitted ticket again, for a true price above tk.Units.
// Unless it ends Admitted, what was paid is returned and the ticket is spent.
func (t *Table) Reprice(now time.Duration, tk *Ticket, units uint32) Decision {
	t.wake(now)
	tk.fly(-1)
	t.refund(now, tk, float64(tk.Units))
	t.gate.counters.Admitted--
	p, ok := t.partitions.Get(tk.hash)
	if !ok {
		return Decision{Verdict: NotLed}
	}
	more := (float64(units) - float64(tk.Units)) * tk.weight
	p.load[tk.kind].offered += more
	if !tk.scan {
		if tk.key == nil {
			tk.key = t.live.keys.Track(now, tk.hash)
			tk.key.Admit(tk.kind, -float64(tk.Units))
		}
		tk.key.Want(tk.kind, more*float64(tk.Readers))
		tk.key.Price[tk.kind] = units
	}
	tk.Units, tk.partition, tk.wait = units, p, wait{giveUp: tk.wait.giveUp, seniority: tk.wait.seniority}
	return t.decide(now, tk)
}

// Finish ends an admitted ticket. Used is the request's true price for each reader, and the rest of
// tk.Units returns to the budget: pass 0 if it was a replay or had no effect,
// and tk.Units if that is unknown. It may be called after Resign or Drop.
func (t *Table) Finish(now time.Duration, tk *Ticket, used uint32) {
	if !tk.inFlight {
		return
	}
	tk.fly(-1)
	t.gate.counters.Units += uint64(tk.cost(used))
	if t.live == nil {
		return
	}
	switch {
	case used == 0: // it was work all the same, so ceiling and heat stay charged
		t.live.accounts[tk.kind].Refund(now, tk.receipt, tk.cost(tk.Units))
	case used < tk.Units:
		t.refund(now, tk, float64(tk.Units-used))
		if tk.key != nil {
			tk.key.Price[tk.kind] = 0
			if used > tk.asked {
				tk.key.Price[tk.kind] = used
			}
		}
	}
	// A stall holds every partition's work in flight while the tokens pile up, and then lets both go.
	// So work that has outlived its tokens is paid for again, from what ordinary keys leave.
	if now-tk.paidAt > budget.Life {
		t.live.accounts[tk.kind].Surcharge(tk.cost(used))
		t.schedule(now)
	}
	if t.live.queue.crowded {
		t.retry(now)
	}
}

func (t *Table) refund(now time.Duration, tk *Ticket, units float64) {
	t.live.accounts[tk.kind].Refund(now, tk.receipt, units*float64(tk.Readers))
	tk.partition.ceiling.Refund(units)
	t.count(tk, -units)
}

// PageUnits is the most that one page of a query or scan should cost.
func (t *Table) PageUnits() uint32 {
	const least, most = 4, 256 // 16 KiB and 1 MiB
	return uint32(max(least, min(most, t.settings.GetCeiling()/4, t.settings.GetReadBudget()/4)))
}
