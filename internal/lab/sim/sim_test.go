package sim

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heatsink/internal/lab/clustertest"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	seeds = flag.Uint64("seeds", defaultSeeds(), "how many seeds to run")
	trace = flag.Bool("events", false, "print every fault and message; use it with -seeds 1")
)

// defaultSeeds spares the race detector, which makes a run ten times slower and has only one goroutine to watch.
func defaultSeeds() uint64 {
	if clustertest.Raced() {
		return 20
	}
	return 200
}

// The runs keep little and allocate much, so the collector would otherwise take a quarter of their time.
func init() { debug.SetGCPercent(400) }

func TestSeeds(t *testing.T) {
	runSeeds(t, *first, *seeds, "snapshots sent by followers", "partitions compared")
}

func TestSeedsThatShareReads(t *testing.T) {
	runSeeds(t, firstSharingSeed+*first, *seeds/4, "readers shared at routers", "readers shared at leaders")
}

func TestSeedsThatCombineWrites(t *testing.T) {
	runSeeds(t, firstCrowdSeed+*first, (*seeds+7)/8, "writes combined", "attempts condition-failed", "request IDs inquired about")
}

func TestSeedsWithLargePartitions(t *testing.T) { runSeeds(t, firstLargeSeed+*first, *seeds/10) }

func TestSeedsWithALongOutage(t *testing.T) {
	runSeeds(t, firstOutageSeed+*first, *seeds/10, "retries after an outage")
}

func TestSeedsWithMachinesThatStayDown(t *testing.T) {
	runSeeds(t, firstAbsenceSeed+*first, (*seeds+3)/4, "restarts with proof", "restarts without proof", "partitions probed")
}

func TestSeedsThatReshapeAllTheTimeAndLoseAMachine(t *testing.T) {
	runSeeds(t, firstUpheavalSeed+*first, (*seeds+3)/4, "partitions probed", "splits ordered", "merges ordered")
}

func TestSeedsWithPlannedReboots(t *testing.T) {
	runSeeds(t, firstRebootSeed+*first, (*seeds+7)/8, "seals confirmed", "sealed copies put back", "probes served")
}

func TestSeedsWithLocalIndexes(t *testing.T) {
	runSeeds(t, firstIndexSeed+*first, (*seeds+3)/4, "reads through an index", "entries compared")
}

func TestSeedsWithAnOldCatalog(t *testing.T) {
	runSeeds(t, firstOldCatalogSeed+*first, (*seeds+3)/4, "old catalogs", "changes logged")
}

func TestSeedsWithClientsThatHangUp(t *testing.T) {
	runSeeds(t, firstImpatientSeed+*first, *seeds/10, "hang-ups")
}

func TestSeedsBehindAProxyThatHidesHangUps(t *testing.T) {
	runSeeds(t, firstProxiedSeed+*first, *seeds/10, "hang-ups", "attempts held back", "throttled unasked")
}

// runSeeds also wants the runs to have met each of the extra things, as often as there are seeds.
func runSeeds(t *testing.T, first, seeds uint64, extra ...string) {
	totals := runAll(t, first, seeds)
	// A simulation in which nothing happens would pass too.
	for _, name := range append(extra, "elections", "splits", "merges", "moves", "snapshots", "batches lost", "units borrowed", "replays", "attempts done", "attempts unknown", "attempts throttled") {
		if seeds >= 20 && totals[name] < int(seeds) {
			t.Errorf("%d seeds made only %d %s", seeds, totals[name], name)
		}
	}
}

// cores bounds the runs of all families together, and so their memory.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

// runAll returns the sums of the runs' counts.
func runAll(t *testing.T, first, seeds uint64) map[string]int {
	t.Parallel() // so that no family leaves cores idle for its last few seeds
	// A seed beyond its family plays one of TestSeedsThatShareReads, and would pass under the wrong name. One alone may be a replay.
	if family := first - first%1_000_000_000; seeds > 1 && family > firstSharingSeed && !among(first+seeds-1, family) {
		t.Fatalf("seed %d is beyond its family, which has a million: choose a lower -first", first+seeds-1)
	}
	var out io.Writer
	if *trace {
		out = os.Stdout
	}
	var (
		taken   atomic.Uint64
		runners sync.WaitGroup
		mu      sync.Mutex
		totals  = map[string]int{}
		peak    float64
	)
	for range runtime.GOMAXPROCS(0) {
		runners.Go(func() {
			for n := taken.Add(1); n <= seeds; n = taken.Add(1) {
				cores <- struct{}{}
				r := Run(first+n-1, out)
				<-cores
				if err := verdict(r); err != nil {
					t.Error(err)
				}
				mu.Lock()
				tally(totals, r)
				peak = max(peak, r.BudgetPeak)
				mu.Unlock()
			}
		})
	}
	runners.Wait()
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d %s", totals[name], name)
	}
	t.Logf("the most of a budget used in 10 s: %.1f%%", 100*peak)
	return totals
}

