package dynamo

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

func TestAnItemsLife(t *testing.T) {
	d := openDoor(t)
	d.call("GetItem", getAnn).is(`{}`).has("X-Heatsink-Partition", "0000000000000001")
	d.call("PutItem", putAnn).is(`{}`).has("X-Heatsink-Partition", "0000000000000001")
	d.call("UpdateItem", payAnn).is(`{'Attributes':{'gold':{'N':'2'}}}`)
	d.call("GetItem", `{`+ann+`,'ProjectionExpression':'gold','ReturnConsumedCapacity':'TOTAL'}`).
		is(`{'Item':{'gold':{'N':'2'}},'ConsumedCapacity':{'TableName':'players','CapacityUnits':0.5}}`)
	d.call("GetItem", ` { 'Key' : { 'pk' : { 'S' : 'ann' } } , 'ConsistentRead' : null , 'AttributesToGet' : [ 'silver' ] ,
		'TableName' : 'arn:aws:dynamodb:eu-west-1:1:table/players' } `).is(`{'Item':{}}`)
	d.call("DeleteItem", `{`+ann+`,'ConditionExpression':'attribute_not_exists(gold)','ReturnValuesOnConditionCheckFailure':'ALL_OLD'}`).
		fails(400, "ConditionalCheckFailedException", `"Item":{"gold":{"N":"2"}`).has("X-Heatsink-Partition", "0000000000000001")
	d.call("DeleteItem", `{`+ann+`,'ReturnValues':'ALL_OLD'}`).is(`{'Attributes':{'pk':{'S':'ann'},'gold':{'N':'2'}}}`)
	d.call("GetItem", getAnn).is(`{}`)
}

func TestRequestIDs(t *testing.T) {
	const own, sdks = "X-Heatsink-Request-Id", "amz-sdk-invocation-id"
	d := openDoor(t)
	gold := func(n int) string { return fmt.Sprintf(`{'Attributes':{'gold':{'N':'%d'}}}`, n) }
	d.call("UpdateItem", payAnn, sdks, "a").is(gold(1))
	d.call("UpdateItem", payAnn, sdks, "a").is(gold(1))
	d.call("UpdateItem", payAnn, sdks, "a", own, "b").is(gold(2))
	d.call("UpdateItem", payAnn, sdks, "c", own, "b").is(gold(2))
	d.call("UpdateItem", payAnn).is(gold(3))
	d.call("UpdateItem", payAnn).is(gold(4))
	d.call("UpdateItem", strings.Replace(payAnn, "ann", "bob", 1), own, "b").is(gold(1))
	d.call("PutItem", putAnn, own, "b").fails(400, "IdempotentParameterMismatchException", "").has("X-Heatsink-Partition", "")
	d.call("PutItem", putAnn, own, strings.Repeat("x", maxRequestID+1)).fails(400, "ValidationException", "request ID")

	// A client that builds the request afresh may order its maps differently.
	a, b := `'a':{'Action':'ADD','Value':{'N':'1'}}`, `'b':{'Value':{'N':'1'}}`
	d.call("UpdateItem", `{`+ann+`,'AttributeUpdates':{`+a+`,`+b+`}}`, own, "d").is(`{}`)
	d.call("UpdateItem", `{'AttributeUpdates':{`+b+`,`+a+`},`+ann+`}`, own, "d").is(`{}`)
}

