package bench

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

// The streams of the shared reads' benchmark, besides the ordinary one.
const (
	audience   = "audience"   // reads the watched keys
	commentary = "commentary" // writes them
	beside     = "beside"     // quiet keys in their partition
)

// The targets of shared reads.
const (
	audienceServed   = 99 // percent
	audienceSlowdown = 3  // times the calm p99
	leaderCores      = 1
)

// The facts of a trial: the cores that the busiest node used.
const calmCores, surgeCores = "calm cores", "surge cores"

// besideKeys are so many that none is asked for more than once in a few seconds.
const besideKeys = 400

// The share of the quiet keys' requests that are reads, and their items' size.
const quietReads, quietSize = 0.7, 512

// Shared is the benchmark of shared reads: one key is read far beyond its ceiling, while it is written.
type Shared struct {
	Runs       int     `help:"How many runs, each on a fresh table." default:"3"`
	Budget     int     `group:"The table" help:"Its read units a second." default:"60000"`
	Share      string  `group:"The table" help:"Its tag heatsink:share-reads." enum:"on,off" default:"on"`
	Readers    float64 `group:"The traffic" help:"Reads of the watched keys a second, in the surge." default:"50000"`
	Eventual   bool    `group:"The traffic" help:"They are eventually consistent."`
	Writes     float64 `group:"The traffic" help:"Writes to the watched keys a second, in the surge." default:"100"`
	HotKeys    int     `group:"The traffic" help:"How many keys are watched, all in one partition." default:"1"`
	HotSize    int     `group:"The traffic" help:"Their items' size in bytes." default:"1000"`
	BesideRate float64 `group:"The traffic" help:"Requests a second to other keys of that partition, throughout." default:"100"`
	OtherRate  float64 `group:"The traffic" help:"Requests a second to the whole table, throughout." default:"2000"`

	Phases    `embed:""`
	Ramp      time.Duration `group:"Timing" help:"Time in which the surge reaches its height." default:"2s"`
	Baselines `embed:""`
	Flags     `embed:"" json:"-"`
}

var sharedPresets = presets{
	{"many-routers", "--routers=200 --procs=2 --pin=cluster", "The readers come through 200 routers, so few of them meet at one."},
	{"thrice", "--budget=17000", "The readers want three times the budget."},
	{"ten-keys", "--hot-keys=10", "Ten keys are watched, and start in one partition."},
	{"laptop", "--readers=5000 --budget=6000 --other-rate=500 --nodes=3 --routers=2 --controls=1", "Small enough for a few cores."},
	sdkPreset,
}

// Help lists the presets.
func (*Shared) Help() string { return sharedPresets.help() }

// BeforeResolve applies the presets.
func (*Shared) BeforeResolve(cli *kong.Context) error { return sharedPresets.apply(cli) }

// Run runs the benchmark.
func (b *Shared) Run(ctx context.Context, cli *kong.Context, s Subject) error {
	return run(ctx, cli, s, b)
}

func (b *Shared) check() error {
	return cmp.Or(
		need(min(b.Runs, b.Budget, b.HotKeys) > 0 && min(b.Readers, b.Writes, b.BesideRate, b.OtherRate) > 0, "counts and rates must be positive"),
		need(b.WarmUp >= 0 && b.Calm > 0 && 0 <= b.Ramp && b.Ramp < b.Surge, "--calm must be positive, and --surge longer than --ramp"),
		checkSizes(b.HotSize),
	)
}

func (b *Shared) plateau() window { return window{b.surgeAt() + b.Ramp, b.end()} }

func (b *Shared) play(ctx context.Context, r *rig) error {
	return playAlone(ctx, r, b.interleave("run", b.Runs), func(round round) (*trial, []script, error) {
		t := r.newTrial(round.name, b.end())
		t.Baseline, t.Metered.From = round.baseline, b.plateau().From
		return t, []script{b.meterNodes(r, t)}, b.prepare(ctx, r, t)
	})
}

