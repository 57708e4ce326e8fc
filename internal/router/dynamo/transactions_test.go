package dynamo

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// Transact needs no protocol, since it has the whole cluster to itself.
func (f *fakeCluster) Transact(tables []Table, requests []*wire.Request, digest uint64, _ time.Time, _ func() bool, answer func(*wire.Reply)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var result wire.TransactionResult
	batch := f.disk.NewBatch()
	for i, r := range requests {
		if reply := tables[i].(*fakeTable).instead(r).CloneVT(); reply != nil {
			reply.Part = uint32(i)
			go answer(reply)
			return
		}
		state, _ := tables[i].(*fakeTable).partitions.Get(r.Hash)
		stored, _ := f.disk.Get(partition.Place(state.Desc.Table, r.Hash, r.Key))
		e := partition.Evaluation{Outcome: partition.Get(stored)}
		e.Units *= wire.TransactionPrice
		var write wire.Write
		var written wire.WriteResult
		if r.Kind == wire.Request_WRITE {
			r.Step = &wire.Step{Digest: digest, PlainDigest: !f.keyedDigests}
			e = partition.BasisOf(state, 0).Evaluate(f.disk, r, stored, math.MaxUint32, math.MaxInt32)
			_, _, result.Replayed = write.UnmarshalVT(r.Body), written.UnmarshalVT(e.Body), e.Command == nil
		}
		if e.Refusal != 0 {
			go answer(&wire.Reply{Status: wire.Reply_REFUSED, Refusal: e.Refusal})
			return
		}
		if written.Status != wire.WriteResult_OK {
			result.Status = wire.TransactionResult_CANCELLED
		} else if e.Command != nil && write.Kind != wire.Write_CHECK {
			partition.Apply(batch, state, &wire.Command{Kind: &wire.Command_Write{Write: e.Command}})
		}
		result.Parts = append(result.Parts, &wire.TransactionResult_Part{Body: e.Body, Units: e.Units})
	}
	if result.Status == wire.TransactionResult_COMMITTED {
		batch.Commit()
	}
	go answer(decided(&result))
}

func (f *fakeCluster) interceptWith(answer func(*wire.Request) *wire.Reply) {
	f.with(func() { f.intercept = answer })
}

func decided(result *wire.TransactionResult) *wire.Reply {
	body, _ := result.MarshalVT()
	return &wire.Reply{Status: wire.Reply_DONE, Body: body}
}

const (
	sword     = `'TableName':'bags','Key':{'pk':{'S':'ann'},'sk':{'N':'1'}}`
	giveSword = `{'Put':{'TableName':'bags','Item':{'pk':{'S':'ann'},'sk':{'N':'1'}}}}`
	takeGold  = `{'Update':{` + ann + `,'UpdateExpression':'SET gold = gold - :n','ConditionExpression':'gold >= :n',` +
		`'ExpressionAttributeValues':{':n':{'N':'1'}},'ReturnValuesOnConditionCheckFailure':'ALL_OLD'}}`
	purchase = `'TransactItems':[` + giveSword + `,` + takeGold + `]`
)

func actions(list ...string) string { return `{'TransactItems':[` + strings.Join(list, ",") + `]}` }

func TestAPurchaseItsReplayAndItsCancellation(t *testing.T) {
	d := openDoor(t)
	d.call("PutItem", putAnn).is(`{}`)
	const priced = `{'ClientRequestToken':'first','ReturnConsumedCapacity':'TOTAL',` + purchase + `}`
	for _, side := range []string{"Write", "Read"} {
		cost := fmt.Sprintf(`'CapacityUnits':2,'%sCapacityUnits':2`, side)
		d.call("TransactWriteItems", priced).is(`{'ConsumedCapacity':[{'TableName':'bags',` + cost + `},{'TableName':'players',` + cost + `}]}`)
	}
	d.call("TransactWriteItems", `{`+purchase+`}`).
		fails(400, "TransactionCanceledException", "specific reasons [None, ConditionalCheckFailed]").
		fails(400, "TransactionCanceledException", `"CancellationReasons":[{"Code":"None"},{"Code":"ConditionalCheckFailed",`+
			`"Item":{"gold":{"N":"0"},"pk":{"S":"ann"}},"Message":"The conditional request failed"}]`)
	d.call("TransactGetItems", `{'ReturnConsumedCapacity':'INDEXES','TransactItems':[{'Get':{`+ann+`,'ProjectionExpression':'gold'}},`+
		`{'Get':{`+sword+`,'ProjectionExpression':'edge'}},{'Get':{'TableName':'players','Key':{'pk':{'S':'bo'}}}}]}`).
		is(`{'Responses':[{'Item':{'gold':{'N':'0'}}},{},{}],'ConsumedCapacity':[
		{'TableName':'players','CapacityUnits':4,'ReadCapacityUnits':4,'Table':{'CapacityUnits':4,'ReadCapacityUnits':4}},
		{'TableName':'bags','CapacityUnits':2,'ReadCapacityUnits':2,'Table':{'CapacityUnits':2,'ReadCapacityUnits':2}}]}`)
}

