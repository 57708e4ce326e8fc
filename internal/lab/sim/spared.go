package sim

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"heatsink/internal/lab/history"
)

// FirstVisitsSpared is the promise of docs/fairness.md to keys that nobody has announced. Unlike history.NotRefused, it holds in every shape of surge.
const FirstVisitsSpared history.Promise = "a key's first visit is not refused while such visits fit the limits"

// FirstVisits returns the requests that FirstVisitsSpared covers. It covers none once the run has broken its proviso, or is about to.
func (r *Record) FirstVisits() (covered []Outcome) {
	const pause, window, longestWait, visitGap, visitRequests = 2 * second, 2 * second, 3 * second, 30 * ms, 16
	s := r.Scenario
	if len(s.Faults) > 0 || s.NodeLink != (Link{}) && s.NodeLink != ampleLink {
		return nil
	}
	type visit struct {
		latest, after time.Duration // its latest request, and the pause before its first
		requests      int
	}
	var (
		visits   = map[uint64]visit{}
		again    = map[uint64]time.Duration{} // when each key went beyond its first visit
		counted  []Outcome                    // toward the proviso, within the window
		budgets  = map[bool]float64{false: s.ReadBudget * window.Seconds(), true: s.WriteBudget * window.Seconds()}
		ceilings = slices.Repeat([]float64{s.Ceiling * window.Seconds()}, s.Partitions)
	)
	spend := func(o Outcome, sign float64) (fits bool) {
		partition, _ := bits.Mul64(o.Hash, uint64(s.Partitions))
		budgets[o.Write] -= sign * float64(o.Units)
		ceilings[partition] -= sign * float64(o.Units)
		return budgets[o.Write] >= 0 && ceilings[partition] >= 0
	}
	for _, o := range slices.SortedStableFunc(slices.Values(r.Outcomes), func(a, b Outcome) int { return cmp.Compare(a.At, b.At) }) {
		v, seen := visits[o.Hash]
		if !seen {
			v.after = time.Minute
		} else if o.At-v.latest >= visitGap {
			v = visit{after: o.At - v.latest}
		}
		v.latest, v.requests = o.At, v.requests+1
		visits[o.Hash] = v
		first := v.after >= time.Minute && v.requests <= visitRequests
		if !first {
			again[o.Hash] = cmp.Or(again[o.Hash], o.At)
		}
		if o.Table != 0 || v.after < pause && o.Class != Steady {
			continue
		}
		for ; len(counted) > 0 && counted[0].At <= o.At-window; counted = counted[1:] {
			spend(counted[0], -1)
		}
		counted = append(counted, o)
		if !spend(o, +1) {
			covered = slices.DeleteFunc(covered, func(c Outcome) bool { return c.At > o.At-longestWait })
			break
		}
		if small := o.Units <= 2 || o.Write && o.Units <= 8; small && first && !s.Announce.Names(o.Request) {
			covered = append(covered, o)
		}
	}
	// A request that is still waiting when its key comes again takes that key's rank.
	return slices.DeleteFunc(covered, func(o Outcome) bool { return again[o.Hash] != 0 && again[o.Hash] < o.Decided })
}

func (r *Record) checkFirstVisits() {
	for _, o := range r.FirstVisits() {
		if !o.Admitted {
			r.Breach(FirstVisitsSpared, fmt.Sprintf("%+v", o.Request))
		}
	}
}
