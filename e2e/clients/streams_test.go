package clients

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams"
	streamtypes "github.com/aws/aws-sdk-go-v2/service/dynamodbstreams/types"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/router/inspect"
)

// TestStreamsThroughTheSDKForGo writes through one router, and reads through both in turn.
func TestStreamsThroughTheSDKForGo(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Config{Routers: 2})
	manifest := running.Manifest()
	operator := client.New(manifest.Endpoints(), manifest.AccessKey, manifest.SecretKey)
	defer operator.Close()
	for _, test := range []struct {
		name string
		run  func(consumer)
	}{
		{"views", consumer.seesEachView},
		{"writes", consumer.getsOneRecordForEachChange},
		{"iterators", consumer.beginsAnywhere},
		{"shards", consumer.followsShardsToTheirEnd},
		{"lists", consumer.listsStreams},
		{"errors", consumer.isToldWhatIsWrong},
		{"rights", consumer.readsOnlyWhatItsKeyMay},
		{"status", consumer.showsInTheStatus},
		{"control down", func(c consumer) { c.readsWithoutControl(running) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			a := application{t: t, ctx: Patiently(t), routers: manifest.Endpoints(), operator: operator}
			test.run(a.consumer(manifest.AccessKey, manifest.SecretKey))
		})
	}
}

type consumer struct {
	application
	readers []*dynamodbstreams.Client
	calls   *int
}

func (a application) consumer(id, secret string) consumer {
	a.db, a.other = a.connect(0, id, secret), a.connect(1, id, secret)
	c := consumer{application: a, calls: new(int)}
	for _, o := range []dynamodb.Options{a.db.Options(), a.other.Options()} {
		c.readers = append(c.readers, dynamodbstreams.New(dynamodbstreams.Options{
			Region: o.Region, BaseEndpoint: o.BaseEndpoint, HTTPClient: o.HTTPClient, Credentials: o.Credentials, Retryer: o.Retryer,
		}))
	}
	return c
}

func (c consumer) streams() *dynamodbstreams.Client {
	*c.calls++
	return c.readers[*c.calls%len(c.readers)]
}

func withView(view types.StreamViewType) *types.StreamSpecification {
	return &types.StreamSpecification{StreamEnabled: new(view != ""), StreamViewType: view}
}

// createStreamed takes tags as keys and values. The table has one shard, unless they say otherwise.
func (c consumer) createStreamed(name string, view types.StreamViewType, tags ...string) (table, arn *string) {
	in := tableInput(name, 100)
	in.StreamSpecification = withView(view)
	for pair := range slices.Chunk(tags, 2) {
		in.Tags = append(in.Tags, types.Tag{Key: &pair[0], Value: &pair[1]})
	}
	made, err := c.db.CreateTable(c.ctx, in)
	Check(c.t, err)
	active := c.active(&name)
	c.equal(active.StreamSpecification, in.StreamSpecification)
	c.equal(active.LatestStreamArn, made.TableDescription.LatestStreamArn)
	return &name, active.LatestStreamArn
}

func (c consumer) setView(table *string, view types.StreamViewType) (arn *string) {
	_, err := c.db.UpdateTable(c.ctx, &dynamodb.UpdateTableInput{TableName: table, StreamSpecification: withView(view)})
	Check(c.t, err)
	return c.active(table).LatestStreamArn
}

func (c consumer) describe(in dynamodbstreams.DescribeStreamInput) *streamtypes.StreamDescription {
	c.t.Helper()
	out, err := c.streams().DescribeStream(c.ctx, &in)
	Check(c.t, err)
	return out.StreamDescription
}

func (c consumer) shards(arn *string) []streamtypes.Shard {
	return c.describe(dynamodbstreams.DescribeStreamInput{StreamArn: arn}).Shards
}

// iterator is for the stream's first shard, unless another is named.
func (c consumer) iterator(arn *string, in dynamodbstreams.GetShardIteratorInput) *string {
	c.t.Helper()
	if in.StreamArn = arn; in.ShardId == nil {
		in.ShardId = c.shards(arn)[0].ShardId
	}
	if in.ShardIteratorType == "" {
		in.ShardIteratorType = "TRIM_HORIZON"
	}
	out, err := c.streams().GetShardIterator(c.ctx, &in)
	Check(c.t, err)
	return out.ShardIterator
}

