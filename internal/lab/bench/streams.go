package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/process"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

// The parts of the benchmark of streams. A trial's name begins with its part.
const lagPart, shardPart, consumersPart = "lag", "shard", "consumers"

// Its targets, besides a tournament's.
const readableMs, shardRecords = 100, 20_000

// Streams is the benchmark of DynamoDB Streams.
type Streams struct {
	Parts     []string `help:"What to measure: see the presets of these names." enum:"lag,shard,consumers" default:"lag,shard,consumers"`
	Runs      int      `help:"How many runs of each part, each on a fresh table." default:"3"`
	Shards    int      `group:"The stream" help:"Shards of the tournament's stream (default: as the budget calls for). The other parts have one." placeholder:"N"`
	Consumers int      `group:"The stream" help:"Greedy consumers in a tournament. Every second one starts over whenever it has caught up." default:"5"`
	Rate      float64  `group:"The stream" help:"Writes a second while lag is measured, besides the probes' 100." default:"400"`
	Records   int      `group:"The stream" help:"Records in the backlog of one shard." default:"200000"`

	Opening `embed:""`
	Flags   `embed:"" json:"-"`
}

var streamsPresets = presets{
	{lagPart, "--parts=lag", "How soon a record can be read, in a shard of many partitions of which most are idle at any moment."},
	{"busy", "--parts=lag --rate=20000 --item-sizes=500 --ceiling=10000", "The same, while that one shard takes 20,000 writes a second."},
	{shardPart, "--parts=shard", "How fast one consumer reads such a shard's backlog."},
	{consumersPart, "--parts=consumers", "Tournaments without a stream, in turn with others that have one, greedy consumers and a stalled one."},
	{"quick", "--warm-up=2s --calm=5s --surge=10s", "The same loads in 17 seconds."},
	{"laptop", "--budget=2000 --steady=2 --quiet-rate=200 --records=20000 --nodes=3 --routers=1 --controls=1", "Small enough for a few cores."},
}

// Help lists the presets.
func (*Streams) Help() string { return streamsPresets.help() }

// BeforeResolve applies the presets.
func (*Streams) BeforeResolve(cli *kong.Context) error { return streamsPresets.apply(cli) }

// Run runs the benchmark.
func (b *Streams) Run(ctx context.Context, cli *kong.Context, s Subject) error {
	return run(ctx, cli, s, b)
}

func (b *Streams) check() error {
	return cmp.Or(
		need(min(b.Runs, b.Records, len(b.Parts)) > 0 && b.Rate > 0 && min(b.Shards, b.Consumers) >= 0 && b.Records < load.MaxKey, "--runs, --rate and --records must be positive, and no count negative"),
		need(b.Machines == 1, "this benchmark's load comes from one machine"), b.checkShape(),
	)
}

func (b *Streams) play(ctx context.Context, r *rig) error {
	if err := r.start(ctx, false); err != nil {
		return err
	}
	// The consumers run in this process, and must take no core from the store or from those whom they might slow.
	defer process.PinSelf(process.CPUs())
	if err := process.PinSelf(r.cpus.others); err != nil {
		return err
	}
	c := client.New(r.Target.Endpoints, r.Target.AccessKey, r.Target.SecretKey)
	defer c.Close()
	for _, part := range b.Parts {
		play := map[string]func(context.Context, *rig, *client.Client, string) error{lagPart: b.playLag, shardPart: b.playShard, consumersPart: b.playConsumers}[part]
		for run := 1; run <= b.Runs; run++ {
			if err := play(ctx, r, c, fmt.Sprint(part, " ", run)); err != nil {
				return fmt.Errorf("%s %d: %w", part, run, err)
			}
		}
	}
	return nil
}

// oneShard gives a trial a table with so many partitions as the budget calls for, and a stream of one shard.
func (b *Streams) oneShard(ctx context.Context, r *rig, t *trial, budget int) error {
	t.addTable(client.Table{Name: r.tableName("streamed"), ReadBudget: 1, WriteBudget: budget, Stream: true, StreamShards: 1})
	return cmp.Or(r.createTables(ctx, t.Tables), r.noteMap(ctx, t, func() time.Duration { return 0 }))
}

func (b *Streams) playLag(ctx context.Context, r *rig, c *client.Client, name string) error {
	budget := 1000 + int(1.5*b.Rate*unitsOf(0, b.ItemSizes...).total())
	t := r.newTrial(name, b.surgeAt())
	t.addStream(load.Stream{Name: ordinary, Protected: true, Players: b.Players, Sizes: b.ItemSizes, Rate: load.Level(b.Rate)})
	if err := b.oneShard(ctx, r, t, budget); err != nil {
		return err
	}
	return cmp.Or(r.play(ctx, t, streamProbe{c, t}.measureLag(b.WarmUp, 10*time.Millisecond)), r.deleteTables(ctx, t.Tables))
}

func (b *Streams) playShard(ctx context.Context, r *rig, c *client.Client, name string) error {
	const itemSize = 1000
	t := r.newTrial(name, 0)
	if err := b.oneShard(ctx, r, t, min(b.Records, archivedBudget)); err != nil {
		return err
	}
	if err := r.fill(ctx, &t.Plan, load.Stream{Keys: sequence(0, b.Records), Sizes: []int{itemSize}}); err != nil {
		return err
	}
	return cmp.Or(streamProbe{c, t}.readBacklog(ctx, b.Records), r.deleteTables(ctx, t.Tables))
}

