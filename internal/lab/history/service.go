package history

import (
	"cmp"
	"slices"
	"time"
)

const (
	// AnswerLimit is the time within which every request is answered.
	AnswerLimit = 5 * time.Second

	budgetWindow    = 10 * time.Second
	budgetTolerance = 1.1
	// ceilingBurst is how much of its ceiling a partition may save up.
	ceilingBurst = 500 * time.Millisecond
)

// checkAnswers finds attempts that got no answer, a late one, or one that the
// interface doesn't allow. Only a fault of the router itself excuses the first two.
func checkAnswers(h *History, breach reporter) {
	for i := range h.Attempts {
		a := &h.Attempts[i]
		if a.Kind == BackupRead {
			continue
		}
		silent := a.Outcome == Unsent || a.Outcome == Unanswered && !a.HungUp || a.Ended-a.Sent > AnswerLimit
		switch {
		case a.Outcome == Malformed || a.Outcome == Unknown && !a.Kind.Writes():
			breach("%v got an answer that is not allowed: %s", a, a.Detail)
		case silent && !slices.ContainsFunc(h.Faults, func(f Fault) bool { return f.hit(a) }):
			breach("%v got no answer from %s within %v, and was connecting for %v: %s", a, a.Router, AnswerLimit, a.Connecting, a.Detail)
		}
	}
}

func (f Fault) hit(a *Attempt) bool {
	return f.From <= a.Ended && a.Sent <= f.To && slices.Contains(f.Targets, a.Router)
}

// busiest returns the most units that were certainly admitted within one window,
// and when that window began. An operation was admitted at some time between its
// start and its result, so it counts only if the window holds both.
func busiest(ops []*operation, window time.Duration, price func(*operation) float64) (most float64, from time.Duration) {
	type change struct {
		at    time.Duration
		units float64
	}
	var changes []change
	for _, o := range ops {
		if earliest, units := o.result.Ended-window, price(o); earliest <= o.start {
			changes = append(changes, change{earliest, units}, change{o.start, -units})
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.units, b.units)) })
	sum := 0.0
	for _, c := range changes {
		if sum += c.units; sum > most {
			most, from = sum, c.at
		}
	}
	return most, from
}

func onCeiling(o *operation) float64 { return float64(max(1, o.result.Units)) }

func onBudget(o *operation) float64 {
	if o.Kind == EventualRead {
		return onCeiling(o) / 2
	}
	return onCeiling(o)
}

// admitted groups the decided operations, so that a write counts once for its ID.
func admitted[K comparable](items []*item, group func(*operation) K) map[K][]*operation {
	groups := map[K][]*operation{}
	for _, it := range items {
		for _, o := range it.ops {
			if o.result != nil && o.Kind != BackupRead && o.result.whole == nil {
				groups[group(o)] = append(groups[group(o)], o)
			}
		}
	}
	return groups
}

// checkBudgets returns the largest share of a budget that any window used.
func checkBudgets(h *History, items []*item, breach reporter) (peak float64) {
	type account struct {
		table  string
		writes bool
	}
	for acc, ops := range admitted(items, func(o *operation) account { return account{o.Table, o.Kind.Writes()} }) {
		rate, side := h.Budgets[acc.table].Read, "read"
		if acc.writes {
			rate, side = h.Budgets[acc.table].Write, "write"
		}
		if rate == 0 {
			continue
		}
		units, from := busiest(ops, budgetWindow, onBudget)
		share := units / (float64(rate) * budgetWindow.Seconds())
		if peak = max(peak, share); share > budgetTolerance {
			breach("%s was admitted %.1f%% of its %s budget in the %v from %v", acc.table, 100*share, side, budgetWindow, from)
		}
	}
	return peak
}

func checkCeilings(h *History, items []*item, breach reporter) {
	if h.Ceiling == 0 {
		return
	}
	for partition, ops := range admitted(items, func(o *operation) [2]string { return [2]string{o.Table, o.result.Partition} }) {
		b := h.Budgets[partition[0]]
		ops = slices.DeleteFunc(ops, func(o *operation) bool {
			return b.SharedReads && !o.Kind.Writes() || b.CombinedWrites && o.Kind.Writes()
		})
		for _, window := range []time.Duration{time.Second, budgetWindow} {
			limit := float64(h.Ceiling) * (window + ceilingBurst).Seconds()
			units, from := busiest(ops, window, onCeiling)
			if units > limit {
				breach("partition %v was admitted %.0f units in the %v from %v, at a ceiling of %d", partition, units, window, from, h.Ceiling)
			}
		}
	}
}
