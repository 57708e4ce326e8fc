package clients

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/knownbug"
)

// A bad time server steps every node's clock a month ahead, and is put right a few seconds later. Each node can see that its clock
// has jumped, and the clocks of routers, control and clients stay right. An item with a week to live must outlast that.
// (TestEveryNodesClockJumps jumps by 50 years, where nothing is deleted because dates over five years old are ignored.)
func TestAJumpOfTheNodesClocksDeletesNoItem(t *testing.T) {
	if knownbug.FailsSlowly(t, "D8") {
		return
	}
	t.Parallel()
	const day = 24 * time.Hour
	rig, traps := startWithClocks(t)
	nodes := rig.Machines.Members(cluster.Node)
	Check(t, Send(rig.Operator, 0, "PutItem", "a", Put("session", fmt.Sprintf(`{"N":"%d"}`, time.Now().Add(7*day).Unix()))).Err())
	get := fmt.Sprintf(`{"TableName":%q,"ConsistentRead":true,"Key":{"pk":{"S":"session"}}}`, Table)
	for _, ahead := range []time.Duration{30 * day, 0} {
		for _, m := range nodes {
			traps[m].SetClock(ahead)
		}
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
			Send(rig.Operator, 0, "PutItem", "", Put("other", `{"S":"traffic"}`))
		}
	}
	answer := Send(rig.Operator, 0, "GetItem", "", get)
	if Check(t, answer.Err()); !strings.Contains(string(answer.Body()), "session") {
		t.Errorf("an acknowledged item with a week to live is gone: %s", answer.Body())
	}
}

// After a jump of over five years a pass keeps the item, as DynamoDB does, but drops the entry by which it would be found again.
func TestAnItemStillExpiresAfterTheNodesClocksHaveJumped(t *testing.T) {
	if knownbug.FailsSlowly(t, "D8") {
		return
	}
	t.Parallel()
	rig, traps := startWithClocks(t)
	expires := time.Now().Add(20 * time.Second)
	Check(t, Send(rig.Operator, 0, "PutItem", "a", Put("session", fmt.Sprintf(`{"N":"%d"}`, expires.Unix()))).Err())
	for _, ahead := range []time.Duration{fiftyYears, 0} {
		for _, m := range rig.Machines.Members(cluster.Node) {
			traps[m].SetClock(ahead)
		}
		for end := time.Now().Add(8 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
			Send(rig.Operator, 0, "PutItem", "", Put("other", `{"S":"traffic"}`))
		}
	}
	get := fmt.Sprintf(`{"TableName":%q,"ConsistentRead":true,"Key":{"pk":{"S":"session"}}}`, Table)
	for ; string(Send(rig.Operator, 0, "GetItem", "", get).Body()) != "{}"; time.Sleep(time.Second) {
		Send(rig.Operator, 0, "PutItem", "", Put("other", `{"S":"traffic"}`))
		if late := time.Since(expires); late > 30*time.Second {
			t.Fatalf("the item is still there %v after its time, and every clock is right", late.Round(time.Second))
		}
	}
}