func TestAnUnsignedIDNeverOverridesASignedOne(t *testing.T) {
	const own, sdks = "X-Heatsink-Request-Id", "amz-sdk-invocation-id"
	d := openDoor(t)
	gold := func(n int) string { return fmt.Sprintf(`{'Attributes':{'gold':{'N':'%d'}}}`, n) }
	added := ""
	d.alter = func(r *http.Request) { // signs every header, as the SDK does, and then meets an eavesdropper
		r.Header.Del("Authorization")
		digest := sha256.Sum256([]byte(strings.ReplaceAll(payAnn, "'", `"`)))
		key := aws.Credentials{AccessKeyID: "root", SecretAccessKey: "root-secret"}
		if err := v4.NewSigner().SignHTTP(t.Context(), key, r, hex.EncodeToString(digest[:]), "dynamodb", "local", time.Now()); err != nil {
			t.Fatal(err)
		}
		if added != "" {
			r.Header.Set(own, added)
		}
	}
	d.call("UpdateItem", payAnn, sdks, "a").is(gold(1))
	d.call("UpdateItem", payAnn, sdks, "a", own, "b").is(gold(2))
	added = "c"
	d.call("UpdateItem", payAnn, sdks, "a").is(gold(1))
}

func TestASignedIDCannotBeMadeToLookNew(t *testing.T) {
	d := openDoor(t)
	body := strings.ReplaceAll(payAnn, "'", `"`)
	header := http.Header{"Host": {d.address}, "Content-Length": {fmt.Sprint(len(body))}}
	d.signer.SignWrite(header, d.address, dynamoDB+"UpdateItem", "an ID", []byte(body), time.Now())
	captured := new(strings.Builder)
	header.Write(captured)
	for _, form := range []string{"", "Connection: close\r\n"} { // each is read by another parser
		for id, honest := range map[string]bool{
			"an ID": true, "an    ID": true, "\t an ID \t": true,
			"an ID\v": false, "an ID\u00a0": false, "\u2003an ID": false, "an ID\f": false, "an\tID": false, "an ID\r\n x": false,
		} {
			conn := d.dial("POST / HTTP/1.1\r\n" + form + strings.Replace(captured.String(), "an ID", id, 1) + "\r\n" + body)
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err != nil || (response.StatusCode == http.StatusOK) != honest {
				t.Errorf("%q got %v, %v", id, response, err)
			}
		}
	}
	d.call("GetItem", getAnn).is(`{'Item':{'pk':{'S':'ann'},'gold':{'N':'1'}}}`)
}

func TestEveryWriteCarriesTheDateOfItsSignature(t *testing.T) {
	d := openDoor(t)
	d.skew = -10 * time.Minute
	d.with(func() {
		d.intercept = func(r *wire.Request) *wire.Reply {
			if age := time.Since(time.UnixMilli(r.SignedMs)); age < 10*time.Minute || age > 12*time.Minute {
				t.Errorf("a write that was signed 10 minutes ago is dated %v ago", age)
			}
			return nil
		}
	})
	d.call("PutItem", putAnn).is(`{}`)
	d.call("BatchWriteItem", putBoth).is(`{'UnprocessedItems':{}}`)
}

func TestAnUpdateThatOnlyRemovesCreatesNothing(t *testing.T) {
	d := openDoor(t)
	for _, update := range []string{
		`'UpdateExpression':'REMOVE a'`,
		`'UpdateExpression':'REMOVE a DELETE b :b','ExpressionAttributeValues':{':b':{'SS':['x']}}`,
		`'AttributeUpdates':{'a':{'Action':'DELETE'}}`,
	} {
		d.call("UpdateItem", `{`+ann+`,'ReturnValues':'ALL_NEW',`+update+`}`).is(`{}`)
		d.call("GetItem", getAnn).is(`{}`)
	}
	d.call("UpdateItem", getAnn).is(`{}`) // one with no actions does create the item
	d.call("UpdateItem", `{`+ann+`,'UpdateExpression':'REMOVE a'}`).is(`{}`)
	d.call("GetItem", getAnn).is(`{'Item':{'pk':{'S':'ann'}}}`)
}

