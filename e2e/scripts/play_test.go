// Package scripts runs the independent testers' scripts of bugs, open or fixed. README.md says what they need.
package scripts

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"heatsink/internal/lab/clustertest"
	"heatsink/internal/lab/knownbug"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const shown = "the script shows its bug"

// play runs a script, by its path in this folder.
func play(t *testing.T, script string, args ...string) {
	t.Helper()
	run(t, "./run", append([]string{script}, args...))
}

// replay runs the script of a fixed bug, for which .ci/run has a quicker test.
func replay(t *testing.T, script string) {
	t.Helper()
	knownbug.OnlyWhenExploring(t)
	play(t, script)
}

// check runs a scenario of the outside checker.
func check(t *testing.T, scenario string, args ...string) {
	t.Helper()
	run(t, "../promises/run", append([]string{scenario}, args...))
}

// run runs a command that exits with 1 for its bug, and with 2 if its own rig has failed.
func run(t *testing.T, command string, args []string) {
	t.Helper()
	if exec.Command("unshare", "--net", "true").Run() != nil {
		t.Skip("the scripts make network namespaces and mount disks, which takes root")
	}
	cmd := exec.CommandContext(t.Context(), command, args...)
	cmd.Env = append(os.Environ(), "HEATSINK="+clustertest.Binary(t))
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	err := cmd.Run()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 {
		t.Error(shown)
	} else if err != nil {
		t.Fatalf("%s: %v", args[0], err)
	}
}
