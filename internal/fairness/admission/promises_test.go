//go:build !race

package admission_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/lab/short"
	"heatsink/internal/lab/sim"
)

// These tests play whole clusters in simulated time, so none depends on the machine's speed.
// Each has one goroutine, so the race detector would find nothing in the hour that it would take.

const second = time.Second

// Like the simulation's own seeds, the schedules are the same in every run, so that none fails by chance.
// To draw others, give -rapid.seed and -rapid.checks.
func init() {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
}

var leaderChanges = []string{sim.Crash, sim.Pause, sim.Cut, sim.Handover}

func opening(t *testing.T, name string) sim.Scenario {
	for _, o := range sim.Openings() {
		if o.Name == name {
			o.Traffic.Duration = o.Traffic.SurgeAt + 12*second
			return o.Scenario
		}
	}
	t.Fatalf("no opening is named %q", name)
	panic("unreachable")
}

// even is a table under writes to keys that never repeat.
func even(budget float64, partitions, nodes int, load float64, d time.Duration) sim.Scenario {
	return sim.Scenario{
		ReadBudget: budget, WriteBudget: budget, Partitions: partitions, Cluster: sim.Cluster{Nodes: nodes, Routers: 200, Ceiling: 500},
		Traffic: sim.Traffic{Duration: d, Writes: 1, Cold: load * budget},
	}
}

func TestAHotKeyCostsOnlyItself(t *testing.T) {
	t.Parallel()
	for _, name := range []string{
		"within budget, packed", "twice the budget", "twice, packed, splitting", "twice, 200 routers",
		"twice, hot items of 20 units", "small table, twice, bursts of 8",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := opening(t, name)
			r, settled := sim.Play(t, s), s.Traffic.SurgeAt+5*second
			// On the small table, the hot keys' first few requests alone are more than it can serve at once.
			if b := r.Bystanders(); b.Refused > 0 || b.Waited*1000 > b.Requests && s.Partitions > 4 {
				t.Errorf("bystanders: %+v", b)
			}
			if share := r.HotShare(settled); share < 0.95 {
				t.Errorf("hot keys got %.1f%% of the room", 100*share)
			}
			if fairness := r.Fairness(settled); fairness < 0.9 {
				t.Errorf("hot keys' shares are unequal: Jain's index is %.2f", fairness)
			}
			if peak := r.PeakShare(); peak > 1.1 {
				t.Errorf("admitted %.1f%% of the budget", 100*peak)
			}
		})
	}
}

func TestRoutersShedMostOfARetryStorm(t *testing.T) {
	t.Parallel()
	s := opening(t, "small table, twice")
	s.Routers, s.Traffic.HotKeys, s.Traffic.Hot = 200, 20, 14000
	r, settled := sim.Play(t, s), s.Traffic.SurgeAt+3*second
	if b := r.Bystanders(); b.Refused > 0 {
		t.Errorf("bystanders: %+v", b)
	}
	if shed, share := r.ShedShare(settled), r.HotShare(settled); shed < 0.9 || share < 0.95 {
		t.Errorf("routers made %.0f%% of the refusals, and hot keys got %.0f%% of the room", 100*shed, 100*share)
	}
}

// A message that is late or lost wastes tokens, and a table that is served half of its budget proves little.
// So each schedule of faults also runs with only the pool's messages disturbed, and on a sound network.
func TestNoScheduleOverspends(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var schedules, near int
	rapid.Check(t, func(t *rapid.T) {
		between := func(name string, low, high time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(int64(low), int64(high)).Draw(t, name))
		}
		budget := float64(rapid.SampledFrom([]int{3, 20, 50, 100}).Draw(t, "budget"))
		s := even(budget, rapid.IntRange(1, 9).Draw(t, "partitions"), rapid.IntRange(3, 6).Draw(t, "nodes"), 1.5, 16*second)
		s.Seed, s.Routers, s.Reshape, s.Ceiling = rapid.Uint64().Draw(t, "seed"), 2, true, max(10, budget/2)
		s.Delay, s.Jitter = between("delay", 1, 100*time.Millisecond), between("jitter", 0, second)
		s.Loss = rapid.SampledFrom([]float64{0, 0.1, 0.5}).Draw(t, "loss")
		if rapid.Bool().Draw(t, "quiet at first") {
			s.Traffic.Cold /= 100
		}
		s.Traffic.SurgeAt, s.Traffic.Hot = between("surge", 0, 5*second), 3*budget
		s.Traffic.HotKeys = rapid.IntRange(1, 50).Draw(t, "hot keys")
		for range rapid.IntRange(0, 8).Draw(t, "faults") {
			s.Faults = append(s.Faults, sim.Fault{
				At: between("at", 0, 15*second), For: between("for", 0, 4*second),
				Node: rapid.IntRange(0, s.Nodes-1).Draw(t, "node"), Kind: rapid.SampledFrom(leaderChanges).Draw(t, "kind"),
			})
		}
		poolOnly, sound, peak := s, s, 0.0
		poolOnly.PoolOnly, sound.Delay, sound.Jitter, sound.Loss = true, 0, 0, 0
		for _, s := range []sim.Scenario{s, poolOnly, sound} {
			r := sim.Play(t, s, sim.NoBystanders)
			if peak = max(peak, r.PeakShare()); peak > 1.1 {
				t.Fatalf("admitted %.1f%% of the budget", 100*peak)
			}
			if i := slices.IndexFunc(r.Outcomes, func(o sim.Outcome) bool { return o.Decided == 0 }); i >= 0 {
				t.Fatalf("never answered: %+v", r.Outcomes[i])
			}
		}
		if schedules++; peak >= 0.9 {
			near++
		}
	})
	if t.Logf("%d of %d schedules came within a tenth of the budget", near, schedules); schedules >= 100 && near < schedules*8/10 {
		t.Error("that is too few to show an excess")
	}
}