func TestABadTransactionIsNeverSent(t *testing.T) {
	d := openDoor(t)
	d.interceptWith(func(r *wire.Request) *wire.Reply {
		if r.Kind != wire.Request_PROBE {
			t.Errorf("a %v was sent", r.Kind)
		}
		return nil
	})
	const invalid, cancelled = "ValidationException", "TransactionCanceledException"
	inflated := `{'Delete':{'TableName':'players','Key':{'pk':{'S':'%d'}},'ConditionExpression':'a IN (:v` + strings.Repeat(",:v", 99) +
		`)','ExpressionAttributeValues':{':v':` + text(1000) + `}}}`
	for _, c := range []struct{ body, kind, mention string }{
		{`{}`, invalid, "must not be null"},
		{actions(), invalid, "greater than or equal to 1"},
		{actions(numbered(`{'Delete':{'TableName':'players','Key':{'pk':{'S':'%d'}}}}`, 101)), invalid, "less than or equal to 100"},
		{actions(numbered(`{'Put':{'TableName':'players','Item':{'pk':{'S':'%d'},'a':`+text(390<<10)+`}}}`, 11)), invalid, "4 MB"},
		{actions(numbered(inflated, 50)), invalid, "4 MB"},
		{actions(giveSword, `{'Put':`+putWith(text(item.MaxSize))+`}`), invalid, "Item size"},
		{actions(giveSword, takeGold, `{'Delete':{`+strings.Replace(sword, "bags", "arn:aws:dynamodb:x:1:table/bags", 1)+`}}`), invalid, "multiple operations on one item"},
		{actions(`{}`), invalid, "only contain one of"},
		{actions(`{'Put':` + putAnn + `,'Delete':{` + sword + `}}`), invalid, "only contain one of"},
		{actions(`{'Update':` + getAnn + `}`), invalid, "updateExpression"},
		{actions(`{'ConditionCheck':` + getAnn + `}`), invalid, "conditionExpression"},
		{actions(`{'Update':` + payAnn + `}`), invalid, "no parameter ReturnValues"},
		{actions(`{'Delete':{'Key':{}}}`), invalid, "tableName"},
		{actions(giveSword, `{'Delete':{'TableName':'players','Key':{'pk':{'S':''}}}}`), invalid, "empty string"},
		{actions(`{'Delete':{'TableName':'bags','Key':{}}}`, giveSword, `{'Put':{'TableName':'bags','Item':{}}}`), cancelled, "[ValidationError, None, ValidationError]"},
		{actions(giveSword, `{'Delete':{'TableName':'nowhere','Key':{}}}`), "ResourceNotFoundException", ""},
		{`{'ClientRequestToken':'',` + purchase + `}`, invalid, "clientRequestToken"},
		{`{'ClientRequestToken':'` + strings.Repeat("t", 37) + `',` + purchase + `}`, invalid, "clientRequestToken"},
		{actions(`{'Put':7}`), "SerializationException", ""},
		{`{'TransactItems':{}}`, "SerializationException", ""},
	} {
		d.call("TransactWriteItems", c.body).fails(400, c.kind, c.mention)
	}
	d.call("TransactGetItems", actions(`{}`)).fails(400, invalid, "must not be null")
	d.call("TransactGetItems", actions(`{'Get':`+getAnn+`}`, `{'Get':`+getAnn+`}`)).fails(400, invalid, "multiple operations on one item")
}

