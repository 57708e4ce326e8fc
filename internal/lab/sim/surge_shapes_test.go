//go:build !race

package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// Promise 6. Each hot key gets its requests together, once a tick, as from a game server's loop or a BatchWriteItem.
// The bystanders come once each, and ask for a fifth of the budget.
func TestKeysThatAreHotInTicksRefuseNoBystander(t *testing.T) {
	t.Parallel()
	const surgeAt, end = 5 * time.Second, 25 * time.Second
	for name, c := range map[string]struct {
		budget        float64
		keys, perTick int
		units         uint32
	}{
		"300 keys get 10 small writes a tick": {1000, 300, 10, 1},
		"3 keys get 16 writes of 8 KiB":       {100, 3, 16, 8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 1))
			script := scriptedWrites(random, 0, end, c.budget/5, 0, 1, Cold)
			for range c.keys {
				hash, phase := random.Uint64(), time.Duration(random.Int64N(int64(time.Second)))
				for i := range c.perTick {
					script = append(script, scriptedWrites(random, surgeAt+phase+time.Duration(i)*ms, end, 1, hash, c.units, Hot)...)
				}
			}
			s := scriptedTable(c.budget, 4, end)
			s.Reshape = true
			if asked, refused := scriptedTally(playScripted(t, s, script), Cold, 0, end); refused > 0 {
				t.Errorf("%d of %d bystanders were refused", refused, asked)
			}
		})
	}
}

// Promise 6. Fifty players join 5 s into a surge and write twice a second, which is less than each hot key is being served.
func TestPlayersWhoJoinDuringASurgeAreNotRefused(t *testing.T) {
	t.Parallel()
	const surgeAt, joinAt, end = 5 * time.Second, 10 * time.Second, 25 * time.Second
	random := rand.New(rand.NewPCG(1, 1))
	phase := func() time.Duration { return time.Duration(random.Int64N(int64(time.Second))) }
	var script []Request
	for range 50 {
		script = append(script, scriptedWrites(random, joinAt+phase(), end, 2, random.Uint64(), 1, Steady)...)
	}
	for range 300 {
		script = append(script, scriptedWrites(random, surgeAt+phase(), end, 20, random.Uint64(), 1, Hot)...)
	}
	s := scriptedTable(1000, 4, end)
	s.Reshape = true
	r := playScripted(t, s, script)
	if asked, refused := scriptedTally(r, Steady, 0, end); refused > 0 {
		hotAsked, hotRefused := scriptedTally(r, Hot, end-10*time.Second, end)
		t.Errorf("%d of the players' %d writes were refused, while each hot key was served %.1f a second", refused, asked, float64(hotAsked-hotRefused)/300/10)
	}
}

// Promise 9. All that nodes send takes up to 200 ms longer. No link, core, ceiling or budget is near full.
func TestAJitteryDelayThatFillsNothingRefusesLittle(t *testing.T) {
	t.Parallel()
	const from, end = 2 * time.Second, 25 * time.Second
	s := Scenario{
		Seed: 1, Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: 5000}, ReadBudget: 1, WriteBudget: 4000, Partitions: 6,
		Traffic: Traffic{Duration: end}, Faults: []Fault{{Kind: Lag, At: from, For: end - from, Delay: 200 * ms}},
	}
	r := playScripted(t, s, scriptedWrites(rand.New(rand.NewPCG(1, 1)), 0, end, 1000, 0, 1, Cold))
	if asked, refused := scriptedTally(r, Cold, from+10*time.Second, end); refused*20 > asked {
		t.Errorf("%d of %d were refused, from 10 s after the delay began", refused, asked)
	}
}

// Promise 9. The same, but the load begins after the delay has, so routers don't know what the nodes carry in calm.
func TestAJitteryDelayThatWasThereBeforeTheLoadRefusesLittle(t *testing.T) {
	t.Parallel()
	const from, end = 2 * time.Second, 20 * time.Second
	s := Scenario{
		Seed: 1, Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: 5000}, ReadBudget: 1, WriteBudget: 4000, Partitions: 6,
		Traffic: Traffic{Duration: end}, Faults: []Fault{{Kind: Lag, For: end, Delay: 200 * ms}},
	}
	r := playScripted(t, s, scriptedWrites(rand.New(rand.NewPCG(1, 1)), from, end, 1000, 0, 1, Cold))
	if asked, refused := scriptedTally(r, Cold, from+10*time.Second, end); refused*20 > asked {
		t.Errorf("%d of %d were refused, from 10 s after the load began", refused, asked)
	}
}