func TestTheWholeBudgetIsServed(t *testing.T) {
	t.Parallel()
	for _, s := range []sim.Scenario{even(50, 1, 3, 3, 30*second), even(50, 4, 3, 3, 30*second), even(1000, 12, 12, 3, 15*second)} {
		r := sim.Play(t, s, sim.NoBystanders)
		if served, peak := r.Served(3*second)/s.WriteBudget, r.PeakShare(); served < 0.95 || peak > 1.1 {
			t.Errorf("budget %v in %d partitions: served %.1f%%, and at most %.1f%%", s.WriteBudget, s.Partitions, 100*served, 100*peak)
		}
	}
}

func TestOverloadIsRefusedPromptly(t *testing.T) {
	t.Parallel()
	r := sim.Play(t, even(1000, 12, 6, 3, 5*second), sim.NoBystanders)
	for _, o := range r.Outcomes {
		if took := o.Decided - o.At; took > second/2 || o.At > 2*second && took > second/10 {
			t.Fatalf("an answer took %v: %+v", took, o)
		}
	}
}

// Keys come once, now and then, nearly often enough to be hot, and often enough.
func TestATableSteadilyOverItsBudgetIsServedAtItsUsualSpeed(t *testing.T) {
	t.Parallel()
	for _, keys := range []int{100_000, 4000, 2000, 500} {
		s := even(1000, 4, 4, 0, 15*second)
		s.Routers, s.Traffic.Hot, s.Traffic.HotKeys = 4, 3000, keys
		r, answers, slow := sim.Play(t, s), 0, 0
		for _, o := range r.Outcomes {
			if o.At > 6*second {
				if answers++; o.Waited > 5*time.Millisecond {
					slow++
				}
			}
		}
		if served := r.Served(6 * second); slow*300 > answers || served < 950 {
			t.Errorf("%d keys: %.0f were served a second, and %d of %d answers were slow", keys, served, slow, answers)
		}
	}
}

func TestAPassingBurstOnASmallBudgetWaitsAndIsServed(t *testing.T) {
	t.Parallel()
	for _, lasting := range []time.Duration{10 * time.Millisecond, 500 * time.Millisecond} {
		for _, partitions := range []int{1, 4} {
			s := even(50, partitions, 3, 0.1, 5*second)
			s.Traffic.SurgeAt, s.Traffic.SurgeFor, s.Traffic.Hot, s.Traffic.HotKeys = second, lasting, 80/lasting.Seconds(), 100_000
			r := sim.Play(t, s)
			if i := slices.IndexFunc(r.Outcomes, func(o sim.Outcome) bool { return !o.Admitted }); i >= 0 {
				t.Errorf("80 requests in %v to %d partitions: %+v", lasting, partitions, r.Outcomes[i])
			}
		}
	}
}

// In the first seconds, a few returning players and steady keys can't yet be told from the hot keys.
func TestHardlyAnyBystanderWaitsInAnyPreset(t *testing.T) {
	t.Parallel()
	mayWait := map[string]float64{
		"packed": 0.002, "warm": 0.004, "fixed": 0.002, "large-items": 0.001, "large-items, packed": 0.004, "300 KB": 0.002,
		"300 KB, packed": 0.004, "sudden, packed": 0.002, "changing": 0.001, "one partition": 0.015,
		"small-table": 0.06, // what docs/known-issues.md admits to. The next test has the target
	}
	for _, o := range sim.Presets() {
		if mayWait[o.Name] == 0 {
			continue
		}
		t.Run(o.Name, func(t *testing.T) {
			t.Parallel()
			if waited, requests := bystandersThatWait(t, o.Scenario); waited > mayWait[o.Name]*requests {
				t.Errorf("%v of %v waited", waited, requests)
			}
		})
	}
}

