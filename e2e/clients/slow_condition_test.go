package clients

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/lab/workload"
)

// One table's conditional write, within every documented limit, must not keep a node from serving another table.
// The nodes here have three threads, and so one for long jobs. With the default of eight it takes four such writes.
// See TestContainsCostsNoMoreThanItsEffortSays in package expr for the strings.
func TestAConditionOfContainsDoesNotStallANode(t *testing.T) {
	if knownbug.FailsSlowly(t, "S4") {
		return
	}
	rig, _ := StartDirect(t, cluster.Config{Ceiling: RoomyCeiling, MaxProcs: map[cluster.Role]int{cluster.Node: 3}}, Roomy)
	ctx, c := Patiently(t), rig.Operator
	for _, key := range workload.Keys("player", 500) {
		Check(t, Send(c, 0, "PutItem", "", Put(key, `{"N":"1"}`)).Err())
	}
	scan := fmt.Sprintf(`{"TableName":%q,"Select":"COUNT"}`, Table)
	Check(t, Send(c, 0, "Scan", "", scan).Err())

	const other = "other"
	Check(t, c.CreateTable(ctx, client.Table{Name: other, ReadBudget: 5000, WriteBudget: 5000, Partitions: 12, Fixed: true}))
	var key string
	Check(t, workload.Until(ctx, func() error {
		neighbour, err := rig.Locate(ctx, Table, 0)
		for _, key = range workload.Keys("key", 40) {
			hash, _ := rig.Hash(ctx, other, key)
			if p, _ := rig.Locate(ctx, other, hash); err == nil && p.Leader != "" && p.Leader == neighbour.Leader {
				return nil
			}
		}
		return fmt.Errorf("no key of %s is led by %q", other, neighbour.Leader)
	}))
	Check(t, Send(c, 0, "PutItem", "", fmt.Sprintf(`{"TableName":%q,"Item":{"pk":{"S":%q},"w":{"S":%q},"p":{"S":%q}}}`,
		other, key, strings.Repeat("a", 270_000), strings.Repeat("a", 130_000)+"asuxxtqd")).Err())

	time.Sleep(time.Second)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		body := fmt.Sprintf(`{"TableName":%q,"Key":{"pk":{"S":%q}},"ConditionExpression":%q}`, other, key, strings.Repeat("contains(w, p) OR ", 77)+"contains(w, p)")
		c.Send(client.Request{Target: client.Dynamo + "DeleteItem", Body: []byte(body)}, new(client.Answer))
	}()
	time.Sleep(time.Second)
	for _, r := range []client.Request{
		{Router: 1, Target: client.Dynamo + "PutItem", Body: []byte(Put("small", `{"N":"1"}`))},
		{Router: 1, Target: client.Dynamo + "Scan", Body: []byte(scan)},
		{Router: 1, Target: client.Dynamo + "PutItem", Body: []byte(Put("large", fmt.Sprintf(`{"S":%q}`, strings.Repeat("x", 350_000))))},
	} {
		var answer client.Answer
		began := time.Now()
		if c.Send(r, &answer); answer.Outcome != client.Done {
			t.Errorf("a %s of %d bytes, on another table, was %s after %v", r.Target, len(r.Body), answer.Outcome, time.Since(began))
		}
	}
	<-ended
}
