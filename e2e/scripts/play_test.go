// Package scripts runs the independent testers' scripts of bugs, open or fixed. experiments/bugs says what they need.
package scripts

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"heatsink/internal/lab/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const shown = "the script shows its bug"

// play runs a script, by its path under experiments. Each exits with 1 for its bug, and with 2 if its own rig has failed.
func play(t *testing.T, script string, args ...string) {
	t.Helper()
	if exec.Command("unshare", "--net", "true").Run() != nil {
		t.Skip("the scripts make network namespaces and mount disks, which takes root")
	}
	args = append([]string{filepath.Join("..", "..", "experiments", script)}, args...)
	if filepath.Ext(script) == ".py" {
		args = append([]string{"/usr/bin/python3", "-B"}, args...) // the one that has Debian's boto3
	}
	// The rigs have fixed ports, so each gets a loopback of its own.
	cmd := exec.CommandContext(t.Context(), "unshare", append([]string{"--net", "sh", "-c", `ip link set lo up || exit 2; exec "$@"`, "sh"}, args...)...)
	cmd.Env = append(os.Environ(), "HEATSINK="+clustertest.Binary(t), "AWS_EC2_METADATA_DISABLED=true")
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	err := cmd.Run()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 {
		t.Error(shown)
	} else if err != nil {
		t.Fatalf("%s: %v", script, err)
	}
}
