package access

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
)

// A guest has the limited key of docs/security.md. It gives each of its 20 tables the largest tags, which is 1.5 MB in all,
// and then keeps removing a tag that isn't there. Each such call rewrites the table's record. If nothing paced them, and etcd kept
// every version for five minutes, the catalog would soon have gigabytes. This test stops long before that.
func TestAGuestCannotFillTheCatalogWithCallsThatChangeNothing(t *testing.T) {
	if !clustertest.Long() {
		t.Skip("it takes over a minute; set HEATSINK_LONG_TESTS")
	}
	const tables, callers, enough = 20, 60, 512 << 20
	type fields = map[string]any
	c, ctx := clustertest.Start(t, cluster.Config{}), Patiently(t)
	keys, control := c.Manifest(), c.Members(cluster.Control)[0]
	admin := client.New(keys.Endpoints(), keys.AccessKey, keys.SecretKey)
	defer admin.Close()
	var made struct {
		AccessKey struct{ AccessKeyID, SecretAccessKey string }
	}
	Check(t, admin.Call(ctx, client.Operator+"CreateAccessKey", fields{
		"Tables": []string{"guest.*"}, "Rights": []string{"read", "write", "admin"}, "Limits": fields{"Tables": tables, "Partitions": 500, "Budget": 50000},
	}, &made))
	guest := client.New(keys.Endpoints(), made.AccessKey.AccessKeyID, made.AccessKey.SecretAccessKey)
	defer guest.Close()

	const letter = "\U00020000" // of four bytes
	var tags []fields
	for i := range 50 {
		tags = append(tags, fields{"Key": fmt.Sprintf("%02d", i) + strings.Repeat(letter, 126), "Value": strings.Repeat(letter, 256)})
	}
	arn := func(i int) string { return fmt.Sprint("arn:aws:dynamodb:local:000000000000:table/guest.", i%tables) }
	for i := range tables {
		Check(t, guest.CreateTable(ctx, client.Table{Name: fmt.Sprint("guest.", i), ReadBudget: 1, WriteBudget: 1}))
		Check(t, guest.Call(ctx, client.Dynamo+"TagResource", fields{"ResourceArn": arn(i), "Tags": tags}, nil))
	}

	flood, stop := context.WithTimeout(ctx, time.Minute)
	var calling sync.WaitGroup
	defer calling.Wait()
	defer stop()
	began := time.Now()
	for i := range callers {
		calling.Go(func() {
			for flood.Err() == nil {
				_ = guest.Call(flood, client.Dynamo+"UntagResource", fields{"ResourceArn": arn(i), "TagKeys": []string{"absent"}}, nil) // it may be refused
			}
		})
	}
	for ; flood.Err() == nil; time.Sleep(250 * time.Millisecond) {
		if size, _ := control.Metric(ctx, "heatsink_control_catalog_bytes"); size > enough {
			took := time.Since(began)
			resident, _ := control.Metric(ctx, "process_resident_memory_bytes")
			t.Fatalf("after %v the catalog has %.0f MiB, and control holds %.0f MiB of memory. At that rate it reaches etcd's quota of 8 GiB in %v",
				took.Round(time.Second), size/(1<<20), resident/(1<<20), time.Duration(float64(took)*(8<<30)/size).Round(time.Second))
		}
	}
}
