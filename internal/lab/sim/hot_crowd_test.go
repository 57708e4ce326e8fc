//go:build !race

package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/lab/history"
	"heatsink/internal/lab/knownbug"
)

// crowdScenario has budgets and ceilings that nothing reaches, and two quiet tables beside the first. Only the nodes' links can bind.
func crowdScenario(linkBytes float64, traffic Traffic) Scenario {
	traffic.Duration = 24 * time.Second
	return Scenario{
		Cluster:    Cluster{Nodes: 3, Routers: 4, Ceiling: 2000, NodeLink: Link{Packets: 1e5, Bytes: linkBytes}},
		ReadBudget: 30_000, WriteBudget: 30_000, Partitions: 30,
		Neighbours: Neighbours{Tables: 2, Partitions: 6, Rate: 40},
		Traffic:    traffic,
	}
}

// crowdTally counts a class's requests from 6 s after the surge began, when its keys have long been hot, and those that weren't served.
func crowdTally(r *Record, class Class) (asked, refused int) {
	for _, o := range r.Outcomes {
		if o.Class == class && o.At >= r.Scenario.Traffic.SurgeAt+6*time.Second {
			if asked++; !o.Admitted {
				refused++
			}
		}
	}
	return asked, refused
}

// Promises 6 and 9. Hot keys ask for a few times what the links carry, though no one of them is served ten times a second.
func TestACrowdOfHotKeysThatFillsTheLinksIsRefusedFirst(t *testing.T) {
	t.Parallel()
	const at, ramp = 4 * time.Second, time.Second
	for name, s := range map[string]Scenario{
		"120 keys of 24 KiB at 5 a second": crowdScenario(3.5e6, Traffic{Writes: 0.2, Cold: 100, SurgeAt: at, Ramp: ramp, Hot: 600, HotKeys: 120, HotUnits: 24}),
		"120 keys of 8 KiB at 15 a second": crowdScenario(3.5e6, Traffic{Writes: 0.2, Cold: 100, SurgeAt: at, Ramp: ramp, Hot: 1800, HotKeys: 120, HotUnits: 8}),
		"the queues stood before they came": crowdScenario(200e3, Traffic{
			Writes: 0.3, Cold: 50, Crowd: 4000, SurgeAt: 6 * time.Second, Ramp: ramp, Hot: 900, HotKeys: 180, HotUnits: 2,
		}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var excuse Excuse
			if s.Traffic.Crowd > 0 { // which fills the links before the surge
				excuse = NoBystanders
			}
			r := Play(t, s, excuse)
			if asked, refused := crowdTally(r, Cold); refused*100 > asked {
				t.Errorf("%d of %d bystanders were refused", refused, asked)
			}
			if asked, refused := crowdTally(r, Neighbour); refused*100 > asked {
				t.Errorf("%d of %d requests of other tables were refused", refused, asked)
			}
			if asked, refused := crowdTally(r, Hot); (asked-refused)*10 < asked {
				t.Errorf("only %d of the hot keys' %d requests were served", asked-refused, asked)
			}
		})
	}
}

// Promise 9. One table asks for nearly three times what the links carry, and none of its keys is hot. Two others ask for a thirtieth of it.
func TestQuietTablesKeepTheirTurnsBeforeFullLinks(t *testing.T) {
	t.Parallel()
	r := Play(t, crowdScenario(100e3, Traffic{Writes: 0.3, Cold: 10, SurgeAt: 4 * time.Second, Hot: 3000, HotKeys: 200_000}), NoBystanders)
	if asked, refused := crowdTally(r, Neighbour); refused*100 > asked {
		t.Errorf("%d of the quiet tables' %d requests were refused", refused, asked)
	}
}

// The other side of the same rule. Nothing is full, so keys must not lose their service for coming three times a second.
func TestACrowdOfHotKeysIsServedOnANetworkThatIsOnlyLate(t *testing.T) {
	t.Parallel()
	s := crowdScenario(1e9, Traffic{Writes: 0.3, Cold: 100, SurgeAt: 4 * time.Second, Hot: 750, HotKeys: 250})
	s.Faults = []Fault{{Kind: Lag, At: 2 * time.Second, For: 22 * time.Second, Delay: 100 * ms}}
	if asked, refused := crowdTally(Play(t, s), Hot); refused*100 > 15*asked {
		t.Errorf("%d of their %d requests were refused", refused, asked)
	}
}

// The bystanders are a thousand players, so that some come back quickly by chance, and look like the surge's keys for a moment.
func playPlayersWhoReturn(t *testing.T, seed uint64, excuse Excuse) *Record {
	return Play(t, Scenario{
		Seed:       seed,
		Cluster:    Cluster{Nodes: 3, Routers: 3, Ceiling: 500, NodeLink: Link{Packets: 1e6, Bytes: 90_000}},
		ReadBudget: 2000, WriteBudget: 2000, Partitions: 16, Reshape: true,
		Traffic: Traffic{
			Duration: 20 * time.Second, Writes: 0.4, Cold: 300, Players: 1000, BurstShare: 0.2, BurstSize: 5,
			SurgeAt: 6 * time.Second, Ramp: 2 * time.Second, Hot: 1400, HotKeys: 300,
		},
	}, excuse)
}

func TestNoPlayerWhoReturnsIsRefusedBesideACrowdOfHotKeysThatFillsTheLinks(t *testing.T) {
	if knownbug.Fails(t, "F1", `a bystander is not refused`) {
		return
	}
	t.Parallel()
	for seed := uint64(0); seed < 100 && !t.Failed(); seed++ { // most have no refusal
		playPlayersWhoReturn(t, seed, OpenBug("F1", 40, NotKeptWaiting))
	}
}

