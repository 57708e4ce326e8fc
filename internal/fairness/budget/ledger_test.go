package budget

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

// A leader mints, lets tokens expire, advances all that it may, and is replaced by one that knows its pledge, and perhaps its savings.
func TestNoSpanIsGivenMoreThanItsLength(t *testing.T) {
	// Handing savings on thins out the other events, so faults in a pledge's arithmetic show more often without it.
	t.Run("pledges alone", func(t *testing.T) { checkSpans(t, 3) })
	t.Run("savings too", func(t *testing.T) { checkSpans(t, 4) })
}

func checkSpans(t *testing.T, lastEvent int) {
	const step = 20 * time.Millisecond
	rapid.Check(t, func(t *rapid.T) {
		var (
			ledger    Ledger
			pledge    float64
			remaining float64   // by the pledge
			given     []float64 // seconds of the slice that were spent, by the step in which they were minted
			now       = duration(t, "age of the process", 2*span)
		)
		for range 30 {
			spent := rapid.SampledFrom([]float64{0, 0, 0.3, 1, 1}).Draw(t, "share spent")
			for range duration(t, "length", 6*time.Second)/step + 1 {
				withheld := ledger.Withheld(now)
				ledger.Save(now+step, now, now+step, withheld)
				minted := (1 - withheld) * step.Seconds()
				ledger.Expired(now+step, now, (1-spent)*minted)
				given, now = append(given, spent*minted), now+step
			}
			switch rapid.IntRange(0, lastEvent).Draw(t, "event") {
			case 0:
				ledger = Inherit(now, pledge, remaining)
			case 4: // after a gap, and on another clock
				saved := ledger.Savings(now)
				given = append(given, make([]float64, rapid.SampledFrom([]int{0, 1, 7, 100}).Draw(t, "gap"))...)
				now = duration(t, "the successor's clock", 2*span)
				ledger = Inherit(now, pledge, remaining)
				ledger.Adopt(now, now, ledger, saved, 1)
			case 1:
				pledge, remaining = min(pledge, ledger.Costs(now, 0)), min(remaining, ledger.Remaining(now))
			default:
				seconds := ledger.Room(now, rapid.Float64Range(0.1, 1).Draw(t, "share to withhold"))
				pledge, remaining = max(pledge, ledger.Costs(now, seconds)), 1
				ledger.Advance(now, seconds)
				given[len(given)-1] += seconds
			}
		}
		sum, steps := 0.0, int(span/step)
		for i, seconds := range given {
			if sum += seconds; i >= steps {
				sum -= given[i-steps]
			}
			if sum > (span + step).Seconds() { // an advance is counted in the step before it
				t.Fatalf("%v s were spent in the span that ends with step %d", sum, i)
			}
		}
	})
}

func TestASuccessorWithholdsThePledgedShareForTheTimeThatRemains(t *testing.T) {
	const share, step = 0.4, 20 * time.Millisecond
	for _, start := range []time.Duration{time.Second, time.Minute} { // the age of its process
		for _, remaining := range []float64{1, 0.5, 0.1} {
			ledger, end := Inherit(start, share, remaining), start+time.Duration(remaining*float64(heldFor))
			for now := start; now < start+heldFor; now += step {
				withheld := ledger.Withheld(now)
				if withheld > 1.02*share || now >= end && withheld > 0 || now < end-3*page && withheld < 0.9*share {
					t.Fatalf("from %v with %v remaining, it withheld %.2f after %v", start, remaining, withheld, now-start)
				}
				ledger.Save(now+step, now, now+step, withheld)
			}
		}
	}
}