// Promise 9. Routers know no calm here either, but the links are really full. To try more would lose packets, and so writes.
func TestFullLinksThatWereThereBeforeTheLoadAreNotTakenForJitter(t *testing.T) {
	t.Parallel()
	const from, end = 2 * time.Second, 20 * time.Second
	unknown := 0
	for seed := range uint64(3) {
		s := Scenario{
			Seed: seed, Cluster: Cluster{Nodes: 3, Routers: 8, Ceiling: 5000, NodeLink: Link{Packets: 1e5, Bytes: 150e3}},
			ReadBudget: 1, WriteBudget: 4000, Partitions: 6,
			Traffic: Traffic{Duration: end}, Faults: []Fault{{Kind: Squeeze, For: end, Share: 0.4}},
		}
		for _, o := range playScripted(t, s, scriptedWrites(rand.New(rand.NewPCG(seed, 1)), from, end, 1000, 0, 1, Cold), NoBystanders).Outcomes {
			if o.Unknown {
				unknown++
			}
		}
	}
	if unknown > 3 { // the onset leaves one now and then
		t.Errorf("%d writes ended unknown", unknown)
	}
}

// Promises 6 and 9. No key is hot and nothing is near full. Keys begin, at 2 to 12 writes a second, while the network is up to 30 ms late.
func TestSteadyKeysThatBeginOnALateNetworkAreServed(t *testing.T) {
	t.Parallel()
	const joinAt, end = 4 * time.Second, 30 * time.Second
	random := rand.New(rand.NewPCG(1, 1))
	script := scriptedWrites(random, 0, end, 200, 0, 1, Cold)
	for i := range 12 {
		script = append(script, scriptedWrites(random, joinAt+time.Duration(i)*37*ms, end, []float64{2, 5, 12}[i%3], random.Uint64(), 1, Steady)...)
	}
	s := scriptedTable(1500, 6, end)
	s.Faults = []Fault{{Kind: Lag, At: time.Second, For: end, Delay: 30 * ms}}
	if asked, refused := scriptedTally(playScripted(t, s, script), Steady, 0, end); refused > 0 {
		t.Errorf("%d of their %d writes were refused", refused, asked)
	}
}

// Promises 6 and 9. A table with a budget of 2 is sent 4 writes a second, so a few of them always wait for tokens.
// The network is up to 30 ms late, which by itself costs nobody anything. Another table is at a quarter of its budget.
func TestOneTablesWaitForTokensShutsNoWindowOnAnother(t *testing.T) {
	t.Parallel()
	const from, end = 10 * time.Second, 30 * time.Second
	s := scriptedTable(2, 1, end)
	s.Nodes, s.Routers, s.Neighbours = 3, 1, Neighbours{Tables: 1, Partitions: 3, Rate: 300}
	s.Faults = []Fault{{Kind: Lag, At: time.Second, For: end, Delay: 30 * ms}}
	script := append(s.Neighbours.arrivals(1, end), scriptedWrites(rand.New(rand.NewPCG(1, 1)), from, end, 4, 0, 1, Hot)...)
	r := playScripted(t, s, script)
	if asked, refused := scriptedTally(r, Neighbour, 0, from); refused > 0 {
		t.Fatalf("%d of %d were refused for the delay alone", refused, asked)
	}
	if asked, refused := scriptedTally(r, Neighbour, from, end); refused > 0 {
		t.Errorf("%d of the other table's %d requests were refused", refused, asked)
	}
}

// Promises 6 and 9. The links carry the calm load whole. Then 300 hot keys ask for several times what they can carry.
func TestHotKeysThatFillTheNetworkRefuseNoOtherKey(t *testing.T) {
	t.Parallel()
	r := Play(t, Scenario{
		Cluster:    Cluster{Nodes: 3, Routers: 4, Ceiling: 500, NodeLink: Link{Packets: 1e5, Bytes: 120e3}},
		ReadBudget: 1500, WriteBudget: 800, Partitions: 12, Neighbours: Neighbours{Tables: 10, Partitions: 30, Rate: 400},
		Traffic: Traffic{
			Duration: 14 * time.Second, Writes: 0.3, Cold: 300,
			SurgeAt: 4 * time.Second, Ramp: 2 * time.Second, Hot: 3400, HotKeys: 300, Skew: 1, Packing: 0.2,
		},
	})
	if own, others := r.Bystanders(Cold), r.Bystanders(Neighbour); own.Refused+others.Refused > 0 {
		t.Errorf("%d of %d bystanders were refused, and %d of %d requests of other tables", own.Refused, own.Requests, others.Refused, others.Requests)
	}
}

