package operator

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	"heatsink/internal/router/inspect"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// A receipt is what clients have been told that they consumed.
type receipt struct {
	mu         sync.Mutex
	units      map[string][2]float64 // read and written, by table or global index
	throttled  float64               // reads of blue.small
	answers    int                   // for red.match
	unanswered int                   // or not told the price
}

type capacity struct {
	TableName              string
	CapacityUnits          float64
	ReadCapacityUnits      float64 // of a transaction, which is priced as a read if it turns out to have committed already
	GlobalSecondaryIndexes map[string]struct{ CapacityUnits float64 }
}

// A purchase is a call, and the units that it costs if it fails on its items, which no answer states.
type purchase struct {
	call     string
	in       object
	ifFailed float64
}

func purchases(n int) []purchase {
	const table = "red.match"
	key := func(i int) object { return object{"pk": object{"S": fmt.Sprint((n + i) % 200)}} }
	item := func(i int) object {
		it := key(i)
		it["guild"], it["pad"] = object{"S": fmt.Sprint(n % 7)}, object{"S": strings.Repeat("x", n%5*1200)}
		return it
	}
	absent, never := object{"pk": object{"S": "absent"}}, "attribute_exists(pk)"
	return []purchase{
		{call: "PutItem", in: object{"TableName": table, "Item": item(0)}},
		{call: "GetItem", in: object{"TableName": table, "Key": key(0), "ConsistentRead": n%2 == 0}},
		{call: "DeleteItem", in: object{"TableName": table, "Key": key(100)}},
		{call: "Scan", in: object{"TableName": table, "Limit": 5}},
		{call: "Query", in: object{"TableName": table, "IndexName": "by-guild", "Limit": 5, "KeyConditionExpression": "guild = :g", "ExpressionAttributeValues": object{":g": object{"S": "1"}}}},
		{call: "BatchGetItem", in: object{"RequestItems": object{table: object{"Keys": []object{key(1), key(2)}}}}},
		{call: "BatchWriteItem", in: object{"RequestItems": object{table: []object{{"PutRequest": object{"Item": item(3)}}, {"PutRequest": object{"Item": item(4)}}}}}},
		{call: "TransactGetItems", in: object{"TransactItems": []object{{"Get": object{"TableName": table, "Key": key(5)}}, {"Get": object{"TableName": table, "Key": key(6)}}}}},
		{call: "TransactWriteItems", in: object{"TransactItems": []object{{"Put": object{"TableName": table, "Item": item(7)}}, {"Put": object{"TableName": table, "Item": item(8)}}}}},
		{call: "DeleteItem", in: object{"TableName": table, "Key": absent, "ConditionExpression": never}, ifFailed: 1},
		{call: "TransactWriteItems", in: object{"TransactItems": []object{{"Delete": object{"TableName": table, "Key": absent, "ConditionExpression": never}}}}, ifFailed: 2},
	}
}

