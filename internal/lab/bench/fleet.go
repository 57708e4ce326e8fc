package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

// The groups of a fleet's digest, besides the streams that are groups as they stand.
const (
	bystanderReads  = "bystanders' reads"
	bystanderWrites = "bystanders' writes"
	otherPartitions = "other partitions"
)

// Fleet is the benchmark of a running cluster at production's load: one long tournament among many busy tables,
// during which the operator breaks things.
type Fleet struct {
	Create     bool                     `help:"Only create this machine's part of the many tables. Do that once; each run on them then needs another --seed, from 1 to 8."`
	Event      map[string]time.Duration `help:"Report apart from this time into the surge, when you will make something happen." placeholder:"NAME=TIME"`
	Flood      float64                  `help:"Raise the many tables' rate to this through the first third of the surge, keep it there for the second, and then go back to --rate." placeholder:"RATE"`
	ManyTables `embed:""`
	Opening    `embed:""`
	Flags      `embed:"" json:"-"`
}

var fleetPresets = presets{
	{"production", "--tables=30000 --total-partitions=100000 --rate=1400000 --budget=160000", "1.5 million requests a second, for 600 nodes and 200 routers."},
	{"tenth", "--tables=3000 --total-partitions=10000 --rate=140000 --budget=16000", "A tenth of that."},
}

// Help lists the presets.
func (*Fleet) Help() string { return fleetPresets.help() }

// BeforeResolve applies the presets.
func (*Fleet) BeforeResolve(cli *kong.Context) error { return fleetPresets.apply(cli) }

// Run runs the benchmark.
func (b *Fleet) Run(ctx context.Context, cli *kong.Context, s Subject) error {
	if !b.Create {
		return run(ctx, cli, s, b)
	}
	r, err := newRig(&b.Flags, s, nil)
	if err := cmp.Or(err, b.check(), need(0 <= b.Machine && b.Machine < b.Machines, "--machine must be from 0 to one less than --machines")); err != nil {
		return err
	}
	if err := r.start(ctx, false); err != nil {
		return err
	}
	return r.createTables(ctx, b.tables(r)[b.Tables*b.Machine/b.Machines:b.Tables*(b.Machine+1)/b.Machines])
}

func (b *Fleet) check() error {
	err := cmp.Or(need(!b.own(), "this benchmark needs a running cluster"), b.checkTables(), b.checkShape(),
		need(b.Flood == 0 || b.Flood > b.Rate, "--flood must be above --rate"))
	for _, at := range b.Event {
		err = cmp.Or(err, need(0 < at && at < b.Surge && at%time.Second == 0, "an --event must come a whole number of seconds into the surge"))
	}
	return cmp.Or(err, need(b.WarmUp%time.Second == 0 && b.Calm%time.Second == 0, "--warm-up and --calm must be whole seconds"))
}

func (b *Fleet) tables(r *rig) []client.Table {
	return b.manyTables(func(rank int) string { return fmt.Sprintf("bench-fleet-%d", rank) }, unitsOf(b.Reads, b.ItemSizes...), r.Ceiling)
}

func (b *Fleet) play(ctx context.Context, r *rig) error {
	if err := r.start(ctx, false); err != nil {
		return err
	}
	t, err := b.prepare(ctx, r, "the run")
	if err != nil {
		return err
	}
	if err := b.plan(ctx, r, t, shuffled(t)); err != nil {
		return err
	}
	if keys := t.stream(hot).Keys; len(keys) > 0 {
		r.progress.say("the hottest key is %s of %s", load.KeyName(keys[0]), t.Tables[0].Name)
	}
	b.addBackground(t, b.tables(r), &b.Opening, b.Players*uint32(b.Seed%uint64(load.MaxKey/b.Players)), b.Players, b.rate())

	// The partitions aren't watched: a hundred machines that did so would be most of control's work.
	if err := r.play(ctx, t); err != nil {
		return err
	}
	if err := b.locateMeasured(ctx, r, t); err != nil {
		return err
	}
	b.condense(t)
	return nil
}

// rate is that of the many tables. It grows through most of the warm-up, which shows the rate at which a cluster that is too small gives way.
func (b *Fleet) rate() load.Ramp {
	rate := load.Ramp{{}, {At: b.WarmUp * 3 / 4, Rate: b.Rate}}
	if b.Flood == 0 {
		return rate
	}
	peaks, ends := b.surgeAt()+b.Surge/3, b.surgeAt()+b.Surge*2/3
	return slices.Concat(rate, load.Ramp{{At: b.surgeAt(), Rate: b.Rate}, {At: peaks, Rate: b.Flood}, {At: ends, Rate: b.Flood}, {At: ends, Rate: b.Rate}})
}

// condense replaces the trial's samples with their digest, and forgets what only they needed.
func (b *Fleet) condense(t *trial) {
	o := b.sort(t)
	t.Digest = digest{}
	for group, ss := range map[string]samples{
		bystanderReads: o.bystanders.where(isRead), bystanderWrites: o.bystanders.where(isWrite), otherPartitions: o.others,
		crowd: t.of(crowd), hot: o.hot, quiet: o.quiet, background: t.of(background),
	} {
		t.Digest.note(group, ss)
	}
	t.Samples, t.Tables, t.Plan.Tables = nil, t.Tables[:1], nil
	clear(t.Hashes)
}

