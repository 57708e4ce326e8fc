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
	// budgetFloor is the percentage of its budget that an overloaded table must get in every 10 s.
	budgetFloor = 95
	// safeLoad is the share of its budget at which evenly spread traffic must be refused nothing.
	safeLoad = 0.8
	// budgetWarmUp lets routers connect before a table is held to the floor. The limit holds from the first request.
	budgetWarmUp = 2 * time.Second

	budgetPlayers = 12_000_000
	writers       = "writers"
)

// Budget is the benchmark of how closely tables are held to their write budgets.
type Budget struct {
	Runs       int           `help:"How many runs, each on fresh tables." default:"1"`
	Duration   time.Duration `help:"Length of each." default:"25s"`
	Tables     int           `group:"The tables" help:"How many." default:"1"`
	Budget     int           `group:"The tables" help:"Write units a second, of each." default:"10000"`
	Partitions int           `group:"The tables" help:"Partitions of each, which then never split (default: as the budget calls for)." placeholder:"N"`
	Overload   float64       `group:"The traffic" help:"Writes are offered at so many times the budget, evenly over the keys." default:"3"`
	ItemSize   int           `group:"The traffic" help:"Size of an item in bytes." default:"256"`
	Touch      int           `group:"The traffic" help:"Fill so many items first, and then change only a few bytes of them." placeholder:"N"`
	Idle       time.Duration `group:"The traffic" help:"After the warm-up, send nothing for so long, on top of --duration." default:"0s"`
	Fault      string        `group:"The traffic" help:"Halfway, the node with the first table's pool has a crash, or a pause of --pause-for; or none." enum:"none,crash,pause" default:"none"`
	PauseFor   time.Duration `group:"The traffic" help:"Length of that pause." default:"3s"`
	Flags      `embed:"" json:"-"`
}

var budgetPresets = presets{
	{"wide", "--budget=100000 --routers=200 --ceiling=10000 --procs=2", "200 routers offer 300,000 writes a second. It takes dozens of cores."},
	{"tiny", "--budget=50", "A table of 50 a second."},
	{"even", "--overload=0.8", "Traffic within the budget: nothing may be refused."},
	{"idle", "--idle=15s", "Idleness must not be saved up."},
	{"crash", "--fault=crash", "The pool and its node's partitions get new leaders."},
	{"pause", "--fault=pause", "Their old leader also comes back."},
	{"large-items", "--touch=200 --item-size=64000 --budget=2000", "Tiny updates are charged for the whole item."},
	{"ceiling", "--partitions=1 --budget=2000", "One partition, whose ceiling is below the budget."},
	{"many-tables", "--tables=100 --budget=50", "Many small tables."},
}

// Help lists the presets.
func (*Budget) Help() string { return budgetPresets.help() }

// BeforeResolve applies the presets.
func (*Budget) BeforeResolve(cli *kong.Context) error { return budgetPresets.apply(cli) }

// Run runs the benchmark.
func (b *Budget) Run(ctx context.Context, cli *kong.Context, s Subject) error {
	return run(ctx, cli, s, b)
}

func (b *Budget) check() error {
	return cmp.Or(
		need(min(b.Runs, b.Tables, b.Budget) > 0 && b.Overload > 0, "--runs, --tables, --budget and --overload must be positive"),
		need(min(b.Partitions, b.Touch) >= 0 && b.Idle >= 0, "--partitions, --touch and --idle can't be negative"),
		need(b.Duration >= budgetWarmUp+budgetSpan, "--duration must be at least 12 s, to hold a warm-up and a window of 10 s"),
		need(b.Touch == 0 || b.Tables == 1, "--touch takes one table"),
		need(b.Fault == noFault || b.own(), "--fault needs a cluster of its own"),
		checkSizes(b.ItemSize),
	)
}

// loaded is the window, after the warm-up and any idleness, in which the traffic never stops.
func (b *Budget) loaded() window { return window{budgetWarmUp + b.Idle, b.Duration + b.Idle} }

func (b *Budget) faultAt() time.Duration { return (b.loaded().From + b.loaded().To) / 2 }

