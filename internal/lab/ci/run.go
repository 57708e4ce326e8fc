package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"heatsink/internal/cli/process"
	"heatsink/internal/lab/clustertest"
)

// A runner carries out what the queue decides, and reports each job as it ends.
type runner struct {
	folder  string // for the programs, the test binaries and the jobs' output
	out     io.Writer
	excuses excuses

	passed  []result
	skipped int
	failed  []string // the commands that repeat them, each with the gist of its output
}

type result struct {
	turn
	took   time.Duration
	busy   float64
	output []byte
	err    error
}

func (r *runner) binaries(raced bool) string {
	return filepath.Join(r.folder, fmt.Sprint("tests.race=", raced))
}

func (r *runner) command(j *job) string {
	if j.binary {
		return filepath.Join(r.binaries(j.part.raced), j.argv[0])
	}
	return j.argv[0]
}

// build makes the program and the test binaries, once plain and once raced. It returns the jobs that have what they need.
func (r *runner) build(ctx context.Context, jobs []*job) []*job {
	packages := map[bool][]string{}
	for _, j := range jobs {
		if raced := j.part.raced; j.binary && !slices.Contains(packages[raced], "./"+j.dir) {
			packages[raced] = append(packages[raced], "./"+j.dir)
		}
	}
	var builds sync.WaitGroup
	var reporting sync.Mutex
	for raced, list := range packages {
		builds.Go(func() {
			_, err := clustertest.Build{Raced: raced}.In(r.folder)
			var output []byte
			if err == nil {
				args := append([]string{"test", "-c", "-vet=off", fmt.Sprint("-race=", raced), "-o", r.binaries(raced) + "/"}, list...)
				output, err = exec.CommandContext(ctx, "go", args...).CombinedOutput()
			}
			if err != nil {
				reporting.Lock()
				defer reporting.Unlock()
				r.fail("the build", fmt.Sprintf("go test -race=%t -run '^$' ./...", raced), output, err)
			}
		})
	}
	builds.Wait()
	return slices.DeleteFunc(jobs, func(j *job) bool {
		_, err := os.Stat(r.command(j))
		return j.binary && err != nil && len(r.failed) > 0
	})
}

// run gives each job one turn. A failure stops nothing, and is never tried again.
func (r *runner) run(ctx context.Context, jobs []*job, cpus []int) {
	q, began, ended := newQueue(jobs, cpus), time.Now(), make(chan result)
	for {
		if ctx.Err() == nil {
			for _, t := range q.start(time.Since(began)) {
				go func() { ended <- r.take(ctx, t) }()
			}
		}
		if len(q.running) == 0 {
			return
		}
		result := <-ended
		q.end(result.turn)
		r.report(result)
	}
}

func (r *runner) take(ctx context.Context, t turn) result {
	// A file, since a pipe would stay open for as long as any process that the job left behind.
	log, err := os.CreateTemp(r.folder, "output-")
	if err != nil {
		return result{turn: t, err: err}
	}
	defer log.Close()
	cmd := exec.Command(r.command(t.job), t.argv[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = t.dir, log, log
	cmd.Env = slices.Concat(cmd.Environ(), t.part.env, t.env, []string{clustertest.ProgramsVariable + "=" + r.folder})
	began := time.Now()
	p, err := process.Start(cmd, t.cpus)
	if err != nil {
		return result{turn: t, err: err}
	}
	defer context.AfterFunc(ctx, func() { _ = syscall.Kill(-p.Pid(), syscall.SIGTERM) })()
	err = p.Wait()
	took, used := time.Since(began), cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime()
	output, readErr := os.ReadFile(log.Name())
	return result{t, took, used.Seconds() / took.Seconds(), output, errors.Join(err, readErr)}
}

func (r *runner) report(res result) {
	what := fmt.Sprintf("%s (%.0f s, %.1f of %d cores busy)", res.name, res.took.Seconds(), res.busy, res.cores)
	skips, terse := readVerbose(res.output)
	if !res.binary { // a whole package, most of whose tests have passed
		res.output = terse
	}
	repeat := fmt.Sprintf("HEATSINK_SEED=%d .ci/run %s", clustertest.Seed(), res.name)
	switch unlisted := r.excuses.check(res.part, skips); {
	case res.err != nil:
		r.fail(what, repeat, res.output, errors.Join(res.err, unlisted))
		return
	case unlisted != nil:
		r.fail(what, repeat, []byte(unlisted.Error()), errors.New("a test skipped itself"))
		return
	case slices.ContainsFunc(skips, func(s skip) bool { return s.test == path.Base(res.name) }):
		r.skipped++
		fmt.Fprintln(r.out, "skip", res.name)
	case (res.part == known || res.part == marked) && bytes.Contains(res.output, []byte("this run did not show")):
		what += ", but it did not show its bug"
		fallthrough
	default:
		fmt.Fprintln(r.out, "ok  ", what)
	}
	r.passed = append(r.passed, res)
}

func (r *runner) fail(what, repeat string, output []byte, err error) {
	r.failed = append(r.failed, repeat+gist(output))
	fmt.Fprintf(r.out, "FAIL %s: %v\n%s\nTo repeat it: %s\n\n", what, err, bytes.TrimSpace(output), repeat)
}
