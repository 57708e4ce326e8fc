package partition

import (
	"bytes"
	"math"
	"slices"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
)

// An Item is one as the log will leave it.
type Item struct {
	Row  []byte
	Lock *wire.Lock // nil unless a transaction has prepared it
	// Straddled has the scopes in which a lock of its partition key straddles the kept cut. See Straddles.
	Straddled uint32
}

// After returns the item as a command, which may be nil, leaves it.
func (it Item) After(cmd *wire.WriteCommand) Item {
	if change := cmd.GetChange(); change != nil {
		it.Row = change.Row
	}
	if cmd.GetLock() != nil || cmd.GetUnlock() {
		it.Lock = cmd.Lock
	}
	return it
}

// EvaluateOn is Evaluate for an item that may be locked, and a request that may be a step of a transaction.
// A bar waits only for a lock under its own ID, which it would be too late to stop.
func (b *Basis) EvaluateOn(disk store.Reader, req *wire.Request, it Item, paid uint32, maxEffort int) Evaluation {
	step := req.Step
	switch {
	case step == nil && (it.Lock == nil || req.Bar != 0 && !bytes.Equal(preparedIn(it.Lock).RequestId, req.RequestId)):
		return b.Evaluate(disk, req, it.Row, paid, maxEffort)
	case step.Is(wire.Step_QUOTE):
		return b.quote(disk, req, it.Row, maxEffort)
	case it.Lock != nil && step != nil && it.Lock.Attempt == step.Attempt:
		return b.evaluateOwnLock(req, it, maxEffort)
	case step.Releases(): // it is logged all the same, since only that shows that no later leader has the lock
		return Evaluation{Command: b.inert(req), Effort: lookupEffort}
	case it.Lock != nil || CutAwaited(b.cuts, step) != nil || it.Straddled != 0 && FollowsCuts(b.cuts, step):
		return Evaluation{Outcome: Outcome{Waits: true}, Effort: visitEffort}
	}
	e := b.evaluateUnlocked(disk, req, it.Row, paid, maxEffort)
	if e.Effort > maxEffort || !e.decided() {
		return e
	}
	e.undoBytes = b.UndoBytes(it.Row)
	status := b.statusOf(disk, req, e.Outcome, e.Command != nil)
	e.reasons, e.CommitUs = b.onRecord(disk, req, status, e.Body)
	switch {
	case e.Replayed || e.Command == nil:
	case step.Role == wire.Step_RECALL: // only an entry shows that no later leader has a record
		e.Command, e.Units = b.inert(req), 0
	case status == wire.StepResult_VOID:
		e.Command, e.Units = nil, 0
	case step.Role == wire.Step_PREPARE:
		e.Command = b.locking(req, e.Command)
		e.inLock, e.slow = true, e.Command.Lock.Slow
	case status == wire.StepResult_FAILED: // it is recorded, like any write's
	case step.Role == wire.Step_REVIEW || status != wire.StepResult_OK:
		e.Command = b.inert(req)
	case len(step.Locked) > 0:
		e.Command.Commitments, e.Command.AfterUs = []*wire.Commitment{{Attempt: step.Attempt, Locked: step.Locked}}, step.AfterUs
	}
	e.Outcome = b.stepOutcome(status, e.Outcome)
	if len(step.Others) == 0 {
		b.cancel(step, &e)
	}
	return e
}

// decided reports whether the outcome is a result, and not a reason to wait or to refuse.
func (o Outcome) decided() bool { return !o.Waits && !o.Underpaid && !o.NoRoom && o.Refusal == 0 }

// inert returns a command that does nothing. That it takes effect shows that its evaluation still held.
func (b *Basis) inert(req *wire.Request) *wire.WriteCommand {
	return &wire.WriteCommand{Hash: req.Hash, Key: req.Key, Fence: b.Fence}
}

