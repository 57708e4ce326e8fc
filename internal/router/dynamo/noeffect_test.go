package dynamo

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	putSwordEntry = `{'PutRequest':{'Item':{'pk':{'S':'bob'},'sk':{'N':'1'}}}}`
	twoTables     = `{'ReturnItemCollectionMetrics':'SIZE','RequestItems':{'bags':[` + putSwordEntry + `],'players':[` + putAnnEntry + `]}}`
	firstPurchase = `{'ClientRequestToken':'first','ReturnItemCollectionMetrics':'SIZE',` + purchase + `}`
)

// withObstacles runs a test for each way in which "bags" can come to reject a call. Obstruct returns a function that undoes that.
func withObstacles(t *testing.T, test func(d *door, obstruct func() (undo func()))) {
	for name, change := range map[string]func(*door){
		"deleted":                  func(d *door) { delete(d.tables, "bags") },
		"made again with new keys": func(d *door) { d.addTable(3, "bags", &wire.KeyAttribute{Name: "slot", Type: "S"}) },
	} {
		t.Run(name, func(t *testing.T) {
			d := openDoor(t)
			bags := d.tables["bags"]
			test(d, func() func() {
				d.with(func() { change(d) })
				return func() { d.with(func() { d.tables["bags"] = bags }) }
			})
		})
	}
}

func TestABatchThatHasWrittenIsNotRejectedForAnotherTable(t *testing.T) {
	withObstacles(t, func(d *door, obstruct func() func()) {
		d.call("BatchWriteItem", twoTables, ownIDHeader, "mine").is(`{'UnprocessedItems':{}}`)
		obstruct()
		d.call("BatchWriteItem", twoTables, ownIDHeader, "mine").is(`{'UnprocessedItems':{'bags':[` + putSwordEntry + `]}}`)
	})
}

func TestATableThatIsDeletedDuringABatchLeavesItsItemsUnprocessed(t *testing.T) {
	d := openDoor(t)
	d.interceptWith(func(r *wire.Request) *wire.Reply {
		if r.Hash != hashOf("bob") {
			return nil
		}
		delete(d.tables, "bags")
		return &wire.Reply{Status: wire.Reply_NO_TABLE}
	})
	d.call("BatchWriteItem", twoTables, ownIDHeader, "mine").is(`{'UnprocessedItems':{'bags':[` + putSwordEntry + `]}}`)
}

func TestACommitOutlastsOneOfItsTables(t *testing.T) {
	withObstacles(t, func(d *door, obstruct func() func()) {
		d.with(func() { d.keyedDigests = true })
		d.call("PutItem", putAnn).is(`{}`)
		d.call("TransactWriteItems", firstPurchase).is(`{}`)
		obstruct()
		d.call("TransactWriteItems", firstPurchase).is(`{}`)
		d.call("TransactWriteItems", `{'ClientRequestToken':'first','TransactItems':[{'Delete':{`+sword+`}},`+takeGold+`]}`).
			fails(500, "InternalServerError", "another result")
	})
}

func TestACancellationOutlastsOneOfItsTables(t *testing.T) {
	withObstacles(t, func(d *door, obstruct func() func()) {
		obstruct()
		d.interceptWith(func(*wire.Request) *wire.Reply {
			return &wire.Reply{Status: wire.Reply_DONE, Body: wire.Reasons{byte(wire.WriteResult_CONDITION_FAILED), 0}.Record(nil)}
		})
		d.call("TransactWriteItems", firstPurchase).fails(400, "TransactionCanceledException", "[ConditionalCheckFailed, None]")
	})
}

func TestNoDelayedAttemptAppliesAfterARejection(t *testing.T) {
	for call, body := range map[string]string{"BatchWriteItem": twoTables, "TransactWriteItems": firstPurchase} {
		t.Run(call, func(t *testing.T) {
			withObstacles(t, func(d *door, obstruct func() func()) {
				d.call("PutItem", putAnn).is(`{}`)
				undo := obstruct()
				if rejected := d.call(call, body, ownIDHeader, "mine"); rejected.status != http.StatusBadRequest {
					d.t.Errorf("got %d %s", rejected.status, rejected.body)
				}
				undo()
				d.skew = -time.Minute
				d.call(call, body, ownIDHeader, "mine")
				d.call("GetItem", getAnn).is(`{'Item':{'pk':{'S':'ann'},'gold':{'N':'1'}}}`)
			})
		})
	}
}