// Promises 6 and 9. As in TestOneTablesWaitForTokensShutsNoWindowOnAnother, but the other table sends too little to overtake those that wait.
func TestOneTablesWaitForTokensShutsNoWindowOnAQuietOne(t *testing.T) {
	t.Parallel()
	const from, end = 10 * time.Second, 30 * time.Second
	s := scriptedTable(2, 1, end)
	s.Nodes, s.Routers, s.Neighbours = 3, 1, Neighbours{Tables: 1, Partitions: 3, Rate: 20}
	s.Faults = []Fault{{Kind: Lag, At: time.Second, For: end, Delay: 30 * ms}}
	script := append(s.Neighbours.arrivals(1, end), scriptedWrites(rand.New(rand.NewPCG(1, 1)), from, end, 4, 0, 1, Hot)...)
	if asked, refused := scriptedTally(playScripted(t, s, script), Neighbour, from, end); refused > 0 {
		t.Errorf("%d of the other table's %d requests were refused", refused, asked)
	}
}

// Promise 6. Keys that are hot in ticks ask for three times the budget. Some bystanders ask for as much, by their baselines or in one item.
func TestKeysThatAreHotInTicksRefuseNoSteadyKeyOrLargeItem(t *testing.T) {
	t.Parallel()
	const surgeAt, from, end = 6 * time.Second, 10 * time.Second, 22 * time.Second
	random := rand.New(rand.NewPCG(1, 1))
	script := scriptedWrites(random, 0, end, 2, 0, 16, Cold)
	script = append(script, Traffic{Duration: end, Writes: 1, SteadyKeys: 6}.Arrivals(1)...)
	for range 100 {
		hash, phase := random.Uint64(), time.Duration(random.Int64N(int64(time.Second)))
		for i := range 10 {
			script = append(script, scriptedWrites(random, surgeAt+phase+time.Duration(i)*ms, end, 1, hash, 1, Hot)...)
		}
	}
	r := playScripted(t, scriptedTable(300, 4, end), script)
	for class, name := range map[Class]string{Cold: "writes of 16 KiB", Steady: "writes of steady keys"} {
		if asked, refused := scriptedTally(r, class, from, end); refused > 0 {
			t.Errorf("%d of %d %s were refused", refused, asked, name)
		}
	}
}

// Promise 6. Keys in small ticks are modest beside a few in large ones, but are more than the ceiling by themselves.
func TestSmallTicksBesideLargeOnesRefuseNoBystander(t *testing.T) {
	t.Parallel()
	const surgeAt, from, end = 6 * time.Second, 10 * time.Second, 18 * time.Second
	random := rand.New(rand.NewPCG(2, 1)) // not the traffic's own sequence, or ticks would fall on bystanders' keys
	script := Traffic{Duration: end, Writes: 1, Cold: 75, BurstShare: 0.3, BurstSize: 6, SteadyKeys: 3}.Arrivals(1)
	for _, c := range []struct{ keys, writes, units int }{{10, 16, 6}, {166, 4, 1}} {
		for range c.keys {
			hash, at := random.Uint64(), surgeAt+time.Duration(random.Int64N(int64(time.Second)))
			for i := range c.writes {
				script = append(script, scriptedWrites(random, at+time.Duration(i)*ms, end, 1, hash, uint32(c.units), Hot)...)
			}
		}
	}
	r := playScripted(t, scriptedTable(2000, 1, end), script)
	for _, class := range []Class{Cold, Steady} {
		if asked, refused := scriptedTally(r, class, from, end); refused > 0 {
			t.Errorf("%d of %d bystanders of class %d were refused", refused, asked, class)
		}
	}
}

