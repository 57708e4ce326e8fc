//go:build linux

// Links can be cut only on Linux.

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
)

// An oldCatalog is a cluster whose only control process can go back to a copy of its folder.
type oldCatalog struct {
	*torture.Rig
	t       *testing.T
	control *cluster.Member
	copy    string
}

func startOldCatalog(t *testing.T, nodes int) *oldCatalog {
	rig := Start(t, cluster.Config{Controls: 1, Nodes: nodes, Ceiling: RoomyCeiling}, Roomy)
	t.Cleanup(rig.Machines.Heal)
	return &oldCatalog{rig, t, rig.Machines.Members(cluster.Control)[0], filepath.Join(t.TempDir(), "catalog")}
}

// startMissedTTL gives the table time to live after the copy has been made.
func startMissedTTL(t *testing.T, nodes int) *oldCatalog {
	c := startOldCatalog(t, nodes)
	c.takeCopy()
	c.setTTL(true)
	c.wantExpiry("first")
	return c
}

func (c *oldCatalog) takeCopy() {
	c.Machines.Down(c.control)
	Check(c.t, errors.Join(c.control.CopyDisk(c.copy), c.Machines.Up(c.control)))
}

func (c *oldCatalog) goBack() {
	c.Machines.Down(c.control)
	Check(c.t, errors.Join(c.control.RestoreDisk(c.copy), c.Machines.Up(c.control), c.Machines.AwaitReady(Patiently(c.t), c.control)))
}

func (c *oldCatalog) cutFromControl(members ...*cluster.Member) {
	c.Machines.Separate(members, c.Machines.Members(cluster.Control))
}

func (c *oldCatalog) call(name string, in Fields) {
	c.t.Helper()
	Check(c.t, c.Operator.Call(Patiently(c.t), client.Dynamo+name, in, nil))
}

// answer repeats a call until it is served or rejected.
func (c *oldCatalog) answer(router int, call, body string) (answer *client.Answer) {
	c.t.Helper()
	Check(c.t, workload.Until(Patiently(c.t), func() error {
		if answer = Send(c.Operator, router, call, "", body); answer.Outcome.Retryable() {
			return answer.Err()
		}
		return nil
	}))
	return answer
}

// want checks the first final answer, which must never be one from the past.
func (c *oldCatalog) want(router int, call, body string, words ...string) {
	c.t.Helper()
	got := string(c.answer(router, call, body).Body())
	for _, word := range words {
		if !strings.Contains(got, word) {
			c.t.Errorf("%s %s got %s, want %s", call, body, got, word)
		}
	}
}

// heldUp makes a call that control must not answer yet. What it returns waits for the outcome.
func (c *oldCatalog) heldUp(call, body string) func() error {
	c.t.Helper()
	ctx, outcome := Patiently(c.t), make(chan error, 1)
	go func() { outcome <- c.Operator.Call(ctx, client.Dynamo+call, json.RawMessage(body), nil) }()
	select {
	case err := <-outcome:
		c.t.Fatalf("control has not heard from the nodes, and yet %s was answered: %v", call, err)
	case <-time.After(5 * time.Second): // longer than control waits for nodes after an election
	}
	return func() error { return <-outcome }
}

func named(table string) string { return fmt.Sprintf(`{"TableName":%q}`, table) }

func creation(table, key string) string {
	return fmt.Sprintf(`{"TableName":%q,"BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":%[2]q,"KeyType":"HASH"}],`+
		`"AttributeDefinitions":[{"AttributeName":%[2]q,"AttributeType":"S"}]}`, table, key)
}

func (c *oldCatalog) create(table, key string) {
	c.t.Helper()
	Check(c.t, c.answer(0, "CreateTable", creation(table, key)).Err())
	c.await("DescribeTable", named(table), `"ACTIVE"`)
}

func (c *oldCatalog) delete(table string) {
	c.t.Helper()
	c.call("DeleteTable", Fields{"TableName": table})
	c.await("DescribeTable", named(table), "ResourceNotFound")
}

func (c *oldCatalog) await(call, body, word string) {
	c.t.Helper()
	Check(c.t, workload.Until(Patiently(c.t), func() error {
		if got := string(c.answer(0, call, body).Body()); !strings.Contains(got, word) {
			return fmt.Errorf("%s got %s, want %s", call, got, word)
		}
		return nil
	}))
}

func (c *oldCatalog) put(router int, table, key, value string) {
	c.t.Helper()
	Check(c.t, c.answer(router, "PutItem", fmt.Sprintf(`{"TableName":%q,"Item":{%q:{"S":%q}}}`, table, key, value)).Err())
}

func (c *oldCatalog) wantItem(router int, table, key, value string) {
	c.t.Helper()
	c.want(router, "GetItem", fmt.Sprintf(`{"TableName":%q,"ConsistentRead":true,"Key":{%q:{"S":%q}}}`, table, key, value), `"Item"`)
}