func (c consumer) oldest(arn *string) *string {
	return c.iterator(arn, dynamodbstreams.GetShardIteratorInput{})
}

// read goes on until a page is empty, or the shard ends.
func (c consumer) read(iterator *string) (records []streamtypes.Record, next *string) {
	c.t.Helper()
	for iterator != nil {
		page, err := c.streams().GetRecords(c.ctx, &dynamodbstreams.GetRecordsInput{ShardIterator: iterator, Limit: new(int32(3))})
		Check(c.t, err)
		if records, iterator = append(records, page.Records...), page.NextShardIterator; len(page.Records) == 0 {
			break
		}
	}
	return records, iterator
}

// expect takes each record as "EVENT key old>new", in which the images are shown by their gold.
func (c consumer) expect(iterator *string, want ...string) ([]streamtypes.Record, *string) {
	c.t.Helper()
	records, next := c.read(iterator)
	c.equal(briefly(records), want)
	return records, next
}

func briefly(records []streamtypes.Record) (all []string) {
	gold := func(image map[string]streamtypes.AttributeValue) string {
		if n, ok := image["gold"].(*streamtypes.AttributeValueMemberN); ok {
			return n.Value
		}
		return ""
	}
	for _, r := range records {
		d := r.Dynamodb
		all = append(all, fmt.Sprintf("%s %s %s>%s", r.EventName, d.Keys["pk"].(*streamtypes.AttributeValueMemberS).Value, gold(d.OldImage), gold(d.NewImage)))
	}
	return all
}

func purse(player string, gold int64) attributes {
	item := slot(player, 1)
	item["gold"] = attrN(gold)
	return item
}

func (c consumer) remove(table *string, player string) {
	_, err := c.db.DeleteItem(c.ctx, &dynamodb.DeleteItemInput{TableName: table, Key: slot(player, 1)})
	Check(c.t, err)
}

func (c consumer) seesEachView() {
	for view, want := range map[types.StreamViewType][]string{
		"KEYS_ONLY":          {"INSERT ann >", "MODIFY ann >", "REMOVE ann >"},
		"NEW_IMAGE":          {"INSERT ann >1", "MODIFY ann >2", "REMOVE ann >"},
		"OLD_IMAGE":          {"INSERT ann >", "MODIFY ann 1>", "REMOVE ann 2>"},
		"NEW_AND_OLD_IMAGES": {"INSERT ann >1", "MODIFY ann 1>2", "REMOVE ann 2>"},
	} {
		table, arn := c.createStreamed("view."+string(view), view)
		began := time.Now().Truncate(time.Second)
		c.put(table, purse("ann", 1))
		c.put(table, purse("ann", 2))
		c.remove(table, "ann")
		records, _ := c.expect(c.oldest(arn), want...)
		ids := map[string]bool{}
		for _, r := range records {
			d := r.Dynamodb
			if ids[*r.EventID] = true; string(d.StreamViewType) != string(view) || len(d.Keys) != 2 || *d.SizeBytes < 8 || r.UserIdentity != nil || *r.EventSource != "aws:dynamodb" ||
				d.ApproximateCreationDateTime.Before(began.Add(-time.Minute)) || d.ApproximateCreationDateTime.After(time.Now().Add(time.Minute)) {
				c.t.Errorf("a record is %+v, with %+v", r, d)
			}
		}
		c.equal(len(ids), len(want))
	}
}

