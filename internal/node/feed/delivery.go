package feed

import (
	"cmp"
	"slices"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/fairness/heatmap"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// payPatience is the longest that a batch waits for tokens. Its keys go on together, so this is what one can cost the others.
const payPatience = 20 * time.Millisecond

// A Delivery is a batch at the leader of an index's partition.
//
// Each part passes admission as a run of small writes to its key, until one is refused. They pay the budget for the entries,
// and the ceiling for the bytes that will be logged. What doesn't pay for a whole entry goes back to the sender as credit.
// So an entry of any size gets through in the end, on any budget.
type Delivery struct {
	From  string
	Batch *wire.FeedBatch

	gate     *admission.Table
	event    *wire.Preparation // that is in force, or nil
	lot      uint32            // the most units of one ticket
	deadline time.Duration
	wake     func()
	payments []Payment
}

// A Payment is for one part of a Delivery. It is the Handle of its tickets.
type Payment struct {
	d      *Delivery
	part   *wire.FeedPart
	ticket admission.Ticket

	price, paid uint32
	deferred    float64 // see admission.Ticket
	waiting     bool
	stopped     bool
	refusal     wire.Refusal
}

// NewDelivery takes a batch for a partition. It calls wake whenever Pay has more to do.
func NewDelivery(now time.Duration, dateMs int64, from string, b *wire.FeedBatch, st *wire.PartitionState, gate *admission.Table, wake func()) *Delivery {
	const lotsPerSecond = 20 // at the least, so that no ticket needs tokens to be gathered for it
	d := &Delivery{From: from, Batch: b, gate: gate, deadline: now + payPatience, wake: wake, payments: make([]Payment, len(b.Parts))}
	d.lot = uint32(min(max(min(st.Settings.WriteBudget, st.Settings.Ceiling)/lotsPerSecond, 1), budget.ModestUnits))
	if event := st.Settings.Preparation; event.InForce(dateMs) {
		d.event = event
	}
	for i, part := range b.Parts {
		p, bytes := &d.payments[i], len(part.Key)
		p.d, p.part, p.paid, p.stopped = d, part, part.Credit, !st.Desc.Range().Contains(part.Hash)
		for _, c := range part.Changes {
			if c.Units > 0 {
				p.price, bytes = p.price+c.Units, bytes+partition.LoggedBytes(c)
			}
		}
		p.deferred = max(0, 1-float64(bytes)/item.WriteUnitBytes/float64(max(p.price, 1)))
	}
	return d
}

// Pay pays what it can, and reports whether it has finished.
func (d *Delivery) Pay(now time.Duration) (finished bool) {
	finished = true
	for i := range d.payments {
		p := &d.payments[i]
		for !p.waiting && !p.stopped && p.paid < p.price {
			p.ticket = admission.Ticket{Handle: p, Deferred: p.deferred}
			timeout := max(d.deadline-now, time.Millisecond)
			req := &wire.Request{Kind: wire.Request_WRITE, Hash: p.part.Hash, Key: p.part.Key, Units: min(p.price-p.paid, d.lot), TimeoutMs: uint32(timeout.Milliseconds())}
			req.Noticed = p.part.Again && p.paid == p.part.Credit // or a key would grow hot by being refused
			req.Announced = p.part.OfHotKeys || d.event.NamesKey(req.Hash, req.Key)
			p.waiting = true
			if decision := d.gate.Admit(now, &p.ticket, req); decision.Verdict != admission.Waiting {
				p.settle(now, decision)
			}
		}
		finished = finished && !p.waiting && (p.stopped || p.paid >= p.price)
	}
	return finished
}

// Decided takes the verdict on a ticket that has waited.
func (p *Payment) Decided(now time.Duration, decision admission.Decision) {
	p.settle(now, decision)
	p.stopped = p.stopped || now >= p.d.deadline
	p.d.wake()
}

func (p *Payment) settle(now time.Duration, decision admission.Decision) {
	p.waiting = false
	if decision.Verdict != admission.Admitted {
		p.stopped, p.refusal = true, decision.Cause
		return
	}
	p.paid += p.ticket.Units
	p.d.gate.Finish(now, &p.ticket, p.ticket.Units)
}

// Record shows an operator's recorder what a Delivery that has finished paying has paid, and where it met a limit.
func (d *Delivery) Record(now time.Duration, r *heatmap.Recorder, desc *wire.Descriptor) {
	for i := range d.payments {
		p := &d.payments[i]
		e := heatmap.Event{
			Request:   &wire.Request{Kind: wire.Request_WRITE, Hash: p.part.Hash, Key: p.part.Key},
			Partition: desc, Hot: p.ticket.Hot, Took: now - (d.deadline - payPatience),
		}
		if e.Units = p.paid - p.part.Credit; e.Units > 0 {
			r.Record(now, e)
		}
		if p.refusal.OverALimit() && !p.part.Again { // the feed's own retries are no demand
			e.Refused, e.Units, e.Limit = true, min(p.price-p.paid, d.lot), p.ticket.Limit
			r.Record(now, e)
		}
	}
}

// covered returns the first changes, as far as they have been paid for, and the units that are left.
func (p *Payment) covered() (changes []*wire.FeedChange, left uint32) {
	n, left := 0, p.paid
	for ; n < len(p.part.Changes) && p.part.Changes[n].Units <= left; n++ {
		left -= p.part.Changes[n].Units
	}
	return p.part.Changes[:n], left
}

// Paid returns what is to be logged in a partition that has these hashes.
func (d *Delivery) Paid(hashes keyspace.Range) (parts []*wire.FeedPart) {
	for i := range d.payments {
		p := &d.payments[i]
		if changes, _ := p.covered(); len(changes) > 0 && hashes.Contains(p.part.Hash) {
			parts = append(parts, &wire.FeedPart{Hash: p.part.Hash, Key: p.part.Key, Changes: changes})
		}
	}
	return parts
}

// Answers returns the parts of the receipt, given the hashes for which what was Paid has been applied. If none has, that is nil.
func (d *Delivery) Answers(applied *keyspace.Range) []*wire.FeedReceipt_Part {
	answers := make([]*wire.FeedReceipt_Part, len(d.payments))
	for i := range d.payments {
		p := &d.payments[i]
		answers[i] = &wire.FeedReceipt_Part{Credit: p.paid, Refusal: p.refusal}
		if changes, left := p.covered(); applied != nil && applied.Contains(p.part.Hash) {
			answers[i].Taken, answers[i].Credit = uint32(len(changes)), left
		}
	}
	return answers
}

// News returns the announcement that the sender lacks, or nil. It needs one only to choose whom to refuse, and so only once it has met a limit.
func (d *Delivery) News() *wire.Preparation {
	limited := func(p Payment) bool { return p.refusal.OverALimit() }
	if d.Batch.AnnouncedMs == d.event.GetAnnouncedMs() || !slices.ContainsFunc(d.payments, limited) {
		return nil
	}
	return cmp.Or(d.event, new(wire.Preparation))
}

// Refuse stops a Delivery that has yet to pay.
func (d *Delivery) Refuse(cause wire.Refusal) {
	for i := range d.payments {
		d.payments[i].stopped, d.payments[i].refusal = true, cause
	}
}
