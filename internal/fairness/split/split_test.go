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

// watch plays a demand to a Watch, and returns when that first fires, or zero.
func watch(demandAt func(time.Duration) float64) time.Duration {
	const period, tick = 250 * time.Millisecond, 10 * time.Millisecond
	var w Watch
	for at := time.Duration(0); at < 20*time.Second; {
		var sum float64
		for end := at + period; at < end; at += tick {
			sum += demandAt(at)
		}
		if w.Observe(period, sum/float64(period/tick), 500) {
			return at
		}
	}
	return 0
}

func TestAWatchFiresForPulsesWhoseMeanIsOverTheCeiling(t *testing.T) {
	const ms = time.Millisecond
	for _, every := range []time.Duration{600 * ms, 950 * ms, 2 * time.Second, 5 * time.Second} {
		for _, length := range []time.Duration{10 * ms, 100 * ms, 300 * ms} {
			for start := time.Duration(0); start < 250*ms; start += 10 * ms {
				pulses := func(mean float64) func(time.Duration) float64 {
					return func(at time.Duration) float64 {
						if at < start || (at-start)%every >= length {
							return 0
						}
						return mean * float64(every) / float64(length)
					}
				}
				if at := watch(pulses(1000)); at == 0 || at > 3*every+time.Second {
					t.Fatalf("pulses of %v every %v from %v, at twice the ceiling, fired it at %v", length, every, start, at)
				}
				if at := watch(pulses(200)); at != 0 {
					t.Fatalf("pulses of %v every %v from %v, at 40%% of the ceiling, fired it at %v", length, every, start, at)
				}
			}
		}
	}
}

func TestAWatchIgnoresSpikesAndFiresWithinASecond(t *testing.T) {
	for start := time.Second; start < 1250*time.Millisecond; start += 10 * time.Millisecond {
		for _, height := range []float64{500, 1000, 5000, 50000} {
			// Spikes are 3 s apart, or as much further as lets the partition catch up between them.
			apart := min(max(3*time.Second, time.Duration(height/400*float64(time.Second)/2)+time.Second), longestLull+2500*time.Millisecond)
			surge := func(length, ramp time.Duration) func(time.Duration) float64 {
				return func(at time.Duration) float64 {
					if at -= start; at < 0 || at%apart >= length {
						return 50
					}
					return height * min(1, float64(at+1)/float64(ramp+1))
				}
			}
			if at := watch(surge(500*time.Millisecond, 0)); at != 0 {
				t.Fatalf("spikes to %v from %v fired it at %v", height, start, at)
			}
			for _, ramp := range []time.Duration{0, 2 * time.Second} {
				passes := start + time.Duration(float64(ramp)*500/height)
				if at := watch(surge(time.Hour, ramp)); at == 0 || at-passes > time.Second {
					t.Fatalf("a surge to %v passed the ceiling at %v, and fired it at %v", height, passes, at)
				}
			}
		}
	}
}
