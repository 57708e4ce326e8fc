package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/backup/bucket"
	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
	"heatsink/internal/sys/wait"
)

// The parts of the benchmark of recovery, and their facts.
const (
	shippingPart, storeDownPart, backlogPart, tablesPart = "shipping", "down", "backlog", "tables"

	behindFact, catchUpFact, objectsFact, storedFact = "behind, s", "caught up, s", "objects", "stored, MB"
)

// Recovery is the benchmark of shipping changes for point-in-time recovery.
type Recovery struct {
	Parts     []string      `help:"What to measure: see the presets of these names." enum:"shipping,down,backlog,tables" default:"shipping,down,backlog"`
	Runs      int           `help:"How many runs of each part, each on fresh tables." default:"3"`
	ShipEvery time.Duration `group:"Recovery" help:"Control's flag. The default puts several rounds in each opening, which ship as much as fewer would." default:"5s"`
	Outage    time.Duration `group:"Recovery" help:"How long the store is down, in the part backlog." default:"1m"`
	Rate      float64       `group:"Recovery" help:"Writes a second before, during and after that." default:"10000"`
	Tables    int           `group:"Recovery" help:"How many tables share those writes, in the part tables. Each has three partitions." default:"300"`

	Opening `embed:""`
	Flags   `embed:"" json:"-"`
}

var recoveryPresets = presets{
	{shippingPart, "--parts=shipping", "Tournaments without recovery, in turn with others whose tables have it."},
	{storeDownPart, "--parts=down", "The same, while the store is down."},
	{backlogPart, "--parts=backlog --ceiling=10000", "How soon the latest restorable time catches up after an outage of the store."},
	{tablesPart, "--parts=tables --runs=1 --ship-every=1m --rate=4500", "Production's tables and writes for six nodes: what they cost while idle, and how many objects they make."},
	{"quick", "--warm-up=2s --calm=5s --surge=10s", "The same loads in 17 seconds."},
	{"laptop", "--budget=2000 --steady=2 --quiet-rate=200 --rate=500 --nodes=3 --routers=1 --controls=1", "Small enough for a few cores."},
}

// Help lists the presets.
func (*Recovery) Help() string { return recoveryPresets.help() }

// BeforeResolve applies the presets.
func (*Recovery) BeforeResolve(cli *kong.Context) error { return recoveryPresets.apply(cli) }

// Run runs the benchmark.
func (b *Recovery) Run(ctx context.Context, cli *kong.Context, s Subject) error {
	return run(ctx, cli, s, b)
}

func (b *Recovery) check() error {
	return cmp.Or(
		need(min(b.Runs, b.Tables, len(b.Parts)) > 0 && b.Rate > 0 && b.Outage > 0, "--runs, --tables, --rate and --outage must be positive"),
		need(b.Machines == 1 && b.own(), "this benchmark starts a cluster of its own, whose store it takes away"), b.checkShape(),
	)
}

// A vault is the folder of a cluster's backups, and a client of that cluster.
type vault struct {
	dir string
	*client.Client
}