func (r *receipt) buy(c *client.Client, router int, p purchase) {
	p.in["ReturnConsumedCapacity"] = "INDEXES"
	body, _ := json.Marshal(p.in)
	var answer client.Answer
	c.Send(client.Request{Router: router, Target: client.Dynamo + p.call, ID: []byte(rand.Text()), Body: body}, &answer)
	var one struct{ ConsumedCapacity capacity }
	var many struct{ ConsumedCapacity []capacity }
	if answer.Err() == nil && json.Unmarshal(answer.Body(), &many) != nil && json.Unmarshal(answer.Body(), &one) == nil {
		many.ConsumedCapacity = []capacity{one.ConsumedCapacity}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	read := strings.Contains(p.call, "Get") || p.call == "Scan" || p.call == "Query"
	add := func(name string, units float64) {
		sum := r.units[name]
		if read {
			sum[0] += units
		} else {
			sum[1] += units
		}
		r.units[name] = sum
	}
	for _, cost := range many.ConsumedCapacity {
		read = read || cost.ReadCapacityUnits > 0
		for index, part := range cost.GlobalSecondaryIndexes {
			add(wire.HiddenName(cost.TableName, index), part.CapacityUnits)
			cost.CapacityUnits -= part.CapacityUnits
		}
		add(cost.TableName, cost.CapacityUnits)
	}
	if p.in["TableName"] != "blue.small" {
		r.answers++
	}
	failed := !answer.Outcome.Refused() && (client.IsType(answer.Err(), "ConditionalCheckFailedException") || client.IsType(answer.Err(), "TransactionCanceledException"))
	switch {
	case answer.Outcome == client.NoAnswer, failed && p.ifFailed == 0: // the second has met a lock that a failover left
		r.unanswered++
	case answer.Outcome.OverLimit() && p.in["TableName"] == "blue.small":
		r.throttled++
	case failed:
		add("red.match", p.ifFailed)
	}
}

// goOn waits for more answers.
func (r *receipt) goOn(t *testing.T) {
	count := func() int { r.mu.Lock(); defer r.mu.Unlock(); return r.answers }
	wanted := count() + 100
	eventually(t, func() error { return lacks(fmt.Sprint("more answers: ", count() >= wanted), "true") })
}

// matches is exact, unless some call was unanswered. No call costs more than 50 units.
func (r *receipt) matches(usage inspect.Usage) error {
	if len(usage.Rows) != 3 {
		return fmt.Errorf("the usage is %+v", usage)
	}
	near := func(shown, told float64) bool { return told <= shown && shown <= told+50*float64(r.unanswered) }
	for _, row := range usage.Rows {
		if told := r.units[row.Name]; !near(row.ReadUnits, told[0]) || !near(row.WriteUnits, told[1]) || slices.Contains(row.Incomplete, "router") ||
			row.Name == "blue.small" && !near(row.RefusedReadUnits, r.throttled) || row.Name != "blue.small" && (row.Bytes == 0 || row.PeakWriteUnits == 0) {
			return fmt.Errorf("clients were told of %v, with %v reads throttled, but the usage is %+v", r.units, r.throttled, row)
		}
	}
	return nil
}

// tag returns once the ledger has seen the tag, so that all later hours go to it.
func (s site) tag(table, team string) {
	var described struct{ Table struct{ TableArn string } }
	check(s.t, s.client.Call(s.t.Context(), client.Dynamo+"DescribeTable", object{"TableName": table}, &described))
	in := object{"ResourceArn": described.Table.TableArn, "Tags": []object{{"Key": "team", "Value": team}}}
	check(s.t, s.client.Insist(s.t.Context(), client.Dynamo+"TagResource", in, nil))
	s.await("usage --by-tag team", team)
}

func TestUsageIsWhatClientsWereToldThroughFailures(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Controls: 3, Routers: 2, Ceiling: 10_000})
	m := c.Manifest()
	s := site{c, t, m.AccessKey, m.SecretKey, client.New(m.Endpoints(), m.AccessKey, m.SecretKey)}
	t.Cleanup(s.client.Close)
	indexes := []client.Index{{Name: "by-guild", PartitionKey: "guild"}}
	check(t, s.client.CreateTable(t.Context(), client.Table{Name: "red.match", ReadBudget: 2000, WriteBudget: 2000, Indexes: indexes}))
	check(t, s.client.CreateTable(t.Context(), client.Table{Name: "blue.small", ReadBudget: 2, WriteBudget: 2}))
	s.tag("red.match", "=red")

	r := &receipt{units: map[string][2]float64{}}
	buying, stop := context.WithCancel(t.Context())
	var buyer sync.WaitGroup
	t.Cleanup(func() { stop(); buyer.Wait() })
	buyer.Go(func() { // alone, so that no transaction is cancelled by another
		for n := 0; buying.Err() == nil; n++ {
			for _, p := range purchases(n) {
				r.buy(s.client, n, p)
				time.Sleep(time.Millisecond)
			}
		}
	})
	for caller := range 30 {
		buyer.Go(func() {
			for n := 0; wait.For(buying, 100*time.Millisecond); n++ {
				key := object{"pk": object{"S": fmt.Sprint(caller, "-", n)}}
				r.buy(s.client, n, purchase{call: "GetItem", in: object{"TableName": "blue.small", "Key": key, "ConsistentRead": true}})
			}
		})
	}
	const at = "4000000000000000"
	r.goOn(t)
	s.await("split red.match --at "+at, "starts at")
	r.goOn(t)
	s.await("merge red.match --at "+at, "No partition")
	s.await("usage red.match --total", "(all)")
	eventually(t, func() error { // so that some is saved, and some isn't
		listed := ask[inspect.Tables](s, "tables", "red").Tables[0]
		return lacks(fmt.Sprint("rates: ", cmp.Or(listed.Consumed, new(inspect.Rates)).Reads > 0, ask[inspect.Usage](s, "usage", "--total").Rows[0].ReadUnits > 0), "true true")
	})
	cmp.Or(s.MemberAt(s.partitions("red.match")[0].Leader), s.Members(cluster.Node)[0]).Kill()
	r.goOn(t)
	s.MemberAt(ask[inspect.Cluster](s, "status").Elected).Kill()
	r.goOn(t)
	s.await("history", "blue.small") // it has been throttled
	stop()
	buyer.Wait()
	s.await("usage", "red.match")
	eventually(t, func() error { return r.matches(ask[inspect.Usage](s, "usage")) })
	t.Logf("%d calls, %d unanswered, %v throttled: %v\n%s", r.answers, r.unanswered, r.throttled, r.units, s.run("usage"))
	if r.throttled == 0 || slices.ContainsFunc(slices.Collect(maps.Values(r.units)), func(units [2]float64) bool { return units[0] == 0 }) {
		t.Errorf("the load was too light: %+v", r)
	}

	t.Log("a team's bill has its table's index, and outlasts both")
	check(t, s.client.DeleteTable(t.Context(), "red.match"))
	text, _, _ := strings.Cut(s.run("usage", "--by-tag", "team", "--csv"), "Incomplete")
	bill, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	written := fmt.Sprint(r.units["red.match"][1] + r.units["red.match/index/by-guild"][1])
	if err != nil || len(bill) != 3 || bill[1][2] != "" || bill[2][2] != "'=red" || bill[2][4] != written && r.unanswered == 0 {
		t.Errorf("%s units were written, but the bill is %q: %v", written, bill, err)
	}

	t.Log("a team's key sees only its own")
	blue := s.withKey("blue.*", "read")
	for _, command := range []string{"usage", "usage --hourly --csv", "history"} {
		if out := blue.await(command, "blue.small"); strings.Contains(out, "red.match") || strings.Contains(out, "127.0.0.1") {
			t.Errorf("%s shows it:\n%s", command, out)
		}
	}
	if rows := ask[inspect.Usage](blue, "usage", "--total").Rows; len(rows) != 1 || rows[0].WriteUnits != 0 {
		t.Errorf("its total is %+v", rows)
	}
	blue.wantFailure("not authorized", "usage", "red.match")
	blue.wantFailure("not authorized", "history", "red.match")
	s.wantFailure("none of", "usage", "--from", "yesterday")
	s.wantFailure("must begin before", "usage", "--from", "1h", "--until", "2h")
	s.wantFailure("not like", "usage", "--tag", "team")
}

