//go:build linux

// Links can be cut only on Linux.

package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/lab/workload"
)

// These tests are about whose word a catalog that has gone back may rely on.

func (c *oldCatalog) loseCatalog() {
	c.Machines.Down(c.control)
	Check(c.t, errors.Join(c.control.Wipe(), c.Machines.Up(c.control), c.Machines.AwaitReady(Patiently(c.t), c.control)))
}

// wantNeverMissing asks for the table through a router that knows it, and through one that doesn't.
func (c *oldCatalog) wantNeverMissing(table string) {
	c.t.Helper()
	get := fmt.Sprintf(`{"TableName":%q,"Key":{"pk":{"S":"item"}}}`, table)
	for end := time.Now().Add(7 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for router := range 2 {
			if got := string(Send(c.Operator, router, "GetItem", "", get).Body()); strings.Contains(got, "ResourceNotFound") {
				c.t.Fatalf("router %d says %s", router, got)
			}
		}
	}
}

func TestAnEmptyCatalogThatHasHeardNoNodeCallsNoTableMissing(t *testing.T) {
	t.Parallel()
	c := startOldCatalog(t, 3)
	c.create("later", "pk")
	c.put(0, "later", "pk", "item")
	c.cutFromControl(c.Machines.Members(cluster.Node)...)
	c.loseCatalog()
	c.wantNeverMissing("later")
	c.Machines.Heal()
	c.wantItem(1, "later", "pk", "item")
}

func budget(units int) string {
	return fmt.Sprintf(`{"TableName":%q,"ProvisionedThroughput":{"ReadCapacityUnits":%d,"WriteCapacityUnits":10000}}`, Table, units)
}

func (c *oldCatalog) wantTTLStillOff() {
	c.t.Helper()
	c.await("DescribeTable", named(Table), `"ACTIVE"`)
	c.want(0, "DescribeTimeToLive", named(Table), `"DISABLED"`)
	c.wantNoExpiry("kept")
}

// leaderForRouters has the routers ask a follower to take over. For a minute, that one then leads even if it is cut off from control.
func (c *oldCatalog) leaderForRouters() *cluster.Member {
	c.t.Helper()
	leader, followers := LeaderOf(c.t, c.Rig)
	c.Machines.Separate([]*cluster.Member{leader, followers[1]}, c.Machines.Members(cluster.Router))
	defer c.Machines.Heal()
	Check(c.t, WriteThrough(Patiently(c.t), c.Rig, 0, "probe"))
	return followers[0]
}

func TestTimeToLiveStaysOffThoughOnlyFollowersOfAMovedPartitionAreHeard(t *testing.T) {
	t.Parallel()
	c := startOldCatalog(t, 6)
	c.setTTL(true)
	leader, followers := LeaderOf(t, c.Rig)
	c.takeCopy()
	c.setTTL(false)
	c.leaveFormerNodes()
	former := append(followers, leader)
	for _, m := range former {
		Check(t, errors.Join(m.Wipe(), c.Machines.Up(m)))
	}
	Check(t, c.Machines.AwaitReady(Patiently(t), former...))
	if leader = c.leaderForRouters(); slices.Contains(former, leader) {
		t.Fatal("the partition has moved back")
	}
	c.cutFromControl(leader)
	c.goBack()
	update := c.heldUp("UpdateTable", budget(10_001))
	c.Machines.Heal()
	Check(t, update())
	c.wantTTLStillOff()
}

func TestTimeToLiveStaysOffThoughALeaderThatControlMissesHandsOver(t *testing.T) {
	t.Parallel()
	c := startOldCatalog(t, 3)
	c.setTTL(true)
	c.takeCopy()
	c.setTTL(false)
	leader, _ := LeaderOf(t, c.Rig)
	c.cutFromControl(leader)
	c.goBack()
	Check(t, c.answer(0, "UpdateTable", budget(10_001)).Err())
	c.wantTTLStillOff()
}

func TestTimeToLiveStaysOffThoughADeposedLeaderIsHeardFirst(t *testing.T) {
	t.Parallel()
	c := startOldCatalog(t, 3)
	c.setTTL(true)
	c.takeCopy()
	leader, followers := LeaderOf(t, c.Rig)
	leader.Pause()
	c.setTTL(false)
	c.call("UpdateTable", Fields{"TableName": Table, "DeletionProtectionEnabled": true})
	c.cutFromControl(followers...)
	c.Machines.Separate([]*cluster.Member{leader}, followers)
	c.goBack()
	update := c.heldUp("UpdateTable", budget(10_001))
	leader.Resume()
	describe := c.heldUp("DescribeTable", named(Table)) // it would deny the protection
	c.Machines.Heal()
	Check(t, errors.Join(update(), describe()))
	c.wantTTLStillOff()
}

// K2.
func TestAnAcknowledgedChangeThatReachedNoPartitionOutlivesTheCatalog(t *testing.T) {
	t.Parallel()
	c := startOldCatalog(t, 6)
	leader, followers := LeaderOf(t, c.Rig)
	holders := append(followers, leader)
	c.Machines.Down(holders...)
	Check(t, c.answer(0, "UpdateTable", budget(10_001)).Err())
	c.loseCatalog()
	Check(t, c.Machines.Up(holders...))
	c.want(0, "DescribeTable", named(Table), "10001")
	c.await("DescribeTable", named(Table), `"ACTIVE"`)
}

func TestARouterThatRestartsServesWhileControlIsDown(t *testing.T) {
	if knownbug.Fails(t, "K29", "has not yet heard from control") {
		return
	}
	c := startOldCatalog(t, 3)
	c.put(0, Table, "pk", "item")
	c.Machines.Down(c.control)
	Check(t, c.Machines.Members(cluster.Router)[0].Restart())
	var answer *client.Answer
	Check(t, workload.Until(Patiently(t), func() error {
		if answer = Send(c.Operator, 0, "GetItem", "", getItem("item")); len(answer.Body()) == 0 { // it isn't listening yet
			return answer.Err()
		}
		return nil
	}))
	if answer.Err() != nil {
		t.Errorf("it answers %s", answer.Body())
	}
}