func TestARemovedElementsSuccessorIsReturnedAsUpdated(t *testing.T) {
	d := openDoor(t)
	d.call("PutItem", putWith(`{'L':[{'N':'1'},{'N':'2'},{'N':'3'}]}`)).is(`{}`)
	remove := `{` + ann + `,'UpdateExpression':'REMOVE a[1]','ReturnValues':'UPDATED_NEW'}`
	d.call("UpdateItem", remove).is(`{'Attributes':{'a':{'L':[{'N':'3'}]}}}`)
	d.call("UpdateItem", remove).is(`{}`)
}

func TestKeyConditionsMayStandBesideExpressions(t *testing.T) {
	d := openDoor(t)
	d.call("PutItem", putAnn).is(`{}`)
	const query = `{'TableName':'players','KeyConditions':{'pk':{'ComparisonOperator':'EQ','AttributeValueList':[{'S':'ann'}]}},`
	d.call("Query", query+`'ProjectionExpression':'gold','FilterExpression':'gold = :n','ExpressionAttributeValues':{':n':{'N':'1'}}}`).
		is(`{'Items':[{'gold':{'N':'1'}}],'Count':1,'ScannedCount':1}`)
	d.call("Query", query+`'KeyConditionExpression':'pk = :p','ExpressionAttributeValues':{':p':{'S':'ann'}}}`).fails(400, "ValidationException", "both")
	d.call("Query", query+`'ProjectionExpression':'gold','AttributesToGet':['gold']}`).fails(400, "ValidationException", "both")
}

func TestAWrongJSONTypeComesBeforeAnyOtherFault(t *testing.T) {
	d := openDoor(t)
	for body, call := range map[string]string{
		`{'Key':5}`: "GetItem",
		`{'TableName':'players','ScanIndexForward':'no'}`:               "Query",
		`{` + ann + `,'ExpressionAttributeNames':{'#a':1}}`:             "UpdateItem",
		`{'TableName':'players','Item':{'a':{},'b':{'L':[{'N':1}]}}}`:   "PutItem",
		`{'Expected':{'a':{'Exists':'yes'}}}`:                           "DeleteItem",
		`{'RequestItems':{'!':[{'PutRequest':{'Item':{'a':'text'}}}]}}`: "BatchWriteItem",
		`{'RequestItems':{'!':{'Keys':{}}}}`:                            "BatchGetItem",
		`{'RequestItems':{'!':7}}`:                                      "BatchGetItem",
	} {
		d.call(call, body).fails(400, "SerializationException", "")
	}
	d.call("GetItem", `{'Key':{'a':{'S':null}},'ConsistentRead':null}`).fails(400, "ValidationException", "tableName")
}

func TestOutcomes(t *testing.T) {
	d := openDoor(t)
	reply := func(r *wire.Reply) { d.with(func() { d.intercept = func(*wire.Request) *wire.Reply { return r } }) }
	for _, c := range []struct {
		refusal             wire.Refusal
		status              int
		kind, header, names string
	}{
		{wire.Refusal_HOT_KEY, 400, "ProvisionedThroughputExceededException", "hot-key", `"ThrottlingReasons":[{"reason":"TableWriteKeyRangeThroughputExceeded"`},
		{wire.Refusal_PARTITION_CEILING, 400, "ProvisionedThroughputExceededException", "partition-ceiling", `:table/players"}]`},
		{wire.Refusal_TABLE_BUDGET, 400, "ProvisionedThroughputExceededException", "table-budget", "TableWriteProvisionedThroughputExceeded"},
		{wire.Refusal_UNREACHABLE, 503, "ServiceUnavailable", "unreachable", ""},
		{wire.Refusal_BUSY, 503, "ServiceUnavailable", "busy", ""},
	} {
		reply(&wire.Reply{Status: wire.Reply_REFUSED, Refusal: c.refusal, RetryAfterMs: 70, Partition: 1})
		d.call("PutItem", putAnn).fails(c.status, c.kind, c.names).
			has("X-Heatsink-Refusal", c.header).has("X-Amz-Retry-After", "70").has("X-Heatsink-Partition", "")
		d.call("GetItem", getAnn).fails(c.status, c.kind, strings.Replace(c.names, "Write", "Read", 1))
	}

	// Whatever we can't make sense of, a write is not called refused, nor a read unknown.
	for _, r := range []*wire.Reply{{Status: wire.Reply_UNKNOWN}, {Status: wire.Reply_DONE, Body: []byte{0xff}}} {
		reply(r)
		d.call("PutItem", putAnn).fails(500, "InternalServerError", "").has("X-Heatsink-Outcome", "unknown").has("X-Heatsink-Refusal", "")
		d.call("GetItem", getAnn).fails(503, "ServiceUnavailable", "").has("X-Heatsink-Refusal", "unreachable")
	}
}