func tally(totals map[string]int, r Result) {
	totals["runs"]++
	totals["replays"] += r.Replays
	for name, n := range r.Counts {
		totals[name] += n
	}
	for name, n := range r.Faults {
		totals["faults: "+name] += n
	}
	for outcome, n := range r.Outcomes {
		totals["attempts "+string(outcome)] += n
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	runs := defaultSeeds() / 20
	if testing.Short() {
		runs = 2
	}
	for seed := range runs {
		seed += []uint64{0, firstSharingSeed, 0, firstSharingSeed, firstOverloadSeed, 0, firstSharingSeed, firstOpeningSeed, 0, firstSharingSeed}[seed]
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if a, b := Run(seed, nil), Run(seed, nil); a.Digest != b.Digest {
				t.Errorf("it ran in two ways:\n%v\n%v", a, b)
			}
		})
	}
}

func TestSeedsWithTheTournamentsOpenings(t *testing.T) {
	runAll(t, firstOpeningSeed+*first, (*seeds+11)/12)
}

// In these a leader is lost in the surge's first seconds, and steady keys were refused by a successor that had no baselines.
func TestOpeningsThatLoseALeaderEarly(t *testing.T) {
	t.Parallel()
	for _, n := range []uint64{10007, 20500} {
		t.Run(fmt.Sprint(n), func(t *testing.T) { runAll(t, firstOpeningSeed+n, 1) })
	}
}

func TestSeedsWithOtherShapesOfSurge(t *testing.T) { runAll(t, firstShapeSeed+*first, (*seeds+16)/17) }

func TestSeedsWithOverload(t *testing.T) { runAll(t, firstOverloadSeed+*first, (*seeds+19)/20) }

func TestSeedsWithOverloadOnNarrowLinks(t *testing.T) {
	runAll(t, firstNarrowSeed+*first, (*seeds+69)/70)
}

func TestSeedsWithABacklog(t *testing.T) { runAll(t, firstBacklogSeed+*first, (*seeds+9)/10) }

func TestSeedsWithAColdDisk(t *testing.T) { runAll(t, firstColdSeed+*first, (*seeds+69)/70) }

var shape = flag.Float64("shape", 0, "the share of production's size that TestProductionsShape runs")

// The mean table has 3.3 partitions, and each node leads 2,500 requests a second.
func TestProductionsShape(t *testing.T) {
	t.Parallel()
	size := cmp.Or(*shape, 0.01)
	count := func(n float64) int { return int(n * size) }
	r := Play(t, Scenario{
		Cluster:    Cluster{Nodes: count(600), Routers: count(200), Ceiling: 500},
		ReadBudget: 1, WriteBudget: 1, Partitions: 1, Traffic: Traffic{Duration: 3 * time.Second},
		Neighbours: Neighbours{Tables: count(30_000), Partitions: count(100_000), Rate: 1_500_000 * size},
	})
	logPackets(t, r)
}

func logPackets(t *testing.T, r *Record) {
	earlier := slices.IndexFunc(r.Outcomes, func(o Outcome) bool { return o.At >= r.Scenario.Traffic.Duration-time.Second })
	requests, sum := float64(len(r.Outcomes)-earlier), 0
	for _, kind := range slices.Sorted(maps.Keys(r.Packets)) {
		sum += r.Packets[kind]
		t.Logf("%6.2f %s", float64(r.Packets[kind])/requests, kind)
	}
	t.Logf("%6.2f packets in all for each of the last second's %.0f requests", float64(sum)/requests, requests)
	t.Logf("%6.2f messages of the pool for each of all %d", float64(r.Messages)/float64(len(r.Outcomes)), len(r.Outcomes))
}
