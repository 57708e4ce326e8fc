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