func TestAnItemThatIsTooLargeForALimitIsToldTheLeastThatWouldServeIt(t *testing.T) {
	d := openDoor(t)
	refuse := func(cause wire.Refusal) {
		r := &wire.Reply{Status: wire.Reply_REFUSED, Refusal: cause, Least: 40}
		d.with(func() { d.intercept = func(*wire.Request) *wire.Reply { return r } })
	}
	const kind = "ProvisionedThroughputExceededException"
	refuse(wire.Refusal_TABLE_BUDGET)
	d.call("PutItem", putAnn).fails(400, kind, "least write budget that would is 40 units").has("X-Heatsink-Refusal", "table-budget")
	d.call("BatchWriteItem", `{'RequestItems':{'players':[`+putAnnEntry+`]}}`).fails(400, kind, "least write budget that would is 40 units")
	d.call("GetItem", getAnn).fails(400, kind, "least read budget that would is 40 units")
	d.call("Scan", `{'TableName':'players'}`).fails(400, kind, "least read budget that would is 40 units")
	refuse(wire.Refusal_PARTITION_CEILING)
	d.call("PutItem", putAnn).fails(400, kind, "least ceiling that would is 40 units").has("X-Heatsink-Refusal", "partition-ceiling")
}

func TestAPanicFailsOneRequest(t *testing.T) {
	d := openDoor(t)
	d.with(func() {
		d.intercept = func(r *wire.Request) *wire.Reply {
			if r.Kind == wire.Request_WRITE {
				panic("a bug")
			}
			return nil
		}
	})
	d.call("PutItem", putAnn).fails(500, "InternalServerError", "").has("X-Heatsink-Outcome", "unknown")
	d.call("GetItem", getAnn).is(`{}`)
}

func TestAPanicInAPageFailsOneRequest(t *testing.T) {
	d := openDoorWith(t, Config{}, func(s *Server) {
		s.Mount(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("a bug") }))
	})
	d.alter = func(r *http.Request) { r.URL.Path = "/console/" }
	d.call("GetItem", getAnn).fails(500, "InternalServerError", "")
}

func TestAHotKeyIsShedBeforeItsRequestIsDecoded(t *testing.T) {
	d := openDoor(t)
	d.with(func() { d.hot[hashOf("ann")] = true })
	for call, body := range map[string]string{
		"PutItem":    `{'TableName':'bags','Item':{'bad':{'N':'x'},'pk':{'S':'ann'},'sk':{'N':'1'}}}`,
		"UpdateItem": `{` + ann + `,'UpdateExpression':'not an expression'}`,
		"GetItem":    `{` + ann + `,'ProjectionExpression':'!'}`,
	} {
		d.call(call, body).fails(400, "ProvisionedThroughputExceededException", "").has("X-Heatsink-Refusal", "hot-key")
		d.call(call, strings.Replace(body, "ann", "bob", 1)).fails(400, "ValidationException", "")
	}
	d.call("Query", `{'TableName':'bags','KeyConditionExpression':'pk = :p','ExpressionAttributeValues':{':p':{'S':'ann'}}}`).
		has("X-Heatsink-Refusal", "hot-key")
}

