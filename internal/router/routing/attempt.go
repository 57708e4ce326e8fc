package routing

import (
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// A step may wait its turn for a lock only if its attempt holds none that comes later in the order of items. Such waits can't form a cycle.
	// It is still less than the age at which nodes take the attempt's own locks for abandoned.
	turnPatience = 700 * time.Millisecond
	// Any other step waits about as long as a lock usually lasts. Then its attempt lets go of everything, and the next takes that item in its turn.
	briefPatience, stepsPerLock = 10 * time.Millisecond, 4
	// A transaction is cancelled if it meets a conflict after trying for so long. That outlasts the locks of a router that has died.
	conflictLimit = 1200 * time.Millisecond
	// No attempt begins with less time left than lastAttempt.
	lastAttempt = 5 * lastTry
)

// An attempt is one run of two-phase commit. It prepares the items that aren't deciders, each of which is then locked. Then the deciders
// are written in one log entry, and that entry is the decision. They are never locked, and the first of them is the anchor.
//
// Only the router that sends that step knows whether it has. So this one may abort its locks until then, and afterwards only on the anchor's word.
type attempt struct {
	*transaction
	id, epoch uint64
	cuts      map[uint64]*wire.CutNumbers // by table
	missedCut bool                        // a partition is at a later one
	deciders  []*part
	hot, cold []*part       // yet to be prepared
	failing   []*part       // those of locked whose failures are not yet on record
	locked    []*part       // or perhaps locked
	stepTime  time.Duration // of its first prepare of a cold item, which as a rule has waited for no lock
	awaited   int           // replies to those being prepared

	afterUs uint64 // the latest timestamp among its locks, and then its commit time

	status  wire.StepResult_Status // the last of the final ones that its steps have met, in their order
	stopped *part                  // the first that could not be prepared
	refusal *wire.Reply            // that one's, if another attempt would do no better
}

// try begins an attempt once all its items have leaders, so that none is locked while another waits out a failover.
func (t *transaction) try() {
	for _, p := range t.parts {
		if leader := p.table.routes.at(p.req.Hash).leader; leader == nil || leader.silent(t.r.now, false) {
			t.send(p, &wire.Request{Kind: wire.Request_PROBE, Hash: p.req.Hash}, t.deadline-lastAttempt, func(reply *wire.Reply) {
				if reply.Status == wire.Reply_DONE {
					t.try()
				} else {
					t.refuse(p, reply)
				}
			})
			return
		}
	}
	t.attempts++
	t.forgetResults()
	a := &attempt{transaction: t, id: t.r.random.Uint64()}
	a.deciders, a.hot, a.cold = t.divide()
	if anchor := a.deciders[0]; len(a.deciders) < len(t.parts) && stalled(t.r.now, anchor) {
		t.refuse(anchor, hotKey)
		return
	}
	a.epoch = a.deciders[0].table.epoch
	if len(a.deciders) < len(t.parts) {
		a.cuts = chooseCuts(t.parts)
	}
	a.prepare()
}

// stalled reports whether the router would now refuse a write of a hot part by itself. Preparing the others would then be work for nothing.
func stalled(now time.Duration, p *part) bool {
	write := call{req: p.req, step: true, outcome: outcome{write: true}}
	return write.hot() && (p.table.flights.full(now, &write) || p.table.routes.at(p.req.Hash).leader.silent(now, true))
}

// tryAgain follows an attempt that a part has stopped.
func (t *transaction) tryAgain(obstacle *part) {
	inTime := t.r.now < t.deadline-lastAttempt && (!obstacle.contended || t.attempts <= 1 || t.r.now < t.began+conflictLimit)
	// With no pause, its prepares would arrive with its aborts, and take its locks again ahead of those who wait for them.
	switch pause := time.Duration(max(0, t.attempts-1)) * time.Millisecond; {
	case inTime && pause == 0:
		t.try()
	case inTime:
		t.r.at(t.r.now+pause+time.Duration(t.r.random.Int64N(int64(pause))), t.try)
	case obstacle.contended:
		t.forgetResults()
		obstacle.result = &wire.TransactionResult_Part{Conflict: true}
		t.denyUnlessSeen(t.done(wire.TransactionResult_CANCELLED, false))
	default:
		t.end(blame(obstacle, busy))
	}
}

