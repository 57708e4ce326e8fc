package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/netns"
)

// The cases of an overload. All but the first are a calm, a trigger, and the same calm again.
const (
	findCapacity = "capacity"
	squeeze      = "squeeze"
	delay        = "delay"
	blackout     = "blackout"
	slowMachine  = "slow-machine"
	burst        = "burst"
	plateau      = "plateau"
	hotKeys      = "hot-keys"
)

const (
	// Traffic takes leadIn to rise from nothing, and is judged from settled.
	leadIn, settled = 2 * time.Second, 3 * time.Second
	// doubling is the time in which the search for capacity doubles the rate, in each of its trials.
	doubling = 12 * time.Second
	// A rate that can't be held is lowered to this share of itself.
	stepDown = 0.85
	// overloadPlayers are the keys of one trial. The search for capacity has up to maxDoublings on the same tables.
	overloadPlayers, maxDoublings = 6_000_000, 15

	// The table with the hot keys has so many partitions, and this share of the ordinary traffic.
	tournamentPartitions, tournamentShare = 24, 0.2
	hotItemSize                           = 1000

	retried      = "retries"  // the group of all attempts but the first
	capacityFact = "capacity" // what a trial's rates were reckoned from
	heldFact     = "held"     // the steady rate of a trial that tests a capacity
)

// Overload is the benchmark of a cluster whose links or machines are full, or have been.
type Overload struct {
	Case string `arg:"" help:"One of those above." enum:"capacity,squeeze,delay,blackout,slow-machine,burst,plateau,hot-keys"`
	Runs int    `help:"How many runs, each on a fresh cluster." default:"1"`

	Capacity float64       `group:"Capacity" help:"Requests a second that the cluster can serve (default: find that first)." placeholder:"N"`
	From     float64       `group:"Capacity" help:"The search for it starts at this rate." default:"400"`
	UpTo     float64       `group:"Capacity" help:"It ends at this one, or once the cluster gives way." default:"50000"`
	Hold     time.Duration `group:"Capacity" help:"What it finds is lowered until it can be served for this long, flushes and compactions included; 0 takes it as found." default:"40s"`
	Within   time.Duration `group:"Capacity" help:"For capacity and recovery, a request counts as served only if that took no longer." default:"1s"`

	Calm    time.Duration `group:"The trigger" help:"Measured time before it." default:"4s"`
	For     time.Duration `group:"The trigger" help:"Its length (default: 5s, but 60s of plateau and 20s of hot-keys)." placeholder:"TIME"`
	After   time.Duration `group:"The trigger" help:"Time after it, with the load still on." default:"15s"`
	Share   float64       `group:"The trigger" help:"What a squeeze leaves of every machine's limit, and slow-machine of one's." default:"0.1"`
	Delay   time.Duration `group:"The trigger" help:"What a delay adds to every packet that a storage machine sends." default:"600ms"`
	Times   float64       `group:"The trigger" help:"A burst is so many times the calm load; plateau and hot-keys, so many times capacity." default:"3"`
	HotKeys int           `group:"The trigger" help:"How many keys are hot, each with 1/rank of the heat." default:"300"`

	Load            float64       `group:"Traffic" help:"The calm load, as a share of capacity." default:"0.7"`
	Tables          int           `group:"Traffic" help:"Tables, each with 1/rank of it." default:"600"`
	TotalPartitions int           `group:"Traffic" help:"Their partitions in all, at the least." default:"2000"`
	Reads           float64       `group:"Traffic" help:"Its share of strong reads; the rest are puts of new items." default:"0.7"`
	ItemSizes       []int         `group:"Traffic" help:"Sizes in bytes, of which each item has one." default:"128,256,256,256,512,512,900,900,2000,6000"`
	Retries         int           `group:"Traffic" help:"How often every client tries again."`
	RetryWait       time.Duration `group:"Traffic" help:"Its pause after a refusal." default:"2ms"`
	Patience        time.Duration `group:"Traffic" help:"It also tries again if it has no answer in this time; 0 waits." default:"0s"`

	Limits `embed:""`
	Metric []string `group:"Output" help:"Also plot this series of /metrics, summed over the members." sep:"none" placeholder:"SERIES"`
	Watch  []string `group:"A running cluster" help:"Read these members' metrics. Give each to only one machine." placeholder:"HOST:PORT" json:"-"`
	Flags  `embed:"" json:"-"`
}