func TestPlayersWhoReturnAreServedBesideACrowdOfHotKeysThatFillsTheLinks(t *testing.T) {
	// About a quarter of all seeds refuse one, which the test above shows. Which ones changes with the code.
	t.Parallel()
	r := playPlayersWhoReturn(t, 0, OpenBug("F1", 40, NotKeptWaiting))
	for _, class := range []Class{Cold, Burst} {
		if asked, refused := crowdTally(r, class); refused*200 > asked {
			t.Errorf("%d of %d were refused", refused, asked)
		}
	}
}

// Promise 9. Another table asks for twice what the links carry, and none of its keys comes twice. A quiet table's keys, at 3 a second, begin meanwhile.
// So they have no baselines, and are ranked. That must not put them behind the other table's excess.
func TestAQuietTablesBusyKeysKeepItsTurnBesideAnotherTablesOverload(t *testing.T) {
	t.Parallel()
	const joinAt, from, end = 2 * time.Second, 8 * time.Second, 18 * time.Second
	s := Scenario{
		Cluster:    Cluster{Nodes: 3, Routers: 3, Ceiling: 500, NodeLink: Link{Packets: 1e6, Bytes: 90_000}},
		ReadBudget: 2000, WriteBudget: 2000, Partitions: 6, Neighbours: Neighbours{Tables: 1, Partitions: 12, Rate: 1800},
		Traffic: Traffic{Duration: end},
	}
	random := rand.New(rand.NewPCG(1, 1))
	script := s.Neighbours.arrivals(1, end)
	for i := range 9 {
		script = append(script, scriptedWrites(random, joinAt+time.Duration(i)*37*ms, end, 3, random.Uint64(), 1, Steady)...)
	}
	if asked, refused := scriptedTally(playScripted(t, s, script, NoBystanders), Steady, from, end); refused*100 > asked {
		t.Errorf("%d of their %d writes were refused", refused, asked)
	}
}

// Promise 6. As the surge begins, and before its keys are found, nobody else may be refused or kept waiting for a second.
func TestNoBystanderSuffersAsACrowdOfHotKeysBeginsToFillTheLinks(t *testing.T) {
	if knownbug.Fails(t, "F1", `a bystander does not wait long|a bystander is not refused|bystanders were refused`) {
		return
	}
	t.Parallel()
	if refused, slow := playCrowdsOnset(t, 0, 600); refused+slow > 0 {
		t.Errorf("%d bystanders were refused, and %d waited for over a second", refused, slow)
	}
}

// Players who come back quickly are taken for suspects as such a surge begins. They must not be left to wait until their time is up.
func TestFewPlayersAreRefusedAsACrowdOfHotKeysBeginsToFillTheLinks(t *testing.T) {
	t.Parallel()
	const seeds = 24
	var runsWithRefusals int
	for seed := range uint64(seeds) {
		if refused, _ := playCrowdsOnset(t, seed, 300, OpenBug("F1", 50, NotKeptWaiting, history.NotRefused)); refused > 0 {
			runsWithRefusals++
		}
	}
	if t.Logf("bystanders were refused in %d runs of %d", runsWithRefusals, seeds); 2*runsWithRefusals >= seeds {
		t.Fail()
	}
}

// Promise 6. Under Zipf's law the hottest keys are found at once, and refused without waiting in any line. The coolest pass for ordinary for some seconds more.
// If the ordinary line is cut meanwhile, as it was in one run of three, it costs 30 bystanders or more each time.
func TestBystandersOutwaitTheCoolestKeysOfASurgeThatFillsTheLinks(t *testing.T) {
	t.Parallel()
	var refused int
	for seed := range uint64(12) {
		refused += Play(t, Scenario{
			Seed:       seed,
			Cluster:    Cluster{Nodes: 3, Routers: 4, Ceiling: 500, NodeLink: Link{Packets: 1e5, Bytes: 120e3}},
			ReadBudget: 1500, WriteBudget: 800, Partitions: 12, Neighbours: Neighbours{Tables: 10, Partitions: 30, Rate: 400},
			Traffic: Traffic{
				Duration: 14 * time.Second, Writes: 0.3, Cold: 300,
				SurgeAt: 4 * time.Second, Ramp: 2 * time.Second, Hot: 3400, HotKeys: 300, Skew: 1, Packing: 0.2,
			},
		}, OpenBug("F1", 20, NotKeptWaiting, history.NotRefused)).Bystanders().Refused
	}
	if t.Logf("%d bystanders were refused", refused); refused >= 60 {
		t.Fail()
	}
}

// playCrowdsOnset counts the bystanders that are refused, and those that wait for over a second.
func playCrowdsOnset(t *testing.T, seed uint64, keys int, excuses ...Excuse) (refused, slow int) {
	r := Play(t, Scenario{
		Seed:       seed,
		Cluster:    Cluster{Nodes: 3, Routers: 3, Ceiling: 500, NodeLink: Link{Packets: 1e6, Bytes: 90_000}},
		ReadBudget: 2000, WriteBudget: 2000, Partitions: 16, Reshape: true,
		Traffic: Traffic{
			Duration: 14 * time.Second, Writes: 0.4, Cold: 300, Players: 1000, BurstShare: 0.2, BurstSize: 5,
			SurgeAt: 6 * time.Second, Ramp: 2 * time.Second, Hot: 1400, HotKeys: keys,
		},
	}, excuses...)
	for _, o := range r.Outcomes {
		switch {
		case o.Class == Hot:
		case !o.Admitted:
			refused++
		case o.Decided-o.At > time.Second:
			slow++
		}
	}
	return refused, slow
}
