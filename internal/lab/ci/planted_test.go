package main

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"heatsink/internal/cli/process"
)

const planted = "internal/lab/ci/testdata/planted"

// plantedRunner has the repository's own list of skips, and two lines more.
func plantedRunner(t *testing.T) (r *runner, cpu []int) {
	cpus := process.CPUs()
	if len(cpus) == 0 {
		t.Skip("nothing can be pinned here")
	}
	t.Chdir("../../..")
	t.Setenv("HEATSINK_KNOWN_BUGS", "")
	listed, err := os.ReadFile(skipsFile)
	if err != nil {
		t.Fatal(err)
	}
	r = &runner{folder: t.TempDir(), out: t.Output()}
	if r.excuses, err = parseExcuses(string(listed) + ".*/TestSkipsAsListed: listed\n.*/TestSkipsForAnother: listed\n"); err != nil {
		t.Fatal(err)
	}
	return r, cpus[:1]
}

func TestAPlantedCrashInAMarkedScriptAndAPlantedSkipEachFailTheRun(t *testing.T) {
	r, cpu := plantedRunner(t)
	text, err := os.ReadFile(planted + "/planted_test.go")
	if err != nil {
		t.Fatal(err)
	}
	_, body, _ := strings.Cut(string(text), "\npackage planted\n")
	jobs := slices.DeleteFunc(plan(nil, []source{sourceOf(t, planted, body)}, nil), func(j *job) bool { return j.part.raced || !slices.Contains(gate, j.part.name) })
	for _, j := range jobs {
		j.cores = 1
	}
	if out, err := exec.Command("go", "test", "-c", "-o", r.binaries(false)+"/", "./"+planted).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	r.run(t.Context(), jobs, cpu)
	var failed []string
	for _, j := range jobs {
		if !slices.ContainsFunc(r.passed, func(res result) bool { return res.job == j }) {
			failed = append(failed, strings.Replace(j.name, planted+"/", "", 1))
		}
	}
	want := []string{
		"tests/TestSkips", "tests/TestSkipsSilently", "tests/TestSkipsForAnother", "tests/TestSkipsAPart",
		"marked/TestMissesItsBug", "marked/TestCrashesAtOnce", "marked/TestCrashesLater", "marked/TestChecksNothing",
	}
	if !slices.Equal(failed, want) || len(r.failed) != len(want) {
		t.Errorf("these failed: %q", failed)
	}
}

func TestAPlantedSkipFailsAPackageThatRunsWhole(t *testing.T) {
	r, cpu := plantedRunner(t)
	jobs, _ := pick(plan(nil, []source{sourceOf(t, planted, "func TestStory(t *testing.T) { sim.Play(t) }")}, nil), []string{"tests"})
	jobs[0].cores = 1
	r.run(t.Context(), jobs, cpu)
	const want = `["tests/TestSkips: planted" "tests/TestSkipsSilently: " "tests/TestSkipsForAnother: not the listed reason" "tests/TestSkipsAPart/part/deep: planted"]`
	if len(r.failed) != 1 || !strings.Contains(r.failed[0], want) {
		t.Errorf("these failed: %q", r.failed)
	}
}

func TestOnlyTheMessagesOfFailedTestsAreShown(t *testing.T) {
	_, rest := readVerbose([]byte(`=== RUN   TestA
    a_test.go:1: all is well
        and stays so
WARNING: DATA RACE
      b.go:7 +0x1
--- PASS: TestA (0.00s)
=== RUN   TestB
    b_test.go:2: got 3
--- FAIL: TestB (0.00s)
`))
	if want := "WARNING: DATA RACE\n      b.go:7 +0x1\n    b_test.go:2: got 3\n--- FAIL: TestB (0.00s)\n"; string(rest) != want {
		t.Errorf("it kept:\n%s", rest)
	}
}
