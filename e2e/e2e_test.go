// Package e2e tests whole clusters of real processes from the outside. Most tests
// record every attempt of their clients and check it against every promise.
//
// The tests run under light load, to suit a small machine, and side by side as far as its cores allow.
// HEATSINK_LONG_TESTS=1 runs them at full size, for which each needs about eight cores.
package e2e

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/trap"
	"heatsink/internal/lab/workload"
)

// patience bounds the wait for something that must happen, on however slow a machine.
const patience = 90 * time.Second

const table = "scores"

var long = clustertest.Long()

func TestMain(m *testing.M) { clustertest.Main(m) }

// size picks between the light and the full size of a test.
func size[T any](light, full T) T {
	if long {
		return full
	}
	return light
}

// seed is new in each run, unless HEATSINK_SEED repeats an earlier one.
func seed() uint64 {
	if n, err := strconv.ParseUint(os.Getenv("HEATSINK_SEED"), 10, 64); err == nil {
		return n
	}
	return uint64(rand.Uint32()) + 1
}

// evidence returns a folder that is kept if the test fails, or HEATSINK_KEEP is set.
func evidence(t *testing.T) string {
	dir, err := os.MkdirTemp("", "heatsink-e2e-")
	check(t, err)
	t.Cleanup(func() {
		if t.Failed() || os.Getenv("HEATSINK_KEEP") != "" {
			t.Logf("the history and the logs are in %s", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	return dir
}

// start starts a cluster with three routers and one table.
func start(t *testing.T, cfg cluster.Config, shape client.Table) *torture.Rig {
	t.Helper()
	cfg.Binary, cfg.Dir, cfg.Routers, shape.Name = cmp.Or(cfg.Binary, clustertest.Binary(t)), evidence(t), 3, table
	rig, err := torture.Start(patiently(t), cfg, seed())
	check(t, err)
	t.Cleanup(rig.Close)
	check(t, rig.AddTable(t.Context(), shape))
	check(t, rig.AwaitHealth(t.Context()))
	return rig
}

// traps holds each member's.
type traps map[*cluster.Member]*trap.Trap

// startTrapped is start, with every member under a trap.
func startTrapped(t *testing.T, cfg cluster.Config, shape client.Table) (*torture.Rig, traps) {
	t.Helper()
	if err := trap.Supported(); err != nil {
		t.Skip(err)
	}
	all := traps{}
	cfg.Customize = func(m *cluster.Member) error {
		all[m] = new(trap.Trap)
		m.Prepare = append(m.Prepare, all[m].Set)
		t.Cleanup(all[m].MendSyncs)
		return nil
	}
	return start(t, cfg, shape), all
}

// leaderOf returns the nodes of the table's first partition.
func leaderOf(t *testing.T, rig *torture.Rig) (leader *cluster.Member, followers []*cluster.Member) {
	t.Helper()
	partition, err := rig.Locate(patiently(t), table, 0)
	check(t, err)
	return rig.Machines.Group(partition)
}

// awaitAtLeast waits until one of a member's metrics has reached the value.
func awaitAtLeast(ctx context.Context, m *cluster.Member, series string, least float64) error {
	return workload.Until(ctx, func() error {
		got, err := m.Metric(ctx, series)
		if err == nil && got < least {
			err = fmt.Errorf("%s has %s at %v, not %v", m.Name, series, got, least)
		}
		return err
	})
}

// elections returns how many the nodes have won, handovers included.
func elections(t *testing.T, rig *torture.Rig) (sum float64) {
	t.Helper()
	for _, m := range rig.Machines.Members(cluster.Node) {
		n, err := m.Metric(patiently(t), "heatsink_node_elections_total")
		check(t, err)
		sum += n
	}
	return sum
}

// servedThroughout fails the test if any attempt was refused, or left undecided.
func servedThroughout(t *testing.T, report *history.Report) {
	t.Helper()
	for outcome, n := range report.Outcomes {
		if !outcome.Decided() {
			t.Errorf("%d attempts were %s", n, outcome)
		}
	}
}

// verdict checks the rig's history against every promise.
func verdict(t *testing.T, rig *torture.Rig) *history.Report {
	t.Helper()
	report, err := rig.Verdict(t.Context())
	t.Logf("%v\n%v", rig.Reshaped(), report)
	check(t, err)
	check(t, report.Err())
	if report.Outcomes[history.Done] == 0 {
		t.Fatal("nothing was served")
	}
	return report
}

func crowd(keys []string, rate float64, mix []history.Kind) []workload.Crowd {
	return []workload.Crowd{{Table: table, Keys: keys, Rate: rate, Mix: mix}}
}

func patiently(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