// evaluateUnlocked returns what a step would come to as a lone write, or a lone read.
func (b *Basis) evaluateUnlocked(disk store.Reader, req *wire.Request, stored []byte, paid uint32, maxEffort int) Evaluation {
	if !req.Step.Reads {
		return b.Evaluate(disk, req, stored, paid, maxEffort)
	}
	e := Evaluation{Outcome: Get(stored), Effort: lookupEffort + len(stored)/bytesPerEffort}
	if e.Units *= wire.TransactionPrice; e.Units > paid {
		e.Body, e.Underpaid = nil, true
	} else if !e.Disputed {
		e.Command = b.inert(req)
	}
	return e
}

// quote answers with what a step would cost, and has no effect. A replay is free.
func (b *Basis) quote(disk store.Reader, req *wire.Request, stored []byte, maxEffort int) Evaluation {
	e := b.evaluateUnlocked(disk, req, stored, math.MaxUint32, maxEffort)
	if e.Replayed {
		e.Units = 0
	}
	quoted := b.stepOutcome(wire.StepResult_OK, Outcome{Units: e.Units})
	quoted.Units = 1
	return Evaluation{Outcome: quoted, Effort: e.Effort}
}

// isQuoted reports whether a step, which may be nil, comes from a router that has asked for quotes. Its units then include those of its indexes.
func isQuoted(step *wire.Step) bool { return step.GetPlainDigest() && step.Unquoted == 0 }

// statusOf takes what a step would have come to as a lone write.
func (b *Basis) statusOf(disk store.Reader, req *wire.Request, o Outcome, logged bool) wire.StepResult_Status {
	step := req.Step
	void := step.Role != wire.Step_PREPARE && step.Epoch < b.epoch || MissesCut(b.cuts, step)
	if len(step.Locked) > 0 && (o.Replayed || void) {
		if _, decided := disk.Get(commitmentPlace(b.table, req.Hash, step.Attempt)); decided {
			return wire.StepResult_DECIDED
		}
	}
	switch failed := !step.Reads && hasFailed(o.Body); {
	case o.Replayed && bytes.Equal(o.Body, mismatch):
		return wire.StepResult_MISMATCH
	case o.Replayed && (!failed || wire.ReasonsIn(o.Body) != nil):
		return wire.StepResult_REPLAYED
	case (void || step.Role == wire.Step_RECALL) && !o.Replayed:
		return wire.StepResult_VOID
	case !logged && !o.Replayed:
		return wire.StepResult_REJECTED
	case failed:
		return wire.StepResult_FAILED
	}
	return wire.StepResult_OK
}

func hasFailed(body []byte) bool {
	var result wire.WriteResult
	return result.UnmarshalVT(body) != nil || result.Status != wire.WriteResult_OK
}

// stepOutcome wraps an item's outcome in a wire.StepResult.
func (b *Basis) stepOutcome(status wire.StepResult_Status, o Outcome) Outcome {
	o.Body = marshal(&wire.StepResult{
		Status: status, Epoch: b.epoch, Cuts: b.cutsToTell(status), InLock: o.inLock && status == wire.StepResult_FAILED, Reasons: o.reasons, Slow: o.slow,
		Parts: []*wire.TransactionResult_Part{{Body: o.Body, Units: o.Units}},
	})
	o.status = status
	return o
}

// recallStep is Recall for a step, given what that found. That an attempt is void is final too.
func (b *Basis) recallStep(disk store.Reader, req *wire.Request, first Outcome) (Outcome, bool) {
	status := b.statusOf(disk, req, first, true)
	first.reasons, first.CommitUs = b.onRecord(disk, req, status, first.Body)
	if req.Step.Is(wire.Step_RECALL) {
		return b.stepOutcome(status, first), first.Replayed
	}
	// A failure has to be evaluated, for the reasons of the other items or for the attempt's own lock.
	return b.stepOutcome(status, first), status > wire.StepResult_FAILED
}

