package placement

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"
)

// regroup has the cells formed as control would, and returns how many nodes changed cells.
func (w *world) regroup() (changed int) {
	changed = len(w.Regroup(w.now))
	w.now += regroupPatience
	return changed + len(w.Regroup(w.now))
}

func newCelledWorld(t testing.TB, nodes, cellSize int) *world {
	w := newWorld(t, nodes, 3)
	w.SetCellSize(cellSize)
	w.regroup()
	return w
}

// cellsOf returns the cells that have any replica of the partitions.
func (w *world) cellsOf(ids ...ID) (cells []int) {
	for _, id := range ids {
		for _, address := range w.truth[id].Voters {
			cells = append(cells, w.byAddress[address].cell)
		}
	}
	slices.Sort(cells)
	return slices.Compact(cells)
}

// wantTidy wants each partition in one cell and three zones, and each table that fill makes in one cell.
func (w *world) wantTidy() {
	w.t.Helper()
	w.wantZones(3)
	tables := map[uint64][]ID{}
	for id := range w.truth {
		tables[id.Table] = append(tables[id.Table], id)
		if cells := w.cellsOf(id); len(cells) != 1 {
			w.t.Fatalf("partition %v is in the cells %v", id, cells)
		}
	}
	for table, ids := range tables {
		if cells := w.cellsOf(ids...); len(ids) <= 16 && len(cells) != 1 {
			w.t.Fatalf("table %d has %d partitions in the cells %v", table, len(ids), cells)
		}
	}
}

func TestCellsAreOfAboutTheirSizeAndSpanTheZones(t *testing.T) {
	for nodes, want := range map[int]int{3: 1, 60: 1, 90: 1, 91: 2, 150: 2, 151: 3, 600: 10, 1200: 20} {
		w := newCelledWorld(t, nodes, CellSize)
		inZone := map[cellZone]int{}
		for _, n := range w.nodes {
			inZone[cellZone{n.cell, n.zone}]++
		}
		for place, have := range inZone {
			if even := nodes / want / 3; have < even || have > even+1 {
				t.Errorf("%d nodes: %v has %d", nodes, place, have)
			}
		}
		if w.Cells() != want || len(inZone) != 3*want || w.regroup() > 0 {
			t.Errorf("%d nodes made %d cells, want %d that stay as they are", nodes, w.Cells(), want)
		}
	}
}

func TestATableIsPlacedInAsFewCellsAsWillDo(t *testing.T) {
	w := newCelledWorld(t, 240, CellSize)
	w.fill(6000)
	for partitions, want := range map[int]int{200: 1, 400: 2, 640: 3, 2000: 4} {
		if cells := w.cellsOf(w.addTable(partitions)...); len(cells) != want {
			t.Errorf("%d partitions are in the cells %v, want %d", partitions, cells, want)
		}
	}
	w.settle()
	w.wantTidy()
}

func TestAnExistingClusterGathersOnlyItsWideTablesAndGradually(t *testing.T) {
	w := newWorld(t, 120, 3)
	w.fill(6000)
	w.settle()
	w.SetCellSize(30)
	w.regroup()
	var steps []Step
	for range 30 {
		if steps = append(steps, w.second()...); count(w.pending, Move) > len(w.nodes)*balanceTraffic/2 {
			t.Fatalf("%d moves at once", count(w.pending, Move))
		}
		w.wantZones(3)
	}
	moves, wide := count(append(steps, w.settle()...), Move), 0
	for _, table := range w.homes.tables {
		var ids []ID
		for _, p := range table.partitions {
			ids = append(ids, p.id)
		}
		if len(ids) < 16 {
			continue
		} else if wide += Replicas * len(ids); len(w.cellsOf(ids...)) != 1 {
			t.Fatalf("a wide table is in the cells %v", w.cellsOf(ids...))
		}
	}
	if moves > wide || w.Astray() > 0 {
		t.Errorf("%d moves for the %d replicas of wide tables, and %d partitions are astray", moves, wide, w.Astray())
	}
	w.wantZones(3)
	w.wantSpread("replicas", replicas, 125, 175)
	w.wantSpread("peers", peers, 1, maxPeers)
}

