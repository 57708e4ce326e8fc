package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

// The streams of the benchmark of transactions.
const (
	plainUpdates = "updates"
	within       = "one-partition"
	across       = "two-partitions"
	entering     = "entries"
	playing      = "players"
)

// partnersSlowdown is the target for the plain requests of players who are paying into a hot item.
const partnersSlowdown = 2

// slowdowns are the targets for a transaction of two small items: its median, as a multiple of an update's.
var slowdowns = map[string]float64{within: 1.2, across: 2.5}

// Transactions is the benchmark of transfers of gold. After each run, every account's balance is checked against the answers.
type Transactions struct {
	Runs       int     `help:"How many runs, each on a fresh table." default:"3"`
	Combine    string  `group:"The table" help:"Its tag heatsink:combine-writes." enum:"on,off" default:"off"`
	Room       float64 `group:"The table" help:"Its budgets, as a multiple of all that is asked of them in the surge." default:"1.5"`
	Transfers  float64 `group:"The traffic" help:"Transactions a second within one partition, in the surge. As many span two, and as many plain updates are made."`
	Items      int     `group:"The traffic" help:"The items in each of those transactions." default:"2"`
	Size       int     `group:"The traffic" help:"The bytes that they store in each item, besides its gold." default:"0"`
	Entries    float64 `group:"The traffic" help:"Transactions a second, in the surge, in each of which another player pays into the same prize pool."`
	Entrants   int     `group:"The traffic" help:"So many players make those entries, in turn (default: each enters once)." placeholder:"N"`
	OwnRate    float64 `group:"The traffic" help:"Strong reads and updates of those players' own items a second, throughout."`
	BesideRate float64 `group:"The traffic" help:"Requests a second to other keys of the pool's partition, throughout." default:"100"`
	OtherRate  float64 `group:"The traffic" help:"Requests a second to the whole table, throughout." default:"2000"`

	Phases    `embed:""`
	Baselines `embed:""`
	Flags     `embed:"" json:"-"`
}

var transactionPresets = presets{
	{"latency", "--transfers=50 --calm=1s --surge=10s --baseline-every=0", "Transactions of two items, in one partition and in two, are timed beside plain updates."},
	{"prize-pool", "--entries=2500 --surge=2s --combine=on --game-servers=50", "5,000 players enter in 2 s, and each pays into one pool."},
	{"hot-pool", "--entries=2500 --entrants=250 --own-rate=500 --surge=4s", "250 players keep trying to pay into a pool that is ten times over its ceiling, while they read and write their own items."},
	{"100-items", "--items=100 --transfers=5 --ceiling=10000", "With latency: as many items as a transaction can have."},
	{"4-mb", "--items=10 --size=400000 --transfers=1 --ceiling=100000 --room=4", "With latency: as many bytes."},
	sdkPreset,
}

// Help lists the presets.
func (*Transactions) Help() string { return transactionPresets.help() }

// BeforeResolve applies the presets.
func (*Transactions) BeforeResolve(cli *kong.Context) error { return transactionPresets.apply(cli) }

// Run runs the benchmark.
func (b *Transactions) Run(ctx context.Context, cli *kong.Context, s Subject) error {
	return run(ctx, cli, s, b)
}

func (b *Transactions) check() error {
	return cmp.Or(
		need(b.Transfers+b.Entries > 0 && min(b.Transfers, b.Entries) >= 0, "choose the --preset latency or prize-pool, or give --transfers or --entries"),
		need(3*b.Transfers+b.Entries <= generatorRate && b.Machines == 1, "one generator must send all transactions: at most 40,000 a second, from one machine"),
		need(b.Runs > 0 && min(b.Room, b.BesideRate, b.OtherRate) > 0, "counts and rates must be positive"),
		need(b.WarmUp >= 0 && b.Calm > 0 && b.Surge > 0, "--calm and --surge must be positive"),
		need(b.Entrants >= 0 && b.OwnRate >= 0 && (b.OwnRate == 0 || b.Entries > 0), "--entrants and --own-rate can't be negative, and --own-rate needs --entries"),
		need(2 <= b.Items && b.Items <= 100, "--items must be from 2 to 100"),
		need(0 <= b.Size && b.Size <= 400_000 && b.Items*b.Size <= 4_000_000, "--size can be at most 400,000, and 4,000,000 for all of a transaction's items"),
	)
}

