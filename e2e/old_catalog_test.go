//go:build linux

// Links can be cut only on Linux.

package e2e

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
)

// A lostTTL is a cluster whose table was given time to live after a copy of the catalog had been made.
type lostTTL struct {
	*torture.Rig
	t       *testing.T
	control *cluster.Member
	copy    string
}

func startLostTTL(t *testing.T, nodes int) *lostTTL {
	rig := Start(t, cluster.Config{Controls: 1, Nodes: nodes, Ceiling: RoomyCeiling}, Roomy)
	c := &lostTTL{rig, t, rig.Machines.Members(cluster.Control)[0], filepath.Join(t.TempDir(), "catalog")}
	t.Cleanup(c.Machines.Heal)
	c.Machines.Down(c.control)
	Check(t, errors.Join(c.control.CopyDisk(c.copy), c.Machines.Up(c.control)))
	c.turnOn()
	c.putDue("first")
	c.awaitExpiry("first")
	return c
}

func (c *lostTTL) turnOn() {
	Check(c.t, c.Operator.Call(Patiently(c.t), client.Dynamo+"UpdateTimeToLive",
		Fields{"TableName": Table, "TimeToLiveSpecification": Fields{"AttributeName": "a", "Enabled": true}}, nil))
}

func (c *lostTTL) goBack() {
	c.Machines.Down(c.control)
	Check(c.t, errors.Join(c.control.RestoreDisk(c.copy), c.Machines.Up(c.control), c.Machines.AwaitReady(Patiently(c.t), c.control)))
}

func (c *lostTTL) putDue(key string) {
	Check(c.t, workload.Until(Patiently(c.t), func() error {
		return Send(c.Operator, 0, "PutItem", "", Put(key, fmt.Sprintf(`{"N":"%d"}`, time.Now().Unix()-10))).Err()
	}))
}

func (c *lostTTL) exists(key string) (found bool) {
	Check(c.t, workload.Until(Patiently(c.t), func() error {
		answer := Send(c.Operator, 0, "GetItem", "", fmt.Sprintf(`{"TableName":%q,"ConsistentRead":true,"Key":{"pk":{"S":%q}}}`, Table, key))
		found = string(answer.Body()) != "{}"
		return answer.Err()
	}))
	return found
}

func (c *lostTTL) awaitExpiry(key string) {
	c.t.Helper()
	for ctx := Patiently(c.t); c.exists(key); time.Sleep(100 * time.Millisecond) {
		Check(c.t, ctx.Err())
	}
}

// wantNoExpiry gives control's verdict time to arrive first.
func (c *lostTTL) wantNoExpiry(key string) {
	c.t.Helper()
	time.Sleep(8 * time.Second)
	c.wantKept(key)
}

func (c *lostTTL) wantKept(key string) {
	c.t.Helper()
	c.putDue(key)
	if time.Sleep(5 * time.Second); !c.exists(key) {
		c.t.Fatalf("the item %q has expired by settings that the catalog has lost", key)
	}
}

func TestNothingExpiresByLostSettingsThoughOnlyAFollowerReachesControl(t *testing.T) {
	t.Parallel()
	c := startLostTTL(t, 3)
	ms := c.Machines
	leader, followers := LeaderOf(t, c.Rig)
	ms.Separate([]*cluster.Member{leader, followers[0]}, ms.Members(cluster.Control))
	c.goBack()
	c.wantNoExpiry("under the old leader")
	ms.Down(c.control, leader)
	c.wantNoExpiry("under the next")
}

// leaveFormerNodes moves the table's partition, and shuts down the nodes that the old catalog names.
func (c *lostTTL) leaveFormerNodes() {
	leader, followers := LeaderOf(c.t, c.Rig)
	former := append(followers, leader)
	for _, m := range former {
		ctx := Patiently(c.t)
		Check(c.t, c.Operator.Call(ctx, client.Operator+"DrainNode", Fields{"Node": m.Address}, nil))
		Check(c.t, workload.Until(ctx, func() error {
			if replicas, err := m.Metric(ctx, "heatsink_node_replicas"); err != nil || replicas > 0 {
				return errors.Join(err, errors.New("it has not been drained"))
			}
			return nil
		}))
	}
	c.Machines.Down(former...)
	c.putDue("moved") // so the router knows where it is
}

func TestNothingExpiresByLostSettingsThoughTheFormerNodesAreGoneAndTheLeaderIsCutOff(t *testing.T) {
	t.Parallel()
	c := startLostTTL(t, 6)
	c.leaveFormerNodes()
	leader, _ := LeaderOf(t, c.Rig)
	c.Machines.Separate([]*cluster.Member{leader}, c.Machines.Members(cluster.Control))
	c.goBack()
	c.wantNoExpiry("kept")
	c.turnOn() // control takes its word back, through the followers
	c.awaitExpiry("kept")
}

