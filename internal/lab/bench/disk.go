package bench

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

const (
	storedTables = 4
	storedBudget = 1_000_000 // never the limit
	// The first keys of the first table are kept for the tournament. The large item's key follows all the others.
	storedHotKeys              = 300
	largeItemSize, largeWrites = 390_000, 25
	// overwriteRound is how long one trial overwrites items. There are as many as the amount takes.
	overwriteRound   = 10 * time.Second
	overwriteCallers = 512
)

// storedSizes are those of the items, whose mean is meanStoredSize.
var storedSizes = []int{1000, 1500, 2000, 2500, 3000, 3500, 4000}

const meanStoredSize, replicas = 2500, 3

// Disk is the benchmark of nodes that hold far more than their memory.
type Disk struct {
	Memory     int      `group:"The data" help:"MiB of memory that a node is taken to have. Half is its --cache." default:"512" placeholder:"MIB"`
	Times      float64  `group:"The data" help:"Store so many times that on each node." default:"10"`
	MB         int      `group:"The data" help:"Store so many MB on each node instead." name:"mb" placeholder:"MB"`
	Partitions int      `group:"The data" help:"Partitions of all the tables together." default:"480"`
	Overwrite  float64  `group:"The data" help:"Overwrite so many times the data, and measure the second half of that." default:"1"`
	Rate       float64  `help:"Ordinary requests a second, 70% of them strong reads." default:"2500"`
	Crowd      float64  `help:"Requests a second that a tournament adds, on 300 keys." default:"5000"`
	Parts      []string `help:"What to measure between the load and the last scan: ${enum}. A zone's loss needs six nodes." enum:"overwrite,reads,tournament,large,census,backup,backfill,restore,refill,restart,zone" default:"overwrite,reads,tournament,large,census,backup,refill,restart"`
	Phases     `embed:""`
	Flags      `embed:"" json:"-"`
}

// Run runs the benchmark.
func (b *Disk) Run(ctx context.Context, cli *kong.Context, s Subject) error {
	return run(ctx, cli, s, b)
}

func (b *Disk) check() error {
	return cmp.Or(
		need(b.own() && runtime.GOOS == "linux", "this benchmark needs a cluster of its own, on Linux"),
		need(b.Memory >= 2 && b.MB >= 0 && b.Partitions >= storedTables && min(b.Times, b.Overwrite, b.Rate, b.Crowd) > 0, "sizes and rates must be positive, --memory at least 2 and --partitions at least 4"),
		need(b.keys() > 2*storedHotKeys && b.keys() < load.MaxKey, "the data must come to between 7 MB and 999 GB"),
		need(b.WarmUp >= 0 && b.Calm > 0 && b.Surge > onset, "--calm must be positive, and --surge over 2 s"),
		need(b.Nodes >= leastZoneNodes || !slices.Contains(b.Parts, zonePart), "a zone's loss needs --nodes to be at least 6"),
	)
}

// bytesOnNode is the size of the items that each node holds.
func (b *Disk) bytesOnNode() float64 {
	return cmp.Or(float64(b.MB)*1e6, b.Times*float64(b.Memory<<20))
}

// bytes is the size of all the items, each counted once.
func (b *Disk) bytes() float64 { return b.bytesOnNode() * float64(b.Nodes) / replicas }

// keys is how many each table has.
func (b *Disk) keys() int { return int(b.bytes() / meanStoredSize / storedTables) }

// A diskRun is the benchmark under way. All its trials share its tables, and the first has its facts.
type diskRun struct {
	*Disk
	rig    *rig
	tables []client.Table
	nodes  *diskMeter
	facts  map[string]float64
}

func (b *Disk) play(ctx context.Context, r *rig) error {
	r.flags.NodeFlag = slices.Insert(r.flags.NodeFlag, 0, fmt.Sprint("--cache=", b.Memory/2))
	if slices.Contains(b.Parts, zonePart) {
		r.flags.ControlFlag = slices.Insert(r.flags.ControlFlag, 0, "--grace=24h")
	}
	remove, err := r.lendBackupFolder()
	defer remove()
	if err != nil {
		return err
	}
	if err := r.start(ctx, false); err != nil {
		return err
	}
	d := &diskRun{Disk: b, rig: r, nodes: &diskMeter{members: r.members.Members(cluster.Node)}}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go d.nodes.keepUncached(ctx)

	if err := d.load(ctx); err != nil {
		return err
	}
	for _, part := range []struct {
		name string
		play func(context.Context) error
	}{
		{"overwrite", d.overwrite}, {"reads", d.read}, {"tournament", d.tournament}, {"large", d.large},
		{"census", d.census}, {"backup", d.backup}, {backfillPart, d.backfill}, {restorePart, d.restore},
		{"refill", d.refill}, {"restart", d.restart}, {zonePart, d.zone},
	} {
		if slices.Contains(b.Parts, part.name) {
			if err := part.play(ctx); err != nil {
				return fmt.Errorf("%s: %w", part.name, err)
			}
		}
	}
	return d.scan(ctx)
}

func (d *diskRun) newTrial(name string, duration time.Duration, streams ...load.Stream) *trial {
	const generatorsInTrial = 16
	t := d.rig.newTrial(name, duration)
	t.filled, t.generatorsBefore, t.Plan.Streams = true, uint32(generatorsInTrial*len(d.rig.trials)), streams
	for _, table := range d.tables {
		t.addTable(table)
	}
	return t
}

// everywhere is a stream to all the keys but the tournament's, which has yet to be given its rate.
func (d *diskRun) everywhere(reads float64) load.Stream {
	return load.Stream{Name: ordinary, Tables: storedTables, Keys: sequence(storedHotKeys, d.keys()-storedHotKeys), Sizes: storedSizes, Reads: reads, Boards: d.boards()}
}

