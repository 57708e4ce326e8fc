package upgrade

import (
	"errors"
	"testing"

	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/sys/level"
)

// A release without seals could read neither a request for a seal nor a sealed disk. The node keeps its mark instead.
func TestANodeSealsNothingBeforeTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	older := buildWithout(t, level.Seals)
	s, ctx := start(t, older, cluster.Config{Nodes: 3}, 4), Patiently(t)
	ms, nodes := s.Machines, s.Machines.Members(cluster.Node)
	Check(t, s.restart(ctx, s.newer, nodes[0]))
	ms.Down(nodes[1])
	Check(t, ms.ShutDown(nodes[0]))
	nodes[0].Argv[0] = older
	Check(t, errors.Join(ms.Up(nodes[0]), ms.AwaitReady(ctx, nodes[0]), ms.Crashed()))
}
