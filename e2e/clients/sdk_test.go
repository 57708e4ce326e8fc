package clients

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/smithy-go"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
)

// TestTheSDKForGo uses a cluster as an application would, through two routers.
func TestTheSDKForGo(t *testing.T) {
	t.Parallel()
	manifest := clustertest.Start(t, cluster.Config{Routers: 2}).Manifest()
	operator := client.New(manifest.Endpoints(), manifest.AccessKey, manifest.SecretKey)
	defer operator.Close()
	for name, test := range map[string]func(application){
		"tables":       application.managesTables,
		"on demand":    application.staysAsWarmOnDemand,
		"warming":      application.warmsUp,
		"errors":       application.getsTheModelsErrors,
		"items":        application.keepsEveryType,
		"paging":       application.pagesAcrossSplits,
		"transactions": application.trades,
		"throttling":   application.isToldWhyItIsRefused,
		"time to live": application.letsItemsExpire,
		"access keys":  application.usesALimitedKey,
	} {
		t.Run(name, func(t *testing.T) {
			a := application{t: t, ctx: Patiently(t), routers: manifest.Endpoints(), operator: operator}
			a.db, a.other = a.connect(0, manifest.AccessKey, manifest.SecretKey), a.connect(1, manifest.AccessKey, manifest.SecretKey)
			test(a)
		})
	}
}

type application struct {
	t         *testing.T
	ctx       context.Context
	routers   []string
	operator  *client.Client
	db, other *dynamodb.Client // of the first router, and of the second
}

type attributes = map[string]types.AttributeValue

func attrS(s string) types.AttributeValue { return &types.AttributeValueMemberS{Value: s} }
func attrN(n int64) types.AttributeValue {
	return &types.AttributeValueMemberN{Value: strconv.FormatInt(n, 10)}
}
func slot(player string, n int) attributes {
	return attributes{"pk": attrS(player), "sk": attrN(int64(n))}
}

func (a application) connect(router int, id, secret string) *dynamodb.Client {
	return dynamodb.New(dynamodb.Options{
		Region: "anywhere", BaseEndpoint: new("http://" + a.routers[router]), HTTPClient: modelChecker{a.t},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: id, SecretAccessKey: secret}, nil
		}),
		Retryer: retry.NewStandard(func(o *retry.StandardOptions) {
			o.MaxAttempts, o.MaxBackoff, o.RateLimiter = 50, 200*time.Millisecond, ratelimit.None
		}),
	})
}