func (d *diskRun) load(ctx context.Context) error {
	for i := range storedTables {
		d.tables = append(d.tables, client.Table{
			Name: d.rig.tableName("stored" + strconv.Itoa(i)), ReadBudget: storedBudget, WriteBudget: storedBudget, Partitions: d.Partitions / storedTables, Fixed: true,
		})
	}
	if err := d.rig.createTables(ctx, d.tables); err != nil {
		return err
	}
	t := d.newTrial("load", 0)
	d.facts = t.Facts
	d.rig.progress.say("loading %.0f MB onto each node", d.bytesOnNode()/1e6)
	began, before := time.Now(), d.nodes.use()
	group, filling := errgroup.WithContext(ctx)
	for i := range d.tables {
		group.Go(func() error {
			return d.rig.fill(filling, &t.Plan, load.Stream{Table: i, Keys: sequence(0, d.keys()), Sizes: storedSizes, Boards: d.boards()})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	d.note(loadRate, d.bytes()/1e6/time.Since(began).Seconds())
	d.nodes.settle(ctx)
	d.note(loadWritten, float64(d.nodes.use().Written-before.Written)/(replicas*d.bytes()))
	return ctx.Err()
}

func (d *diskRun) note(name string, value float64) {
	d.facts[name] = value
	d.rig.progress.say("%s=%v", name, report.Number(value))
}

// overwriteOnce returns the size of the items that it wrote.
func (d *diskRun) overwriteOnce(ctx context.Context, length time.Duration) (bytes float64, err error) {
	puts := d.everywhere(0)
	puts.Callers = overwriteCallers
	t := d.newTrial("overwrite", length, puts)
	err = d.rig.play(ctx, t)
	bytes = t.Samples.count(isDone) * meanStoredSize
	return bytes, cmp.Or(err, need(bytes > 0, "no write was served"))
}

func (d *diskRun) overwrite(ctx context.Context) error {
	half := d.Overwrite * d.bytes() / 2
	length := min(overwriteRound, time.Second+time.Duration(half/1e6/d.facts[loadRate]*float64(time.Second)))
	for _, measured := range []bool{false, true} {
		before, bytes, seconds := d.nodes.use(), 0.0, 0.0
		for ; bytes < half; seconds += length.Seconds() {
			more, err := d.overwriteOnce(ctx, length)
			if err != nil {
				return err
			}
			bytes += more
		}
		unsettled := d.nodes.space()
		d.nodes.settle(ctx)
		if measured {
			d.note(spaceUnsettled, unsettled/(replicas*d.bytes()))
			d.note(overwriteRate, bytes/1e6/seconds)
			d.note(bytesWritten, float64(d.nodes.use().Written-before.Written)/(replicas*bytes))
			d.note(spaceUsed, d.nodes.space()/(replicas*d.bytes()))
		}
	}
	return nil
}

// read measures its second trial. The first fills the caches.
func (d *diskRun) read(ctx context.Context) error {
	const misses = "heatsink_node_cache_misses_total"
	gets := d.everywhere(1)
	gets.Callers = 32
	if err := d.rig.play(ctx, d.newTrial("warming", d.Calm, gets)); err != nil {
		return err
	}
	t, before, missed := d.newTrial("reads", d.Calm, gets), d.nodes.use(), d.nodes.sum(ctx, misses)
	err := d.rig.play(ctx, t)
	served := t.Samples.count(isDone)
	d.note(readsForGet, (d.nodes.sum(ctx, misses)-missed)/served)
	d.note(kbForGet, float64(d.nodes.use().Read-before.Read)/1e3/served)
	return err
}

func (d *diskRun) restart(ctx context.Context) error {
	if _, err := d.overwriteOnce(ctx, min(overwriteRound, d.Surge)); err != nil {
		return err
	}
	d.nodes.use() // for its peak of memory
	victim := d.nodes.members[0]
	victim.Kill()
	began := time.Now()
	if err := victim.Start(); err != nil {
		return err
	}
	if err := victim.WaitReady(ctx); err != nil {
		return err
	}
	d.note(restartTime, time.Since(began).Seconds())
	err := d.awaitHealth(ctx)
	d.nodes.settle(ctx)
	return err
}

// scan reads every item, and then holds all that was ever read against all that was written.
func (d *diskRun) scan(ctx context.Context) error {
	t, began := d.newTrial("scan", 0), time.Now()
	for i := range d.tables {
		record, err := load.ScanAll(ctx, d.rig.Target, &t.Plan, &load.Stream{Table: i, Sizes: storedSizes}, d.keys())
		if err != nil {
			return err
		}
		t.Samples, t.Complaints = append(t.Samples, record.Samples...), append(t.Complaints, record.Complaints...)
	}
	d.note(scanRate, d.bytes()/1e6/time.Since(began).Seconds())
	d.nodes.use()
	d.note(peakMemory, float64(d.nodes.peakMemory)/(1<<20))

	var runs [][]load.Sample
	for _, t := range d.rig.trials {
		runs = append(runs, t.Samples)
	}
	load.AuditSeries(runs, func(s *load.Sample, err error) {
		const mostComplaints = 20
		t.Samples = append(t.Samples, load.Sample{Outcome: client.Wrong})
		if len(t.Complaints) < mostComplaints {
			t.Complaints = append(t.Complaints, fmt.Sprintf("%s in %s: %v", load.KeyName(s.Key), t.Plan.Tables[s.Table], err))
		}
	})
	return nil
}
