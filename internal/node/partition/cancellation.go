package partition

import (
	"slices"

	"heatsink/internal/data/item"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
)

// A cancellation is decided as a commit is: by one entry at the anchor, whose commitment then has every lock record it.
// So all of a transaction's items have the same outcome under its ID, or none has any. See journal/cancellations.md.

// cancel turns the evaluations of a decision's items into its cancellation, if one of them or of the prepared items has failed.
// It reports whether it has.
func (b *Basis) cancel(step *wire.Step, each ...*Evaluation) bool {
	if len(step.Reasons) == 0 || slices.ContainsFunc(each, (*Evaluation).overrules) {
		return false
	}
	reasons := wire.Reasons(slices.Clone(step.Reasons))
	for i, e := range each {
		if e.status == wire.StepResult_FAILED {
			reasons[step.Positions[i]] = wire.ReasonFor(e.Command.Result)
		}
	}
	if !reasons.Any() {
		return false
	}
	for _, e := range each {
		e.reasons = reasons
		b.recordOnly(e, wire.StepResult_DECIDED, reasons.Record(e.Command.Result))
	}
	if len(step.Locked) > 0 {
		each[0].Command.Commitments = []*wire.Commitment{{Attempt: step.Attempt, Locked: step.Locked, Reasons: reasons}}
	}
	return true
}

// overrules reports whether the step can decide nothing, whatever its items' conditions come to.
func (e *Evaluation) overrules() bool { return e.Replayed || e.status > wire.StepResult_FAILED }

// recordOnly has an evaluation record another result, and change nothing.
func (b *Basis) recordOnly(e *Evaluation, status wire.StepResult_Status, result []byte) {
	e.Command.Change, e.Command.Commitments, e.Command.Result, e.Body = nil, nil, result, result
	e.Outcome = b.stepOutcome(status, e.Outcome)
}

// onRecord returns the reasons if a step has found that its transaction was cancelled, and the commit time if it has found its commitment. That may outlast the ID's record.
func (b *Basis) onRecord(disk store.Reader, req *wire.Request, status wire.StepResult_Status, record []byte) (reasons wire.Reasons, commitUs uint64) {
	switch status {
	case wire.StepResult_REPLAYED:
		return wire.ReasonsIn(record), 0
	case wire.StepResult_DECIDED:
		made := CommitmentOf(disk, b.table, req.Hash, req.Step.Attempt)
		if made == nil { // it has been forgotten just now
			return wire.ReasonsIn(record), 0
		}
		return made.Reasons, made.CommitUs
	}
	return nil, 0
}

// maxReturnedBytes is wire.MaxStepBytes for the items that failed conditions return. No response has room for more, since their JSON is larger still.
const maxReturnedBytes = 32 << 20

// bound fails a step whose new rows are too large, and leaves out the returned items that are too many.
// Both depend on what is stored, so both go on record like any result.
func (b *Basis) bound(each []*Evaluation) {
	commits, size := !slices.ContainsFunc(each, (*Evaluation).falls), 0
	for _, e := range each {
		switch {
		case commits && e.Command.GetChange() != nil:
			if size += len(e.Command.Change.Row); size > wire.MaxStepBytes {
				b.recordOnly(e, wire.StepResult_FAILED, tooMuchRewritten)
			}
		case e.status == wire.StepResult_FAILED && !e.Replayed:
			if size += len(e.Command.Result); size > maxReturnedBytes {
				var result wire.WriteResult
				invariant.Hold(result.UnmarshalVT(e.Command.Result) == nil, "a result can be read")
				result.Item = nil
				b.recordOnly(e, e.status, marshal(&result))
			}
		}
	}
}

// sendBackIfTooLarge takes a step that would commit. Each index may add a copy of each row to its log entry, and a backup the old rows.
func (b *Basis) sendBackIfTooLarge(each []*Evaluation) {
	size := 0
	for _, e := range each {
		size += e.Command.SizeVT() + e.undoBytes
	}
	if size > wire.MaxStepBytes {
		b.sendBack(each)
	}
}

// boundReplays sends back a step whose records don't fit one reply. Several partitions may have made them, and merged since.
func (b *Basis) boundReplays(step *wire.Step, each []*Evaluation) {
	size := 0
	for _, e := range each {
		if e.Replayed {
			size += len(e.Body)
		}
	}
	if size > wire.MaxStepBytes && len(step.Reasons) > 0 && each[0].status != wire.StepResult_DECIDED {
		b.sendBack(each)
	}
}

func (b *Basis) sendBack(each []*Evaluation) {
	for _, e := range each {
		*e = Evaluation{Outcome: b.stepOutcome(wire.StepResult_TOO_LARGE, Outcome{})}
	}
}

var tooMuchRewritten = marshal(invalid(item.Invalid(wire.TooMuchRewritten)))

func (e *Evaluation) falls() bool { return e.status != wire.StepResult_OK }
