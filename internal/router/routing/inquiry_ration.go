package routing

import (
	"time"

	"heatsink/internal/rpc/wire"
)

// rationLasts is how long a node's word on its gap holds. It outlasts the longest gap.
const rationLasts = 2 * time.Second

// rationed is for a hot key's write that comes between its router's turns.
var rationed = &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY, RetryAfterMs: hotKey.RetryAfterMs, Rationed: true}

// A ration keeps the gap that a node asks for between batches that only inquire (intake.InquiryRation).
//
// Questions wait for that long, up to wire.InquiryWait and as far as their clients' pools allow, and leave sooner if any other batch does.
// A longer gap than that gives the router one turn in each. Between turns, hot keys' writes get a 503 at once, which needs no question,
// since it says nothing of earlier attempts.
type ration struct {
	gap, until time.Duration
	nextTurn   time.Duration
}

func (t *ration) hear(now, gap time.Duration) { t.gap, t.until = gap, now+rationLasts }

func (t *ration) gapAt(now time.Duration) time.Duration {
	if now < t.until {
		return t.gap
	}
	return 0
}

// allows reports whether a call may begin to gather an inquiry. An SDK's last attempt is what its application sees, and so may take the next turn early.
// A write that is in doubt can't be refused unasked, and a key that isn't hot doesn't pay for those that are.
func (t *ration) allows(now time.Duration, c *call) bool {
	gap := t.gapAt(now)
	return gap <= wire.InquiryWait || now >= t.nextTurn || c.req.LastAttempt && now+gap >= t.nextTurn ||
		c.outcome.inDoubt() || c.grounds() != wire.Refusal_HOT_KEY
}

// wait is for how long a question is to wait for another batch.
func (t *ration) wait(now time.Duration) time.Duration { return min(t.gapAt(now), wire.InquiryWait) }

// spend takes a batch that has left alone, and whose first question came at that time.
func (t *ration) spend(began time.Duration) {
	if gap := t.gapAt(began); gap > wire.InquiryWait {
		t.nextTurn = min(max(t.nextTurn, began), began+gap) + gap
	}
}