func ttl(on bool) string {
	return fmt.Sprintf(`{"TableName":%q,"TimeToLiveSpecification":{"AttributeName":"a","Enabled":%v}}`, Table, on)
}

func (c *oldCatalog) setTTL(on bool) {
	c.t.Helper()
	Check(c.t, c.answer(0, "UpdateTimeToLive", ttl(on)).Err())
	c.await("DescribeTimeToLive", named(Table), map[bool]string{true: `"ENABLED"`, false: `"DISABLED"`}[on])
}

func (c *oldCatalog) putDue(key string) {
	Check(c.t, c.answer(0, "PutItem", Put(key, fmt.Sprintf(`{"N":"%d"}`, time.Now().Unix()-10))).Err())
}

func getItem(key string) string {
	return fmt.Sprintf(`{"TableName":%q,"ConsistentRead":true,"Key":{"pk":{"S":%q}}}`, Table, key)
}

func (c *oldCatalog) wantExpiry(key string) {
	c.t.Helper()
	c.putDue(key)
	for ctx := Patiently(c.t); string(c.answer(0, "GetItem", getItem(key)).Body()) != "{}"; time.Sleep(100 * time.Millisecond) {
		Check(c.t, ctx.Err())
	}
}

func (c *oldCatalog) wantNoExpiry(key string) {
	c.t.Helper()
	c.putDue(key)
	time.Sleep(5 * time.Second)
	c.want(0, "GetItem", getItem(key), `"Item"`)
}

func TestAnOldCatalogKeepsLaterTablesAndChanges(t *testing.T) {
	t.Parallel()
	c := startOldCatalog(t, 4)
	c.create("deleted", "pk")
	c.create("again", "old")
	c.takeCopy()
	c.delete("deleted")
	c.delete("again")
	c.create("again", "new")
	c.put(0, "again", "new", "item")
	c.create("later", "pk")
	c.put(0, "later", "pk", "item")
	arn := "arn:aws:dynamodb:us-east-1:000000000000:table/" + Table
	c.call("TagResource", Fields{"ResourceArn": arn, "Tags": []Fields{{"Key": "team", "Value": "red"}}})
	c.call("UpdateTable", Fields{"TableName": Table, "DeletionProtectionEnabled": true, "ProvisionedThroughput": Fields{"ReadCapacityUnits": 9001, "WriteCapacityUnits": 9002}})

	for round, goBack := range []func(){c.goBack, c.goBack, func() {
		c.Machines.Down(c.control)
		Check(t, errors.Join(c.control.Wipe(), c.Machines.Up(c.control)))
	}} {
		goBack()
		c.wantItem(round, "later", "pk", "item") // router 0 knows these tables, and the others must ask control
		c.wantItem(round, "again", "new", "item")
		c.want(round, "ListTables", "{}", fmt.Sprintf(`["again","later",%q]`, Table))
		c.want(round, "DescribeTable", named("deleted"), "ResourceNotFound")
		c.want(round, "CreateTable", creation("later", "pk"), "ResourceInUse")
		c.want(round, "DescribeTable", named(Table), "9001", "9002")
		c.want(round, "ListTagsOfResource", fmt.Sprintf(`{"ResourceArn":%q}`, arn), "red")
		c.want(round, "DeleteTable", named(Table), "protected")
	}
	c.delete("later")
	c.create("deleted", "pk")
	Check(t, c.AwaitHealth(t.Context()))
}

func TestTimeToLiveThatWasTurnedOffStaysOffThoughTwoUpdatesComeFirst(t *testing.T) {
	t.Parallel()
	c := startOldCatalog(t, 3)
	c.setTTL(true)
	c.wantExpiry("first")
	c.takeCopy()
	c.setTTL(false)
	c.putDue("kept")

	c.cutFromControl(c.Machines.Members(cluster.Node)...)
	c.goBack()
	update := func(i int) string {
		return fmt.Sprintf(`{"TableName":%q,"ProvisionedThroughput":{"ReadCapacityUnits":%d,"WriteCapacityUnits":10000}}`, Table, 10_001+i)
	}
	first := c.heldUp("UpdateTable", update(0))
	c.Machines.Heal()
	Check(t, errors.Join(first(), c.answer(1, "UpdateTable", update(1)).Err()))
	time.Sleep(12 * time.Second)
	c.want(0, "GetItem", getItem("kept"), `"Item"`)
	c.want(0, "DescribeTimeToLive", named(Table), `"DISABLED"`)
	c.want(0, "DescribeTable", named(Table), "10002")
}

