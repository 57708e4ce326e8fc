package upgrade

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/sys/level"
)

// A caller makes calls in plain JSON, by a clock that may be set back as the cluster's is.
type caller struct {
	t      *testing.T
	router string
	signer *sigv4.Signer
	skew   time.Duration
	id     string // of every call; by default each has its own
}

func callerOf(t *testing.T, c *cluster.Cluster, skew time.Duration) caller {
	m := c.Manifest()
	return caller{t: t, router: m.Endpoints()[0], signer: sigv4.NewSigner(m.AccessKey, m.SecretKey), skew: skew}
}

func (c caller) as(key [2]string) caller {
	c.signer = sigv4.NewSigner(key[0], key[1])
	return c
}

func (c caller) under(id string) caller {
	c.id = id
	return c
}

// call retries until the answer is final, and returns it with its type of error, if any.
func (c caller) call(target string, in Fields) (out any, failure string) {
	c.t.Helper()
	if !strings.HasPrefix(target, client.Operator) {
		target = client.Dynamo + target
	}
	body, _ := json.Marshal(in)
	token, _ := in["ClientRequestToken"].(string)
	id := cmp.Or(c.id, token, rand.Text())
	Check(c.t, workload.Until(Patiently(c.t), func() error {
		request, _ := http.NewRequest(http.MethodPost, "http://"+c.router, bytes.NewReader(body))
		c.signer.SignWrite(request.Header, c.router, target, id, body, time.Now().Add(c.skew))
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		out = nil
		err = json.NewDecoder(response.Body).Decode(&out)
		if failure, _ = dig(out, "__type").(string); response.StatusCode >= 500 || response.Header.Get("X-Heatsink-Refusal") != "" {
			return fmt.Errorf("%s: %v", target, out)
		}
		return err
	}))
	return out, failure
}

func (c caller) must(target string, in Fields) any {
	c.t.Helper()
	out, failure := c.call(target, in)
	if failure != "" {
		c.t.Fatalf("%s: %v", target, out)
	}
	return out
}

func dig(value any, path ...string) any {
	for _, name := range path {
		object, _ := value.(Fields)
		value = object[name]
	}
	return value
}

func (c caller) await(target string, in Fields, want any, path ...string) (answer any) {
	c.t.Helper()
	Check(c.t, workload.Until(Patiently(c.t), func() error {
		answer = c.must(target, in)
		if got := dig(answer, path...); got != want {
			return fmt.Errorf("%s says %v, not %v", target, got, want)
		}
		return nil
	}))
	return answer
}

func (c caller) awaitActive(table string) {
	c.t.Helper()
	c.await("DescribeTable", Fields{"TableName": table}, "ACTIVE", "Table", "TableStatus")
}

func (c caller) create(table string, in Fields) {
	c.t.Helper()
	in["TableName"] = table
	c.must("CreateTable", in)
	c.awaitActive(table)
}

func (c caller) restore(backup, table string) {
	c.t.Helper()
	c.must("RestoreTableFromBackup", Fields{"BackupArn": backup, "TargetTableName": table})
	c.awaitActive(table)
}

// finishUpgrade insists, since a process that has just started may have yet to report.
func (c caller) finishUpgrade() {
	c.t.Helper()
	Check(c.t, workload.Until(Patiently(c.t), func() error {
		if out, failure := c.call("Heatsink.FinishUpgrade", Fields{"Level": level.Newest}); failure != "" {
			return fmt.Errorf("finishing the upgrade: %v", out)
		}
		return nil
	}))
}

func (c caller) scan(table string) []any {
	c.t.Helper()
	return c.pages(Fields{"TableName": table, "ConsistentRead": true})
}

func (c caller) pages(in Fields) (items []any) {
	c.t.Helper()
	for {
		page := c.must("Scan", in)
		items = append(items, dig(page, "Items").([]any)...)
		if in["ExclusiveStartKey"] = dig(page, "LastEvaluatedKey"); in["ExclusiveStartKey"] == nil {
			return items
		}
	}
}

// survey asks for all that a client can learn of what the cluster has stored.
func (c caller) survey() Fields {
	c.t.Helper()
	said := Fields{}
	for _, target := range []string{"ListTables", "ListBackups", "Heatsink.ListAccessKeys"} {
		said[target] = c.must(target, Fields{})
	}
	for _, name := range dig(said["ListTables"], "TableNames").([]any) {
		table := name.(string)
		// One answer must do for both, since a table on demand is updated for a moment as the level rises.
		said["DescribeTable "+table] = c.await("DescribeTable", Fields{"TableName": table}, "ACTIVE", "Table", "TableStatus")
		for _, target := range []string{"DescribeTimeToLive", "Heatsink.DescribePartitions"} {
			said[target+" "+table] = c.must(target, Fields{"TableName": table})
		}
		said["tags of "+table] = c.must("ListTagsOfResource", Fields{"ResourceArn": dig(said["DescribeTable "+table], "Table", "TableArn")})
		said["items of "+table] = c.scan(table)
		indexes, _ := dig(said["DescribeTable "+table], "Table", "LocalSecondaryIndexes").([]any)
		for _, index := range indexes {
			name := dig(index, "IndexName")
			said[fmt.Sprint("items of ", table, " in ", name)] = c.pages(Fields{"TableName": table, "IndexName": name, "ConsistentRead": true})
		}
		indexes, _ = dig(said["DescribeTable "+table], "Table", "GlobalSecondaryIndexes").([]any)
		for _, index := range indexes {
			name := dig(index, "IndexName")
			said[fmt.Sprint("items of ", table, " in ", name)] = c.pages(Fields{"TableName": table, "IndexName": name})
		}
	}
	return said
}
