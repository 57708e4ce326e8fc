//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// "A hot key's request that can't be served is refused at once", since it holds a connection that other keys need.
// These keys have been hot for five seconds. docs/fairness.md says 30 ms, and this allows 100.
func TestAKnownHotKeyIsNeverKeptWaitingForARefusal(t *testing.T) {
	t.Parallel()
	const known, limit = 5 * time.Second, 100 * ms
	for name, c := range map[string]struct {
		traffic Traffic
		faults  []Fault
	}{
		"its leader's followers are paused": {
			Traffic{Hot: 1000, HotKeys: 2},
			[]Fault{{Kind: Pause, Node: 1, At: 6 * time.Second, For: 3 * time.Second}, {Kind: Pause, Node: 2, At: 6 * time.Second, For: 3 * time.Second}},
		},
		"its items are large": {Traffic{Hot: 60, HotKeys: 20, HotUnits: 390}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.traffic.Duration, c.traffic.Writes, c.traffic.Cold = 15*time.Second, 0.5, 50
			r := Play(t, Scenario{
				Seed: 1, Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: 500},
				ReadBudget: 1000, WriteBudget: 1000, Partitions: 1, Traffic: c.traffic, Faults: c.faults,
			})
			var late int
			var longest time.Duration
			for _, o := range r.Outcomes {
				if took := o.Decided - o.At; o.Class == Hot && o.At > known && !o.Admitted && took > limit {
					late, longest = late+1, max(longest, took)
				}
			}
			if late > 0 {
				t.Errorf("%d requests waited over %v and were not served. The longest waited %v", late, limit, longest.Round(ms))
			}
		})
	}
}

// Hot keys that ask for less than an equal share are served first, but must not drain the budget to where the surge's
// slower keys, which are still suspects, have to wait.
func TestTheSlowKeysOfASurgePastTheBudgetAreAnsweredPromptly(t *testing.T) {
	t.Parallel()
	s := Presets()[slices.IndexFunc(Presets(), func(o Opening) bool { return o.Name == "twice" })].Scenario
	s.Seed, s.Traffic.Duration = 1, 13*time.Second
	late := 0
	for _, o := range Play(t, s).Outcomes {
		if o.Class == Hot && o.Decided-o.At > 50*ms {
			late++
		}
	}
	if late > 0 {
		t.Errorf("%d of hot keys' requests took over 50 ms", late)
	}
}

// Followers whose disks are slow are not silent, and no write is left in doubt for their sake.
func TestAHotKeyWaitsForFollowersThatAreOnlySlow(t *testing.T) {
	t.Parallel()
	s := Scenario{
		Seed: 1, Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: 2000}, ReadBudget: 1000, WriteBudget: 1000, Partitions: 1,
		Traffic: Traffic{Duration: 10 * time.Second, Writes: 1, Hot: 100, HotKeys: 1},
	}
	p := &performance{world: newWorld(s.Seed, nil), Record: &Record{Scenario: s}}
	p.workLimit = 1 << 40
	p.after(time.Second, func() {
		for _, m := range p.machines {
			m.syncTime = 100 * ms
		}
	})
	p.judge(p.play).check(t)
	unknown := 0
	for _, o := range p.Outcomes {
		if o.Unknown {
			unknown++
		}
	}
	if served := p.Served(5 * time.Second); unknown > 0 || served < 90 {
		t.Errorf("%d writes ended unknown, and %.0f of 100 a second were served", unknown, served)
	}
}

// Of 300 keys that are each asked for about three times a second, some begin so slowly by chance that they are suspects for seconds.
func TestTheSlowKeysOfACrowdAreNotKeptWaitingForARefusal(t *testing.T) {
	t.Parallel()
	const known, limit = 3 * time.Second, 500 * ms
	s := Scenario{
		Seed: 1, Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 500}, ReadBudget: 250, WriteBudget: 250, Partitions: 2,
		Traffic: Traffic{Duration: 12 * time.Second, Writes: 0.5, Cold: 100, SurgeAt: 4 * time.Second, Hot: 1000, HotKeys: 300},
	}
	late := 0
	for _, o := range Play(t, s).Outcomes {
		if o.Class == Hot && o.At > s.Traffic.SurgeAt+known && !o.Admitted && o.Decided-o.At > limit {
			late++
		}
	}
	if late > 0 {
		t.Errorf("%d requests waited over %v and were not served", late, limit)
	}
}

