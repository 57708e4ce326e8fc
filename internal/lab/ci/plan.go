package main

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"heatsink/internal/lab/clustertest"
	"heatsink/internal/lab/knownbug"
)

// A part is one way of running things, and the first word of its jobs' names.
type part struct {
	name  string
	raced bool
	env   []string
	// guess is for a job that has not been measured. It is long, so that the job doesn't start last.
	guess cost
}

const fullSize = "HEATSINK_LONG_TESTS=1"

var (
	check = &part{name: "check", guess: cost{cores: 4, takes: 2 * time.Minute}}
	tests = &part{name: "tests", guess: cost{cores: 2, takes: 30 * time.Second}}
	race  = &part{name: "race", raced: true, env: []string{"GORACE=atexit_sleep_ms=0"}, guess: cost{cores: 4, takes: 40 * time.Second}}
	long  = &part{name: "long", env: []string{fullSize}, guess: cost{cores: 8, takes: 90 * time.Second}}
	known = &part{name: "known", env: []string{fullSize, knownbug.Variable + "=" + knownbug.All}, guess: cost{cores: 4, takes: 2 * time.Minute}}
	// Nothing compiles a script, so only running it shows that it still can tell of its open bug.
	marked = &part{name: "marked", env: known.env, guess: known.guess}
	// A simulation runs in one goroutine, so the race detector can find only a variable that two runs share.
	// That takes it ten times as long as the plain runs of the same seeds, and so is left to .ci/explore.
	raceSim = &part{name: "race-sim", raced: true, guess: cost{cores: 4, takes: 4 * time.Minute}}
)

// gate is what a change must pass.
var gate = []string{check.name, tests.name, race.name, long.name, marked.name}

// A job is one command that passes or fails.
type job struct {
	name string // part/package/test, or less
	part *part
	cost

	dir    string
	binary bool // argv[0] is the test binary of dir, which must be built first
	argv   []string
	env    []string
}

// simulation is the package that plays seeds.
const simulation = "internal/lab/sim"

// hung is when a test gives up and prints its goroutines. The slowest takes about half of it.
func (p *part) hung() string {
	if p == known {
		return "1h"
	}
	return "30m"
}

// plan lists every job, the most important first. The steps are those of .ci/run.
func plan(steps []string, sources []source, measured costs) (jobs []*job) {
	add := func(p *part, name string, j job) {
		j.name, j.part = path.Join(p.name, name), p
		j.cost = measured.of(&j)
		jobs = append(jobs, &j)
	}
	apart := testsApart(sources)
	for _, step := range steps {
		add(check, step, job{argv: []string{"bash", ".ci/run", "--step", step}, env: []string{"QUEUED=^(" + strings.Join(apart, "|") + ")$"}})
	}
	for _, p := range []*part{tests, race, long, marked, known, raceSim} {
		for _, s := range sources {
			if slices.Contains(runWhole(s), p) {
				argv := []string{"go", "test", "-v", fmt.Sprint("-race=", p.raced), "-count=1", "-vet=off", "-timeout=" + p.hung(), "./" + s.dir}
				if s.dir == simulation {
					argv = append(argv, fmt.Sprint("-first=", clustertest.Seed()))
				}
				add(p, s.dir, job{argv: argv})
				continue
			}
			for _, test := range s.tests {
				if slices.Contains(runApart(s, test, apart), p) {
					argv := []string{path.Base(s.dir) + ".test", "-test.v", "-test.paniconexit0", "-test.timeout=" + p.hung(), "-test.run=^" + test + "$"}
					add(p, path.Join(s.dir, test), job{dir: s.dir, binary: true, argv: argv})
				}
			}
		}
	}
	return jobs
}

// runWhole returns the parts in which a package is one job. The plain run of an ordinary one is left to "go test ./...".
func runWhole(s source) []*part {
	switch {
	case s.startsClusters():
		return nil
	case s.simulates():
		return []*part{tests, raceSim}
	}
	return []*part{race}
}

// runApart returns the parts in which a test is a job by itself, unless its package is one.
func runApart(s source, test string, apart []string) (parts []*part) {
	if slices.Contains(apart, test) {
		parts = append(parts, tests)
	}
	if s.startsClusters() {
		parts = append(parts, race)
	}
	if s.playsAMarkedScript(test) {
		parts = append(parts, marked)
	} else if s.onlyExplores(test) {
		parts = append(parts, known)
	} else if s.startsClusters() && s.hasFullSize(test) {
		parts = append(parts, long)
	}
	return parts
}

// testsApart lists the names that "go test ./..." is told to skip. It skips them in every package, so their namesakes become jobs too.
func testsApart(sources []source) (names []string) {
	for _, s := range sources {
		if s.startsClusters() || s.simulates() {
			names = append(names, s.tests...)
		}
	}
	return names
}

// pick returns the jobs that have one of the names, or lie under one.
func pick(jobs []*job, names []string) ([]*job, error) {
	under := func(j *job, name string) bool { return strings.HasPrefix(j.name+"/", path.Clean(name)+"/") }
	for _, name := range names {
		if name != known.name && name != marked.name && !slices.ContainsFunc(jobs, func(j *job) bool { return under(j, name) }) { // there may be no open bug
			return nil, fmt.Errorf("nothing is called %s: --list shows the names", name)
		}
	}
	return slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return under(j, name) })
	}), nil
}
