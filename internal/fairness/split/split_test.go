package split

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

var settings = &wire.Settings{Ceiling: 500, ReadBudget: 100, WriteBudget: 100, SplitBytes: 1000}

func descriptor(r keyspace.Range, credit uint32) *wire.Descriptor {
	return &wire.Descriptor{First: r.First, Last: r.Last, SplitCredit: credit}
}

// tiles checks that the pieces cover the range exactly, and returns their credit.
func tiles(t rapid.TB, plan Plan, r keyspace.Range) (credit uint32) {
	next := r.First
	for _, p := range plan.Pieces {
		if p.First != next || p.Last < p.First {
			t.Fatalf("%v doesn't tile %v", plan.Pieces, r)
		}
		next, credit = p.Last+1, credit+p.Credit
	}
	if len(plan.Pieces) < 2 || len(plan.Pieces) > maxPieces || next != r.Last+1 {
		t.Fatalf("%v doesn't tile %v", plan.Pieces, r)
	}
	return credit
}

func TestAnyDemandGetsASoundPlan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := keyspace.Range{First: rapid.Uint64().Draw(t, "first")}
		r.Last = rapid.Uint64Range(r.First, math.MaxUint64).Draw(t, "last")
		credit := rapid.Uint32Range(0, 100).Draw(t, "credit")
		demand := Demand{Total: rapid.Float64Range(0, 2000).Draw(t, "spread evenly")}
		background := demand.Total
		for _, hash := range rapid.SliceOfNDistinct(rapid.Uint64Range(r.First, r.Last), 0, int(min(20, r.Last-r.First)), rapid.ID).Draw(t, "keys") {
			k := Key{hash, rapid.Float64Range(0, 600).Draw(t, "rate")}
			demand.Keys, demand.Total = append(demand.Keys, k), demand.Total+k.Rate
		}
		plan := ForHeat(descriptor(r, credit), settings, demand)
		if plan.Reason == "" {
			t.Fatal("no reason")
		}
		if len(plan.Pieces) == 0 {
			if demand.Total >= 500 && r.First < r.Last && !plan.WantsCredit {
				t.Fatalf("not split: %s", plan.Reason)
			}
			return
		}
		if left := tiles(t, plan, r); left+uint32(len(plan.Pieces))-1 != credit {
			t.Fatalf("%d credits became %d pieces and %d credits", credit, len(plan.Pieces), left)
		}
		for _, p := range plan.Pieces {
			load := background * p.Share() / r.Share()
			for _, k := range demand.Keys {
				if p.Contains(k.Hash) {
					load += k.Rate
				}
			}
			if load > 500 && p.First < p.Last && !plan.WantsCredit && r.Last-r.First > 1000 {
				t.Fatalf("piece %v is left with %v a second", p.Range, load)
			}
		}
	})
}

func TestADominantKeyIsCutOutOnBothSides(t *testing.T) {
	for _, hash := range []uint64{0, 12345, math.MaxUint64} {
		plan := ForHeat(descriptor(keyspace.All, 10), settings, Demand{Total: 5050, Keys: []Key{{hash, 5000}}})
		tiles(t, plan, keyspace.All)
		if alone := (Piece{Range: keyspace.Range{First: hash, Last: hash}}); !slices.Contains(plan.Pieces, alone) || len(plan.Pieces) > 3 {
			t.Errorf("key %x: %v", hash, plan.Pieces)
		}
	}
}

func TestReasonsNotToSplit(t *testing.T) {
	hot := Demand{Total: 5000, Keys: []Key{{7, 5000}}}
	for reason, plan := range map[string]Plan{
		"single key":  ForHeat(descriptor(keyspace.Range{First: 7, Last: 7}, 10), settings, hot),
		"reshape":     ForHeat(descriptor(keyspace.All, 10), &wire.Settings{Ceiling: 500, ReshapeOff: true}, hot),
		"budget":      ForHeat(descriptor(keyspace.All, 10), settings, Demand{Total: 500, BudgetSpent: true}),
		"table's lim": ForHeat(descriptor(keyspace.All, 0), settings, hot),
	} {
		if len(plan.Pieces) > 0 || !strings.Contains(plan.Reason, reason) || plan.WantsCredit != (reason == "table's lim") {
			t.Errorf("%s: %+v", reason, plan)
		}
	}
}

func TestCapacity(t *testing.T) {
	all := descriptor(keyspace.All, 9)
	raised := &wire.Settings{Ceiling: 500, ReadBudget: 1000, WriteBudget: 500}
	if plan := ForCapacity(all, settings, 1000); len(plan.Pieces) > 0 {
		t.Errorf("split within its limits: %s", plan.Reason)
	}
	if plan := ForCapacity(all, settings, 1001); len(plan.Pieces) != 2 || tiles(t, plan, keyspace.All) != 9 {
		t.Errorf("too large: %+v", plan)
	}
	plan := ForCapacity(all, raised, 0)
	if len(plan.Pieces) != 6 || tiles(t, plan, keyspace.All) != 9 {
		t.Errorf("raised budget: %+v", plan)
	}
	for _, p := range plan.Pieces {
		if again := ForCapacity(descriptor(p.Range, 0), raised, 0); len(again.Pieces) > 0 {
			t.Errorf("piece %v splits again: %s", p.Range, again.Reason)
		}
	}
}

func TestAWatchIgnoresSpikes(t *testing.T) {
	const period = 250 * time.Millisecond
	var w Watch
	for i := range 100 { // one second in three
		if demand := float64(5000 * max(0, 1-i%12/4)); w.Observe(period, demand, 500) {
			t.Fatalf("fired in period %d", i)
		}
	}
	w = Watch{}
	periods := 1
	for !w.Observe(period, 480, 500) && periods < 100 {
		periods++
	}
	if time.Duration(periods)*period != sustained {
		t.Errorf("fired after %d periods near the ceiling", periods)
	}
}