// The runs all have the preset's own traffic, with which about one in sixteen keeps to this bound.
func TestHardlyAnyBystanderWaitsInASmallTable(t *testing.T) {
	if knownbug.Fails(t, "F9", `\d+ of \d+ waited`) {
		return
	}
	for _, o := range sim.Presets() {
		for run := 0; o.Name == "small-table" && run < 4; run++ {
			s := o.Scenario
			s.Seed, s.Traffic.Duration = s.Seed+uint64(run), 16*second
			s.Script = func(uint64) []sim.Request { return s.Traffic.Arrivals(o.Seed) }
			if waited, requests := bystandersThatWait(t, s); waited > 0.04*requests {
				t.Errorf("seed %d: %v of %v waited", s.Seed, waited, requests)
			}
		}
	}
}

// bystandersThatWait counts those beside a surge's keys, and ends the test if any is refused.
func bystandersThatWait(t *testing.T, s sim.Scenario) (waited, requests float64) {
	s.Traffic.Duration = 16 * second
	r := sim.Play(t, s)
	for _, each := range r.Outcomes {
		switch {
		case each.Class == sim.Hot || each.At < s.Traffic.SurgeAt || !s.Traffic.Heated(each.Hash):
		case !each.Admitted:
			t.Fatalf("refused: %+v", each)
		case each.Waited > time.Millisecond:
			waited++
			fallthrough
		default:
			requests++
		}
	}
	return waited, requests
}

func TestEvenLoadWithinBudgetIsNeverRefused(t *testing.T) {
	t.Parallel()
	for _, partitions := range []int{1, 4, 16} {
		fresh := even(50, partitions, 6, 0.8, 120*second)
		few := fresh // the same 40 keys, again and again
		few.Traffic.Cold, few.Traffic.Hot, few.Traffic.HotKeys = 0, 40, 40
		for _, s := range []sim.Scenario{fresh, few} {
			if i := slices.IndexFunc(sim.Play(t, s).Outcomes, func(o sim.Outcome) bool { return !o.Admitted }); i >= 0 {
				t.Errorf("%d partitions, %d keys: request %d was refused", partitions, s.Traffic.HotKeys, i)
			}
		}
	}
}

func TestAnItemOfFourSecondsOfTheBudgetIsServedWithinIt(t *testing.T) {
	t.Parallel()
	const budget, item = 50, 200
	for _, partitions := range []int{1, 6} {
		s := even(budget, partitions, 3, 0.2, 60*second)
		s.Traffic.Hot, s.Traffic.HotKeys, s.Traffic.HotUnits = 20, 6, item
		r := sim.Play(t, s)
		if b := r.Bystanders(); b.Refused > 0 {
			t.Errorf("%d partitions: bystanders: %+v", partitions, b)
		}
		if peak, share := r.Peak(true), r.HotShare(0); peak > 11*budget || share < 0.6 {
			t.Errorf("%d partitions: %v units in 10 s, and large items got %.0f%% of the room", partitions, peak, 100*share)
		}
	}
}

// The table has no room for the item beside its other load. Each node in turn falls silent, and for a second nobody leads in its place.
func TestASilentLeaderLetsNoItemOvershoot(t *testing.T) {
	t.Parallel()
	const budget, item, nodes = 50, 400, 6
	for _, kind := range []string{sim.Pause, sim.Cut} {
		for node := range nodes {
			s := even(budget, nodes, nodes, 0.8, 20*second)
			s.Routers = 2
			s.Traffic.Hot, s.Traffic.HotKeys, s.Traffic.HotUnits = 20, 12, item
			s.Faults = []sim.Fault{{At: 5 * second, For: 3 * second, Node: node, Kind: kind}}
			if peak := sim.Play(t, s).Peak(true); peak > 11*budget {
				t.Errorf("%v units in 10 s after %+v", peak, s.Faults[0])
			}
		}
	}
}

func TestBystandersOutliveThePool(t *testing.T) {
	t.Parallel()
	for _, kind := range leaderChanges {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s := opening(t, "small table, twice")
			s.Partitions, s.Reshape, s.Ceiling = 6, true, 200
			s.Traffic.Cold, s.Traffic.SteadyKeys, s.Traffic.Skew, s.Traffic.Packing = 300, 30, 1, 0.1
			s.Faults = []sim.Fault{{At: s.Traffic.SurgeAt + 7*second, For: 2 * second, Kind: kind}}
			r := sim.Play(t, s)
			if b := r.Bystanders(); b.Refused > 0 || r.PeakShare() > 1.1 {
				t.Errorf("bystanders: %+v, of which steady: %+v; peak %.1f%%", b, r.Bystanders(sim.Steady), 100*r.PeakShare())
			}
		})
	}
}

