package dynamo

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	putAnnEntry = `{'PutRequest':{'Item':{'pk':{'S':'ann'},'gold':{'N':'1'}}}}`
	putBobEntry = `{'PutRequest':{'Item':{'pk':{'S':'bob'},'gold':{'N':'1'}}}}`
	putBoth     = `{'RequestItems':{'players':[` + putAnnEntry + `,` + putBobEntry + `]}}`
	getBob      = `{'TableName':'players','Key':{'pk':{'S':'bob'}}}`
)

func TestAHotKeyInABatchGoesUnprocessed(t *testing.T) {
	d := openDoor(t)
	d.with(func() { d.hot[hashOf("ann")] = true })
	d.call("BatchWriteItem", putBoth).is(`{'UnprocessedItems':{'players':[` + putAnnEntry + `]}}`)
	d.call("BatchGetItem", `{'ReturnConsumedCapacity':'TOTAL','RequestItems':{
		'players':{'Keys':[{'pk':{'S':'ann'}},{'pk':{'S':'bob'}},{'pk':{'S':'cy'}}],'ProjectionExpression':'gold','ConsistentRead':true},
		'bags':{'Keys':[{'pk':{'S':'bob'},'sk':{'N':'1'}}]}}}`).
		is(`{'Responses':{'players':[{'gold':{'N':'1'}}],'bags':[]},
			'UnprocessedKeys':{'players':{'Keys':[{'pk':{'S':'ann'}}],'ProjectionExpression':'gold','ConsistentRead':true}},
			'ConsumedCapacity':[{'TableName':'bags','CapacityUnits':0.5},{'TableName':'players','CapacityUnits':2}]}`)

	// With nothing processed, the call itself is refused, so that SDKs back off.
	d.call("BatchWriteItem", `{'RequestItems':{'players':[`+putAnnEntry+`]}}`).has("X-Heatsink-Refusal", "hot-key")
	d.call("BatchGetItem", `{'RequestItems':{'players':{'Keys':[{'pk':{'S':'ann'}}]}}}`).has("X-Heatsink-Refusal", "hot-key")
}

func TestAnUnknownItemIsNeverCalledUnprocessed(t *testing.T) {
	d := openDoor(t)
	attempt := func(n string) answer {
		return d.call("BatchWriteItem", putBoth, "amz-sdk-invocation-id", "one", "amz-sdk-request", "ttl=x; attempt="+n+"; max=4")
	}
	d.with(func() {
		d.intercept = func(r *wire.Request) *wire.Reply {
			if r.Hash != hashOf("ann") {
				return nil
			}
			d.tables["players"].serve(r)
			return &wire.Reply{Status: wire.Reply_UNKNOWN}
		}
	})
	attempt("1").fails(500, "InternalServerError", "")

	// Both were written, and others build on that. Then ann's key grows hot.
	d.with(func() { d.intercept = func(*wire.Request) *wire.Reply { return nil } })
	d.call("UpdateItem", payAnn).is(`{'Attributes':{'gold':{'N':'2'}}}`)
	d.call("DeleteItem", getBob).is(`{}`)
	d.with(func() { d.hot[hashOf("ann")] = true })
	attempt("2").is(`{'UnprocessedItems':{}}`)

	d.with(func() { clear(d.hot) })
	attempt("3").is(`{'UnprocessedItems':{}}`)
	d.call("GetItem", getAnn).is(`{'Item':{'pk':{'S':'ann'},'gold':{'N':'2'}}}`)
	d.call("GetItem", getBob).is(`{}`)
}

// No number of retries gets such an item written, so the retry of its batch must not ask for another.
func TestARetryOfABatchLeavesAnItemThatIsTooLargeUnprocessed(t *testing.T) {
	d := openDoor(t)
	retry := func(id, batch string) answer {
		return d.call("BatchWriteItem", batch, "amz-sdk-invocation-id", id, "amz-sdk-request", "attempt=2; max=4")
	}
	retry("before the budget was lowered", putBoth).is(`{'UnprocessedItems':{}}`)
	d.with(func() {
		d.intercept = func(r *wire.Request) *wire.Reply {
			if r.Hash != hashOf("bob") || r.Kind != wire.Request_WRITE {
				return nil
			}
			return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_TABLE_BUDGET, Least: 40}
		}
	})
	retry("before the budget was lowered", putBoth).is(`{'UnprocessedItems':{}}`)
	retry("after", putBoth).is(`{'UnprocessedItems':{'players':[` + putBobEntry + `]}}`)
	retry("alone", `{'RequestItems':{'players':[`+putBobEntry+`]}}`).fails(400, "ProvisionedThroughputExceededException", "This item is too large")
}

