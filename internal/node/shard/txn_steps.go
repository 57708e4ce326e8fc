package shard

import (
	"bytes"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// A transaction's steps are writes, and take the path of any other. This file has where they leave it. See journal/transactions.md.

// finish takes a step that carries out what has been decided. It passes admission by, and may use the last of the disks' reserves.
func finish(s *server, g *group, c *call) {
	switch step := c.req.Step; {
	case step.Role == wire.Step_FORGET:
		g.lead.settler.forget(c.req.Hash, step.Attempts)
		s.reply(c, &wire.Reply{Status: wire.Reply_DONE}, 0)
	case g.replica.AsLeader().HasRoom(wire.Fullness_EXHAUSTED):
		if held := g.lead.locks.of(c); held != nil && held.payer != nil && step.Refunds {
			admission.Undo(s.now, held.payer.admitter, &held.payer.ticket, held.price)
			held.payer = nil
		}
		g.lead.writes.add(c)
	default: // nothing at all can be logged. Whoever sent it will again
		s.refuseForRoom(g, c)
	}
}

// of returns the lock that a step's attempt has on its item, or nil.
func (t *locks) of(c *call) *heldLock {
	if held := t.current()[string(partition.Place(c.req.Table, c.req.Hash, c.req.Key))]; held != nil && held.Attempt == c.req.Step.Attempt {
		return held
	}
	return nil
}

// notePayer takes a PREPARE that has cost so much.
func notePayer(s *server, c *call, price uint32) {
	if g := s.tables.holder(c.req.Table, c.req.Hash); g.leads() && price > 0 {
		if held := g.lead.locks.of(c); held != nil {
			held.payer, held.price = c, price
		}
	}
}

// redirectsStep reports whether it has sent back a step that its router should take in another way.
func redirectsStep(s *server, g *group, c *call) bool {
	switch price, perSecond := c.req.Step.TablePrice, budgetFor(g, c.req); {
	case !c.req.Retry && partition.MissesCut(g.replica.State().Cuts, c.req.Step): // before it has paid
		sendBack(s, g, c, wire.StepResult_VOID)
	case uint64(price) > perSecond/2 && !c.req.Retry: // about what is there at one time
		reply := payFirst()
		if least := budget.LeastBudget(price); uint64(least) > perSecond {
			reply.Least = least
		}
		s.reply(c, reply, 0)
	case spoilsCrowd(s, g, c):
		sendBack(s, g, c, wire.StepResult_CROWDED)
	default:
		return false
	}
	return true
}

// emptiesCeiling reports whether the request writes for a transaction that costs more than a ceiling saves up.
func emptiesCeiling(req *wire.Request, ceiling uint64) bool {
	step := req.Step
	writes := (step.Is(wire.Step_PREPARE) || step.Is(wire.Step_DECIDE) || step.Is(wire.Step_RESERVE)) && !step.Reads
	return writes && uint64(max(req.Units, step.TablePrice, step.WholePrice)) > ceiling/2
}

func payFirst() *wire.Reply {
	return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY, PayFirst: true}
}

func budgetFor(g *group, step *wire.Request) uint64 {
	if step.Kind == wire.Request_GET || step.Step.Reads {
		return g.replica.State().Settings.ReadBudget
	}
	return g.replica.State().Settings.WriteBudget
}

// reprice carries on a call that costs more than it has paid. If all a transaction's items may be as dear as this one, and
// could then not be paid for at once, its router must first learn their prices. One by one they would outlast its locks.
func reprice(s *server, c *call, units uint32) {
	if items := uint64(c.req.Step.GetUnquoted()); items > 1 && !c.req.Retry {
		g := s.tables.holder(c.req.Table, c.req.Hash)
		if g != nil && items*uint64(units) > min(budgetFor(g, c.req), g.replica.State().Settings.Ceiling)/2 {
			s.reply(c, payFirst(), 0)
			return
		}
	}
	c.moveTo(paying)
	s.decided(c, c.admitter.Reprice(s.now, &c.ticket, units))
}

// spoilsCrowd reports whether a step would lock an item that many want, or keep a hot key's writes from sharing an entry.
func spoilsCrowd(s *server, g *group, c *call) bool {
	switch step := c.req.Step; {
	case step.Insists || c.req.Retry:
		return false
	case step.Role == wire.Step_PREPARE:
		return c.req.Announced || admission.Crowded(s.now, g.table.admission, c.req.Hash)
	}
	return c.team != nil && combines(g, c)
}

// inThrong reports whether several other writes to the call's item have just come, and are still under way.
// At twice the price, transactions would otherwise use up what the ceiling has saved before their key had proved hot.
func (c *call) inThrong() bool {
	other := c
	for range crowdedWaiters {
		if other = other.fellows.older; other == nil || !bytes.Equal(other.req.Key, c.req.Key) {
			return false
		}
	}
	return true
}

// joinsNoCrowd reports whether a write is a step that needs a log entry of its own.
func (c *call) joinsNoCrowd() bool {
	return c.team != nil || c.req.Step.Is(wire.Step_PREPARE) || c.req.Step.Is(wire.Step_QUOTE) || c.req.Step.GetReads()
}

// asCharged returns the request as admission is to see it. A transaction of reads pays for reads, even where it takes locks.
func asCharged(req *wire.Request) *wire.Request {
	kind := req.Kind
	if req.Step.GetReads() {
		kind = wire.Request_GET
	} else if req.Step.Is(wire.Step_PAY) {
		kind = wire.Request_WRITE
	}
	if kind != req.Kind {
		req = req.CloneVT()
		req.Kind = kind
	}
	return req
}

// sendBack ends a step of which nothing has been logged, so that its router can try in another way.
func sendBack(s *server, g *group, c *call, why wire.StepResult_Status) {
	s.reply(c, sentBack(g, c, why), 0)
}

func sentBack(g *group, c *call, why wire.StepResult_Status) *wire.Reply {
	result := &wire.StepResult{Status: why, Combines: combines(g, c), Cuts: wire.Cuts(g.replica.State().Cuts).Numbers()}
	return &wire.Reply{Status: wire.Reply_DONE, Body: encodeResult(result)}
}

func encodeResult(result *wire.StepResult) []byte {
	body, err := result.MarshalVT()
	must(err)
	return body
}
