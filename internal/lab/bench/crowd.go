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

// The streams of a crowd.
const (
	joining  = "sign-ups"
	scoring  = "scores"
	querying = "queries"
)

const (
	// crowdP99Ms and crowdSlowdown are the targets for the crowd itself, and for the keys beside it.
	crowdP99Ms, crowdSlowdown = 50, 1.2
	// crowdTail follows the surge, so that its last retries are made.
	crowdTail = 4 * time.Second
)

// Crowd is the benchmark of combined writes and shared queries: one key is asked for many times its ceiling, all at once.
type Crowd struct {
	Runs       int     `help:"How many runs, each on a fresh table." default:"3"`
	Tags       string  `group:"The table" help:"Its tags heatsink:combine-writes and heatsink:share-reads." enum:"on,off" default:"on"`
	Room       float64 `group:"The table" help:"Its budgets, as a multiple of all that is asked of them in the surge." default:"1.5"`
	SignUps    float64 `group:"The traffic" help:"Conditional adds to one item a second, in the surge. Each takes a seat number."`
	Scores     float64 `group:"The traffic" help:"New items under the same key a second, in the surge."`
	Queries    float64 `group:"The traffic" help:"Strong queries of the top 100 of those a second, in the surge."`
	HotSize    int     `group:"The traffic" help:"The size of that key's items in bytes." default:"100"`
	BesideRate float64 `group:"The traffic" help:"Requests a second to other keys of its partition, throughout." default:"100"`
	OtherRate  float64 `group:"The traffic" help:"Requests a second to the whole table, throughout." default:"2000"`

	Phases    `embed:""`
	Baselines `embed:""`
	Flags     `embed:"" json:"-"`
}

var crowdPresets = presets{
	{"sign-ups", "--sign-ups=2500 --surge=2s --game-servers=50", "5,000 players sign up in 2 s, through clients that retry as the AWS SDK for Go does."},
	{"counter", "--sign-ups=10000", "One item takes 10,000 conditional adds a second."},
	{"top-100", "--queries=10000 --scores=100", "A leaderboard is queried 10,000 times a second while it is written."},
	sdkPreset,
}

// Help lists the presets.
func (*Crowd) Help() string { return crowdPresets.help() }

// BeforeResolve applies the presets.
func (*Crowd) BeforeResolve(cli *kong.Context) error { return crowdPresets.apply(cli) }

// Run runs the benchmark.
func (b *Crowd) Run(ctx context.Context, cli *kong.Context, s Subject) error {
	return run(ctx, cli, s, b)
}

func (b *Crowd) check() error {
	all := b.SignUps + b.Scores + b.Queries
	return cmp.Or(
		need(all > 0 && min(b.SignUps, b.Scores, b.Queries) >= 0, "choose a --preset, or give --sign-ups, --scores or --queries"),
		need(all <= generatorRate && b.Machines == 1, "one generator must send the whole crowd, to check its answers: at most 40,000 requests a second, from one machine"),
		need(b.Runs > 0 && min(b.Room, b.BesideRate, b.OtherRate) > 0, "counts and rates must be positive"),
		need(b.WarmUp >= 0 && b.Calm > 0 && b.Surge > 0, "--calm and --surge must be positive"),
		checkSizes(b.HotSize),
		need(b.Queries == 0 || b.HotSize*load.TopEntries < 1<<20, "--hot-size is too large for 100 items to fit a page"),
	)
}

func (b *Crowd) play(ctx context.Context, r *rig) error {
	return playAlone(ctx, r, b.interleave("run", b.Runs), func(round round) (*trial, []script, error) {
		t := r.newTrial(round.name, b.end())
		if b.GameServers > 0 {
			t.Plan.Duration += crowdTail
		}
		t.Baseline, t.Metered, t.Plan.Sorted = round.baseline, b.surge(), true
		return t, nil, b.prepare(ctx, r, t)
	})
}