func TestACallThatBeginsAgainIsNotShedAgain(t *testing.T) {
	d := openDoor(t)
	for call, body := range map[string]string{
		"Query":      `{'TableName':'players','KeyConditionExpression':'pk = :p','ExpressionAttributeValues':{':p':{'S':'ann'}}}`,
		"GetItem":    `{'TableName':'bags','Key':{'pk':{'S':'ann'},'sk':{'N':'1'}}}`,
		"DeleteItem": `{` + ann + `,'ConditionExpression':'NOT a IN (:v` + strings.Repeat(",:v", 99) + `)','ExpressionAttributeValues':{':v':` + text(4<<10) + `}}`,
	} {
		status := d.call(call, body).status
		d.with(func() {
			if status != http.StatusOK || d.asked != 1 {
				t.Errorf("%s got %d, having asked %d times", call, status, d.asked)
			}
			d.asked = 0
		})
	}
}

func TestANameThatPassedToAnotherTable(t *testing.T) {
	d := openDoor(t)
	d.with(func() {
		d.intercept = func(*wire.Request) *wire.Reply { return &wire.Reply{Status: wire.Reply_NO_TABLE} }
	})
	d.call("PutItem", putAnn).fails(400, "ResourceNotFoundException", "")
	d.with(func() {
		d.forgotten = func(name string) {
			d.addTable(3, name, nil)
			d.intercept = func(*wire.Request) *wire.Reply { return nil }
		}
	})
	d.call("PutItem", putAnn).is(`{}`)
}

func TestOlderParameters(t *testing.T) {
	d := openDoor(t)
	for expected, holds := range map[string]bool{
		`{'gold':{'Value':{'N':'1.0'}}}`: true,
		`{'gold':{'Exists':false}}`:      false,
		`{'silver':{'Exists':false}}`:    true,
		`{'gold':{'ComparisonOperator':'BETWEEN','AttributeValueList':[{'N':'0'},{'N':'2'}]}}`: true,
		`{'gold':{'ComparisonOperator':'IN','AttributeValueList':[{'N':'0'},{'N':'2'}]}}`:      false,
		`{'pk':{'ComparisonOperator':'NOT_CONTAINS','Value':{'S':'n'}}}`:                       false,
		`{'pk':{'ComparisonOperator':'NOT_CONTAINS','Value':{'S':'x'}}}`:                       true,
		`{'silver':{'ComparisonOperator':'NOT_CONTAINS','Value':{'S':'x'}}}`:                   false,
		`{'gold':{'Exists':false},'pk':{'ComparisonOperator':'NOT_NULL'}}`:                     false,
		`{'gold':{'Exists':false},'pk':{'Value':{'S':'ann'}}},'ConditionalOperator':'OR'`:      true,
	} {
		d.call("PutItem", putAnn).is(`{}`)
		if answer := d.call("DeleteItem", `{`+ann+`,'Expected':`+expected+`}`); holds {
			answer.is(`{}`)
		} else {
			answer.fails(400, "ConditionalCheckFailedException", "")
		}
	}
	d.call("PutItem", putAnn).is(`{}`)
	d.call("UpdateItem", `{`+ann+`,'ReturnValues':'ALL_NEW','AttributeUpdates':{'gold':{'Action':'DELETE'},'a.b':{'Value':{'S':'c'}},'n':{'Action':'ADD','Value':{'N':'2'}}}}`).
		is(`{'Attributes':{'pk':{'S':'ann'},'a.b':{'S':'c'},'n':{'N':'2'}}}`)
}

