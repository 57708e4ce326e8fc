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
)

// blocks are the latencies of served attempts, each marked with the stretch of time in which it was due.
type blocks struct {
	latencies []blockLatency
	sizes     []int
}

type blockLatency struct {
	block   int
	latency time.Duration
}

func (b *blocks) add(ss samples, w window) {
	for from := w.From; from < w.To; from += blockLength {
		served := ss.during(window{from, min(from+blockLength, w.To)}).where(isDone)
		for i := range served {
			b.latencies = append(b.latencies, blockLatency{len(b.sizes), served[i].Latency()})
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
	slices.SortFunc(b.latencies, func(x, y blockLatency) int { return cmp.Compare(y.latency, x.latency) })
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
			return milliseconds(l.latency)
		}
	}
	return math.NaN()
}

// An estimate is a ratio of two p99s, with its 90% confidence interval.
type estimate struct {
	ratio, low, high float64
	requests         int // on the side that had fewer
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

// headlineInterval does the same, with half the interval's width.
func (e estimate) headlineInterval(r *report.Report, name string, limit float64) {
	r.Headline(name, e.atMost(limit), "%v±%v", e.ratio, (e.high-e.low)/2)
}