func (a *attempt) step(role wire.Step_Role, inTurn bool) *wire.Step {
	patience := turnPatience
	if !inTurn { // at random, so that of two that wait for each other only one gives up
		brief := max(briefPatience, stepsPerLock*a.stepTime)
		patience = min(brief+time.Duration(a.r.random.Int64N(int64(brief))), turnPatience/2)
	}
	return &wire.Step{Role: role, Attempt: a.id, Epoch: a.epoch, Digest: a.digest, OtherDigest: a.otherDigest, Reads: !a.writes, PatienceMs: uint32(patience.Milliseconds())}
}

func (p *part) party() *wire.Party {
	return &wire.Party{Table: p.req.Table, Hash: p.req.Hash, Hosts: p.table.routes.at(p.req.Hash).route.Desc.Addresses()}
}

// prepare sends the next wave. The hot items go first, one at a time, and then those of tables that are short of tokens.
// So no other is locked while they are waited for.
func (a *attempt) prepare() {
	var wave []*part
	switch {
	case len(a.hot) > 0 && a.mustReserve(a.hot[0]), len(a.hot) == 0 && len(a.cold) > 0 && a.mustReserve(a.cold[0]):
		a.reserve()
		return
	case len(a.hot) > 0:
		wave, a.hot = a.hot[:1], a.hot[1:]
	case a.ofHotKey && slices.ContainsFunc(a.cold, a.short):
		a.payForPartners()
		return
	case slices.ContainsFunc(a.cold, a.short):
		wave = slices.DeleteFunc(slices.Clone(a.cold), func(p *part) bool { return !a.short(p) })
		a.cold = slices.DeleteFunc(a.cold, a.short)
	case len(a.cold) > 0:
		wave, a.cold = a.cold, nil
	default:
		a.decideIfClaimed()
		return
	}
	a.awaited = len(wave)
	anchor, began := a.deciders[0].party(), a.r.now
	for _, p := range wave {
		step := a.step(wire.Step_PREPARE, len(wave) == 1 && a.inTurn(wave))
		step.Anchor, step.Insists = anchor, a.heat(p) > 0 || !a.writes || a.heat(a.deciders[0]) > 0
		step.WholePrice = priceOf(a.parts)
		step.Cuts = a.cuts[p.table.id]
		req := a.request(p, wire.Request_WRITE, step)
		// It is a hot key's load, and so gives way in windows and inboxes.
		req.Announced = req.Announced || a.deciders[0].req.PaysFirst()
		a.send(p, req, a.deadline-2*lastTry, func(reply *wire.Reply) {
			if a.stepTime == 0 && a.heat(p) == 0 {
				a.stepTime = a.r.now - began
			}
			a.prepared(p, reply)
		})
	}
}

// inTurn reports whether a step on these parts may wait long. It doesn't keep a cold item locked for that, unless it has failed twice without.
func (a *attempt) inTurn(parts []*part) bool {
	first := slices.MinFunc(parts, compareParts)
	return !slices.ContainsFunc(a.locked, func(p *part) bool { return compareParts(p, first) > 0 || a.attempts <= 2 && a.heat(p) == 0 })
}

func (a *attempt) prepared(p *part, reply *wire.Reply) {
	result := resultIn(reply)
	a.hear(result)
	a.afterUs = max(a.afterUs, reply.TimestampUs)
	for _, priced := range result.GetParts() {
		a.notePrice(p, priced.Units)
	}
	switch status := result.GetStatus(); {
	case result == nil:
		if reply.Status == wire.Reply_UNKNOWN {
			a.locked = append(a.locked, p)
		}
		if a.refusal == nil {
			a.stopped, a.refusal = p, reply
		}
	case result.InLock:
		p.result, a.failing, a.locked = result.Parts[0], append(a.failing, p), append(a.locked, p)
	case status <= wire.StepResult_FAILED:
		p.result, a.status, a.locked = result.Parts[0], max(a.status, status), append(a.locked, p)
	case final(status):
		p.result, a.status = result.Parts[0], max(a.status, status)
	default:
		if status == wire.StepResult_VOID { // an earlier try may have come before the cut
			a.locked = append(a.locked, p)
		}
		if a.learn(p, result); a.stopped == nil {
			a.stopped = p
		}
	}
	if result.GetSlow() {
		a.renewLater(p)
	}
	goesOn := a.stopped == nil && a.status == wire.StepResult_OK
	if !goesOn { // at once, since another of the wave may be waiting out a failover
		a.abort()
	}
	switch a.awaited--; {
	case a.awaited > 0:
	case goesOn:
		a.prepare()
	default:
		a.giveUp()
	}
}

