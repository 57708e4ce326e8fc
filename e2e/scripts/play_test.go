// Package scripts runs the independent testers' scripts of bugs, open or fixed. README.md says what they need.
package scripts

import (
	"os"
	"os/exec"
	"testing"

	"heatsink/internal/lab/clustertest"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/lab/verdict"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const shown = verdict.Shown

// play runs a script, by its path in this folder.
func play(t *testing.T, path string, args ...string) {
	t.Helper()
	verdict.Require(t, script(t, "./run", append([]string{path}, args...)...))
}

// playBesideRelease04 runs a script that needs HEATSINK_OLD.
func playBesideRelease04(t *testing.T, path string) {
	t.Helper()
	playBeside(t, "539f7ade", path)
}

// playBeside takes a release's commit.
func playBeside(t *testing.T, release, path string, args ...string) {
	t.Helper()
	cmd := script(t, "./run", append([]string{path}, args...)...)
	cmd.Env = append(cmd.Env, "HEATSINK_OLD="+clustertest.Release(t, release))
	verdict.Require(t, cmd)
}

// replay runs the script of a fixed bug, for which .ci/run has a quicker test.
func replay(t *testing.T, path string) {
	t.Helper()
	knownbug.OnlyWhenExploring(t)
	play(t, path)
}

// check runs a scenario of the outside checker.
func check(t *testing.T, scenario string, args ...string) {
	t.Helper()
	verdict.Require(t, script(t, "../promises/run", append([]string{scenario}, args...)...))
}

// script prepares a command that tests the binary.
func script(t *testing.T, command string, args ...string) *exec.Cmd {
	t.Helper()
	if exec.Command("unshare", "--net", "true").Run() != nil {
		t.Skip("the scripts make network namespaces and mount disks, which takes root")
	}
	cmd := exec.CommandContext(t.Context(), command, args...)
	cmd.Env = append(os.Environ(), "HEATSINK="+clustertest.Binary(t))
	return cmd
}