func TestABadBatchWritesNothing(t *testing.T) {
	d := openDoor(t)
	for rest, kind := range map[string]string{
		`,{'DeleteRequest':{'Key':{'pk':{'S':'ann'}}}}]`: "ValidationException",
		`,{'PutRequest':{'Item':{'pk':{'N':'1'}}}}]`:     "ValidationException",
		`,{}]`:                           "ValidationException",
		`,null]`:                         "SerializationException",
		`],'void':[` + putBobEntry + `]`: "ResourceNotFoundException",
	} {
		d.call("BatchWriteItem", `{'RequestItems':{'players':[`+putAnnEntry+rest+`}}`).fails(400, kind, "")
	}
	d.call("GetItem", getAnn).is(`{}`)
}

// A number such as 1e125 counts as two bytes, and is written out in full.
func TestABatchIsCutShortByTheSizeOfItsJSON(t *testing.T) {
	d := openDoor(t)
	const items = 3
	for i := range items {
		d.call("PutItem", fmt.Sprintf(`{'TableName':'players','Item':{'pk':{'S':'%d'},'l':{'L':[%s{'N':'1'}]}}}`, i, strings.Repeat(`{'N':'1e125'},`, 130_000))).is(`{}`)
	}
	got := d.call("BatchGetItem", `{'RequestItems':{'players':{'Keys':[`+numbered(`{'pk':{'S':'%d'}}`, items)+`]}}}`)
	if _, rest, _ := strings.Cut(got.body, `"UnprocessedKeys"`); rest != `:{"players":{"Keys":[{"pk":{"S":"2"}}]}}}` {
		t.Errorf("%d bytes, which end %.200s", len(got.body), rest)
	}
}

// A rejection promises that the call had no effect.
func TestABatchThatIsRejectedHasWrittenNothing(t *testing.T) {
	d := openDoor(t)
	const id, value = "X-Heatsink-Request-Id", "used"
	d.call("PutItem", `{'TableName':'players','Item':{'pk':{'S':'ann'},'gold':{'N':'7'}}}`, id, value).is(`{}`)
	batch := d.call("BatchWriteItem", putBoth, id, value)
	if bob := d.call("GetItem", getBob); batch.status == http.StatusBadRequest && bob.body != `{}` {
		t.Errorf("the batch got 400 %s\nand yet it wrote %s", batch.body, bob.body)
	}
}

// Only an SDK says that a call is a retry. A client that repeats one under an ID of its own doesn't.
func TestAnItemThatAnEarlierAttemptWroteIsNeverCalledUnprocessed(t *testing.T) {
	d := openDoor(t)
	for _, header := range []string{"X-Heatsink-Request-Id", "amz-sdk-invocation-id"} {
		d.interceptWith(func(r *wire.Request) *wire.Reply {
			if r.Hash != hashOf("bob") {
				return nil
			}
			return &wire.Reply{Status: wire.Reply_UNKNOWN}
		})
		d.call("BatchWriteItem", putBoth, header, header).fails(500, "InternalServerError", "")

		// Now bob is written for the first time, so nothing about him shows that this is a retry.
		d.interceptWith(func(*wire.Request) *wire.Reply { return nil })
		d.with(func() { d.hot[hashOf("ann")] = true })
		d.call("BatchWriteItem", putBoth, header, header).is(`{'UnprocessedItems':{}}`)

		// Nor is she called unprocessed while her leader can't be asked.
		d.with(func() {
			d.intercept = func(r *wire.Request) *wire.Reply {
				if r.Hash != hashOf("ann") {
					return nil
				}
				return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_UNREACHABLE}
			}
		})
		d.call("BatchWriteItem", putBoth, header, header).fails(500, "InternalServerError", "")

		d.with(func() { clear(d.hot); d.intercept = func(*wire.Request) *wire.Reply { return nil } })
		d.call("BatchWriteItem", putBoth, header, header).is(`{'UnprocessedItems':{}}`)
	}
}

