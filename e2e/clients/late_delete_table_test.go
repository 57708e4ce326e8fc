package clients

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/knownbug"
)

// An application deletes a table and makes it again, through a load balancer and the unmodified SDK. The first
// attempt of its one DeleteTable goes to a router that is paused. The SDK gives up on that, closes the connection,
// and finishes the call through another router, under the same signed ID. Later the first router wakes.
func TestADeleteTableThatAPausedRouterHeldSparesTheNextTableOfThatName(t *testing.T) {
	if knownbug.FailsSlowly(t, "D3") {
		return
	}
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{Routers: 2}), Patiently(t)
	keys, paused, well := c.Manifest(), c.Members(cluster.Router)[0], c.Members(cluster.Router)[1]
	operator := client.New([]string{well.Address}, keys.AccessKey, keys.SecretKey)
	defer operator.Close()
	var connections atomic.Int32
	balancer := &http.Transport{ResponseHeaderTimeout: 3 * time.Second, DialContext: func(context.Context, string, string) (net.Conn, error) {
		if connections.Add(1) == 1 {
			return net.Dial("tcp", paused.Address)
		}
		return net.Dial("tcp", well.Address)
	}}
	db := dynamodb.New(dynamodb.Options{
		Region: "anywhere", BaseEndpoint: new("http://heatsink.example"), HTTPClient: &http.Client{Transport: balancer},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: keys.AccessKey, SecretAccessKey: keys.SecretKey}, nil
		}),
	})
	table, item := client.Table{Name: "leaderboard", ReadBudget: 10, WriteBudget: 10}, attributes{"pk": attrS("ada")}
	Check(t, operator.CreateTable(ctx, table))

	paused.Pause()
	_, err := db.DeleteTable(ctx, &dynamodb.DeleteTableInput{TableName: &table.Name})
	Check(t, err)
	Check(t, dynamodb.NewTableNotExistsWaiter(db).Wait(ctx, &dynamodb.DescribeTableInput{TableName: &table.Name}, time.Minute))
	Check(t, operator.CreateTable(ctx, table))
	_, err = db.PutItem(ctx, &dynamodb.PutItemInput{TableName: &table.Name, Item: item})
	Check(t, err)

	paused.Resume()
	time.Sleep(3 * time.Second)
	got, err := db.GetItem(ctx, &dynamodb.GetItemInput{TableName: &table.Name, Key: item, ConsistentRead: new(true)})
	if err != nil || got.Item == nil {
		t.Fatalf("one DeleteTable has deleted two tables, and the acknowledged item with the second: %v", err)
	}
}
