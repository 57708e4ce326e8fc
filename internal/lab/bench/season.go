package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/cli/process"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

const (
	// growthLimit bounds what a season may leave of partitions, memory and catalog, as a multiple of what there was.
	growthLimit = 1.2
	// seasonParts is how many stretches of openings are compared, so that each has enough requests for a p99.
	seasonParts = 5
	// spareKeys is the room, above one opening's players, in which its hot and steady keys are found.
	spareKeys = 100_000
	// mergeWait is how long after an opening's traffic its merges are waited for, before the next begins.
	mergeWait = time.Minute
)

// The facts that are noted after each opening, once its partitions have merged or mergeWait is over.
const (
	partitionsLeft = "partitions"
	mergedIn       = "merged in"
)

// heldGauges are summed over the cluster after each opening, as facts under their own names.
var heldGauges = []string{"heatsink_node_replicas", "heatsink_node_tombstones", catalogGauge}

const catalogGauge = "heatsink_control_catalog_bytes"

var storeRoles = []cluster.Role{cluster.Node, cluster.Router, cluster.Control}

// Season is the benchmark of merges: many openings on one table, which should come out as it went in.
type Season struct {
	Openings   int           `help:"How many openings, each with new hot keys." default:"100" aliases:"runs"`
	MergeAfter time.Duration `help:"Control's --merge-after, in a cluster of its own." default:"2s"`
	Opening    `embed:""`
	Cooling    time.Duration `group:"Timing" help:"Calm traffic after the surge, under which the pieces merge." default:"10s"`
	Flags      `embed:"" json:"-"`
}

var seasonPresets = presets{
	{"short", "--openings=10", "Three and a half minutes, and not 35."},
	{"no-surge", "--hot-keys=0", "Nothing splits, so it shows the noise, and the memory that the data alone takes."},
	{"laptop", "--budget=2000 --steady=2 --quiet-rate=200 --nodes=4 --routers=1 --controls=1 --openings=10", "Small enough for a few cores."},
	sdkPreset,
}

// Help lists the presets.
func (*Season) Help() string { return seasonPresets.help() }

// BeforeResolve applies the presets.
func (*Season) BeforeResolve(cli *kong.Context) error { return seasonPresets.apply(cli) }

// Run runs the benchmark.
func (b *Season) Run(ctx context.Context, cli *kong.Context, s Subject) error {
	return run(ctx, cli, s, b)
}

func (b *Season) check() error {
	return cmp.Or(
		need(b.Openings >= seasonParts, fmt.Sprint("--openings must be at least ", seasonParts)),
		need(b.Cooling > b.MergeAfter && b.Shift == 0 && b.Reshape == "on", "a season needs --cooling longer than --merge-after, reshaping, and no --shift"),
		need(uint64(b.Openings)*uint64(b.Players+spareKeys) <= load.MaxKey, "each opening has its own players: lower --players or --openings"),
		b.checkShape(),
	)
}

func (b *Season) cooling() window { return window{b.end(), b.end() + b.Cooling} }

func (b *Season) play(ctx context.Context, r *rig) error {
	b.ControlFlag = append(b.ControlFlag, "--merge-after="+b.MergeAfter.String())
	if err := r.start(ctx, false); err != nil {
		return err
	}
	first, err := b.prepare(ctx, r, "opening 1")
	for i := 0; i < b.Openings && err == nil; i++ {
		t := first
		if i > 0 {
			t = r.newTrial(fmt.Sprint("opening ", i+1), 0)
			t.Tables, t.Plan.Tables, t.Metered.From = first.Tables, first.Plan.Tables, b.plateau().From
			err = r.noteMap(ctx, t, func() time.Duration { return 0 })
		}
		if err == nil {
			err = b.playOpening(ctx, r, t, i)
		}
		if err == nil {
			err = b.takeStock(ctx, r, t, len(first.Maps[0].Partitions))
		}
	}
	if err != nil {
		return err
	}
	return r.deleteTables(ctx, first.Tables)
}