// playConsumers plays two openings. The first, whose table has no stream, is the baseline of the second.
func (b *Streams) playConsumers(ctx context.Context, r *rig, c *client.Client, name string) error {
	for _, streamed := range []bool{false, true} {
		opening := b.Opening
		opening.streamed, opening.streamShards = streamed, b.Shards
		t, err := opening.prepare(ctx, r, map[bool]string{false: name + ", without", true: name + ", with"}[streamed])
		if err == nil {
			err = cmp.Or(opening.plan(ctx, r, t, shuffled(t)), r.fillTrials(ctx, t))
		}
		if err != nil {
			return err
		}
		if streamed {
			err = streamProbe{c, t}.beside(ctx, b.Consumers, func() error { return opening.play(ctx, r, t) })
		} else {
			err = opening.play(ctx, r, t)
		}
		if err := cmp.Or(err, r.deleteTables(ctx, t.Tables)); err != nil {
			return err
		}
	}
	return nil
}

func (b *Streams) judge(r *report.Report, all []*trial) {
	for _, part := range b.Parts {
		trials := slices.DeleteFunc(slices.Clone(all), func(t *trial) bool { return !strings.HasPrefix(t.Name, part) })
		fact := func(name string) spread { return spreadOf(trials, func(t *trial) float64 { return t.Facts[name] }) }
		partitions := len(trials[0].Maps[0].Partitions)
		switch part {
		case lagPart:
			r.Describe("Lag is from a write's answer to that of the GetRecords that has it, for a consumer that never pauses. One shard of %v partitions takes %v writes a second.", partitions, b.Rate)
			checkServed(r, "All those writes are served", pooled(trials, func(t *trial) samples { return t.Samples }))
			r.Check(fact(lagP99Fact).most() <= readableMs, "A record can be read within 100 ms at p99", "%v ms, with %v at the median and %v at most", fact(lagP99Fact), fact(lagP50Fact), fact(lagMostFact))
			r.Figure("readable_p99_ms", fact(lagP99Fact).most())
		case shardPart:
			r.Describe("The backlog is %v new items of 1,000 bytes, in one shard of %v partitions. One consumer reads and decodes it, a page at a time.", b.Records, partitions)
			r.Check(fact(recordsFact).least() >= shardRecords, "One shard serves 20,000 records a second", "%v", fact(recordsFact))
			r.Figure("shard_records_per_s", fact(recordsFact).least())
		case consumersPart:
			b.judgeConsumers(r, trials)
		}
	}
}

func (b *Streams) judgeConsumers(r *report.Report, trials []*trial) {
	b.describe(r, trials[:len(trials)/2])
	r.Table("Each opening (rates are a second)", "shards", "polls", "records", "refused polls", "routers' cores", "nodes' cores")
	for _, t := range trials {
		r.Row(t.Name, t.Facts[shardsFact], t.Facts[pollsFact], t.Facts[recordsFact], t.Facts[limitedFact], t.cores("router"), t.cores("node"))
	}
	b.judgePairs(r, trials, "", "a stream")
}

// judgePairs takes trials without and with a feature, in turn. It compares the same stretch of each, as if the second had followed the first in one run.
func (o *Opening) judgePairs(r *report.Report, trials []*trial, figures, feature string) {
	var pairs []*outcome
	for two := range slices.Chunk(trials, 2) {
		without, with := o.sort(two[0]), o.sort(two[1])
		pairs = append(pairs, &outcome{trial: with.trial, bystanders: pool(without.bystanders, with.bystanders.later(o.end())), quiet: pool(without.quiet, with.quiet.later(o.end()))})
	}
	var compared []comparison
	for _, phase := range []struct {
		name string
		window
	}{{"calm", o.calm()}, {"surge", o.surge()}} {
		group := func(whose string, of func(*outcome) samples) (reads, writes, both comparison) {
			return compareKinds(whose+" "+phase.name, func(name string, pick func(samples) samples) comparison {
				return compare(name, pairs, func(pair *outcome) (samples, window, window) {
					return pick(of(pair)), phase.window, window{phase.From + o.end(), phase.To + o.end()}
				})
			})
		}
		reads, writes, both := group("bystanders'", func(o *outcome) samples { return o.bystanders })
		quietReads, quietWrites, _ := group("the quiet table's", func(o *outcome) samples { return o.quiet })
		compared = append(compared, reads, writes, quietReads, quietWrites)
		r.Figure(figures+phase.name+"_refused", checkServed(r, "No bystander is refused in the "+phase.name, both.disturbed))
		r.Judge(both.whole.atMost(slowdownLimit), "Their p99 in the "+phase.name+" is at most 1.1 times that without "+feature, "%v", both.whole)
		r.Figure(figures+phase.name+"_ratio", both.whole.ratio)
	}
	comparisonTable(r, "Keys that aren't hot", "without", "with", compared...)
	stageTable(r, "without", "with", compared[4:6]...)
}

// later returns the samples as if their run had begun so much later.
func (ss samples) later(by time.Duration) samples {
	ss = slices.Clone(ss)
	for i := range ss {
		ss[i].Due, ss[i].Sent, ss[i].Done = ss[i].Due+by, ss[i].Sent+by, ss[i].Done+by
	}
	return ss
}
