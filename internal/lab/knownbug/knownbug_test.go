package knownbug

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const (
	subjectEnds   = "KNOWNBUG_SUBJECT_ENDS"
	subjectMark   = "KNOWNBUG_SUBJECT_MARK"
	subjectFolder = "KNOWNBUG_SUBJECT_FOLDER"
)

// TestSubject is the marked test on which the next one tries the marks. By itself it does nothing.
func TestSubject(t *testing.T) {
	mark := map[string]func(*testing.T, string, string) bool{"": Fails, "slowly": FailsSlowly}[os.Getenv(subjectMark)]
	how := os.Getenv(subjectEnds)
	if how == "" || mark(t, "X1", "the bug") {
		return
	}
	fmt.Fprintln(t.Output(), "the body ran")
	switch how {
	case "fail":
		t.Error("the bug")
	case "pass once":
		if os.Mkdir(filepath.Join(os.Getenv(subjectFolder), "passed"), 0o700) != nil {
			t.Error("the bug")
		}
	case "fail twice":
		t.Error("the bug")
		t.Error("another")
	case "fail silently":
		t.Fail()
	case "break a promise":
		t.Error("seed 1 broke promises:\nBROKEN, 1 times: the bug")
	case "break two":
		t.Error("seed 1 broke promises:\nBROKEN, 1 times: the bug\nBROKEN, 1 times: another")
	case "fail and panic":
		t.Error("the bug")
		panic("another")
	case "panic":
		panic("the bug")
	case "race":
		t.Error("WARNING: DATA RACE")
	}
}

func TestAMarkExcusesOnlyTheFailureOfATestThatRan(t *testing.T) {
	for _, c := range []struct {
		name, ends, mark, mode string
		passes                 bool
		says                   string
	}{
		{"a failure is expected", "fail", "", "", true, "the body ran"},
		{"so is a crash", "panic", "", "", true, "fails as expected, for X1"},
		{"a race is not", "race", "", "", false, "did not fail in a way that X1 explains"},
		{"nor is a second failure", "fail twice", "", "", false, "X1 explains only"},
		{"nor one with no message", "fail silently", "", "", false, "X1 explains only"},
		{"nor another crash", "fail and panic", "", "", false, "X1 explains only"},
		{"a promise may be expected to break", "break a promise", "", "", true, "fails as expected"},
		{"which excuses no other", "break two", "", "", false, "X1 explains only"},
		{"a mark can't outlive its bug", "pass", "", "", false, "take the mark off"},
		{"unmarked, it fails", "fail", "", Unmarked, false, "the bug"},
		{"a slow one waits to be asked for", "fail", "slowly", "", true, "--- SKIP"},
		{"and then runs", "fail", "slowly", All, true, "the body ran"},
		{"and may miss its bug at first", "pass once", "slowly", All, true, "did not show X1"},
		{"but can't outlive it", "pass", "slowly", All, false, "take the mark off"},
		{"and excuses nothing else", "fail twice", "slowly", All, false, "X1 explains only"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			subject := exec.Command(os.Args[0], "-test.v", "-test.run=^TestSubject$")
			subject.Env = append(os.Environ(), subjectEnds+"="+c.ends, subjectMark+"="+c.mark, subjectFolder+"="+t.TempDir(), Variable+"="+c.mode)
			output, err := subject.CombinedOutput()
			if (err == nil) != c.passes || !strings.Contains(string(output), c.says) {
				t.Errorf("it ended with %v, and said:\n%s", err, output)
			}
		})
	}
}