func TestTheConsoleShowsUsage(t *testing.T) {
	t.Parallel()
	b, s := openBrowser(t), start(t, cluster.Config{}, "eu.small", "us.quiet")
	s.tag("eu.small", "red + blue")
	s.overspend("eu.small")
	eventually(t, func() error {
		rows := ask[inspect.Usage](s, "usage", "eu.small").Rows
		return lacks(fmt.Sprint(len(rows) == 1 && rows[0].OverBudgetUnits > 0, rows), "true")
	})
	b.do(chromedp.Navigate("http://"+s.Manifest().Endpoints()[0]), chromedp.Evaluate[chromedp.Void](watchForErrors))
	b.logIn(s.id, s.secret)
	b.click(`nav a[href="#/usage"]`)
	b.see("Units by the hour", "eu.small", "us.quiet")
	b.await(`document.querySelectorAll(".timeline i.refused").length > 0`, "true")
	b.photograph("usage")
	b.write("[type=search]", "team\r")
	b.see("By team", "red + blue", "(none)")
	b.click("td a")
	b.see("Usage of tables with team=red + blue", "eu.small")
	b.do(chromedp.Evaluate[chromedp.Void](`URL.createObjectURL = blob => (blob.text().then(text => (window.saved = text)), "#"); HTMLAnchorElement.prototype.click = () => {}`))
	b.click(".pages button")
	if saved := b.await("window.saved", "read_units", ",eu.small,"); strings.Contains(saved, "us.quiet") {
		t.Errorf("the download is:\n%s", saved)
	}
	if errors := b.await("errors"); errors != "" {
		t.Errorf("the page met errors: %s", errors)
	}
}

// D1014. This follows docs/runbooks/machines.md, with no time for the elected process to mend the copies.
func TestUsageOutlastsTheReplacementOfEveryControlProcess(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{Controls: 3}, "players")
	s.setCounter("players", 1)
	written := func() error {
		out, err := s.try("usage", "--json")
		var usage inspect.Usage
		if err != nil || json.Unmarshal([]byte(out), &usage) != nil || len(usage.Rows) != 1 || usage.Rows[0].WriteUnits == 0 {
			return fmt.Errorf("the usage is %s: %v", out, err)
		}
		return nil
	}
	eventually(t, written)
	for _, m := range s.Members(cluster.Control) {
		check(t, m.Stop())
		check(t, m.Wipe())
		check(t, m.Start())
		check(t, m.WaitReady(t.Context()))
	}
	eventually(t, written)
}
