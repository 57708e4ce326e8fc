// Package torture runs a cluster of real processes under tournament load, with
// splits, merges, moves and backups going on, breaks it in ways drawn from a seed, and checks
// everything that its clients saw against every promise.
package torture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/relay"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// What a run leaves in its folder, beside the members' logs.
const (
	historyName = "history.jsonl"
	pictureName = "linearizability.html"
)

const (
	// The tournament opens before the first fault, so that bystanders are checked with nothing to blame.
	opening    = 2 * time.Second
	firstFault = 6 * time.Second

	splitInterval  = 2 * time.Second
	mergeInterval  = time.Second
	mergeAfter     = "5s" // those that the rig doesn't merge, control does
	drainPeriod    = 8 * time.Second
	backupInterval = 10 * time.Second
)

// clientsGCPercent makes collections rarer. Each searches the stacks of all the clients that a fault has parked, and holds up the others.
const clientsGCPercent = 400

// Config is the command line of heatsink-lab torture.
type Config struct {
	Seed     uint64        `help:"Repeats an earlier run's requests and faults, though not their exact timing. Random if 0."`
	Duration time.Duration `default:"3m" help:"How long to go on. Every fault is inflicted at least once, however long that takes."`
	Faults   []string      `placeholder:"NAME" help:"Only these faults. A wrong name lists the right ones."`
	Dir      string        `help:"A new folder for the history, logs and data. By default a temporary one."`
	Nodes    int           `default:"6" help:"Storage nodes."`
	Ceiling  int           `default:"500" help:"A partition's ceiling. The load is about eight times this many requests a second."`

	Cluster     string        `type:"existingfile" placeholder:"cluster.json" help:"Load and check this running cluster, and leave the faults to you. It drains its nodes in turn, to keep replicas moving."`
	RoutersFail bool          `help:"With --cluster: your faults hit routers too, so they need not answer."`
	Calm        time.Duration `help:"With --cluster: you inflict no fault for this long at first, so no bystander may be refused."`
	Check       string        `type:"existingfile" placeholder:"history.jsonl" help:"Only check a saved history."`

	Binary string `placeholder:"PATH" help:"The heatsink program to test. By default the one beside this program, or else the one in PATH."`
}

// Run tortures a cluster and prints the figures. It returns an error if a promise was broken.
func Run(ctx context.Context, cfg Config, out io.Writer) error {
	if cfg.Check != "" {
		return recheck(cfg.Check, out)
	}
	if err := cfg.complete(); err != nil {
		return err
	}
	fmt.Fprintf(out, "seed %d; the history goes to %s\n", cfg.Seed, filepath.Join(cfg.Dir, historyName))
	rig, script, err := cfg.rig(ctx)
	if err != nil {
		return err
	}
	defer rig.Close()
	crowds, err := rig.tournament(ctx)
	if err != nil {
		return err
	}
	markets, err := rig.Markets(ctx)
	if err != nil {
		return err
	}
	ladders, err := rig.Ladders(ctx)
	if err != nil {
		return err
	}
	leagues, err := rig.Leagues(ctx)
	if err != nil {
		return err
	}
	others := []func(context.Context){ladders, leagues, rig.Splitter(splitInterval), rig.Merger(mergeInterval), rig.Mover(drainPeriod)}
	if cfg.Cluster == "" { // somebody else's may have nowhere to keep backups
		others = append(others, rig.Archivist(backupInterval))
		for _, table := range rig.tables {
			others = append(others, func(ctx context.Context) { rig.survey(ctx, table.Name) })
		}
	}
	usual := debug.SetGCPercent(clientsGCPercent)
	rig.Under(ctx, append(crowds, markets...), script, others...)
	debug.SetGCPercent(usual) // the check holds gigabytes
	report, err := rig.Verdict(ctx)
	fmt.Fprintf(out, "%v\n%v\n", rig.Reshaped(), report)
	return errors.Join(err, report.Err())
}

func recheck(path string, out io.Writer) error {
	h, err := history.Load(path)
	if err != nil {
		return err
	}
	report := history.Check(h)
	fmt.Fprintln(out, report)
	return report.Err()
}

func (cfg *Config) complete() (err error) {
	cfg.Seed = cmp.Or(cfg.Seed, uint64(rand.Uint32())+1)
	for _, name := range cfg.Faults {
		if !slices.Contains(faultNames(true), name) {
			return fmt.Errorf("there is no fault called %q; there are %v", name, faultNames(true))
		}
	}
	if len(cfg.Faults) == 0 {
		cfg.Faults = Faults()
	}
	if cfg.Binary == "" && cfg.Cluster == "" {
		if cfg.Binary, err = findBinary(); err != nil {
			return err
		}
	}
	if cfg.Dir == "" {
		cfg.Dir, err = os.MkdirTemp("", "heatsink-torture-")
		return err
	}
	if files, _ := os.ReadDir(cfg.Dir); len(files) > 0 {
		return fmt.Errorf("%s is not empty", cfg.Dir)
	}
	return os.MkdirAll(cfg.Dir, 0o700)
}

func findBinary() (string, error) {
	if self, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(self), "heatsink")); err == nil {
			return path, nil
		}
	}
	path, err := exec.LookPath("heatsink")
	if err != nil {
		return "", errors.New(`there is no heatsink program to test: run "go build ./cmd/heatsink", and name it with --binary`)
	}
	return path, nil
}

