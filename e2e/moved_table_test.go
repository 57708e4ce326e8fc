package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/relay"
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

// The first router is cut off from control. Three nodes then join, and the table moves to them.
func TestARouterThatIsCutOffFromControlFindsATableOnNewNodes(t *testing.T) {
	t.Parallel()
	if !relay.Supported {
		t.Skip("links can't be cut here")
	}
	rig := Start(t, cluster.Config{Nodes: 3, Routers: 2, Ceiling: RoomyCeiling}, Roomy)
	ms := rig.Machines
	Check(t, Send(rig.Operator, 0, "PutItem", "before", Put("player", `{"N":"1"}`)).Err())
	ms.Separate(ms.Members(cluster.Router)[:1], ms.Members(cluster.Control))
	defer ms.Heal()
	old := ms.Members(cluster.Node)
	for range old {
		m, err := ms.Add(Patiently(t), cluster.Node)
		Check(t, err)
		Check(t, m.WaitReady(Patiently(t)))
	}
	for _, m := range old {
		Check(t, workload.Until(Patiently(t), func() error {
			var answer client.Answer
			rig.Operator.Send(client.Request{Router: 1, Target: client.Operator + "DrainNode", Body: []byte(`{"Node":"` + m.Address + `"}`)}, &answer)
			return answer.Err()
		}))
		Check(t, workload.Until(Patiently(t), func() error {
			if replicas, err := m.Metric(Patiently(t), "heatsink_node_replicas"); err != nil || replicas > 0 {
				return errors.Join(err, errors.New("it has not been drained"))
			}
			return nil
		}))
	}
	Check(t, workload.Until(Patiently(t), func() error {
		return Send(rig.Operator, 0, "PutItem", "after", Put("player", `{"N":"2"}`)).Err()
	}))
}