func (b *Recovery) play(ctx context.Context, r *rig) error {
	parent, err := os.MkdirTemp("", "heatsink-bench-backups-") // not in --dir: a store is on other disks than the nodes
	if err != nil {
		return err
	}
	defer os.RemoveAll(parent)
	v := vault{dir: filepath.Join(parent, "store")}
	url, err := bucket.FolderURL(v.dir)
	r.flags.ControlFlag = append(r.flags.ControlFlag, "--backups="+url, "--ship-every="+b.ShipEvery.String())
	if err := cmp.Or(err, os.Mkdir(v.dir+".mounted", 0o755), v.mount(), r.start(ctx, false)); err != nil {
		return err
	}
	v.Client = client.New(r.Target.Endpoints, r.Target.AccessKey, r.Target.SecretKey)
	defer v.Close()
	for _, part := range b.Parts {
		for run := 1; run <= b.Runs; run++ {
			name := fmt.Sprint(part, " ", run)
			switch part {
			case backlogPart:
				err = b.playBacklog(ctx, r, v, name)
			case tablesPart:
				err = b.playTables(ctx, r, v, name)
			default:
				for i := run; i < run+2 && err == nil; i++ { // each goes first in turn
					err = b.playOpening(ctx, r, v, name+[]string{", with", ", without"}[i%2], []string{part, ""}[i%2])
				}
			}
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

// The store is reached through a link, which leads nowhere while it is down.
func (v vault) linkTo(target string) error {
	return cmp.Or(os.Symlink(target, v.dir+".next"), os.Rename(v.dir+".next", v.dir))
}

func (v vault) mount() error   { return v.linkTo(v.dir + ".mounted") }
func (v vault) unmount() error { return v.linkTo(v.dir + ".absent") }

// latest returns the table's latest restorable time, or zero.
func (v vault) latest(ctx context.Context, table string) (time.Time, error) {
	var out struct {
		ContinuousBackupsDescription struct {
			PointInTimeRecoveryDescription struct{ LatestRestorableDateTime float64 }
		}
	}
	err := v.Insist(context.WithoutCancel(ctx), client.Dynamo+"DescribeContinuousBackups", map[string]string{"TableName": table}, &out)
	return time.Unix(int64(out.ContinuousBackupsDescription.PointInTimeRecoveryDescription.LatestRestorableDateTime), 0), err
}

// protect returns once the tables can be restored.
func (v vault) protect(ctx context.Context, tables []client.Table) error {
	for _, t := range tables {
		in := map[string]any{"TableName": t.Name, "PointInTimeRecoverySpecification": map[string]bool{"PointInTimeRecoveryEnabled": true}}
		if err := v.Insist(ctx, client.Dynamo+"UpdateContinuousBackups", in, nil); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, t := range tables {
		for {
			if latest, err := v.latest(ctx, t.Name); err != nil {
				return err
			} else if latest.Unix() > 0 {
				break
			}
			if !wait.For(ctx, backupPoll) {
				return errors.New("a table has no restorable time")
			}
		}
	}
	return nil
}

// watch notes how far the first table falls behind, and how much the store grows.
func (v vault) watch(t *trial) script {
	return func(ctx context.Context, _ clock) error {
		objects, bytes := v.count()
		for wait.For(ctx, time.Second/2) {
			latest, err := v.latest(ctx, t.Tables[0].Name)
			if err != nil {
				return err
			}
			t.Facts[behindFact] = max(t.Facts[behindFact], time.Since(latest).Seconds())
		}
		objectsNow, bytesNow := v.count()
		t.Facts[objectsFact], t.Facts[storedFact] = objectsNow-objects, (bytesNow-bytes)/1e6
		return nil
	}
}

// count leaves out the manifests, which come and go.
func (v vault) count() (objects, bytes float64) {
	_ = filepath.WalkDir(v.dir+".mounted", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.Contains(path, "manifests") {
			if info, err := entry.Info(); err == nil {
				objects, bytes = objects+1, bytes+float64(info.Size())
			}
		}
		return nil // a file has just been renamed
	})
	return objects, bytes
}

func (b *Recovery) playOpening(ctx context.Context, r *rig, v vault, name, part string) error {
	t, err := b.prepare(ctx, r, name)
	if err == nil {
		err = cmp.Or(b.plan(ctx, r, t, shuffled(t)), r.fillTrials(ctx, t))
	}
	var scripts []script
	if err == nil && part != "" {
		err, scripts = v.protect(ctx, t.Tables), []script{v.watch(t)}
	}
	if err == nil && part == storeDownPart {
		err = v.unmount()
	}
	if err != nil {
		return err
	}
	return cmp.Or(b.Opening.play(ctx, r, t, scripts...), v.mount(), r.deleteTables(ctx, t.Tables))
}

// playBacklog gives the table as long to catch up as the store was down, which is twice the target.
func (b *Recovery) playBacklog(ctx context.Context, r *rig, v vault, name string) error {
	t := r.newTrial(name, 2*b.Outage)
	t.addStream(load.Stream{Name: ordinary, Protected: true, Players: b.Players, Sizes: []int{archivedItemSize}, Rate: load.Level(b.Rate)})
	t.addTable(client.Table{Name: r.tableName("shipped"), ReadBudget: 1, WriteBudget: int(2 * b.Rate)})
	if err := cmp.Or(r.createTables(ctx, t.Tables), v.protect(ctx, t.Tables), v.unmount()); err != nil {
		return err
	}
	catchUp := func(ctx context.Context, clock clock) error {
		clock.waitUntil(ctx, b.Outage)
		back, err := time.Now(), v.mount()
		for latest := (time.Time{}); err == nil && latest.Before(back.Truncate(time.Second)) && wait.For(ctx, backupPoll); {
			latest, err = v.latest(ctx, t.Tables[0].Name)
		}
		t.Facts[catchUpFact] = time.Since(back).Seconds()
		return err
	}
	return cmp.Or(r.play(ctx, t, catchUp), r.deleteTables(ctx, t.Tables))
}

// playTables leaves the tables all but idle for a round, without recovery and with it, and then writes to them all for two.
func (b *Recovery) playTables(ctx context.Context, r *rig, v vault, name string) error {
	tables := make([]client.Table, b.Tables)
	for i := range tables {
		tables[i] = client.Table{Name: r.tableName(fmt.Sprint("shipped", i)), ReadBudget: 1, WriteBudget: 100 + int(2*b.Rate)/b.Tables, Partitions: 3, Fixed: true}
	}
	play := func(phase string, rounds time.Duration, used int, rate float64, watched bool) error {
		t := r.newTrial(name+", "+phase, rounds*b.ShipEvery)
		for _, table := range tables[:used] {
			t.addTable(table)
		}
		t.addStream(load.Stream{Name: ordinary, Protected: true, Tables: used, Players: b.Players, FirstPlayer: uint32(len(r.trials)%4) * b.Players, Sizes: []int{archivedItemSize}, Rate: load.Level(rate)})
		if watched {
			return r.play(ctx, t, v.watch(t))
		}
		return r.play(ctx, t)
	}
	for _, step := range []func() error{
		func() error { return r.createTables(ctx, tables) },
		func() error { return play("idle without", 1, 1, 1, false) },
		func() error { return v.protect(ctx, tables) },
		func() error { return play("idle with", 1, 1, 1, true) },
		func() error { return play("busy", 2, b.Tables, b.Rate, true) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return r.deleteTables(ctx, tables)
}

func (b *Recovery) judge(r *report.Report, all []*trial) {
	for _, part := range b.Parts {
		trials := slices.DeleteFunc(slices.Clone(all), func(t *trial) bool { return !strings.HasPrefix(t.Name, part) })
		fact := func(name string) spread { return spreadOf(trials, func(t *trial) float64 { return t.Facts[name] }) }
		if part == backlogPart {
			r.Describe("The store is down for %v, and a table takes %v writes of 1,000 bytes a second throughout.", b.Outage, b.Rate)
			checkServed(r, "All those writes are served", pooled(trials, func(t *trial) samples { return t.Samples }))
			r.Check(fact(catchUpFact).most() <= b.Outage.Seconds()/2, "A backlog ships in half the time that it took to build up", "%v s", fact(catchUpFact))
			r.Figure("catch_up_s", fact(catchUpFact).most())
			continue
		}
		r.Table("Each run", behindFact, objectsFact, storedFact, "nodes' cores", "control's cores")
		for _, t := range trials {
			r.Row(t.Name, t.Facts[behindFact], t.Facts[objectsFact], t.Facts[storedFact], t.cores("node"), t.cores("control"))
		}
		if part != storeDownPart {
			r.Check(fact(behindFact).most() <= 3*b.ShipEvery.Seconds(), "The latest restorable time is at most three rounds behind", "%.1f s at most", fact(behindFact).most())
			r.Figure("behind_s", fact(behindFact).most())
		}
		if part == tablesPart {
			r.Describe("%v tables of three partitions. They are idle for a round of %v, and then take %v writes of 1,000 bytes a second for two.", b.Tables, b.ShipEvery, b.Rate)
			continue
		}
		for pair := range slices.Chunk(trials, 2) {
			if strings.HasSuffix(pair[0].Name, "with") {
				slices.Reverse(pair)
			}
		}
		b.describe(r, trials[:len(trials)/2])
		b.judgePairs(r, trials, part+"_", map[string]string{shippingPart: "recovery", storeDownPart: "recovery, while the store is down"}[part])
	}
}
