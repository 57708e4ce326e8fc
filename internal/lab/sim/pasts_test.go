//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"
)

// fallingBudget leaves them this share of their budget.
func fallingBudget(keys int, share float64) Scenario {
	s := steadyMatches(keys)
	s.Faults = []Fault{{Kind: BudgetCut, At: s.Traffic.SurgeAt, Share: share}}
	return s
}

func onOneNode(s *Scenario, _ *Traffic) { s.Partitions = 1 }

// sparesPlayers wants only the hot keys refused, and no bystander kept waiting for half a second.
func sparesPlayers(t *testing.T, shapes ...Opening) {
	t.Parallel()
	for _, shape := range shapes {
		t.Run(shape.Name, func(t *testing.T) {
			t.Parallel()
			shape.Seed = 1
			if b := Play(t, shape.Scenario).Bystanders(); b.Requests == 0 || b.Refused > 0 || b.Longest >= 500*ms {
				t.Errorf("bystanders: %+v", b)
			}
		})
	}
}

func TestKeysThatHeatUpSlowlyDoNotGoAheadOfPlayers(t *testing.T) {
	var shapes []Opening
	for _, ramp := range []time.Duration{6 * second, 20 * second, 60 * second} {
		s := heatingKeys(10, ramp)
		shapes = append(shapes, shapeOf(fmt.Sprint("budget,", ramp), s), shapeOf(fmt.Sprint("ceiling,", ramp), s, atTheCeiling))
	}
	sparesPlayers(t, shapes...)
}

func TestSteadyKeysWhoseItemsGrowDoNotGoAheadOfPlayers(t *testing.T) {
	sparesPlayers(t, shapeOf("ten", growingItems(10)), shapeOf("thirty", growingItems(30)), shapeOf("one node", growingItems(10), onOneNode))
}

func TestSteadyKeysDoNotGoAheadOfPlayersOnceTheBudgetHasFallen(t *testing.T) {
	sparesPlayers(t, shapeOf("far", fallingBudget(10, 0.45)), shapeOf("a little", fallingBudget(30, 0.6)), shapeOf("one node", fallingBudget(10, 0.45), onOneNode))
}

// The keys of these openings are warm or heat up slowly, so they are overdrawn. The steady keys beside them must not be.
func TestSteadyKeysKeepTheirBaselinesBesideKeysThatOutgrowTheirs(t *testing.T) {
	t.Parallel()
	for _, n := range []uint64{72, 142} {
		t.Run(fmt.Sprint(n), func(t *testing.T) { runAll(t, firstOpeningSeed+n, 1) })
	}
}