func (b *Crowd) prepare(ctx context.Context, r *rig, t *trial) error {
	quiet := b.BesideRate + b.OtherRate
	read := b.Queries*float64(load.Top.Units(b.HotSize)) + quietReads*quiet
	written := (b.SignUps+b.Scores)*float64(load.Write.Units(b.HotSize)) + (1-quietReads)*quiet
	t.addTable(client.Table{
		Name: r.tableName("crowd"), SortKey: load.SortKey, ReadBudget: int(b.Room*read) + 1, WriteBudget: int(b.Room*written) + 1,
		ShareReads: b.Tags == "on", CombineWrites: b.Tags == "on",
	})
	keys, err := amongQuietKeys(ctx, r, t, 1, b.BesideRate, b.OtherRate)
	if err != nil || t.Baseline {
		return err
	}
	add := func(name string, kind load.Kind, rate float64) {
		if rate > 0 {
			t.addStream(load.Stream{Name: name, Keys: keys, Sizes: []int{b.HotSize}, Rest: kind, Rate: b.step(rate)})
		}
	}
	add(joining, load.Join, b.SignUps)
	add(scoring, load.Score, b.Scores)
	add(querying, load.Top, b.Queries)
	if b.Queries == 0 {
		return nil
	}
	store, err := r.subject.Driver(r.Target)
	if err != nil {
		return err
	}
	defer store.Close()
	return load.FillBoard(ctx, store, &t.Plan, keys[0], b.HotSize)
}

// asCalls returns each write as its application saw it: due with its first attempt, and ending as its last did. Each attempt at a read counts by itself.
func asCalls(attempts samples) (calls samples) {
	place := map[uint64]int{}
	for _, s := range attempts {
		if isWrite(&s) && !isFirst(&s) {
			call := &calls[place[s.Version]]
			call.Done, call.Outcome = s.Done, s.Outcome
		} else {
			place[s.Version], calls = len(calls), append(calls, s)
		}
	}
	return calls
}

func (b *Crowd) judge(r *report.Report, trials []*trial) {
	runs := withSurge(trials)
	table := trials[0].Tables[0]
	r.Describe("A table of %v partitions, with budgets of %v reads and %v writes and both tags %v, takes %v requests a second, and one partition of it %v more.",
		len(trials[0].Maps[0].Partitions), table.ReadBudget, table.WriteBudget, b.Tags, b.OtherRate, b.BesideRate)
	r.Describe("After %v of calm, one key there gets %v sign-ups, %v scores and %v queries a second, for %v.", b.Calm, b.SignUps, b.Scores, b.Queries, b.Surge)
	for _, stream := range runs[0].Plan.Streams {
		if !stream.Protected {
			judgeCrowd(r, runs, stream.Name, b.surge())
		}
	}
	judgeQuietKeys(r, trials, &b.Phases, crowdSlowdown)
	checkBudget(r, trials)
	for _, t := range trials {
		p, crowd := plotter{t, 1}, t.of(joining, scoring, querying)
		r.Sections = append(r.Sections, report.Section{Title: "Second by second: " + t.Name, Marks: b.marks(), Charts: []report.Chart{
			chart("The crowd's attempts, a second", p.served("served", crowd, one), p.rate("refused", crowd, isRefused)),
			chart("p99, ms", p.line("the crowd", crowd, samples.p99), p.line("bystanders", t.of(beside), samples.p99), p.line("others", t.of(ordinary), samples.p99)),
		}})
	}
}

// judgeCrowd reports on one stream that all goes to one key.
func judgeCrowd(r *report.Report, runs []*trial, name string, surge window) {
	r.Table("The "+name+" of each run", "sent", "failed", "attempts refused", "served a second", "p50 ms", "p99 ms", "nodes' cores", "routers' cores", "partitions added", "lag p99 ms")
	var failed, rates, p99s spread
	for _, t := range runs {
		attempts := t.of(name)
		calls := asCalls(attempts)
		lost, rate := calls.count(isRefused), math.Round(calls.answeredIn(surge).count(isDone)/surge.seconds())
		failed, rates, p99s = append(failed, lost), append(rates, rate), append(p99s, calls.p99())
		r.Row(t.Name, len(calls), lost, attempts.count(isRefused), rate, median(calls), calls.p99(), t.cores(string(cluster.Node)), t.cores(string(cluster.Router)),
			len(t.Maps[len(t.Maps)-1].Partitions)-len(t.Maps[0].Partitions), attempts.lag(0.99))
	}
	causes := pooled(runs, func(t *trial) samples { return asCalls(t.of(name)) }).causes()
	r.Headline(name+" failed", r.Check(failed.sum() == 0, "None of the "+name+" fails", "%v in the worst run%v", failed.most(), causes), "%v", failed.most())
	r.Check(p99s.most() <= crowdP99Ms, "Their p99 is at most 50 ms", "%v", p99s)
	r.Figure(name+"_failed", failed.most())
	r.Figure(name+"_a_second", rates.least())
	r.Figure(name+"_p99_ms", p99s.most())
}
