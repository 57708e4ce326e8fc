// Package scale measures one real role at production's size on one machine, among stand-ins that speak the real protocols.
//
// Stand-in nodes report to control, obey its orders and answer routers. They share one true map, so they need no Raft.
// They store nothing, admit everything and split only for a budget. Stand-in routers watch, report and load maps.
// All stand-ins, and the load, run in the caller's process. "heatsink-lab scale --help" says how to run it.
package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"sort"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/control/client"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

const (
	// gcPercent keeps the stand-ins' collections rare, since each shows as a delay of the real role's.
	gcPercent = 400
	// creators is how many tables are being created at once.
	creators = 256
	// rateOfTable is the mean of the tables' requests a second, as in "bench fleet --preset production".
	rateOfTable = 1400.0 / 30
	// rateTag tells the stand-in nodes what load to report for a table.
	rateTag = "rate"
)

// Shape holds the flags that all of the benchmarks have.
type Shape struct {
	Binary string `help:"The heatsink program to measure." type:"existingfile" required:"" placeholder:"FILE"`
	Nodes  int    `help:"Stand-in nodes, in three zones." default:"600"`
	Tables int    `help:"Tables (default: 50 for each node)."`
	CPUs   []int  `name:"cpus" help:"Pin the measured role to these. Start this command on others, with taskset." placeholder:"N"`
	Keep   bool   `help:"Keep the cluster's folder, with its logs."`
}

// A rig is real control and one real router, with stand-in nodes and production's tables.
type rig struct {
	Shape
	out     io.Writer
	cluster *cluster.Cluster
	world   *world
	control *client.Client
	shares  zipf
}

// with sets a rig up for one use. Members of the subject's role get the shape's CPUs, and serve profiles.
func (s Shape) with(ctx context.Context, out io.Writer, subject cluster.Role, use func(context.Context, *rig) error) error {
	if s.Tables == 0 {
		s.Tables = 50 * s.Nodes
	}
	if s.Nodes < 3 || s.Tables < 1 {
		return errors.New("--nodes must be at least 3, and --tables at least 1")
	}
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	dir, err := os.MkdirTemp("", "heatsink-scale-")
	if err != nil {
		return err
	}
	if s.Keep {
		fmt.Fprintln(out, "The cluster is in", dir)
	} else {
		defer os.RemoveAll(dir)
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	r := &rig{Shape: s, out: out, world: newWorld(ctx), shares: newZipf(s.Tables)}
	flags := map[cluster.Role][]string{cluster.Control: {"--backups=file://" + dir + "/backups"}}
	flags[subject] = append(flags[subject], "--pprof")
	r.cluster, err = cluster.Start(ctx, cluster.Config{
		Binary: s.Binary, Dir: dir, Controls: 3, Nodes: s.Nodes,
		Flags: flags,
		Customize: func(m *cluster.Member) error {
			if m.Role == subject {
				m.CPUs = s.CPUs
			}
			return nil
		},
		StandIns: func(c *cluster.Cluster) error { r.cluster = c; return r.startNodes() },
	})
	if err != nil {
		return err
	}
	defer r.cluster.Kill()
	if r.control, err = r.dial(ctx, secrets.Router); err != nil {
		return err
	}
	if err = r.createTables(ctx); err == nil {
		err = use(ctx, r)
	}
	return errors.Join(err, r.cluster.Crashed())
}

func (r *rig) startNodes() error {
	keys, err := secrets.Load(r.cluster.Secrets(), secrets.Node)
	if err != nil {
		return err
	}
	return r.world.start(r.Nodes, keys, r.controls())
}

func (r *rig) controls() (addresses []string) {
	for _, m := range r.cluster.Members(cluster.Control) {
		addresses = append(addresses, m.Address)
	}
	return addresses
}

// dial returns a client with connections of its own, which last until ctx ends.
func (r *rig) dial(ctx context.Context, as secrets.Role) (*client.Client, error) {
	keys, err := secrets.Load(r.cluster.Secrets(), as)
	if err != nil {
		return nil, err
	}
	return dialControl(ctx, keys, r.controls())
}

func dialControl(ctx context.Context, keys *secrets.Secrets, controls []string) (*client.Client, error) {
	c, err := client.Dial(controls, keys.TLS(secrets.Control))
	if err == nil {
		context.AfterFunc(ctx, func() { _ = c.Close() }) // it holds only sockets
	}
	return c, err
}

func tableName(rank int) string { return fmt.Sprintf("table-%06d", rank) }

// tableOf has 3.33 partitions on average, or enough for four times its rate.
func (r *rig) tableOf(rank int) (_ *wire.Table, partitions int) {
	const ceiling = 500
	rate := r.shares.share(rank) * float64(r.Tables) * rateOfTable
	budget := uint64(max(rate, 100))
	partitions = max(10*(rank+1)/3-10*rank/3, int(4*rate/ceiling)+1)
	return &wire.Table{
		Name: tableName(rank), PartitionKey: &wire.KeyAttribute{Name: "pk", Type: "S"}, Billing: &wire.Billing{ReadUnits: budget, WriteUnits: budget},
		Tags: map[string]string{"heatsink:partitions": strconv.Itoa(partitions), rateTag: fmt.Sprintf("%.0f", rate)},
	}, partitions
}

func (r *rig) createTables(ctx context.Context) error {
	var partitions atomic.Int64
	began := time.Now()
	creating, ctx := errgroup.WithContext(ctx)
	creating.SetLimit(creators)
	for rank := range r.Tables {
		creating.Go(func() error {
			table, n := r.tableOf(rank)
			partitions.Add(int64(n))
			_, err := r.control.CreateTable(ctx, table)
			return err
		})
	}
	if err := creating.Wait(); err != nil {
		return fmt.Errorf("creating the tables: %w", err)
	}
	counts := r.world.counts.take()
	fmt.Fprintf(r.out, "%d nodes, %d tables and %d partitions, created in %.1f s, with %d MB of deposits and %d MB of orders to create\n",
		r.Nodes, r.Tables, partitions.Load(), time.Since(began).Seconds(), counts["KeepDeposits bytes"]/1e6, counts["Create bytes"]/1e6)
	return nil
}

// zipf is the running sum of the tables' shares of the traffic, which are 1/rank as in "bench fleet".
type zipf []float64

func newZipf(n int) zipf {
	z, sum := make(zipf, n), 0.0
	for i := range z {
		sum += 1 / float64(i+1)
		z[i] = sum
	}
	return z
}

func (z zipf) share(rank int) float64 { return 1 / float64(rank+1) / z[len(z)-1] }

// draw turns a number from 0 to 1 into a rank.
func (z zipf) draw(u float64) int { return min(sort.SearchFloat64s(z, u*z[len(z)-1]), len(z)-1) }

// quantileMs sorts the times.
func quantileMs(times []time.Duration, q float64) float64 {
	if len(times) == 0 {
		return math.NaN()
	}
	slices.Sort(times)
	return float64(times[min(int(q*float64(len(times))), len(times)-1)]) / 1e6
}