// These keys have each been asked for 30 times a second, and none refused, when their partition loses its majority.
func TestAHotKeyThatDoesNotFloodIsNotKeptWaitingForAMajority(t *testing.T) {
	if knownbug.Fails(t, "F10", `waited over 500ms and were not served`) {
		return
	}
	t.Parallel()
	const at, end, limit = 6 * time.Second, 14 * time.Second, 500 * ms
	s := Scenario{
		Seed: 1, Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 500}, ReadBudget: 1000, WriteBudget: 1000, Partitions: 1,
		Traffic: Traffic{Duration: end, Writes: 0.5, Hot: 300, HotKeys: 10},
		Faults:  []Fault{{Kind: Crash, At: at, For: end}, {Kind: Crash, At: at, For: end, Node: 1}},
	}
	late := 0
	for _, o := range Play(t, s).Outcomes {
		if !o.Admitted && o.At > at && o.Decided-o.At > limit {
			late++
		}
	}
	if late > 0 {
		t.Errorf("%d requests waited over %v and were not served", late, limit)
	}
}

// A surge's keys have low counts at first. If they passed for mild, they would wait for tokens as a bystander does.
func TestHotKeysAreAnsweredPromptlyInASuddenOpening(t *testing.T) {
	t.Parallel()
	s := Presets()[slices.IndexFunc(Presets(), func(o Opening) bool { return o.Name == "sudden" })].Scenario
	s.Traffic.Duration = s.Traffic.SurgeAt + 4*time.Second
	for s.Seed = 1; s.Seed <= 2; s.Seed++ {
		var longest time.Duration
		for _, o := range Play(t, s).Outcomes {
			if o.Class == Hot {
				longest = max(longest, o.Decided-o.At)
			}
		}
		if longest > 100*ms {
			t.Errorf("seed %d: a hot key's request took %v", s.Seed, longest.Round(ms))
		}
	}
}

// When other keys turn hot, their counts are far below those of the keys before them. They must not pass for mild, and drain the budget to where suspects wait.
func TestKeysThatTakeOverASurgeSeldomWait(t *testing.T) {
	t.Parallel()
	s := Presets()[slices.IndexFunc(Presets(), func(o Opening) bool { return o.Name == "changing" })].Scenario
	s.Seed, s.Traffic.Duration = 1, s.Traffic.SurgeAt+5*time.Second
	late := 0
	for _, o := range Play(t, s).Outcomes {
		if o.Class == Hot && o.Decided-o.At > 50*ms {
			late++
		}
	}
	if late > 400 {
		t.Errorf("%d of hot keys' requests took over 50 ms", late)
	}
}

// keptWaiting counts the hot keys' requests from a given time on that were refused after over half a second, and gives the longest wait.
func keptWaiting(r *Record, from time.Duration) (late int, longest time.Duration) {
	for _, o := range r.Outcomes {
		if waited := o.Decided - o.At; o.Class == Hot && o.At >= from && !o.Admitted && !o.Unknown && waited > 500*ms {
			late, longest = late+1, max(longest, waited)
		}
	}
	return late, longest
}

// Twenty keys are each sent 100 KiB twice a second, which is four times the budget. Some come too seldom to stay hot.
func TestHotKeysWithLargeItemsAreNotKeptWaitingForARefusal(t *testing.T) {
	if knownbug.Fails(t, "F10", `waited up to .* to be refused`) {
		return
	}
	t.Parallel()
	const at = time.Second
	for seed := range uint64(4) {
		r := Play(t, Scenario{
			Seed: 1 + seed, Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 500}, ReadBudget: 1000, WriteBudget: 1000, Partitions: 4, Reshape: true,
			Traffic: Traffic{Duration: 15 * time.Second, Writes: 1, Cold: 100, SurgeAt: at, SurgeFor: 10 * time.Second, Hot: 40, HotKeys: 20, HotUnits: 100, Packing: 0.1},
		})
		if late, longest := keptWaiting(r, at+3*time.Second); late > 0 {
			t.Fatalf("seed %d: %d requests waited up to %v to be refused", 1+seed, late, longest)
		}
	}
}

// Ten keys come 45 times a second each, within every limit, so routers have been told of none when their leader stops.
func TestHotKeysThatRoutersDoNotKnowAreNotKeptWaitingThroughAFailover(t *testing.T) {
	if knownbug.Fails(t, "F10", `waited up to .* to be refused`) {
		return
	}
	t.Parallel()
	const at = 2500 * ms
	for seed := range uint64(4) {
		r := Play(t, Scenario{
			Seed: 1 + seed, Cluster: Cluster{Nodes: 3, Routers: 3, Ceiling: 500}, ReadBudget: 600, WriteBudget: 600, Partitions: 1,
			Traffic: Traffic{Duration: at + 3*time.Second, Writes: 0.5, Cold: 30, Hot: 450, HotKeys: 10}, Faults: []Fault{{Kind: Pause, At: at, For: 3 * time.Second}},
		})
		if late, longest := keptWaiting(r, 3*time.Second); late > 0 {
			t.Fatalf("seed %d: %d requests waited up to %v to be refused", 1+seed, late, longest)
		}
	}
}