// playOpening gives the opening its own keys, and ends it with the crowd's return from the hot keys.
func (b *Season) playOpening(ctx context.Context, r *rig, t *trial, number int) error {
	opening := b.Opening
	opening.firstPlayer = uint32(number) * (b.Players + spareKeys)
	if err := opening.plan(ctx, r, t, shuffled(t)); err != nil {
		return err
	}
	t.Plan.Duration = b.cooling().To
	for _, s := range []*load.Stream{t.stream(crowd), t.stream(hot)} {
		s.Rate = append(s.Rate, load.Point{At: b.end(), Rate: s.Rate.At(b.end())}, load.Point{At: b.end(), Rate: s.Rate.At(0)})
	}
	return opening.play(ctx, r, t)
}

// takeStock waits for the table to be as it began, and notes what the cluster then holds.
func (b *Season) takeStock(ctx context.Context, r *rig, t *trial, began int) error {
	ended := clock(time.Now().Add(-t.Plan.Duration))
	last := func() partitionMap { return t.Maps[len(t.Maps)-1] }
	for len(last().Partitions) > began && ended.now() < t.Plan.Duration+mergeWait && ended.waitUntil(ctx, ended.now()+mapPoll) {
		if err := r.noteMap(ctx, t, ended.now); err != nil {
			return err
		}
	}
	t.Facts[partitionsLeft], t.Facts[mergedIn] = float64(len(last().Partitions)), t.reshaping(b.end()).To.Seconds()-b.end().Seconds()
	for _, p := range r.Processes {
		if used, err := process.UsageOf(p.Pid); err == nil {
			t.Facts[string(p.Role)] += float64(used.Memory) / (1 << 20)
		}
	}
	if r.members != nil {
		for _, read := range r.readAll(ctx) {
			for _, gauge := range heldGauges {
				t.Facts[gauge] += read[gauge]
			}
		}
	}
	return ctx.Err()
}

// reshaping returns the stretch, from a time on, in which partitions were seen to merge or to move.
func (t *trial) reshaping(from time.Duration) window {
	w := window{from, from}
	for _, m := range t.Maps {
		if m.At <= from+mapPoll {
			continue
		}
		if w.To == from {
			w.From = m.At - mapPoll
		}
		w.To = m.At
	}
	return w
}

func (b *Season) judge(r *report.Report, trials []*trial) {
	runs := make([]*outcome, len(trials))
	for i, t := range trials {
		runs[i] = b.sort(t)
	}
	var parts [][]*outcome
	for i := range seasonParts {
		parts = append(parts, runs[i*len(runs)/seasonParts:(i+1)*len(runs)/seasonParts])
	}
	t := trials[0]
	r.Describe("%v openings on one table of %v partitions, with budgets of %v read and %v write units a second.",
		len(trials), len(t.Maps[0].Partitions), t.Tables[0].ReadBudget, t.Tables[0].WriteBudget)
	r.Describe("In each, %v requests a second go for %v to %v new hot keys in %v partition(s). Calm traffic then returns for %v, and pieces merge after %v.",
		math.Round(b.rates().hot), b.Surge, b.HotKeys, b.Pack, b.Cooling, b.MergeAfter)
	b.judgeOpeningsOverTime(r, parts)
	b.judgeMerges(r, runs)
	b.judgeGrowth(r, parts)
	checkBudget(r, trials)
	r.Sections = append(r.Sections, report.Section{Title: "All openings pooled, second by second", Marks: b.marks(), Charts: openingCharts(runs)})
}

func partName(part []*outcome) string { return part[0].Name + " to " + part[len(part)-1].Name }