func TestACallIsNotRejectedWhileItsOtherItemsCannotBeAsked(t *testing.T) {
	withObstacles(t, func(d *door, obstruct func() func()) {
		obstruct()
		d.interceptWith(func(r *wire.Request) *wire.Reply {
			if r.Bar == 0 {
				return nil
			}
			return hotKeyReply
		})
		d.call("BatchWriteItem", twoTables, ownIDHeader, "mine").fails(503, "ServiceUnavailable", "")
		d.call("TransactWriteItems", firstPurchase).fails(503, "ServiceUnavailable", "")
	})
}

// The router still lists an index that the item doesn't fit, so it sends that item first. Its leader writes it, and then has no tokens left.
func TestAnItemThatWasWrittenAheadOfItsBatchIsNotCalledThrottled(t *testing.T) {
	d, writes := openGuilds(t, false), 0
	d.interceptWith(func(r *wire.Request) *wire.Reply {
		if r.Kind == wire.Request_WRITE {
			writes++
		}
		if r.Kind == wire.Request_WRITE && writes > 1 {
			return hotKeyReply
		}
		return nil
	})
	d.call("BatchWriteItem", `{'RequestItems':{'players':[`+putAnnEntry+`,{'PutRequest':{'Item':{'pk':{'S':'bob'},'guild':{'N':'7'}}}}]}}`, ownIDHeader, "mine").
		is(`{'UnprocessedItems':{'players':[` + putAnnEntry + `]}}`)
}

// staleTables has the nodes of these tables say that they were deleted, until the router forgets them and finds successors with a sort key.
func staleTables(d *door, names ...string) {
	d.with(func() {
		for _, name := range names {
			d.tables[name].deleted = true
		}
		d.forgotten = func(name string) {
			d.addTable(d.tables[name].meta.Id+10, name, &wire.KeyAttribute{Name: "sk", Type: "N"})
		}
	})
}

func TestATransactionFindsTheSuccessorsOfAllItsTables(t *testing.T) {
	d := openDoor(t)
	staleTables(d, "players", "bags")
	d.call("TransactWriteItems", actions(giveSword, strings.Replace(giveSword, "bags", "players", 1))).is(`{}`)
}

func TestTwoItemsAreNotTakenForOneByADeletedTablesKeys(t *testing.T) {
	d := openDoor(t)
	staleTables(d, "players")
	d.call("TransactWriteItems", actions(numbered(`{'Put':{'TableName':'players','Item':{'pk':{'S':'ann'},'sk':{'N':'%d'}}}}`, 2))).is(`{}`)
}

func TestAHalfWrittenBatchGoesOnToItsTablesSuccessor(t *testing.T) {
	d := openDoor(t)
	staleTables(d, "bags")
	d.call("BatchWriteItem", twoTables, ownIDHeader, "mine").is(`{'UnprocessedItems':{}}`)
	d.call("Scan", `{'TableName':'bags','Select':'COUNT'}`).is(`{'Count':1,'ScannedCount':1}`)
}

func TestACancellationForAKeyThatDoesNotFitIsRecorded(t *testing.T) {
	d := openDoor(t)
	const misfit = `{'ClientRequestToken':'first','TransactItems':[{'Delete':{'TableName':'bags','Key':{}}},` + giveSword + `,` + takeGold + `]}`
	first := d.call("TransactWriteItems", misfit).fails(400, "TransactionCanceledException", "[ValidationError, None, None]")
	d.skew = time.Minute
	if again := d.call("TransactWriteItems", misfit); again.body != first.body {
		t.Errorf("got %s, and then %s", first.body, again.body)
	}
	for _, key := range []string{ann, sword} {
		d.call("DeleteItem", `{`+key+`}`, ownIDHeader, "first").fails(400, "IdempotentParameterMismatchException", "")
	}
}

