package placement

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func TestNewTablesNeedNoRebalancing(t *testing.T) {
	w := newWorld(t, 120, 3)
	w.fill(12000)
	w.wantZones(3)
	w.wantSpread("replicas", replicas, 285, 315)
	w.wantSpread("leaders", leaders, 90, 110)
	w.wantSpread("peers", peers, 2, peersForNewTables+2)
	if steps := w.settle(); len(steps) > 120 {
		t.Errorf("%d steps followed the creation of 12,000 partitions", len(steps))
	}
}

func TestOneTableSpreadsOverManyNodes(t *testing.T) {
	w := newWorld(t, 120, 3)
	w.fill(6000)
	leads := map[string]int{}
	for _, id := range w.addTable(40) {
		leads[w.truth[id].Leader]++
	}
	if len(leads) < 38 {
		t.Errorf("40 partitions are led by %d nodes", len(leads))
	}
}

func TestPlacingWithNodesDown(t *testing.T) {
	w := newWorld(t, 2, 3)
	if _, err := w.Place([]ID{{1, 0}}); !errors.Is(err, ErrTooFewNodes) {
		t.Errorf("with two nodes: %v", err)
	}
	w.set(w.addNode(3), Silent)
	for _, id := range w.addTable(6) {
		if p := w.truth[id]; len(p.Voters) != 3 || p.Voters[0] == name(2) {
			t.Errorf("with one of three down, placed on %v", p.Voters)
		}
	}
	w.set(name(1), Silent)
	if _, err := w.Place([]ID{{9, 0}}); !errors.Is(err, ErrTooFewNodes) {
		t.Errorf("with two of three down: %v", err)
	}
}

func TestZonesAreSeparatedOnceTheyCanBe(t *testing.T) {
	w := newWorld(t, 6, 3)
	w.set(name(2), Silent)
	w.set(name(5), Silent)
	w.addTable(30)
	w.wantZones(2)
	w.set(name(2), Up)
	w.set(name(5), Up)
	w.settle()
	w.wantZones(3)
}

func TestANewNodeTakesItsShare(t *testing.T) {
	for _, c := range []struct{ nodes, zones int }{{3, 0}, {6, 3}, {120, 3}} {
		w := newWorld(t, c.nodes, c.zones)
		w.fill(100 * c.nodes)
		w.settle()
		address := w.addNode(c.zones)
		steps := w.settle()
		u, among := w.Usage(address), c.nodes/max(c.zones, 1)
		share := 300 * among / (among + 1)
		t.Logf("after %d nodes: %+v, in %d moves and %d transfers", c.nodes, u, count(steps, Move), count(steps, Transfer))
		if u.Replicas < share*85/100 || u.Leaders < 100*c.nodes/(c.nodes+1)*80/100 || count(steps, Move) > share*3/2 {
			t.Errorf("its share is %d replicas", share)
		}
		w.wantSpread("peers", peers, 2, maxPeers)
		w.wantZones(max(c.zones, 1))
	}
}

// heat splits a partition into hot pieces, which start on the same nodes with the same leader.
func (w *world) heat(pieces int, load float64) []ID {
	ids := w.addTable(1)
	parent := w.truth[ids[0]]
	parent.Load = load
	for i := 1; i < pieces; i++ {
		ids = append(ids, ID{ids[0].Table, uint64(i)})
	}
	for _, id := range ids {
		w.edit(id, func(p *Partition) { *p = parent })
	}
	return ids
}

func TestHotPiecesSpreadLeadersFirst(t *testing.T) {
	w := newWorld(t, 60, 3)
	w.fill(6000)
	w.settle()
	hot := w.heat(30, 400)
	steps := w.settle()
	if steps[0].Kind != Transfer {
		t.Errorf("the first step is %+v", steps[0])
	}
	cold := slices.DeleteFunc(slices.Clone(steps), func(s Step) bool { return s.Partition.Table == hot[0].Table })
	t.Logf("%d moves and %d transfers, %d of them of idle partitions", count(steps, Move), count(steps, Transfer), len(cold))
	w.wantSpread("load", load, 0, 2*400)
	w.wantZones(3)
	if len(cold) > len(hot) {
		t.Error("too many idle partitions were disturbed")
	}
}