func (b *Transactions) play(ctx context.Context, r *rig) error {
	return playAlone(ctx, r, b.interleave("run", b.Runs), func(round round) (*trial, []script, error) {
		t := r.newTrial(round.name, b.end())
		if b.GameServers > 0 {
			t.Plan.Duration += crowdTail
		}
		t.Baseline, t.Metered = round.baseline, b.surge()
		t.audit = func() error { return checkBalances(ctx, r, t) }
		return t, nil, b.prepare(ctx, r, t)
	})
}

func (b *Transactions) prepare(ctx context.Context, r *rig, t *trial) error {
	quiet, trade, entry := b.BesideRate+b.OtherRate+b.OwnRate, load.Transfers{Each: b.Items - 1, Bytes: b.Size}, load.Transfers{Each: 1}
	written := b.Transfers*float64(1+2*trade.Units()) + b.Entries*float64(entry.Units()) + (1-quietReads)*quiet
	t.addTable(client.Table{
		Name: r.tableName("gold"), ReadBudget: int(b.Room*quietReads*quiet) + 1, WriteBudget: int(b.Room*written) + 1, CombineWrites: b.Combine == "on",
	})
	if table := &t.Tables[0]; b.Transfers > 0 { // a split would change what is measured
		table.Fixed, table.Partitions = true, max(b.Nodes, 2*(table.ReadBudget+table.WriteBudget)/b.Ceiling)
	}
	pool, err := amongQuietKeys(ctx, r, t, 1, b.BesideRate, b.OtherRate)
	if err != nil {
		return err
	}
	add := func(s load.Stream, rate float64) {
		if s.Sizes, s.Rate = []int{1}, b.step(rate); !t.Baseline {
			t.addStream(s)
		}
	}
	finder := keyFinder{rig: r, trial: t, next: load.MaxKey / 2}
	accounts := func(n int, in func(partition int) bool) []uint32 {
		keys, failure := finder.find(ctx, n, func(_, partition int) bool { return in(partition) })
		err = errors.Join(err, failure)
		return keys
	}
	if b.Entries > 0 {
		entry.Payers, entry.Payees = accounts(cmp.Or(b.Entrants, int(1.1*b.Entries*b.Surge.Seconds())+1), func(int) bool { return true }), pool
		add(load.Stream{Name: entering, Rest: load.Transfer, Transfers: entry}, b.Entries)
	}
	if b.OwnRate > 0 {
		t.addStream(load.Stream{Name: playing, Protected: true, Keys: entry.Payers, Sizes: []int{quietSize}, Reads: quietReads, Rest: load.Touch, Rate: load.Level(b.OwnRate)})
	}
	if b.Transfers > 0 {
		const turns = 23 // before an account is used again, so that transactions seldom meet
		order := shuffled(t)
		for name, places := range inOrder(map[string][2]int{within: {1, 1}, across: {2, 3}}) {
			in := func(end int) func(int) bool { return func(p int) bool { return p == order[places[end]%len(order)] } }
			trade.Payers, trade.Payees = accounts(max(turns, 5*int(b.Transfers)), in(0)), accounts(trade.Each*max(turns, 5*int(b.Transfers)), in(1))
			add(load.Stream{Name: name, Rest: load.Transfer, Transfers: trade}, b.Transfers)
		}
		add(load.Stream{Name: plainUpdates, Rest: load.Touch, FirstPlayer: load.MaxKey / 4, Players: uint32(5*b.Transfers) + 1}, b.Transfers)
	}
	return err
}

