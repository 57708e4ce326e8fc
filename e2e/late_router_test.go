package e2e

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
)

// A router that is behind reads a request late, as one that is paused does. Its nodes are then late too.
func TestARequestThatARouterReadsLateIsAnsweredInTime(t *testing.T) {
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	put := fmt.Sprintf(`{"TableName":%q,"Item":{"pk":{"S":"item"}}}`, Table)
	Check(t, Send(rig.Operator, 0, "PutItem", "first", put).Err())
	for _, node := range rig.Machines.Members(cluster.Node) {
		node.Pause()
		defer node.Resume()
	}
	for _, router := range rig.Machines.Members(cluster.Router) {
		router.Pause()
		time.AfterFunc(3*time.Second, router.Resume)
	}
	sent := time.Now()
	rig.Operator.Send(client.Request{Target: client.Dynamo + "PutItem", ID: []byte("second"), Body: []byte(put)}, new(client.Answer))
	if time.Since(sent) > history.AnswerLimit {
		t.Errorf("the answer took %v", time.Since(sent))
	}
}