// A period is a part of the run that is reported apart.
type period struct {
	name string
	window
}

// periods returns the calm, and then the surge cut at each event.
func (b *Fleet) periods() []period {
	periods := []period{{"calm", b.calm()}, {"surge", b.surge()}}
	for _, name := range slices.SortedFunc(maps.Keys(b.Event), func(x, y string) int { return cmp.Compare(b.Event[x], b.Event[y]) }) {
		at := b.surgeAt() + b.Event[name]
		periods[len(periods)-1].To = at
		periods = append(periods, period{name, window{at, b.end()}})
	}
	return periods
}

func (b *Fleet) judge(r *report.Report, trials []*trial) {
	t := trials[0]
	r.Describe("%v tables with at least %v partitions take %v requests a second, with a skew of %v. Among them:", b.Tables, b.TotalPartitions, b.Rate, b.TableSkew)
	b.describe(r, trials)
	var marks []report.Mark
	for _, p := range b.periods() {
		marks = append(marks, report.Mark{Second: p.From.Seconds(), Label: p.name})
		b.judgePeriod(r, t.Digest, p)
	}
	b.timeSpent(r, t.Digest)

	var used float64
	for from := time.Duration(0); from < b.end(); from += time.Second {
		admitted := t.Digest.during(window{from, from + budgetSpan}, bystanderReads, bystanderWrites, otherPartitions, crowd, hot).Admitted
		for side, budget := range t.budgets() {
			used = max(used, 100*admitted[side]/budgetSpan.Seconds()/budget)
		}
	}
	r.Check(used <= budgetLimit, "At most 110% of the budget is admitted in any 10 s", "%v%% at most", used)
	measured := window{b.WarmUp, b.end()}
	r.Figure("budget_pct", used)
	r.Figure("calm_served_per_s", t.Digest.during(b.calm()).served()/b.calm().seconds())
	r.Figure("bystanders_refused", t.Digest.during(measured, bystanderReads, bystanderWrites).refused())
	r.Figure("others_refused", t.Digest.during(measured, otherPartitions, crowd, quiet, background).refused())
	r.Sections = append(r.Sections, report.Section{Title: "Second by second", Marks: marks, Charts: digestCharts(t)})
}

func (b *Fleet) judgePeriod(r *report.Report, d digest, p period) {
	r.Table(report.Sprintf("%v, from %v to %v s", p.name, p.From.Seconds(), p.To.Seconds()),
		"attempts a second", "served", "refused in all", "p50 ms", "p99 ms", "times calm", "longest ms", "lag p99 ms")
	for _, group := range []string{bystanderReads, bystanderWrites, otherPartitions, crowd, quiet, background, hot} {
		sum := d.during(p.window, group)
		r.Row(group, math.Round(sum.attempts()/p.seconds()), math.Round(sum.served()/p.seconds()), sum.refused(),
			sum.Latency.quantile(0.5), sum.p99(), sum.p99()/d.during(b.calm(), group).p99(), milliseconds(sum.Longest), sum.lagP99())
	}
	check := func(target string, sum *tally) {
		r.Check(sum.refused() == 0 && sum.served() > 0, p.name+": "+target, "%v of %v %v", sum.refused(), sum.attempts(), causesOf(sum.Outcomes))
	}
	check("no bystander is refused", d.during(p.window, bystanderReads, bystanderWrites))
	check("nor is any other key that isn't hot", d.during(p.window, otherPartitions, crowd, quiet, background))
}

func (b *Fleet) timeSpent(r *report.Report, d digest) {
	var stages []string
	for stage := range load.Stages {
		stages = append(stages, stage.String())
	}
	r.Table("Where the measured keys' time went: mean ms", stages...)
	for _, p := range b.periods() {
		sum, cells := d.during(p.window, bystanderReads, bystanderWrites, otherPartitions), []any{p.name}
		for _, spent := range sum.Spent {
			cells = append(cells, milliseconds(spent)/sum.served())
		}
		r.Row(cells...)
	}
}

func digestCharts(t *trial) []report.Chart {
	line := func(name string, figure func(*tally) float64, groups ...string) report.Series {
		return series(name, t.Plan.Duration, func(second window) float64 { return figure(t.Digest.during(second, groups...)) })
	}
	return []report.Chart{
		chart("p99 of served requests, ms",
			line(bystanderReads, (*tally).p99, bystanderReads), line(bystanderWrites, (*tally).p99, bystanderWrites),
			line("the many tables", (*tally).p99, background), line("generators' lag", (*tally).lagP99)),
		chart("Requests a second", line("served", (*tally).served), line("hot: attempts", (*tally).attempts, hot), line("hot: served", (*tally).served, hot)),
		chart("Refusals of keys that aren't hot, a second",
			line("bystanders", (*tally).refused, bystanderReads, bystanderWrites),
			line("rest of the table", (*tally).refused, otherPartitions, crowd), line("other tables", (*tally).refused, quiet, background)),
	}
}