func TestATransactionReadsAtMost4MB(t *testing.T) {
	d := openDoor(t)
	for i := range 11 {
		d.call("PutItem", fmt.Sprintf(`{'TableName':'players','Item':{'pk':{'S':'%d'},'a':%s}}`, i, text(390<<10))).is(`{}`)
	}
	const get = `{'Get':{'TableName':'players','Key':{'pk':{'S':'%d'}},'ProjectionExpression':'b'}}`
	d.call("TransactGetItems", actions(numbered(get, 10))).is(`{'Responses':[{}` + strings.Repeat(",{}", 9) + `]}`)
	d.call("TransactGetItems", actions(numbered(get, 11))).fails(400, "ValidationException", "4 MB")
}

func TestATransactionNeedsEveryActionsRights(t *testing.T) {
	d := openDoor(t)
	const denied = "AccessDeniedException"
	porter := d.as(&wire.AccessKey{Tables: []string{"bags"}, Read: true, Write: true})
	porter.call("TransactWriteItems", `{`+purchase+`}`).fails(400, denied, "write the table players")
	porter.call("TransactWriteItems", actions(`{'ConditionCheck':{`+ann+`,'ConditionExpression':'attribute_exists(a)'}}`)).fails(400, denied, "players")
	porter.call("TransactGetItems", actions(`{'Get':{`+sword+`}}`, `{'Get':{'TableName':'nowhere','Key':{}}}`)).fails(400, denied, "read the table nowhere")
	writer := d.as(&wire.AccessKey{Tables: []string{"*"}, Write: true})
	writer.call("TransactWriteItems", `{`+purchase+`}`).fails(400, denied, "read") // it asks for the item if its condition fails
	d.call("GetItem", `{`+sword+`}`).is(`{}`)
	writer.call("TransactWriteItems", actions(giveSword)).is(`{}`)
}

func TestATokenIsASignedIDThatMayHaveBeenSentBefore(t *testing.T) {
	t.Parallel()
	d := startDoorAsGiven(t, Config{}, func(*Server) {})
	d.interceptWith(func(r *wire.Request) *wire.Reply {
		if string(r.RequestId) != "token" || !r.MayRepeat || r.SignedMs == 0 {
			t.Errorf("a write was sent as %v", r)
		}
		return nil
	})
	const withToken = `{'ClientRequestToken':'token','TransactItems':[{'Put':` + putAnn + `},` + giveSword + `]}`
	d.call("TransactWriteItems", actions(giveSword)).fails(400, "ValidationException", "signed request ID")
	d.call("TransactWriteItems", withToken, sdkIDHeader, "other", sdkCountHeader, "attempt=1").is(`{}`)
	d.with(func() { d.tables["bags"].earlier = &wire.EarlierWrites{AllUntilMs: math.MaxInt64} })
	d.call("TransactWriteItems", withToken).fails(503, "ServiceUnavailable", "late copy")
}

