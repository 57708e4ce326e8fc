package access

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
)

// Each change is made and then undone. A copy of its bytes, which comes after an election, must leave things as they are.
func TestALateCopyOfAChangeUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	c, router, operator := lateCopyCluster(t)
	ctx := Patiently(t)
	const on, resource = `{"TableName":"scores"`, `{"ResourceArn":"arn:aws:dynamodb:local:000000000000:table/scores"`
	const table = `,"KeySchema":[{"AttributeName":"pk","KeyType":"HASH"}],"AttributeDefinitions":[{"AttributeName":"pk","AttributeType":"S"}],"BillingMode":"PAY_PER_REQUEST"}`
	timeToLive := func(enabled bool) string {
		return fmt.Sprintf(`%s,"TimeToLiveSpecification":{"AttributeName":"until","Enabled":%v}}`, on, enabled)
	}
	do := func(call, body string) string {
		t.Helper()
		var answer json.RawMessage
		Check(t, operator.Call(ctx, client.Dynamo+call, json.RawMessage(body), &answer))
		return string(answer)
	}
	await := func(call, body, want string) {
		t.Helper()
		Check(t, workload.Until(ctx, func() error {
			if got := do(call, body); !strings.Contains(got, want) {
				return fmt.Errorf("%s says %s, want %s", call, got, want)
			}
			return nil
		}))
	}
	var copies []string
	capture := func(id, call, body string, want int) string {
		t.Helper()
		text := lateCopyText(c, router, client.Dynamo+call, id, body)
		status, answer := lateCopySend(t, router, text)()
		if status != want {
			t.Fatalf("%s: %d %s", call, status, answer)
		}
		copies = append(copies, text)
		return answer
	}
	arnIn := regexp.MustCompile(`"BackupArn":"[^"]*"`).FindString

	for _, id := range []string{"signed", ""} {
		other := fmt.Sprintf(`{"TableName":"other-%s"`, id)
		capture(id, "UpdateTable", on+`,"DeletionProtectionEnabled":false}`, http.StatusOK)
		do("UpdateTable", on+`,"DeletionProtectionEnabled":true}`)
		capture(id, "TagResource", resource+`,"Tags":[{"Key":"stage","Value":"old"}]}`, http.StatusOK)
		capture(id, "UntagResource", resource+`,"TagKeys":["stage"]}`, http.StatusOK)
		do("TagResource", resource+`,"Tags":[{"Key":"stage","Value":"new"}]}`)
		capture(id, "UpdateTimeToLive", timeToLive(true), http.StatusOK)
		do("UpdateTimeToLive", timeToLive(false))

		arn := arnIn(capture(id, "CreateBackup", on+`,"BackupName":"nightly"}`, http.StatusOK))
		await("DescribeBackup", "{"+arn+"}", "AVAILABLE")
		do("DeleteBackup", "{"+arn+"}")
		capture(id, "CreateTable", `{"TableName":"gone"`+table, http.StatusOK)
		Check(t, operator.DeleteTable(ctx, "gone"))

		// These are rejected, and would not be later.
		capture(id, "DeleteTable", other+"}", http.StatusBadRequest)
		capture(id, "UpdateTable", other+`,"DeletionProtectionEnabled":true}`, http.StatusBadRequest)
		do("CreateTable", other+table)
		await("DescribeTable", other+"}", "ACTIVE")
	}
	kept := arnIn(do("CreateBackup", on+`,"BackupName":"kept"}`))
	await("DescribeBackup", "{"+kept+"}", "AVAILABLE")
	capture("signed", "RestoreTableFromBackup", "{"+kept+`,"TargetTableName":"gone"}`, http.StatusOK)
	Check(t, operator.DeleteTable(ctx, "gone"))

	state := func() string {
		protected := func(name string) bool {
			return strings.Contains(do("DescribeTable", fmt.Sprintf(`{"TableName":%q}`, name)), `"DeletionProtectionEnabled":true`)
		}
		return fmt.Sprint(do("ListTables", "{}"), do("ListBackups", "{}"), do("ListTagsOfResource", resource+"}"), do("DescribeTimeToLive", on+"}"),
			protected("scores"), protected("other-signed"), protected("other-"))
	}
	before := state()
	for _, control := range c.Members(cluster.Control) {
		control.Kill()
		Check(t, control.Start())
		Check(t, control.WaitReady(ctx))
	}
	for _, text := range copies {
		status, answer := lateCopySend(t, router, text)()
		if now := state(); now != before {
			t.Errorf("a copy of\n%s\ngot %d %s, and has changed\n%s to\n%s", text, status, answer, before, now)
			before = now
		}
	}
}

