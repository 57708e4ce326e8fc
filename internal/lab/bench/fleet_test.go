package bench

import (
	"testing"
	"time"
)

func TestAFleetsFloodRisesHoldsAndEndsAtOnce(t *testing.T) {
	b := Fleet{Flood: 300}
	b.Rate, b.WarmUp, b.Calm, b.Surge = 100, 8*time.Second, 2*time.Second, 60*time.Second
	for second, want := range map[time.Duration]float64{3: 50, 10: 100, 20: 200, 30: 300, 49: 300, 50: 100, 70: 100} {
		if rate := b.rate().At(second * time.Second); rate != want {
			t.Errorf("at second %d the rate is %v, want %v", second, rate, want)
		}
	}
}
