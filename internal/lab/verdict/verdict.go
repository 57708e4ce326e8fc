// Package verdict runs a script that looks for a bug, and tells its finding from a crash. An exit status alone can't:
// Python ends with 1 for a bad import, just as a script does for its bug.
package verdict

import (
	"bytes"
	"io"
	"os/exec"
	"testing"
)

// Shown is how a test fails if its script found the bug. A mark of package knownbug that expects it excuses no other failure.
const Shown = "the script shows its bug"

// Require runs a script. That must print the line "verdict: held" and exit with 0, or "verdict: broken" and exit with 1.
func Require(t *testing.T, script *exec.Cmd) {
	t.Helper()
	output := bytes.NewBufferString("\n")
	script.Stdout = io.MultiWriter(output, t.Output())
	script.Stderr = script.Stdout
	err := script.Run()
	says := func(verdict string) bool { return bytes.Contains(output.Bytes(), []byte("\nverdict: "+verdict+"\n")) }
	switch {
	case err == nil && says("held"):
	case script.ProcessState.ExitCode() == 1 && says("broken"):
		t.Error(Shown)
	default:
		t.Fatalf("%v gave no verdict (%v)", script.Args, script.ProcessState)
	}
}