func (a application) await(what string, done func() bool) {
	a.t.Helper()
	for !done() {
		if a.ctx.Err() != nil {
			a.t.Fatalf("gave up waiting until %s", what)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (a application) equal(got, want any) {
	a.t.Helper()
	if !reflect.DeepEqual(got, want) {
		a.t.Errorf("got %+v, want %+v", got, want)
	}
}

func errorCode(err error) string {
	if e, ok := errors.AsType[smithy.APIError](err); ok {
		return e.ErrorCode()
	}
	return fmt.Sprint(err)
}

func throughput(units int64) *types.ProvisionedThroughput {
	return &types.ProvisionedThroughput{ReadCapacityUnits: &units, WriteCapacityUnits: &units}
}

func tableInput(name string, units int64) *dynamodb.CreateTableInput {
	return &dynamodb.CreateTableInput{
		TableName: &name, ProvisionedThroughput: throughput(units),
		KeySchema:            []types.KeySchemaElement{{AttributeName: new("pk"), KeyType: "HASH"}, {AttributeName: new("sk"), KeyType: "RANGE"}},
		AttributeDefinitions: []types.AttributeDefinition{{AttributeName: new("pk"), AttributeType: "S"}, {AttributeName: new("sk"), AttributeType: "N"}},
	}
}

func (a application) create(name string, units int64) *types.TableDescription {
	_, err := a.db.CreateTable(a.ctx, tableInput(name, units))
	Check(a.t, err)
	return a.active(&name)
}

func (a application) active(name *string) (table *types.TableDescription) {
	a.await("the table is active", func() bool {
		out, err := a.other.DescribeTable(a.ctx, &dynamodb.DescribeTableInput{TableName: name})
		Check(a.t, err)
		table = out.Table
		return table.TableStatus == types.TableStatusActive
	})
	return table
}

func (a application) put(table *string, item attributes) {
	a.t.Helper()
	_, err := a.db.PutItem(a.ctx, &dynamodb.PutItemInput{TableName: table, Item: item})
	Check(a.t, err)
}

func (a application) get(table *string, key attributes) attributes {
	a.t.Helper()
	out, err := a.other.GetItem(a.ctx, &dynamodb.GetItemInput{TableName: table, Key: key, ConsistentRead: new(true)})
	Check(a.t, err)
	return out.Item
}

func (a application) listTables(db *dynamodb.Client) (names []string) {
	for pages := dynamodb.NewListTablesPaginator(db, &dynamodb.ListTablesInput{Limit: new(int32(1))}); pages.HasMorePages(); {
		page, err := pages.NextPage(a.ctx)
		Check(a.t, err)
		names = append(names, page.TableNames...)
	}
	return names
}

func (a application) managesTables() {
	table := a.create("managed", 100)
	name, arn := table.TableName, table.TableArn
	a.equal(table.KeySchema, tableInput("", 0).KeySchema)
	_, err := a.other.CreateTable(a.ctx, tableInput(*name, 100))
	a.equal(errorCode(err), "ResourceInUseException")

	update := func(in dynamodb.UpdateTableInput) *types.TableDescription {
		in.TableName = name
		_, err := a.db.UpdateTable(a.ctx, &in)
		Check(a.t, err)
		return a.active(name)
	}
	a.equal(*update(dynamodb.UpdateTableInput{ProvisionedThroughput: throughput(120)}).ProvisionedThroughput.WriteCapacityUnits, int64(120))
	update(dynamodb.UpdateTableInput{BillingMode: "PAY_PER_REQUEST", OnDemandThroughput: &types.OnDemandThroughput{MaxReadRequestUnits: new(int64(70))}})
	table = update(dynamodb.UpdateTableInput{OnDemandThroughput: &types.OnDemandThroughput{MaxWriteRequestUnits: new(int64(80))}, DeletionProtectionEnabled: new(true)})
	a.equal([]int64{*table.OnDemandThroughput.MaxReadRequestUnits, *table.OnDemandThroughput.MaxWriteRequestUnits}, []int64{70, 80})

	tags := []types.Tag{{Key: new("heatsink:reshape"), Value: new("off")}, {Key: new("team"), Value: new("blue")}}
	_, err = a.db.TagResource(a.ctx, &dynamodb.TagResourceInput{ResourceArn: arn, Tags: tags})
	Check(a.t, err)
	_, err = a.db.UntagResource(a.ctx, &dynamodb.UntagResourceInput{ResourceArn: arn, TagKeys: []string{"team"}})
	Check(a.t, err)
	listed, err := a.other.ListTagsOfResource(a.ctx, &dynamodb.ListTagsOfResourceInput{ResourceArn: arn})
	Check(a.t, err)
	a.equal(listed.Tags, tags[:1])

	a.put(name, slot("ann", 1))
	a.equal(a.get(name, slot("ann", 1)), slot("ann", 1))
	_, err = a.db.DeleteTable(a.ctx, &dynamodb.DeleteTableInput{TableName: name})
	a.equal(errorCode(err), "ValidationException")
	update(dynamodb.UpdateTableInput{DeletionProtectionEnabled: new(false)})
	_, err = a.db.DeleteTable(a.ctx, &dynamodb.DeleteTableInput{TableName: name})
	Check(a.t, err)
	a.await("the name is free", func() bool { return !slices.Contains(a.listTables(a.other), *name) })

	// The second router knew the old table of this name.
	a.create(*name, 100)
	a.equal(a.get(name, slot("ann", 1)), attributes(nil))
}

func (a application) keepsEveryType() {
	name, item := a.create("types", 100).TableName, slot("ann", 1)
	maps.Copy(item, attributes{
		"text":    attrS("\"quoted\"\n\u00e9\U0001F3C6"),
		"exact":   &types.AttributeValueMemberN{Value: "99999999999999999999999999999999999998"},
		"bytes":   &types.AttributeValueMemberB{Value: []byte{0, 255}},
		"flag":    &types.AttributeValueMemberBOOL{Value: false},
		"nothing": &types.AttributeValueMemberNULL{Value: true},
		"nested": &types.AttributeValueMemberM{Value: attributes{"sets": &types.AttributeValueMemberL{Value: []types.AttributeValue{
			&types.AttributeValueMemberSS{Value: []string{"a", "b"}},
			&types.AttributeValueMemberNS{Value: []string{"-1.5", "2"}},
			&types.AttributeValueMemberBS{Value: [][]byte{{1}, {2}}},
		}}}},
	})
	a.put(name, item)
	a.equal(a.get(name, slot("ann", 1)), item)

	increment := &dynamodb.UpdateItemInput{
		TableName: name, Key: slot("ann", 1),
		UpdateExpression: new("SET #n = #n + :one REMOVE flag"), ConditionExpression: new("attribute_exists(flag)"),
		ExpressionAttributeNames: map[string]string{"#n": "exact"}, ExpressionAttributeValues: attributes{":one": attrN(1)},
		ReturnValues: "ALL_NEW", ReturnValuesOnConditionCheckFailure: "ALL_OLD", ReturnConsumedCapacity: "TOTAL",
	}
	out, err := a.db.UpdateItem(a.ctx, increment)
	Check(a.t, err)
	item["exact"] = &types.AttributeValueMemberN{Value: "99999999999999999999999999999999999999"}
	delete(item, "flag")
	a.equal(out.Attributes, item)
	a.equal(*out.ConsumedCapacity.CapacityUnits, 1.0)

	_, err = a.db.UpdateItem(a.ctx, increment)
	if failed, ok := errors.AsType[*types.ConditionalCheckFailedException](err); !ok || !reflect.DeepEqual(failed.Item, item) {
		a.t.Errorf("got %v, want a failed condition with the item", err)
	}
}

func (a application) pagesAcrossSplits() {
	const players, slots, segments = 8, 25, 3
	name := a.create("inventories", 400).TableName
	for player := range players {
		var puts []types.WriteRequest
		for n := range slots {
			puts = append(puts, types.WriteRequest{PutRequest: &types.PutRequest{Item: slot(fmt.Sprint("p", player), n)}})
		}
		left := map[string][]types.WriteRequest{*name: puts}
		a.await("the batch is written", func() bool {
			out, err := a.db.BatchWriteItem(a.ctx, &dynamodb.BatchWriteItemInput{RequestItems: left})
			Check(a.t, err)
			left = out.UnprocessedItems
			return len(left) == 0
		})
	}

	seen := map[string]int{}
	for segment := range int32(segments) {
		scan := &dynamodb.ScanInput{TableName: name, Limit: new(int32(20)), Segment: &segment, TotalSegments: new(int32(segments)), ConsistentRead: new(true)}
		for pages := dynamodb.NewScanPaginator(a.other, scan); pages.HasMorePages(); {
			page, err := pages.NextPage(a.ctx)
			Check(a.t, err)
			for _, item := range page.Items {
				seen[fmt.Sprint(item["pk"], item["sk"])]++
			}
			// Start a partition exactly where the scan has stopped.
			if last, ok := page.LastEvaluatedKey["pk"].(*types.AttributeValueMemberS); ok {
				hashes, err := a.operator.Hashes(a.ctx, *name, []string{last.Value})
				Check(a.t, err)
				Check(a.t, a.operator.Split(a.ctx, *name, hashes[0]))
			}
		}
	}
	a.equal(slices.Collect(maps.Values(seen)), slices.Repeat([]int{1}, players*slots))

	var found []attributes
	query := &dynamodb.QueryInput{
		TableName: name, Limit: new(int32(2)), ScanIndexForward: new(false), ConsistentRead: new(true),
		KeyConditionExpression: new("pk = :p AND sk BETWEEN :a AND :b"), ExpressionAttributeValues: attributes{":p": attrS("p3"), ":a": attrN(9), ":b": attrN(11)},
	}
	for pages := dynamodb.NewQueryPaginator(a.db, query); pages.HasMorePages(); {
		page, err := pages.NextPage(a.ctx)
		Check(a.t, err)
		found = append(found, page.Items...)
	}
	a.equal(found, []attributes{slot("p3", 11), slot("p3", 10), slot("p3", 9)})

	found = nil
	left := map[string]types.KeysAndAttributes{*name: {Keys: []attributes{slot("p0", 0), slot("nobody", 0)}, ConsistentRead: new(true)}}
	a.await("the batch is read", func() bool {
		out, err := a.other.BatchGetItem(a.ctx, &dynamodb.BatchGetItemInput{RequestItems: left})
		Check(a.t, err)
		found, left = append(found, out.Responses[*name]...), out.UnprocessedKeys
		return len(left) == 0
	})
	a.equal(found, []attributes{slot("p0", 0)})
}

func (a application) isToldWhyItIsRefused() {
	table := a.create("tiny", 1)
	once := func(o *dynamodb.Options) { o.Retryer = aws.NopRetryer{} }
	// One client at a time would only be made to wait for the budget.
	const crowd = 50
	errs := make(chan error, crowd)
	for range crowd {
		go func() {
			_, err := a.db.PutItem(a.ctx, &dynamodb.PutItemInput{TableName: table.TableName, Item: slot("ann", 1)}, once)
			errs <- err
		}()
	}
	var all error
	for range crowd {
		all = errors.Join(all, <-errs)
	}
	refused, ok := errors.AsType[*types.ProvisionedThroughputExceededException](all)
	if !ok {
		a.t.Fatalf("none was throttled: %v", all)
	}
	if reasons := refused.ThrottlingReasons; len(reasons) != 1 || *reasons[0].Resource != *table.TableArn {
		a.t.Errorf("the reasons are %+v", reasons)
	}
}

func (a application) letsItemsExpire() {
	name := a.create("sessions", 100).TableName
	for player, expires := range map[string]time.Duration{"gone": -time.Minute, "here": time.Hour} {
		item := slot(player, 1)
		item["expires"] = attrN(time.Now().Add(expires).Unix())
		a.put(name, item)
	}
	_, err := a.db.UpdateTimeToLive(a.ctx, &dynamodb.UpdateTimeToLiveInput{
		TableName: name, TimeToLiveSpecification: &types.TimeToLiveSpecification{AttributeName: new("expires"), Enabled: new(true)},
	})
	Check(a.t, err)
	out, err := a.other.DescribeTimeToLive(a.ctx, &dynamodb.DescribeTimeToLiveInput{TableName: name})
	Check(a.t, err)
	a.equal(out.TimeToLiveDescription.TimeToLiveStatus, types.TimeToLiveStatusEnabled)
	a.await("the item has expired", func() bool { return a.get(name, slot("gone", 1)) == nil })
	a.equal(len(a.get(name, slot("here", 1))), 3)
}

func (a application) usesALimitedKey() {
	theirs, ours := a.create("payments", 100).TableName, a.create("game.players", 100).TableName
	var made struct {
		AccessKey struct{ AccessKeyId, SecretAccessKey string }
	}
	Check(a.t, a.operator.Call(a.ctx, client.Operator+"CreateAccessKey", map[string][]string{"Tables": {"game.*"}, "Rights": {"read"}}, &made))
	limited := a.connect(1, made.AccessKey.AccessKeyId, made.AccessKey.SecretAccessKey)
	read := func(table *string) error {
		_, err := limited.GetItem(a.ctx, &dynamodb.GetItemInput{TableName: table, Key: slot("ann", 1)})
		return err
	}
	a.await("the key works", func() bool { return read(ours) == nil })
	a.equal(errorCode(read(theirs)), "AccessDeniedException")
	_, err := limited.PutItem(a.ctx, &dynamodb.PutItemInput{TableName: ours, Item: slot("ann", 1)})
	a.equal(errorCode(err), "AccessDeniedException")
	a.equal(a.listTables(limited), []string{*ours})

	var listed struct{ AccessKeys []map[string]any }
	Check(a.t, a.operator.Call(a.ctx, client.Operator+"ListAccessKeys", struct{}{}, &listed))
	a.equal(len(listed.AccessKeys), 2)
	for _, key := range listed.AccessKeys {
		a.equal(key["SecretAccessKey"], nil)
	}
	Check(a.t, a.operator.Call(a.ctx, client.Operator+"RevokeAccessKey", map[string]string{"AccessKeyId": made.AccessKey.AccessKeyId}, nil))
	a.await("the key is revoked", func() bool { return errorCode(read(ours)) == "UnrecognizedClientException" })
}