func TestTablesThatStayScatteredAreStillRepairedAndBalanced(t *testing.T) {
	w := newWorld(t, 120, 3)
	for range 1500 {
		w.addTable(4)
	}
	w.SetCellSize(30)
	w.regroup()
	w.set(name(0), Dead)
	for _, more := range []int{1, 30} { // the 30 make a cell
		for range more {
			w.addNode(3)
		}
		w.regroup()
		w.settle()
		even := Replicas * len(w.truth) / (len(w.nodes) - 1)
		w.wantZones(3)
		w.wantSpread("replicas", replicas, even*80/100, even*115/100)
		w.wantSpread("peers", peers, 1, maxPeers)
	}
}

func TestNewNodesMakeANewCellWhichTakesWholeTables(t *testing.T) {
	w := newCelledWorld(t, 60, 30)
	w.fill(3000)
	for range 30 {
		w.addNode(3)
	}
	w.regroup()
	for i, n := range w.nodes {
		if (n.cell == 3) != (i >= 60) {
			t.Fatalf("%s is in cell %d", n.address, n.cell)
		}
	}
	if moves := count(w.settle(), Move); moves > 3300 {
		t.Errorf("%d moves, though the new nodes' share is 3,000 replicas", moves)
	}
	w.wantTidy()
	w.wantSpread("replicas", replicas, 80, 115)
}

func TestAHotTableGrowsOutOfItsCellAndIsGatheredOnceItHasCooled(t *testing.T) {
	w := newCelledWorld(t, 48, 12)
	w.fill(1000)
	ids := w.addTable(24)
	heat := func(load float64) []int {
		for _, id := range ids {
			w.edit(id, func(p *Partition) { p.Load = load })
		}
		w.settle()
		w.wantTidy()
		return w.cellsOf(ids...)
	}
	if warm, hot, cool := heat(250), heat(1000), heat(1); len(warm) != 1 || len(hot) < 2 || len(cool) != 1 {
		t.Errorf("it was in the cells %v, then %v, then %v", warm, hot, cool)
	}
}

func TestRepairKeepsToTheCellAndALostZoneChangesNoCell(t *testing.T) {
	w := newCelledWorld(t, 48, 12)
	w.fill(1000)
	w.set(name(0), Dead)
	w.settle()
	w.wantTidy()
	for i := 1; i < 48; i += 3 {
		w.set(name(i), Dead)
	}
	if w.regroup() > 0 {
		t.Error("nodes changed cells")
	}
	w.settle()
	for id, p := range w.truth {
		if !p.Healthy || len(w.cellsOf(id)) != 1 {
			t.Fatalf("partition %v is %+v", id, p)
		}
	}
}

func TestACellThatIsDrainedGivesUpItsTablesAndIsDissolved(t *testing.T) {
	w := newCelledWorld(t, 36, 12)
	w.fill(600)
	leaving := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.cell != 2 })
	for _, n := range leaving {
		w.set(n.address, Draining)
	}
	w.settle()
	for _, n := range leaving {
		if !w.RemoveNode(n.address) {
			t.Fatalf("%s isn't empty", n.address)
		}
	}
	w.regroup()
	if moves := count(w.settle(), Move); w.Cells() != 2 || moves > 0 {
		t.Errorf("%d cells, after %d more moves", w.Cells(), moves)
	}
	w.wantTidy()
}

// Such a cluster has too many partitions for one plan to review.
func TestAReviewThatTakesSeveralPlansOutlastsChangesToTablesAndCells(t *testing.T) {
	w := newCelledWorld(t, 36, 12)
	w.fill(reviewedPerPlan)
	ids := w.addTable(24)
	if w.second(); w.homes.review == nil {
		t.Fatal("one plan reviewed everything")
	}
	for id := range w.truth {
		if id.Table > 100 && id.Table != ids[0].Table {
			w.Remove(id)
			delete(w.truth, id)
		}
	}
	for _, id := range ids {
		w.edit(id, func(p *Partition) { p.Load = 1000 })
	}
	w.pending = nil
	w.second()
	for range 12 {
		w.addNode(3)
	}
	w.regroup()
	w.settle()
	w.wantTidy()
	if cells := w.cellsOf(ids...); len(cells) < 2 {
		t.Errorf("the hot table is in the cells %v", cells)
	}
}