var overloadPresets = presets{
	{"retries", "--retries=9 --patience=1s", "Every client tries ten times: 2 ms after a refusal, and after a second without an answer."},
	{"tiny", "--nodes=3 --storage-machines=3 --routers=4 --packets=300 --tables=100 --total-partitions=300 --from=25", "Three nodes, which need about one core."},
}

// Help lists the cases and the presets.
func (*Overload) Help() string {
	return `Cases:

	capacity       A rising rate finds the most of which 99% is served.
	squeeze        Every storage machine is left with a part of its limit.
	delay          All that they send is late.
	blackout       Nothing reaches them or leaves them.
	slow-machine   One of them is squeezed.
	burst          The load is tripled.
	plateau        The load is several times capacity, for a minute.
	hot-keys       The same, but the excess is a tournament's hot keys.

` + overloadPresets.help()
}

// BeforeResolve applies the presets.
func (*Overload) BeforeResolve(cli *kong.Context) error { return overloadPresets.apply(cli) }

// Run runs the benchmark. With a cluster of its own, it does so in a network of its own.
func (b *Overload) Run(ctx context.Context, cli *kong.Context, s Subject) error {
	if !b.own() || netns.Inside() {
		return run(ctx, cli, s, b)
	}
	if err := cmp.Or(b.checkShared(), b.check()); err != nil {
		return err
	}
	return netns.Reexec(ctx)
}

func (b *Overload) check() error {
	whole := func(d time.Duration) bool { return d > 0 && d%time.Second == 0 }
	return cmp.Or(
		need(b.Runs > 0 && b.Tables > 0 && b.HotKeys > 0 && min(b.Load, b.Share, b.From) > 0 && min(b.Within, b.Delay) > 0,
			"--runs, --tables, --hot-keys, --load, --share, --from, --within and --delay must be positive"),
		need(b.Hold == 0 || whole(b.Hold), "--hold must be whole seconds"),
		need(whole(b.Calm) && whole(b.length()) && whole(b.After), "--calm, --for and --after must be whole seconds"),
		need(b.TotalPartitions >= b.Tables && b.UpTo > b.From && b.Times > b.Load, "--total-partitions must be at least --tables, --up-to over --from, and --times over --load"),
		need(isShare(b.Reads) && 0 <= b.Retries && b.Retries < math.MaxUint8, "--reads must be from 0 to 1, and --retries from 0 to 254"),
		need(b.Machines == 1 || b.Case == findCapacity || b.Capacity > 0, "load from several machines needs --capacity"),
		need(b.own() || b.Runs == 1, "a running cluster takes one run at a time"),
		checkSizes(b.ItemSizes...), b.checkLimits(b.Nodes),
	)
}

func (b *Overload) length() time.Duration {
	return cmp.Or(b.For, map[string]time.Duration{plateau: time.Minute, hotKeys: 20 * time.Second}[b.Case], 5*time.Second)
}

func (b *Overload) before() window { return window{settled, settled + b.Calm} }
func (b *Overload) during() window { return window{b.before().To, b.before().To + b.length()} }
func (b *Overload) after() window  { return window{b.during().To, b.during().To + b.After} }

func (b *Overload) play(ctx context.Context, r *rig) (err error) {
	var site *cappedSite // nil for a running cluster
	if b.own() {
		if site, err = newCappedSite(r, b.Limits); err != nil {
			return err
		}
	}
	capacity := b.Capacity
	if capacity == 0 || b.Case == findCapacity {
		if capacity, err = b.search(ctx, r, site); err != nil || b.Case == findCapacity {
			return err
		}
		if math.IsNaN(capacity) {
			return fmt.Errorf("not even %v requests a second were served: lower --from", b.From)
		}
		r.progress.say("capacity is %.0f requests a second", capacity)
	}
	for i := range b.Runs {
		if err := b.playOnce(ctx, r, site, fmt.Sprintf("run %d", i+1), capacity); err != nil {
			return err
		}
	}
	return nil
}