// A leader knows nothing of an attempt that has yet to reach it, so it must bar that attempt before it answers.
func TestAnItemWhoseEarlierAttemptIsOnItsWayIsNotCalledUnprocessed(t *testing.T) {
	d := openDoor(t)
	const id, value = "X-Heatsink-Request-Id", "mine"
	var late *wire.Request
	d.with(func() {
		d.intercept = func(r *wire.Request) *wire.Reply {
			if r.Hash != hashOf("bob") || late != nil {
				return nil
			}
			late = r.CloneVT()
			return &wire.Reply{Status: wire.Reply_UNKNOWN}
		}
	})
	d.call("BatchWriteItem", putBoth, id, value).fails(500, "InternalServerError", "")

	d.with(func() { d.hot[hashOf("bob")] = true })
	retry := d.call("BatchWriteItem", putBoth, id, value)
	d.with(func() { clear(d.hot); d.tables["players"].serve(late) })
	if bob := d.call("GetItem", getBob); retry.status == http.StatusOK && strings.Contains(retry.body, "bob") && bob.body != `{}` {
		t.Errorf("the retry got %s\nand yet the table has %s", retry.body, bob.body)
	}
}

// A router takes "unreachable" from a leader for a try that went astray, and would keep the item's next attempt for seconds.
func TestABarNeverSaysThatItsLeaderIsUnreachable(t *testing.T) {
	d := openDoor(t)
	var bar wire.Refusal
	d.with(func() {
		d.intercept = func(r *wire.Request) *wire.Reply {
			if r.Hash == hashOf("bob") && r.Kind == wire.Request_WRITE {
				return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_UNREACHABLE}
			}
			bar = max(bar, r.Bar)
			return nil
		}
	})
	d.call("BatchWriteItem", putBoth, "X-Heatsink-Request-Id", "mine").is(`{'UnprocessedItems':{'players':[` + putBobEntry + `]}}`)
	d.with(func() {
		if bar != wire.Refusal_BUSY {
			t.Errorf("the bar says %v", bar)
		}
	})
}

// An SDK counts only its own attempts. A load balancer that has lost the answer sends the first one again, as it is.
func TestACopyOfAnSDKsFirstAttemptCallsNoWrittenItemUnprocessed(t *testing.T) {
	d := openDoor(t)
	first := []string{"amz-sdk-invocation-id", "one", "amz-sdk-request", "attempt=1; max=4"}
	d.call("BatchWriteItem", putBoth, first...).is(`{'UnprocessedItems':{}}`)
	d.with(func() { d.hot[hashOf("ann")] = true })
	d.call("BatchWriteItem", putBoth, first...).is(`{'UnprocessedItems':{}}`)
}

// An SDK sets its clock by the answers that it gets, so an earlier attempt that is still on its way can have a later date.
func TestAnSDKsRetryBarsAnAttemptThatIsDatedAfterIt(t *testing.T) {
	d := openDoor(t)
	attempt := func(n string) answer {
		return d.call("BatchWriteItem", putBoth, "amz-sdk-invocation-id", "one", "amz-sdk-request", "attempt="+n)
	}
	d.with(func() { d.hot[hashOf("bob")] = true })
	attempt("2").is(`{'UnprocessedItems':{'players':[` + putBobEntry + `]}}`)
	d.with(func() { clear(d.hot) })
	d.skew += time.Minute
	attempt("1")
	d.call("GetItem", getBob).is(`{}`)
}

// A router that still knows a table's predecessor asks that one, which can't tell what its successor has written.
func TestAnItemWhoseTableSeemsGoneIsNotCalledUnprocessed(t *testing.T) {
	d := openDoor(t)
	const id, value = "X-Heatsink-Request-Id", "mine"
	const both = `{'RequestItems':{'players':[` + putAnnEntry + `],'bags':[{'PutRequest':{'Item':{'pk':{'S':'bob'},'sk':{'N':'1'}}}}]}}`
	d.call("BatchWriteItem", both, id, value).is(`{'UnprocessedItems':{}}`)
	d.with(func() {
		d.intercept = func(r *wire.Request) *wire.Reply {
			if r.Hash != hashOf("bob") {
				return nil
			}
			return &wire.Reply{Status: wire.Reply_NO_TABLE}
		}
	})
	d.call("BatchWriteItem", both, id, value).fails(500, "InternalServerError", "")
}

