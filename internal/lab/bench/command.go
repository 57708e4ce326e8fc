// Package bench holds the benchmarks of heatsink bench. docs/performance.md says how they measure.
//
// A benchmark has two halves. Its play half drives a rig, which runs trials
// against a store. Its judge half turns the recorded trials into a report, and does no I/O.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/process"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

// Commands are those of heatsink bench. Their Run methods need a context and a Subject bound in kong.
type Commands struct {
	Tournament   Tournament   `kong:"cmd,help='Pile traffic onto a few keys, and see what it costs the keys beside them.',set='pin=roles'"`
	Neighbour    Neighbour    `kong:"cmd,help='Let one table misbehave, and see what it costs the others.',set='pin=roles',set='nodes=3',set='warmup=3s',set='calm=4s',set='surge=6s'"`
	Shared       Shared       `kong:"cmd,help='Read one key far beyond its ceiling, on a table that shares reads.',set='pin=roles',set='routers=4',set='warmup=3s',set='calm=6s'"`
	Index        Index        `kong:"cmd,help='See how far a global index is behind, and what its hot keys and its backfill cost others.',set='pin=roles'"`
	Recovery     Recovery     `kong:"cmd,help='See what point-in-time recovery costs others, and how soon it catches up after an outage of the store.',set='pin=roles'"`
	Streams      Streams      `kong:"cmd,help='See how soon and how fast a stream can be read, and what greedy consumers cost others.',set='pin=roles'"`
	Crowd        Crowd        `kong:"cmd,help='Let a crowd write and query one key, on a table that combines writes and shares reads.',set='pin=roles',set='routers=4',set='warmup=3s',set='calm=6s',set='surge=6s'"`
	Transactions Transactions `kong:"cmd,help='Move gold in transactions: between two items, and from a crowd into one.',set='pin=roles',set='routers=4',set='warmup=3s',set='calm=6s'"`
	Season       Season       `kong:"cmd,help='Hold a hundred openings on one table, and see whether it comes out as it went in.',set='pin=roles',set='budget=5000',set='players=800000',set='pack=2',set='warmup=1s',set='calm=4s',set='surge=6s'"`
	Budget       Budget       `cmd:"" help:"Offer a table more than its budget, and see how much is admitted."`
	Failover     Failover     `kong:"cmd,help='Take down the leader of a hot partition while clients retry.',set='pin=roles',set='pack=1',set='retries=9',set='patience=100ms',set='reshape=off',set='calm=1s',set='surge=18s'"`
	Peak         Peak         `kong:"cmd,help='Measure peak throughput, and the CPU that a request and a refusal cost.',set='nodes=3',set='routers=1',set='ceiling=10000000'"`
	Disk         Disk         `kong:"cmd,help='Store many times more than fits in memory, and measure what that costs the disk and the requests.',set='nodes=3',set='routers=1',set='controls=1',set='ceiling=20000',set='warmup=3s',set='calm=15s',set='surge=15s'"`
	Scale        Scale        `kong:"cmd,help='Hold a tournament among many tables, nodes and routers.',set='nodes=30',set='routers=10'"`
	Fleet        Fleet        `kong:"cmd,help='Hold a long tournament on a running cluster at full load, while you break it.',set='retries=9',set='warmup=40s',set='surge=80s'"`
	Overload     Overload     `kong:"cmd,help='Fill the links or the machines, and see what is served then and afterwards.',set='pin=roles',set='nodes=12',set='routers=16',set='controls=1',set='procs=1',set='ceiling=10000'"`
	Suite        Suite        `cmd:"" help:"Run a list of cases, and end with one line for each."`
	Merge        Merge        `cmd:"" help:"Report on a run whose load came from several machines."`
	Generate     Generate     `cmd:"" hidden:""`
}

// A benchmark is a command's flags, which are all that it needs to know.
type benchmark interface {
	flags() *Flags
	check() error
	play(context.Context, *rig) error
	judge(*report.Report, []*trial)
}

func (c *Commands) byName(name string) benchmark {
	return map[string]benchmark{
		"tournament": &c.Tournament, "neighbour": &c.Neighbour, "shared": &c.Shared, "crowd": &c.Crowd, "season": &c.Season, "index": &c.Index, "streams": &c.Streams, "recovery": &c.Recovery, "transactions": &c.Transactions,
		"budget": &c.Budget, "failover": &c.Failover, "peak": &c.Peak, "disk": &c.Disk, "scale": &c.Scale, "fleet": &c.Fleet, "overload": &c.Overload,
	}[name]
}