func (b *Budget) play(ctx context.Context, r *rig) error {
	for i := range b.Runs {
		if i == 0 || b.Fault != noFault {
			if err := r.start(ctx, false); err != nil {
				return err
			}
		}
		if r.Ceiling == 0 {
			return fmt.Errorf("%s has no budgets", r.Description)
		}
		t := b.plan(r, fmt.Sprintf("run %d", i+1))
		err := r.createTables(ctx, t.Tables)
		if err == nil {
			err = r.play(ctx, t, b.fail(r, t))
		}
		if err == nil && b.Fault == noFault {
			err = r.deleteTables(ctx, t.Tables)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *Budget) plan(r *rig, name string) *trial {
	t := r.newTrial(name, b.loaded().To)
	t.Metered.From = b.loaded().From
	for i := range b.Tables {
		t.addTable(client.Table{Name: r.tableName(strconv.Itoa(i)), ReadBudget: 1, WriteBudget: b.Budget, Partitions: b.Partitions, Fixed: b.Partitions > 0})
	}
	rate := b.Overload * float64(b.Tables*b.Budget) / float64(load.Write.Units(b.ItemSize))
	kind := load.Write
	if b.Touch > 0 {
		kind = load.Touch
	}
	t.addStream(load.Stream{
		Name: writers, Tables: b.Tables, Players: budgetPlayers, Keys: sequence(0, b.Touch), Rest: kind, Sizes: []int{b.ItemSize},
		Rate: load.Ramp{{At: budgetWarmUp, Rate: rate}, {At: budgetWarmUp}, {At: b.loaded().From}, {At: b.loaded().From, Rate: rate}},
	})
	return t
}

func (b *Budget) fail(r *rig, t *trial) script {
	return func(ctx context.Context, clock clock) error {
		if b.Fault == noFault {
			return nil
		}
		victim, err := r.strike(ctx, clock, t, b.Fault, 0, b.faultAt())
		if victim != nil && clock.waitUntil(ctx, t.FaultAt+b.PauseFor) {
			victim.Resume()
		}
		return err
	}
}

// limit is what one table may be admitted a second: its budget, or all its ceilings if they are lower.
func (b *Budget) limit(t *trial) float64 {
	if b.Partitions > 0 {
		return float64(min(b.Budget, b.Partitions*t.Ceiling))
	}
	return float64(b.Budget)
}

// admitted returns the emptiest and the fullest 10 s of any of the trial's tables, in percent of the limit.
func (b *Budget) admitted(t *trial) (least, most float64) {
	byTable := make([]samples, b.Tables)
	for _, s := range t.Samples {
		byTable[s.Table] = append(byTable[s.Table], s)
	}
	least = math.Inf(1)
	for _, ss := range byTable {
		emptiest, _ := ss.admittedRange(b.loaded())
		_, fullest := ss.admittedRange(t.whole())
		least, most = min(least, 100*emptiest/b.limit(t)), max(most, 100*fullest/b.limit(t))
	}
	return least, most
}

func (b *Budget) judge(r *report.Report, trials []*trial) {
	b.describe(r, trials[0])
	r.Table("Each run (percentages are of a table's limit, in 10 s)", "sent a second", "offered %", "least admitted %", "most admitted %", "refused", "p50 ms", "p99 ms", "cores")
	var offered, least, most spread
	for _, t := range trials {
		w := b.loaded()
		sent := t.Samples.where(func(s *load.Sample) bool { return s.Outcome != client.Unsent && w.From <= s.Sent && s.Sent < w.To })
		wanted := 100 * sent.sum(asked) / w.seconds() / float64(b.Tables) / b.limit(t)
		emptiest, fullest := b.admitted(t)
		offered, least, most = append(offered, wanted), append(least, emptiest), append(most, fullest)
		r.Row(t.Name, math.Round(float64(len(sent))/w.seconds()), wanted, emptiest, fullest, t.Samples.count(isRefused), median(sent), sent.p99(), t.cores())
		r.Sections = append(r.Sections, b.timeline(t))
	}
	all := pooled(trials, func(t *trial) samples { return t.Samples })
	overloaded := b.Overload*float64(b.Budget) > b.limit(trials[0])

	r.Check(most.most() <= budgetLimit, "At most 110% is admitted in any 10 s", "%v%% at most", most.most())
	switch {
	case b.Fault != noFault: // it may cost throughput
	case overloaded:
		r.Check(least.least() >= budgetFloor, "At least 95% is admitted in every 10 s", "%v%% at least", least.least())
	case b.Overload <= safeLoad:
		checkServed(r, "Nothing is refused", all)
	}
	if meant := 100 * b.Overload * float64(b.Budget) / b.limit(trials[0]); offered.least() < 0.9*meant {
		r.Check(false, "The load that was meant is offered", "%v%% of the limit, not %v%%", offered.least(), meant)
	}
	r.Figure("offered_pct", offered.least())
	r.Figure("least_pct", least.least())
	r.Figure("most_pct", most.most())
	r.Figure("refused", all.count(isRefused))
	r.Figure("p99_ms", all.during(b.loaded()).p99())
	r.Figure("cores", spreadOf(trials, func(t *trial) float64 { return t.cores() }).median())
}

func (b *Budget) describe(r *report.Report, t *trial) {
	writes := "puts of %v-byte items"
	if b.Touch > 0 {
		writes = "tiny updates to %v-byte items"
	}
	r.Describe("%v table(s) with a budget of %v write units a second and a limit of %v, offered %v times the budget for %v, as "+writes+".",
		b.Tables, b.Budget, b.limit(t), b.Overload, b.Duration, b.ItemSize)
	if b.Idle > 0 {
		r.Describe("After %v the traffic stops for %v.", budgetWarmUp, b.Idle)
	}
	if b.Fault != noFault {
		r.Describe("After %v comes a %v of the node that holds the pool.", b.faultAt(), b.Fault)
	}
}

func (b *Budget) timeline(t *trial) report.Section {
	p, limit := plotter{t, 1}, b.limit(t)*float64(b.Tables)
	units := chart("Units, % of the limit", p.served("admitted", t.Samples, percentOf(limit)),
		p.line("offered", t.Samples, func(ss samples) float64 { return 100 * ss.sum(asked) / limit }))
	section := report.Section{Title: "Second by second: " + t.Name, Charts: append([]report.Chart{units}, trafficCharts(t)...)}
	if b.Fault != noFault {
		section.Marks = []report.Mark{{Second: t.FaultAt.Seconds(), Label: b.Fault}}
	}
	return section
}
