package routing

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"heatsink/internal/rpc/wire"
)

// Below level.WholeOutcomes, a cancellation is recorded only at the items that failed, each of which knows only its own reason.
// This file serves a cluster at that level, and the retries of what was recorded there.

// recordFailures ends an attempt of which every item has been looked at and paid for, and some prepared ones have failed.
// No client may hear of that until a failure is on record, where it stops every other attempt.
func (a *attempt) recordFailures() {
	a.locked = slices.DeleteFunc(a.locked, func(p *part) bool { return slices.Contains(a.failing, p) })
	a.abort()
	awaited := len(a.failing)
	for _, p := range a.failing {
		c := a.finishing(p.table, p.req.Hash, p.req.Key, &wire.Step{Role: wire.Step_ABORT, Attempt: a.id, RecordsFailure: true})
		c.deadline, c.answer = min(c.deadline, a.deadline), func(reply *wire.Reply) {
			if reply.Status == wire.Reply_DONE && len(reply.Body) > 0 {
				a.status = wire.StepResult_FAILED
			}
			a.doubted = a.doubted || c.outcome.doubts > 1
			switch awaited--; {
			case awaited > 0:
			case a.status == wire.StepResult_FAILED:
				a.conclude(a.status)
			default: // its lock had been taken for abandoned
				a.tryAgain(p)
			}
		}
		a.r.route(c)
	}
}

// gatherFailures answers with the failures that the items have on record, once some item has been found to have one.
func (t *transaction) gatherFailures() {
	t.forgetResults()
	t.gather(t.parts, func() {
		if slices.ContainsFunc(t.parts, func(p *part) bool { return p.result != nil }) {
			t.end(t.done(wire.TransactionResult_CANCELLED, false))
		} else { // it has been forgotten just now
			t.end(busy)
		}
	})
}

// keyedDigest goes by the tables' names, and not by their IDs or the order that follows from those, so that a retry is still known in a restored table.
// It covers the encoded keys, so it can't be worked out once one of the tables has gone.
func keyedDigest(parts []*part) (sum uint64) {
	for _, p := range parts {
		d := xxhash.NewWithSeed(uint64(p.index))
		_, _ = d.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, p.req.Digest), wire.WriteDigest(p.req.Body)))
		_, _ = d.Write(p.req.Key)
		sum += d.Sum64()
	}
	return sum
}
