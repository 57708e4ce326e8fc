package shard

import (
	"cmp"
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
)

// A call is one request on its way through the shard. Its stage says what it needs next:
//
//	arrived → checked → paying → cleared → logged → cleared → ended    a write
//	arrived → checked → paying → cleared → ended                       a read
//	arrived → checked → ended                                          a probe for a request ID
//	cleared → logged → cleared → ended                                 a bar, or a transaction's last step: they are free
//
// Whenever a step comes to nothing, as after a split, the call goes back to route, which carries on from its stage.
// So it never pays twice.
type call struct {
	req    *wire.Request
	client Client
	stage  callStage // only moveTo changes it
	// Its router has had the reply. A write that is overdue gets that early, and ends only when its queue or job comes to it.
	told bool

	arrived     time.Duration
	replicating time.Duration // when it last began to wait for followers, or zero
	deadline    time.Duration
	evaluateBy  time.Duration // when an admitted write is refused, since it might otherwise end as unknown; or zero
	patience    time.Duration // when a hot key's call gives up on the queue that it is in, or zero
	watch       *stopwatch    // nil unless the request is timed

	// What it holds, and release gives back.
	admitter *admission.Table // that has its ticket, from paying on. It is nil for a call that is free
	ticket   admission.Ticket
	bulk     uint32 // the units that it has of the shard's
	among    *bars  // that count it, if any

	paced         uint32  // the units that its partition's pace has counted for it
	awaitedTokens bool    // for however long
	result        *result // of a read that is waiting to pay its true price
	wasCut        bool    // of a page's read: it was more than the ceiling takes at once, and its next try reads all

	// Of a write.
	fellows    fellows
	standing   standing
	passedOver bool          // its item's queue has found it to repeat a write that is ahead of it
	combines   bool          // it joins its key's crowd
	crowdGap   time.Duration // between that crowd's entries, once it is in one
	leftCrowd  bool          // it joins none, since the ceiling had no room for the last one's entry

	// Of a transaction's step.
	team          *team  // that it is a member of, if any
	shortOfTokens bool   // it has waited long for them
	stamp         []byte // of a read
}

// A callStage is how far a call has got.
type callStage uint8

const (
	arrived callStage = iota // its request ID may have a result on record
	checked                  // it has none, or isn't worth a search before admission
	paying                   // admission is deciding on its price, perhaps on a higher one than it has paid
	cleared                  // it may be read, or evaluated and logged
	resting                  // it has paid, and waits for a lock, a cut or its team. Meanwhile its ticket stands in nobody's way
	logged                   // its entry has been proposed, and has yet to be applied
	inDoubt                  // it has ended, but its entry may yet be applied
	ended                    // it holds nothing any more
)

// mayFollow has a bit for each stage that can come after another. So a call ends once, is logged only when it has paid,
// and is neither refused nor done while its entry may yet be applied.
var mayFollow = [ended + 1]uint8{
	arrived: 1<<checked | 1<<ended,
	checked: 1<<paying | 1<<ended,
	paying:  1<<cleared | 1<<ended,
	cleared: 1<<checked | 1<<paying | 1<<resting | 1<<logged | 1<<ended,
	resting: 1<<cleared | 1<<ended,
	logged:  1<<cleared | 1<<inDoubt,
}

// firstStage lets a request pass admission by if no budget pays for it.
func firstStage(req *wire.Request) callStage {
	if req.Step.Finishes() || req.Step.Is(wire.Step_STAMP) || req.Bar != 0 || req.Kind == wire.Request_HISTORY {
		return cleared
	}
	return arrived
}

// moveTo makes every change of stage.
func (c *call) moveTo(next callStage) {
	invariant.Hold(mayFollow[c.stage]&(1<<next) != 0, "a call's stages come in their order")
	if next == logged {
		invariant.Hold(!c.told, "no write is logged after its reply")
		invariant.Hold(c.standing == wanted, "no attempt is logged after its retry may have been throttled")
	}
	if c.stage == resting {
		admission.Resume(&c.ticket)
	}
	c.stage = next
}

// inLog reports whether the call's entry may yet be applied.
func (c *call) inLog() bool { return c.stage == logged || c.stage == inDoubt }

// rest begins a wait for a lock, a cut or a team, in which the call is not refused as impatient. One without a ticket stays cleared.
func (c *call) rest(s *server) {
	if c.stage == cleared && admission.Rest(s.now, c.admitter, &c.ticket) {
		c.moveTo(resting)
	}
	c.patience, c.replicating = 0, 0
	c.watch.enter(s.now, phaseQueue)
	s.bulk.count(c, 0)
}

// resume ends that wait, if there is one.
func (c *call) resume() {
	if c.stage == resting {
		c.moveTo(cleared)
	}
}

// expired reports whether the call may wait no longer.
// A write that came too late gets no time at all: its retry may have been told that no attempt was under way.
func (c *call) expired(now time.Duration) bool {
	return c.told || c.giveUp() != 0 && now > c.giveUp() || c.req.Kind == wire.Request_WRITE && c.req.TimeoutMs == wire.TimedOut
}

func (c *call) giveUp() time.Duration {
	if c.req.TimeoutMs == 0 {
		return c.patience
	}
	return earliest(cmp.Or(c.evaluateBy, c.deadline), c.patience)
}

// flow is that of the call in a queue that tables share. Until admission has seen it, the router's word counts.
func (c *call) flow() queue.Flow {
	return queue.Flow{ID: c.req.Table, Hot: c.ticket.Hot || c.admitter == nil && c.req.PaysFirst()}
}

// wait starts the call's wait in a queue, and returns its place there.
func (c *call) wait(now time.Duration, cost uint32) queue.Request {
	if c.ticket.Impatient || c.admitter == nil && c.req.Heat > 0 {
		c.patience = now + queue.HotPatience
	}
	return queue.Request{Flow: c.flow(), Cost: int64(cost)}
}
