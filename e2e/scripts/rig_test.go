package scripts

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Some scripts run only in .ci/explore, or by hand, and would otherwise rot unseen.
func TestEveryScriptHasWhatItImportsAndNames(t *testing.T) {
	scripts, _ := filepath.Glob("*/*.py")
	scripts = slices.DeleteFunc(scripts, func(path string) bool { return filepath.Dir(path) == "testdata" })
	play(t, "rig/names.py", scripts...)
}

func TestAScriptThatCrashesGivesNoVerdict(t *testing.T) {
	for _, crash := range []string{"never", "on import", "later", "by exiting", "in a thread"} {
		output, _ := script(t, "./run", "testdata/crashes.py", crash).CombinedOutput()
		if strings.Contains(string(output), "verdict: ") != (crash == "never") {
			t.Errorf("one that crashes %s said:\n%s", crash, output)
		}
	}
}
