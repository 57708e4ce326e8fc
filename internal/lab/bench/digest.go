package bench

import (
	"maps"
	"math"
	"slices"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
)

// bucketWidth is the ratio of a histogram's bucket to the one below it, and so the most by which a quantile is overstated.
const bucketWidth = 1.02

// A histogram counts durations by bucket.
type histogram map[int]float64

func bucketOf(d time.Duration) int {
	return int(math.Ceil(math.Log(float64(max(d, 1))) / math.Log(bucketWidth)))
}

// quantile returns the upper edge of the bucket that holds it, in milliseconds.
func (h histogram) quantile(q float64) float64 {
	var total float64
	for _, n := range h {
		total += n
	}
	left := math.Ceil(q * total)
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if left -= h[bucket]; left <= 0 {
			return milliseconds(time.Duration(math.Pow(bucketWidth, float64(bucket))))
		}
	}
	return math.NaN()
}

// upTo counts the durations that are no longer than this one's bucket.
func (h histogram) upTo(d time.Duration) (n float64) {
	for bucket, count := range h {
		if bucket <= bucketOf(d) {
			n += count
		}
	}
	return n
}

// A tally sums up attempts. Those of different seconds and machines can be added.
type tally struct {
	Outcomes     [client.Outcomes]float64
	Latency, Lag histogram // of those that were served, and of all
	Longest      time.Duration
	Spent        [load.Stages]time.Duration // by those that were served
	Overdue      float64                    // answers that came later than a router may give them

	// These are counted when they were answered; all else is counted when it was due.
	Answered float64 // attempts that were served
	Admitted sides   // units
}

func newTally() *tally { return &tally{Latency: histogram{}, Lag: histogram{}} }

func (t *tally) note(s *load.Sample) {
	t.Outcomes[s.Outcome]++
	t.Lag[bucketOf(s.Lag())]++
	t.Longest = max(t.Longest, s.Latency())
	if s.Held() > answerLimit && s.Outcome != client.NoAnswer {
		t.Overdue++
	}
	if isDone(s) {
		t.Latency[bucketOf(s.Latency())]++
		for stage := range load.Stages {
			t.Spent[stage] += s.In(stage)
		}
	}
}

func (t *tally) add(other *tally) {
	for outcome, n := range other.Outcomes {
		t.Outcomes[outcome] += n
	}
	for bucket, n := range other.Latency {
		t.Latency[bucket] += n
	}
	for bucket, n := range other.Lag {
		t.Lag[bucket] += n
	}
	for stage, d := range other.Spent {
		t.Spent[stage] += d
	}
	for side, units := range other.Admitted {
		t.Admitted[side] += units
	}
	t.Longest = max(t.Longest, other.Longest)
	t.Overdue += other.Overdue
	t.Answered += other.Answered
}

func (t *tally) attempts() float64 { return spread(t.Outcomes[:]).sum() }
func (t *tally) served() float64   { return t.Outcomes[client.Done] }
func (t *tally) refused() float64  { return t.attempts() - t.served() }
func (t *tally) p99() float64      { return t.Latency.quantile(0.99) }
func (t *tally) lagP99() float64   { return t.Lag.quantile(0.99) }

// A digest stands in for samples that are too many to bring to one machine. It has a tally for each group and second.
type digest map[groupSecond]*tally

type groupSecond struct {
	Group string
	From  time.Duration
}

func (d digest) at(group string, at time.Duration) *tally {
	key := groupSecond{group, at.Truncate(time.Second)}
	if d[key] == nil {
		d[key] = newTally()
	}
	return d[key]
}

func (d digest) note(group string, ss samples) {
	for i := range ss {
		s := &ss[i]
		d.at(group, s.Due).note(s)
		if isDone(s) && !s.Replay {
			answered := d.at(group, s.Done)
			answered.Answered++
			answered.Admitted[side(s)] += float64(s.Admitted())
		}
	}
}

func (d digest) add(other digest) {
	for key, t := range other {
		d.at(key.Group, key.From).add(t)
	}
}

// during sums the seconds that begin in the window, for the groups named or else for all.
func (d digest) during(w window, groups ...string) *tally {
	sum := newTally()
	for key, t := range d {
		if w.From <= key.From && key.From < w.To && (len(groups) == 0 || slices.Contains(groups, key.Group)) {
			sum.add(t)
		}
	}
	return sum
}
