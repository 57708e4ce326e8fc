package bench

import (
	"cmp"
	"context"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/client"
)

// Tournament is the main benchmark: a surge onto a few keys, and what it does to their neighbours.
type Tournament struct {
	Openings  int `help:"How many openings to run, each on fresh tables." default:"5" aliases:"runs"`
	Backup    int `help:"Keep backing up another table, of so many MB, during each surge." placeholder:"MB"`
	Opening   `embed:""`
	Baselines `embed:""`
	Flags     `embed:"" json:"-"`
}

var tournamentPresets = presets{
	{"packed", "--pack=4", "Hot keys in four partitions, whose ceilings can't serve them until they split."},
	{"fixed", "--reshape=off", "No splits: admission alone must protect the bystanders."},
	{"twice", "--overload=2", "Traffic grows to twice the budget."},
	{"retries", "--overload=2 --retries=9", "The same, and hot keys' clients try ten times."},
	{"warm", "--warm=0.1", "The hot keys were busy before, and so have baselines of their own."},
	{"slow", "--ramp=12s --surge=22s", "They heat up slowly, and so acquire some."},
	{"hot-reads", "--hot-reads=1", "The hot keys are only read."},
	{"hot-writes", "--hot-reads=0", "The hot keys are only written."},
	{"large-items", "--hot-size=32000", "The hot keys have large items."},
	{"huge-items", "--hot-size=300000", "They have items of 300 KB."},
	{"costly", "--hot-keys=30 --hot-reads=0 --hot-size=16000 --hot-list=7900", "Their writes have conditions that walk a long list 36 times."},
	{"sudden", "--overload=2 --ramp=0s --routers=20", "The surge comes at once, through many routers."},
	{"shifting", "--overload=2 --shift=3s", "Other keys are hot every three seconds."},
	{"crammed", "--pack=1 --reshape=off", "All 300 hot keys are in one partition, which may not split."},
	{"small-table", "--budget=1000 --overload=2 --skew=0 --burst-share=1 --steady=0", "A hot key's fair share looks like one player's burst."},
	{"announced", "--announce=true", "The owner has listed the hot keys ahead."},
	{"one-key", "--hot-keys=1 --budget=11200 --surge=2m --openings=1", "One key at ten times the ceiling: the splits must stop."},
	{"backup", "--backup=300", "Backups start with the surge, and run until it ends."},
	{"no-surge", "--hot-keys=0", "Nothing happens, so the ratios show the machine's noise."},
	sdkPreset,
	{"write-storm", "--game-servers=20 --sdk-ids=true --overload=4 --hot-share=0.9 --hot-reads=0", "Unchanged SDKs write the hot keys at four times the budget, so most of those writes are throttled."},
	{"quick", "--warm-up=2s --calm=5s --surge=10s", "The same loads in 17 seconds."},
	{"laptop", "--budget=2000 --steady=2 --quiet-rate=200 --nodes=3 --routers=1 --controls=1 --openings=3", "Small enough for a few cores."},
}

// Help lists the presets.
func (*Tournament) Help() string { return tournamentPresets.help() }

// BeforeResolve applies the presets.
func (*Tournament) BeforeResolve(cli *kong.Context) error { return tournamentPresets.apply(cli) }

// Run runs the benchmark.
func (b *Tournament) Run(ctx context.Context, cli *kong.Context, s Subject) error {
	return run(ctx, cli, s, b)
}

func (b *Tournament) check() error {
	return cmp.Or(need(b.Openings > 0, "--openings must be positive"), b.checkShape())
}

func (b *Tournament) play(ctx context.Context, r *rig) error {
	if b.Backup > 0 {
		return b.playWithBackups(ctx, r)
	}
	if err := r.start(ctx, false); err != nil {
		return err
	}
	return b.hold(ctx, r, b.interleave("opening", b.Openings), func(*trial) []script { return nil })
}

func (b *Tournament) playWithBackups(ctx context.Context, r *rig) error {
	remove, err := r.lendBackupFolder()
	defer remove()
	if err != nil {
		return err
	}
	if err := r.start(ctx, false); err != nil {
		return err
	}
	table, err := r.fillArchived(ctx, b.Backup)
	if err != nil {
		return err
	}
	err = b.hold(ctx, r, b.interleave("opening", b.Openings), func(t *trial) []script { return []script{r.backUp(t, table.Name, b.surgeAt())} })
	return cmp.Or(err, r.deleteTables(ctx, []client.Table{table}))
}

// hold runs openings, each with whatever traffic is added to it, and the scripts that come with that.
func (o *Opening) hold(ctx context.Context, r *rig, rounds []round, add func(*trial) []script) error {
	scripts := map[*trial][]script{}
	prepare := func(round round) (*trial, []client.Table, error) {
		t, err := o.prepare(ctx, r, round.name)
		if err != nil {
			return nil, nil, err
		}
		t.Baseline = round.baseline
		own := t.Tables
		err = o.plan(ctx, r, t, shuffled(t))
		scripts[t] = add(t)
		return t, own, err
	}
	return r.playSeries(ctx, rounds, prepare, func(t *trial) error { return o.play(ctx, r, t, scripts[t]...) })
}
