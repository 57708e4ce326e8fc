package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"heatsink/internal/cli/process"
)

func jobOf(name string, p *part, cores, seconds int) *job {
	return &job{name: name, part: p, cost: cost{cores: cores, takes: time.Duration(seconds) * time.Second}}
}

func namesOf(jobs []*job) (names []string) {
	for _, j := range jobs {
		names = append(names, j.name)
	}
	return names
}

// The jobs end in any order, as they do when the estimates are wrong.
func TestEachJobRunsOnceOnCoresOfItsOwn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cpus := rapid.SliceOfNDistinct(rapid.IntRange(0, 63), 1, 32, rapid.ID).Draw(t, "cpus")
		var jobs []*job
		for i := range rapid.IntRange(0, 40).Draw(t, "jobs") {
			jobs = append(jobs, jobOf(fmt.Sprint(i), race, rapid.IntRange(1, len(cpus)).Draw(t, "cores"), rapid.IntRange(0, 100).Draw(t, "seconds")))
		}
		q, taken, ran := newQueue(jobs, cpus), map[int]bool{}, map[*job]bool{}
		for now := time.Duration(0); ; now += 7 * time.Second {
			for _, turn := range q.start(now) {
				if ran[turn.job] || len(turn.cpus) != turn.cores {
					t.Fatalf("job %s got %v, and has run before: %t", turn.name, turn.cpus, ran[turn.job])
				}
				ran[turn.job] = true
				for _, cpu := range turn.cpus {
					if taken[cpu] || !slices.Contains(cpus, cpu) {
						t.Fatalf("job %s got core %d, which isn't free", turn.name, cpu)
					}
					taken[cpu] = true
				}
			}
			if len(q.running) == 0 {
				break
			}
			ending := rapid.SampledFrom(q.running).Draw(t, "ending")
			q.end(ending)
			for _, cpu := range ending.cpus {
				delete(taken, cpu)
			}
		}
		if len(ran) != len(jobs) {
			t.Fatalf("%d of %d jobs ran", len(ran), len(jobs))
		}
	})
}

func TestAJobPassesAWiderOneOnlyIfThatCostsItNothing(t *testing.T) {
	q := newQueue([]*job{
		jobOf("would delay it", race, 2, 50), jobOf("ends in time", race, 2, 20), jobOf("wide", long, 8, 90), jobOf("longest", long, 4, 100),
	}, make([]int, 8))
	var begun []*job
	q.free = q.free[:4] // the others come free at 60 s
	for _, turn := range q.start(0) {
		begun = append(begun, turn.job)
	}
	q.free = make([]int, 4)
	for _, turn := range q.start(60 * time.Second) {
		begun = append(begun, turn.job)
	}
	if got := namesOf(begun); !slices.Equal(got, []string{"longest", "ends in time"}) {
		t.Errorf("these began: %q", got)
	}
}

func TestASmallMachineLeavesOutWhatItHasNoCoresOrTimeFor(t *testing.T) {
	cluster := jobOf("too wide", long, 4, 1)
	cluster.binary = true
	chosen, left := fit([]*job{
		jobOf("narrowed", tests, 8, 10), cluster, jobOf("fits", race, 2, 15), jobOf("too late", race, 2, 15),
	}, 2, time.Minute)
	if got := fmt.Sprint(namesOf(chosen), namesOf(left)); got != "[narrowed fits] [too wide too late]" || chosen[0].cores != 2 {
		t.Errorf("it chose, and left out: %s", got)
	}
}

func TestOnlyAPartPassesWithJobsLeftOut(t *testing.T) {
	wide := jobOf("long/wide", long, 14, 1)
	wide.binary = true
	all := []*job{jobOf("check/slow", check, 2, 7200), jobOf("tests/a", tests, 2, 1), jobOf("race/a", race, 2, 1), jobOf("long/a", long, 2, 1), wide}
	for name, c := range map[string]struct {
		options
		cores, left int
		passes      bool
	}{
		"all, with enough cores": {options{}, 14, 0, true},
		"all, with too few":      {options{}, 2, 1, false},
		"what fits":              {options{Within: time.Hour}, 2, 2, true},
		"a part":                 {options{Names: []string{"long"}}, 2, 1, true},
		"a job that can't run":   {options{Names: []string{"long/wide"}}, 2, 1, false},
	} {
		if _, left, err := c.choose(all, c.cores); len(left) != c.left || (err == nil) != c.passes {
			t.Errorf("%s: it left out %q: %v", name, namesOf(left), err)
		}
	}
}

func sourceOf(t *testing.T, dir, text string) source {
	file, err := parser.ParseFile(token.NewFileSet(), "", "package p\n"+text, 0)
	if err != nil {
		t.Fatal(err)
	}
	s := source{dir: dir}
	s.read([]*ast.File{file})
	return s
}