func (c consumer) getsOneRecordForEachChange() {
	table, arn := c.createStreamed("changes", "NEW_AND_OLD_IMAGES", "heatsink:partitions", "4", "heatsink:stream-shards", "1")
	c.put(table, purse("ann", 1))
	c.put(table, purse("ann", 1))
	c.remove(table, "nobody")
	absent := new("attribute_not_exists(pk)")
	_, err := c.db.PutItem(c.ctx, &dynamodb.PutItemInput{TableName: table, Item: purse("ann", 9), ConditionExpression: absent})
	c.equal(errorCode(err), "ConditionalCheckFailedException")
	_, next := c.expect(c.oldest(arn), "INSERT ann >1")

	trade := func(token string, condition *string) error {
		_, err := c.db.TransactWriteItems(c.ctx, &dynamodb.TransactWriteItemsInput{ClientRequestToken: &token, TransactItems: []types.TransactWriteItem{
			{Update: &types.Update{TableName: table, Key: slot("bob", 1), UpdateExpression: new("ADD gold :n"), ExpressionAttributeValues: attributes{":n": attrN(5)}}},
			{Put: &types.Put{TableName: table, Item: purse("ann", 2), ConditionExpression: condition}},
			{ConditionCheck: &types.ConditionCheck{TableName: table, Key: slot("cy", 1), ConditionExpression: absent}},
		}})
		return err
	}
	c.equal(errorCode(trade("cancelled", absent)), "TransactionCanceledException")
	Check(c.t, trade("made", nil))
	Check(c.t, trade("made", nil))
	_, err = c.db.BatchWriteItem(c.ctx, &dynamodb.BatchWriteItemInput{RequestItems: map[string][]types.WriteRequest{*table: {
		{PutRequest: &types.PutRequest{Item: purse("ann", 3)}}, {DeleteRequest: &types.DeleteRequest{Key: slot("bob", 1)}},
	}}})
	Check(c.t, err)
	records, next := c.read(next)
	c.equal(slices.Sorted(slices.Values(briefly(records))), []string{"INSERT bob >5", "MODIFY ann 1>2", "MODIFY ann 2>3", "REMOVE bob 5>"})

	_, err = c.db.UpdateTimeToLive(c.ctx, &dynamodb.UpdateTimeToLiveInput{
		TableName: table, TimeToLiveSpecification: &types.TimeToLiveSpecification{AttributeName: new("expires"), Enabled: new(true)},
	})
	Check(c.t, err)
	stale := purse("dee", 7)
	stale["expires"] = attrN(time.Now().Unix() - 3600)
	c.put(table, stale)
	records = nil
	c.await("the item has expired", func() bool {
		var more []streamtypes.Record
		more, next = c.read(next)
		records = append(records, more...)
		return len(records) >= 2
	})
	c.equal(briefly(records), []string{"INSERT dee >7", "REMOVE dee 7>"})
	c.equal(records[1].UserIdentity, &streamtypes.Identity{Type: new("Service"), PrincipalId: new("dynamodb.amazonaws.com")})
}

func (c consumer) beginsAnywhere() {
	table, arn := c.createStreamed("places", "NEW_IMAGE", "heatsink:partitions", "3", "heatsink:stream-shards", "1")
	for n := range int64(10) {
		c.put(table, purse(fmt.Sprint("p", n), n))
	}
	all, _ := c.read(c.oldest(arn))
	want := briefly(all)
	c.equal(len(want), 10)
	type place = dynamodbstreams.GetShardIteratorInput
	c.expect(c.iterator(arn, place{ShardIteratorType: "AT_SEQUENCE_NUMBER", SequenceNumber: all[4].Dynamodb.SequenceNumber}), want[4:]...)
	c.expect(c.iterator(arn, place{ShardIteratorType: "AFTER_SEQUENCE_NUMBER", SequenceNumber: all[4].Dynamodb.SequenceNumber}), want[5:]...)
	c.expect(c.iterator(arn, place{ShardIteratorType: "AT_SEQUENCE_NUMBER", SequenceNumber: c.shards(arn)[0].SequenceNumberRange.StartingSequenceNumber}), want...)
	c.expect(c.iterator(arn, place{ShardIteratorType: "AT_TIMESTAMP", Timestamp: all[0].Dynamodb.ApproximateCreationDateTime}), want...)
	c.expect(c.iterator(arn, place{ShardIteratorType: "AT_TIMESTAMP", Timestamp: new(time.Now().AddDate(100, 0, 0))}))
	latest := c.iterator(arn, place{ShardIteratorType: "LATEST"})
	Check(c.t, c.operator.Split(c.ctx, *table, 1<<63))
	c.put(table, purse("late", 1))
	c.expect(latest, "INSERT late >1")
	c.expect(latest, "INSERT late >1")
}

