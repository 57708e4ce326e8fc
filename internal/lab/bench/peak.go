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
	"heatsink/internal/cli/cluster"
	"heatsink/internal/cli/process"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

// The parts of the benchmark, each of which names its trials' one stream.
const (
	saturated = "peak"
	paced     = "rate"
	refusing  = "refusal"
)

const (
	peakWarmUp = 3 * time.Second
	// peakBudget is more than one machine can serve, of reads and of writes.
	peakBudget = 5_000_000
	// refusalBudget is so small that nearly every request for the one key is refused.
	refusalBudget = 100
	// refusalLimit is what a refusal may cost a router, as a share of what a served request costs the cluster.
	refusalLimit = 1.0 / 3
)

// Peak is the benchmark of speed, with the limits out of the way.
type Peak struct {
	Runs       int           `help:"How many runs of each part, each on a fresh table." default:"3"`
	Parts      []string      `help:"What to measure: peak throughput, latency at a fixed rate, and the cost of a refusal." enum:"peak,rate,refusal" default:"peak,rate,refusal"`
	Duration   time.Duration `help:"Measured length of a run, after 3 s of warm-up." default:"10s"`
	Callers    int           `group:"The traffic" help:"At the peak, so many callers each send as soon as they are answered." default:"2048"`
	Rate       float64       `group:"The traffic" help:"The fixed rate, in requests a second." default:"5000"`
	Keys       int           `group:"The traffic" help:"Items, all written beforehand." default:"100000"`
	Skew       float64       `group:"The traffic" help:"A key's share of requests is 1/rank^skew." default:"0.99"`
	ItemSize   int           `group:"The traffic" help:"Size of an item in bytes." default:"256"`
	Reads      float64       `group:"The traffic" help:"Share of strong reads; the rest are puts." default:"0.7"`
	Updates    bool          `group:"The traffic" help:"Send conditional updates in place of those puts."`
	Tables     int           `group:"The traffic" help:"Tables, each with its part of the items and callers." default:"1"`
	Partitions int           `group:"The traffic" help:"Partitions of each." default:"12"`
	Flags      `embed:"" json:"-"`
}

// In production a node leads 2,500 requests a second, a router's stream to it carries 12.5, and a partition gets 15.
// One machine can't have all three with as many peers, so there is a preset for the streams and one for the nodes.
var peakPresets = presets{
	{"streams", "--parts=rate --nodes=6 --routers=33 --rate=2475 --tables=55 --partitions=3 --keys=20000", "Production's rate on each stream and partition, which decides the packets."},
	{"nodes", "--parts=rate --nodes=3 --routers=200 --rate=7500 --tables=167 --partitions=3 --keys=20000", "Its rate on each node too, which decides the wake-ups. Peers' streams are far busier than there."},
}

// Help lists the presets.
func (*Peak) Help() string { return peakPresets.help() }

// BeforeResolve applies the presets.
func (*Peak) BeforeResolve(cli *kong.Context) error { return peakPresets.apply(cli) }

// Run runs the benchmark.
func (b *Peak) Run(ctx context.Context, cli *kong.Context, s Subject) error {
	return run(ctx, cli, s, b)
}

func (b *Peak) check() error {
	return cmp.Or(
		need(min(b.Runs, b.Callers, b.Tables, b.Partitions, len(b.Parts)) > 0 && b.Rate > 0 && b.Duration >= time.Second, "counts, --rate and --duration must be positive"),
		need(b.Tables <= math.MaxUint8 && b.Tables <= b.Keys && b.Keys <= load.MaxKey, "--tables can be at most 255, and needs as many --keys"),
		need(isShare(b.Reads), "--reads must be from 0 to 1"),
		checkSizes(b.ItemSize),
	)
}