// rig returns the cluster to test, and what to do while it is under load.
func (cfg *Config) rig(ctx context.Context) (*Rig, func(context.Context) error, error) {
	if cfg.Cluster != "" {
		manifest, err := cluster.ReadManifest(cfg.Cluster)
		if err != nil || len(manifest.Endpoints()) == 0 || manifest.Ceiling == 0 {
			return nil, nil, cmp.Or(err, fmt.Errorf("%s must list a router and the ceiling", cfg.Cluster))
		}
		var excused []string
		if cfg.RoutersFail {
			excused = manifest.Endpoints()
		}
		r := Attach(manifest, cfg.Dir, cfg.Seed)
		return r, func(ctx context.Context) error {
			if wait.For(ctx, min(cfg.Calm, cfg.Duration)); cfg.Calm < cfg.Duration {
				defer r.Fault("from-outside", excused...)()
				wait.For(ctx, cfg.Duration-cfg.Calm)
			}
			return nil
		}, nil
	}
	if !relay.Supported {
		slog.Warn("links can be cut only on Linux: here the cuts do nothing")
	}
	starting, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	backups, err := filepath.Abs(filepath.Join(cfg.Dir, "backups"))
	if err = errors.Join(err, os.Mkdir(backups, 0o700)); err != nil {
		return nil, nil, err
	}
	r, err := Start(starting, cluster.Config{
		Backups: "file://" + filepath.ToSlash(backups),
		Binary:  cfg.Binary, Dir: cfg.Dir, Controls: 3, Nodes: cfg.Nodes, Routers: 3, Ceiling: cfg.Ceiling,
		Flags: map[cluster.Role][]string{cluster.Control: {"--merge-after", mergeAfter}},
	}, cfg.Seed)
	return r, func(ctx context.Context) error { return r.deal(ctx, cfg.Faults, cfg.Duration) }, err
}

// deal inflicts the faults like cards from a deck, shuffled again whenever it runs out.
func (r *Rig) deal(ctx context.Context, deck []string, duration time.Duration) error {
	end := time.Now().Add(duration)
	wait.For(ctx, firstFault)
	for round := 0; round == 0 || time.Now().Before(end); round++ {
		for _, i := range r.rng.Perm(len(deck)) {
			if round > 0 && time.Now().After(end) {
				return nil
			}
			if err := cmp.Or(ctx.Err(), r.Inflict(ctx, deck[i])); err != nil {
				return err
			}
			// Often too short to recover in, so that the next fault lands on this one's aftermath.
			wait.For(ctx, time.Duration(r.rng.Int64N(int64(2*time.Second))))
		}
	}
	return nil
}

// tournament makes four tables and the crowds that use them. On one the ceilings are the limit, so it splits.
// The next is asked for twice its budget, so it borrows. The third shares the reads of a key that would pass its ceiling.
// The last also combines that key's writes, and its clients query it and retry ten times. The first and the last have streams.
func (r *Rig) tournament(ctx context.Context) ([]workload.Crowd, error) {
	c := r.ceiling
	matches, lobby, stands := fmt.Sprint("matches-", r.seed), fmt.Sprint("lobby-", r.seed), fmt.Sprint("stands-", r.seed)
	cups := fmt.Sprint("cups-", r.seed)
	err := errors.Join(
		r.AddTable(ctx, client.Table{Name: matches, ReadBudget: 3 * c, WriteBudget: 3 * c, Stream: true, StreamShards: 2}),
		r.AddTable(ctx, client.Table{Name: lobby, ReadBudget: c * 2 / 5, WriteBudget: c * 2 / 5, Partitions: 6}),
		r.AddTable(ctx, client.Table{Name: stands, ReadBudget: 2 * c, WriteBudget: c / 2, ShareReads: true}),
		r.AddTable(ctx, client.Table{Name: cups, ReadBudget: c, WriteBudget: c, ShareReads: true, CombineWrites: true, Stream: true}),
	)
	rate := func(ceilings float64) float64 { return ceilings * float64(c) }
	return []workload.Crowd{
		{Table: matches, Keys: workload.Keys("player", 4*c), Rate: rate(1), Mix: workload.Sessions, Bystander: true},
		{Table: matches, Keys: workload.Keys("inventory", 20), Rate: rate(0.1), Mix: workload.Scores, Padding: 2500},
		{Table: matches, Keys: workload.Keys("match", 200), Rate: rate(1.2), Mix: workload.Scores, After: opening},
		{Table: matches, Keys: workload.Keys("final", 1), Rate: rate(1.2), Mix: workload.Scores, After: opening},
		{Table: lobby, Keys: workload.Keys("player", c), Rate: rate(0.15), Mix: workload.Sessions, Bystander: true},
		{Table: lobby, Keys: workload.Keys("queue", 10), Rate: rate(1.45), Mix: workload.Scores, After: opening},
		{Table: stands, Keys: workload.Keys("fan", c), Rate: rate(0.1), Mix: workload.Sessions, Bystander: true},
		{Table: stands, Keys: workload.Keys("scoreboard", 1), Rate: rate(1.6), Mix: workload.Spectators, After: opening},
		{Table: cups, Keys: workload.Keys("cup", 1), Rate: rate(1.2), Mix: workload.Scores, After: opening, Queries: true, Attempts: 10},
	}, err
}
