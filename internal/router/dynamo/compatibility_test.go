package dynamo

import (
	"fmt"
	"strings"
	"testing"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

func TestWhatDynamoDBAccepts(t *testing.T) {
	d := openDoor(t)
	for _, params := range []string{`'UpdateExpression':'REMOVE x.y'`, `'UpdateExpression':'REMOVE x[0]'`} {
		d.call("UpdateItem", `{`+ann+`,`+params+`}`).is(`{}`)
	}
	d.call("GetItem", getAnn).is(`{}`)
	hasType := func(name string) answer {
		return d.call("UpdateItem", `{`+ann+`,'ConditionExpression':'attribute_type(:v, :t)','ExpressionAttributeValues':{':v':{'N':'1'},':t':{'S':'`+name+`'}}}`)
	}
	hasType("S").fails(400, "ConditionalCheckFailedException", "")
	hasType("N").is(`{}`)
	d.call("UpdateItem", `{`+ann+`,'UpdateExpression':'REMOVE x.y'}`).fails(400, "ValidationException", "path") // now that there is an item
	d.call("UpdateItem", `{`+ann+`,'UpdateExpression':'SET a = list_append(if_not_exists(a, :l), :l)','ExpressionAttributeValues':{':l':{'L':[]}}}`).is(`{}`)
	d.call("GetItem", `{`+ann+`,'AttributesToGet':['`+strings.Repeat("n", item.MaxNameBytes)+`']}`).is(`{'Item':{}}`)
}

func TestWhatDynamoDBRejects(t *testing.T) {
	d := openDoor(t)
	const query = `'TableName':'bags','KeyConditionExpression':'pk = :p','ExpressionAttributeValues':{':p':{'S':'a'}}`
	const arn = `'ResourceArn':'arn:aws:dynamodb:local:0:table/players'`
	const newTable = `'TableName':'arn:aws:dynamodb:local:0:table/new','BillingMode':'PAY_PER_REQUEST',` +
		`'KeySchema':[{'AttributeName':'a','KeyType':'HASH'}],'AttributeDefinitions':[{'AttributeName':'a','AttributeType':'S'}]`
	long := strings.Repeat("n", item.MaxNameBytes+1)
	for _, c := range []struct{ call, params, mention string }{
		{"UpdateItem", ann + `,'ConditionExpression':'attribute_type(a, b)'`, "attribute_type"},
		{"UpdateItem", ann + `,'Expected':{'a':{'ComparisonOperator':'CONTAINS','Value':{'L':[]}}}`, "not valid for L"},
		{"Scan", `'TableName':'bags','ScanFilter':{'a':{'ComparisonOperator':'NOT_CONTAINS','AttributeValueList':[{'L':[]}]}}`, "not valid for L"},
		{"UpdateItem", ann + `,'UpdateExpression':'SET a = list_append(list_append(a, b), c)'`, "not allowed to be used this way"},
		{"GetItem", ann + `,'ProjectionExpression':'pk.a'`, "must be scalars"},
		{"BatchGetItem", `'RequestItems':{'players':{'Keys':[{'pk':{'S':'ann'}}],'ProjectionExpression':'pk[0]'}}`, "must be scalars"},
		{"Query", query + `,'ProjectionExpression':'sk[0]'`, "must be scalars"},
		{"Scan", `'TableName':'bags','FilterExpression':'attribute_exists(sk.a)'`, "must be scalars"},
		{"GetItem", ann + `,'ProjectionExpression':'#n','ExpressionAttributeNames':{'#n':'` + long + `'}`, "65536"},
		{"GetItem", ann + `,'AttributesToGet':['` + long + `']`, "65536"},
		{"TagResource", arn + `,'Tags':[]`, "at least one"},
		{"TagResource", arn + `,'Tags':[{'Key':'a'}]`, "no Value"},
		{"TagResource", arn + `,'Tags':[{'Key':'a!','Value':''}]`, "only letters"},
		{"TagResource", arn + `,'Tags':[{'Key':'é 1','Value':'50%'}]`, "only letters"},
		{"TagResource", arn + `,'Tags':[{'Key':'aws:a','Value':'b'}]`, "aws:"},
		{"UntagResource", arn, "tagKeys"},
		{"UntagResource", arn + `,'TagKeys':['']`, "tagKeys.1.member"},
		{"BatchGetItem", `'RequestItems':{'players':{'Keys':[{'pk':{'S':'a'}}],'ProjectionExpression':'a'},'bags':{'Keys':[{'pk':{'S':'a'},'sk':{'N':'1'}}],'AttributesToGet':['a']}}`, "both expression and non-expression"},
		{"CreateTable", newTable + `,'StreamSpecification':{'StreamEnabled':false,'StreamViewType':'KEYS_ONLY'}`, "stream disabled"},
		{"CreateTable", newTable + `,'StreamSpecification':{'StreamEnabled':true}`, "StreamViewType must be"},
		{"CreateTable", newTable + `,'StreamSpecification':{'StreamViewType':'ALL'}`, "2 validation errors"},
		{"CreateTable", newTable + `,'SSESpecification':{'KMSMasterKeyId':'mine'}`, "encryption"},
		{"ListTables", `'ExclusiveStartTableName':'a;b'`, "exclusiveStartTableName"},
		{"ListTables", `'ExclusiveStartTableName':''`, "exclusiveStartTableName"},
		{"GetItem", `'TableName':'ab','Key':{}`, "greater than or equal to 3"},
		{"DescribeTable", `'TableName':'ab'`, "greater than or equal to 3"},
	} {
		d.call(c.call, `{`+c.params+`}`).fails(400, "ValidationException", c.mention)
	}
}

// Twenty-four of these items are some kilobytes short of 1 MiB, but for what DynamoDB counts besides.
func TestAPageCountsTheOverheadOfItsItems(t *testing.T) {
	d := openDoor(t)
	d.fill(1, 30, 43_500)
	var page pageAnswer
	if d.call("Scan", `{'TableName':'bags'}`).decode(&page); len(page.Items) != 24 {
		t.Errorf("the page has %d items", len(page.Items))
	}
	if names, _ := d.readAll("Scan", ""); len(names) != 30 {
		t.Errorf("got %v", names)
	}
}

func TestATableThatIsMadeAgainHasItsNewKeySchema(t *testing.T) {
	const key = `{'pk':{'S':'ann'},'sk':{'N':'1'}}`
	for call, params := range map[string]string{
		"PutItem":        `'TableName':'players','Item':{'pk':{'N':'1'}}`,
		"GetItem":        `'TableName':'players','Key':` + key,
		"Query":          `'TableName':'players','KeyConditionExpression':'pk = :n','ExpressionAttributeValues':{':n':{'N':'1'}}`,
		"BatchWriteItem": `'RequestItems':{'players':[{'DeleteRequest':{'Key':` + key + `}}]}`,
	} {
		t.Run(call, func(t *testing.T) {
			d := openDoor(t)
			body := fmt.Sprintf("{%s}", params)
			d.call(call, body).fails(400, "ValidationException", "")
			d.with(func() { // only the old table's nodes know of it
				d.intercept = func(*wire.Request) *wire.Reply { return &wire.Reply{Status: wire.Reply_NO_TABLE} }
				d.forgotten = func(name string) {
					d.intercept = func(*wire.Request) *wire.Reply { return nil }
					if strings.Contains(params, key) {
						d.addTable(3, name, &wire.KeyAttribute{Name: "sk", Type: "N"})
					} else {
						d.addTable(3, name, nil)
						d.tables[name].meta.PartitionKey.Type = "N"
					}
				}
			})
			if got := d.call(call, body); got.status != 200 {
				t.Error(got.body)
			}
		})
	}
}
