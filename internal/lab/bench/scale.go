package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
	"heatsink/internal/sys/wait"
)

// The targets at scale.
const (
	creationTarget = 500 // tables a second
	replicaLimit   = 20  // KiB of memory for an idle replica
	idleLimit      = 5   // percent of a core, for an idle node
	controlLimit   = 1   // cores
	restartLimit   = 10  // seconds until a restarted node is ready
)

// The facts that are measured with no traffic, and kept with the trial in which all the tables are idle.
const (
	creationRate  = "tables_per_s"
	replicaMemory = "replica_kib"
	nodeRestart   = "node_restart_s"
)

const (
	background = "background" // the stream over the many tables
	// An upset comes upsetAt into a trial of stageLength.
	upsetAt, stageLength = 6 * time.Second, 18 * time.Second
	// widePartitions are those of the table with one key in use.
	widePartitions = 3000
	// backgroundLoad is the most of its budget that one of the many tables uses, and backgroundBudget the least that it has.
	backgroundLoad, backgroundBudget = 0.5, 50
)

// Scale is the benchmark of a cluster in production's shape: many tables, mostly idle, on many processes.
type Scale struct {
	Openings   int `help:"How many tournament openings to run among the tables." default:"3"`
	ManyTables `embed:""`
	Idle       time.Duration `group:"The many tables" help:"Time to settle, and then as long to measure, with no traffic." default:"10s"`
	Lose       int           `group:"The many tables" help:"In the end, kill so many nodes of one zone at once." default:"2"`
	Flood      float64       `group:"The many tables" help:"Last of all, overload the machine with so many requests a second for 18 s, and see it recover."`
	Opening    `embed:""`
	Flags      `embed:"" json:"-"`
}

var scalePresets = presets{
	{"production", "--tables=30000 --total-partitions=100000 --nodes=600 --routers=200 --lose=30 --procs=1 --node-flag=--cache=16 --rate=3000 --budget=2500 --quiet-rate=200", "The full shape. It takes tens of gigabytes."},
	{"dense", "--tables=3000 --total-partitions=10000 --nodes=3 --routers=2 --lose=1", "10,000 replicas on each node."},
}

// Help lists the presets.
func (*Scale) Help() string { return scalePresets.help() }

// BeforeResolve applies the presets.
func (*Scale) BeforeResolve(cli *kong.Context) error { return scalePresets.apply(cli) }

// Run runs the benchmark.
func (b *Scale) Run(ctx context.Context, cli *kong.Context, s Subject) error {
	return run(ctx, cli, s, b)
}

func (b *Scale) check() error {
	return cmp.Or(
		need(b.own(), "this benchmark needs a cluster of its own"),
		need(b.Openings > 0 && b.Idle > 0, "--openings and --idle must be positive"),
		b.checkTables(),
		need(0 <= b.Lose && b.Lose <= b.Nodes/3, "--lose can be at most one zone's nodes, a third of them"),
		b.checkShape(),
	)
}

// The trials come in this order: the calm stages, the openings, the upsets.
const (
	fewIdle = iota
	allIdle
	cooledKey
	coldRouters
	warmRouters
	calmStages

	upsetStages = 4 // at most
)

func (b *Scale) play(ctx context.Context, r *rig) error {
	if err := r.start(ctx, false); err != nil {
		return err
	}
	if r.members == nil {
		return fmt.Errorf("%s has no nodes and routers to scale", r.Description)
	}
	tables := b.manyTables(func(rank int) string { return r.tableName(strconv.Itoa(rank)) }, unitsOf(b.Reads, b.ItemSizes...), r.Ceiling)
	players := min(b.Players, uint32(load.MaxKey/(calmStages+b.Openings+upsetStages)))
	addBackground := func(t *trial) {
		b.addBackground(t, tables, &b.Opening, players*uint32(len(r.trials)-1), players, load.Level(b.Rate))
	}
	if err := b.measureIdle(ctx, r, tables); err != nil {
		return err
	}
	if err := b.measureCooledKey(ctx, r); err != nil {
		return err
	}
	for _, name := range []string{"traffic begins", "traffic goes on"} {
		if err := r.stage(ctx, name, addBackground, nil); err != nil {
			return err
		}
	}
	if err := b.hold(ctx, r, Baselines{}.interleave("opening", b.Openings), func(t *trial) []script { addBackground(t); return nil }); err != nil {
		return err
	}
	if err := b.upset(ctx, r, addBackground); err != nil || b.Flood == 0 {
		return err
	}
	return b.flood(ctx, r, addBackground)
}

