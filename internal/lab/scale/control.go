package scale

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/control/client"
	"heatsink/internal/control/placement"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
	"heatsink/internal/sys/wait"
)

const (
	nodesForRouter = 3
	// outage outlasts every node's report.
	outage = 8 * time.Second
	// giveUpAfter ends the wait for anything that a trial times.
	giveUpAfter = time.Minute
)

// ControlConfig holds the flags of "heatsink-lab scale control".
type ControlConfig struct {
	Shape `embed:""`

	Trials   []string      `help:"What to put control through, in order: ${enum}." enum:"calm,consoles,starts,changes,enlarge,failover,outage,backup" default:"calm,consoles,starts,changes,enlarge,failover,outage"`
	Consoles int           `help:"How many consoles are open in that trial." default:"50"`
	Each     time.Duration `help:"How long the calm and the consoles are measured." default:"10s"`
	Profiles string        `help:"Write a profile of each control process's CPU here, for so long from the start of each trial." type:"existingdir" placeholder:"DIR"`
}

// controlTrials have a third as many stand-in routers as nodes.
type controlTrials struct {
	*rig
	cfg ControlConfig
}

// RunControl prints a line for each trial.
func RunControl(ctx context.Context, cfg ControlConfig, out io.Writer) error {
	return cfg.with(ctx, out, cluster.Control, func(ctx context.Context, r *rig) error {
		t := controlTrials{r, cfg}
		trials := map[string]func(context.Context) (string, error){"calm": t.calm, "consoles": t.consoles, "starts": t.starts, "changes": t.changes, "enlarge": t.enlarge, "failover": t.failover, "outage": t.outage, "backup": t.backup}
		routers, err := t.dialRouters(ctx, r.Nodes/nodesForRouter)
		if err != nil {
			return err
		}
		for i, control := range routers {
			go r.standInRouter(ctx, control, i)
		}
		for _, name := range cfg.Trials {
			wait.For(ctx, 3*reportEvery)
			if _, err := t.settle(ctx, time.Now()); err != nil {
				return fmt.Errorf("before %s: %w", name, err)
			}
			r.world.counts.take()
			r.world.lateReports.Store(0)
			elections, silent := t.logged("msg=elected"), t.logged("node has stopped reporting")
			profiled := t.profile(ctx, name)
			result, err := trials[name](ctx)
			profiled()
			if err != nil {
				result += " FAILED: " + err.Error()
			}
			fmt.Fprintf(out, "%-9s %s | %d elections, %d nodes taken for silent, %d reports over 1 s\n", name+":", result,
				t.logged("msg=elected")-elections, t.logged("node has stopped reporting")-silent, r.world.lateReports.Load())
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// profile begins anew for a process that restarts. It returns a function that waits for the files.
func (t controlTrials) profile(ctx context.Context, trial string) (await func()) {
	var profiling sync.WaitGroup
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	for _, m := range t.cluster.Members(cluster.Control) {
		profiling.Go(func() {
			for t.cfg.Profiles != "" && wait.For(ctx, 100*time.Millisecond) {
				if profile, err := m.Get(ctx, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", t.cfg.Each.Seconds())); err == nil {
					if err := os.WriteFile(filepath.Join(t.cfg.Profiles, trial+"-"+m.Name+".pprof"), []byte(profile), 0o644); err != nil {
						fmt.Fprintln(t.out, err)
					}
					return
				}
			}
		})
	}
	return func() { profiling.Wait(); cancel() }
}

func (t controlTrials) dialRouters(ctx context.Context, n int) (clients []*client.Client, _ error) {
	for range n {
		c, err := t.dial(ctx, secrets.Router)
		if err != nil {
			return nil, err
		}
		clients = append(clients, c)
	}
	return clients, nil
}

// logged counts a text in all of control's logs.
func (t controlTrials) logged(text string) (n int) {
	for _, m := range t.cluster.Members(cluster.Control) {
		log, _ := os.ReadFile(m.Log) // a lost log has none
		n += strings.Count(string(log), text)
	}
	return n
}

func (t controlTrials) elected(ctx context.Context) (*cluster.Member, error) {
	status, err := t.control.DescribeCluster(ctx, &wire.Empty{})
	return t.cluster.MemberAt(status.GetElected()), err
}

// settle waits until control knows every partition's leader, and returns the seconds since a time.
func (t controlTrials) settle(ctx context.Context, since time.Time) (float64, error) {
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	for ; ; wait.For(ctx, 250*time.Millisecond) {
		status, err := t.control.DescribeCluster(ctx, &wire.Empty{})
		if err != nil {
			return 0, fmt.Errorf("control didn't know every leader in %v: %w", giveUpAfter, err)
		}
		if status.LeaderlessPartitions == 0 {
			return time.Since(since).Seconds(), nil
		}
	}
}

// A cost is what the elected process used during something.
type cost struct {
	cores      float64
	had, grown int // MiB
}

func (t controlTrials) costOf(ctx context.Context, do func()) (c cost, _ error) {
	elected, err := t.elected(ctx)
	if err != nil {
		return c, err
	}
	before, err := elected.Usage()
	began, done := time.Now(), make(chan struct{})
	go func() { do(); close(done) }()
	for over := false; !over; {
		select {
		case <-done:
			over = true
		case <-time.After(50 * time.Millisecond):
		}
		now, _ := elected.Usage() // if it has crashed, the run fails
		c = cost{(now.CPU - before.CPU).Seconds() / time.Since(began).Seconds(), before.Memory >> 20, max(c.grown, (now.Memory-before.Memory)>>20)}
	}
	return c, err
}

func (t controlTrials) calm(ctx context.Context) (string, error) {
	c, err := t.costOf(ctx, func() { wait.For(ctx, t.cfg.Each) })
	counts := t.world.counts.take()
	return fmt.Sprintf("%.2f cores, %d MiB; %d moves, and %d directories of %d KB in all", c.cores, c.had+c.grown, counts["Move"], counts["SetDirectory"], counts["directories' bytes"]/1000), err
}

// consoles also reads the metrics every second, as a benchmark does.
func (t controlTrials) consoles(ctx context.Context) (string, error) {
	routers, err := t.dialRouters(ctx, t.cfg.Consoles)
	if err != nil {
		return "", err
	}
	elected, err := t.elected(ctx)
	if err != nil {
		return "", err
	}
	closed, err := t.costOf(ctx, func() { wait.For(ctx, t.cfg.Each) })
	if err != nil {
		return "", err
	}
	var took timings
	open, err := t.costOf(ctx, func() {
		ctx, cancel := context.WithTimeout(ctx, t.cfg.Each)
		defer cancel()
		var looking sync.WaitGroup
		for i, control := range routers {
			looking.Go(func() {
				for wait.For(ctx, time.Second*time.Duration(i)/time.Duration(len(routers))); ctx.Err() == nil; wait.For(ctx, time.Second) {
					took.time(time.Now(), lookAtConsole(ctx, control))
				}
			})
		}
		for wait.For(ctx, time.Second) {
			_, _ = elected.Scrape(ctx) // only its cost matters
		}
		looking.Wait()
	})
	return fmt.Sprintf("%d cost %.2f cores (%.2f against %.2f); %d looks, p50 %.0f ms, longest %.0f", len(routers), open.cores-closed.cores, open.cores, closed.cores,
		len(took.all), quantileMs(took.all, 0.5), quantileMs(took.all, 1)), err
}

// lookAtConsole makes the calls of the console's first page.
func lookAtConsole(ctx context.Context, control *client.Client) error {
	_, err := control.DescribeCluster(ctx, &wire.Empty{})
	if err == nil {
		_, err = control.ListTables(ctx, &wire.ListTablesRequest{Busiest: true, WithHealth: true, Limit: 50})
	}
	return err
}

// timings are of things that succeeded.
type timings struct {
	mu  sync.Mutex
	all []time.Duration
}

func (t *timings) time(began time.Time, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		t.all = append(t.all, time.Since(began))
	}
}

// starts starts as many routers again at once, and the real one among them.
func (t controlTrials) starts(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	routers, err := t.dialRouters(ctx, t.Nodes/nodesForRouter)
	if err != nil {
		return "", err
	}
	var took timings
	var realTook time.Duration
	var realErr error
	c, err := t.costOf(ctx, func() {
		var starting sync.WaitGroup
		began := time.Now()
		for _, control := range routers {
			starting.Go(func() { took.time(began, t.preload(ctx, control)) })
		}
		realTook, realErr = restart(ctx, t.cluster.Members(cluster.Router)[0])
		starting.Wait()
	})
	return fmt.Sprintf("%d of %d routers got every map, p50 %.1f s, last %.1f s; the real one was ready in %.1f s; each took %.1f MB; control took %.1f cores, and %d MiB more than %d",
		len(took.all), len(routers), quantileMs(took.all, 0.5)/1000, quantileMs(took.all, 1)/1000, realTook.Seconds(), float64(t.world.counts.take()["maps' bytes"])/1e6/float64(len(routers)), c.cores, c.grown, c.had), errors.Join(err, realErr)
}

// changes tags tables one at a time, once the escrow holds as many outcomes of calls as it will.
func (t controlTrials) changes(ctx context.Context) (string, error) {
	const filling, measured = 1100, 100
	tag := func(i int) error {
		origin := &wire.Origin{Id: []byte(rand.Text()[:16]), SignedMs: time.Now().UnixMilli()}
		_, err := t.control.UpdateTable(client.WithOrigin(ctx, origin), &wire.TableUpdate{Name: tableName(t.Tables - 1 - i%t.Tables), SetTags: map[string]string{"owner": rand.Text()}})
		return err
	}
	var tagging errgroup.Group
	tagging.SetLimit(creators)
	for i := range filling {
		tagging.Go(func() error { return tag(i) })
	}
	err := tagging.Wait()
	wait.For(ctx, time.Second)
	t.world.counts.take()
	var took timings
	for i := 0; i < measured && err == nil; i++ {
		began := time.Now()
		err = tag(i)
		took.time(began, err)
	}
	return fmt.Sprintf("each took %.0f ms, and %.1f KB of deposits", quantileMs(took.all, 0.5), float64(t.world.counts.take()["KeepDeposits bytes"])/measured/1000), err
}

// enlarge raises the budget of a table of one partition, and waits until no node has twice its share of a cell's.
func (t controlTrials) enlarge(ctx context.Context) (string, error) {
	const partitions, unitsEach = 160, 125
	table, _ := t.tableOf(0)
	table.Name, table.Tags, table.Billing = "enlarged", nil, &wire.Billing{ReadUnits: 1, WriteUnits: 1}
	table, err := t.control.CreateTable(ctx, table)
	if err != nil {
		return "", err
	}
	began := time.Now()
	_, err = t.control.UpdateTable(ctx, &wire.TableUpdate{Name: table.Name, Billing: &wire.Billing{ReadUnits: partitions * unitsEach, WriteUnits: partitions * unitsEach}})
	for nodes := min(t.Nodes, placement.CellSize); ; wait.For(ctx, 250*time.Millisecond) {
		all, led, held := t.world.crowding(table.Id)
		if spread := all >= partitions && led*nodes <= 2*all && held*nodes <= 2*placement.Replicas*all; spread || err != nil || time.Since(began) > giveUpAfter {
			counts := t.world.counts.take()
			return fmt.Sprintf("after %.1f s, no node leads over %d of its %d partitions, or holds over %d; %d moves, and %d directories of %d KB in all",
				time.Since(began).Seconds(), led, all, held, counts["Move"], counts["SetDirectory"], counts["directories' bytes"]/1000), err
		}
	}
}

// recovery times control's return from a fault.
func (t controlTrials) recovery(ctx context.Context, since time.Time) (string, error) {
	call, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	if _, err := t.control.GetRoutes(call, &wire.TableNames{Names: []string{tableName(t.Tables - 1)}}); err != nil {
		return "", err
	}
	result := fmt.Sprintf("a map after %.1f s", time.Since(since).Seconds())
	settled, err := t.settle(ctx, since)
	return fmt.Sprintf("%s, every leader known after %.1f s", result, settled), err
}

func (t controlTrials) failover(ctx context.Context) (string, error) {
	elected, err := t.elected(ctx)
	if err != nil {
		return "", err
	}
	began := time.Now()
	elected.Kill()
	result, err := t.recovery(ctx, began)
	if err == nil {
		_, err = restart(ctx, elected)
	}
	return result, err
}

func (t controlTrials) outage(ctx context.Context) (string, error) {
	all := t.cluster.Members(cluster.Control)
	cluster.Each(all, (*cluster.Member).Kill)
	wait.For(ctx, outage)
	began := time.Now()
	for _, m := range all {
		if err := m.Start(); err != nil {
			return "", err
		}
	}
	return t.recovery(ctx, began)
}
