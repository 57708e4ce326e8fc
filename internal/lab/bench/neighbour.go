package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

const (
	noisy = "noisy" // the stream to the table that misbehaves

	// A node divides tables among its threads. With so many quiet ones, some nearly always share the noisy table's.
	quietTables = 12
	// A passing burst is sent within burstLength, once in each burstPeriod.
	burstLength, burstPeriod = 50 * time.Millisecond, 2 * time.Second
	// The table that is scanned has so many items of 1,000 bytes.
	scannedItems = 4000
)

// The kinds of noise that are sent in an open loop, as puts to evenly spread keys.
const overBudget, passingBursts = "puts", "bursts"

// costlyKinds are those that are sent in a closed loop.
var costlyKinds = map[string]load.Kind{
	"costly-updates": load.CostlyUpdate, "invalid-updates": load.InvalidUpdate, "huge-deletes": load.HugeDelete, "batches": load.BatchRead, "scans": load.Scan,
}

// Neighbour is the benchmark of what one table can do to the others on its nodes.
type Neighbour struct {
	Runs      int     `help:"How many runs, each on fresh tables." default:"3"`
	Noise     string  `group:"The noisy table" help:"What it is sent: ${enum}." enum:"puts,bursts,costly-updates,invalid-updates,huge-deletes,batches,scans" default:"puts"`
	Budget    int     `group:"The noisy table" help:"Its units a second, of the kind that the noise uses." default:"200"`
	Overload  float64 `group:"The noisy table" help:"Puts come at so many times the budget; in the calm, at half of it." default:"3"`
	Players   uint32  `group:"The noisy table" help:"Keys that puts are spread over." default:"12000000"`
	Burst     float64 `group:"The noisy table" help:"A burst is worth so many seconds of the budget, and comes every 2 s." default:"0.5"`
	Callers   int     `group:"The noisy table" help:"Other noise comes from so many callers, each sending as soon as it is answered." default:"32"`
	Keys      int     `group:"The noisy table" help:"Updates go to so many items." default:"1"`
	List      int     `group:"The noisy table" help:"Each of those has a list of so many NULLs." default:"100000"`
	QuietRate float64 `group:"The quiet tables" help:"Requests a second to them all, 70% of them strong reads." default:"3000"`
	Phases    `embed:""`
	Baselines `embed:""`
	Flags     `embed:"" json:"-"`
}

var neighbourPresets = presets{
	{"over-budget", "--noise=puts --budget=2000", "Steadily three times its budget, over evenly spread keys."},
	{"regulars", "--noise=puts --budget=1000 --players=5000", "The same, over so few keys that each comes back within seconds."},
	{"burst", "--noise=bursts --budget=50", "Passing bursts on a small budget, which must wait and be served."},
	{"costly", "--noise=costly-updates", "Updates whose conditions walk a list of 100,000 elements 36 times."},
	{"invalid", "--noise=invalid-updates", "The same, but each then turns out to be invalid."},
	{"huge", "--noise=huge-deletes", "Deletes with 2 MB of values in their conditions."},
	{"batches", "--noise=batches --callers=512", "Batches of 100 keys."},
	{"scans", "--noise=scans --callers=64", "Strong scans."},
	{"rich", "--budget=10000 --keys=40", "With another preset: a budget that lets much of the noise in."},
	sdkPreset,
}

// Help lists the presets.
func (*Neighbour) Help() string { return neighbourPresets.help() }

// BeforeResolve applies the presets.
func (*Neighbour) BeforeResolve(cli *kong.Context) error { return neighbourPresets.apply(cli) }

// Run runs the benchmark.
func (b *Neighbour) Run(ctx context.Context, cli *kong.Context, s Subject) error {
	return run(ctx, cli, s, b)
}

func (b *Neighbour) check() error {
	return cmp.Or(
		need(min(b.Runs, b.Budget, b.Callers, b.Keys, b.List) > 0 && min(b.Overload, b.Burst, b.QuietRate) > 0 && b.Players > 0, "counts and rates must be positive"),
		need(b.WarmUp >= 0 && b.Calm > 0 && b.Surge > onset, "--calm must be positive, and --surge over 2 s"),
		checkSizes(b.updatedSize()),
	)
}