// playAlone starts a cluster, and prepares each round only once the last one's tables are gone, since each has hundreds of partitions.
func playAlone(ctx context.Context, r *rig, rounds []round, prepare func(round) (*trial, []script, error)) error {
	if err := r.start(ctx, false); err != nil {
		return err
	}
	for _, round := range rounds {
		t, scripts, err := prepare(round)
		if err == nil {
			err = r.play(ctx, t, append(scripts, r.watchMaps(t))...)
		}
		if err == nil && t.audit != nil {
			err = t.audit()
		}
		if err == nil {
			err = r.deleteTables(ctx, t.Tables)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// amongQuietKeys creates the trial's table, and returns so many keys of one partition. It adds a stream for other keys there, and one for the whole table.
func amongQuietKeys(ctx context.Context, r *rig, t *trial, n int, besideRate, otherRate float64) ([]uint32, error) {
	if err := r.createTables(ctx, t.Tables); err != nil {
		return nil, err
	}
	if err := r.noteMap(ctx, t, func() time.Duration { return 0 }); err != nil {
		return nil, err
	}
	finder, heated := keyFinder{rig: r, trial: t, next: budgetPlayers}, shuffled(t)[0]
	keys, err := finder.find(ctx, n+besideKeys, func(_, partition int) bool { return partition == heated })
	if err != nil {
		return nil, err
	}
	t.addStream(load.Stream{Name: ordinary, Protected: true, Players: budgetPlayers, Sizes: []int{quietSize}, Reads: quietReads, Rate: load.Level(otherRate)})
	t.addStream(load.Stream{Name: beside, Protected: true, Keys: keys[n:], Sizes: []int{quietSize}, Reads: quietReads, Rate: load.Level(besideRate)})
	return keys[:n], nil
}

func (b *Shared) prepare(ctx context.Context, r *rig, t *trial) error {
	written := b.Writes*float64(load.Write.Units(b.HotSize)) + (1-quietReads)*(b.BesideRate+b.OtherRate)
	t.addTable(client.Table{Name: r.tableName("shared"), ReadBudget: b.Budget, WriteBudget: int(2 * written), ShareReads: b.Share == "on"})
	watched, err := amongQuietKeys(ctx, r, t, b.HotKeys, b.BesideRate, b.OtherRate)
	if err != nil {
		return err
	}
	surge := func(rate float64) load.Ramp {
		if t.Baseline {
			return nil
		}
		return load.Ramp{{At: b.surgeAt()}, {At: b.plateau().From, Rate: rate}}
	}
	sizes, strong := []int{b.HotSize}, 1.0
	if b.Eventual {
		strong = 0
	}
	t.addStream(load.Stream{Name: commentary, Keys: watched, Sizes: sizes, Rate: surge(b.Writes)})
	t.addStream(load.Stream{Name: audience, Keys: watched, Sizes: sizes, Reads: strong, Rest: load.EventualRead, Rate: surge(b.Readers)})
	return nil
}

// meterNodes notes the cores of the busiest node, in the calm and at the surge's height. In the surge that is the watched key's leader.
func (b *Shared) meterNodes(r *rig, t *trial) script {
	nodes := map[int]string{}
	for _, p := range r.Processes {
		if p.Role == cluster.Node {
			nodes[p.Pid] = p.Address
		}
	}
	return func(ctx context.Context, clock clock) error {
		busiest := func(w window) (cores float64) {
			clock.waitUntil(ctx, w.From)
			w.From = clock.now()
			meter := startMeter(nodes)
			clock.waitUntil(ctx, w.To)
			used := meter()
			for _, address := range nodes {
				cores = max(cores, used[address].CPU.Seconds()/(clock.now()-w.From).Seconds())
			}
			return cores
		}
		if len(nodes) > 0 {
			t.Facts[calmCores] = busiest(b.calm())
			t.Facts[surgeCores] = busiest(b.plateau())
		}
		return nil
	}
}

func (b *Shared) judge(r *report.Report, trials []*trial) {
	r.Describe("A table of %v partitions with a read budget of %v, sharing %v, takes %v requests a second, and one partition of it %v more.",
		len(trials[0].Maps[0].Partitions), b.Budget, b.Share, b.OtherRate, b.BesideRate)
	r.Describe("After %v of calm, %v key(s) there of %v bytes are read %v times a second and written %v times, for %v.",
		b.Calm, b.HotKeys, b.HotSize, b.Readers, b.Writes, b.Surge)
	b.judgeAudience(r, trials)
	judgeQuietKeys(r, trials, &b.Phases, slowdownLimit)
	checkBudget(r, trials)
	for _, t := range trials {
		r.Sections = append(r.Sections, b.timeline(t))
	}
}

func percentServed(ss samples) float64 { return 100 * ss.count(isDone) / float64(len(ss)) }

func (b *Shared) judgeAudience(r *report.Report, trials []*trial) {
	runs := withSurge(trials)
	r.Table("Each run (rates are a second, and of the surge's height)",
		"served", "% of asked", "p50 ms", "p99 ms", "% of writes", "their p99 ms", "busiest node's cores: calm", "surge", "routers' cores", "partitions", "lag p99 ms")
	rate := func(t *trial) float64 {
		return t.of(audience).answeredIn(b.plateau()).count(isDone) / b.plateau().seconds()
	}
	for _, t := range runs {
		reads, writes := t.of(audience), t.of(commentary)
		r.Row(t.Name, math.Round(rate(t)), percentServed(reads), median(reads), reads.p99(), percentServed(writes), writes.p99(), t.Facts[calmCores], t.Facts[surgeCores],
			t.cores(string(cluster.Router)), report.Sprintf("%v→%v", len(t.Maps[0].Partitions), len(t.Maps[len(t.Maps)-1].Partitions)), reads.lag(0.99))
	}
	least := func(stream string) float64 {
		return spreadOf(runs, func(t *trial) float64 { return percentServed(t.of(stream)) }).least()
	}
	served, causes := least(audience), pooled(runs, func(t *trial) samples { return t.of(audience) }).causes()
	if room := (float64(b.Budget) - trials[0].of(ordinary, beside).where(isRead).sum(asked)/b.end().Seconds()) / float64(load.Read.Units(b.HotSize)); room < b.Readers {
		served = 100 * spreadOf(runs, rate).least() / room
		r.Headline("served", r.Check(served >= roomTarget, "Readers get 95% of what others leave of the budget", "%v%%", served), "%v", served)
	} else {
		r.Headline("served", r.Check(served >= audienceServed, "99% of the readers are served", "%v%% in the worst run%v", served, causes), "%v", served)
	}
	r.Check(least(commentary) >= audienceServed, "99% of the writes to the watched keys are served", "%v%% in the worst run", least(commentary))

	// The watched keys have no calm of their own, so they are set against the other keys' strong reads.
	slowdown := compare("the watched keys' reads", trials, func(t *trial) (samples, window, window) {
		calm := t.of(ordinary, beside).where(isRead)
		if !t.Baseline {
			calm = pool(calm.during(b.calm()), t.of(audience))
		}
		return calm, b.calm(), b.surge()
	})
	slowdown.checkSlowdown(r, audienceSlowdown)
	slowdown.whole.headlineInterval(r, "readers", audienceSlowdown)

	cores := spreadOf(runs, func(t *trial) float64 { return t.Facts[surgeCores] }).most()
	if extra := spreadOf(runs, func(t *trial) float64 { return t.Facts[surgeCores] - t.Facts[calmCores] }).most(); cores > 0 {
		r.Headline("leader", r.Check(extra < leaderCores, "Their leader uses under one core for them", "%v more than in the calm, and %v in all", extra, cores), "%v", extra)
	}
	added := spreadOf(runs, func(t *trial) float64 {
		return float64(len(t.Maps[len(t.Maps)-1].Partitions) - len(t.Maps[0].Partitions))
	}).most()
	r.Figure("served_pct", served)
	r.Figure("writes_served_pct", least(commentary))
	r.Figure("calm_p99_ms", slowdown.calm.p99())
	r.Figure("readers_p99_ms", slowdown.disturbed.p99())
	r.Figure("readers_ratio", slowdown.whole.ratio)
	r.Figure("leader_cores", cores)
	r.Figure("partitions_added", added)
}

func judgeQuietKeys(r *report.Report, trials []*trial, b *Phases, limit float64) {
	group := func(whose, stream string) (reads, writes, both comparison) {
		return compareKinds(whose, func(name string, pick func(samples) samples) comparison {
			return compare(name, trials, func(t *trial) (samples, window, window) { return pick(t.of(stream)), b.calm(), b.surge() })
		})
	}
	reads, writes, both := group("bystanders'", beside)
	otherReads, otherWrites, others := group("other partitions'", ordinary)
	comparisonTable(r, "Keys that aren't watched", "calm", "surge", both, reads, writes, otherReads, otherWrites)
	stageTable(r, "calm", "surge", reads, otherReads)
	refused := checkServed(r, "No bystander, and no other key, is refused", pool(both.measured(), others.measured()))
	both.checkSlowdown(r, limit)
	r.Headline("refused", report.MetIf(refused == 0), "%v", refused)
	both.whole.headlineInterval(r, "ratio", limit)
	r.Figure("bystanders_refused", refused)
	r.Figure("others_ratio", others.whole.ratio)
	both.figures(r)
}

func (b *Shared) timeline(t *trial) report.Section {
	p, reads, writes := plotter{t, 1}, t.of(audience), t.of(commentary)
	return report.Section{Title: "Second by second: " + t.Name, Marks: b.marks(), Charts: []report.Chart{
		chart("The watched keys' reads, a second", p.served("served", reads, one), p.rate("refused", reads, isRefused)),
		chart("Their writes, a second", p.served("served", writes, one), p.rate("refused", writes, isRefused)),
		chart("Reads' p99, ms", p.line("watched", reads, samples.p99), p.line("bystanders", t.of(beside).where(isRead), samples.p99), p.line("others", t.of(ordinary).where(isRead), samples.p99)),
		chart("The generators' own lag, p99, ms", p.line("readers'", reads, lagP99)),
	}}
}
