package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// Promise 9. The load is within the limits and is served whole, until an overload of 6 s. It goes on unchanged after that.
func TestALimitThatHasStoodServesItsUsualLoadAgain(t *testing.T) {
	if knownbug.Fails(t, "F2") {
		return
	}
	t.Parallel()
	const from, to, end = 10 * time.Second, 16 * time.Second, 60 * time.Second
	for name, c := range map[string]struct {
		budget              float64
		partitions, perTick int
		tick                time.Duration
		units               uint32
	}{
		"a third of the budget, in writes that need a loan": {25, 6, 1, 500 * ms, 4},
		"two thirds of the ceiling, in bursts":              {1000, 1, 300, 900 * ms, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 1))
			var script []Request
			for range c.perTick {
				script = append(script, scriptedWrites(random, 0, end, 1/c.tick.Seconds(), 0, c.units, Cold)...)
			}
			script = append(script, scriptedWrites(random, from, to, 3*c.budget/float64(c.units), 0, c.units, Hot)...)
			for i := range script {
				script[i].Hash >>= 3 // all are in the first partition, and no key comes twice
			}
			r := playScripted(scriptedTable(c.budget, c.partitions, end), script)
			if asked, refused := scriptedTally(r, Cold, 0, from-time.Second); refused > 0 {
				t.Fatalf("%d of %d were refused before the overload", refused, asked)
			}
			if asked, refused := scriptedTally(r, Cold, to+10*time.Second, end); refused > 0 {
				t.Errorf("%d of %d were refused from 10 s to %v after the overload", refused, asked, end-to)
			}
		})
	}
}