func (b *Neighbour) updatedSize() int { return load.MinSize + load.ListSize(b.List) }

func (b *Neighbour) play(ctx context.Context, r *rig) error {
	if err := r.start(ctx, false); err != nil {
		return err
	}
	prepare := func(round round) (*trial, []client.Table, error) {
		t := b.plan(r, round)
		return t, t.Tables, r.createTables(ctx, t.Tables)
	}
	return r.playSeries(ctx, b.interleave("run", b.Runs), prepare, func(t *trial) error { return r.play(ctx, t) })
}

func (b *Neighbour) plan(r *rig, round round) *trial {
	const reads = 0.7
	sizes := []int{256, 512, 900}
	t := r.newTrial(round.name, b.end())
	t.Baseline, t.Metered.From = round.baseline, b.surgeAt()

	table, noise := client.Table{Name: r.tableName(noisy), ReadBudget: 1, WriteBudget: b.Budget}, b.noise(round.baseline)
	if !cmp.Or(noise.Rest, load.Write).Writes() {
		table.ReadBudget, table.WriteBudget = b.Budget, max(1, len(noise.Keys)/2) // which is only for filling it
	}
	t.addTable(table)
	t.addStream(noise)
	for i := range quietTables {
		t.addTable(tableFor(r.tableName(quiet+strconv.Itoa(i)), 2*b.QuietRate/quietTables/quietLoad, unitsOf(reads, sizes...)))
	}
	t.addStream(load.Stream{Name: quiet, Protected: true, Table: 1, Tables: quietTables, Players: budgetPlayers, Sizes: sizes, Reads: reads, Rate: load.Level(b.QuietRate)})
	return t
}

func (b *Neighbour) noise(baseline bool) load.Stream {
	s := load.Stream{Name: noisy, Players: b.Players, Sizes: []int{256}, Rest: costlyKinds[b.Noise]}
	budget := float64(b.Budget)
	step := func(at time.Duration, rate float64) {
		if !baseline {
			s.Rate = append(s.Rate, load.Point{At: at, Rate: s.Rate.At(at)}, load.Point{At: at, Rate: rate})
		}
	}
	switch s.Rest {
	case load.CostlyUpdate, load.InvalidUpdate:
		s.Keys, s.Sizes, s.List = sequence(0, b.Keys), []int{b.updatedSize()}, b.List
	case load.Scan:
		s.Keys, s.Sizes = sequence(0, scannedItems), []int{1000}
	}
	switch {
	case b.Noise == overBudget:
		s.Rate = load.Level(budget / 2)
		step(b.surgeAt(), b.Overload*budget)
	case b.Noise == passingBursts:
		s.Rate = load.Level(budget / 5)
		for at := b.surgeAt(); at+burstPeriod <= b.end(); at += burstPeriod {
			step(at, b.Burst*budget/burstLength.Seconds())
			step(at+burstLength, budget/5)
		}
	case !baseline:
		s.Callers, s.Start = b.Callers, b.surgeAt()
	}
	return s
}

func (b *Neighbour) judge(r *report.Report, trials []*trial) {
	r.Describe("%v quiet tables take %v requests a second. After %v of calm, a table with a budget of %v is sent %v for %v.",
		quietTables, b.QuietRate, b.Calm, b.Budget, b.Noise, b.Surge)
	reads, writes, both := compareKinds("the quiet tables'", func(name string, pick func(samples) samples) comparison {
		return compare(name, trials, func(t *trial) (samples, window, window) { return pick(t.of(quiet)), b.calm(), b.surge() })
	})
	comparisonTable(r, "The quiet tables", "calm", "noise", both, reads, writes)
	stageTable(r, "calm", "noise", reads, writes)
	refused := checkServed(r, "The quiet tables are refused nothing", both.measured())
	for _, c := range []comparison{both, reads, writes} {
		c.checkSlowdown(r, neighbourLimit)
	}
	wait := pool(reads.disturbed, writes.disturbed).longestWait()

	r.Headline("refused", report.MetIf(refused == 0), "%v", refused)
	r.Headline("calm-p99", report.Met, "%.1f", report.Number(reads.before.median()))
	both.whole.headlineInterval(r, "ratio", neighbourLimit)
	both.onset.headline(r, "first-2s", neighbourLimit)
	r.Headline("wait", report.Met, "%v", math.Round(wait))
	r.Headline("where", report.Met, "%v", culprit(reads, writes))
	r.Figure("quiet_refused", refused)
	r.Figure("read_calm_p99_ms", reads.before.median())
	r.Figure("read_surge_p99_ms", reads.after.median())
	r.Figure("read_ratio", reads.whole.ratio)
	r.Figure("write_ratio", writes.whole.ratio)
	both.figures(r)
	r.Figure("longest_wait_ms", wait)

	b.judgeNoise(r, trials)
	for _, t := range trials {
		r.Sections = append(r.Sections, b.timeline(t))
	}
}

