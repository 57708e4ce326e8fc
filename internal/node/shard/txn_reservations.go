package shard

import (
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/rpc/wire"
)

// reservations are the tickets of transactions' last steps, which a hot item admits before anything is locked for them. See journal/reservations.md.
//
// A ticket rests here, so it stands in nobody's way, and one that is never claimed is just dropped: its units are spent.
// Each is kept for at least staleLock, after which its transaction's locks are being given up.
type reservations struct {
	newer, older map[uint64]reserved
	turned       time.Duration // when newer was begun
}

type reserved struct {
	hash   uint64
	ticket admission.Ticket
}

func (r *reservations) age(now time.Duration) {
	if since := now - r.turned; since > 2*staleLock {
		*r = reservations{turned: now}
	} else if since > staleLock {
		*r = reservations{older: r.newer, turned: now}
	}
}

// keep answers a RESERVE. It has been admitted, unless that was left to the last step.
func (r *reservations) keep(s *server, c *call) {
	if admission.Rest(s.now, c.admitter, &c.ticket) {
		if r.age(s.now); r.newer == nil {
			r.newer = map[uint64]reserved{}
		}
		c.admitter, c.ticket.Handle = nil, nil
		r.newer[c.req.Step.Reservation] = reserved{c.req.Hash, c.ticket}
	}
	s.reply(c, &wire.Reply{Status: wire.Reply_DONE, ShortOfTokens: c.shortOfTokens}, 0)
}

// claim reports whether it has given a call that is paying the ticket that was reserved for it.
func (r *reservations) claim(now time.Duration, c *call) bool {
	id := c.req.Step.GetReservation()
	if id == 0 || c.req.Step.Is(wire.Step_RESERVE) {
		return false
	}
	r.age(now)
	held, found := r.newer[id]
	if !found {
		held, found = r.older[id]
	}
	delete(r.newer, id)
	delete(r.older, id)
	if !found || held.hash != c.req.Hash || held.ticket.Deferred > 0 && c.joinsNoCrowd() {
		return false
	}
	c.combines = c.combines || held.ticket.Deferred > 0 // it has paid the ceiling for only a share of an entry
	c.ticket = held.ticket
	c.ticket.Handle = c
	admission.Resume(&c.ticket)
	return true
}

// sparePartners takes a call that admission has not let through. If its router has locked other items, not knowing that this
// one is crowded, it is told so at once. It then unlocks them, and begins again with a reservation.
func sparePartners(s *server, g *group, c *call) {
	if c.req.Step.GetWouldReserve() && !c.req.Retry && admission.Crowded(s.now, g.table.admission, c.req.Hash) {
		s.tell(c, sentBack(g, c, wire.StepResult_CROWDED), 0)
	}
}