// Flags are those that every benchmark has.
type Flags struct {
	Preset []string `help:"Start from these sets of flags, which are listed above." placeholder:"NAME"`
	Seed   uint64   `help:"The same seed sends the same requests at the same times." default:"1"`

	GameServers int  `group:"Clients" help:"Send everything from so many clients, each with one pool of connections and an AWS SDK's retries (default: each stream has all the connections that it needs)." placeholder:"N"`
	PoolSize    int  `group:"Clients" help:"Connections in each of those pools." default:"50"`
	SDKIDs      bool `group:"Clients" name:"sdk-ids" help:"Give writes only the ID and the count of attempts that an AWS SDK sends by itself (default: X-Heatsink-Request-Id)."`

	ClusterFlags   `embed:""`
	Cores          int    `group:"A cluster of its own (the default)" help:"Pin the cluster to so many cores (default: all that the generators leave)." placeholder:"N"`
	GeneratorCores int    `group:"A cluster of its own (the default)" help:"Keep so many cores for the load generators (default: a third)." placeholder:"N"`
	Pin            string `group:"A cluster of its own (the default)" help:"Whether its roles each get their own part of its cores, or the cluster shares them." enum:"roles,cluster" default:"${pin=cluster}"`

	Output `embed:""`

	Machines int           `group:"Load from several machines" help:"How many machines run this same command." default:"1"`
	Machine  int           `group:"Load from several machines" help:"Which of them this is, counted from 0." placeholder:"I"`
	StartAt  int64         `group:"Load from several machines" help:"Start the first run at this time, in seconds since 1970." placeholder:"TIME"`
	Gap      time.Duration `group:"Load from several machines" help:"With --start-at, the time between one run's end and the next one's start." default:"20s"`
	Record   string        `group:"Load from several machines" help:"Save every attempt here, for the merge command." type:"path" placeholder:"FILE"`
}

func (f *Flags) flags() *Flags { return f }

// Output says where a report goes, besides the terminal.
type Output struct {
	JSON     string `group:"Output" help:"Also write the report here as JSON." type:"path" placeholder:"FILE"`
	HTML     string `group:"Output" help:"Also write it here as one page, with plots over time." type:"path" placeholder:"FILE"`
	SVG      string `group:"Output" help:"Also draw the first plot of each run here." type:"path" placeholder:"FILE"`
	BySecond bool   `group:"Output" help:"Print what the plots show, as tables."`
}

// need returns an error unless the condition holds.
func need(holds bool, complaint string) error {
	if holds {
		return nil
	}
	return errors.New(complaint)
}

func (f *Flags) checkShared() error {
	return cmp.Or(
		need(f.Nodes >= 3 && f.Routers >= 1 && f.Controls >= 1 && f.Ceiling >= 1, "a cluster needs 3 nodes, a router, a control process and a ceiling"),
		need(f.Cores >= 0 && f.GeneratorCores >= 0, "--cores and --generator-cores can't be negative"),
		need(f.GameServers >= 0 && f.PoolSize > 0, "--game-servers can't be negative, and --pool-size must be positive"),
		need(0 <= f.Machine && f.Machine < f.Machines, "--machine must be from 0 to one less than --machines"),
		need(f.Machines == 1 || f.StartAt != 0 && f.Record != "" && !f.own(), "--machines needs --start-at, --record and a running cluster"),
	)
}

// run is the command of one benchmark.
func run(ctx context.Context, cli *kong.Context, subject Subject, b benchmark) error {
	if err := cmp.Or(b.flags().checkShared(), b.check()); err != nil {
		return err
	}
	_, err := measure(ctx, cli, subject, cli.Selected().Name, b)
	return err
}

// measure plays a benchmark and reports on it. There is no report if it couldn't be played, or this machine has only a part.
func measure(ctx context.Context, cli *kong.Context, subject Subject, name string, b benchmark) (*report.Report, error) {
	flags := b.flags()
	r, err := newRig(flags, subject, strings.Fields(cli.Selected().Parent.Path()))
	if err != nil {
		return nil, err
	}
	if err := b.play(ctx, r); err != nil {
		if ctx.Err() != nil {
			err = errors.New("interrupted")
		}
		return nil, errors.Join(err, r.stop())
	}
	rec := recording{Name: name, Setup: r.describe(), Machine: flags.Machine, Machines: flags.Machines, Run: r.run, Trials: r.trials}
	crashed := r.stop()
	if flags.own() && len(r.cpus.store) == 0 {
		rec.Warnings = append(rec.Warnings, "The generators had no cores of their own, so they competed with the cluster.")
	}
	if flags.Machines > 1 {
		return nil, errors.Join(crashed, rec.save(b))
	}
	var unsaved error
	if flags.Record != "" {
		unsaved = rec.save(b)
	}
	result, err := publish(cli.Stdout, flags.Output, b, rec)
	return result, errors.Join(unsaved, err, crashed)
}