// search raises the rate until the cluster gives way. One machine of several can't tell when that is, and goes on to the end.
func (b *Overload) search(ctx context.Context, r *rig, site *cappedSite) (capacity float64, err error) {
	tables := b.tables(r, b.UpTo)
	if err := site.start(ctx, r); err != nil {
		return 0, err
	}
	if err := r.introduceTables(ctx, tables); err != nil {
		return 0, err
	}
	for rate := b.From; rate < b.UpTo && len(r.trials) < maxDoublings; rate *= 2 {
		top := min(2*rate, b.UpTo)
		t := r.newTrial(fmt.Sprintf("from %.0f to %.0f a second", rate, top), settled+doubling)
		t.addStream(b.players(t, background, tables, load.Ramp{{}, {At: leadIn, Rate: rate}, {At: settled, Rate: rate}, {At: t.Plan.Duration, Rate: top}}))
		if err := b.send(ctx, r, site, t); err != nil {
			return 0, err
		}
		if b.Machines == 1 && !b.keptUp(t, window{t.Plan.Duration - capacitySpan, t.Plan.Duration}) {
			break
		}
	}
	if b.Machines == 1 && b.Hold > 0 {
		err = b.hold(ctx, r, site, tables)
	}
	return b.capacityOf(r.trials), err
}

// hold tries the rate that was found, and then lower ones, until one lasts. A ramp is over before the work that it puts off falls due.
func (b *Overload) hold(ctx context.Context, r *rig, site *cappedSite, tables []client.Table) error {
	for rate := b.capacityOf(r.trials); rate >= b.From && len(r.trials) < maxDoublings; rate = math.Round(stepDown * rate) {
		t := r.newTrial(fmt.Sprintf("at %.0f a second", rate), settled+b.Hold)
		t.Facts[heldFact] = rate
		t.addStream(b.players(t, background, tables, load.Ramp{{}, {At: leadIn, Rate: rate}}))
		if err := b.send(ctx, r, site, t); err != nil || b.held(t) {
			return err
		}
	}
	return nil
}

func (b *Overload) playOnce(ctx context.Context, r *rig, site *cappedSite, name string, capacity float64) error {
	if err := site.start(ctx, r); err != nil {
		return err
	}
	t := r.newTrial(name, b.after().To)
	t.Facts[capacityFact] = capacity
	calm := b.Load * capacity
	height := cmp.Or(map[string]float64{burst: b.Times * calm, plateau: b.Times * capacity}[b.Case], calm)
	if b.Case == hotKeys {
		b.addTournament(r, t, tournamentShare*calm, b.Times*capacity-calm)
		calm *= 1 - tournamentShare
		height = calm
	}
	t.addStream(b.players(t, background, b.tables(r, height), b.step(calm, height)))
	for i := range t.Plan.Streams {
		s := &t.Plan.Streams[i]
		s.Retries, s.RetryWait, s.Patience = b.Retries, b.RetryWait, b.Patience
		s.Protected = b.Case == hotKeys && s.Name != hot
	}
	if err := r.introduceTables(ctx, t.Tables); err != nil {
		return err
	}
	return b.send(ctx, r, site, t, b.trigger(r, site))
}

// step returns a rate that is calm but for the trigger's time.
func (b *Overload) step(calm, height float64) load.Ramp {
	w := b.during()
	return load.Ramp{{}, {At: leadIn, Rate: calm}, {At: w.From, Rate: calm}, {At: w.From, Rate: height}, {At: w.To, Rate: height}, {At: w.To, Rate: calm}}
}

// tables have budgets of twice the rate, so that no budget spares the cluster any work.
func (b *Overload) tables(r *rig, rate float64) []client.Table {
	many := ManyTables{Tables: b.Tables, TotalPartitions: b.TotalPartitions, Rate: rate, TableSkew: 1}
	return many.manyTables(func(rank int) string { return r.tableName(strconv.Itoa(rank)) }, unitsOf(b.Reads, b.ItemSizes...), b.Ceiling)
}

