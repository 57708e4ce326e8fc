package routing

import (
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// A hot anchor may wait for its limits, or be refused. Its partners would stay locked meanwhile, and their own reads and writes would wait.
// So it is admitted before they are locked, and its leader keeps that reservation for the last step. See journal/reservations.md.
//
// A reservation only saves time. If its leader has lost it, the last step is admitted like any other.
type reservation struct {
	part *part // nil if there is none
	id   uint64
}

// mustReserve reports whether the anchor is to be admitted before a part is locked. That costs a round trip, which is worth it only
// for a much colder part: a hot one is locked most of the time anyway.
func (a *attempt) mustReserve(p *part) bool {
	anchor := a.deciders[0]
	return a.heat(anchor) > outranks*a.heat(p) && a.reservation.part != anchor && a.Gate.Allows(level.Reservations)
}

// reserve has the anchor admitted, and then carries on preparing. Nothing can come of the step, so it has no ID, and is never in doubt.
func (a *attempt) reserve() {
	anchor := a.deciders[0]
	req := a.request(anchor, wire.Request_WRITE, &wire.Step{Role: wire.Step_RESERVE, Reservation: a.id, Reads: !a.writes, WholePrice: priceOf(a.parts)})
	req.Body, req.RequestId, req.SdkTry, req.Attempt = nil, nil, 0, 0
	a.send(anchor, req, a.deadline-2*lastTry, func(reply *wire.Reply) {
		if reply.Status == wire.Reply_DONE {
			a.reservation = reservation{anchor, a.id}
			a.prepare()
			return
		}
		a.stopped, a.refusal = anchor, reply
		a.abort()
		a.giveUp()
	})
}

// useReservation completes the last step. An attempt that ends sooner leaves the reservation to the next.
func (a *attempt) useReservation(step *wire.Step) {
	if anchor := a.deciders[0]; a.reservation.part == anchor {
		step.Reservation, a.reservation = a.reservation.id, reservation{}
	} else {
		step.WouldReserve = len(a.locked) > 0 && a.heat(anchor) == 0 && a.Gate.Allows(level.Reservations)
	}
}
