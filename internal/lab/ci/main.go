// Command ci runs all that must pass before a change lands, as one queue of jobs that each have cores of their own.
// Start it through .ci/run. journal/ci-as-one-queue.md has the reasons.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/process"
)

type options struct {
	Names  []string      `arg:"" optional:"" help:"What to run: a part (check, tests, race, long, marked, known or race-sim), a package in one, such as race/e2e/disks, or one job. By default the first five parts."`
	List   bool          `help:"Only list the jobs, and estimate the time."`
	Record bool          `help:"Save what the jobs took in .ci/costs."`
	Within time.Duration `placeholder:"1h" help:"Run only the jobs for which this machine has the cores, and is expected to have the time."`
	Steps  []string      `hidden:""`
}

func main() {
	var o options
	command := kong.Parse(&o, kong.Name(".ci/run"))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	passed, err := o.run(ctx)
	command.FatalIfErrorf(err)
	if !passed {
		os.Exit(1)
	}
}

func (o *options) run(ctx context.Context) (passed bool, err error) {
	all, measured, err := load(o.Steps)
	if err != nil {
		return false, err
	}
	cpus := process.CPUs()
	cpus = cpus[:min(len(cpus), runtime.GOMAXPROCS(0))] // which knows a container's quota
	if len(cpus) == 0 {
		return false, fmt.Errorf("tests can't be given cores of their own on %s, so use go test", runtime.GOOS)
	}
	jobs, left, err := o.choose(all, len(cpus))
	for _, j := range left {
		fmt.Printf("left out: %s (%v on %d cores)\n", j.name, j.takes, j.cores)
	}
	if err != nil {
		return false, err
	}
	unmeasured := 0
	for _, j := range jobs {
		if _, ok := measured[j.name]; !ok {
			unmeasured++
		}
		if o.List {
			fmt.Printf("%s (%v on %d cores)\n", j.name, j.takes, j.cores)
		}
	}
	fmt.Printf("%d jobs, %d of them not yet measured, should take %v on %d cores once they are built\n", len(jobs), unmeasured, estimate(jobs, len(cpus)), len(cpus))
	if o.List {
		return true, nil
	}

	r := runner{out: os.Stdout}
	listed, err := os.ReadFile(skipsFile)
	if err != nil {
		return false, err
	}
	if r.excuses, err = parseExcuses(string(listed)); err != nil {
		return false, err
	}
	if r.folder, err = os.MkdirTemp("", "heatsink-ci-"); err != nil {
		return false, err
	}
	defer os.RemoveAll(r.folder)
	began := time.Now()
	jobs = r.build(ctx, jobs)
	fmt.Printf("built in %v\n", time.Since(began).Round(time.Second))
	r.run(ctx, jobs, cpus)
	if o.Record {
		for _, result := range r.passed {
			measured.learn(result)
		}
		measured.keepOnly(all)
		err = os.WriteFile(costsFile, []byte(measured.String()), 0o644)
	}
	for _, repeat := range r.failed {
		fmt.Println("failed:", repeat)
	}
	fmt.Printf("it took %v; %d tests skipped themselves as listed, and this machine had no cores or time for %d\n", time.Since(began).Round(time.Second), r.skipped, len(left))
	fmt.Printf("%d passed, %d failed\n", len(r.passed)-r.skipped, len(r.failed))
	return len(r.failed) == 0 && ctx.Err() == nil, err
}

// choose returns the jobs to run, and those that the machine is too small for. Only a caller who has asked for a part can do without those.
func (o *options) choose(all []*job, cores int) (jobs, left []*job, err error) {
	names := o.Names
	if len(names) == 0 {
		names = gate
	}
	if jobs, err = pick(all, names); err != nil {
		return nil, nil, err
	}
	jobs, left = fit(jobs, cores, o.Within)
	switch {
	case len(left) == 0 || o.List:
	case len(jobs) == 0:
		err = fmt.Errorf("none of the jobs fits on %d cores", cores)
	case len(o.Names) == 0 && o.Within == 0:
		err = fmt.Errorf("%d jobs need more than %d cores, so the whole run can't pass here: .ci/run --within 1h runs the part that fits", len(left), cores)
	}
	return jobs, left, err
}

// load plans the jobs of the repository whose root is the working directory.
func load(steps []string) ([]*job, costs, error) {
	text, err := os.ReadFile(costsFile)
	if err != nil {
		return nil, nil, err
	}
	measured, err := parseCosts(string(text))
	if err != nil {
		return nil, nil, err
	}
	sources, err := readSources()
	return plan(steps, sources, measured), measured, err
}