// Promise 6. In their first ticks, keys that get three writes in each have asked for no more than players do.
func TestKeysThatAreHotInSmallTicksRefuseNoPlayer(t *testing.T) {
	t.Parallel()
	s := scriptedTable(300, 4, 14*time.Second)
	s.Traffic = Traffic{
		Duration: 14 * time.Second, Writes: 1, Cold: 50, BurstShare: 0.3, BurstSize: 8, SteadyKeys: 6,
		SurgeAt: 6 * time.Second, Hot: 900, HotKeys: 300, Tick: time.Second,
	}
	if b := Play(t, s).Bystanders(); b.Refused > 0 {
		t.Errorf("%d of %d bystanders were refused", b.Refused, b.Requests)
	}
}

// Promise 6. The same keys have asked for more than a player who comes alone, and more than their past excuses, from their first tick on.
func TestKeysThatAreHotInSmallTicksRefuseNobodyWhoComesAlone(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]Scenario{"at a budget": scriptedTable(300, 4, 10*time.Second), "at a ceiling": scriptedTable(2000, 1, 10*time.Second)} {
		s.Traffic = Traffic{Duration: 10 * time.Second, Writes: 1, Cold: 50, SteadyKeys: 6, SurgeAt: 6 * time.Second, Hot: 900, HotKeys: 300, Tick: time.Second}
		if b := Play(t, s).Bystanders(); b.Refused > 0 {
			t.Errorf("%s, %d of %d bystanders were refused", name, b.Refused, b.Requests)
		}
	}
}

// Promise 6.
func TestASurgeOfLargeWritesRefusesNoBystanderAndKeepsNoneWaitingForASecond(t *testing.T) {
	t.Parallel()
	if b := Play(t, surgeOfLargeWrites()).Bystanders(); b.Refused > 0 || b.Longest > time.Second {
		t.Errorf("%+v", b)
	}
}

// surgeInTicks sends each key some writes together every 0.95 s, from ticksAt on. Their ticks begin within spread of each other. The bystanders come once each.
func surgeInTicks(t *testing.T, budget float64, partitions, keys, writes int, spread time.Duration, excuses ...Excuse) *Record {
	const tick, end = 950 * ms, 15 * time.Second
	random := rand.New(rand.NewPCG(1, 1))
	script := scriptedWrites(random, 0, end, 50, 0, 1, Cold)
	for range keys {
		hash, at := random.Uint64(), ticksAt+time.Duration(random.Int64N(int64(spread)))
		for i := range writes {
			script = append(script, scriptedWrites(random, at+time.Duration(i)*ms/10, end, 1/tick.Seconds(), hash, 1, Hot)...)
		}
	}
	return playScripted(t, scriptedTable(budget, partitions, end), script, excuses...)
}

const ticksAt = 3 * time.Second

// The keys ask for 1.7 times the budget. By their fourth tick they should be known.
func TestKeysThatAreHotInTicksAreNotKeptWaitingForARefusal(t *testing.T) {
	if knownbug.Fails(t, "F10", `waited over 500ms and were not served`) {
		return
	}
	t.Parallel()
	const known, limit = 3 * time.Second, 500 * ms
	late := 0
	for _, o := range surgeInTicks(t, 250, 4, 20, 20, 950*ms).Outcomes {
		if o.Class == Hot && o.At > ticksAt+known && !o.Admitted && o.Decided-o.At > limit {
			late++
		}
	}
	if late > 0 {
		t.Errorf("%d requests waited over %v and were not served", late, limit)
	}
}

// All ticks fall at one moment, and ask for twice the ceiling.
func TestKeysThatTickTogetherGetTheRoomThatOthersLeave(t *testing.T) {
	if knownbug.Fails(t, "F3", `they got \d\d% of it`) {
		return
	}
	t.Parallel()
	if share := surgeInTicks(t, 2000, 1, 100, 10, 10*ms).HotShare(ticksAt + 3800*ms); share < 0.9 {
		t.Errorf("they got %.0f%% of it", 100*share)
	}
}

// Promise 6. The same, at over three times a budget.
func TestKeysThatTickTogetherKeepNoBystanderWaitingForASecond(t *testing.T) {
	t.Parallel()
	if b := surgeInTicks(t, 300, 4, 100, 10, 10*ms).Bystanders(); b.Longest > time.Second {
		t.Errorf("one waited for %v", b.Longest)
	}
}
