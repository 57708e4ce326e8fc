package access

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
)

// No table's budget pays for a call that isn't for items. In these tests
// a guest makes only valid calls on its own tables, stays within its limits, and waits for each answer.

// guestAndHost starts a cluster with two routers and the host's table, which both routers know.
func guestAndHost(t *testing.T, guestsPartitions int) (*cluster.Cluster, guestKey) {
	c := clustertest.Start(t, cluster.Config{Routers: 2})
	g := newGuestKey(t, c, "read", "write", "admin")
	Check(t, guestsHost(c, 0).CreateTable(Patiently(t), client.Table{Name: Table, ReadBudget: 10_000, WriteBudget: 10_000}))
	Check(t, g.CreateTable(Patiently(t), client.Table{Name: "guest.a", ReadBudget: 100, WriteBudget: 100, Partitions: guestsPartitions}))
	for router := range 2 {
		Check(t, Send(guestsHost(c, router), 0, "PutItem", "", Put("first", `{"N":"1"}`)).Err())
	}
	time.Sleep(3 * time.Second)
	return c, g
}

func guestsCall(target, body string) func(int) client.Request {
	r := client.Request{Target: target, Body: []byte(body)}
	return func(int) client.Request { return r }
}

func guestsHostWrites(attribute string) func(int) client.Request {
	return func(i int) client.Request {
		return client.Request{Target: client.Dynamo + "PutItem", Body: []byte(Put(fmt.Sprint("player", i), attribute))}
	}
}

// Each MergePartitions makes control survey the whole table, and keep the result, even if there is nothing to merge.
func TestAGuestKeyCannotExhaustControl(t *testing.T) {
	const connections, most = 4000, 2 << 30
	c, g := guestAndHost(t, 480)
	control := c.Members(cluster.Control)[0]
	before, peak := must(control.Usage()).Memory, int64(0)
	stop := guestLoops(t, g.Client, connections, guestsCall(client.Operator+"MergePartitions", `{"TableName":"guest.a","AtHash":"0000000000000001"}`))
	for began := time.Now(); time.Since(began) < 20*time.Second && peak < most; time.Sleep(100 * time.Millisecond) {
		peak = max(peak, int64(must(control.Usage()).Memory))
	}
	if peak >= most {
		control.Kill() // before it takes the machine's memory
		t.Errorf("control's memory went from %d MiB to %d, at which it was stopped", before>>20, peak>>20)
	}
	t.Logf("control held at most %d MiB; the guest's calls: %v", peak>>20, stop())
}

// Each LocateKeys, DescribePartitions or DescribeHeat copies the table's map several times, under the lock that every request for items needs.
// The second router shares the machine's cores and the nodes, and shows that those aren't at fault.
func TestAGuestKeysOperatorCallsRefuseNobodyElse(t *testing.T) {
	const connections = 3000
	c, g := guestAndHost(t, 480)
	stop := guestLoops(t, g.Client, connections, guestsCall(client.Operator+"LocateKeys", `{"TableName":"guest.a","Keys":[]}`))
	time.Sleep(2 * time.Second)
	elsewhere, write := make(chan *guestTally), guestsHostWrites(`{"N":"1"}`)
	go func() { elsewhere <- guestsNeighbour(guestsHost(c, 1), 500, 20*time.Millisecond, write) }()
	host := guestsNeighbour(guestsHost(c, 0), 500, 20*time.Millisecond, write)
	t.Logf("the host's writes: %v\nthrough the other router: %v\nthe router holds %d MiB; the guest's calls: %v",
		host, <-elsewhere, must(c.Members(cluster.Router)[0].Usage()).Memory>>20, stop())
	if host.notDone() > 0 {
		t.Errorf("%d of 500 writes to another table weren't served", host.notDone())
	}
}

// A body counts against the router's 512 MiB until its call has been answered, and meanwhile can't be evicted: the newcomer is.
// While a table is UPDATING, every change to it waits for two seconds, and its owner can keep it so.
func TestAGuestKeysSlowCallsLeaveRoomForLargeWrites(t *testing.T) {
	c, g := guestAndHost(t, 1)
	for range 8 {
		guestLoops(t, g.Client, 1, func(int) client.Request {
			return client.Request{Target: client.Dynamo + "UpdateTable", Body: fmt.Appendf(nil,
				`{"TableName":"guest.a","ProvisionedThroughput":{"ReadCapacityUnits":%d,"WriteCapacityUnits":1}}`, 1+time.Now().UnixMicro()%100)}
		})
		time.Sleep(250 * time.Millisecond)
	}
	padded := `{"ResourceArn":"arn:aws:dynamodb:local:000000000000:table/guest.a","TagKeys":[]}` + strings.Repeat(" ", 256<<10)
	call := guestsCall(client.Dynamo+"UntagResource", padded)
	stop := guestLoops(t, g.Client, 1200, func(i int) client.Request {
		time.Sleep(rand.N(200 * time.Millisecond)) // those that are refused needn't keep the cores busy
		return call(i)
	})
	time.Sleep(4 * time.Second)
	small := make(chan *guestTally)
	go func() {
		small <- guestsNeighbour(guestsHost(c, 0), 100, 100*time.Millisecond, guestsHostWrites(`{"N":"1"}`))
	}()
	large := guestsNeighbour(guestsHost(c, 0), 100, 100*time.Millisecond, guestsHostWrites(`{"S":"`+strings.Repeat("x", 300<<10)+`"}`))
	t.Logf("the host's small writes: %v\nits writes of 300 KiB: %v\nthe guest's calls: %v", <-small, large, stop())
	if large.notDone() > 0 {
		t.Errorf("%d of 100 writes of 300 KiB to another table weren't served", large.notDone())
	}
}
