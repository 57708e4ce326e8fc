package upgrade

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/workload"
	"heatsink/internal/router/inspect"
	"heatsink/internal/sys/wait"
)

// Nine nodes begin as one cell. Control then restarts on a build whose cells have three, while one key asks for more than the table's budget.
func TestAClusterIsRearrangedIntoCellsUnderLoadAndThenLosesAZone(t *testing.T) {
	t.Parallel()
	small := clustertest.Program(t, clustertest.Build{
		Name: "small-cells", Flags: []string{"-ldflags=-X heatsink/internal/control/controller.cellSize=3"}, Raced: clustertest.Raced(),
	})
	rig := Start(t, cluster.Config{Nodes: 9, Ceiling: RoomyCeiling}, client.Table{ReadBudget: 1000, WriteBudget: 100, Partitions: 24, Fixed: true})
	s := site{Rig: rig, t: t, newer: small}
	crowds := []workload.Crowd{
		{Table: Table, Keys: workload.Keys("player", 2000), Rate: 30, Mix: workload.Scores, Bystander: true},
		{Table: Table, Keys: []string{"final"}, Rate: 150, Mix: workload.Increments, After: time.Second},
	}
	s.Under(t.Context(), crowds, func(ctx context.Context) error {
		if err := errors.Join(s.restart(ctx, small, s.Machines.Members(cluster.Control)...), s.awaitCells(ctx, 3)); err != nil {
			return err
		}
		out, err := s.command("status")
		if t.Log(out); !regexp.MustCompile(`Cells: +3; 0 partitions(?s).*CELL +NODES`).MatchString(out) {
			return errors.Join(err, errors.New("status doesn't show the cells"))
		}
		zone := slices.DeleteFunc(s.zone(0), func(m *cluster.Member) bool { return m.Role != cluster.Node })
		defer s.Begin(history.Fault{Kind: "kill-zone", Itemized: true})()
		s.Machines.Down(zone...)
		wait.For(ctx, 3*time.Second)
		return s.up(ctx, zone[0].Argv[0], zone...)
	})
	Verdict(t, s.Rig)
}

// awaitCells waits until there are so many, and every replica is in its partition's.
func (s site) awaitCells(ctx context.Context, want uint32) error {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	return workload.Until(ctx, func() error {
		var c inspect.Cluster
		if err := s.Operator.Call(ctx, client.Operator+"DescribeCluster", Fields{}, &c); err != nil {
			return err
		}
		if !slices.ContainsFunc(c.Nodes, func(n inspect.Node) bool { return n.Cell == want }) || c.PartitionsAstray+c.Moves > 0 {
			return fmt.Errorf("%d partitions are astray, on the nodes %+v", c.PartitionsAstray, c.Nodes)
		}
		return nil
	})
}
