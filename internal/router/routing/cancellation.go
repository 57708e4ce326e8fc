package routing

import (
	"time"

	"heatsink/internal/rpc/wire"
)

// recallPause is how long a question about a record waits to be asked again, once it has been refused.
const recallPause = 100 * time.Millisecond

// addReasons lets a decision cancel the transaction: it tells which prepared items have failed, and where the deciders' reasons go.
func (a *attempt) addReasons(decision *wire.Step) {
	decision.Reasons = make(wire.Reasons, len(a.parts))
	for _, p := range a.failing {
		decision.Reasons[p.index] = wire.ReasonFor(p.result.Body)
	}
	for _, p := range a.deciders {
		decision.Positions = append(decision.Positions, byte(p.index))
	}
}

// hear takes the reasons in a step's result, if it has any.
func (t *transaction) hear(result *wire.StepResult) {
	if len(result.GetReasons()) > 0 {
		t.reasons = result.Reasons
	}
}

// recall returns a request for what an item has on record under the transaction's ID. No limit refuses it, if there is a record.
func (t *transaction) recall(p *part) *wire.Request {
	step := &wire.Step{Role: wire.Step_RECALL, Attempt: t.r.random.Uint64(), Digest: t.digest, OtherDigest: t.otherDigest, PatienceMs: uint32(turnPatience.Milliseconds())}
	req := t.request(p, wire.Request_WRITE, step)
	req.Retry = true
	return req
}

// cancelled answers with the cancellation that is on record. Unless this attempt has made it, whatever it has
// evaluated is of a later moment, and is dropped.
func (t *transaction) cancelled(byThisAttempt bool) {
	var lacking []*part
	for _, p := range t.parts {
		if !byThisAttempt && wire.ReasonsIn(p.result.GetBody()) == nil {
			p.result = nil
		}
		if p.result == nil && t.reasons.HasDetail(p.index) {
			lacking = append(lacking, p)
		}
	}
	t.gather(lacking, func() {
		for _, p := range t.parts {
			p.result = &wire.TransactionResult_Part{Body: t.reasons.Explain(p.index, p.result.GetBody()), Units: max(p.result.GetUnits(), p.leastPrice())}
		}
		t.end(t.done(wire.TransactionResult_CANCELLED, false))
	})
}

// gather gives each part its record for a result, unless its leader has shown that there is none. If time runs out first, it ends the transaction.
func (t *transaction) gather(parts []*part, then func()) {
	t.each(parts, t.deadline, t.recall, func(replies []*wire.Reply) {
		var left []*part
		for i, p := range parts {
			switch result := resultIn(replies[i]); {
			case replies[i].Status == wire.Reply_NO_TABLE:
				t.end(blame(p, replies[i]))
				return
			case result == nil || result.Status == wire.StepResult_CONFLICT:
				left = append(left, p)
			case result.Status == wire.StepResult_REPLAYED || result.Status == wire.StepResult_FAILED:
				p.result = result.Parts[0]
			}
		}
		switch {
		case left == nil:
			then()
		case t.r.now+recallPause < t.deadline-lastAttempt:
			t.r.at(t.r.now+recallPause, func() { t.gather(left, then) })
		default:
			t.end(blame(left[0], unasked))
		}
	})
}