func (c *lostTTL) status(ctx context.Context) (string, error) {
	var answer struct {
		TimeToLiveDescription struct{ TimeToLiveStatus string }
	}
	err := c.Operator.Call(ctx, client.Dynamo+"DescribeTimeToLive", Fields{"TableName": Table}, &answer)
	return answer.TimeToLiveDescription.TimeToLiveStatus, err
}

func (c *lostTTL) wantNoStatus() {
	c.t.Helper()
	Check(c.t, workload.Until(Patiently(c.t), func() error {
		var answer client.Answer
		c.Operator.Send(client.Request{Target: client.Dynamo + "DescribeTimeToLive", Body: fmt.Appendf(nil, `{"TableName":%q}`, Table)}, &answer)
		if answer.Outcome == client.Done {
			c.t.Fatalf("control has not heard from the table's partition, and yet: %s", answer.Body())
		}
		if answer.Outcome.Refused() && strings.Contains(string(answer.Body()), "can't be sure") {
			return nil
		}
		return answer.Err()
	}))
}

func (c *lostTTL) awaitDisabled() {
	c.t.Helper()
	ctx := Patiently(c.t)
	Check(c.t, workload.Until(ctx, func() error {
		status, err := c.status(ctx)
		if err == nil && status != "DISABLED" {
			err = fmt.Errorf("time to live is %s", status)
		}
		return err
	}))
}

// To the nodes, that is no different from control being down, through which items go on expiring.
func TestTimeToLiveIsNotCalledDisabledWhileNoNodeReachesControl(t *testing.T) {
	t.Parallel()
	c := startLostTTL(t, 3)
	c.Machines.Separate(c.Machines.Members(cluster.Node), c.Machines.Members(cluster.Control))
	c.goBack()
	c.wantNoStatus()
	turnOff := Fields{"TableName": Table, "TimeToLiveSpecification": Fields{"AttributeName": "a", "Enabled": false}}
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second) // past the 15 s after which a router answers
	defer cancel()
	if err := c.Operator.Call(ctx, client.Dynamo+"UpdateTimeToLive", turnOff, nil); err == nil || client.IsType(err, "ValidationException") {
		t.Errorf("turning it off got %v, want no final answer", err)
	}
	c.Machines.Heal()
	c.awaitDisabled()
	c.wantKept("kept")
}

func TestNothingExpiresByLostSettingsThoughNoNodeReachesControl(t *testing.T) {
	if knownbug.FailsSlowly(t, "D23") {
		return
	}
	c := startLostTTL(t, 3)
	c.Machines.Separate(c.Machines.Members(cluster.Node), c.Machines.Members(cluster.Control))
	c.goBack()
	c.wantNoExpiry("kept")
}

func TestTimeToLiveIsNotCalledDisabledUntilAMovedPartitionHasBeenFound(t *testing.T) {
	t.Parallel()
	c := startLostTTL(t, 6)
	c.leaveFormerNodes()
	c.goBack()
	c.wantNoStatus()
	c.wantKept("while it is lost")
	Check(t, c.Operator.Call(Patiently(t), client.Operator+"RebuildMap", Fields{"TableName": Table}, nil))
	c.awaitDisabled()
	c.wantKept("once it is found")
}

// It goes on serving the tables that the catalog has lost, so an operator who can't see it may use their names too soon.
func TestStatusShowsACutOffRouterThatAnOldCatalogNeverKnew(t *testing.T) {
	if knownbug.FailsSlowly(t, "D24") {
		return
	}
	rig := Start(t, cluster.Config{Controls: 1}, Roomy)
	c := &lostTTL{rig, t, rig.Machines.Members(cluster.Control)[0], filepath.Join(t.TempDir(), "catalog")}
	t.Cleanup(c.Machines.Heal)
	late := c.Machines.Members(cluster.Router)[2]
	Check(t, late.Stop())
	time.Sleep(2 * time.Second) // the catalog forgets a router that has said goodbye
	c.Machines.Down(c.control)
	Check(t, errors.Join(c.control.CopyDisk(c.copy), c.Machines.Up(c.control), late.Start(), late.WaitReady(Patiently(t))))
	c.Machines.Separate([]*cluster.Member{late}, c.Machines.Members(cluster.Control))
	c.goBack()
	time.Sleep(5 * time.Second)
	var described struct{ Processes []struct{ Role string } }
	Check(t, c.Operator.Call(Patiently(t), client.Operator+"DescribeCluster", struct{}{}, &described))
	if len(described.Processes) != 4 {
		t.Errorf("of control and three routers, it shows %v", described.Processes)
	}
}
