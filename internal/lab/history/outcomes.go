package history

import (
	"slices"
	"time"
)

// aftermath is for how long after its end a fault can still leave a write unknown: a replica may have to be refilled before its group has a majority.
const aftermath = 2 * AnswerLimit

// checkUnknown finds writes that a router left unknown though nothing had failed.
func checkUnknown(h *History, breach reporter) {
	for i := range h.Attempts {
		a := &h.Attempts[i]
		if a.Outcome != Unknown || a.Direct {
			continue
		}
		near := func(from, to time.Duration) bool { return from <= a.Ended && a.Sent-aftermath <= to }
		if !slices.ContainsFunc(h.Faults, func(f Fault) bool { return near(f.From, f.To) }) &&
			!slices.ContainsFunc(h.Outages, func(o Outage) bool { return near(o.From, o.To) }) {
			breach("%v followed no fault", a)
		}
	}
}

// checkThrottled finds retries that were refused as over a limit, or cancelled for a conflict, though an attempt before them took effect.
func checkThrottled(it *item, breach reporter) {
	for _, w := range it.ops {
		proof := w.proof()
		if proof == nil {
			continue
		}
		for _, retry := range w.attempts {
			// An attempt may account for the effect if it began before that showed, and its client was still waiting for it as the retry was sent.
			mayHaveComeLater := func(a *Attempt) bool {
				return !a.Outcome.Harmless() && a.Sent < proof.Ended && (a.Ended > retry.Sent || a.Direct || a.Outcome != Unknown && a.Outcome != Unanswered)
			}
			if (retry.Outcome == Throttled || retry.Outcome == Conflicted) && !retry.Direct && w.start < retry.Sent &&
				(proof.Ended < retry.Sent || !slices.ContainsFunc(w.attempts, mayHaveComeLater)) {
				breach("%v was refused as %s, but %v shows that an earlier attempt took effect", retry, retry.Detail, proof)
			}
		}
	}
}