// A loader that is throttled has few attempts to spend, and its first is often refused whole.
func TestARetryOfABatchLeavesUnprocessedWhatNoAttemptHasWritten(t *testing.T) {
	d := openDoor(t)
	d.with(func() { d.hot[hashOf("bob")] = true })
	d.call("BatchWriteItem", putBoth, "amz-sdk-invocation-id", "one", "amz-sdk-request", "attempt=2; max=3").
		is(`{'UnprocessedItems':{'players':[` + putBobEntry + `]}}`)
}

func TestARetryOfABatchIsNotUnknownForWantOfABar(t *testing.T) {
	retry := func(t *testing.T, bob func(d *door, r *wire.Request) *wire.Reply) {
		d := openDoor(t)
		d.with(func() {
			d.intercept = func(r *wire.Request) *wire.Reply {
				if r.Hash != hashOf("bob") {
					return nil
				}
				return bob(d, r)
			}
		})
		d.call("BatchWriteItem", putBoth, "amz-sdk-invocation-id", "one", "amz-sdk-request", "attempt=2; max=3").
			is(`{'UnprocessedItems':{'players':[` + putBobEntry + `]}}`)
	}
	t.Run("though its repeats wait for as long as they may", func(t *testing.T) {
		retry(t, func(d *door, r *wire.Request) *wire.Reply {
			if r.Kind == wire.Request_WRITE {
				time.Sleep(time.Until(d.deadline) * 3 / 4)
				return overBudget
			} else if time.Until(d.deadline) < 100*time.Millisecond {
				return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_UNREACHABLE}
			}
			return nil
		})
	})
	t.Run("though they have made its key hot", func(t *testing.T) {
		bars := 0
		retry(t, func(_ *door, r *wire.Request) *wire.Reply {
			if r.Kind == wire.Request_PROBE {
				bars++
			}
			if bars < 2 {
				return hotKeyReply
			}
			return nil
		})
	})
}

func TestABatchWithAHotKeyIsNotUnknownThoughItsBarIsTurnedAway(t *testing.T) {
	d := openDoor(t)
	bars := 0
	d.with(func() {
		d.hot[hashOf("bob")] = true
		d.intercept = func(r *wire.Request) *wire.Reply {
			if r.Bar != 0 {
				if bars++; bars == 1 {
					return hotKeyReply
				}
			}
			return nil
		}
	})
	d.call("BatchWriteItem", putBoth, "amz-sdk-invocation-id", "one", "amz-sdk-request", "attempt=1; max=3").
		is(`{'UnprocessedItems':{'players':[` + putBobEntry + `]}}`)
}

func TestARetryOfABatchEndsThoughAnItemThatItHasWrittenIsRefused(t *testing.T) {
	d := openDoor(t)
	d.call("BatchWriteItem", putBoth, "amz-sdk-invocation-id", "one", "amz-sdk-request", "attempt=1; max=10").is(`{'UnprocessedItems':{}}`)
	d.with(func() { d.hot[hashOf("ann")] = true })
	d.call("BatchWriteItem", putBoth, "amz-sdk-invocation-id", "one", "amz-sdk-request", "attempt=2; max=10").is(`{'UnprocessedItems':{}}`)
}

func TestARefusedItemCountsAsWrittenOnlyIfItsIDWroteTheSame(t *testing.T) {
	d := openDoor(t)
	const id = "X-Heatsink-Request-Id"
	d.call("PutItem", `{'TableName':'players','Item':{'pk':{'S':'ann'},'gold':{'N':'7'}}}`, id, "other").is(`{}`)
	d.call("BatchWriteItem", putBoth, id, "same").is(`{'UnprocessedItems':{}}`)
	d.with(func() { d.hot[hashOf("ann")] = true })
	d.call("BatchWriteItem", putBoth, id, "other").fails(500, "InternalServerError", "")
	d.call("BatchWriteItem", `{'ReturnConsumedCapacity':'TOTAL',`+putBoth[1:], id, "same").
		is(`{'UnprocessedItems':{},'ConsumedCapacity':[{'TableName':'players','CapacityUnits':2}]}`)
}