func TestAUsedTokenIsAMismatchThoughItsTransactionMeetsAnObstacle(t *testing.T) {
	withObstacles(t, func(d *door, obstruct func() func()) {
		d.call("PutItem", putAnn).is(`{}`)
		d.call("TransactWriteItems", firstPurchase).is(`{}`)
		obstruct()
		d.call("TransactWriteItems", firstPurchase).is(`{}`)
		d.call("TransactWriteItems", `{'ClientRequestToken':'first','TransactItems':[{'Delete':{`+sword+`}},`+takeGold+`]}`).
			fails(400, "IdempotentParameterMismatchException", "")
	})
}

func TestAWideTransactionIsRuledOutByAFewOfItsItems(t *testing.T) {
	d, bars := openDoor(t), 0
	d.interceptWith(func(r *wire.Request) *wire.Reply {
		if r.BarUnpaid {
			bars++
		}
		if bars > 16 {
			return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY}
		}
		return nil
	})
	wide := actions(`{'Delete':{'TableName':'bags','Key':{}}}`, numbered(`{'Delete':{'TableName':'players','Key':{'pk':{'S':'%d'}}}}`, 99))
	d.call("TransactWriteItems", wide, ownIDHeader, "mine").fails(400, "TransactionCanceledException", "[ValidationError, None")
	d.call("DeleteItem", `{'TableName':'players','Key':{'pk':{'S':'50'}}}`, ownIDHeader, "mine").fails(400, "IdempotentParameterMismatchException", "")
}

func TestAProxysRepeatOfAFirstAttemptIsNotThrottledIfStored(t *testing.T) {
	for call, c := range map[string]struct{ body, answer string }{
		"UpdateItem":     {payAnn, `{'Attributes':{'gold':{'N':'1'}}}`},
		"BatchWriteItem": {`{'RequestItems':{'players':[` + putAnnEntry + `]}}`, `{'UnprocessedItems':{}}`},
	} {
		t.Run(call, func(t *testing.T) {
			d, inquiries := openDoor(t), 0
			first := func(id string) answer {
				return d.call(call, c.body, sdkIDHeader, id, sdkCountHeader, "attempt=1; max=3")
			}
			first("stored").is(c.answer)
			d.with(func() { d.hot[hashOf("ann")] = true })
			for _, d.skew = range []time.Duration{0, time.Minute, -time.Minute} {
				first("stored").is(c.answer)
			}
			d.interceptWith(func(r *wire.Request) *wire.Reply {
				if inquiries++; r.Kind != wire.Request_INQUIRY || len(r.Body) > 0 || r.Attempt != 1 {
					t.Errorf("a write that was shed cost its leader %v", r)
				}
				return nil
			})
			first("new").fails(400, "ProvisionedThroughputExceededException", "").has("X-Heatsink-Refusal", "hot-key")
			d.with(func() {
				if inquiries != 1 {
					t.Errorf("its leader was asked %d times, and must log one denial", inquiries)
				}
			})
		})
	}
}

func TestAnUnprocessedItemIsWrittenOnlyByASmallerBatch(t *testing.T) {
	d := openDoor(t)
	const bob = `{'players':[` + putBobEntry + `]}`
	d.with(func() { d.hot[hashOf("bob")] = true })
	d.call("BatchWriteItem", putBoth, ownIDHeader, "mine").is(`{'UnprocessedItems':` + bob + `}`)
	d.with(func() { clear(d.hot) })
	d.skew = time.Minute // as the first attempt's clock was, before it was set back
	d.call("BatchWriteItem", putBoth, ownIDHeader, "mine").is(`{'UnprocessedItems':` + bob + `}`)
	d.call("GetItem", getBob).is(`{}`)
	d.skew += time.Second
	d.call("BatchWriteItem", `{'RequestItems':`+bob+`}`, ownIDHeader, "mine").is(`{'UnprocessedItems':{}}`)
}

func TestATransactionThatIsCancelledForAMisfitClaimsItsToken(t *testing.T) {
	d := openDoor(t)
	misfit := func(token, pk string) answer {
		return d.call("TransactWriteItems", `{'ClientRequestToken':'`+token+`','TransactItems':[{'Put':{'TableName':'bags','Item':{'pk':{'S':'`+pk+`'}}}}]}`)
	}
	for range 2 {
		misfit("first", "ann").fails(400, "TransactionCanceledException", "[ValidationError]")
	}
	misfit("first", "bob").fails(400, "IdempotentParameterMismatchException", "")
	misfit("second", "bob").fails(400, "TransactionCanceledException", "[ValidationError]")
}