// Items go on expiring as their owner last asked, and nobody is told otherwise.
func TestTimeToLiveIsNotCalledDisabledWhileItsLeaderIsUnheard(t *testing.T) {
	t.Parallel()
	for name, followers := range map[string]int{"only a follower reaches control": 1, "no node does": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startMissedTTL(t, 3)
			leader := c.leaderForRouters()
			others := c.Machines.Others([]*cluster.Member{leader}, cluster.Node)
			c.cutFromControl(append(others[:followers], leader)...)
			c.goBack()
			c.wantExpiry("meanwhile")
			var answer client.Answer
			if c.Operator.Send(client.Request{Target: client.Dynamo + "DescribeTimeToLive", Body: []byte(named(Table))}, &answer); !answer.Outcome.Retryable() {
				t.Errorf("it got %s", answer.Body())
			}
			turnOff := c.heldUp("UpdateTimeToLive", ttl(false))
			c.Machines.Heal()
			Check(t, turnOff())
			c.await("DescribeTimeToLive", named(Table), `"DISABLED"`)
			c.wantNoExpiry("kept")
		})
	}
}

// leaveFormerNodes moves the table's partition, and shuts down the nodes that the old catalog names.
func (c *oldCatalog) leaveFormerNodes() {
	leader, followers := LeaderOf(c.t, c.Rig)
	former := append(followers, leader)
	for _, m := range former {
		ctx := Patiently(c.t)
		Check(c.t, c.Operator.Call(ctx, client.Operator+"DrainNode", Fields{"Node": m.Address}, nil))
		Check(c.t, workload.Until(ctx, func() error { return drained(ctx, m) }))
	}
	c.Machines.Down(former...)
	c.putDue("moved") // so the router knows where it is
}

func drained(ctx context.Context, m *cluster.Member) error {
	if replicas, err := m.Metric(ctx, "heatsink_node_replicas"); err != nil || replicas > 0 {
		return errors.Join(err, errors.New("it has not been drained"))
	}
	return nil
}

func TestAnOldCatalogFindsAMovedPartitionAndItsTimeToLive(t *testing.T) {
	t.Parallel()
	c := startMissedTTL(t, 6)
	c.leaveFormerNodes()
	c.goBack()
	c.want(1, "DescribeTimeToLive", named(Table), `"ENABL`)
	c.wantExpiry("second")
	c.setTTL(false)
	c.wantNoExpiry("kept")
}

// The router started after the copy was made, so no operator can see it. It and the nodes are cut off from control together.
func TestNoWriteIsLostThroughARouterThatAnOldCatalogNeverKnew(t *testing.T) {
	t.Parallel()
	c := startOldCatalog(t, 6)
	late := c.Machines.Members(cluster.Router)[2]
	Check(t, late.Stop())
	time.Sleep(2 * time.Second) // the catalog forgets a router that has said goodbye
	c.takeCopy()
	Check(t, errors.Join(late.Start(), late.WaitReady(Patiently(t))))
	Check(t, c.AddTable(t.Context(), client.Table{Name: "later", ReadBudget: 100, WriteBudget: 100, Partitions: 1}))
	c.put(2, "later", "pk", "before")
	partitions, err := c.Operator.Partitions(t.Context(), "later")
	Check(t, err)
	cutOff := []*cluster.Member{late}
	for _, address := range partitions[0].Replicas {
		cutOff = append(cutOff, c.Machines.MemberAt(address))
	}
	c.cutFromControl(cutOff...)
	c.goBack()
	again := c.heldUp("CreateTable", creation("later", "pk"))
	c.put(2, "later", "pk", "meanwhile")

	c.Machines.Heal()
	c.cutFromControl(late)
	if err := again(); !client.IsType(err, "ResourceInUseException") {
		t.Errorf("creating it again got %v", err)
	}
	c.put(2, "later", "pk", "after")
	for _, value := range []string{"before", "meanwhile", "after"} {
		c.wantItem(1, "later", "pk", value)
	}
}

// A change of protection leaves the table ACTIVE, so its answer is all that a client has to go by.
func TestAChangeThatLooksCompleteOutlivesAnOldCatalog(t *testing.T) {
	t.Parallel()
	c := startOldCatalog(t, 3)
	c.takeCopy()
	c.call("UpdateTable", Fields{"TableName": Table, "DeletionProtectionEnabled": false}) // waits until control has heard from the nodes
	c.cutFromControl(c.Machines.Members(cluster.Node)...)
	outcome := c.heldUp("UpdateTable", fmt.Sprintf(`{"TableName":%q,"DeletionProtectionEnabled":true}`, Table))
	Check(t, c.control.Restart()) // its successor finds the call decided, and must not answer it either
	answered := make(chan error, 1)
	go func() { answered <- outcome() }()
	select {
	case err := <-answered:
		t.Fatalf("no partition has the change, and yet the next controller answered: %v", err)
	case <-time.After(4 * time.Second):
	}
	c.Machines.Heal()
	Check(t, <-answered)
	c.goBack()
	c.want(0, "DescribeTable", named(Table), `"DeletionProtectionEnabled":true`)
}