func TestWhatIsUnsupportedIsRejectedByName(t *testing.T) {
	d := openDoor(t)
	const table = `'TableName':'new','BillingMode':'PAY_PER_REQUEST','KeySchema':[{'AttributeName':'pk','KeyType':'HASH'}],` +
		`'AttributeDefinitions':[{'AttributeName':'pk','AttributeType':'S'}]`
	d.call("ExecuteTransaction", `{}`).fails(400, "UnknownOperationException", "ExecuteTransaction")
	d.call("GetItem", `{`+ann+`,'ConditionExpression':'a = b'}`).fails(400, "ValidationException", "ConditionExpression")
	d.call("BatchWriteItem", `{'RequestItems':{'players':[{'DeleteRequest':{'Key':{'pk':{'S':'a'}},'Expected':{}}}]}}`).fails(400, "ValidationException", "Expected")
	d.call("UpdateTable", `{'TableName':'players','ReplicaUpdates':[{}]}`).fails(400, "ValidationException", "ReplicaUpdates")
	for name, value := range map[string]string{
		"SSESpecification": `{'Enabled':true,'KMSMasterKeyId':'mine'}`, "TableClass": `'STANDARD_INFREQUENT_ACCESS'`, "ResourcePolicy": `'{}'`,
	} {
		d.call("CreateTable", `{`+table+`,'`+name+`':`+value+`}`).fails(400, "ValidationException", name)
	}
}

func TestWithControlDownAChangeIsUnknown(t *testing.T) {
	d := openDoor(t)
	d.call("DescribeTable", `{'TableName':'players'}`).fails(503, "ServiceUnavailable", "").has("X-Heatsink-Refusal", "unreachable")
	d.call("DeleteTable", `{'TableName':'players'}`).fails(500, "InternalServerError", "").has("X-Heatsink-Outcome", "unknown")
}

func TestLocateKeysAgreesWithRequests(t *testing.T) {
	d := openDoor(t)
	d.with(func() { d.tables["bags"].divide(16) })
	for _, pk := range []string{"ann", "bob", "cy"} {
		key := `{'pk':{'S':'` + pk + `'},'sk':{'N':'1'}}`
		served := d.call("GetItem", `{'TableName':'bags','Key':`+key+`}`).header.Get("X-Heatsink-Partition")
		location := `{'Hash':'` + keyspace.Format(hashOf(pk)) + `','PartitionId':'` + served + `'}`
		d.call("Heatsink.LocateKeys", `{'TableName':'bags','Keys':[`+key+`,{'pk':{'S':'`+pk+`'}}]}`).is(`{'Locations':[` + location + `,` + location + `]}`)
	}
}

func TestAnUpdateMakesOnlyNamesThatAPutCould(t *testing.T) {
	d := openDoor(t)
	for _, update := range []string{
		`'AttributeUpdates':{'%s':{'Value':{'N':'1'}}}`,
		`'UpdateExpression':'SET #a = :v','ExpressionAttributeNames':{'#a':'%s'},'ExpressionAttributeValues':{':v':{'N':'1'}}`,
	} {
		set := func(name string) answer {
			return d.call("UpdateItem", `{`+ann+`,'ReturnValues':'UPDATED_NEW',`+fmt.Sprintf(update, name)+`}`)
		}
		set("\xff").fails(400, "ValidationException", "not valid Unicode") // as it was, no JSON parser need read the item again
		set(strings.Repeat("x", 1<<16)).fails(400, "ValidationException", "name is too large")
	}
}

func TestAWriteCostsAtLeastItsOwnRequest(t *testing.T) {
	d := openDoor(t)
	d.call("DeleteItem", `{`+ann+`,'ReturnConsumedCapacity':'TOTAL','ConditionExpression':'gold <> :v',
		'ExpressionAttributeValues':{':v':{'S':'`+strings.Repeat("x", 10<<10)+`'}}}`).
		is(`{'ConsumedCapacity':{'TableName':'players','CapacityUnits':11}}`)
}

