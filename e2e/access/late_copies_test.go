package access

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
	"heatsink/internal/rpc/sigv4"
)

// "A request that is captured or delayed never applies twice, however it is altered and however late it comes."

const lateCopyAdd = `{"TableName":"scores","Key":{"pk":{"S":"ann"}},"UpdateExpression":"ADD gold :n","ExpressionAttributeValues":{":n":{"N":"1"}}}`

var lateCopyTable = client.Table{Name: Table, ReadBudget: 100, WriteBudget: 100}

// lateCopyText returns a call as it goes over the network, signed with the cluster's first key. The ID, if any, is signed too.
func lateCopyText(c *cluster.Cluster, router *cluster.Member, target, id, body string, unsigned ...string) string {
	return lateCopyTextAt(time.Now(), c, router, target, id, body, unsigned...)
}

func lateCopyTextAt(date time.Time, c *cluster.Cluster, router *cluster.Member, target, id, body string, unsigned ...string) string {
	keys := c.Manifest()
	header, head := http.Header{"Host": {router.Address}, "Content-Length": {fmt.Sprint(len(body))}}, new(strings.Builder)
	sigv4.NewSigner(keys.AccessKey, keys.SecretKey).SignWrite(header, router.Address, target, id, []byte(body), date)
	for i := 0; i < len(unsigned); i += 2 {
		header.Set(unsigned[i], unsigned[i+1])
	}
	_ = header.Write(head) // a Builder can't fail
	return "POST / HTTP/1.1\r\n" + head.String() + "\r\n" + body
}

// lateCopySend leaves the text with the router, and returns the way to wait for its answer.
func lateCopySend(t *testing.T, router *cluster.Member, text string) (answer func() (status int, body string)) {
	conn := must(net.Dial("tcp", router.Address))
	t.Cleanup(func() { conn.Close() })
	must(io.WriteString(conn, text))
	return func() (int, string) {
		Check(t, conn.SetDeadline(time.Now().Add(Patience)))
		response := must(http.ReadResponse(bufio.NewReader(conn), nil))
		return response.StatusCode, string(must(io.ReadAll(response.Body)))
	}
}

// lateCopyCluster has two routers, and a client of the second.
func lateCopyCluster(t *testing.T) (c *cluster.Cluster, first *cluster.Member, viaSecond *client.Client) {
	c = clustertest.Start(t, cluster.Config{Routers: 2, Backups: "file://" + t.TempDir()})
	routers, keys := c.Members(cluster.Router), c.Manifest()
	viaSecond = client.New([]string{routers[1].Address}, keys.AccessKey, keys.SecretKey)
	Check(t, viaSecond.CreateTable(Patiently(t), lateCopyTable))
	return c, routers[0], viaSecond
}

func lateCopyGold(c *client.Client) string {
	answer := Send(c, 0, "GetItem", "", `{"TableName":"scores","Key":{"pk":{"S":"ann"}},"ConsistentRead":true}`)
	if err := answer.Err(); err != nil {
		return err.Error()
	}
	var out struct {
		Item struct{ Gold struct{ N string } }
	}
	_ = json.Unmarshal(answer.Body(), &out) // a failure shows as no gold
	return out.Item.Gold.N
}

// Nobody is hostile here. A router is paused with a DeleteTable in its socket, and the client retries through another, as an SDK does.
func TestALateCopyOfDeleteTableSparesTheNextTable(t *testing.T) {
	t.Parallel()
	c, paused, operator := lateCopyCluster(t)
	const id, drop = "the ID of both attempts", `{"TableName":"scores"}`
	paused.Pause()
	firstAttempt := lateCopySend(t, paused, lateCopyText(c, paused, client.Dynamo+"DeleteTable", id, drop))
	time.Sleep(2 * time.Second)
	Check(t, Send(operator, 0, "DeleteTable", id, drop).Err())
	Check(t, workload.Until(Patiently(t), func() error {
		if status, err := operator.TableStatus(t.Context(), Table); !client.IsType(err, "ResourceNotFoundException") {
			return fmt.Errorf("the table is still %s: %v", status, err)
		}
		return nil
	}))

	Check(t, operator.CreateTable(Patiently(t), lateCopyTable))
	Check(t, Send(operator, 0, "UpdateItem", "a write to the new table", lateCopyAdd).Err())

	paused.Resume()
	status, _ := firstAttempt()
	time.Sleep(3 * time.Second)
	if gold := lateCopyGold(operator); gold != "1" {
		t.Errorf("the first attempt ended with status %d, and an acknowledged write to the new table now reads: %s", status, gold)
	}
}

