package calls

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
)

// The most that one call is asked to carry.
const pageBytes, batchBytes = 1_000_000, 4_000_000

// A call is one line of the results.
type call struct {
	name string
	next func() attempt
}

// An attempt is ready to send, and the table has already been changed as it will be by then.
type attempt struct {
	send    func(context.Context, sdk) ([]item, error)
	want    []item
	written int // bytes
	// undo, if set, follows untimed.
	undo func(context.Context, sdk) ([]item, error)
}

// asking makes an attempt's send of one of the SDK's methods. The items that the answer holds are its result.
func asking[In, Out any](method func(sdk, context.Context, *In, ...func(*dynamodb.Options)) (*Out, error), in *In, items func(*Out) []item) func(context.Context, sdk) ([]item, error) {
	return func(ctx context.Context, db sdk) ([]item, error) {
		out, err := method(db, ctx, in)
		if err != nil || items == nil {
			return nil, err
		}
		return items(out), nil
	}
}

// calls lists a global index's query before its writes, after which it would be behind.
func (t *table) calls() []call {
	if t.index != noIndex {
		return []call{{"Query/" + string(t.index), t.query}, {"PutItem/" + string(t.index), t.put}}
	}
	return []call{
		{"GetItem", func() attempt { return t.get(true) }},
		{"GetItem/eventual", func() attempt { return t.get(false) }},
		{"Query", t.query},
		{"BatchGetItem", t.batchGet},
		{"TransactGetItems/2", func() attempt { return t.transactGet(2) }},
		{"TransactGetItems/100", func() attempt { return t.transactGet(100) }},
		{"PutItem", t.put},
		{"UpdateItem", t.update},
		{"DeleteItem", t.delete},
		{"BatchWriteItem", func() attempt { return t.batchWrite(t.pick(25, batchBytes)) }},
		{"TransactWriteItems/2", func() attempt { return t.transactWrite(2) }},
		{"TransactWriteItems/100", func() attempt { return t.transactWrite(100) }},
	}
}

func (t *table) changed(i int) item {
	t.change(i)
	return t.item(i)
}

func (t *table) get(strong bool) attempt {
	i := t.pickOne()
	in := &dynamodb.GetItemInput{TableName: &t.name, Key: t.key(i), ConsistentRead: &strong}
	return attempt{want: []item{t.item(i)}, send: asking(sdk.GetItem, in, func(out *dynamodb.GetItemOutput) []item { return []item{out.Item} })}
}

func (t *table) put() attempt {
	it := t.changed(t.pickOne())
	return attempt{written: t.size, send: asking(sdk.PutItem, &dynamodb.PutItemInput{TableName: &t.name, Item: it}, nil)}
}

func (t *table) update() attempt {
	i := t.pickOne()
	in := &dynamodb.UpdateItemInput{
		TableName: &t.name, Key: t.key(i), ReturnValues: types.ReturnValueUpdatedNew,
		UpdateExpression: aws.String("ADD plays :one"), ConditionExpression: aws.String("plays = :old"),
		ExpressionAttributeValues: item{":one": number(1), ":old": number(t.counts[i])},
	}
	t.counts[i]++
	return attempt{
		written: keyBytes, want: []item{{"plays": number(t.counts[i])}},
		send: asking(sdk.UpdateItem, in, func(out *dynamodb.UpdateItemOutput) []item { return []item{out.Attributes} }),
	}
}

func (t *table) delete() attempt {
	i := t.pickOne()
	back := &dynamodb.PutItemInput{TableName: &t.name, Item: t.item(i), ConditionExpression: aws.String("attribute_not_exists(pk)")}
	return attempt{
		written: keyBytes, undo: asking(sdk.PutItem, back, nil),
		send: asking(sdk.DeleteItem, &dynamodb.DeleteItemInput{TableName: &t.name, Key: t.key(i)}, nil),
	}
}

// query reads the first hundred items of a key, or as many as fit in a page.
func (t *table) query() attempt {
	var picked []int
	for i := t.pickOne() % t.keys; i < len(t.order) && len(picked) < min(100, pageBytes/t.size); i += t.keys {
		picked = append(picked, i)
	}
	in := &dynamodb.QueryInput{
		TableName: &t.name, Limit: aws.Int32(int32(len(picked))), Select: types.SelectAllAttributes, ConsistentRead: aws.Bool(true),
		KeyConditionExpression: aws.String("pk = :key"), ExpressionAttributeValues: item{":key": t.key(picked[0])["pk"]},
	}
	if t.index != noIndex {
		in.IndexName = aws.String(string(t.index))
	}
	if t.index == globalIndex {
		in.KeyConditionExpression, in.ConsistentRead = aws.String("team = :key"), nil
	}
	return attempt{want: each(picked, t.item), send: asking(sdk.Query, in, func(out *dynamodb.QueryOutput) []item { return out.Items })}
}

func (t *table) batchGet() attempt {
	picked := t.pick(100, batchBytes)
	in := &dynamodb.BatchGetItemInput{RequestItems: map[string]types.KeysAndAttributes{t.name: {Keys: each(picked, t.key), ConsistentRead: aws.Bool(true)}}}
	return attempt{want: each(picked, t.item), send: func(ctx context.Context, db sdk) (got []item, _ error) {
		for left := *in; len(left.RequestItems) > 0; {
			out, err := db.BatchGetItem(ctx, &left)
			if err != nil {
				return nil, err
			}
			got, left.RequestItems = append(got, out.Responses[t.name]...), out.UnprocessedKeys
		}
		return sorted(got), nil
	}}
}

func (t *table) batchWrite(picked []int) attempt {
	puts := each(picked, func(i int) types.WriteRequest {
		return types.WriteRequest{PutRequest: &types.PutRequest{Item: t.changed(i)}}
	})
	return attempt{written: len(picked) * t.size, send: func(ctx context.Context, db sdk) ([]item, error) {
		for left := (map[string][]types.WriteRequest{t.name: puts}); len(left) > 0; {
			out, err := db.BatchWriteItem(ctx, &dynamodb.BatchWriteItemInput{RequestItems: left})
			if err != nil {
				return nil, err
			}
			left = out.UnprocessedItems
		}
		return nil, nil
	}}
}

func (t *table) transactGet(n int) attempt {
	picked := t.pick(n, batchBytes)
	in := &dynamodb.TransactGetItemsInput{TransactItems: each(picked, func(i int) types.TransactGetItem {
		return types.TransactGetItem{Get: &types.Get{TableName: &t.name, Key: t.key(i)}}
	})}
	return attempt{want: each(picked, t.item), send: asking(sdk.TransactGetItems, in, func(out *dynamodb.TransactGetItemsOutput) (got []item) {
		for _, response := range out.Responses {
			got = append(got, response.Item)
		}
		return got
	})}
}

func (t *table) transactWrite(n int) attempt {
	picked := t.pick(n, batchBytes)
	in := &dynamodb.TransactWriteItemsInput{TransactItems: each(picked, func(i int) types.TransactWriteItem {
		return types.TransactWriteItem{Put: &types.Put{TableName: &t.name, Item: t.changed(i)}}
	})}
	return attempt{written: len(picked) * t.size, send: asking(sdk.TransactWriteItems, in, nil)}
}