// The AWS CLI may send no ID, and its retry is signed anew.
func TestAFirstAttemptWithoutAnIDSparesTheNextTable(t *testing.T) {
	t.Parallel()
	c, router, operator := lateCopyCluster(t)
	const drop = `{"TableName":"scores"}`
	held := lateCopyText(c, router, client.Dynamo+"DeleteTable", "", drop)
	time.Sleep(time.Second)
	Check(t, Send(operator, 0, "DeleteTable", "", drop).Err())
	Check(t, workload.Until(Patiently(t), func() error { return operator.CreateTable(t.Context(), lateCopyTable) }))
	Check(t, Send(operator, 0, "UpdateItem", "a write to the new table", lateCopyAdd).Err())
	status, _ := lateCopySend(t, router, held)()
	if gold := lateCopyGold(operator); gold != "1" {
		t.Errorf("the first attempt ended with status %d, and the new table's item reads: %s", status, gold)
	}
}

// Calls that are alike and in one second have the same signature. Each is a change of its own, with boto3's unsigned ID or with none.
func TestHonestChangesWithOneSignatureAreAllMade(t *testing.T) {
	t.Parallel()
	c, router, operator := lateCopyCluster(t)
	for _, withID := range []bool{true, false} {
		for i := range 10 {
			var unsigned []string
			if withID {
				unsigned = []string{"Amz-Sdk-Invocation-Id", fmt.Sprint(i)}
			}
			value := fmt.Sprintf(`"Value":"%d"`, i%2)
			text := lateCopyText(c, router, client.Dynamo+"TagResource", "", `{"ResourceArn":"arn:aws:dynamodb:local:000000000000:table/scores","Tags":[{"Key":"k",`+value+`}]}`, unsigned...)
			status, answer := lateCopySend(t, router, text)()
			if status == http.StatusServiceUnavailable && !withID {
				continue // a slow machine kept it for over two seconds, and it was told so
			}
			if tags := Send(operator, 0, "ListTagsOfResource", "", `{"ResourceArn":"arn:aws:dynamodb:local:000000000000:table/scores"}`).Body(); !strings.Contains(string(tags), value) {
				t.Fatalf("call %d got %d %s, and left %s", i, status, answer, tags)
			}
		}
	}
}

// The old table's writes were dated by clocks that are right, slow and fast. Only copies of those are refused, alone or in a batch.
func TestATableMadeAgainServesEveryClockAtOnce(t *testing.T) {
	t.Parallel()
	c, router, operator := lateCopyCluster(t)
	const batch = `{"RequestItems":{"scores":[{"DeleteRequest":{"Key":{"pk":{"S":"ann"}}}}]}}`
	write := func(round int) (texts []string) {
		for _, skew := range []time.Duration{0, -5 * time.Minute, 5 * time.Minute} {
			for _, call := range [][2]string{{"BatchWriteItem", batch}, {"UpdateItem", lateCopyAdd}} {
				text := lateCopyTextAt(time.Now().Add(skew), c, router, client.Dynamo+call[0], fmt.Sprint(round, skew, call[0]), call[1])
				if status, body := lateCopySend(t, router, text)(); status != http.StatusOK {
					t.Fatalf("table %d, with a clock %v ahead: %d %s", round, skew, status, body)
				}
				texts = append(texts, text)
			}
		}
		return texts
	}
	var copies []string
	for round := range 3 {
		earlier := copies
		copies = append(copies, write(round)...)
		for _, text := range earlier {
			if status, body := lateCopySend(t, router, text)(); status != http.StatusServiceUnavailable || lateCopyGold(operator) != "1" {
				t.Fatalf("a copy got %d %s, and left %s", status, body, lateCopyGold(operator))
			}
		}
		Check(t, operator.DeleteTable(Patiently(t), Table))
		Check(t, operator.CreateTable(Patiently(t), lateCopyTable))
	}
}

