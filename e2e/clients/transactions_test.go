package clients

import (
	"errors"
	"fmt"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	. "heatsink/internal/lab/e2etest"
)

// trades buys 99 things at once, for keys all over another table.
func (a application) trades() {
	purses, bags := a.create("purses", 500).TableName, a.create("bags", 1000).TableName
	purse := slot("ada", 0)
	gold := func(n int64) attributes { return attributes{"pk": purse["pk"], "sk": purse["sk"], "gold": attrN(n)} }
	_, err := a.db.PutItem(a.ctx, &dynamodb.PutItemInput{TableName: purses, Item: gold(100)})
	Check(a.t, err)
	purchase := func(token string, price int64, thing int) *dynamodb.TransactWriteItemsInput {
		in := &dynamodb.TransactWriteItemsInput{ClientRequestToken: &token, ReturnConsumedCapacity: "TOTAL", TransactItems: []types.TransactWriteItem{{Update: &types.Update{
			TableName: purses, Key: purse, UpdateExpression: new("SET gold = gold - :price"), ConditionExpression: new("gold >= :price"),
			ExpressionAttributeValues: attributes{":price": attrN(price)}, ReturnValuesOnConditionCheckFailure: "ALL_OLD",
		}}}}
		for i := range 99 {
			in.TransactItems = append(in.TransactItems, types.TransactWriteItem{Put: &types.Put{TableName: bags, Item: slot(fmt.Sprint("friend-", i), thing)}})
		}
		return in
	}

	bought, err := a.db.TransactWriteItems(a.ctx, purchase("swords", 60, 1))
	Check(a.t, err)
	a.equal([]float64{*bought.ConsumedCapacity[0].CapacityUnits, *bought.ConsumedCapacity[1].CapacityUnits}, []float64{2, 198})
	again, err := a.other.TransactWriteItems(a.ctx, purchase("swords", 60, 1))
	Check(a.t, err)
	a.equal(again.ConsumedCapacity[0].ReadCapacityUnits, new(2.0))
	moved := purchase("swords", 60, 1)
	moved.TransactItems[1].Put.TableName = purses
	for _, altered := range []*dynamodb.TransactWriteItemsInput{moved, purchase("swords", 1, 1), purchase("swords", 60, 2)} {
		_, err = a.other.TransactWriteItems(a.ctx, altered)
		a.equal(errorCode(err), "IdempotentParameterMismatchException")
	}
	_, err = a.other.TransactWriteItems(a.ctx, purchase("shields", 50, 2))
	cancelled, ok := errors.AsType[*types.TransactionCanceledException](err)
	if !ok || len(cancelled.CancellationReasons) != 100 {
		a.t.Fatalf("a purchase with too little gold: %v", err)
	}
	a.equal(cancelled.CancellationReasons[:2], []types.CancellationReason{
		{Code: new("ConditionalCheckFailed"), Message: new("The conditional request failed"), Item: gold(40)}, {Code: new("None")},
	})

	gets, want := []types.TransactGetItem{{Get: &types.Get{TableName: purses, Key: purse}}}, []types.ItemResponse{{Item: gold(40)}}
	for i := range 99 {
		key, found := slot(fmt.Sprint("friend-", i), 1+i%2), types.ItemResponse{}
		if i%2 == 0 { // there are swords, and no shields
			found.Item = key
		}
		gets, want = append(gets, types.TransactGetItem{Get: &types.Get{TableName: bags, Key: key}}), append(want, found)
	}
	got, err := a.db.TransactGetItems(a.ctx, &dynamodb.TransactGetItemsInput{TransactItems: gets})
	Check(a.t, err)
	a.equal(got.Responses, want)
}
