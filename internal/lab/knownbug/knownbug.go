// Package knownbug marks tests that show a bug which is still open, so that they run without failing the build.
// docs/known-issues.md describes each bug under the label that its tests give. A marked test begins:
//
//	if knownbug.Fails(t, "X1") {
//		return
//	}
//
// Package testing has no way to take a failure back, and some bugs end the process. So a marked test runs in a
// copy of the test binary, and the original judges how that ended.
package knownbug

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// Variable names the environment variable that says how marked tests run: Unmarked, All, or else as usual.
//
// Both are off by default, and neither has a gain to measure. Unmarked makes the run fail, so use it to work on a bug. All takes
// minutes and gigabytes, so .ci/run gives it a step of its own. Each bug has its own entry, listed in journal/README.md.
const Variable = "HEATSINK_KNOWN_BUGS"

const (
	// Unmarked runs a marked test as any other, so that it fails for its bug.
	Unmarked = "1"
	// All also runs the tests that are marked as slow, and expects them to fail.
	All = "all"
)

// Fails runs a deterministic test that the bug makes fail, and reports whether the caller is to return.
// If the test passes, that is an error, so that a mark can't outlive its bug.
func Fails(t *testing.T, bug string) (ran bool) {
	t.Helper()
	if os.Getenv(Variable) == Unmarked {
		return false
	}
	if !failsApart(t, bug) {
		t.Errorf("this passes, though it is marked as failing for %s: take the mark off, and the bug out of docs/known-issues.md", bug)
	}
	return true
}

// FailsSlowly is Fails for a test that depends on real time, or on real processes. Such a test waits long for what
// never comes and can take gigabytes, so it runs only under All. It may miss its bug, so a pass is only logged.
func FailsSlowly(t *testing.T, bug string) (ran bool) {
	t.Helper()
	switch os.Getenv(Variable) {
	case Unmarked:
		return false
	case All:
		if !failsApart(t, bug) {
			t.Logf("this run did not show %s", bug)
		}
	default:
		t.Skipf("it shows the open bug %s, slowly: run it with %s=%s", bug, Variable, All)
	}
	return true
}

// OnlyWhenExploring skips a test that must pass, but takes too long for .ci/run. It runs with the slow tests of open bugs.
func OnlyWhenExploring(t *testing.T) {
	t.Helper()
	if os.Getenv(Variable) == "" {
		t.Skipf("it takes minutes: run it with %s=%s", Variable, All)
	}
}

// failsApart runs the test alone in another process, and reports whether it failed there.
func failsApart(t *testing.T, bug string) bool {
	t.Helper()
	t.Parallel()
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	args := []string{"-test.v", "-test.run=" + strings.Join(levels, "/")}
	if deadline, ok := t.Deadline(); ok {
		args = append(args, "-test.timeout="+time.Until(deadline).String())
	}
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	child := exec.Command(self, args...)
	child.Env = append(os.Environ(), Variable+"="+Unmarked)
	output, err := child.CombinedOutput()
	switch endOf(t.Name(), string(output), err) {
	case passed:
		return false
	case skipped:
		t.Skipf("it can't run here:\n%s", output)
	case broken:
		t.Fatalf("this did not fail in a way that %s explains (%v):\n%s", bug, err, output)
	}
	t.Logf("this fails as expected, for %s:\n%s", bug, output)
	return true
}

type end int

const (
	broken end = iota // the test never began, ran out of time or met a data race, which no mark excuses
	passed
	skipped
	failed
)

// endOf reads the verbose output of a test binary.
func endOf(test, output string, err error) end {
	says := func(text string) bool { return strings.Contains(output, text) }
	var exit *exec.ExitError
	switch {
	case !says("=== RUN   "+test+"\n") || says("panic: test timed out") || says("WARNING: DATA RACE"):
		return broken
	case errors.As(err, &exit):
		return failed
	case err != nil:
		return broken
	case says("--- SKIP: " + test + " "):
		return skipped
	}
	return passed
}
