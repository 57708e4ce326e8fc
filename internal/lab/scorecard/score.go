package scorecard

import (
	"maps"
	"math"
	"slices"
	"time"

	"heatsink/internal/lab/history"
	"heatsink/internal/lab/sim"
)

// settling is how long into a surge the hot keys' shares are left out, since a limit's savings are being spent.
const settling = 5 * time.Second

// A Score is what came of one shape, over all seeds. Counts are sums.
type Score struct {
	// Of the bystanders' requests from the surge on. A request that was refused is in none of the times.
	Requests, Refused, Over100ms, Over1s int
	P99, Longest                         time.Duration
	CalmP99                              time.Duration // before the surge; zero if the shape has no calm

	HotShare float64       // what the hot keys were served, out of the room that the bystanders left
	Evenness float64       // Jain's index of their shares
	HotWait  time.Duration // their longest wait for a refusal

	Peak   float64 // the most of a budget that was admitted in 10 s
	Broken int     // runs that broke a promise other than those to bystanders
}

// A tally adds up the runs of one shape.
type tally struct {
	Score
	runs        int
	surge, calm []time.Duration
}

func (t *tally) add(r *sim.Record) {
	surgeAt := r.Scenario.Traffic.SurgeAt
	paused := slices.ContainsFunc(r.Scenario.Faults, func(f sim.Fault) bool { return f.Kind == sim.RouterPause })
	for _, o := range r.Outcomes {
		switch took := o.Decided - o.At; {
		case paused && o.Router == 0: // its clients wait for it whatever the rules
		case o.Class == sim.Hot:
			if !o.Admitted && !o.Unknown {
				t.HotWait = max(t.HotWait, o.LastTry())
			}
		case r.Scenario.Announce.Names(o.Request) && o.Class != sim.Entry: // a bystander that is named by mistake ranks as hot
		case o.At < surgeAt:
			if o.Admitted {
				t.calm = append(t.calm, took)
			}
		case o.Admitted:
			t.Requests++
			t.surge = append(t.surge, took)
		default:
			t.Requests++
			t.Refused++
		}
	}
	t.runs++
	if share := r.HotShare(surgeAt + settling); !math.IsNaN(share) { // as it is if the run broke down
		t.HotShare += share
	}
	t.Evenness += r.Fairness(surgeAt + settling)
	t.Peak = max(t.Peak, r.PeakShare())
	if len(brokenPromises(r)) > 0 {
		t.Broken++
	}
}

func brokenPromises(r *sim.Record) []history.Promise {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.Violations)), func(p history.Promise) bool { return sim.NoBystanders[p] > 0 })
}

func (t *tally) score() Score {
	s := t.Score
	s.HotShare, s.Evenness = s.HotShare/float64(t.runs), s.Evenness/float64(t.runs)
	slices.Sort(t.surge)
	slices.Sort(t.calm)
	s.P99, s.Longest, s.CalmP99 = percentile(t.surge, 99), percentile(t.surge, 100), percentile(t.calm, 99)
	s.Over100ms, s.Over1s = countOver(t.surge, 100*time.Millisecond), countOver(t.surge, time.Second)
	return s
}

func percentile(sorted []time.Duration, percent int) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[(len(sorted)-1)*percent/100]
}

func countOver(sorted []time.Duration, limit time.Duration) int {
	within, _ := slices.BinarySearch(sorted, limit+1)
	return len(sorted) - within
}

// Slowed reports whether the bystanders' p99 was over 1.1 times what it was in calm.
func (s Score) Slowed() bool { return s.CalmP99 > 0 && 10*s.P99 > 11*s.CalmP99 }
