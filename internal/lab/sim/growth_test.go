//go:build !race

package sim

import "testing"

// firstTriesRefused counts the bystanders' requests that were refused, even if a retry was then served.
func firstTriesRefused(r *Record) (n int) {
	for _, o := range r.Outcomes {
		if o.Class != Hot && (!o.Admitted || o.Retries > 0) {
			n++
		}
	}
	return n
}

// F1003
func TestHotKeysDoNotStopAnOnDemandTableFromSplitting(t *testing.T) {
	t.Parallel()
	for _, shared := range []bool{false, true} {
		s := playersGrowBesideHotKeys()
		s.Seed, s.ForCrowds = 1, shared
		r := Observe(s)
		if r.check(t, NoBystanders); firstTriesRefused(r) > 0 {
			t.Errorf("sharing %v: %d players were refused, in %d partitions: %q", shared, firstTriesRefused(r), len(r.Ranges), r.Reasons)
		}
	}
}

// F1005
func TestAPassingBurstWaitsThoughItFillsItsPools(t *testing.T) {
	t.Parallel()
	for _, budget := range []float64{500, 2000} {
		r := Observe(roundEnds(budget))
		if r.check(t, NoBystanders); firstTriesRefused(r) > 0 {
			t.Errorf("on a budget of %v, %d requests were refused", budget, firstTriesRefused(r))
		}
	}
}
