//go:build !race

package sim

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

// Promise 6, with no fault. 250 keys send two writes a second each, and bystanders use a third of the budget.
func TestACrowdOfSlowKeysGetsNoNewPlayerRefused(t *testing.T) {
	t.Parallel()
	wantNoBystanderRefused(t, slowCrowd(250))
}

func TestAnOpeningOnASmallBudgetRefusesNoNewPlayerOrSteadyKey(t *testing.T) {
	t.Parallel()
	wantNoBystanderRefused(t, smallOpening())
}

// The tournament's reads go to the few players that it has written so far. So each comes every few seconds, as the coolest hot keys do.
func TestAnOpeningOnASmallBudgetRefusesNoReturningPlayer(t *testing.T) {
	t.Parallel()
	s := smallOpening()
	s.Traffic.Returning = 0.7
	wantNoBystanderRefused(t, s, OpenBug("F17", 10, NotKeptWaiting))
}

// Players come back every 10 s or more on average, and so now and then twice in a second, as the crowd's keys do.
func TestACrowdOfSlowKeysGetsNoReturningPlayerRefused(t *testing.T) {
	t.Parallel()
	s := slowCrowd(250)
	s.Traffic.Players = 300
	wantNoBystanderRefused(t, s)
}

// At one request a second, the crowd's keys often have no evidence against them.
func TestACrowdOfKeysThatComeOnceASecondGetsNoPlayerRefused(t *testing.T) {
	t.Parallel()
	wantNoBystanderRefused(t, slowCrowd(500))
}

// Bystanders use four fifths of the budget, so the crowd's first visits alone take seconds to serve.
func TestACrowdOfSlowKeysKeepsNoPlayerWaitingThoughTheBudgetWasNearlySpent(t *testing.T) {
	if knownbug.Fails(t, "F17", `a bystander does not wait long|a bystander is not refused|requests were refused`) {
		return
	}
	t.Parallel()
	s := slowCrowd(200)
	s.Traffic.Cold, s.Traffic.Returning = 160, 0.5
	wantNoBystanderRefused(t, s)
}

// wantNoBystanderRefused plays three seeds.
func wantNoBystanderRefused(t *testing.T, s Scenario, excuses ...Excuse) {
	for s.Seed = range uint64(3) {
		if b := Play(t, s, excuses...).Bystanders(); b.Refused > 0 {
			t.Errorf("seed %d: %d of the bystanders' %d requests were refused", s.Seed, b.Refused, b.Requests)
		}
	}
}