// players adds the tables to the trial, and returns ordinary traffic to them, on keys that no other trial of theirs uses.
func (b *Overload) players(t *trial, name string, tables []client.Table, rate load.Ramp) load.Stream {
	s := load.Stream{
		Name: name, Table: len(t.Tables), Tables: len(tables), Skew: 1, Sizes: b.ItemSizes, Reads: b.Reads, Rate: rate,
		Players: overloadPlayers, FirstPlayer: overloadPlayers * uint32(t.Plan.Seed%maxDoublings),
	}
	for _, table := range tables {
		t.addTable(table)
	}
	return s
}

// addTournament adds a table whose budget and ceilings have room for all that its hot keys ask.
func (b *Overload) addTournament(r *rig, t *trial, playersRate, hotRate float64) {
	table := tableFor(r.tableName("tournament"), (playersRate+hotRate)/backgroundLoad, unitsOf(b.Reads, b.ItemSizes...))
	table.Partitions = max(tournamentPartitions, 2*(table.ReadBudget+table.WriteBudget)/b.Ceiling+1)
	t.addStream(b.players(t, ordinary, []client.Table{table}, b.step(playersRate, playersRate)))
	t.addStream(load.Stream{
		Name: hot, Keys: sequence(overloadPlayers*maxDoublings, b.HotKeys), Skew: 1, Sizes: []int{hotItemSize}, Reads: b.Reads, Rate: b.step(0, hotRate),
	})
}

// introduceTables creates the tables, and has every router use each, so that control is off the requests' path.
func (r *rig) introduceTables(ctx context.Context, tables []client.Table) error {
	const callers = 64
	if err := r.createTables(ctx, tables); err != nil {
		return err
	}
	store, err := r.subject.Driver(r.Target)
	if err != nil {
		return err
	}
	defer store.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(callers)
	for _, table := range tables {
		group.Go(func() error { return load.Introduce(ctx, store, table.Name, len(r.Target.Endpoints)) })
	}
	return group.Wait()
}

// send plays the trial within the site's limits, and keeps its digest.
func (b *Overload) send(ctx context.Context, r *rig, site *cappedSite, t *trial, scripts ...script) error {
	if err := r.fillTrials(ctx, t); err != nil {
		return err
	}
	if err := site.limitAll(1); err != nil {
		return err
	}
	t.stalls = true
	addresses := slices.Clone(b.Watch)
	for _, p := range r.Processes {
		addresses = append(addresses, p.Metrics)
	}
	if err := r.play(ctx, t, append(scripts, watchVitals(t, addresses, b.Metric, site))...); err != nil {
		return err
	}
	condenseByStream(t)
	return nil
}

// condenseByStream replaces the trial's samples with their digest, in which retries are a group apart.
func condenseByStream(t *trial) {
	t.Digest = digest{}
	for i := range t.Samples {
		group := t.Plan.Streams[t.Samples[i].Stream].Name
		if !isFirst(&t.Samples[i]) {
			group = retried
		}
		t.Digest.note(group, t.Samples[i:i+1])
	}
	t.Samples, t.Tables, t.Plan.Tables = nil, nil, nil
}

// trigger makes the case's fault, if it has one. In a running cluster that is left to the operator.
func (b *Overload) trigger(r *rig, site *cappedSite) script {
	return func(ctx context.Context, clock clock) error {
		w := b.during()
		if !slices.Contains([]string{squeeze, delay, blackout, slowMachine}, b.Case) {
			return nil
		}
		if site == nil {
			at := func(d time.Duration) string { return time.Time(clock).Add(d).Format("15:04:05.000") }
			r.progress.say("make the %s last from %s to %s", b.Case, at(w.From), at(w.To))
			return nil
		}
		if !clock.waitUntil(ctx, w.From) {
			return nil
		}
		ctx, cancel := context.WithDeadline(ctx, time.Time(clock).Add(w.To))
		defer cancel()
		switch b.Case {
		case delay:
			return inflict(ctx, site.machines, func(m *netns.Machine) (func() error, error) { return m.Delay(b.Delay) })
		case blackout:
			return inflict(ctx, site.machines, (*netns.Machine).Blackout)
		case slowMachine:
			return site.squeeze(ctx, r, site.machines[len(site.machines)-1:], b.Share)
		}
		return site.squeeze(ctx, r, site.machines, b.Share)
	}
}
