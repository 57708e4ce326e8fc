//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// No key is hot, and each comes back within seconds. The game servers also use a quiet table, through the same pools.
func TestATableOverItsBudgetLeavesItsClientsPoolsToTheirOtherTables(t *testing.T) {
	t.Parallel()
	const budget, from = 2000, 2 * time.Second
	for _, c := range []struct {
		keys int
		load float64
		end  time.Duration
	}{{5000, 1.3, 12 * second}, {10_000, 3, 6 * second}} {
		t.Run(fmt.Sprint(c.keys, " keys at ", c.load), func(t *testing.T) {
			t.Parallel()
			random, s := rand.New(rand.NewPCG(1, 1)), scriptedTable(budget, 2, c.end)
			s.Ceiling, s.GameServers, s.Neighbours = productionCeiling, 5, Neighbours{Tables: 1, Partitions: 1, Rate: 100}
			script := s.Neighbours.arrivals(1, c.end)
			for at, rate := time.Duration(0), budget/2.0; at < c.end; at += time.Duration(random.ExpFloat64() / rate * float64(time.Second)) {
				key := random.IntN(1 + random.IntN(c.keys))
				if script = append(script, Request{At: at, Hash: rand.NewPCG(1, uint64(key)).Uint64(), Units: 1, Write: true}); at >= from {
					rate = c.load * budget
				}
			}
			var longest time.Duration
			for _, o := range playScripted(t, s, script, NoBystanders).Outcomes {
				if o.Class == Neighbour {
					longest = max(longest, o.Decided-o.At)
				}
			}
			if longest == 0 || longest > time.Second {
				t.Errorf("a request of the other table took %v", longest)
			}
		})
	}
}

// Promise 6. The traffic is within its proviso. But what has waited for a connection reaches the leaders all at once.
func TestNoFirstVisitIsRefusedThoughPoolsAreFull(t *testing.T) {
	if knownbug.Fails(t, "F10", `first visits were refused`) {
		return
	}
	shapes := Shapes()
	s := Pooled.Send(shapes[slices.IndexFunc(shapes, func(o Opening) bool { return o.Name == "slow-ramp" })].Scenario)
	for s.Seed = 990_001; s.Seed < 990_031; s.Seed++ { // most have none
		if refused := Observe(s).Violations[FirstVisitsSpared]; len(refused) > 0 {
			t.Fatalf("seed %d: %d first visits were refused", s.Seed, len(refused))
		}
	}
}