func TestCellsTakeTurnsAtRepairingADeadZone(t *testing.T) {
	w := newCelledWorld(t, 36, 12)
	w.fill(4 * enoughEvacuees)
	for i := 0; i < len(w.nodes); i += 3 {
		w.set(name(i), Dead)
	}
	var turns []int
	for range w.Cells() {
		var moved []ID
		for _, s := range w.second() {
			if s.Kind == Move {
				moved = append(moved, s.Partition)
			}
		}
		turns = append(turns, w.cellsOf(moved...)...)
	}
	if slices.Sort(turns); !slices.Equal(turns, []int{1, 2, 3}) {
		t.Errorf("three plans made repairs in the cells %v", turns)
	}
}

func TestPoolsFollowCellsAndAreNeverLargerThanOne(t *testing.T) {
	for _, nodes := range []int{48, 49, 61, 90, 600} {
		w := newCelledWorld(t, nodes, CellSize)
		var hosts []string
		for i := range nodes {
			hosts = append(hosts, name(i))
		}
		pools := w.Pools(hosts)
		if nodes == 48 != (pools == nil) || pools != nil && !slices.Equal(slices.Sorted(slices.Values(slices.Concat(pools...))), hosts) {
			t.Errorf("%d hosts have the pools %v", nodes, pools)
		}
		for _, pool := range pools {
			for i := 1; i < len(pool); i++ {
				if a, b := w.byAddress[pool[i-1]], w.byAddress[pool[i]]; len(pool) > CellSize || a.cell != b.cell || a.zone == b.zone {
					t.Fatalf("%d hosts: a pool of %d has %s after %s", nodes, len(pool), b.address, a.address)
				}
			}
		}
	}
}

// BenchmarkRearranging turns production's cluster into cells.
func BenchmarkRearranging(b *testing.B) {
	w := newWorld(b, 600, 3)
	for rank := 1; rank <= 200; rank++ { // a fifth of the partitions
		w.addTable(3400 / rank)
	}
	w.fill(100_000)
	w.regroup()
	var moves, mostPeers int
	var longest time.Duration
	for w.now < time.Minute || w.Astray() > 0 && w.now < 2*time.Hour {
		began := time.Now()
		steps := w.second()
		_, peers := w.spread(peers)
		moves, mostPeers, longest = moves+count(steps, Move), max(mostPeers, peers), max(longest, time.Since(began))
	}
	w.wantSpread("replicas", replicas, 400, 600)
	w.wantSpread("peers", peers, 1, maxPeers)
	b.Logf("%d moves in %v, with at most %d peers, and %v for a plan", moves, w.now, mostPeers, longest)
}

// BenchmarkPlanning times plans for production's cluster, and for twice that. Reports and changes wait while one is made.
func BenchmarkPlanning(b *testing.B) {
	for _, nodes := range []int{600, 1200} {
		for _, state := range []string{"calm", "zone dead", "getting cells"} {
			b.Run(fmt.Sprint(nodes, " ", state), func(b *testing.B) {
				w := newWorld(b, nodes, 3)
				if state != "getting cells" {
					w.regroup()
				}
				w.fill(nodes * 100_000 / 600)
				for id := range w.truth {
					w.edit(id, func(p *Partition) { p.Bytes, p.Load = 450e6, 15 })
				}
				w.settle()
				w.regroup()
				for i := 0; i < nodes && state == "zone dead"; i += 3 {
					w.set(name(i), Dead)
				}
				runtime.GC()
				var took []time.Duration
				for b.Loop() {
					began := time.Now()
					w.now += time.Second / 2 // as control does
					steps := w.Plan(w.now)
					took = append(took, time.Since(began))
					for _, s := range steps {
						w.carryOut(s)
					}
				}
				slices.Sort(took)
				b.ReportMetric(took[len(took)/2].Seconds()*1000, "median-ms")
				b.ReportMetric(took[len(took)-1].Seconds()*1000, "longest-ms")
			})
		}
	}
}