// flood offers more than the machine can serve, and then the usual rate again. Every
// table gets an equal part, so that no budget spares the cluster any of the work.
func (b *Scale) flood(ctx context.Context, r *rig, addBackground func(*trial)) error {
	t := r.newTrial("a flood ends", 2*stageLength)
	addBackground(t)
	s := t.stream(background)
	s.Skew, s.Rate = 0, load.Ramp{{At: 0, Rate: b.Flood}, {At: stageLength, Rate: b.Flood}, {At: stageLength, Rate: b.Rate}}
	t.FaultAt = stageLength
	return r.playCounted(ctx, t)
}

// measureIdle creates a tenth of the tables and then the rest, measures what they cost with no traffic, and restarts a node.
func (b *Scale) measureIdle(ctx context.Context, r *rig, tables []client.Table) error {
	const node = string(cluster.Node)
	empty := startMeter(r.roles())()
	var creating time.Duration
	var t *trial
	for _, part := range [][2]int{{0, len(tables) / 10}, {len(tables) / 10, len(tables)}} {
		began := time.Now()
		if err := r.createTables(ctx, tables[part[0]:part[1]]); err != nil {
			return err
		}
		creating += time.Since(began)
		r.progress.say("created %d tables in %.1f s; leaving them idle", part[1], creating.Seconds())
		t = r.newTrial(report.Sprintf("%v idle tables", part[1]), b.Idle)
		r.rest(ctx, t)
	}
	replicas := 3 * spreadOf(tables, func(t client.Table) float64 { return float64(t.Partitions) }).sum()
	t.Facts[creationRate] = float64(len(tables)) / creating.Seconds()
	t.Facts[replicaMemory] = float64(t.Used[node].Memory-empty[node].Memory) / replicas / 1024

	began := time.Now()
	err := r.restart(ctx, r.members.Members(cluster.Node)[:1])
	t.Facts[nodeRestart] = time.Since(began).Seconds()
	return err
}

// rest is a trial with no traffic: it lets the cluster settle for its duration, and measures for as long again.
func (r *rig) rest(ctx context.Context, t *trial) {
	wait.For(ctx, t.Plan.Duration)
	census := r.startCensus(ctx)
	meter := startMeter(r.roles())
	wait.For(ctx, t.Plan.Duration)
	t.Metered, t.Used = t.whole(), meter()
	t.Chores = census()
}

// measureCooledKey writes one key, once a second, in a table whose every partition has less than that to itself.
func (b *Scale) measureCooledKey(ctx context.Context, r *rig) error {
	wide := []client.Table{{Name: r.tableName("wide"), ReadBudget: backgroundBudget, WriteBudget: backgroundBudget, Partitions: min(widePartitions, b.TotalPartitions)}}
	if err := r.createTables(ctx, wide); err != nil {
		return err
	}
	wait.For(ctx, upsetAt) // its partitions' first reports are not the key's doing
	err := r.stage(ctx, report.Sprintf("one key among %v partitions", wide[0].Partitions), func(t *trial) {
		t.addStream(load.Stream{Name: steady, Table: t.addTable(wide[0]), Keys: []uint32{0}, Sizes: []int{steadySize}, Rate: load.Level(1)})
	}, nil)
	return cmp.Or(err, r.deleteTables(ctx, wide))
}

// stage runs a trial whose chores are counted. An upset, if there is one, comes part of the way through.
func (r *rig) stage(ctx context.Context, name string, add func(*trial), upset func() error) error {
	t := r.newTrial(name, stageLength)
	add(t)
	var scripts []script
	if upset != nil {
		t.Metered.From, t.FaultAt = upsetAt, upsetAt
		scripts = append(scripts, func(ctx context.Context, clock clock) error {
			if !clock.waitUntil(ctx, upsetAt) {
				return nil
			}
			return upset()
		})
	}
	return r.playCounted(ctx, t, scripts...)
}

func (r *rig) playCounted(ctx context.Context, t *trial, scripts ...script) error {
	census := r.startCensus(ctx)
	err := r.play(ctx, t, scripts...)
	t.Chores = census()
	return err
}

// restart crashes the members all at once, and waits until they are ready again.
func (r *rig) restart(ctx context.Context, members []*cluster.Member) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	var err error
	cluster.Each(members, (*cluster.Member).Kill)
	for _, m := range members {
		err = errors.Join(err, m.Start())
	}
	for _, m := range members {
		err = cmp.Or(err, m.WaitReady(ctx))
	}
	r.Processes = r.members.Manifest().Processes
	return err
}

// upset runs a trial in which every router restarts, and then one in which nodes are lost.
func (b *Scale) upset(ctx context.Context, r *rig, addBackground func(*trial)) error {
	err := r.stage(ctx, "every router restarts", addBackground, func() error { return r.restart(ctx, r.members.Members(cluster.Router)) })
	if err != nil || b.Lose == 0 {
		return err
	}
	nodes := r.members.Members(cluster.Node)
	zone := nodes[0].Zone
	nodes = slices.DeleteFunc(nodes, func(m *cluster.Member) bool { return m.Zone != zone })
	err = r.stage(ctx, fmt.Sprintf("%d nodes are lost", b.Lose), addBackground, func() error {
		cluster.Each(nodes[:b.Lose], (*cluster.Member).Kill)
		return nil
	})
	if err != nil {
		return err
	}
	// By now control's grace is running out.
	return r.stage(ctx, "their replicas are rebuilt", addBackground, func() error { return nil })
}