// judgeNoise says how the noisy table itself fared.
func (b *Neighbour) judgeNoise(r *report.Report, trials []*trial) {
	// At first, a lasting overload can't be told from a burst.
	settled := window{b.surgeAt() + onset, b.end()}
	served := func(t *trial) float64 { return t.of(noisy).answeredIn(settled).count(isDone) / settled.seconds() }
	r.Table("The noisy table, from 2 s into the noise (rates are a second)", "attempts", "served", "their p50 ms", "p99 ms", "longest refusal, ms", "cores")
	for _, t := range withSurge(trials) {
		ss := t.of(noisy).during(settled)
		r.Row(t.Name, math.Round(float64(len(ss))/settled.seconds()), served(t), median(ss), ss.p99(), ss.where(isRefused).longestHold(), t.cores())
	}
	rate := spreadOf(withSurge(trials), served).least()
	during := func(w window) samples {
		return pooled(withSurge(trials), func(t *trial) samples { return t.of(noisy).during(w) })
	}
	own := compare("the noisy table's served requests", trials, func(t *trial) (samples, window, window) { return t.of(noisy), b.calm(), settled })
	servedVerdict, speedVerdict := report.Met, report.Met
	switch {
	case b.Noise == passingBursts:
		servedVerdict = report.MetIf(checkServed(r, "A passing burst is served", during(b.surge())) == 0)
	case b.Noise == overBudget && b.Overload > 1:
		percent, refusal := 100*rate/float64(b.Budget), during(settled).where(isRefused).longestHold()
		servedVerdict, speedVerdict = report.MetIf(percent >= budgetFloor), own.whole.atMost(neighbourLimit)
		r.Judge(servedVerdict, "A table over its budget is served 95% of it", "%v%%", percent)
		r.Judge(speedVerdict, fmt.Sprintf("At its usual speed: a p99 at most %.1f times calm", neighbourLimit), "%v, from %v to %v ms", own.whole, own.before.median(), own.after.median())
		r.Check(refusal <= waitLimit, "The rest is refused within 50 ms", "%v ms at most", refusal)
	}
	r.Headline("noisy-served", servedVerdict, "%v", math.Round(rate))
	r.Headline("noisy-p99", speedVerdict, "%v", own.after.median())
	r.Figure("noisy_served_per_s", rate)
	r.Figure("noisy_p99_ms", own.after.median())
}

func (b *Neighbour) timeline(t *trial) report.Section {
	p, elsewhere, noise := plotter{t, 1}, t.of(quiet), t.of(noisy)
	return report.Section{Title: "Second by second: " + t.Name, Marks: b.marks(), Charts: []report.Chart{
		chart("The quiet tables' latency, ms",
			p.line("reads p99", elsewhere.where(isRead), samples.p99), p.line("writes p99", elsewhere.where(isWrite), samples.p99), p.line("p50", elsewhere, median)),
		chart("The noisy table's answers, a second", p.served("served", noise, one), p.rate("refused", noise, isRefused)),
		chart("Its served requests' latency, ms", p.line("p99", noise, samples.p99), p.line("p50", noise, median)),
		chart("The generators' own lag, p99, ms", p.line("quiet tables'", elsewhere, lagP99)),
	}}
}