func TestALateCopyOfAMergeUndoesNoSplit(t *testing.T) {
	t.Parallel()
	c, router, operator := lateCopyCluster(t)
	const at = `{"TableName":"scores","AtHash":"8000000000000000"}`
	ctx, captured := Patiently(t), lateCopyText(c, router, client.Operator+"MergePartitions", "once", at)
	if status, body := lateCopySend(t, router, captured)(); status != http.StatusOK {
		t.Fatalf("%d %s", status, body)
	}
	Check(t, operator.Call(ctx, client.Operator+"SplitPartition", json.RawMessage(at), nil))
	status, _ := lateCopySend(t, router, captured)()
	if partitions := must(operator.Partitions(ctx, Table)); len(partitions) != 2 {
		t.Errorf("the copy got status %d, and left %d partitions", status, len(partitions))
	}
}

func TestALateCopyOfASplitUndoesNoMerge(t *testing.T) {
	t.Parallel()
	c, router, operator := lateCopyCluster(t)
	const at = `{"TableName":"scores","AtHash":"8000000000000000"}`
	ctx, captured := Patiently(t), lateCopyText(c, router, client.Operator+"SplitPartition", "once", at)
	if status, body := lateCopySend(t, router, captured)(); status != http.StatusOK {
		t.Fatalf("%d %s", status, body)
	}
	Check(t, operator.Call(ctx, client.Operator+"MergePartitions", json.RawMessage(at), nil))
	status, _ := lateCopySend(t, router, captured)()
	if partitions := must(operator.Partitions(ctx, Table)); len(partitions) != 1 {
		t.Errorf("the copy got status %d, and left %d partitions", status, len(partitions))
	}
}

// One of the old table's partitions remembers more writes than it may list, so copies are told by their dates, but for a fast clock's.
func TestATableMadeAgainAfterABusyOneServesAtOnceAndRefusesCopies(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Ceiling: RoomyCeiling})
	ctx, router, keys := Patiently(t), c.Members(cluster.Router)[0], c.Manifest()
	operator := client.New(keys.Endpoints(), keys.AccessKey, keys.SecretKey)
	defer operator.Close()
	const partitions, listedByEach = 64, 1024
	Check(t, operator.CreateTable(ctx, client.Table{Name: Table, ReadBudget: 100, WriteBudget: 100_000, Partitions: partitions, Fixed: true}))
	for range listedByEach {
		Check(t, operator.Call(ctx, client.Dynamo+"UpdateItem", json.RawMessage(lateCopyAdd), nil))
	}
	var captured string
	Check(t, workload.Until(ctx, func() error {
		captured = lateCopyText(c, router, client.Dynamo+"UpdateItem", "once", lateCopyAdd)
		if status, body := lateCopySend(t, router, captured)(); status != http.StatusOK {
			return fmt.Errorf("%d %s", status, body)
		}
		return nil
	}))
	var fast string
	Check(t, workload.Until(ctx, func() error {
		fast = lateCopyTextAt(time.Now().Add(10*time.Minute), c, router, client.Dynamo+"UpdateItem", "fast", lateCopyAdd)
		if status, body := lateCopySend(t, router, fast)(); status != http.StatusOK {
			return fmt.Errorf("%d %s", status, body)
		}
		return nil
	}))
	Check(t, operator.DeleteTable(ctx, Table))
	Check(t, operator.CreateTable(ctx, lateCopyTable))

	slow := lateCopyTextAt(time.Now().Add(-time.Second), c, router, client.Dynamo+"UpdateItem", "new", lateCopyAdd)
	if status, body := lateCopySend(t, router, slow)(); status != http.StatusOK {
		t.Errorf("a new write from a clock that is a second slow: %d %s", status, body)
	}
	for _, text := range []string{captured, fast} {
		if status, body := lateCopySend(t, router, text)(); status != http.StatusServiceUnavailable || lateCopyGold(operator) != "1" {
			t.Errorf("a copy got %d %s, and left %s", status, body, lateCopyGold(operator))
		}
	}
}

