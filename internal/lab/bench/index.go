package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

// The parts of the benchmark of global indexes. A trial's name begins with its part.
const calmPart, leaderboardPart, floodPart, backfillPart = "calm", "leaderboard", "flood", "backfill"

// Its streams, besides the ordinary one.
const (
	unindexed = "unindexed" // writes to a table with no index
	scores    = "scores"    // all feed one index key
)

// Its targets.
const (
	calmLagMs, leaderboardLagMs                      = 50, 1000
	indexedSlowdown, floodSlowdown, backfillSlowdown = 1.1, 1.2, 2
	// heapGrowthMB is from the first half of a backfill to the second. Keeping a million items would add four times that, at least.
	// A ratio would say nothing, since most of a node's heap is ballast.
	heapGrowthMB = 15
)

const (
	// Ordinary writes are spread over so many index keys. The leaderboard is the one after those.
	ordinaryBoards  = 5000
	indexedItemSize = 100
	// A table is filled, and its index backfilled, within this budget.
	backfillBudget = 30_000
)

var byScore = client.Index{Name: "by-score", PartitionKey: "board", SortKey: "score"}

// Index is the benchmark of global secondary indexes.
type Index struct {
	Parts     []string `help:"What to measure: see the presets of these names." enum:"calm,leaderboard,flood,backfill" default:"calm,leaderboard,flood,backfill"`
	Runs      int      `help:"How many runs of each part, each on a fresh table." default:"3"`
	Rate      float64  `group:"The traffic" help:"Ordinary requests a second, spread over many index keys." default:"2000"`
	Players   int      `group:"The traffic" help:"Items that those go to, and as many more that are on the leaderboard." default:"20000"`
	ScoreRate float64  `group:"The traffic" help:"Updates a second under the leaderboard's one index key. A flood has ten times as many." default:"2500"`
	Items     int      `group:"The traffic" help:"Items to backfill." default:"1000000"`

	Phases `embed:""`
	Flags  `embed:"" json:"-"`
}

var indexPresets = presets{
	{calmPart, "--parts=calm", "How far an index is behind ordinary writes, and what it adds to their latency."},
	{leaderboardPart, "--parts=leaderboard", "One index key takes five times the ceiling in score updates."},
	{floodPart, "--parts=flood", "It is offered ten times that, beside the writers of other index keys."},
	{backfillPart, "--parts=backfill --runs=1", "An index is added to a large table that is in use."},
	{"laptop", "--rate=500 --players=5000 --items=50000 --nodes=3 --routers=1 --controls=1", "Small enough for a few cores."},
}

// Help lists the presets.
func (*Index) Help() string { return indexPresets.help() }

// BeforeResolve applies the presets.
func (*Index) BeforeResolve(cli *kong.Context) error { return indexPresets.apply(cli) }

// Run runs the benchmark.
func (b *Index) Run(ctx context.Context, cli *kong.Context, s Subject) error {
	return run(ctx, cli, s, b)
}

func (b *Index) check() error {
	return cmp.Or(
		need(min(b.Runs, b.Players, b.Items, len(b.Parts)) > 0 && min(b.Rate, b.ScoreRate) > 0, "counts and rates must be positive"),
		need(max(2*b.Players, b.Items) < load.MaxKey, "there can't be so many items"),
		need(b.WarmUp >= 0 && b.Calm > 0 && b.Surge > 0, "--calm and --surge must be positive"),
		need(b.Machines == 1, "this benchmark's load comes from one machine"),
	)
}

func (b *Index) play(ctx context.Context, r *rig) error {
	if err := r.start(ctx, false); err != nil {
		return err
	}
	c := client.New(r.Target.Endpoints, r.Target.AccessKey, r.Target.SecretKey)
	defer c.Close()
	for _, part := range b.Parts {
		for run := 1; run <= b.Runs; run++ {
			t := r.newTrial(fmt.Sprint(part, " ", run), b.end())
			b.plan(r, t, part)
			if err := b.playPart(ctx, r, indexProbe{c, t}, part); err != nil {
				return fmt.Errorf("%s: %w", t.Name, err)
			}
		}
	}
	return nil
}

// plan gives the trial its tables and streams. The first table is the one with the index.
func (b *Index) plan(r *rig, t *trial, part string) {
	step := func(before, after float64) load.Ramp {
		return load.Ramp{{At: b.surgeAt(), Rate: before}, {At: b.surgeAt() + 1, Rate: after}}
	}
	table := client.Table{Name: r.tableName(part), ReadBudget: 2000 + int(2*b.Rate), WriteBudget: 2000 + int(2*b.Rate), Indexes: []client.Index{byScore}}
	writers := load.Stream{Name: ordinary, Protected: true, Keys: sequence(0, b.Players), Sizes: []int{indexedItemSize}, Boards: ordinaryBoards, Rate: load.Level(b.Rate)}
	second := writers
	switch t.Metered.From = b.surgeAt(); part {
	case calmPart: // the same writes go first to a table with no index
		t.addTable(table)
		table.Name, table.Indexes = r.tableName(unindexed), nil
		second.Name, second.Table, second.Rate, writers.Rate = unindexed, 1, step(b.Rate, 0), step(0, b.Rate)
		t.addStream(second)
	case leaderboardPart, floodPart:
		rate := map[string]float64{leaderboardPart: b.ScoreRate, floodPart: 10 * b.ScoreRate}[part]
		table.WriteBudget += int(1.2 * rate)
		second.Name, second.Protected, second.Keys, second.Rate = scores, false, sequence(uint32(b.Players), b.Players), step(0, rate)
		second.FirstBoard, second.Boards = ordinaryBoards, 1
		t.addStream(second)
	case backfillPart:
		table.WriteBudget, table.Indexes, writers.Keys, writers.Reads = max(table.WriteBudget, min(b.Items, backfillBudget)), nil, sequence(0, b.Items), 0.5
	}
	t.addTable(table)
	t.addStream(writers)
}

