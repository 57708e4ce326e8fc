package clients

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/knownbug"
)

// A router is paused while a table that it has used is deleted and made again. Calls that are sent once the new
// table is ACTIVE wait for it to wake. Those for items find the new table; the operator's should too.
func TestOperatorCallsFindATableThatWasMadeAgain(t *testing.T) {
	if knownbug.FailsSlowly(t, "D15") {
		return
	}
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{Routers: 2}), Patiently(t)
	keys, paused := c.Manifest(), c.Members(cluster.Router)[1]
	well, late := client.New(keys.Endpoints()[:1], keys.AccessKey, keys.SecretKey), client.New([]string{paused.Address}, keys.AccessKey, keys.SecretKey)
	defer well.Close()
	defer late.Close()
	table := client.Table{Name: "leaderboard", ReadBudget: 10, WriteBudget: 10}
	Check(t, well.CreateTable(ctx, table))
	Check(t, well.CreateTable(ctx, client.Table{Name: "other", ReadBudget: 1, WriteBudget: 1}))
	_, err := late.Partitions(ctx, table.Name)
	Check(t, err)

	paused.Pause()
	Check(t, well.DeleteTable(ctx, "other")) // this answers the poll that the router has open
	time.Sleep(200 * time.Millisecond)
	Check(t, well.DeleteTable(ctx, table.Name))
	Check(t, well.CreateTable(ctx, table))
	var calling sync.WaitGroup
	for call, more := range map[string]string{
		"DescribePartitions": "", "LocateKeys": `,"Keys":[{"pk":{"S":"ada"}}]`, "SplitPartition": `,"AtHash":"8000000000000000"`,
	} {
		calling.Go(func() {
			var answer client.Answer
			late.Send(client.Request{Target: client.Operator + call, Body: fmt.Appendf(nil, `{"TableName":%q%s}`, table.Name, more)}, &answer)
			if err := answer.Err(); err != nil && !answer.Outcome.Retryable() {
				t.Errorf("%s of an ACTIVE table: %v", call, err)
			}
		})
	}
	time.Sleep(300 * time.Millisecond)
	paused.Resume()
	calling.Wait()
}
