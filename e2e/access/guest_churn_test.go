package access

import (
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
)

// A table can be deleted while it is CREATING, and the orders to make its replicas are still on their way.
// If it stopped counting then, a key that is limited to 500 partitions could order any number.
func TestAGuestKeysLimitOnPartitionsHoldsOnTheNodes(t *testing.T) {
	const limit = 500
	c, g := guestAndHost(t, 1)
	node := c.Members(cluster.Node)[0] // of three, so it has a replica of every partition
	replicas := func() int { return int(must(node.Metric(Patiently(t), "heatsink_node_replicas"))) }
	before := replicas()
	create := guestsCall(client.Dynamo+"CreateTable", `{"TableName":"guest.b","Tags":[{"Key":"heatsink:partitions","Value":"490"}],`+
		`"KeySchema":[{"AttributeName":"pk","KeyType":"HASH"}],"AttributeDefinitions":[{"AttributeName":"pk","AttributeType":"S"}],`+
		`"ProvisionedThroughput":{"ReadCapacityUnits":1,"WriteCapacityUnits":1}}`)
	stopCreating := guestLoops(t, g.Client, 100, func(i int) client.Request {
		time.Sleep(100 * time.Millisecond)
		return create(i)
	})
	stopDeleting := guestLoops(t, g.Client, 2, guestsCall(client.Dynamo+"DeleteTable", `{"TableName":"guest.b"}`))
	host := make(chan *guestTally, 1)
	go func() {
		host <- guestsNeighbour(guestsHost(c, 1), 1500, 20*time.Millisecond, guestsHostWrites(`{"N":"1"}`))
	}()
	most := 0
	for range 30 {
		time.Sleep(time.Second)
		most = max(most, replicas()-before)
	}
	t.Logf("the guest's creations: %v\nits deletions: %v\nthe host's writes, through another router: %v", stopCreating(), stopDeleting(), <-host)
	if most > 4*limit { // a deleted table may linger for a moment
		t.Errorf("a node held %d replicas for a key that is limited to %d partitions", most, limit)
	}
}
