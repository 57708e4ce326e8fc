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
	name      string
	essential bool // it runs on however small a machine
	raced     bool
	env       []string
	// guess is for a job that has not been measured. It is long, so that the job doesn't start last.
	guess cost
}

const fullSize = "HEATSINK_LONG_TESTS=1"

var (
	check = &part{name: "check", essential: true, guess: cost{cores: 4, takes: 2 * time.Minute}}
	tests = &part{name: "tests", essential: true, guess: cost{cores: 2, takes: 30 * time.Second}}
	race  = &part{name: "race", raced: true, guess: cost{cores: 4, takes: 40 * time.Second}}
	long  = &part{name: "long", env: []string{fullSize}, guess: cost{cores: 8, takes: 90 * time.Second}}
	known = &part{name: "known", env: []string{fullSize, knownbug.Variable + "=" + knownbug.All}, guess: cost{cores: 4, takes: 2 * time.Minute}}
)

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

// simulation would keep any cores busy, and starve the tests in real time that shared them.
const simulation = "internal/lab/sim"

// hung is when a test gives up and prints its goroutines. The slowest takes a third of it.
const hung = "20m"

// plan lists every job, the most important first. The steps are those of .ci/run.
//
// A test that starts a cluster is a job by itself, as it is, raced, and at full size if it has one.
// Other packages run whole: raced one by one, and plain in the step that calls "go test ./...".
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
	for _, p := range []*part{tests, race, long, known} {
		for _, s := range sources {
			whole := p == race && !s.startsClusters() || p == tests && s.dir == simulation
			if whole {
				argv := []string{"go", "test", fmt.Sprint("-race=", p.raced), "-count=1", "-vet=off", "-timeout=" + hung, "./" + s.dir}
				if s.dir == simulation {
					argv = append(argv, fmt.Sprint("-first=", clustertest.Seed()))
				}
				add(p, s.dir, job{argv: argv})
				continue
			}
			for _, test := range s.tests {
				if p == tests && slices.Contains(apart, test) || p == race ||
					p == long && s.startsClusters() && s.hasFullSize(test) && !s.failsSlowly(test) || p == known && s.failsSlowly(test) {
					argv := []string{path.Base(s.dir) + ".test", "-test.v", "-test.paniconexit0", "-test.timeout=" + hung, "-test.run=^" + test + "$"}
					add(p, path.Join(s.dir, test), job{dir: s.dir, binary: true, argv: argv})
				}
			}
		}
	}
	return jobs
}

// testsApart lists the names that "go test ./..." is told to skip. It skips them in every package, so their namesakes become jobs too.
func testsApart(sources []source) (names []string) {
	for _, s := range sources {
		if s.startsClusters() || s.dir == simulation {
			names = append(names, s.tests...)
		}
	}
	return names
}

// pick returns the jobs that have one of the names, or lie under one.
func pick(jobs []*job, names []string) ([]*job, error) {
	under := func(j *job, name string) bool { return strings.HasPrefix(j.name+"/", path.Clean(name)+"/") }
	for _, name := range names {
		if name != known.name && !slices.ContainsFunc(jobs, func(j *job) bool { return under(j, name) }) { // there may be no open bug
			return nil, fmt.Errorf("nothing is called %s: --list shows the names", name)
		}
	}
	return slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return under(j, name) })
	}), nil
}
