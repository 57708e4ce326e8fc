package bench

import (
	"cmp"
	"context"
	"errors"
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

// The targets of a failover.
const (
	crashLimit, silenceLimit = 300.0, 1500.0 // ms until the victim's partitions serve again
	aloneMargin              = 50.0          // ms after them, for a hot key that is alone in its partition
	neighbourLimit           = 1.2           // of the p99 before the fault
)

const (
	// Ballast is in items of this size, in a table of so many partitions.
	ballastSize, ballastPartitions = 16_000, 96
	// rebuildPoll is how often a rebuild's progress is asked for.
	rebuildPoll = 500 * time.Millisecond

	rebuildBegan, rebuildEnded = "rebuild began", "rebuild ended" // facts, in seconds since the start
)

// Failover is the benchmark of a leader that fails in the middle of a surge.
type Failover struct {
	Runs    int           `help:"How many runs, each on a fresh cluster." default:"3"`
	Fault   string        `group:"The fault" help:"What happens to the node: crash, pause, cut or none." enum:"crash,pause,cut,none" default:"crash"`
	Strike  string        `group:"The fault" help:"Which node: the leader of the hottest key (hot), or the one that holds the table's pool (pool)." enum:"hot,pool" default:"hot"`
	FaultAt time.Duration `group:"The fault" help:"How long into the surge." default:"10s"`
	Ballast int           `group:"The fault" help:"Store so many MB first, and also judge the time in which the node's replicas are rebuilt." placeholder:"MB"`
	Alone   bool          `group:"The fault" help:"Give the hottest key a partition to itself, and send the keys that aren't hot through only the first router."`
	Victim  string        `group:"The fault" help:"In a running cluster: put the hot keys on this node, and say when to make it fail by other means." placeholder:"HOST:PORT"`
	Opening `embed:""`
	Flags   `embed:"" json:"-"`
}

var failoverPresets = presets{
	{"crash", "--fault=crash", "The leader is killed. This is the default."},
	{"pause", "--fault=pause", "It freezes, with its connections open."},
	{"cut", "--fault=cut", "It is cut off from every other process."},
	{"no-fault", "--fault=none", "Nothing happens to it, which shows how large a ratio comes about by itself."},
	{"sudden", "--polite=true --patience=20ms", "Clients retry only what goes unanswered, so their storm starts with the fault."},
	{"alone", "--alone=true --hot-keys=1 --steady=0 --routers=4 --retries=0", "One hot key has its partition to itself, and three routers see nothing else."},
	{"rebuild", "--ballast=600 --control-flag=--grace=3s --surge=40s", "It stays down, and its replicas are rebuilt elsewhere."},
	{"pool", "--strike=pool --overload=2 --pack=4 --reshape=on --surge=24s", "The pool's node fails after the splits, with the budget used up."},
	{sdkPreset.name, sdkPreset.flags + " --retries=0 --patience=0s", sdkPreset.about},
}

// Help lists the presets.
func (*Failover) Help() string { return failoverPresets.help() }

// BeforeResolve applies the presets.
func (*Failover) BeforeResolve(cli *kong.Context) error { return failoverPresets.apply(cli) }

// Run runs the benchmark.
func (b *Failover) Run(ctx context.Context, cli *kong.Context, s Subject) error {
	return run(ctx, cli, s, b)
}

func (b *Failover) check() error {
	return cmp.Or(
		need(b.Runs > 0 && b.HotKeys > 0 && b.Ballast >= 0, "--runs and --hot-keys must be positive"),
		need(b.Ramp < b.FaultAt && b.FaultAt+onset <= b.Surge, "--fault-at must be after --ramp, and 2 s before the end of --surge"),
		need(b.own() == (b.Victim == ""), "a running cluster needs --victim, and a cluster of its own takes none"),
		need(b.own() || b.Runs == 1 && b.Pack > 0, "--victim needs --runs=1, and hot keys that are packed"),
		need(!b.Alone || b.own() && b.Strike == "hot", "--alone needs a cluster of its own, and --strike=hot"),
		b.checkShape(),
	)
}

func (b *Failover) play(ctx context.Context, r *rig) error {
	for i := range b.Runs {
		if err := r.start(ctx, b.Fault == cut); err != nil {
			return err
		}
		if b.own() && r.members == nil {
			return fmt.Errorf("%s can't be made to fail", r.Description)
		}
		if err := b.playOnce(ctx, r, fmt.Sprintf("run %d", i+1)); err != nil {
			return err
		}
	}
	return nil
}

func (b *Failover) playOnce(ctx context.Context, r *rig, name string) error {
	t, err := b.prepare(ctx, r, name)
	if err != nil {
		return err
	}
	order := shuffled(t)
	if b.Victim != "" {
		order = slices.DeleteFunc(order, func(i int) bool { return t.Maps[0].Partitions[i].Leader != b.Victim })
		if len(order) == 0 {
			return fmt.Errorf("%s leads none of the table's partitions", b.Victim)
		}
	}
	if err := b.plan(ctx, r, t, order); err != nil {
		return err
	}
	if err := b.addBallast(ctx, r, t); err != nil {
		return err
	}
	if b.Alone {
		if err := setApart(ctx, r, t); err != nil {
			return err
		}
	}
	return b.Opening.play(ctx, r, t, b.fail(r, t))
}

// setApart leaves the hottest key alone in its partition, and at all routers but the first. Those
// then have only its requests, which they soon give up on, from which to learn that its leader is gone.
func setApart(ctx context.Context, r *rig, t *trial) error {
	for i := range t.Plan.Streams {
		if s := &t.Plan.Streams[i]; s.Name != hot {
			s.Routers = 1
		}
	}
	first := client.New(r.Target.Endpoints[:1], r.Target.AccessKey, r.Target.SecretKey)
	r.Catalog = first // describing a table asks its nodes too
	hash := t.Hashes[t.stream(hot).Keys[0]]
	return errors.Join(first.Split(ctx, t.Tables[0].Name, hash), first.Split(ctx, t.Tables[0].Name, hash+1))
}

func (b *Failover) addBallast(ctx context.Context, r *rig, t *trial) error {
	if b.Ballast == 0 {
		return nil
	}
	table := client.Table{Name: r.tableName("ballast"), ReadBudget: 1, WriteBudget: ballastPartitions*r.Ceiling/2 - 1, Fixed: true}
	if err := r.CreateTable(ctx, table); err != nil {
		return err
	}
	index := t.addTable(table)
	return r.fill(ctx, &t.Plan, load.Stream{Table: index, Keys: sequence(0, b.Ballast*1e6/ballastSize), Sizes: []int{ballastSize}})
}

func (b *Failover) fail(r *rig, t *trial) script {
	return func(ctx context.Context, clock clock) error {
		at, hash := b.surgeAt()+b.FaultAt, t.Hashes[t.stream(hot).Keys[0]]
		if b.Strike == "pool" {
			hash = 0 // the leader of the lowest range keeps the pool
		}
		if b.Victim != "" {
			t.Victim, t.FaultAt = b.Victim, at
			r.progress.say("make %s fail at %s", b.Victim, time.Time(clock).Add(at).Format("15:04:05.000"))
		} else if _, err := r.strike(ctx, clock, t, b.Fault, hash, at); err != nil {
			return err
		}
		if b.Ballast > 0 && clock.waitUntil(ctx, at) {
			watchRebuild(ctx, clock, r, t)
		}
		return nil
	}
}

// watchRebuild notes when the victim's replicas began to be replaced, and when none was left.
func watchRebuild(ctx context.Context, clock clock, r *rig, t *trial) {
	most := 0
	for previous := clock.now(); clock.waitUntil(ctx, previous+rebuildPoll); previous = clock.now() {
		left, err := replicasOn(ctx, r, t)
		if err != nil {
			continue
		}
		if _, begun := t.Facts[rebuildBegan]; left < most && !begun {
			t.Facts[rebuildBegan] = previous.Seconds()
		}
		if most = max(most, left); left == 0 {
			t.Facts[rebuildEnded] = clock.now().Seconds()
			return
		}
	}
}

func replicasOn(ctx context.Context, r *rig, t *trial) (n int, err error) {
	for _, table := range t.Tables {
		partitions, err := r.Partitions(ctx, table.Name)
		if err != nil {
			return 0, err
		}
		for _, p := range partitions {
			if slices.Contains(p.Replicas, t.Victim) {
				n++
			}
		}
	}
	return n, nil
}

// An aftermath is one run's measured keys, sorted by who led their partition before the fault.
type aftermath struct {
	*outcome
	before, after window
	struck        samples // the victim led them
	struckBeside  samples // those of them that shared a partition with a hot key
	spared        samples // it didn't
	withHeir      samples // those of them whose leader took over a hot partition
	untouched     samples // and those that the victim had no replica of
	leaderless    samples // hot keys' attempts at the victim's partitions, from the fault until those served again
	servedAgain   float64 // ms
}

func (b *Failover) sortAftermath(t *trial) *aftermath {
	a := &aftermath{outcome: b.sort(t), before: window{b.plateau().From, t.FaultAt}, after: window{t.FaultAt, t.Plan.Duration}}
	m := t.mapAt(t.FaultAt)
	heated := heatedBy(t, m, t.stream(hot).Keys)
	heirs := heirsOf(t, m, heated)
	partition := func(s *load.Sample) int { return m.find(t.Hashes[s.Key]) }
	leader := func(s *load.Sample) string { return m.Partitions[partition(s)].Leader }

	measured := t.of(ordinary, bursts, steady)
	a.struck = measured.where(func(s *load.Sample) bool { return leader(s) == t.Victim })
	a.struckBeside = a.struck.where(func(s *load.Sample) bool { return heated[partition(s)] })
	a.spared = measured.where(func(s *load.Sample) bool { return leader(s) != t.Victim })
	a.withHeir = a.spared.where(func(s *load.Sample) bool { return heirs[leader(s)] })
	a.untouched = a.spared.where(func(s *load.Sample) bool { return !slices.Contains(m.Partitions[partition(s)].Replicas, t.Victim) })

	// The longest wait alone would miss the part of an outage before anybody asked. So take the later of
	// it and the first answer, to a request sent after the fault, from the slowest of the hot partitions.
	firstAnswers := map[int]time.Duration{}
	for _, s := range a.struckBeside.where(func(s *load.Sample) bool { return s.Sent > t.FaultAt }) {
		first := cmp.Or(firstAnswers[partition(&s)], t.Plan.Duration)
		if isDone(&s) {
			first = min(first, s.Done)
		}
		firstAnswers[partition(&s)] = first
	}
	a.servedAgain = a.struck.where(func(s *load.Sample) bool { return s.Done > t.FaultAt }).longestWait()
	for _, first := range firstAnswers {
		if b.Reshape == "off" { // a split can leave a partition too narrow for anybody to ask
			a.servedAgain = max(a.servedAgain, milliseconds(first-t.FaultAt))
		}
	}
	outage := window{t.FaultAt, t.FaultAt + time.Duration(a.servedAgain*float64(time.Millisecond))}
	a.leaderless = a.hot.where(func(s *load.Sample) bool { return leader(s) == t.Victim && s.Done > outage.From && s.Sent < outage.To })
	return a
}

// heirsOf returns the nodes that were first seen to lead the victim's hot partitions after it.
func heirsOf(t *trial, before partitionMap, heated []bool) map[string]bool {
	heirs := map[string]bool{}
	for i, p := range before.Partitions {
		if !heated[i] || p.Leader != t.Victim {
			continue
		}
		for _, m := range t.Maps {
			if heir := m.Partitions[m.find(p.FirstHash)].Leader; m.At > t.FaultAt && heir != "" && heir != t.Victim {
				heirs[heir] = true
				break
			}
		}
	}
	return heirs
}

func (b *Failover) judge(r *report.Report, trials []*trial) {
	runs, outcomes := make([]*aftermath, len(trials)), make([]*outcome, len(trials))
	for i, t := range trials {
		runs[i] = b.sortAftermath(t)
		outcomes[i] = runs[i].outcome
	}
	b.describe(r, trials)
	whom := map[string]string{"hot": "the leader of the hottest key", "pool": "the node that holds the table's pool"}[b.Strike]
	what := "comes a " + b.Fault + " of"
	if b.Fault == noFault {
		what = "nothing happens to"
	}
	r.Describe("%v into the surge %v %v.", b.FaultAt, what, whom)
	if b.Patience > 0 {
		r.Describe("Hot keys' clients also retry after %v without an answer.", b.Patience)
	}

	b.judgeGroups(r, runs)
	b.judgeOutage(r, runs)
	if b.Alone {
		judgeAlone(r, runs)
	}
	checkBudget(r, trials)
	addTimelines(r, outcomes, []report.Mark{{Second: b.surgeAt().Seconds(), Label: "surge"}, {Second: (b.surgeAt() + b.FaultAt).Seconds(), Label: b.Fault}})
	p := plotter{trials[0], len(runs)}
	r.Sections[0].Charts = slices.Insert(r.Sections[0].Charts, 0,
		chart("Longest wait in the victim's partitions, ms", p.line("keys that aren't hot", pooled(runs, func(a *aftermath) samples { return a.struck }), samples.longestWait)),
		chart("p99 in the partitions that it didn't lead, ms",
			p.line("all", pooled(runs, func(a *aftermath) samples { return a.spared }), samples.p99),
			p.line("on the new leader's node", pooled(runs, func(a *aftermath) samples { return a.withHeir }), samples.p99)))
}

func (b *Failover) judgeGroups(r *report.Report, runs []*aftermath) {
	group := func(name string, of func(*aftermath) samples) comparison {
		return compare(name, runs, func(a *aftermath) (samples, window, window) { return of(a), a.before, a.after })
	}
	struck := group("the victim's partitions", func(a *aftermath) samples { return a.struck })
	beside := group("its hot partitions", func(a *aftermath) samples { return a.struckBeside })
	elsewhere := group("quiet table, partly the victim's", func(a *aftermath) samples { return a.quiet })
	reads, writes, both := compareKinds("other partitions'", func(name string, pick func(samples) samples) comparison {
		return group(name, func(a *aftermath) samples { return pick(a.spared) })
	})
	spared := []comparison{reads, writes, group("the new leader's node", func(a *aftermath) samples { return a.withHeir })}
	// A group that has lost a follower must wait for the other, where it used to wait for the quicker of two. These haven't.
	untouched := []comparison{
		group("reads with no replica lost", func(a *aftermath) samples { return a.untouched.where(isRead) }),
		group("writes with no replica lost", func(a *aftermath) samples { return a.untouched.where(isWrite) }),
	}
	rebuilding := compare("other partitions during the rebuild", runs, func(a *aftermath) (samples, window, window) {
		if b.Ballast == 0 {
			return nil, a.before, a.after
		}
		return a.spared, a.before, a.rebuild()
	})
	comparisonTable(r, "Keys that aren't hot", "before", "fault",
		slices.Concat([]comparison{struck, beside}, spared, untouched, []comparison{rebuilding, elsewhere})...)
	stageTable(r, "before", "after", reads, writes)

	struckRefused := checkServed(r, "No key that isn't hot is refused in the victim's partitions", struck.measured())
	othersRefused := checkServed(r, "Nor in any other", pool(both.measured(), elsewhere.measured()))
	r.Figure("struck_refused", struckRefused)
	r.Figure("others_refused", othersRefused)
	for i, c := range append(spared, rebuilding) {
		c.checkSlowdown(r, neighbourLimit)
		name := []string{"read", "write", "heir", "rebuild"}[i]
		r.Figure(name+"_ratio", c.whole.ratio)
		r.Figure(name+"_ratio_first_2s", c.onset.ratio)
	}
	r.Figure("untouched_read_ratio", untouched[0].whole.ratio)
	r.Figure("untouched_write_ratio", untouched[1].whole.ratio)

	r.Headline("refused", report.MetIf(struckRefused+othersRefused == 0), "%v", struckRefused+othersRefused)
	both.whole.headlineInterval(r, "ratio", neighbourLimit)
	both.onset.headline(r, "first-2s", neighbourLimit)
	r.Headline("where", report.Met, "%v", culprit(reads, writes))
}

// rebuild returns the window of the rebuild, which is empty if none began.
func (a *aftermath) rebuild() window {
	at := func(fact string) time.Duration {
		return cmp.Or(time.Duration(a.Facts[fact]*float64(time.Second)), a.Plan.Duration)
	}
	return window{at(rebuildBegan), at(rebuildEnded)}
}

func (b *Failover) judgeOutage(r *report.Report, runs []*aftermath) {
	r.Table("Each run", "served again, ms", "hot attempts a second: before", "first 2 s", "hot keys' longest wait, ms", "% of room after", "% of budget", "cores")
	for _, a := range runs {
		attempts := func(w window) float64 { return math.Round(float64(len(a.hot.during(w))) / w.seconds()) }
		r.Row(a.Name, a.servedAgain, attempts(a.before), attempts(window{a.FaultAt, a.FaultAt + onset}), a.hot.during(a.after).longestWait(),
			serveHot(a.trial, window{a.FaultAt + onset, a.after.To}).percentOfRoom(), a.budgetUsed(), a.cores())
	}
	limit, again := silenceLimit, spreadOf(runs, func(a *aftermath) float64 { return a.servedAgain })
	if b.Fault == crash {
		limit = crashLimit
	}
	verdict := r.Check(again.most() <= limit, report.Sprintf("The victim's partitions serve again within %v ms", limit), "%v ms", again)
	r.Headline("served-again", verdict, "%v", math.Round(again.most()))
	checkHotAnswers(r, "Meanwhile a hot key's request is answered within 50 ms", pooled(runs, func(a *aftermath) samples { return a.leaderless }))
	r.Figure("served_again_ms", again.median())
	r.Figure("served_again_worst_ms", again.most())

	took := spreadOf(runs, func(a *aftermath) float64 {
		if a.Facts[rebuildEnded] == 0 {
			return math.NaN()
		}
		return a.rebuild().seconds()
	})
	if b.Ballast > 0 {
		r.Check(took.most() >= 0, "The victim's replicas are rebuilt before the run ends", "in %v s, of a cluster that held %v MB", took, b.Ballast)
	}
	r.Figure("rebuild_s", took.median())
}

// hottestServedAgain returns, for each router, the milliseconds from the fault until it first served a later request for the hottest key.
func (a *aftermath) hottestServedAgain() (byRouter spread) {
	key, first := a.stream(hot).Keys[0], map[uint8]time.Duration{}
	for _, s := range a.hot.where(func(s *load.Sample) bool { return s.Key == key && s.Sent > a.FaultAt }) {
		first[s.Router] = cmp.Or(first[s.Router], a.Plan.Duration)
		if isDone(&s) {
			first[s.Router] = min(first[s.Router], s.Done)
		}
	}
	for _, router := range slices.Sorted(maps.Keys(first)) {
		byRouter = append(byRouter, milliseconds(first[router]-a.FaultAt))
	}
	return byRouter
}

func judgeAlone(r *report.Report, runs []*aftermath) {
	r.Table("Served again, ms", "keys that aren't hot", "the hottest key, router by router")
	for _, a := range runs {
		r.Row(a.Name, a.servedAgain, fmt.Sprintf("%.0f", []float64(a.hottestServedAgain())))
	}
	slowest := spreadOf(runs, func(a *aftermath) float64 { return a.hottestServedAgain().most() })
	behind := spreadOf(runs, func(a *aftermath) float64 { return a.hottestServedAgain().most() - a.servedAgain })
	verdict := r.Check(behind.most() <= aloneMargin, "The hottest key is served again within 50 ms of the others, through every router", "after %v ms", slowest)
	r.Headline("hot-again", verdict, "%v", math.Round(slowest.most()))
	r.Figure("hot_served_again_ms", slowest.median())
	r.Figure("hot_served_again_worst_ms", slowest.most())
}