// overwork loads all partitions alike. Each node's queue is then long whenever it leads more than its capacity.
func overwork(t *testing.T, seconds int, capacity func(address string) int) (w *world, steps []Step) {
	w = newWorld(t, 6, 3)
	for _, id := range w.addTable(6 * 24) {
		w.edit(id, func(p *Partition) { p.Load = 1000 })
	}
	w.settle()
	for range seconds {
		for address := range w.zones {
			queueing := congestedDelay / 10
			if load(w.Usage(address)) > capacity(address) {
				queueing = 10 * congestedDelay
			}
			w.SetCongestion(address, queueing, 0, false)
		}
		steps = append(steps, w.second()...)
	}
	return w, steps
}

func oneSlowNode(address string) int {
	if address == name(0) {
		return 12_000
	}
	return 40_000
}

func TestASlowNodeLeadsNoMoreThanItCanUntilItHasRecovered(t *testing.T) {
	w, steps := overwork(t, 50, oneSlowNode)
	if led := load(w.Usage(name(0))); led > 12_000 || led < 6_000 || len(steps) > 24 {
		t.Errorf("the slow node leads a load of %d, after %d steps", led, len(steps))
	}
	w.settle()
	w.wantSpread("load", load, 18_000, 30_000)
}

func TestCongestionMovesNothingIfItIsBriefOrEverywhere(t *testing.T) {
	if _, steps := overwork(t, congestedReports-1, oneSlowNode); len(steps) > 0 {
		t.Errorf("after one report: %+v", steps)
	}
	if _, steps := overwork(t, 50, func(string) int { return 12_000 }); len(steps) > 0 {
		t.Errorf("no node has room, yet: %+v", steps)
	}
}

func TestOneHotPartitionIsLeftWhereItIs(t *testing.T) {
	w := newWorld(t, 6, 3)
	w.fill(120)
	w.settle()
	w.edit(ID{1, 0}, func(p *Partition) { p.Load = 5000 })
	if steps := w.settle(); len(steps) > 0 {
		t.Errorf("no step can help, yet: %+v", steps)
	}
}

func TestSpikesAndNoiseMoveNothing(t *testing.T) {
	w := newWorld(t, 6, 3)
	ids := w.addTable(60)
	for second := range 600 {
		for _, id := range ids {
			w.edit(id, func(p *Partition) {
				if p.Load = 200 * (0.7 + 0.6*w.rand.Float64()); p.Leader == name(0) && second%20 < 2 {
					p.Load *= 3
				}
			})
		}
		if steps := w.second(); len(steps) > 0 {
			t.Fatalf("after %v: %+v", w.now, steps)
		}
	}
}

func TestLargePartitionsAreSpreadBySize(t *testing.T) {
	w := newWorld(t, 9, 3)
	w.addTable(90)
	for _, p := range slices.Clone(w.byAddress[name(0)].partitions) {
		w.edit(p.id, func(p *Partition) { p.Bytes = 1 << 30 })
	}
	w.settle()
	w.wantSpread("GiB", func(u Usage) int { return int(u.Bytes >> 30) }, 8, 12)
}

func TestRepairWaitsForDeath(t *testing.T) {
	w := newWorld(t, 9, 3)
	w.fill(300)
	w.settle()
	w.set(name(0), Silent)
	if moves := count(w.settle(), Move); moves > 0 {
		t.Errorf("%d moves for a node that is only silent", moves)
	}
	w.set(name(0), Dead)
	w.settle()
	w.wantZones(3)
	if !w.RemoveNode(name(0)) {
		t.Errorf("the dead node still has %+v", w.Usage(name(0)))
	}
}

