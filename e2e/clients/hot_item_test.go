package clients

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
)

// With one table for everything, a tournament's header and its players' entries share a partition key.
func TestAFloodedItemCostsTheOtherItemsOfItsKeyNothing(t *testing.T) {
	t.Parallel()
	m := clustertest.Start(t, cluster.Config{Ceiling: 60}).Manifest()
	c, ctx := client.New(m.Endpoints(), m.AccessKey, m.SecretKey), Patiently(t)
	defer c.Close()
	Check(t, c.Call(ctx, client.Dynamo+"CreateTable", Fields{
		"TableName": "game", "ProvisionedThroughput": Fields{"ReadCapacityUnits": 1, "WriteCapacityUnits": 240},
		"KeySchema":            []Fields{{"AttributeName": "pk", "KeyType": "HASH"}, {"AttributeName": "sk", "KeyType": "RANGE"}},
		"AttributeDefinitions": []Fields{{"AttributeName": "pk", "AttributeType": "S"}, {"AttributeName": "sk", "AttributeType": "S"}},
	}, nil))
	put := func(sort string) client.Outcome {
		var answer client.Answer
		c.Send(client.Request{Target: client.Dynamo + "PutItem", Body: fmt.Appendf(nil, `{"TableName":"game","Item":{"pk":{"S":"cup#1800"},"sk":{"S":%q}}}`, sort)}, &answer)
		return answer.Outcome
	}

	flooding, stop := context.WithCancel(ctx)
	var flood sync.WaitGroup
	var refusals atomic.Int64
	defer func() { stop(); flood.Wait() }()
	for range 4 {
		flood.Go(func() {
			for ; flooding.Err() == nil; time.Sleep(5 * time.Millisecond) {
				if put("meta") == client.HotKey {
					refusals.Add(1)
				}
			}
		})
	}
	Check(t, workload.Until(ctx, func() error {
		if n := refusals.Load(); n < 2000 {
			return fmt.Errorf("the flood has had only %d refusals", n)
		}
		return nil
	}))
	const entries = 40
	refused := 0
	for i := range entries {
		if put(fmt.Sprint("entry#", i)).OverLimit() {
			refused++
		}
		time.Sleep(100 * time.Millisecond)
	}
	if refused > entries/10 { // a busy machine can stall for longer than any of a hot key's requests waits
		t.Errorf("%d of %d entries were refused", refused, entries)
	}
}