// judgeOpeningsOverTime sets the last part of the season against the first.
func (b *Season) judgeOpeningsOverTime(r *report.Report, parts [][]*outcome) {
	r.Table("The openings, as the season goes on", "bystanders refused", "their p99 ms: calm", "surge", "hot keys: % of room", "s to get it", "most partitions")
	room := func(part []*outcome) spread {
		return spreadOf(part, func(o *outcome) float64 { return serveHot(o.trial, b.settled()).percentOfRoom() })
	}
	for _, part := range parts {
		bystanders := pooled(part, func(o *outcome) samples { return o.bystanders })
		r.Row(partName(part), bystanders.count(isRefused), bystanders.during(b.calm()).p99(), bystanders.during(b.surge()).p99(),
			room(part), spreadOf(part, b.timeToRoom), spreadOf(part, func(o *outcome) float64 { return float64(len(o.mapAt(b.end()).Partitions)) }))
	}
	first, last := parts[0], parts[len(parts)-1]
	if b.HotKeys > 0 {
		r.Headline("room", r.Check(room(last).median() >= roomTarget, "Hot keys still get 95% of the room in the last openings", "%v%%, after %v%% in the first", room(last), room(first)),
			"%v", math.Floor(room(last).median()))
		b.checkTimeToRoom(r, slices.Concat(parts...))
	}
	var was, is blocks
	for i := range min(len(first), len(last)) {
		was.add(first[i].bystanders, b.surge(), 1)
		is.add(last[len(last)-1-i].bystanders, b.surge(), 1)
	}
	aging := is.resample().over(was.resample())
	r.Judge(aging.atMost(slowdownLimit), "Bystanders' p99 in the last openings is at most 1.1 times that in the first", "%v", aging)
	r.Figure("last_over_first", aging.ratio)
}

// judgeMerges looks at the keys of the partitions that merged, for as long as those merged and moved.
func (b *Season) judgeMerges(r *report.Report, runs []*outcome) {
	reads, writes, both := compareKinds("bystanders'", func(name string, pick func(samples) samples) comparison {
		return compare(name, runs, func(o *outcome) (samples, window, window) {
			during := o.reshaping(b.end())
			if during.To = min(during.To, b.cooling().To); during.To <= during.From {
				during = b.cooling()
			}
			return pick(o.bystanders), b.calm(), during
		})
	})
	comparisonTable(r, "Bystanders through merges and their moves", "calm", "merges", both, reads, writes)
	stageTable(r, "calm", "merges", reads, writes)
	refused := checkServed(r, "No key that isn't hot is ever refused", pooled(runs, func(o *outcome) samples { return o.of(ordinary, bursts, steady, quiet) }))
	r.Judge(both.whole.atMost(slowdownLimit), "Bystanders' p99 rises at most 1.1 times through merges and moves", "%v, of %v requests", both.whole, both.whole.requests)
	wait := checkWait(r, "No bystander waits over 50 ms for them", reads, writes)
	r.Headline("refused", report.MetIf(refused == 0), "%v", refused)
	both.whole.headlineInterval(r, "ratio", slowdownLimit)
	r.Figure("refused", refused)
	r.Figure("ratio", both.whole.ratio)
	r.Figure("longest_wait_ms", wait)
}

// judgeGrowth sets the last part against the middle one, by when caches have filled and tombstones are being collected.
func (b *Season) judgeGrowth(r *report.Report, parts [][]*outcome) {
	fact := func(part []*outcome, name string) spread {
		return spreadOf(part, func(o *outcome) float64 { return o.Facts[name] })
	}
	held := slices.Clone(heldGauges)
	for _, role := range storeRoles {
		held = append(held, string(role))
	}
	r.Table("What the cluster holds between openings (medians)", "s to merge", "partitions", "replicas", "tombstones", "catalog bytes", "MiB: nodes", "routers", "control")
	for _, part := range parts {
		row := []any{partName(part), fact(part, mergedIn), fact(part, partitionsLeft)}
		for _, name := range held {
			row = append(row, math.Round(fact(part, name).median()))
		}
		r.Row(row...)
	}
	began, left := float64(len(parts[0][0].Maps[0].Partitions)), fact(slices.Concat(parts...), partitionsLeft).most()
	r.Headline("partitions", r.Check(left <= growthLimit*began, "The table returns to within 1.2 times its partitions", "from %v, to at most %v after any opening", began, left), "%v", left)
	r.Figure("partitions", left)
	grown := func(name string) float64 {
		return fact(parts[len(parts)-1], name).median() / fact(parts[len(parts)/2], name).median()
	}
	for _, role := range storeRoles {
		if growth := grown(string(role)); !math.IsNaN(growth) {
			r.Check(growth <= growthLimit, fmt.Sprintf("Each %v's memory stays flat", role), "%v times, from the middle of the season to its end", growth)
		}
	}
	if growth := grown(catalogGauge); !math.IsNaN(growth) {
		r.Check(growth <= growthLimit, "The catalog stays flat", "%v times, likewise", growth)
	}
}