// The old table has too many writes to list, and the retry is dated after its deletion. So only the backup's record of its ID can tell it.
func TestARetryThatIsSignedAfterABusyTablesRestoreDoesNotApplyAgain(t *testing.T) {
	t.Parallel()
	c, router, operator := lateCopyCluster(t)
	ctx := Patiently(t)
	const partitions, writes = 256, 300 // each partition may list 256
	Check(t, operator.DeleteTable(ctx, Table))
	Check(t, operator.CreateTable(ctx, client.Table{Name: Table, ReadBudget: 100, WriteBudget: 100_000, Partitions: partitions, Fixed: true}))
	add := func(id int) {
		t.Helper()
		Check(t, workload.Until(ctx, func() error {
			text := lateCopyText(c, router, client.Dynamo+"UpdateItem", fmt.Sprint("write ", id), lateCopyAdd)
			if status, body := lateCopySend(t, router, text)(); status != http.StatusOK {
				return fmt.Errorf("%d %s", status, body)
			}
			return nil
		}))
	}
	for id := range writes {
		add(id)
	}

	var made struct{ BackupDetails struct{ BackupArn string } }
	Check(t, operator.Call(ctx, client.Dynamo+"CreateBackup", Fields{"TableName": Table, "BackupName": "nightly"}, &made))
	Check(t, workload.Until(ctx, func() error { return operator.DeleteTable(ctx, Table) })) // which waits for the backup
	Check(t, workload.Until(ctx, func() error {
		return operator.Call(ctx, client.Dynamo+"RestoreTableFromBackup", Fields{"BackupArn": made.BackupDetails.BackupArn, "TargetTableName": Table}, nil)
	}))
	for _, id := range []int{0, writes - 1, writes} { // two retries, and a new write
		add(id)
	}
	if gold := lateCopyGold(operator); gold != fmt.Sprint(writes+1) {
		t.Errorf("%d ADDs of 1 have left %s", writes+1, gold)
	}
}

func TestARouterServesATableWithControlDownThoughCopiesOfOldChangesHaveCome(t *testing.T) {
	t.Parallel()
	c, router, operator := lateCopyCluster(t)
	ctx := Patiently(t)
	const create = `{"TableName":"scores","KeySchema":[{"AttributeName":"pk","KeyType":"HASH"}],` +
		`"AttributeDefinitions":[{"AttributeName":"pk","AttributeType":"S"}],"BillingMode":"PAY_PER_REQUEST"}`
	send := func(call, id, body string) error {
		if status, answer := lateCopySend(t, router, lateCopyText(c, router, client.Dynamo+call, id, body))(); status != http.StatusOK {
			return fmt.Errorf("%s: %d %s", call, status, answer)
		}
		return nil
	}
	get := func() error { return send("GetItem", "get", `{"TableName":"scores","Key":{"pk":{"S":"ann"}}}`) }
	for _, life := range []string{"second", "third"} {
		Check(t, workload.Until(ctx, func() error { return send("DeleteTable", life, `{"TableName":"scores"}`) }))
		Check(t, workload.Until(ctx, func() error {
			if status, err := operator.TableStatus(ctx, Table); !client.IsType(err, "ResourceNotFoundException") {
				return fmt.Errorf("the table is %s (%v)", status, err)
			}
			return nil
		}))
		Check(t, workload.Until(ctx, func() error { return send("CreateTable", life, create) }))
		Check(t, workload.Until(ctx, get))
	}
	for _, life := range []string{"second", "third"} {
		Check(t, workload.Until(ctx, func() error { return send("DeleteTable", life, `{"TableName":"scores"}`) }))
		Check(t, workload.Until(ctx, func() error { return send("CreateTable", life, create) }))
	}
	for _, control := range c.Members(cluster.Control) {
		control.Kill()
	}
	Check(t, workload.Until(ctx, get))
}

func TestALateCopyOfASplitOfNoTableSparesTheNext(t *testing.T) {
	t.Parallel()
	c, router, operator := lateCopyCluster(t)
	ctx, captured := Patiently(t), lateCopyText(c, router, client.Operator+"SplitPartition", "once", `{"TableName":"later","AtHash":"8000000000000000"}`)
	if _, body := lateCopySend(t, router, captured)(); !strings.Contains(body, "ResourceNotFoundException") {
		t.Fatal(body)
	}
	Check(t, operator.CreateTable(ctx, client.Table{Name: "later", ReadBudget: 100, WriteBudget: 100}))
	status, _ := lateCopySend(t, router, captured)()
	if partitions := must(operator.Partitions(ctx, "later")); len(partitions) != 1 {
		t.Errorf("the copy got status %d, and left %d partitions", status, len(partitions))
	}
	Check(t, operator.Split(ctx, "later", 1<<63))
}
