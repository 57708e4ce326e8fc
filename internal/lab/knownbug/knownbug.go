// Package knownbug marks tests that show a bug which is still open, so that they run without failing the build.
// docs/known-issues.md describes each bug under the label that its tests give. A marked test begins:
//
//	if knownbug.Fails(t, "X1", `it waited for \d+ ms`) {
//		return
//	}
//
// The last argument is a regular expression for the failure that the bug causes. Any other failure fails the test. Errors can't be
// told from lines of the log, so it must match those too: a marked test writes its figures to t.Output().
//
// Package testing has no way to take a failure back, and some bugs end the process. So a marked test runs in a
// copy of the test binary, and the original judges how that ended.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// Variable names the environment variable that says how marked tests run: Unmarked, All, or else as usual.
//
// Both are off by default, and neither has a gain to measure. Unmarked makes the run fail, so use it to work on a bug. All takes
// minutes and gigabytes, so .ci/run gives it a step of its own. Each bug has its own entry, listed in journal/bugs/README.md.
const Variable = "HEATSINK_KNOWN_BUGS"

const (
	// Unmarked runs a marked test as any other, so that it fails for its bug.
	Unmarked = "1"
	// All also runs the tests that are marked as slow, and expects them to fail.
	All = "all"
)

// Fails runs a deterministic test that the bug makes fail, and reports whether the caller is to return.
// If the test passes, that is an error, so that a mark can't outlive its bug.
func Fails(t *testing.T, bug, expected string) (ran bool) {
	t.Helper()
	return failsWithin(t, 1, bug, expected)
}

// slowTries is how often a slow test may miss its bug. One that shows it in two runs of three misses that often once in 6,500.
const slowTries = 8

// FailsSlowly is Fails for a test that waits long for what never comes, or takes gigabytes. It runs only under All.
// Such a test depends on real time, so it is run again until the bug shows. If that never does, it is an error too.
func FailsSlowly(t *testing.T, bug, expected string) (ran bool) {
	t.Helper()
	if mode := os.Getenv(Variable); mode != Unmarked && mode != All {
		t.Skipf("it shows the open bug %s, slowly: run it with %s=%s", bug, Variable, All)
	}
	return failsWithin(t, slowTries, bug, expected)
}

func failsWithin(t *testing.T, tries int, bug, expected string) (ran bool) {
	t.Helper()
	if os.Getenv(Variable) == Unmarked {
		return false
	}
	t.Parallel()
	for range tries {
		if failsApart(t, bug, expected) {
			return true
		}
		t.Logf("this run did not show %s", bug)
	}
	t.Errorf("this passes, though it is marked as failing for %s: take the mark off, and the bug out of docs/known-issues.md", bug)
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
func failsApart(t *testing.T, bug, expected string) bool {
	t.Helper()
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	args := []string{"-test.v", "-test.run=" + strings.Join(levels, "/"), fmt.Sprint("-test.short=", testing.Short())}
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
	if others := unexpected(string(output), regexp.MustCompile(expected)); len(others) > 0 {
		t.Logf("it said:\n%s", output)
		t.Fatalf("%s explains only %#q, and not %q", bug, expected, others)
	}
	t.Logf("this fails as expected, for %s:\n%s", bug, output)
	return true
}

// finding matches the first line of each message of a test, each promise that a report calls broken, and a crash.
var finding = regexp.MustCompile(`(?m)^(?: +\S+\.go:\d+: | +BROKEN, |panic: |fatal error: ).*`)

// unexpected returns what a failed test's output holds beside the expected failure.
func unexpected(output string, expected *regexp.Regexp) []string {
	findings := finding.FindAllString(output, -1)
	if findings == nil {
		return []string{"a failure with no message"}
	}
	return slices.DeleteFunc(findings, func(line string) bool {
		return expected.MatchString(line) || strings.HasSuffix(line, " broke promises:") // which only heads a report
	})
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
