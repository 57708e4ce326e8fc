package control_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/control/client"
	"heatsink/internal/lab/clustertest"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// patience only ends a test that would otherwise hang.
const patience = 2 * time.Minute

// A rig is a cluster of real processes, and the tables that control has acknowledged.
type rig struct {
	*cluster.Cluster
	t        testing.TB
	ctx      context.Context
	control  *client.Client
	controls []*cluster.Member
	tables   []string
	keys     []string // the IDs of access keys, likewise
	excused  int      // how often control had had to catch up when the test last went back to a catalog on purpose
}

func start(t testing.TB, cfg cluster.Config) *rig {
	r := &rig{Cluster: clustertest.Start(t, cfg), t: t}
	r.extendPatience(0)
	r.controls = r.Members(cluster.Control)
	r.control = r.dial(r.controls...)
	return r
}

func (r *rig) extendPatience(by time.Duration) {
	ctx, cancel := context.WithTimeout(r.t.Context(), patience+by)
	r.ctx = ctx
	r.t.Cleanup(cancel)
}

func (r *rig) dial(members ...*cluster.Member) *client.Client {
	return r.dialAs(secrets.Router, members...)
}

func (r *rig) dialAs(role secrets.Role, members ...*cluster.Member) *client.Client {
	keys, err := secrets.Load(r.Secrets(), role)
	r.must(err)
	var addresses []string
	for _, m := range members {
		addresses = append(addresses, m.Address)
	}
	c, err := client.Dial(addresses, keys.TLS(secrets.Control))
	r.must(err)
	r.t.Cleanup(func() { c.Close() })
	return c
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) await(what string, done func() bool) {
	r.t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if done() {
			fmt.Fprintf(r.t.Output(), "%s after %v\n", what, time.Since(began).Round(10*time.Millisecond))
			return
		}
		if r.ctx.Err() != nil {
			r.t.Fatalf("never: %s", what)
		}
	}
}

func (r *rig) awaitReady(members ...*cluster.Member) {
	r.t.Helper()
	r.await("ready", func() bool {
		return !slices.ContainsFunc(members, func(m *cluster.Member) bool { return m.WaitReady(r.ctx) != nil })
	})
}

func (r *rig) status() *wire.ClusterStatus {
	r.t.Helper()
	status, err := r.control.DescribeCluster(r.ctx, &wire.Empty{})
	r.must(err)
	return status
}

// elected returns the elected control process, and the others.
func (r *rig) elected() (*cluster.Member, []*cluster.Member) {
	elected := r.MemberAt(r.status().Elected)
	return elected, slices.DeleteFunc(slices.Clone(r.controls), func(m *cluster.Member) bool { return m == elected })
}

func spec(name string, budget uint64) *wire.Table {
	return &wire.Table{Name: name, PartitionKey: &wire.KeyAttribute{Name: "pk", Type: "S"}, Billing: &wire.Billing{ReadUnits: budget, WriteUnits: budget}}
}

func (r *rig) tryCreate(name string) error {
	_, err := r.control.CreateTable(r.ctx, spec(name, 1))
	return err
}

func (r *rig) create() {
	r.t.Helper()
	name := fmt.Sprintf("table-%04d", len(r.tables))
	r.must(r.tryCreate(name))
	r.tables = append(r.tables, name)
}

// wantAllTables checks that every acknowledged table, and no other, is there and becomes active.
func (r *rig) wantAllTables() {
	r.t.Helper()
	r.await("all tables active", func() bool {
		var names []string
		active := true
		for request, more := (&wire.ListTablesRequest{}), true; more; {
			list, err := r.control.ListTables(r.ctx, request)
			r.must(err)
			for _, table := range list.Tables {
				names, active, request.After = append(names, table.Name), active && table.Status == wire.Table_ACTIVE, table.Name
			}
			more = list.More
		}
		if !slices.Equal(names, slices.Sorted(slices.Values(r.tables))) {
			r.t.Fatalf("the catalog has %v, want %v", names, r.tables)
		}
		return active
	})
	r.wantNothingMissed()
}

// wantNothingMissed keeps the nodes from hiding a loss.
func (r *rig) wantNothingMissed() {
	r.t.Helper()
	if r.timesMissed() > r.excused {
		r.t.Fatal("the catalog had lost something, and has had to take it from the nodes")
	}
}

// timesMissed counts what control has had to catch up with.
func (r *rig) timesMissed() (times int) {
	for _, m := range r.controls {
		times += timesInWholeLog(m, "the catalog had missed")
	}
	return times
}

// cutPower kills the members at once. They lose the marks that would prove their disks to be the latest.
func (r *rig) cutPower(members ...*cluster.Member) {
	cluster.Each(members, (*cluster.Member).Kill)
	for _, m := range members {
		r.must(m.LoseMark())
	}
}

// copyDisk returns a copy of a running member's disk.
func (r *rig) copyDisk(m *cluster.Member) string {
	dir := r.t.TempDir()
	m.Pause()
	defer m.Resume()
	r.must(m.CopyDisk(dir))
	return dir
}