func (c consumer) followsShardsToTheirEnd() {
	table, arn := c.createStreamed("growth", "NEW_AND_OLD_IMAGES")
	c.put(table, purse("ann", 1))
	_, err := c.db.UpdateTable(c.ctx, &dynamodb.UpdateTableInput{TableName: table, ProvisionedThroughput: throughput(250)})
	Check(c.t, err)
	c.await("the shard has children", func() bool { return len(c.shards(arn)) > 1 })
	c.active(table)
	c.put(table, purse("ann", 2))
	shards := c.shards(arn)
	children := c.describe(dynamodbstreams.DescribeStreamInput{StreamArn: arn, ShardFilter: &streamtypes.ShardFilter{Type: "CHILD_SHARDS", ShardId: shards[0].ShardId}}).Shards
	if c.equal(children, shards[1:]); len(children) != 2 || shards[0].SequenceNumberRange.EndingSequenceNumber == nil || children[0].SequenceNumberRange.EndingSequenceNumber != nil {
		c.t.Fatalf("its shards are %+v", shards)
	}
	page := c.describe(dynamodbstreams.DescribeStreamInput{StreamArn: arn, Limit: new(int32(1)), ExclusiveStartShardId: shards[0].ShardId})
	c.equal(page.Shards, shards[1:2])
	c.equal(page.LastEvaluatedShardId, shards[1].ShardId)

	c.equal(c.setView(table, ""), arn)
	c.put(table, purse("ann", 3))
	second := c.setView(table, "KEYS_ONLY")
	c.equal(c.describe(dynamodbstreams.DescribeStreamInput{StreamArn: arn}).StreamStatus, streamtypes.StreamStatusDisabled)
	c.put(table, purse("ann", 4))
	for arn, want := range map[*string][]string{arn: {"INSERT ann >1", "MODIFY ann 1>2"}, second: {"MODIFY ann >"}} {
		var all []streamtypes.Record
		for _, shard := range c.shards(arn) {
			records, next := c.read(c.iterator(arn, dynamodbstreams.GetShardIteratorInput{ShardId: shard.ShardId}))
			c.equal(next == nil, shard.SequenceNumberRange.EndingSequenceNumber != nil)
			all = append(all, records...)
		}
		c.equal(briefly(all), want)
	}
}

func (c consumer) listed(table *string) (arns []string) {
	for in := (dynamodbstreams.ListStreamsInput{TableName: table, Limit: new(int32(1))}); ; {
		page, err := c.streams().ListStreams(c.ctx, &in)
		Check(c.t, err)
		for _, s := range page.Streams {
			if c.equal(strings.HasSuffix(*s.StreamArn, *s.TableName+"/stream/"+*s.StreamLabel), true); strings.HasPrefix(*s.TableName, "list") {
				arns = append(arns, *s.StreamArn)
			}
		}
		if in.ExclusiveStartStreamArn = page.LastEvaluatedStreamArn; in.ExclusiveStartStreamArn == nil {
			return arns
		}
	}
}

func (c consumer) listsStreams() {
	table, first := c.createStreamed("list", "KEYS_ONLY")
	c.setView(table, "")
	second := c.setView(table, "OLD_IMAGE")
	c.equal(c.listed(c.create("list-a", 1).TableName), []string(nil))
	_, third := c.createStreamed("list-b", "KEYS_ONLY")
	c.equal(c.listed(table), []string{*first, *second})
	c.equal(c.listed(nil), []string{*first, *second, *third})
}

func (c consumer) readError(iterator string) string {
	_, err := c.streams().GetRecords(c.ctx, &dynamodbstreams.GetRecordsInput{ShardIterator: &iterator})
	return errorCode(err)
}

