package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
)

// The node that is named has no replica, and so no peer to lead the command to the others.
func TestTrustDisksFindsEveryNodeWithControlDown(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Controls: 1, Nodes: 3, Routers: 1})
	named, err := c.Add(Patiently(t), cluster.Node)
	Check(t, err)
	Check(t, named.WaitReady(Patiently(t)))
	c.Members(cluster.Control)[0].Kill()
	Check(t, named.Stop())
	Check(t, named.Start())

	var out []byte
	Check(t, workload.Until(Patiently(t), func() error { // it may not be listening yet
		out, err = exec.CommandContext(t.Context(), named.Argv[0], "trust-disks", "--yes", "--secrets", c.Secrets(), named.Address).CombinedOutput()
		if err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	}))
	if !strings.Contains(string(out), "4 processes trust") {
		t.Errorf("it succeeded, after:\n%s", out)
	}
}

// Only nodes know of locks, so a count from those that are left must not pass for the whole cluster's.
func TestSettleLocksSaysWhichNodesItHasNotSeen(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Controls: 1, Nodes: 3, Routers: 1})
	nodes := c.Members(cluster.Node)
	want := func(succeeds bool, says string, unseen bool) {
		t.Helper()
		Check(t, workload.Until(Patiently(t), func() error { // it fails while a dead node is thought to be running
			out, err := exec.CommandContext(t.Context(), nodes[0].Argv[0], "settle-locks", "--secrets", c.Secrets(), c.Members(cluster.Control)[0].Address).CombinedOutput()
			if (err == nil) != succeeds || !strings.Contains(string(out), says) || strings.Contains(string(out), "was left out") != unseen {
				return fmt.Errorf("it ended with %v, after: %s", err, out)
			}
			return nil
		}))
	}
	want(true, "0 items wait", false)
	nodes[1].Kill()
	nodes[2].Kill()
	want(true, nodes[2].Address, true)
	nodes[0].Kill()
	want(false, "no node is running", false)
}
