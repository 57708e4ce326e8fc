package bench

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

// A machine makes up runs of 2,000 requests a second, with a long tail. Each window is slower or faster by its drift.
type machine struct {
	*rand.Rand
	drift float64
}

func (m machine) pairs(runs int, slowdown float64) (pairs []pair) {
	for range runs {
		p := pair{before: window{0, 2 * time.Second}, after: window{2 * time.Second, 4 * time.Second}}
		for i, w := range []window{p.before, p.after} {
			scale := math.Exp(m.drift*m.NormFloat64()) * math.Pow(slowdown, float64(i))
			for at := w.From; at < w.To; at += time.Millisecond / 2 {
				latency := time.Duration(scale * math.Exp(0.3*m.NormFloat64()) * float64(time.Millisecond))
				p.samples = append(p.samples, load.Sample{Due: at, Done: at + latency, Outcome: client.Done})
			}
		}
		pairs = append(pairs, p)
	}
	return pairs
}

func TestVerdictsNeedEnoughData(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		runs     int
		slowdown float64
		want     report.Verdict
	}{
		{20, 1, report.Met}, {20, 1.2, report.Missed}, {20, 1.1, report.Undecided},
		{1, 1, report.Undecided}, {1, 1.2, report.Undecided}, {1, 3, report.Missed},
	} {
		m := machine{rand.New(rand.NewPCG(1, 1)), 0.03}
		if e := estimateRatio(m.pairs(c.runs, c.slowdown), nil); e.atMost(slowdownLimit) != c.want {
			t.Errorf("%d runs that are %v times slower give %v, which is %v", c.runs, c.slowdown, e, e.atMost(slowdownLimit))
		}
	}
	few := machine{rand.New(rand.NewPCG(1, 1)), 0}.pairs(1, 10)
	few[0].after.To = few[0].after.From + 400*time.Millisecond
	if e := estimateRatio(few, nil); e.atMost(slowdownLimit) != report.Undecided {
		t.Errorf("%d requests gave a verdict", e.requests)
	}
}

func TestIntervalsHoldTheTruthOnADriftingMachine(t *testing.T) {
	t.Parallel()
	const tries = 50
	m, held := machine{rand.New(rand.NewPCG(1, 1)), 0.1}, 0
	for range tries {
		if e := estimateRatio(m.pairs(3, 1), m.pairs(1, 1)); e.low <= 1 && 1 <= e.high {
			held++
		}
	}
	if held < tries*8/10 {
		t.Errorf("%d of %d intervals held the true ratio", held, tries)
	}
}

func TestOneNoisyCalmHidesNothing(t *testing.T) {
	t.Parallel()
	m := machine{rand.New(rand.NewPCG(1, 1)), 0}
	pairs := m.pairs(3, 1.5)
	for i := range pairs[0].during(pairs[0].before) {
		pairs[0].samples[i].Done += 5 * time.Millisecond
	}
	if e := estimateRatio(pairs, nil); e.ratio < 1.3 {
		t.Errorf("two runs of three were 1.5 times slower, but the ratio is %v", e)
	}
}

func TestBaselinesThatDifferWithholdTheVerdict(t *testing.T) {
	t.Parallel()
	m := machine{rand.New(rand.NewPCG(1, 1)), 0}
	pairs := m.pairs(6, 1.3)
	if calm, noisy := estimateRatio(pairs, m.pairs(3, 1)), estimateRatio(pairs, m.pairs(3, 1.7)); calm.atMost(slowdownLimit) != report.Missed || noisy.atMost(slowdownLimit) != report.Undecided {
		t.Errorf("beside calm baselines the ratio is %v, and beside noisy ones %v", calm, noisy)
	}
}