func TestWhatTheClusterSaysOfATransactionIsPassedOn(t *testing.T) {
	d := openDoor(t)
	blaming := func(status wire.TransactionResult_Status, second *wire.WriteResult) *wire.Reply {
		body, _ := second.MarshalVT()
		return decided(&wire.TransactionResult{Status: status, Parts: []*wire.TransactionResult_Part{{}, {Body: body, Conflict: second == nil}}})
	}
	const cancelled = wire.TransactionResult_CANCELLED
	invalid := &wire.WriteResult{Status: wire.WriteResult_INVALID, Message: "why"}
	for _, c := range []struct {
		reply         *wire.Reply
		status        int
		kind, mention string
	}{
		{hotKeyReply, 400, "ProvisionedThroughputExceededException", "table/players"},
		{&wire.Reply{Status: wire.Reply_UNKNOWN}, 500, "InternalServerError", "may or may not"},
		{&wire.Reply{Status: wire.Reply_NO_TABLE}, 400, "ResourceNotFoundException", ""},
		{decided(&wire.TransactionResult{Status: wire.TransactionResult_MISMATCH}), 400, "IdempotentParameterMismatchException", ""},
		{blaming(wire.TransactionResult_TOO_LATE, invalid), 400, "ValidationException", "why"},
		{blaming(cancelled, &wire.WriteResult{Status: wire.WriteResult_INVALID, Message: wire.DatedAhead}), 400, "ValidationException", "5 minutes ahead"},
		{blaming(cancelled, nil), 400, "TransactionCanceledException", "[None, TransactionConflict]"},
		{blaming(cancelled, invalid), 400, "TransactionCanceledException", `{"Code":"ValidationError","Message":"why"}`},
		{blaming(cancelled, &wire.WriteResult{Status: wire.WriteResult_COLLECTION_FULL}), 400, "TransactionCanceledException", "ItemCollectionSizeLimitExceeded"},
	} {
		d.interceptWith(func(r *wire.Request) *wire.Reply {
			if _, sort := item.Key(r.Key).Values(); sort.Exists() {
				return nil
			}
			return c.reply
		})
		d.call("TransactWriteItems", `{`+purchase+`}`).fails(c.status, c.kind, c.mention)
	}
}

// A proxy may hold any of them back until a later one has been throttled.
func TestAttemptsUnderATokenAreOrderedByCountAndByDate(t *testing.T) {
	d := openDoor(t)
	var sent []*wire.Request
	d.interceptWith(func(r *wire.Request) *wire.Reply {
		sent = append(sent, r.CloneVT())
		return hotKeyReply
	})
	for _, count := range []string{"attempt=2", "attempt=3", "attempt=1"} {
		d.call("TransactWriteItems", `{'ClientRequestToken':'token',`+purchase+`}`, sdkIDHeader, "id", sdkCountHeader, count)
	}
	d.with(func() {
		sent[0].SignedMs, sent[1].SignedMs, sent[2].SignedMs = 9000, 9000, 12_000 // the last is of the application's next call
		for i, a := range sent {
			for j, b := range sent {
				denial := wire.DenialOf(wire.AttemptOf(b), wire.SDKTry(b.SdkTry))
				if place := denial.Place(a, false); (place == wire.Earlier) != (i < j) || (place == wire.Later) != (i > j) || denial.Place(a, true) != wire.Earlier {
					t.Errorf("attempts %d and %d are taken in the wrong order", i, j)
				}
			}
		}
	})
}

func TestEachActionMayHaveAsManyPlaceholdersAsALoneWrite(t *testing.T) {
	update := `{'Update':{'TableName':'players','Key':{'pk':{'S':'%d'}},'UpdateExpression':'SET ` + numbered("#%d=:v", 400) +
		`','ExpressionAttributeNames':{` + numbered(`'#%[1]d':'a%[1]d'`, 400) + `},'ExpressionAttributeValues':{':v':{'N':'0'}}}}`
	openDoor(t).call("TransactWriteItems", actions(numbered(update, 45))).is(`{}`)
}

func TestATransactionWithTwoIDsIsRejected(t *testing.T) {
	d := openDoor(t)
	pay := func(token string, headers ...string) answer {
		const payment = `{'Update':{` + ann + `,'UpdateExpression':'ADD gold :n','ExpressionAttributeValues':{':n':{'N':'1'}}}}`
		return d.call("TransactWriteItems", `{'ClientRequestToken':'`+token+`','TransactItems':[`+payment+`]}`, headers...)
	}
	for _, madeUp := range []string{"first", "second"} {
		pay(madeUp, ownIDHeader, "mine").fails(400, "ValidationException", "Set the token to your ID")
	}
	d.call("GetItem", getAnn).is(`{}`)
	pay("mine", ownIDHeader, "mine").is(`{}`)
	pay("mine", ownIDHeader, "mine").is(`{}`)
	pay("mine", sdkAttempt("1")...).is(`{}`)
	pay("mine", append(sdkAttempt("2"), ownIDHeader, "other")...).fails(500, "InternalServerError", "Set the token to your ID")
	d.call("GetItem", getAnn).is(`{'Item':{'pk':{'S':'ann'},'gold':{'N':'1'}}}`)
}