// locking turns a write's command into one that keeps it in a lock. A failure is kept there too, so that all the reasons for a cancellation hold at one moment.
func (b *Basis) locking(req *wire.Request, write *wire.WriteCommand) *wire.WriteCommand {
	if write.Change != nil { // the rest depends on the layout, which may change before the commit
		write.Change = &wire.Change{Row: write.Change.Row}
	}
	slow := req.PageStep == wire.PageStep_LATER_READ || uint64(req.Step.WholePrice) > b.ceiling/2 // which is all that a ceiling saves up
	lock := &wire.Lock{Attempt: req.Step.Attempt, Epoch: req.Step.Epoch, Anchor: req.Step.Anchor, Write: marshal(write), Slow: slow}
	lock.Cuts = req.Step.Cuts
	write = b.inert(req)
	write.Lock = lock
	return write
}

// preparedIn returns the command that would commit a lock.
func preparedIn(lock *wire.Lock) *wire.WriteCommand {
	prepared := new(wire.WriteCommand)
	invariant.Hold(prepared.UnmarshalVTUnsafe(lock.Write) == nil, "a lock holds a command")
	return prepared
}

// evaluateOwnLock works out a step on an item that its attempt has locked. None can fail.
func (b *Basis) evaluateOwnLock(req *wire.Request, it Item, maxEffort int) Evaluation {
	e := Evaluation{Effort: lookupEffort + (len(it.Row)+len(it.Lock.Write))*b.layout.copies()/bytesPerEffort}
	if e.Effort > maxEffort {
		return e
	}
	prepared := preparedIn(it.Lock)
	e.Command = b.inert(req)
	switch req.Step.Role {
	case wire.Step_COMMIT:
		if e.Command, prepared.Fence = prepared, b.Fence; prepared.Change != nil {
			prepared.Change = b.layout.written(req.Key, decodeRow(it.Row), decodeRow(prepared.Change.Row))
		}
		e.Command.AfterUs = req.Step.AfterUs
	case wire.Step_ABORT:
		if reasons := wire.Reasons(req.Step.Reasons); len(reasons) > 0 {
			e.Command, prepared.Fence, prepared.Change, prepared.Result = prepared, b.Fence, nil, reasons.Record(prepared.Result)
		}
	default:
		invariant.Hold(req.Step.Role == wire.Step_PREPARE, "no attempt is decided at an item that it has locked")
		status, o := wire.StepResult_OK, Outcome{Body: prepared.Result, Units: prepared.Units}
		if req.Step.Reads {
			o = Get(it.Row)
			o.Units *= wire.TransactionPrice
		} else if hasFailed(o.Body) {
			status = wire.StepResult_FAILED
		}
		o.Replayed, o.inLock, o.slow = true, true, it.Lock.Slow
		e.Outcome = b.stepOutcome(status, o)
	}
	e.Command.Unlock = req.Step.Releases()
	return e
}

// Together makes the evaluations of one step's items stand or fall as one. It changes them, and returns their log entry, or nil.
func (b *Basis) Together(requests []*wire.Request, each []*Evaluation) *wire.WriteCommand {
	if slices.ContainsFunc(each, func(e *Evaluation) bool { return !e.decided() }) {
		for _, e := range each {
			if e.decided() {
				*e = Evaluation{Outcome: Outcome{Waits: true}}
			}
		}
		return nil
	}
	b.bound(each)
	b.boundReplays(requests[0].Step, each)
	if !slices.ContainsFunc(each, (*Evaluation).falls) {
		b.sendBackIfTooLarge(each)
	}
	// No failure is recorded once the transaction has an outcome.
	overruled := slices.ContainsFunc(each, (*Evaluation).overrules)
	falls := !b.cancel(requests[0].Step, each...) && slices.ContainsFunc(each, (*Evaluation).falls)
	var commands []*wire.WriteCommand
	for i, e := range each {
		if e.Command == nil || falls && e.status == wire.StepResult_OK || overruled && !e.Replayed {
			e.Command = b.inert(requests[i])
		}
		commands = append(commands, e.Command)
	}
	commands[0].OtherItems = commands[1:]
	return commands[0]
}

// priceFactor is how many units a write pays for each of its item's.
func priceFactor(req *wire.Request) uint32 {
	if req.Step != nil {
		return wire.TransactionPrice
	}
	return 1
}
