package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
)

// The first router has used the table. Its only partition then moves to other nodes, and control goes down.
func TestARouterServesAMovedTableWithControlDown(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Nodes: 6, Ceiling: RoomyCeiling}, Roomy)
	ms, ctx := rig.Machines, Patiently(t)
	Check(t, Send(rig.Operator, 0, "PutItem", "before", Put("player", `{"N":"1"}`)).Err())
	// Calls go through the last router, so that the first learns nothing from them.
	operator := func(call, body string) error {
		var answer client.Answer
		rig.Operator.Send(client.Request{Router: 2, Target: "Heatsink." + call, Body: []byte(body)}, &answer)
		return answer.Err()
	}
	var first []*cluster.Member
	for _, m := range ms.Members(cluster.Node) {
		if replicas, _ := m.Metric(ctx, "heatsink_node_replicas"); replicas > 0 {
			first = append(first, m)
		}
	}
	for _, m := range first {
		Check(t, operator("DrainNode", `{"Node":"`+m.Address+`"}`))
		Check(t, workload.Until(ctx, func() error {
			if replicas, err := m.Metric(ctx, "heatsink_node_replicas"); err != nil || replicas > 0 {
				return errors.Join(err, errors.New("it has not been drained"))
			}
			return nil
		}))
	}
	ms.Down(ms.Members(cluster.Control)...)
	const patience = 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := workload.Until(ctx, func() error {
		var answer client.Answer
		rig.Operator.Send(client.Request{Router: 0, Target: client.Dynamo + "PutItem", ID: []byte("after"), Body: []byte(Put("player", `{"N":"2"}`))}, &answer)
		return answer.Err()
	}); err != nil {
		t.Errorf("every node is up, and after %v: %v", patience, err)
	}
}
