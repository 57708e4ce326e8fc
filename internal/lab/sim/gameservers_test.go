//go:build !race

package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// "A table that stays over its budget refuses the excess at once and serves the rest at its usual speed."
// Its clients' pools keep the leaders' queues from growing, and hide the excess for as long as the leaders keep them waiting.
func TestATableThatPoolsHoldOverItsBudgetServesAtItsUsualSpeed(t *testing.T) {
	t.Parallel()
	const from, settled, end = 2 * time.Second, 4 * time.Second, 7 * time.Second
	for name, c := range map[string]struct {
		budget           float64
		servers, players int
	}{
		"pools that fill in a quarter of a second":   {1000, 10, 12e6},
		"pools that leave each leader a short queue": {600, 3, 12e6},
		"players who return within seconds":          {600, 10, 3000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				random := rand.New(rand.NewPCG(seed, 1))
				var script []Request
				for at, rate := time.Duration(0), c.budget/2; at < end; at += time.Duration(random.ExpFloat64() / rate * float64(time.Second)) {
					if script = append(script, Request{At: at, Hash: rand.NewPCG(seed, uint64(random.IntN(c.players))).Uint64(), Units: 1, Write: true}); at >= from {
						rate = 3 * c.budget
					}
				}
				s := scriptedTable(c.budget, 6, end)
				s.Seed, s.GameServers, s.Script = seed, c.servers, func(uint64) []Request { return script }
				r := Play(t, s, NoBystanders)
				var times []time.Duration // with the wait for a connection
				for _, o := range r.Outcomes {
					if o.At >= settled && o.Admitted && o.Retries == 0 {
						times = append(times, o.Decided-o.At)
					}
				}
				slices.Sort(times)
				if p99, served := times[len(times)*99/100], r.Served(settled); p99 > 10*ms || served < 0.95*c.budget {
					t.Errorf("seed %d: %.0f a second were served, with a p99 of %v", seed, served, p99)
				}
			}
		})
	}
}

// The same with reads and writes. They share the pools, so neither's queue keeps its length, though the two together do.
func TestATableThatPoolsHoldOverBothItsBudgetsServesAtItsUsualSpeed(t *testing.T) {
	t.Parallel()
	const budget, from, settled, end = 300, 2 * time.Second, 4500 * ms, 8 * time.Second
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 1))
		var script []Request
		for at, rate := time.Duration(0), float64(budget); at < end; at += time.Duration(random.ExpFloat64() / rate * float64(time.Second)) {
			if script = append(script, Request{At: at, Hash: random.Uint64(), Units: 1, Write: random.IntN(2) == 0}); at >= from {
				rate = 6 * budget
			}
		}
		s := scriptedTable(budget, 6, end)
		s.Seed, s.GameServers, s.ReadBudget = seed, 3+2*int(seed), budget
		slow, asked := 0, 0
		for _, o := range playScripted(t, s, script, NoBystanders).Outcomes {
			if o.At >= settled && o.Admitted && o.Retries == 0 {
				if asked++; o.Decided-o.At > 100*ms {
					slow++
				}
			}
		}
		if asked == 0 || slow*100 > asked {
			t.Errorf("with %d game servers, %d of %d were served slowly", s.GameServers, slow, asked)
		}
	}
}

// The keys of one partition are all written in the same part of each tick of a game's loop. That is three times its ceiling on average, and well within the budget.
func TestAPartitionThatIsHotInPulsesSplits(t *testing.T) {
	t.Parallel()
	const from, settled, end, rate, keys = time.Second, 9 * time.Second, 15 * time.Second, 1500, 100
	for _, c := range []struct{ tick, length time.Duration }{{time.Second, 200 * ms}, {1500 * ms, 400 * ms}} {
		random := rand.New(rand.NewPCG(uint64(c.tick), 1))
		var script []Request
		for range keys {
			hash := random.Uint64() >> 5
			for range int(rate * c.tick.Seconds() / keys) {
				script = append(script, scriptedWrites(random, from+time.Duration(random.Int64N(int64(c.length))), end, 1/c.tick.Seconds(), hash, 1, Hot)...)
			}
		}
		s := scriptedTable(6000, 32, end)
		s.Reshape, s.Script = true, func(uint64) []Request { return script }
		r := Play(t, s)
		if served := r.Served(settled); served < 0.95*rate {
			t.Errorf("with a tick of %v, %.0f of %d a second were served, by %d partitions", c.tick, served, rate, len(r.Ranges)-31)
		}
	}
}
