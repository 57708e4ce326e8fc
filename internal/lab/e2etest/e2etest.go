// Package e2etest is what the tests under e2e are written in: clusters that record their
// clients' attempts, the traffic to send them, and the verdict. The tests import it with a dot.
package e2etest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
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

// Patience bounds the wait for something that must happen, on however slow a machine.
const Patience = 90 * time.Second

// Table is the name of the table that Start creates.
const Table = "scores"

// Long is whether the tests run at full size.
var Long = clustertest.Long()

// Size picks between the light and the full size of a test.
func Size[T any](light, full T) T {
	if Long {
		return full
	}
	return light
}

// Seed is the same in every run, unless HEATSINK_SEED sets another.
func Seed() uint64 { return clustertest.Seed() }

// Evidence returns a folder that is kept if the test fails, or HEATSINK_KEEP is set.
func Evidence(t *testing.T) string {
	dir, err := os.MkdirTemp("", "heatsink-e2e-")
	Check(t, err)
	t.Cleanup(func() {
		if t.Failed() || os.Getenv("HEATSINK_KEEP") != "" {
			fmt.Fprintln(t.Output(), "the history and the logs are in", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	return dir
}

// Start starts a cluster with three routers and one table.
func Start(t *testing.T, cfg cluster.Config, shape client.Table) *torture.Rig {
	t.Helper()
	cfg.Binary, cfg.Dir, cfg.Routers, shape.Name = cmp.Or(cfg.Binary, clustertest.Binary(t)), Evidence(t), 3, Table
	rig, err := torture.Start(Patiently(t), cfg, Seed())
	Check(t, err)
	t.Cleanup(func() {
		if t.Failed() { // or a crash, as for a data race, would show only as what the others can't do without that member
			if err := rig.Machines.Crashed(); err != nil {
				fmt.Fprintln(t.Output(), err) // no error of its own, since a marked test may expect the crash
			}
		}
		rig.Close()
	})
	Check(t, rig.AddTable(t.Context(), shape))
	Check(t, rig.AwaitHealth(t.Context()))
	return rig
}

// StartDirect is Start with no relays, and so with no Machines. Relays run in the test's own process: a test
// that keeps that busy would hold up the cluster's network with it, which is a fault that it didn't mean to inflict.
func StartDirect(t *testing.T, cfg cluster.Config, shape client.Table) (*torture.Rig, *cluster.Cluster) {
	t.Helper()
	cfg.Dir, cfg.Routers, shape.Name = Evidence(t), 3, Table
	c := clustertest.Start(t, cfg)
	rig := torture.Attach(c.Manifest(), cfg.Dir, Seed())
	t.Cleanup(rig.Close)
	Check(t, rig.AddTable(t.Context(), shape))
	Check(t, rig.AwaitHealth(t.Context()))
	return rig, c
}

// Traps holds each member's.
type Traps map[*cluster.Member]*trap.Trap

// NeedTraps skips the test on a system that has no traps, or forbids them. Any other trouble with them fails it.
func NeedTraps(t *testing.T) {
	t.Helper()
	err := trap.Supported()
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	Check(t, err)
}

// StartTrapped is Start, with every member under a trap.
func StartTrapped(t *testing.T, cfg cluster.Config, shape client.Table) (*torture.Rig, Traps) {
	t.Helper()
	NeedTraps(t)
	all := Traps{}
	cfg.Customize = func(m *cluster.Member) error {
		all[m] = new(trap.Trap)
		m.Prepare = append(m.Prepare, all[m].Set)
		t.Cleanup(all[m].MendSyncs)
		return nil
	}
	return Start(t, cfg, shape), all
}

// LeaderOf returns the nodes of the table's first partition.
func LeaderOf(t *testing.T, rig *torture.Rig) (leader *cluster.Member, followers []*cluster.Member) {
	t.Helper()
	partition, err := rig.Locate(Patiently(t), Table, 0)
	Check(t, err)
	return rig.Machines.Group(partition)
}

// AwaitAtLeast waits until one of a member's metrics has reached the value.
func AwaitAtLeast(ctx context.Context, m *cluster.Member, series string, least float64) error {
	return workload.Until(ctx, func() error {
		got, err := m.Metric(ctx, series)
		if err == nil && got < least {
			err = fmt.Errorf("%s has %s at %v, not %v", m.Name, series, got, least)
		}
		return err
	})
}

// Elections returns how many the nodes have won, handovers included.
func Elections(t *testing.T, rig *torture.Rig) (sum float64) {
	t.Helper()
	for _, m := range rig.Machines.Members(cluster.Node) {
		n, err := m.Metric(Patiently(t), "heatsink_node_elections_total")
		Check(t, err)
		sum += n
	}
	return sum
}

// ServedThroughout fails the test if any attempt was refused, or left undecided.
func ServedThroughout(t *testing.T, report *history.Report) {
	t.Helper()
	for outcome, n := range report.Outcomes {
		if !outcome.Decided() {
			t.Errorf("%d attempts were %s", n, outcome)
		}
	}
}

// Verdict checks the rig's history against every promise.
func Verdict(t *testing.T, rig *torture.Rig) *history.Report {
	t.Helper()
	report, err := rig.Verdict(t.Context())
	fmt.Fprintf(t.Output(), "%v\n%v\n", rig.Reshaped(), report)
	Check(t, err)
	Check(t, report.Err())
	if report.Outcomes[history.Done] == 0 {
		t.Fatal("nothing was served")
	}
	return report
}

// Crowd is steady traffic to Table, at so many requests a second.
func Crowd(keys []string, rate float64, mix []history.Kind) []workload.Crowd {
	return []workload.Crowd{{Table: Table, Keys: keys, Rate: rate, Mix: mix}}
}

// Patiently returns a context that ends after Patience.
func Patiently(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// Check ends the test on an error.
func Check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Roomy is a table of one partition whose limits are never reached, on a cluster with RoomyCeiling.
var Roomy = client.Table{ReadBudget: 10_000, WriteBudget: 10_000, Partitions: 1}

// RoomyCeiling is never reached.
const RoomyCeiling = 50_000

// Players is ordinary traffic, with no hot key.
func Players() []workload.Crowd {
	return Crowd(workload.Keys("player", 200), Size(200.0, 2000), workload.Sessions)
}

// Fields is a JSON object.
type Fields = map[string]any

// EveryRouterWrites waits until each router has written to keys all over the table.
func EveryRouterWrites(ctx context.Context, rig *torture.Rig) error {
	for router := range rig.Machines.Members(cluster.Router) {
		for _, key := range workload.Keys("probe", 20) {
			if err := WriteThrough(ctx, rig, router, key); err != nil {
				return err
			}
		}
	}
	return nil
}

// WriteThrough retries one write through one router until it is done.
func WriteThrough(ctx context.Context, rig *torture.Rig, router int, key string) error {
	r := rig.NewRequest(history.Append, Table, key)
	return workload.Until(ctx, func() error {
		if a := rig.Send(r, router); a.Outcome != history.Done {
			return fmt.Errorf("%v: %s", &a, a.Detail)
		}
		return nil
	})
}

// ServedBy returns the partitions that have served the key.
func ServedBy(rig *torture.Rig, key string) map[string]bool {
	partitions := map[string]bool{}
	for _, a := range rig.History().Attempts {
		if a.Key == key && a.Outcome.Decided() {
			partitions[a.Partition] = true
		}
	}
	return partitions
}

// Put returns the body of a PutItem.
func Put(key, attribute string) string {
	return fmt.Sprintf(`{"TableName":%q,"ReturnValues":"ALL_OLD","Item":{"pk":{"S":%q},"a":%s}}`, Table, key, attribute)
}

// Send makes a call that stays out of the history, and repeats it a few times if it is refused.
func Send(c *client.Client, router int, call, id, body string) *client.Answer {
	var answer client.Answer
	r := client.Request{Router: router, Target: client.Dynamo + call, ID: []byte(id), Body: []byte(body)}
	for range 10 {
		if c.Send(r, &answer); !answer.Outcome.Retryable() {
			break
		}
	}
	return &answer
}

// Neighbours returns n keys that lie side by side in the middle of the table, in order, and their hashes.
func Neighbours(t *testing.T, rig *torture.Rig, n int) (keys []string, hashes []client.Hash) {
	all := workload.Keys("match", 20*n)
	places, err := rig.Operator.Hashes(t.Context(), Table, all)
	Check(t, err)
	hashOf := map[string]client.Hash{}
	for i, key := range all {
		hashOf[key] = places[i]
	}
	slices.SortFunc(all, func(a, b string) int { return cmp.Compare(hashOf[a], hashOf[b]) })
	slices.Sort(places)
	return all[10*n : 11*n], places[10*n : 11*n]
}

// Split insists on a split, and on seeing it.
func Split(ctx context.Context, rig *torture.Rig, at client.Hash) error {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	if err := workload.Until(ctx, func() error { return rig.Operator.Split(ctx, Table, at) }); err != nil {
		return err
	}
	return workload.Until(ctx, func() error {
		p, err := rig.Locate(ctx, Table, at)
		if err == nil && p.FirstHash != at {
			err = fmt.Errorf("the split at %016x was acknowledged, but the partition there is %+v", at, p)
		}
		return err
	})
}

// ClosingIn returns n split points that approach the hashes from either side in turn. So
// one partition keeps all their load, and is now the lower piece, now the upper.
func ClosingIn(hashes []client.Hash, n int) (points []client.Hash) {
	below, above := hashes[0], math.MaxUint64-hashes[len(hashes)-1]
	for i := range client.Hash(n) {
		if steps := client.Hash(n + 1); i%2 == 0 {
			points = append(points, below/steps*(i+1))
		} else {
			points = append(points, math.MaxUint64-above/steps*(i+1))
		}
	}
	return points
}
