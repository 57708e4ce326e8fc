//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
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
	sparesPlayers(t, shapeOf("ten", growingItems(10)), shapeOf("one node", growingItems(10), onOneNode))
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

// Steady keys are over half of the calm traffic here, and that fills most of the limit. They haven't changed, so the surge's keys must pay.
func TestASurgeOverdrawsNoKeyThatIsUnchanged(t *testing.T) {
	t.Parallel()
	steady := func(_ *Scenario, t *Traffic) {
		t.Cold, t.Joiners, t.JoinRate, t.SurgeAt, t.Duration = 60, 10, 12, 12*second, 18*second+t.Ramp
	}
	for _, shape := range []Opening{
		shapeOf("sudden", heatingKeys(100, 0), steady, atTheCeiling),
		shapeOf("in 6 s", heatingKeys(100, 6*second), steady, onOneNode),
		shapeOf("in 20 s", heatingKeys(30, 20*second), steady),
	} {
		shape.Seed = 1
		if b := Observe(shape.Scenario).Bystanders(Steady); b.Requests == 0 || b.Refused > 0 {
			t.Errorf("%s: the steady keys: %+v", shape.Name, b)
		}
	}
}

func TestKeysWithAPastGetNoPlayerRefusedInACrowd(t *testing.T) {
	besideACrowd := growingItems(3)
	matches, crowd := besideACrowd.Traffic, Traffic{Duration: 27 * second, Writes: 1, SurgeAt: 15 * second, Hot: 900, HotKeys: 200}
	matches.Hot = 40
	besideACrowd.Amend = nil
	besideACrowd.Script = func(seed uint64) []Request {
		return append(grow(matches, matches.Arrivals(seed)), crowd.Arrivals(^seed)...)
	}
	for _, shape := range []Opening{
		shapeOf("a hundred keys heat up", heatingKeys(100, 20*second), onOneNode),
		shapeOf("the items of slow keys grow", growingItems(200), onOneNode),
		shapeOf("items grow as a surge begins", besideACrowd, onOneNode),
	} {
		shape.Seed = 1
		if b := Observe(shape.Scenario).Bystanders(); b.Refused > 0 {
			t.Errorf("%s: %d of %d requests of players were refused", shape.Name, b.Refused, b.Requests)
		}
	}
}

func TestNoPlayerWaitsAsTheItemsOfThirtyKeysGrow(t *testing.T) {
	s := growingItems(30)
	s.Seed = 1
	b := Play(t, s).Bystanders()
	if b.Requests == 0 || b.Refused > 0 {
		t.Errorf("bystanders: %+v", b)
	}
	if b.Longest >= 500*ms {
		t.Errorf("a player waited %v", b.Longest)
	}
}

func TestHundredsOfSlowKeysThatHeatUpGetNoPlayerRefused(t *testing.T) {
	if knownbug.Fails(t, "F82", `of players were refused`) {
		return
	}
	shape := shapeOf("", heatingKeys(600, 20*second), onOneNode)
	shape.Seed = 1
	if b := Observe(shape.Scenario).Bystanders(); b.Refused > 0 {
		t.Errorf("%d of %d requests of players were refused", b.Refused, b.Requests)
	}
}
