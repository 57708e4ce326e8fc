package clients

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/router/inspect"
	"heatsink/internal/rpc/wire"
)

// A crowd queries one key in several ways. It is refused and told of the tag, and with the tag each gets just the page that it got alone.
func TestSharedQueriesAreEachClientsOwn(t *testing.T) {
	t.Parallel()
	manifest := clustertest.Start(t, cluster.Config{Routers: 2}).Manifest()
	a := application{t: t, ctx: Patiently(t), routers: manifest.Endpoints(), operator: client.New(manifest.Endpoints(), manifest.AccessKey, manifest.SecretKey)}
	defer a.operator.Close()
	a.db, a.other = a.connect(0, manifest.AccessKey, manifest.SecretKey), a.connect(1, manifest.AccessKey, manifest.SecretKey)
	table := a.createLadder()
	heat := func() (heat inspect.Heat) {
		Check(t, a.operator.Call(a.ctx, inspect.DescribeHeat, Fields{"TableName": table.TableName}, &heat))
		return heat
	}

	watching, stop := context.WithCancel(a.ctx)
	var crowd sync.WaitGroup
	defer func() { stop(); crowd.Wait() }()
	var advised atomic.Bool
	queries := ladderQueries(table.TableName)
	alone, served := make([]*dynamodb.QueryOutput, len(queries)), make([]atomic.Int64, len(queries))
	for i, query := range queries {
		var err error
		alone[i], err = a.db.Query(a.ctx, query)
		Check(t, err)
	}
	for n := range 4 * len(queries) {
		crowd.Go(func() {
			for db, i := []*dynamodb.Client{a.db, a.other}[n%2], n/4; watching.Err() == nil; {
				out, err := db.Query(watching, queries[i], func(o *dynamodb.Options) { o.Retryer = aws.NopRetryer{} })
				if err == nil {
					out.ResultMetadata = alone[i].ResultMetadata
					a.equal(out, alone[i])
					served[i].Add(1)
				} else if strings.Contains(err.Error(), wire.ShareReadsTag) {
					advised.Store(true)
				}
			}
		})
	}
	a.await("a refusal names the tag", advised.Load)
	a.await("the hot key's description names it", func() bool {
		keys := heat().Keys
		return len(keys) > 0 && slices.Equal(keys[0].WouldHelp, []string{wire.ShareReadsTag})
	})

	_, err := a.db.TagResource(a.ctx, &dynamodb.TagResourceInput{ResourceArn: table.TableArn, Tags: []types.Tag{{Key: new(wire.ShareReadsTag), Value: new("on")}}})
	Check(t, err)
	a.await("queries are shared", func() bool { return heat().SharedReaders >= 100 })
	for i := range served {
		before := served[i].Load()
		a.await(fmt.Sprint("query ", i, " is served"), func() bool { return served[i].Load() >= before+4 })
	}
}

// createLadder makes a table with one key of 60 items, and an index that has them in another order. The last few items are large.
func (a application) createLadder() *types.TableDescription {
	in := tableInput("ladder", 5000)
	in.AttributeDefinitions = append(in.AttributeDefinitions, types.AttributeDefinition{AttributeName: new("score"), AttributeType: "N"})
	in.LocalSecondaryIndexes = []types.LocalSecondaryIndex{{
		IndexName: new("by-score"), Projection: &types.Projection{ProjectionType: "KEYS_ONLY"},
		KeySchema: []types.KeySchemaElement{in.KeySchema[0], {AttributeName: new("score"), KeyType: "RANGE"}},
	}}
	out, err := a.db.CreateTable(a.ctx, in)
	Check(a.t, err)
	a.active(in.TableName)
	for i := range 60 {
		item := slot("cup", i)
		item["score"], item["replay"] = attrN(int64(i*7%60)), attrS(strings.Repeat("x", 200+i/55*25_000))
		a.put(in.TableName, item)
	}
	return out.TableDescription
}

func ladderQueries(table *string) []*dynamodb.QueryInput {
	queries := []*dynamodb.QueryInput{
		{Limit: new(int32(30)), ConsistentRead: new(true)},
		{Limit: new(int32(30)), ProjectionExpression: new("score")},
		{Limit: new(int32(30)), FilterExpression: new("size(replay) > score"), Select: "COUNT"},
		{Limit: new(int32(30)), IndexName: new("by-score"), ScanIndexForward: new(false)},
		{Limit: new(int32(10)), ExclusiveStartKey: slot("cup", 29)},
		{ProjectionExpression: new("sk")}, // which takes several reads
	}
	for _, q := range queries {
		q.TableName, q.KeyConditionExpression, q.ExpressionAttributeValues, q.ReturnConsumedCapacity = table, new("pk = :cup"), attributes{":cup": attrS("cup")}, "INDEXES"
	}
	return queries
}