// checkBalances reads the whole table.
func checkBalances(ctx context.Context, r *rig, t *trial) error {
	c := client.New(r.Target.Endpoints, r.Target.AccessKey, r.Target.SecretKey)
	defer c.Close()
	gold := map[string]int{}
	scan := map[string]any{"TableName": t.Tables[0].Name, "ConsistentRead": true, "ProjectionExpression": "pk, gold"}
	err := scanAll(ctx, c, scan, func(text json.RawMessage) error {
		var account struct {
			Pk   struct{ S string }
			Gold struct {
				N int `json:",string"`
			}
		}
		err := json.Unmarshal(text, &account)
		gold[account.Pk.S] = account.Gold.N
		return err
	})
	if wrong := load.CheckBalances(&t.Plan, t.Samples, gold); err == nil && wrong != nil {
		return fmt.Errorf("after %s: %s", t.Name, strings.Join(wrong, "; "))
	}
	return err
}

func (b *Transactions) judge(r *report.Report, trials []*trial) {
	runs, table := withSurge(trials), trials[0].Tables[0]
	r.Describe("A table of %v partitions, with a budget of %v writes and heatsink:combine-writes %v, takes %v requests a second, and one partition of it %v more.",
		len(trials[0].Maps[0].Partitions), table.WriteBudget, b.Combine, b.OtherRate, b.BesideRate)
	r.Describe("After each run, every account's gold was found to follow from the transactions' answers.")
	if b.Entries > 0 {
		r.Describe("After %v of calm, %v players a second each pay into one item of that partition, for %v.", b.Calm, b.Entries, b.Surge)
		judgeCrowd(r, runs, entering, b.surge())
		judgeQuietKeys(r, trials, &b.Phases, crowdSlowdown)
	}
	if b.OwnRate > 0 {
		r.Describe("Those players also read and update their own items, %v times a second in all.", b.OwnRate)
		b.judgePlayers(r, trials)
	}
	if b.Transfers > 0 {
		r.Describe("For %v, it takes %v a second of each: updates, and transactions of %v items of %v bytes, in one partition and in two.", b.Surge, b.Transfers, b.Items, b.Size)
		b.judgeLatency(r, runs)
	}
	checkBudget(r, trials)
}

func (b *Transactions) judgePlayers(r *report.Report, trials []*trial) {
	reads, writes, both := compareKinds("players'", func(name string, pick func(samples) samples) comparison {
		return compare(name, trials, func(t *trial) (samples, window, window) { return pick(t.of(playing)), b.calm(), b.surge() })
	})
	comparisonTable(r, "The players' own items", "calm", "surge", both, reads, writes)
	stageTable(r, "calm", "surge", reads, writes)
	r.Figure("players_refused", checkServed(r, "No player's own request is refused", both.measured()))
	both.checkSlowdown(r, partnersSlowdown)
	both.whole.headlineInterval(r, "players", partnersSlowdown)
	r.Figure("players_ratio", both.whole.ratio)
}

func (b *Transactions) judgeLatency(r *report.Report, runs []*trial) {
	r.Table("Latency: the median run, and the range", "sent", "not served", "p50 ms", "p99 ms", "p50 over an update's")
	for _, name := range []string{plainUpdates, within, across} {
		all := pooled(runs, func(t *trial) samples { return t.of(name) })
		medians := spreadOf(runs, func(t *trial) float64 { return median(t.of(name)) })
		ratios := spreadOf(runs, func(t *trial) float64 { return median(t.of(name)) / median(t.of(plainUpdates)) })
		r.Row(name, len(all), all.count(isRefused), medians, spreadOf(runs, func(t *trial) float64 { return t.of(name).p99() }), ratios)
		r.Figure(name+"_p50_ms", medians.median())
		if limit := slowdowns[name]; limit > 0 && b.Items == 2 && b.Size == 0 {
			target := report.Sprintf("The median of %v is at most %v times an update's", name, limit)
			r.Headline(name, r.Check(ratios.most() <= limit, target, "%v", ratios), "%v", ratios.most())
			r.Figure(name+"_ratio", ratios.most())
		}
	}
	checkServed(r, "None of them is refused", pooled(runs, func(t *trial) samples { return t.of(plainUpdates, within, across) }))
}
