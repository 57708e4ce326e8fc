package bench

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/lab/report"
)

const (
	// blockLength is longer than most stalls. One stall makes hundreds of requests slow
	// together, so it is stretches of time that are taken as independent, and not requests.
	blockLength = 250 * time.Millisecond
	resamples   = 1000
	// doubt is left out at each end of an interval, so that either verdict is given with 95% confidence.
	doubt = 0.05
	// fewSamples is the number below which a p99 rests on under ten requests.
	fewSamples = 1000

	// A few runs can agree by luck. So their scatter is averaged with that of usualRuns more, which differ
	// by usualDrift, as two windows did on an idle virtual machine. With many runs this ceases to matter.
	usualDrift, usualRuns = 0.15, 2
)

// An estimate is a ratio of two p99s, with its 90% confidence interval.
type estimate struct {
	ratio, low, high float64
	requests         int // on the side that had fewer
}

// A pair is two windows of one run.
type pair struct {
	samples
	before, after window
}

func (p pair) p99s() (before, after float64) {
	return p.during(p.before).p99(), p.during(p.after).p99()
}

// estimateRatio pools the pairs. Its interval allows for two kinds of noise, and is as wide as the greater: which
// stalls happened to fall in a window, and the machine's drift over seconds, which only other runs can reveal.
func estimateRatio(pairs, baselines []pair) estimate {
	var before, after blocks
	typical := typicalP99(pairs)
	for _, p := range pairs {
		// Each run is put in terms of its own calm. Otherwise one noisy calm would hide a slowdown in all the others.
		scale := 1.0
		if calm := p.during(p.before); calm.count(isDone) >= fewSamples {
			scale = typical / calm.p99()
		}
		before.add(p.samples, p.before, scale)
		after.add(p.samples, p.after, scale)
	}
	e := after.resample().over(before.resample())
	margin := driftMargin(logRatios(pairs), logRatios(baselines))
	e.low, e.high = min(e.low, e.ratio/margin), max(e.high, e.ratio*margin)
	return e
}

func typicalP99(pairs []pair) float64 {
	var calm samples
	for _, p := range pairs {
		calm = append(calm, p.during(p.before)...)
	}
	return calm.p99()
}

func logRatios(pairs []pair) (logs spread) {
	for _, p := range pairs {
		if before, after := p.p99s(); after/before > 0 {
			logs = append(logs, math.Log(after/before))
		}
	}
	return logs
}

// driftMargin returns the factor by which the mean of the runs' ratios may be out, by Student's t.
// The runs count by how they differ from each other, and the baselines by how they differ from 1.
func driftMargin(runs, baselines spread) float64 {
	squares, n := usualRuns*usualDrift*usualDrift, float64(len(runs))
	for _, log := range runs {
		squares += math.Pow(log-runs.sum()/n, 2)
	}
	for _, log := range baselines {
		squares += log * log
	}
	freedom := usualRuns + n - 1 + float64(len(baselines))
	// The first terms of the expansion of t about the normal quantile: within 6% at two degrees of freedom, and 1% at four.
	z := math.Sqrt2 * math.Erfinv(1-2*doubt)
	t := z + (z*z*z+z)/(4*freedom) + (5*math.Pow(z, 5)+16*z*z*z+3*z)/(96*freedom*freedom)
	return math.Exp(t * math.Sqrt(squares/freedom/n))
}

// blocks are the latencies of served attempts, each marked with the stretch of time in which it was due.
type blocks struct {
	latencies []blockLatency
	sizes     []int
}

type blockLatency struct {
	block int
	ms    float64
}

func (b *blocks) add(ss samples, w window, scale float64) {
	for from := w.From; from < w.To; from += blockLength {
		served := ss.during(window{from, min(from+blockLength, w.To)}).where(isDone)
		for i := range served {
			b.latencies = append(b.latencies, blockLatency{len(b.sizes), scale * milliseconds(served[i].Latency())})
		}
		b.sizes = append(b.sizes, len(served))
	}
}

// A bootstrap is a p99, and others that might as well have been measured: each is of as many blocks, drawn with replacement.
type bootstrap struct {
	p99      float64
	others   [resamples]float64
	requests int
}

func (b *blocks) resample() *bootstrap {
	slices.SortFunc(b.latencies, func(x, y blockLatency) int { return cmp.Compare(y.ms, x.ms) })
	result := &bootstrap{p99: b.p99(slices.Repeat([]int{1}, len(b.sizes))), requests: len(b.latencies)}
	random := rand.New(rand.NewPCG(uint64(len(b.latencies)), 0)) // so that a recording is always judged alike
	drawn := make([]int, len(b.sizes))
	for i := range result.others {
		clear(drawn)
		for range drawn {
			drawn[random.IntN(len(drawn))]++
		}
		result.others[i] = b.p99(drawn)
	}
	return result
}

// p99 counts each block so many times. The latencies are in falling order, so it reads only the first hundredth.
func (b *blocks) p99(times []int) float64 {
	total := 0
	for block, size := range b.sizes {
		total += times[block] * size
	}
	above := total / 100
	for _, l := range b.latencies {
		if above -= times[l.block]; above < 0 {
			return l.ms
		}
	}
	return math.NaN()
}

func (b *bootstrap) over(reference *bootstrap) estimate {
	ratios := b.others
	for i := range ratios {
		ratios[i] /= reference.others[i]
	}
	slices.Sort(ratios[:])
	return estimate{b.p99 / reference.p99, ratios[doubt*resamples], ratios[(1-doubt)*resamples-1], min(b.requests, reference.requests)}
}

// atMost gives a verdict only if the whole interval is on one side of the limit.
func (e estimate) atMost(limit float64) report.Verdict {
	switch {
	case e.requests < fewSamples:
	case e.high <= limit:
		return report.Met
	case e.low > limit:
		return report.Missed
	}
	return report.Undecided
}

func (e estimate) String() string {
	if e.requests == 0 {
		return "-"
	}
	return report.Sprintf("%v (%v–%v)", e.ratio, e.low, e.high)
}

func (e estimate) plot(name string, limit float64) report.Ratio {
	return report.Ratio{Name: name, Value: report.Number(e.ratio), Low: report.Number(e.low), High: report.Number(e.high), Limit: limit, Verdict: e.atMost(limit)}
}

// headline adds the ratio to the report's summary.
func (e estimate) headline(r *report.Report, name string, limit float64) {
	r.Headline(name, e.atMost(limit), "%v", e.ratio)
}

// headlineInterval does the same, with the distance to the end of the interval that faces the limit.
func (e estimate) headlineInterval(r *report.Report, name string, limit float64) {
	margin := e.high - e.ratio
	if e.ratio > limit {
		margin = e.ratio - e.low
	}
	r.Headline(name, e.atMost(limit), "%v±%v", e.ratio, margin)
}