func (b *Peak) play(ctx context.Context, r *rig) error {
	if err := r.start(ctx, false); err != nil {
		return err
	}
	for i := range b.Runs {
		for _, part := range b.Parts {
			if part == refusing && r.Ceiling == 0 {
				continue // the store has no limits to refuse at
			}
			t := b.plan(r, part, i)
			err := r.createTables(ctx, t.Tables)
			if err == nil {
				err = r.play(ctx, t, r.countActivity(t, peakWarmUp))
			}
			if err == nil {
				err = r.deleteTables(ctx, t.Tables)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *Peak) plan(r *rig, part string, run int) *trial {
	t := r.newTrial(fmt.Sprintf("%s %d", part, run+1), peakWarmUp+b.Duration)
	t.Metered.From = peakWarmUp
	for i := range b.Tables {
		table := client.Table{Name: r.tableName(fmt.Sprint(part, i)), ReadBudget: peakBudget, WriteBudget: peakBudget, Partitions: b.Partitions, Fixed: true}
		stream := load.Stream{
			Name: part, Table: i, Keys: sequence(0, b.Keys/b.Tables), Skew: b.Skew,
			Sizes: []int{b.ItemSize}, Reads: b.Reads, Updates: b.Updates, Callers: max(1, b.Callers/b.Tables),
		}
		switch part {
		case paced:
			stream.Callers, stream.Rate = 0, load.Level(b.Rate/float64(b.Tables))
		case refusing:
			stream.Keys, table.ReadBudget, table.WriteBudget, table.Partitions = stream.Keys[:1], refusalBudget, refusalBudget, 1
		}
		t.addTable(table)
		t.addStream(stream)
	}
	return t
}

// A speed is one trial's result.
type speed struct {
	*trial
	measured samples
	rate     float64 // of the answers that the part is about
}

// cost returns the CPU time for each such answer, in microseconds.
func (s speed) cost(roles ...string) float64 { return 1e6 * s.cores(roles...) / s.rate }

// each returns one of the roles' counts for each such answer, or of all the store's if none is given. It is NaN if they weren't counted.
func (s speed) each(count func(process.Activity) int, roles ...string) float64 {
	if len(s.Activity) == 0 {
		return math.NaN()
	}
	sum := 0
	for role, a := range s.Activity {
		if len(roles) == 0 || slices.Contains(roles, role) {
			sum += count(a)
		}
	}
	return float64(sum) / s.Metered.seconds() / s.rate
}

func packets(a process.Activity) int     { return a.Packets }
func barePackets(a process.Activity) int { return a.Bare }
func wakeUps(a process.Activity) int     { return a.WakeUps }

func speedsOf(trials []*trial, part string) (speeds []speed) {
	for _, t := range trials {
		if t.Plan.Streams[0].Name != part {
			continue
		}
		// CPU is metered by the clock, so it is set against the answers given in that time.
		answers := t.Samples.answeredIn(t.Metered).count(func(s *load.Sample) bool {
			return part == refusing && s.Outcome.Refused() || part != refusing && isDone(s)
		})
		speeds = append(speeds, speed{t, t.Samples.during(t.Metered), answers / t.Metered.seconds()})
	}
	return speeds
}

func (b *Peak) judge(r *report.Report, trials []*trial) {
	r.Describe("%v items of %v bytes in %v table(s), skew %v, %v%% strong reads. %v runs of %v each.", b.Keys, b.ItemSize, b.Tables, b.Skew, 100*b.Reads, b.Runs, b.Duration)
	r.Describe("peak: %v callers. rate: open loop at %v a second. refusal: the same callers on one key of a tiny table, counting refusals.", b.Callers, b.Rate)
	if b.Updates {
		r.Describe("Each write is an update, with four clauses and a condition.")
	}
	roles := slices.Sorted(maps.Keys(trials[0].Used))
	roles = slices.DeleteFunc(roles, func(role string) bool { return role == strangers })
	r.Table("Each run (CPU is user and system time for each answer; \"all\" leaves out the generators)",
		slices.Concat([]string{"a second", "p50 ms", "p99 ms", "cores", "CPU µs: all"}, roles)...)
	for _, part := range b.Parts {
		for _, s := range speedsOf(trials, part) {
			row := []any{s.Name, math.Round(s.rate), median(s.measured), s.measured.p99(), s.cores(), s.cost()}
			for _, role := range roles {
				row = append(row, s.cost(role))
			}
			r.Row(row...)
			r.Sections = append(r.Sections, report.Section{Title: "Second by second: " + s.Name, Charts: trafficCharts(s.trial)})
		}
	}
	b.tabulateActivity(r, trials)
	b.summarize(r, speedsOf(trials, saturated), speedsOf(trials, paced), speedsOf(trials, refusing))
}

func (b *Peak) tabulateActivity(r *report.Report, trials []*trial) {
	roles := slices.Sorted(maps.Keys(trials[0].Activity))
	r.Table("For each answer (packets are those sent inside the cluster; a bare one carries no data)",
		slices.Concat([]string{"packets: all", "bare"}, roles, []string{"wake-ups: all"}, roles)...)
	for _, part := range b.Parts {
		for _, s := range speedsOf(trials, part) {
			sent, woken := []any{s.Name, s.each(packets), s.each(barePackets)}, []any{s.each(wakeUps)}
			for _, role := range roles {
				sent, woken = append(sent, s.each(packets, role)), append(woken, s.each(wakeUps, role))
			}
			r.Row(append(sent, woken...)...)
		}
	}
}

func (b *Peak) summarize(r *report.Report, peaks, rates, refusals []speed) {
	figure := func(name string, speeds []speed, of func(speed) float64) float64 {
		value := math.NaN()
		if len(speeds) > 0 {
			value = spreadOf(speeds, of).median()
		}
		r.Figure(name, value)
		return value
	}
	costOf := func(roles ...string) func(speed) float64 { return func(s speed) float64 { return s.cost(roles...) } }
	router, node := string(cluster.Router), string(cluster.Node)
	figure("peak_per_s", peaks, func(s speed) float64 { return math.Round(s.rate) })
	serving := figure("cpu_us", peaks, costOf())
	figure("router_cpu_us", peaks, costOf(router))
	figure("node_cpu_us", peaks, costOf(node))
	figure("rate_p50_ms", rates, func(s speed) float64 { return median(s.measured) })
	figure("rate_p99_ms", rates, func(s speed) float64 { return s.measured.p99() })
	figure("rate_cpu_us", rates, costOf())
	figure("rate_packets", rates, func(s speed) float64 { return s.each(packets) })
	figure("rate_wakeups", rates, func(s speed) float64 { return s.each(wakeUps) })
	atRouter, atNode := figure("refusal_router_cpu_us", refusals, costOf(router)), figure("refusal_node_cpu_us", refusals, costOf(node))

	if served := pooled(slices.Concat(peaks, rates), func(s speed) samples { return s.measured }); len(served) > 0 {
		checkServed(r, "With the limits out of the way, nothing is refused", served)
	}
	if len(peaks) > 0 && len(refusals) > 0 {
		r.Check(atRouter <= refusalLimit*serving, "A refusal costs a router at most a third of what serving costs the cluster",
			"%v µs against %v; and nodes %v", atRouter, serving, atNode)
	}
}