func TestLeadersThatPiledUpAreSpreadBeforeTheRepair(t *testing.T) {
	w := newWorld(t, 3, 3)
	ids := w.addTable(60)
	w.set(name(0), Silent)
	for _, id := range ids {
		w.edit(id, func(p *Partition) { p.Leader = name(1) })
	}
	w.settle()
	w.wantSpread("leaders", leaders, 28, 32)
}

func TestTheMostEndangeredAreRepairedFirst(t *testing.T) {
	w := newWorld(t, 8, 0)
	big := Partition{Voters: []string{name(0), name(1), name(2)}, Leader: name(0), Bytes: 1 << 40}
	for i := range uint64(20) {
		w.edit(ID{1, i}, func(p *Partition) { *p = big })
	}
	w.edit(ID{1, 7}, func(p *Partition) { p.Load = 100 })
	w.edit(ID{1, 13}, func(p *Partition) { p.Voters[1] = name(3) })
	w.set(name(2), Dead)
	w.set(name(3), Draining)
	steps := w.second()
	if len(steps) != 8 || steps[0].Partition.First != 13 || steps[0].From != name(2) || steps[1].Partition.First != 7 {
		t.Errorf("want the one with a second replica leaving, then the busy one, and room for six more: %+v", steps)
	}
}

// A drained replica works until it is gone. With a full one, the partition takes no writes.
func TestAFullDiskIsMoreDangerThanADrain(t *testing.T) {
	w := newWorld(t, 8, 0)
	for i := range uint64(2) {
		w.edit(ID{1, i}, func(p *Partition) { p.Voters = []string{name(0), name(1), name(2 + int(i))} })
	}
	w.set(name(1), Dead)
	w.set(name(2), Draining)
	w.set(name(3), Closed)
	if steps := w.second(); len(steps) == 0 || steps[0].Partition.First != 1 {
		t.Errorf("want the one with a full disk first: %+v", steps)
	}
}

// Moves end one by one, so there would never be room for a large one if small ones took each place as it came free.
func TestALargeEndangeredPartitionIsNotOvertaken(t *testing.T) {
	for what, leaders := range map[string]int{"sender": 1, "receiver": 4} {
		w := newWorld(t, 18, 3)
		for i := 3 + 3*(4/leaders); i < 18; i += 3 { // many leaders send to one node, or one to many
			w.set(name(i), Closed)
		}
		for i := range 200 {
			leader := name(1 + 3*(i%leaders))
			w.edit(ID{1, uint64(i)}, func(p *Partition) { p.Voters, p.Leader = []string{name(0), leader, name(2)}, leader })
		}
		large := ID{2, 0}
		w.edit(large, func(p *Partition) { p.Voters, p.Leader = []string{name(0), name(1), name(5)}, name(1) })
		w.set(name(0), Dead)
		w.edit(large, func(p *Partition) { p.Changing = true })
		underWay := w.Plan(w.now)
		w.edit(large, func(p *Partition) { p.Changing, p.Bytes = false, 1<<30 })
		w.set(name(5), Closed)
		for ended := 0; w.Destination(large) == ""; ended++ {
			if ended > urgentTraffic {
				t.Errorf("it still waits for its %s after %d moves", what, ended)
				break
			}
			w.carryOut(underWay[0])
			underWay = append(underWay[1:], w.Plan(w.now)...)
		}
	}
}

