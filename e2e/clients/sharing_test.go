package clients

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/router/inspect"
)

func TestSharedReadsAreEachClientsOwn(t *testing.T) {
	t.Parallel()
	manifest := clustertest.Start(t, cluster.Config{Routers: 2}).Manifest()
	a := application{t: t, ctx: Patiently(t), routers: manifest.Endpoints(), operator: client.New(manifest.Endpoints(), manifest.AccessKey, manifest.SecretKey)}
	defer a.operator.Close()
	a.db, a.other = a.connect(0, manifest.AccessKey, manifest.SecretKey), a.connect(1, manifest.AccessKey, manifest.SecretKey)
	a.sharesReads()
}

// sharesReads has a crowd read one item, each with a projection of its own, while the tag is put on and taken off.
func (a application) sharesReads() {
	const readers, enough = 16, 500
	table := a.create("stadium", 5000)
	item := slot("final", 1)
	item["filler"] = attrS(strings.Repeat("x", 5000)) // which makes it two units
	for i := range readers {
		item[fmt.Sprint("seat", i)] = attrN(int64(i))
	}
	a.put(table.TableName, item)
	shared := func() uint64 {
		var heat inspect.Heat
		Check(a.t, a.operator.Call(a.ctx, inspect.DescribeHeat, map[string]any{"TableName": table.TableName}, &heat))
		return heat.SharedReaders
	}

	watching, stop := context.WithCancel(a.ctx)
	var crowd sync.WaitGroup
	var served atomic.Int64
	defer crowd.Wait()
	defer stop()
	for i := range readers {
		crowd.Go(func() {
			for db, seat := []*dynamodb.Client{a.db, a.other}[i%2], fmt.Sprint("seat", i); watching.Err() == nil; {
				out, err := db.GetItem(watching, &dynamodb.GetItemInput{
					TableName: table.TableName, Key: slot("final", 1), ConsistentRead: new(i%4 < 2), ProjectionExpression: &seat, ReturnConsumedCapacity: "TOTAL",
				})
				if err == nil {
					a.equal(out.Item, attributes{seat: item[seat]})
					a.equal(*out.ConsumedCapacity.CapacityUnits, map[bool]float64{true: 2, false: 1}[i%4 < 2])
					served.Add(1)
				}
			}
		})
	}
	serveMore := func() {
		before := served.Load()
		a.await("more reads are served", func() bool { return served.Load() >= before+enough/5 })
	}
	serveMore()
	a.equal(shared(), uint64(0))

	tag := "heatsink:share-reads"
	_, err := a.db.TagResource(a.ctx, &dynamodb.TagResourceInput{ResourceArn: table.TableArn, Tags: []types.Tag{{Key: &tag, Value: new("on")}}})
	Check(a.t, err)
	a.await("reads are shared", func() bool { return shared() >= enough })
	a.cannotRideAlong(table.TableName, slot("final", 1))

	_, err = a.db.UntagResource(a.ctx, &dynamodb.UntagResourceInput{ResourceArn: table.TableArn, TagKeys: []string{tag}})
	Check(a.t, err)
	a.active(table.TableName)
	serveMore() // which outlasts the groups that had gathered
	before := shared()
	serveMore()
	a.equal(shared(), before)
}

// cannotRideAlong checks that a key which may not read the item gets nothing from others' reads of it.
func (a application) cannotRideAlong(table *string, key attributes) {
	var made struct {
		AccessKey struct{ AccessKeyId, SecretAccessKey string }
	}
	Check(a.t, a.operator.Call(a.ctx, client.Operator+"CreateAccessKey", map[string][]string{"Tables": {*table}, "Rights": {"write"}}, &made))
	writer := a.connect(0, made.AccessKey.AccessKeyId, made.AccessKey.SecretAccessKey)
	var err error
	a.await("the key is known", func() bool {
		_, err = writer.GetItem(a.ctx, &dynamodb.GetItemInput{TableName: table, Key: key})
		return errorCode(err) != "UnrecognizedClientException"
	})
	a.equal(errorCode(err), "AccessDeniedException")
}