// The write's ID is signed. Its table is put back from a backup that holds its effect, and then its first attempt wakes.
func TestALateCopyOfAWriteSparesTheRestoredTable(t *testing.T) {
	t.Parallel()
	c, paused, operator := lateCopyCluster(t)
	paused.Pause()
	firstAttempt := lateCopySend(t, paused, lateCopyText(c, paused, client.Dynamo+"UpdateItem", "once", lateCopyAdd))
	time.Sleep(2 * time.Second)
	Check(t, Send(operator, 0, "UpdateItem", "once", lateCopyAdd).Err())

	ctx := Patiently(t)
	var made struct{ BackupDetails struct{ BackupArn string } }
	Check(t, operator.Call(ctx, client.Dynamo+"CreateBackup", Fields{"TableName": Table, "BackupName": "nightly"}, &made))
	Check(t, workload.Until(ctx, func() error { return operator.DeleteTable(ctx, Table) })) // which waits for the backup
	Check(t, workload.Until(ctx, func() error {
		return operator.Call(ctx, client.Dynamo+"RestoreTableFromBackup", Fields{"BackupArn": made.BackupDetails.BackupArn, "TargetTableName": Table}, nil)
	}))
	Check(t, workload.Until(ctx, func() error {
		if gold := lateCopyGold(operator); gold != "1" {
			return fmt.Errorf("the restored table has %s", gold)
		}
		return nil
	}))

	paused.Resume()
	status, _ := firstAttempt()
	if gold := lateCopyGold(operator); gold != "1" {
		t.Errorf("the first attempt ended with status %d, and one ADD of 1 has left %s", status, gold)
	}
}

// Whoever has seen one CreateAccessKey has no key, and sends it again after the key that it made has been revoked.
func TestACapturedCreateAccessKeyMakesNoSecondKey(t *testing.T) {
	t.Parallel()
	c, router, operator := lateCopyCluster(t)
	captured := lateCopyText(c, router, client.Operator+"CreateAccessKey", "once", `{"Tables":["*"],"Rights":["read","write","admin"]}`)
	send := func() (key struct{ AccessKeyId, SecretAccessKey string }) {
		_, body := lateCopySend(t, router, captured)()
		Check(t, json.Unmarshal([]byte(body), &struct{ AccessKey any }{&key}))
		return key
	}
	Check(t, operator.Call(Patiently(t), client.Operator+"RevokeAccessKey", Fields{"AccessKeyId": send().AccessKeyId}, nil))
	if key := send(); key.SecretAccessKey != "" {
		thief := client.New([]string{router.Address}, key.AccessKeyId, key.SecretAccessKey)
		t.Errorf("the copy made the key %s, and was told its secret. Deleting a table with it: error %v", key.AccessKeyId, thief.DeleteTable(Patiently(t), Table))
	}
}

// boto3 and the AWS CLI add amz-sdk-invocation-id after they have signed, as here.
func TestACapturedWriteWithAnUnsignedIDAppliesOnce(t *testing.T) {
	t.Parallel()
	c, router, operator := lateCopyCluster(t)
	Check(t, router.Restart("--private-network=false"))
	Check(t, router.WaitReady(Patiently(t)))
	const id = "0b9c4f5e-3a51-4c56-9d0e-7f1f6f0c2a11"
	captured := lateCopyText(c, router, client.Dynamo+"UpdateItem", "", lateCopyAdd, "Amz-Sdk-Invocation-Id", id)
	for _, other := range []string{id, "a", "b", "c"} {
		if status, body := lateCopySend(t, router, strings.Replace(captured, id, other, 1))(); status != http.StatusBadRequest {
			t.Errorf("under the ID %s: %d %s", other, status, body)
		}
	}
	if gold := lateCopyGold(operator); gold != "" {
		t.Errorf("an ADD of 1 that was rejected has left %s", gold)
	}
	Check(t, Send(operator, 0, "UpdateItem", "", lateCopyAdd).Err()) // the other router has been told that its network is private
}