func TestLosingManyNodesCausesNoStampede(t *testing.T) {
	w := newWorld(t, 300, 3)
	w.fill(15000)
	lost := 0
	for i := range 30 { // all of one zone, so that every partition keeps its quorum
		lost += w.Usage(name(3 * i)).Replicas
		w.set(name(3*i), Dead)
	}
	for left := lost; left > 0; {
		traffic, steps := map[string]int{}, w.second()
		for _, s := range steps {
			if s.Kind == Move {
				traffic[s.To]++
				traffic[w.truth[s.Partition].Leader]++
			}
			if s.Kind == Move && w.byAddress[s.From].condition == Dead {
				left--
			}
		}
		for address, moves := range traffic {
			if moves > urgentTraffic {
				t.Fatalf("%s takes part in %d moves at once", address, moves)
			}
		}
		if count(steps, Move) > max(maxMoves, movesForNode*running(w.nodes)) || w.now > time.Minute {
			t.Fatalf("%d moves at once, with %d of %d left after %v", count(steps, Move), left, lost, w.now)
		}
	}
	t.Logf("%d replicas rebuilt in %v, if each takes a second", lost, w.now)
	w.second()
	w.wantZones(3)
	w.wantSpread("peers", peers, 2, maxPeers)
}

func TestDrain(t *testing.T) {
	w := newWorld(t, 3, 3)
	w.fill(90)
	w.set(name(0), Draining)
	w.settle()
	if u := w.Usage(name(0)); u.Leaders != 0 || u.Replicas != len(w.truth) || w.RemoveNode(name(0)) {
		t.Errorf("with nowhere to go, it should give up only its leaders: %+v", u)
	}
	w.addNode(3)
	w.settle()
	if !w.RemoveNode(name(0)) {
		t.Errorf("it still has %+v", w.Usage(name(0)))
	}
}

func TestAStepThatComesToNothingIsPlannedAgain(t *testing.T) {
	w := newWorld(t, 4, 0)
	id := w.addTable(1)[0]
	w.set(w.truth[id].Voters[1], Dead)
	first := w.Plan(time.Second)
	if again := w.Plan(stepTimeout); len(first) != 1 || len(again) != 0 {
		t.Fatalf("planned %+v and then %+v", first, again)
	}
	if again := w.Plan(2 * stepTimeout); !slices.Equal(again, first) {
		t.Fatalf("after silence, planned %+v", again)
	}
	w.edit(id, func(p *Partition) { p.Changing, p.Joining = true, first[0].To })
	if again := w.Plan(time.Hour); len(again) != 0 || w.Moves() != 1 {
		t.Fatalf("during a long move, planned %+v", again)
	}
	w.edit(id, func(p *Partition) { p.Changing, p.Joining = false, "" })
	if again := w.Plan(time.Hour); !slices.Equal(again, first) {
		t.Fatalf("after its leader gave up, planned %+v", again)
	}
}

// quarrystone is the size that Heatsink is designed for.
func quarrystone(b *testing.B) *world {
	w := newWorld(b, 600, 3)
	w.fill(100000)
	return w
}

func BenchmarkPlace(b *testing.B) {
	w := quarrystone(b)
	for b.Loop() {
		w.addTable(1)
	}
}

func BenchmarkPlanInCalm(b *testing.B) {
	w := quarrystone(b)
	b.Logf("%d steps to settle", len(w.settle()))
	w.wantSpread("replicas", replicas, 0, 1000)
	w.wantSpread("leaders", leaders, 0, 1000)
	w.wantSpread("peers", peers, 0, maxPeers)
	for b.Loop() {
		w.second()
	}
}

func TestLeadersGoOnlyWhereTheNetworkIsLessLate(t *testing.T) {
	for label, c := range map[string]struct {
		pace       time.Duration // of the node that leads too little
		slow, want bool
	}{
		"as late as the others": {100 * time.Millisecond, false, false},
		"far less late":         {10 * time.Millisecond, false, true},
		"slow":                  {0, true, false},
	} {
		w, _ := overwork(t, 50, oneSlowNode)
		before := load(w.Usage(name(0)))
		for range 120 {
			for address := range w.zones {
				if address == name(0) {
					w.SetCongestion(address, 0, c.pace, c.slow)
				} else {
					w.SetCongestion(address, 0, 100*time.Millisecond, false)
				}
			}
			w.second()
		}
		if given := load(w.Usage(name(0))) > before; given != c.want {
			t.Errorf("a node that is %s is given leaders: %v", label, given)
		}
	}
}