func TestANewTestNeedsNoRegistration(t *testing.T) {
	jobs := plan([]string{"units"}, []source{
		sourceOf(t, "e2e", `
			func TestMain(m *testing.M) { clustertest.Main(m) }
			var Long = clustertest.Long()
			func Size(a, b int) int { if Long { return b }; return a }
			func (s site) load() { e2etest.Size(1, 2) }
			func TestLight(t *testing.T) { file.Size() }
			func TestSized(t *testing.T) { start().load() }
			func TestOpen(t *testing.T) { knownbug.FailsSlowly(t, Long) }
			func TestSlow(t *testing.T) { knownbug.OnlyWhenExploring(t) }`),
		sourceOf(t, "unit", `func TestLight(t *testing.T) {}; func TestOther(t *testing.T) {}`),
		sourceOf(t, "story", `func TestStory(t *testing.T) { sim.Play(t) }`),
	}, nil)
	want := []string{
		"check/units", "tests/e2e/TestLight", "tests/e2e/TestSized", "tests/e2e/TestOpen", "tests/e2e/TestSlow", "tests/unit/TestLight", "tests/story",
		"race/e2e/TestLight", "race/e2e/TestSized", "race/e2e/TestOpen", "race/e2e/TestSlow", "race/unit",
		"long/e2e/TestSized", "known/e2e/TestOpen", "known/e2e/TestSlow", "race-sim/story",
	}
	if got := namesOf(jobs); !slices.Equal(got, want) || jobs[0].env[0] != "QUEUED=^(TestLight|TestSized|TestOpen|TestSlow|TestStory)$" {
		t.Errorf("the jobs are %q, and the first has %q", got, jobs[0].env)
	}
	if picked, _ := pick(jobs, []string{"race/unit", "long/"}); len(picked) != 2 {
		t.Errorf("it picked %q", namesOf(picked))
	}
	if _, err := pick(jobs, []string{"race/e2"}); err == nil {
		t.Error("a misspelt name would pass, having run nothing")
	}
}

func TestCostsAreLearnedAndReadBack(t *testing.T) {
	all := costs{"by-hand": {8, time.Minute, 0}}
	for name, busy := range map[string]float64{"by-hand": 0.5, "idle": 0.1, "working": 1.5, "flooding": 7.5} {
		all.learn(result{turn: turn{job: jobOf(name, race, 4, 40)}, took: 9 * time.Second, busy: busy})
	}
	want := costs{"by-hand": {8, 9 * time.Second, 0.5}, "idle": {2, 9 * time.Second, 0.1}, "working": {4, 9 * time.Second, 1.5}, "flooding": {12, 9 * time.Second, 7.5}}
	if got, err := parseCosts(all.String()); err != nil || !maps.Equal(got, want) {
		t.Errorf("got %v: %v", got, err)
	}
}

func TestAFailureIsShownOnceAndStopsNothing(t *testing.T) {
	cpus := process.CPUs()
	if len(cpus) == 0 {
		t.Skip("nothing can be pinned here")
	}
	failing, pinned := jobOf("race/failing", race, 1, 2), jobOf("race/pinned", race, 1, 1)
	failing.argv = []string{"sh", "-c", "echo the reason; exit 1"}
	pinned.argv = []string{"grep", "-Px", fmt.Sprintf(`Cpus_allowed_list:\s%d`, cpus[0]), "/proc/self/status"}
	var out strings.Builder
	r := runner{folder: t.TempDir(), out: &out}
	r.run(t.Context(), []*job{pinned, failing}, cpus[:1])
	before, _, _ := strings.Cut(out.String(), "ok   race/pinned")
	if len(r.passed) != 1 || len(r.failed) != 1 || strings.Count(before, "the reason") != 1 || !strings.Contains(before, ".ci/run race/failing") {
		t.Errorf("it printed:\n%s", &out)
	}
}

func TestTheSummaryNamesWhatFailedOrHungAndWhy(t *testing.T) {
	chatter := strings.Repeat("    a_test.go:3: all is well\n", 100)
	for output, want := range map[string][]string{
		"=== RUN   TestA\n        BROKEN, 2 times: a promise\n          write 7 was lost\n" + chatter + "--- FAIL: TestA (1.00s)\n": {
			"BROKEN, 2 times: a promise", "write 7 was lost", "--- FAIL: TestA",
		},
		chatter + "    a_test.go:9: 2 elections\n    a_test.go:1: the logs are in /tmp\n--- FAIL: TestA (1.00s)\nFAIL\n": {"2 elections"},
		"--- FAIL: TestA (1.00s)\n    a_test.go:9: got 3\nFAIL\n" + strings.Repeat("ok  \tanother\n", 100):               {"got 3"},
		"panic: test timed out after 20m0s\n\trunning tests:\n\t\tTestB/case (18m2s)\n\ngoroutine 7 [select]:\n":         {"timed out", "TestB/case (18m2s)"},
		strings.Repeat("installing\n", 100) + "refresh a.patch\n":                                                        {"refresh a.patch"},
	} {
		got := gist([]byte(output))
		if strings.Count(got, "\n") > 16 || slices.ContainsFunc(want, func(cause string) bool { return !strings.Contains(got, cause) }) {
			t.Errorf("want a few lines with %q, and got:%s", want, got)
		}
	}
}

// Only measured jobs count, so that a new test can't fail this before anyone knows what it takes.
func TestTheMeasuredJobsFit35MinutesOn32Cores(t *testing.T) {
	const building = time.Minute // from nothing
	t.Chdir("../../..")
	jobs, measured, err := load([]string{"lint", "planted", "generated", "release", "clients", "units", "short"})
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Contains(namesOf(jobs), "long/e2e/TestTorture") {
		t.Error("the torture's full size has not been noticed")
	}
	jobs = slices.DeleteFunc(jobs, func(j *job) bool { return !slices.Contains(gate, j.part.name) || measured[j.name].cores == 0 })
	if took := building + estimate(jobs, 32); took > 35*time.Minute {
		t.Errorf("they would take %v: make the costliest in %s cheaper", took, costsFile)
	}
}