func (c consumer) isToldWhatIsWrong() {
	table, arn := c.createStreamed("mistakes", "KEYS_ONLY", "heatsink:stream-shards", "2")
	_, err := c.db.UpdateTable(c.ctx, &dynamodb.UpdateTableInput{TableName: table, StreamSpecification: withView("NEW_IMAGE")})
	c.equal(errorCode(err), "ValidationException")
	shards, iterator := c.shards(arn), *c.oldest(arn)
	for want, all := range map[string][]dynamodbstreams.GetShardIteratorInput{
		"ResourceNotFoundException": {
			{StreamArn: new(*arn + "0"), ShardId: shards[0].ShardId, ShardIteratorType: "LATEST"},
			{StreamArn: arn, ShardId: new(*shards[0].ShardId + "0"), ShardIteratorType: "LATEST"},
		},
		"ValidationException": {
			{StreamArn: new(strings.Repeat("x", 40)), ShardId: shards[0].ShardId, ShardIteratorType: "LATEST"},
			{StreamArn: arn, ShardId: shards[0].ShardId, ShardIteratorType: "NEWEST"},
			{StreamArn: arn, ShardId: shards[0].ShardId, ShardIteratorType: "AT_SEQUENCE_NUMBER"},
			{StreamArn: arn, ShardId: shards[0].ShardId, ShardIteratorType: "AT_SEQUENCE_NUMBER", SequenceNumber: shards[1].SequenceNumberRange.StartingSequenceNumber},
		},
	} {
		for _, in := range all {
			_, err := c.streams().GetShardIterator(c.ctx, &in)
			c.equal(errorCode(err), want)
		}
	}
	for _, bad := range []string{"x", iterator[1:], iterator + "A", strings.ToLower(iterator), strings.Repeat("A", 3000)} {
		c.equal(c.readError(bad), "ValidationException")
	}

	_, err = c.db.DeleteTable(c.ctx, &dynamodb.DeleteTableInput{TableName: table})
	Check(c.t, err)
	c.await("the table is gone", func() bool {
		_, err := c.db.DescribeTable(c.ctx, &dynamodb.DescribeTableInput{TableName: table})
		return err != nil
	})
	c.equal(c.readError(iterator), "ResourceNotFoundException")
	_, again := c.createStreamed(*table, "KEYS_ONLY")
	c.put(table, purse("ann", 1))
	c.expect(c.oldest(again), "INSERT ann >")
	c.equal(c.readError(iterator), "ResourceNotFoundException")
	_, err = c.streams().DescribeStream(c.ctx, &dynamodbstreams.DescribeStreamInput{StreamArn: arn})
	c.equal(errorCode(err), "ResourceNotFoundException")
}

func (c consumer) readsOnlyWhatItsKeyMay() {
	_, ours := c.createStreamed("list.ours", "KEYS_ONLY")
	_, theirs := c.createStreamed("list.theirs", "KEYS_ONLY")
	var made struct {
		AccessKey struct{ AccessKeyId, SecretAccessKey string }
	}
	Check(c.t, c.operator.Call(c.ctx, client.Operator+"CreateAccessKey", map[string][]string{"Tables": {"*.ours"}, "Rights": {"read"}}, &made))
	limited := c.consumer(made.AccessKey.AccessKeyId, made.AccessKey.SecretAccessKey)
	c.equal(limited.listed(nil), []string{*ours})
	limited.expect(limited.oldest(ours))
	c.equal(limited.readError(*c.oldest(theirs)), "AccessDeniedException")
}

func (c consumer) showsInTheStatus() {
	table, arn := c.createStreamed("watched", "NEW_IMAGE", "heatsink:stream-hours", "6")
	c.put(table, purse("ann", 1))
	c.put(table, purse("ann", 2))
	stuck := c.oldest(arn)
	c.await("the status shows a consumer that is stuck at the first record", func() bool {
		_, err := c.streams().GetRecords(c.ctx, &dynamodbstreams.GetRecordsInput{ShardIterator: stuck, Limit: new(int32(1))})
		Check(c.t, err)
		var status inspect.Cluster
		Check(c.t, c.operator.Call(c.ctx, inspect.DescribeCluster, struct{}{}, &status))
		return slices.ContainsFunc(status.Streams, func(s inspect.Stream) bool {
			return s.TableName == *table && s.Bytes > 0 && s.KeepHours == 6 && s.BehindSeconds != nil && *s.BehindSeconds > 0.5
		})
	})
}

func (c consumer) readsWithoutControl(running *cluster.Cluster) {
	table, arn := c.createStreamed("alone", "NEW_IMAGE")
	_, next := c.expect(c.oldest(arn))
	c.expect(next)
	shard := c.shards(arn)[0].ShardId
	for _, m := range running.Members(cluster.Control) {
		m.Kill()
	}
	c.put(table, purse("ann", 1))
	c.expect(next, "INSERT ann >1")
	c.expect(c.iterator(arn, dynamodbstreams.GetShardIteratorInput{ShardId: shard}), "INSERT ann >1")
	c.equal(c.shards(arn)[0].ShardId, shard)
}