func (b *Index) playPart(ctx context.Context, r *rig, probe indexProbe, part string) error {
	t := probe.trial
	if err := r.createTables(ctx, t.Tables); err != nil {
		return err
	}
	if err := r.fillTrials(ctx, t); err != nil {
		return err
	}
	var backfill errgroup.Group // it may outlast the traffic
	beside := map[string]script{
		calmPart:        probe.measureLag(b.surgeAt(), 10*time.Millisecond, 0, ordinaryBoards),
		leaderboardPart: probe.measureLag(b.surgeAt(), 100*time.Millisecond, ordinaryBoards, 1),
		floodPart:       probe.measureLag(b.WarmUp, 20*time.Millisecond, 0, ordinaryBoards), // from the start, so that its cost is in the calm too
		backfillPart: func(playing context.Context, clock clock) error {
			if clock.waitUntil(playing, b.surgeAt()) {
				backfill.Go(func() error { return probe.backfill(ctx, r) })
			}
			return nil
		},
	}
	if err := cmp.Or(r.play(ctx, t, beside[part]), backfill.Wait()); err != nil {
		return err
	}
	r.progress.say("comparing the index with its table")
	if err := awaitIndexEqual(ctx, probe.Client, probe.table()); err != nil {
		return err
	}
	return r.deleteTables(ctx, t.Tables)
}

func (b *Index) judge(r *report.Report, all []*trial) {
	r.Describe("Items of about %v bytes have an entry each in a global index that projects everything, and every write moves that entry. "+
		"There are %v ordinary requests a second, over %v index keys. After %v of calm, each part's event lasts for %v.", indexedItemSize, b.Rate, ordinaryBoards, b.Calm, b.Surge)
	r.Table("Each run (lag is from a write's answer to that of the first read that shows it)", "probes", "lag p50 ms", "p99 ms", "most ms", "% of scores served", "store's cores")
	for _, t := range all {
		r.Row(t.Name, t.Facts[probesFact], t.Facts[lagP50Fact], t.Facts[lagP99Fact], t.Facts[lagMostFact], percentServed(t.of(scores)), t.cores())
	}
	var compared []comparison
	for _, part := range b.Parts {
		trials := slices.DeleteFunc(slices.Clone(all), func(t *trial) bool { return !strings.HasPrefix(t.Name, part) })
		fact := func(name string) spread {
			return spreadOf(trials, func(t *trial) float64 { return cmp.Or(t.Facts[name], math.NaN()) })
		}
		checkLag := func(target, name string, limit float64) {
			r.Headline(part+"-lag", r.Check(fact(name).most() <= limit, target, "%v ms", fact(name)), "%v", fact(name).most())
		}
		checkOrdinary := func(name string, limit float64) {
			c := compare(name, trials, func(t *trial) (samples, window, window) { return t.of(ordinary, unindexed), b.calm(), b.event(t) })
			checkServed(r, "None of the "+name+" is refused", c.measured())
			c.checkSlowdown(r, limit)
			c.whole.headlineInterval(r, part, limit)
			r.Figure(part+"_ratio", c.whole.ratio)
			compared = append(compared, c)
		}
		switch part {
		case calmPart:
			checkLag("In calm, the index is at most 50 ms behind at p99", lagP99Fact, calmLagMs)
			checkOrdinary("writes with an index", indexedSlowdown)
		case leaderboardPart:
			checkServed(r, "Every update of the leaderboard is served", pooled(trials, func(t *trial) samples { return t.of(scores) }))
			checkLag("The leaderboard is at most 1 s behind", lagMostFact, leaderboardLagMs)
		case floodPart:
			checkOrdinary("writes beside a flood", floodSlowdown)
		case backfillPart:
			r.Describe("A backfill of %v items took %v s.", b.Items, fact(backfillFact))
			checkOrdinary("requests beside a backfill", backfillSlowdown)
			early, late := fact(earlyHeapFact), fact(lateHeapFact)
			r.Check(late.median()-early.median() <= heapGrowthMB, "The nodes' heap doesn't grow as a backfill goes on", "%v MB in its first half, and %v in its second", early, late)
		}
	}
	if len(compared) > 0 {
		comparisonTable(r, "Ordinary requests", "calm", "event", compared...)
		stageTable(r, "calm", "event", compared...)
	}
}

// event is the surge, or as much of it as a backfill took.
func (b *Index) event(t *trial) window {
	w := b.surge()
	if took := t.Facts[backfillFact]; took > 0 {
		w.To = min(w.To, w.From+time.Duration(took*float64(time.Second)))
	}
	return w
}