// The SDK for Java fills all 128 bits of its IDs at random, so one in 64 looks like a UUIDv7, and a few like one of this year.
func TestAnIDOfTheSDKForJavaHasNoDate(t *testing.T) {
	const own, sdks = "X-Heatsink-Request-Id", "amz-sdk-invocation-id"
	id := uuidDated(time.Now().AddDate(0, 6, 0))
	const agent, java = "User-Agent", "game/1.0, aws-sdk-java/2.25.0 Linux"
	d := openDoor(t)
	d.call("UpdateItem", payAnn, sdks, uuidDated(time.Now().AddDate(0, 4, 0))).fails(400, "ValidationException", "UUIDv7")
	d.call("UpdateItem", payAnn, own, uuidDated(time.Now().AddDate(0, 5, 0)), agent, java).fails(400, "ValidationException", "UUIDv7")

	d.call("UpdateItem", payAnn, sdks, id, agent, java).is(`{'Attributes':{'gold':{'N':'1'}}}`)
	// That header isn't signed, so it must not make this another write.
	d.call("UpdateItem", payAnn, sdks, id).is(`{'Attributes':{'gold':{'N':'1'}}}`)

	d.with(func() { d.hot[hashOf("cy")] = true })
	putCy := strings.ReplaceAll(putAnnEntry, "ann", "cy")
	d.call("BatchWriteItem", `{'RequestItems':{'players':[`+putBobEntry+`,`+putCy+`]}}`, sdks, id, agent, java).
		is(`{'UnprocessedItems':{'players':[` + putCy + `]}}`)
}

func uuidDated(date time.Time) string {
	return fmt.Sprintf("%08x-%04x-7444-bc1a-3e888e5923c1", date.UnixMilli()>>16, date.UnixMilli()&0xffff)
}

func TestAHashThatLooksLikeAUUIDv7IsAnOrdinaryID(t *testing.T) {
	d := openDoor(t)
	d.call("PutItem", putAnn).is(`{}`)
	for i, date := range []time.Time{time.Date(2019, 12, 31, 0, 0, 0, 0, time.UTC), time.Now().AddDate(1, 0, 2), time.Now().AddDate(7000, 0, 0)} {
		for range 2 {
			d.call("UpdateItem", payAnn, ownIDHeader, uuidDated(date)).is(fmt.Sprintf(`{'Attributes':{'gold':{'N':'%d'}}}`, i+2))
		}
		d.call("TransactWriteItems", `{'ClientRequestToken':'`+uuidDated(date)+`','TransactItems':[`+giveSword+`]}`).is(`{}`)
	}
	d.call("UpdateItem", payAnn, ownIDHeader, uuidDated(time.Now().AddDate(0, 11, 0))).fails(400, "ValidationException", "UUIDv7")
}

// D104, a limit.
func TestAHashThatIsAUUIDv7OfNextMonthIsRejectedUnlessItHasNoHyphens(t *testing.T) {
	d, hash := openDoor(t), uuidDated(time.Now().AddDate(0, 1, 0))
	d.call("PutItem", putAnn).is(`{}`)
	d.call("UpdateItem", payAnn, ownIDHeader, hash).fails(400, "ValidationException", "UUIDv7")
	for range 2 {
		d.call("UpdateItem", payAnn, ownIDHeader, strings.ReplaceAll(hash, "-", "")).is(`{'Attributes':{'gold':{'N':'2'}}}`)
	}
}

// D390, a limit. Two copies of one process can draw the same ID for their first attempts.
func TestCallsThatShareAnSDKsIDAreOneWriteUnlessTheyHaveTheirOwn(t *testing.T) {
	d := openDoor(t)
	d.call("PutItem", putAnn).is(`{}`)
	for range 2 {
		d.call("UpdateItem", payAnn, sdkIDHeader, "cloned", sdkCountHeader, "attempt=1").is(`{'Attributes':{'gold':{'N':'2'}}}`)
	}
	for i, own := range []string{"a", "b"} {
		d.call("UpdateItem", payAnn, sdkIDHeader, "cloned", sdkCountHeader, "attempt=1", ownIDHeader, own).is(fmt.Sprintf(`{'Attributes':{'gold':{'N':'%d'}}}`, 3+i))
	}
}
