package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const (
	subjectEnds = "KNOWNBUG_SUBJECT_ENDS"
	subjectSlow = "KNOWNBUG_SUBJECT_IS_SLOW"
)

// TestSubject is the marked test on which the next one tries the marks. By itself it does nothing.
func TestSubject(t *testing.T) {
	mark := Fails
	if os.Getenv(subjectSlow) != "" {
		mark = FailsSlowly
	}
	how := os.Getenv(subjectEnds)
	if how == "" || mark(t, "X1") {
		return
	}
	t.Log("the body ran")
	switch how {
	case "fail":
		t.Error("the bug")
	case "panic":
		panic("the bug")
	case "race":
		t.Error("WARNING: DATA RACE")
	}
}

func TestAMarkExcusesOnlyTheFailureOfATestThatRan(t *testing.T) {
	for _, c := range []struct {
		name, ends, slow, mode string
		passes                 bool
		says                   string
	}{
		{"a failure is expected", "fail", "", "", true, "the body ran"},
		{"so is a crash", "panic", "", "", true, "fails as expected, for X1"},
		{"a race is not", "race", "", "", false, "did not fail in a way that X1 explains"},
		{"a mark can't outlive its bug", "pass", "", "", false, "take the mark off"},
		{"unmarked, it fails", "fail", "", Unmarked, false, "the bug"},
		{"a slow one waits to be asked for", "fail", "yes", "", true, "--- SKIP"},
		{"and then runs", "fail", "yes", All, true, "the body ran"},
		{"and may miss its bug", "pass", "yes", All, true, "did not show X1"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			subject := exec.Command(os.Args[0], "-test.v", "-test.run=^TestSubject$")
			subject.Env = append(os.Environ(), subjectEnds+"="+c.ends, subjectSlow+"="+c.slow, Variable+"="+c.mode)
			output, err := subject.CombinedOutput()
			if (err == nil) != c.passes || !strings.Contains(string(output), c.says) {
				t.Errorf("it ended with %v, and said:\n%s", err, output)
			}
		})
	}
}