// learn takes the reason for which a step was sent back.
func (a *attempt) learn(p *part, result *wire.StepResult) {
	a.learnCuts(p, result)
	switch result.Status {
	case wire.StepResult_CONFLICT:
		p.contended = true
	case wire.StepResult_CROWDED:
		p.sentBack = true
	case wire.StepResult_TOO_LARGE:
		a.tooLarge = true
		return
	default:
		return
	}
	a.crowds.note(a.r.now, keyOf(p), result)
}

// giveUp ends an attempt that has decided nothing, and never will.
func (a *attempt) giveUp() {
	switch {
	case final(a.status):
		a.conclude(a.status)
	case a.refusal != nil:
		a.refuse(a.stopped, a.refusal)
	default:
		a.tryAgain(a.stopped)
	}
}

// decide sends the last step. If the transaction only reads, that step only looks at its items while the others are locked.
func (a *attempt) decide() {
	anchor, role := a.deciders[0], wire.Step_DECIDE
	if !a.writes {
		role = wire.Step_REVIEW
	}
	step := a.step(role, a.inTurn(a.deciders))
	step.Insists = !a.writes || slices.ContainsFunc(a.deciders, func(p *part) bool { return p.sentBack })
	if a.useReservation(step); a.writes {
		a.addReasons(step)
		step.AfterUs = a.afterUs
	}
	for _, p := range a.deciders[1:] {
		step.Others = append(step.Others, &wire.Step_Item{Hash: p.req.Hash, Key: p.req.Key, Body: p.req.Body, Units: p.leastPrice(), Heat: p.req.Heat, Shed: p.req.Shed, Follows: p.follows})
	}
	for _, p := range a.locked {
		named := func(party *wire.Party) bool { return party.Table == p.req.Table && party.Hash == p.req.Hash }
		if role == wire.Step_DECIDE && !slices.ContainsFunc(step.Locked, named) {
			step.Locked = append(step.Locked, p.party())
		}
	}
	step.Cuts = a.cuts[anchor.table.id]
	var c *call
	c = a.send(anchor, a.request(anchor, wire.Request_WRITE, step), a.deadline, func(reply *wire.Reply) {
		a.decided(role == wire.Step_DECIDE, reply, c.outcome.inDoubt())
	})
}

// decided takes the last step's reply. Doubted says that one of its tries got none.
func (a *attempt) decided(decisive bool, reply *wire.Reply, doubted bool) {
	anchor, result := a.deciders[0], resultIn(reply)
	if result == nil {
		if decisive && reply.Status != wire.Reply_REFUSED && reply.Status != wire.Reply_NO_TABLE {
			a.end(unanswered) // the locks' leaders will ask the anchor
			return
		}
		a.stopped, a.refusal = a.deciders[reply.Part], reply
		a.abort()
		a.giveUp()
		return
	}
	anchor.table.epoch = max(anchor.table.epoch, result.Epoch)
	status := result.Status
	a.hear(result)
	if status == wire.StepResult_OK || final(status) {
		for i, part := range result.Parts {
			a.deciders[i].result = part
		}
		a.status = max(a.status, status)
	} else {
		a.stopped = a.deciders[result.Item]
		a.learn(a.stopped, result)
	}
	switch {
	case decisive && (status == wire.StepResult_OK || status == wire.StepResult_DECIDED):
		a.afterUs = reply.TimestampUs
		a.carryOut()
	case !decisive || !doubted || status == wire.StepResult_VOID:
		a.abort()
	default: // what stops the lost try is a record or a date, and neither lasts for ever. The locks' leaders will make the attempt void
	}
	if a.stopped == nil {
		a.conclude(a.status)
	} else {
		a.giveUp()
	}
}