func (b *Scale) judge(r *report.Report, trials []*trial) {
	stages, openings, upsets := trials[:calmStages], trials[calmStages:][:b.Openings], trials[calmStages+b.Openings:]
	r.Describe("%v tables with at least %v partitions take %v requests a second throughout, with a skew of %v. Among them:", b.Tables, b.TotalPartitions, b.Rate, b.TableSkew)
	b.judgeOpenings(r, openings)

	many := compare("the many tables", openings, func(t *trial) (samples, window, window) { return t.of(background), b.calm(), b.surge() })
	comparisonTable(r, "The many tables during the openings", "calm", "surge", many)
	r.Figure("background_refused", checkServed(r, "None of the many tables is refused", many.measured()))

	facts := stages[allIdle].Facts
	idle := 100 * stages[allIdle].cores(string(cluster.Node)) / float64(b.Nodes)
	busiest := spreadOf(trials, controlCores).most()
	r.Check(facts[creationRate] >= creationTarget, "500 tables are created a second", "%v", facts[creationRate])
	r.Check(facts[replicaMemory] <= replicaLimit, "An idle replica takes at most 20 KiB", "%v KiB of resident memory", facts[replicaMemory])
	r.Check(idle <= idleLimit, "An idle node uses under 5% of a core", "%v%% with %v replicas", idle, 3*b.TotalPartitions/b.Nodes)
	r.Check(facts[nodeRestart] <= restartLimit, "A node is ready within 10 s of a restart", "%v s", facts[nodeRestart])
	r.Check(busiest <= controlLimit, "Control uses under one core", "%v when idle, and %v in the busiest run", controlCores(stages[allIdle]), busiest)
	for _, fact := range []string{creationRate, replicaMemory, nodeRestart} {
		r.Figure(fact, facts[fact])
	}
	r.Figure("idle_node_pct", idle)
	r.Figure("control_cores", busiest)
	if b.Flood > 0 {
		flood := upsets[len(upsets)-1]
		height := window{upsetAt, stageLength}
		r.Figure("flood_served_per_s", flood.Samples.answeredIn(height).count(isDone)/height.seconds())
		r.Figure("flood_p50_ms", flood.Samples.during(height).latency(0.5))
	}
	choreTables(r, slices.Concat(stages, upsets))
	judgeUpsets(r, slices.Concat(stages[coldRouters:], upsets))
}

func controlCores(t *trial) float64 { return t.cores(string(cluster.Control)) }

func choreTables(r *report.Report, trials []*trial) {
	var headings []string
	for _, c := range chores {
		headings = append(headings, c.heading)
	}
	r.Table("Chores in the whole cluster, a second (the last two are counts)", headings...)
	for _, t := range trials {
		cells := []any{t.Name}
		for _, heading := range headings {
			cells = append(cells, t.Chores[heading])
		}
		r.Row(cells...)
	}
	r.Table("What they cost", "cores: nodes", "routers", "control", "GB resident: nodes", "routers", "control")
	for _, t := range trials {
		cores, memory := []any{t.Name}, []any{}
		for _, role := range []cluster.Role{cluster.Node, cluster.Router, cluster.Control} {
			cores, memory = append(cores, t.cores(string(role))), append(memory, float64(t.Used[string(role)].Memory)/1e9)
		}
		r.Row(append(cores, memory...)...)
	}
}

func judgeUpsets(r *report.Report, upsets []*trial) {
	r.Table("The many tables' traffic", "refused", "the last of them, s after", "longest wait, ms", "p99 ms: first 4 s", "last 4 s")
	for _, t := range upsets {
		after := t.Samples.during(window{t.FaultAt, t.Plan.Duration})
		refused, last := after.where(isRefused), math.NaN()
		if len(refused) > 0 {
			last = (refused[len(refused)-1].Due - t.FaultAt).Seconds()
			r.Warn("Not served when %v%v.", t.Name, after.causes())
		}
		p99Until := func(end time.Duration) float64 { return t.Samples.during(window{end - 4*time.Second, end}).p99() }
		r.Row(t.Name, len(refused), last, after.longestWait(), p99Until(4*time.Second), p99Until(t.Plan.Duration))
		marks := []report.Mark{{Second: t.FaultAt.Seconds(), Label: t.Name}}
		r.Sections = append(r.Sections, report.Section{Title: "Second by second: " + t.Name, Marks: marks, Charts: trafficCharts(t)})
	}
}
