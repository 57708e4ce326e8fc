//go:build !race

package sim

import (
	"testing"
	"time"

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
	if knownbug.Fails(t, "F6") {
		return
	}
	t.Parallel()
	s := smallOpening()
	s.Traffic.Returning = 0.7
	wantNoBystanderRefused(t, s, OpenBug("F17", NotKeptWaiting))
}

// Players come back every 10 s or more on average, and so now and then twice in a second, as the crowd's keys do.
func TestACrowdOfSlowKeysGetsNoReturningPlayerRefused(t *testing.T) {
	if knownbug.Fails(t, "F17") {
		return
	}
	t.Parallel()
	s := slowCrowd(250)
	s.Traffic.Players = 300
	wantNoBystanderRefused(t, s, OpenBug("F17", NotKeptWaiting))
}

// At one request a second, the crowd's keys often have no evidence against them.
func TestACrowdOfKeysThatComeOnceASecondGetsNoPlayerRefused(t *testing.T) {
	if knownbug.Fails(t, "F17") {
		return
	}
	t.Parallel()
	wantNoBystanderRefused(t, slowCrowd(500), OpenBug("F17", NotKeptWaiting))
}

// smallOpening is the tournament under laptop and twice, with a budget of 500. Most of its 300 hot keys come less than once a second.
func smallOpening() Scenario {
	return Scenario{
		Cluster: Cluster{Nodes: 3, Routers: 1, Ceiling: 500}, ReadBudget: 308, WriteBudget: 192, Partitions: 2,
		Traffic: Traffic{
			Duration: 17 * time.Second, Writes: 0.3, Cold: 245, Crowd: 41, BurstShare: 0.2, BurstSize: 8, SteadyKeys: 6, ColdUnits: []uint32{1, 1, 1, 1, 1, 1, 1, 1, 2, 6},
			SurgeAt: 7 * time.Second, Ramp: 2 * time.Second, Hot: 651, HotKeys: 300, Skew: 1,
		},
	}
}

// slowCrowd spreads 500 writes a second over so many keys, on a budget of 200.
func slowCrowd(keys int) Scenario {
	return Scenario{
		Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 500}, ReadBudget: 200, WriteBudget: 200, Partitions: 4,
		Traffic: Traffic{Duration: 18 * time.Second, Writes: 1, Cold: 66, BurstShare: 0.55, BurstSize: 3, SurgeAt: 6 * time.Second, Hot: 500, HotKeys: keys},
	}
}

// wantNoBystanderRefused plays three seeds.
func wantNoBystanderRefused(t *testing.T, s Scenario, excuses ...Excuse) {
	for s.Seed = range uint64(3) {
		if b := Play(t, s, excuses...).Bystanders(); b.Refused > 0 {
			t.Errorf("seed %d: %d of the bystanders' %d requests were refused", s.Seed, b.Refused, b.Requests)
		}
	}
}