// Leaders that are new when the surge begins know no key's past, and must not take a hot key for a steady one.
func TestOnATinyBudgetBystandersStillGoFirst(t *testing.T) {
	t.Parallel()
	lobby := sim.Scenario{
		ReadBudget: 24, WriteBudget: 24, Partitions: 6, Cluster: sim.Cluster{Nodes: 4, Routers: 2, Ceiling: 60},
		Traffic: sim.Traffic{Duration: 30 * second, Writes: 0.5, Cold: 9, Returning: 0.9, SurgeAt: 4 * second, Hot: 87, HotKeys: 10},
	}
	for node := range lobby.Nodes {
		lobby.Faults = append(lobby.Faults, sim.Fault{At: 3 * second, Node: node, Kind: sim.Handover})
	}
	for seed := range uint64(10) {
		lobby.Seed = seed
		if b := sim.Play(t, lobby).Bystanders(); b.Refused > 0 || b.Longest > 1500*time.Millisecond {
			t.Errorf("seed %d: %+v", seed, b)
		}
	}
}

func TestAKeyThatHasBeenSteadyForFiveSecondsIsABystander(t *testing.T) {
	t.Parallel()
	s := sim.Scenario{
		ReadBudget: 7000, WriteBudget: 3000, Partitions: 1, Cluster: sim.Cluster{Nodes: 3, Routers: 2, Ceiling: 500},
		Traffic: sim.Traffic{
			Duration: 12 * second, Writes: 0.3, Cold: 48, SteadyKeys: 18,
			SurgeAt: 5 * second, Ramp: 2 * second, Hot: 1500, HotKeys: 300, Skew: 1,
		},
	}
	for s.Seed = range 10 {
		if b := sim.Play(t, s, sim.OpenBug("F9", 5, sim.NotKeptWaiting)).Bystanders(); b.Refused > 0 {
			t.Errorf("seed %d: %+v", s.Seed, b)
		}
	}
}

// Keys that were warm before, or that heat up slowly, have baselines too. Those must not excuse more than there is.
func TestBaselinesDoNotCrowdOutColdKeys(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"small table, twice, hot keys were warm", "small table, twice, over 12 s"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := opening(t, name)
			s.Traffic.Duration += s.Traffic.Ramp
			for s.Seed = range 3 {
				if b := sim.Play(t, s).Bystanders(); b.Refused > 0 {
					t.Errorf("seed %d: %+v", s.Seed, b)
				}
			}
		})
	}
}

func TestSplits(t *testing.T) {
	t.Parallel()
	// Each table starts with as many partitions as its budget needs, so that any more are for heat.
	oneKey := func(budget, rate float64, lasting time.Duration) sim.Scenario {
		s := even(budget, max(4, int(budget)/125), 3, 0, 20*second)
		s.Reshape, s.Routers = true, 2
		s.Traffic.Cold, s.Traffic.Hot, s.Traffic.HotKeys = 100, rate, 1
		s.Traffic.SurgeAt, s.Traffic.SurgeFor = second, lasting
		return s
	}
	for _, c := range []struct {
		name       string
		scenario   sim.Scenario
		partitions int
		reason     string
	}{
		{"one key at ten times the ceiling is cut out once", oneKey(2000, 5000, 0), 18, "a single key"},
		{"not for a passing spike", oneKey(2000, 5000, second/2), 16, ""},
		{"not when the budget is the limit", oneKey(400, 5000, 0), 4, "budget is the limit"},
		{"not below the ceiling", oneKey(2000, 300, 0), 16, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := sim.Play(t, c.scenario)
			if reasons := fmt.Sprint(r.Reasons); len(r.Ranges) != c.partitions || !strings.Contains(reasons, c.reason) {
				t.Errorf("%d partitions, because %s", len(r.Ranges), reasons)
			}
		})
	}
}

func TestHotKeysHaveTheirRoomWithinASecond(t *testing.T) {
	t.Parallel()
	for _, o := range sim.Presets() {
		if !slices.Contains([]string{"packed", "warm", "sudden, packed", "one partition"}, o.Name) {
			continue
		}
		t.Run(o.Name, func(t *testing.T) {
			t.Parallel()
			s := o.Scenario
			s.Reshape, s.Traffic.Duration = true, s.Traffic.SurgeAt+8*second
			r := sim.Play(t, s)
			if took, later := r.TimeToRoom(), r.HotShare(s.Traffic.SurgeAt+3*second); took > second || later < 0.95 {
				t.Errorf("it took %v, with %d splits; later they got %.1f%%", took, r.Counts["splits"], 100*later)
			}
		})
	}
}
