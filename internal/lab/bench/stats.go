package bench

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

// budgetSpan is the length of the windows in which a budget is promised to hold.
const budgetSpan = 10 * time.Second

// A window is a part of a run. It includes its start, but not its end.
type window struct{ From, To time.Duration }

func (w window) seconds() float64 { return (w.To - w.From).Seconds() }

// samples are attempts, in the order in which they were due.
type samples []load.Sample

// pool merges samples, perhaps of several runs, by when in its run each was due.
func pool(sets ...samples) samples {
	all := slices.Concat(sets...)
	slices.SortFunc(all, func(a, b load.Sample) int { return cmp.Compare(a.Due, b.Due) })
	return all
}

// during returns those that were due in the window, however late they were answered.
func (ss samples) during(w window) samples {
	at := func(t time.Duration) int { return sort.Search(len(ss), func(i int) bool { return ss[i].Due >= t }) }
	return ss[at(w.From):at(max(w.From, w.To))]
}

// answeredIn returns those that were answered in the window. Throughput is counted so: by when
// they were due, a store that works off a backlog would seem to have served more than it could.
func (ss samples) answeredIn(w window) samples {
	return ss.during(window{w.From - load.MaxLatency, w.To}).where(func(s *load.Sample) bool { return w.From <= s.Done && s.Done < w.To })
}

func (ss samples) where(keep func(*load.Sample) bool) (kept samples) {
	for i := range ss {
		if keep(&ss[i]) {
			kept = append(kept, ss[i])
		}
	}
	return kept
}

func (ss samples) sum(of func(*load.Sample) int) (total float64) {
	for i := range ss {
		total += float64(of(&ss[i]))
	}
	return total
}

func (ss samples) count(match func(*load.Sample) bool) (n float64) {
	for i := range ss {
		if match(&ss[i]) {
			n++
		}
	}
	return n
}

func isRead(s *load.Sample) bool  { return !s.Kind.Writes() }
func isWrite(s *load.Sample) bool { return s.Kind.Writes() }
func isDone(s *load.Sample) bool  { return s.Outcome == client.Done }
func isFirst(s *load.Sample) bool { return s.Attempt == 0 }
func isAny(*load.Sample) bool     { return true }

// isRefused is true for every way of not being served, so that silence never looks better than a refusal.
func isRefused(s *load.Sample) bool { return !isDone(s) }

// asked returns the units that a request wants. Its retries want no more.
func asked(s *load.Sample) int {
	if !isFirst(s) {
		return 0
	}
	return int(s.Units)
}

// latency returns a quantile, in milliseconds, of the attempts that were served. A refusal is quick, and would flatter it.
func (ss samples) latency(q float64) float64 { return ss.quantile(q, isDone, (*load.Sample).Latency) }

func (ss samples) p99() float64 { return ss.latency(0.99) }

// longestWait returns the longest that any attempt took, in milliseconds, whatever its outcome.
func (ss samples) longestWait() float64 { return ss.quantile(1, isAny, (*load.Sample).Latency) }

// longestHold returns the longest that any attempt tied up a connection, in milliseconds.
func (ss samples) longestHold() float64 { return ss.quantile(1, isAny, (*load.Sample).Held) }

// lag returns a quantile of how late the generator sent, in milliseconds.
func (ss samples) lag(q float64) float64 { return ss.quantile(q, isAny, (*load.Sample).Lag) }

// quantile is exact, by nearest rank.
func (ss samples) quantile(q float64, keep func(*load.Sample) bool, of func(*load.Sample) time.Duration) float64 {
	values := make([]time.Duration, 0, len(ss))
	for i := range ss {
		if keep(&ss[i]) {
			values = append(values, of(&ss[i]))
		}
	}
	if len(values) == 0 {
		return math.NaN()
	}
	slices.Sort(values)
	return milliseconds(values[max(0, int(math.Ceil(q*float64(len(values))))-1)])
}

// admittedRange returns the least and the most units a second that were answered as
// done in any 10 s within the window. If it is shorter, both are of the whole window.
func (ss samples) admittedRange(w window) (least, most float64) {
	const step = 5 * time.Millisecond
	totals := make([]float64, (w.To-w.From)/step+1) // up to each step
	for i := range ss {
		if at := ss[i].Done - w.From; at >= 0 && int(at/step)+1 < len(totals) {
			totals[at/step+1] += float64(ss[i].Admitted())
		}
	}
	for i := 1; i < len(totals); i++ {
		totals[i] += totals[i-1]
	}
	span := min(budgetSpan, w.To-w.From)
	least = math.Inf(1)
	for from, to := 0, int(span/step); to < len(totals); from, to = from+1, to+1 {
		rate := (totals[to] - totals[from]) / span.Seconds()
		least, most = min(least, rate), max(most, rate)
	}
	return least, most
}

// causes says why and when the attempts that weren't served weren't, or nothing if all were.
func (ss samples) causes() string {
	refused := ss.where(isRefused)
	if len(refused) == 0 {
		return ""
	}
	return report.Sprintf(" (%v, from %v to %v s into a run)", causesOf(refused.outcomes()), refused[0].Due.Seconds(), refused[len(refused)-1].Due.Seconds())
}

func (ss samples) outcomes() (counts [client.Outcomes]float64) {
	for i := range ss {
		counts[ss[i].Outcome]++
	}
	return counts
}

// causesOf lists the ways in which attempts weren't served.
func causesOf(counts [client.Outcomes]float64) string {
	var causes []string
	for outcome, n := range counts {
		if n > 0 && client.Outcome(outcome) != client.Done {
			causes = append(causes, report.Sprintf("%v %v", int(n), client.Outcome(outcome)))
		}
	}
	return strings.Join(causes, ", ")
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// A spread is one figure from each of several runs. If any is NaN, so are its median and its ends.
type spread []float64

func spreadOf[T any](runs []T, figure func(T) float64) spread {
	s := make(spread, len(runs))
	for i, run := range runs {
		s[i] = figure(run)
	}
	return s
}

func (s spread) least() float64 { return slices.Min(s) }
func (s spread) most() float64  { return slices.Max(s) }

func (s spread) sum() (total float64) {
	for _, v := range s {
		total += v
	}
	return total
}

func (s spread) median() float64 {
	if math.IsNaN(s.most()) {
		return math.NaN()
	}
	sorted := slices.Sorted(slices.Values(s))
	return (sorted[(len(s)-1)/2] + sorted[len(s)/2]) / 2
}

// String gives the median and the range.
func (s spread) String() string {
	if !(s.least() < s.most()) {
		return report.Sprintf("%v", s.median())
	}
	return report.Sprintf("%v (%v–%v)", s.median(), s.least(), s.most())
}

// series plots a figure for each second of a run.
func series(name string, length time.Duration, figure func(second window) float64) report.Series {
	s := report.Series{Name: name}
	for at := time.Duration(0); at+time.Second <= length; at += time.Second {
		s.Values = append(s.Values, report.Number(figure(window{at, at + time.Second})))
	}
	return s
}