func TestANodeWhoseLinkIsFullGivesLeadersOnlyToNodesThatAreOnTime(t *testing.T) {
	for othersPace, want := range map[time.Duration]bool{0: true, 10 * time.Millisecond: false} {
		w := newWorld(t, 6, 3)
		for _, id := range w.addTable(6 * 24) {
			w.edit(id, func(p *Partition) { p.Load = 10 }) // too little for balance to act on
		}
		w.settle()
		before := load(w.Usage(name(0)))
		for range 5 {
			for address := range w.zones {
				pace := othersPace
				if address == name(0) {
					pace = 80 * time.Millisecond
				}
				w.SetCongestion(address, 0, pace, false)
			}
			w.second()
		}
		if relieved := load(w.Usage(name(0))) < before; relieved != want {
			t.Errorf("with the others paced by %v, it is relieved: %v", othersPace, relieved)
		}
	}
}

// Nodes report in turn, so the first to tell of an overload of all has reported it twice before the last has once.
func TestANodeIsNotRelievedOnTheStrengthOfOlderReports(t *testing.T) {
	w := newWorld(t, 6, 3)
	for _, id := range w.addTable(6 * 24) {
		w.edit(id, func(p *Partition) { p.Load = 10 })
	}
	w.settle()
	for address := range w.zones {
		w.SetCongestion(address, 0, 0, false)
	}
	for range congestedReports {
		w.SetCongestion(name(0), 0, 80*time.Millisecond, false)
	}
	if steps := w.second(); len(steps) > 0 {
		t.Errorf("before the others have reported again: %+v", steps)
	}
}

func TestALateNodeTakesPartInOneRepairAtATime(t *testing.T) {
	w := newWorld(t, 6, 3)
	w.fill(120)
	w.settle()
	late := name(3) // the only other node in the dead one's zone
	w.SetCongestion(late, 0, 50*time.Millisecond, false)
	w.set(name(0), Dead)
	if steps := slices.DeleteFunc(w.second(), func(s Step) bool { return s.Kind != Move || s.To != late }); len(steps) != 1 {
		t.Errorf("it is sent %d replicas at once", len(steps))
	}
}

func TestANodeThatLeadsNextToNothingRelievesOthersThoughItSharesTheirLateness(t *testing.T) {
	w := newWorld(t, 3, 3)
	for _, id := range w.addTable(24) {
		w.edit(id, func(p *Partition) {
			p.Load = 50
			if p.Leader == name(0) {
				p.Leader = name(1)
			}
		})
	}
	for range 4 {
		w.SetCongestion(name(1), 0, 40*time.Millisecond, false)
		w.SetCongestion(name(2), 0, 40*time.Millisecond, false)
		w.SetCongestion(name(0), 0, 25*time.Millisecond, false)
		w.second()
	}
	if led := w.Usage(name(0)).Leaders; led < 4 {
		t.Errorf("it leads %d", led)
	}
}

func TestOnCrowdedHostsALateNodeIsRelievedByThoseThatAreNoLaterThanUsual(t *testing.T) {
	w := newWorld(t, 6, 3)
	for _, id := range w.addTable(6 * 24) {
		w.edit(id, func(p *Partition) { p.Load = 10 }) // too little for balance to act on
	}
	w.settle()
	before := load(w.Usage(name(0)))
	for range 5 {
		w.SetCongestion(name(0), 0, 80*time.Millisecond, false)
		for i := 1; i < 6; i++ {
			w.SetCongestion(name(i), 0, 15*time.Millisecond, false)
			w.SetAmbientPace(name(i), 30*time.Millisecond)
		}
		w.second()
	}
	if after := load(w.Usage(name(0))); after >= before {
		t.Errorf("its load went from %v to %v", before, after)
	}
}