// newRig takes the words of the command line that lead to Commands.
func newRig(flags *Flags, subject Subject, path []string) (*rig, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	r := &rig{
		flags: flags, subject: subject, progress: newProgress(os.Stderr),
		generator: slices.Concat([]string{self}, path, []string{"generate"}),
		run:       strconv.FormatInt(cmp.Or(flags.StartAt, time.Now().UnixMicro()), 36),
	}
	if flags.StartAt != 0 {
		r.nextStart = time.Unix(flags.StartAt, 0)
	}
	if flags.own() {
		r.cpus, err = planCPUs(process.CPUs(), flags.Cores, flags.GeneratorCores)
	}
	if flags.Pin == "roles" {
		r.cpus.divideStore()
	}
	return r, err
}

func (r *rig) describe() string {
	text := r.Description + "." + r.placement + r.cpus.describe(r.members != nil)
	if r.flags.GameServers > 0 {
		text += fmt.Sprintf(" The clients were %d game servers with %d connections each.", r.flags.GameServers, r.flags.PoolSize)
	}
	if r.flags.SDKIDs {
		text += " Writes had only an SDK's own IDs."
	}
	if len(r.flags.Preset) > 0 {
		text += " Presets: " + strings.Join(r.flags.Preset, ", ") + "."
	}
	return fmt.Sprintf("%s Seed %d.", text, r.flags.Seed)
}

// publish shows the report. A missed target is a result; a wrong answer is an error.
func publish(terminal io.Writer, output Output, b benchmark, rec recording) (*report.Report, error) {
	r := &report.Report{Name: rec.Name, Setup: []string{rec.Setup}, Warnings: rec.Warnings}
	b.judge(r, rec.Trials)
	wrong := judgeTrust(r, rec.Trials)
	fmt.Fprint(terminal, "\n", r.Text(output.BySecond))
	return r, errors.Join(
		writeFile(output.JSON, r.WriteJSON), writeFile(output.HTML, r.WriteHTML), writeFile(output.SVG, r.WriteSVG),
		need(wrong == 0, "the store gave wrong answers"),
	)
}

// judgeTrust adds what every benchmark says of its own soundness, and returns the number of wrong answers.
func judgeTrust(r *report.Report, trials []*trial) (wrong float64) {
	const (
		lagLimit       = 1.0  // ms: about what a whole request takes
		strangersLimit = 0.15 // of the machine
		shownErrors    = 5
	)
	var all tally
	for _, t := range trials {
		all.add(&tally{Outcomes: t.outcomes()})
	}
	wrong = all.Outcomes[client.Wrong] + all.Outcomes[client.Rejected]
	r.Check(wrong == 0, "Every answer is right", "%v wrong or rejected in %v", wrong, all.attempts())

	loaded := slices.DeleteFunc(slices.Clone(trials), func(t *trial) bool { return len(t.Plan.Streams) == 0 })
	lag := spreadOf(loaded, (*trial).lagP99).most()
	if lag > lagLimit {
		r.Warn("The generators sent late (p99 %v ms in the worst run). That is counted in the latencies. Give them more cores, or less to send.", lag)
	}
	if unsent := all.Outcomes[client.Unsent]; unsent > 0 {
		r.Check(false, "Every request is sent", "%v were too late, so the store had less load than was meant; they count as refused", unsent)
	}
	if others := spreadOf(trials, func(t *trial) float64 { return t.cores(strangers) }).most(); others > max(1, strangersLimit*float64(runtime.NumCPU())) {
		r.Warn("Other programs kept %v cores busy. Noise raises the calm p99 too, so it can hide a difference as well as make one.", others)
	}
	var complaints []string
	for _, t := range trials {
		for _, complaint := range t.Complaints {
			complaints = append(complaints, t.Name+", "+complaint)
		}
	}
	if wrong == 0 {
		complaints = complaints[:min(len(complaints), shownErrors)]
	}
	r.Warnings = append(r.Warnings, complaints...)

	r.Figure("lag_p99_ms", lag)
	r.Figure("wrong", wrong)
	r.Figure("undecided", float64(len(r.With(report.Undecided))))
	r.Figure("missed", float64(len(r.With(report.Missed))))
	return wrong
}

// writeFile does nothing if the path is empty.
func writeFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// Generate is the command of a load generator, which a benchmark starts for itself.
type Generate struct{}

// Run sends the job on standard input.
func (Generate) Run(ctx context.Context, subject Subject) error {
	return load.Serve(ctx, os.Stdin, os.Stdout, subject.Driver)
}
