package dynamo

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
)

func sdkAttempt(count string) []string {
	return []string{sdkIDHeader, "call", sdkCountHeader, "attempt=" + count + "; max=3"}
}

// writesTo returns each kind of write of one item that has only a pk, by its name in a test. Transactions' names begin with their call's.
func writesTo(table string) map[string]string {
	item := `'Item':{'pk':{'S':'bob'}}`
	put := `{'TableName':'` + table + `',` + item + `}`
	return map[string]string{
		"PutItem":                         put,
		"DeleteItem":                      `{'TableName':'` + table + `','Key':{'pk':{'S':'bob'}}}`,
		"BatchWriteItem":                  `{'RequestItems':{'` + table + `':[{'PutRequest':{` + item + `}}]}}`,
		"TransactWriteItems":              `{'TransactItems':[{'Put':` + put + `}]}`,
		"TransactWriteItems with a token": `{'ClientRequestToken':'mine','TransactItems':[{'Put':` + put + `}]}`,
	}
}

// Nothing stops a held attempt from writing once the obstacle is gone. So no application may have been told that there was none, or that it failed.
func TestAnObstacleIsNoProofThatAWriteHadNoEffect(t *testing.T) {
	const reminder = "This attempt had no effect; an earlier one may have"
	for name, o := range map[string]struct {
		table, kind string
		client      func(*door) *door
	}{
		"a missing table": {"cups", "ResourceNotFoundException", func(d *door) *door { return d }},
		"a misfit":        {"bags", "ValidationException", func(d *door) *door { return d }},
		"a denied key":    {"players", "AccessDeniedException", func(d *door) *door { return d.as(&wire.AccessKey{Tables: []string{"bags"}, Write: true}) }},
		"a date that has passed": {"players", "InvalidSignatureException", func(d *door) *door {
			d.skew = -time.Hour
			return d
		}},
		"a revoked key": {"players", "UnrecognizedClientException", func(d *door) *door {
			d.signer = sigv4.NewSigner("revoked", "a secret")
			return d
		}},
	} {
		for write, body := range writesTo(o.table) {
			t.Run(name+", "+write, func(t *testing.T) {
				d, kind := o.client(openDoor(t)), o.kind
				call, _, _ := strings.Cut(write, " ")
				if o.table == "bags" && call == "TransactWriteItems" {
					kind = "TransactionCanceledException"
				}
				if first := d.call(call, body, sdkAttempt("1")...).fails(400, kind, ""); strings.Contains(first.body, reminder) {
					t.Errorf("a first attempt has none before it, and got %s", first.body)
				}
				d.call(call, body, ownIDHeader, "mine").fails(400, kind, reminder)
				for _, retry := range [][]string{sdkAttempt("2"), append(sdkAttempt("3"), ownIDHeader, "mine"), {phpIDHeader, "call", phpCountHeader, "1/0"}} {
					d.call(call, body, retry...).fails(500, "InternalServerError", kind).has("X-Heatsink-Outcome", "unknown")
				}
			})
		}
	}
}

func TestARetryIsRejectedIfNoAttemptCouldHaveWritten(t *testing.T) {
	d := openDoor(t)
	d.call("GetItem", `{'TableName':'cups','Key':{'pk':{'S':'bob'}}}`, sdkAttempt("2")...).fails(400, "ResourceNotFoundException", "")
	d.call("GetItem", `{'TableName':'bags','Key':{'pk':{'S':'bob'}}}`, sdkAttempt("2")...).fails(400, "ValidationException", "")
	d.call("UpdateItem", `{`+ann+`,'UpdateExpression':'SET SET'}`, sdkAttempt("2")...).fails(400, "ValidationException", "")
}

func TestAnSDKsRetryOfATransactionIsRejectedOnceAnotherTableBarsIt(t *testing.T) {
	withObstacles(t, func(d *door, obstruct func() func()) {
		d.call("PutItem", putAnn).is(`{}`)
		undo := obstruct()
		if rejected := d.call("TransactWriteItems", firstPurchase, sdkAttempt("2")...); rejected.status != 400 || strings.Contains(rejected.body, "earlier") {
			d.t.Errorf("got %d %s", rejected.status, rejected.body)
		}
		undo()
		d.skew = -time.Second
		d.call("TransactWriteItems", firstPurchase, sdkAttempt("1")...)
		d.call("GetItem", getAnn).is(`{'Item':{'pk':{'S':'ann'},'gold':{'N':'1'}}}`)
	})
}

func TestAnSDKsRetryOfACommitGetsItThoughItMeetsAnObstacle(t *testing.T) {
	withObstacles(t, func(d *door, obstruct func() func()) {
		d.call("PutItem", putAnn).is(`{}`)
		d.call("TransactWriteItems", firstPurchase, sdkAttempt("1")...).is(`{}`)
		obstruct()
		d.call("TransactWriteItems", firstPurchase, sdkAttempt("2")...).is(`{}`)
	})
}

func TestBarsInAMisfitsOwnTableRuleNothingOut(t *testing.T) {
	both := actions(`{'Put':{'TableName':'bags','Item':{'pk':{'S':'ann'}}}}`, giveSword)
	d := openDoor(t)
	for _, count := range []string{"2", "3"} { // the last finds a cancellation on record
		d.call("TransactWriteItems", both, sdkAttempt(count)...).fails(500, "InternalServerError", "[ValidationError, None]")
	}
}

func TestAnSDKsRetryOfABatchLeavesNoObstructedItemUnprocessed(t *testing.T) {
	withObstacles(t, func(d *door, obstruct func() func()) {
		d.call("BatchWriteItem", twoTables, sdkAttempt("1")...).is(`{'UnprocessedItems':{}}`)
		obstruct()
		d.call("BatchWriteItem", twoTables, sdkAttempt("2")...).fails(500, "InternalServerError", "obstacle")
	})
	t.Run("deleted meanwhile", func(t *testing.T) {
		d := openDoor(t)
		d.interceptWith(func(r *wire.Request) *wire.Reply {
			if r.Hash != hashOf("bob") {
				return nil
			}
			delete(d.tables, "bags")
			return &wire.Reply{Status: wire.Reply_NO_TABLE}
		})
		d.call("BatchWriteItem", twoTables, sdkAttempt("2")...).fails(500, "InternalServerError", "ResourceNotFoundException")
	})
}

// A leader logs only so many bars that no budget pays for.
func TestEveryMisfitOfAFloodCanBeRejected(t *testing.T) {
	d := openDoor(t)
	d.interceptWith(func(r *wire.Request) *wire.Reply {
		if r.BarUnpaid {
			return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY}
		}
		return nil
	})
	for write, body := range writesTo("bags") {
		call, _, _ := strings.Cut(write, " ")
		for _, headers := range [][]string{sdkAttempt("1"), {ownIDHeader, "mine"}} {
			if got := d.call(call, body, headers...); got.status != 400 {
				t.Errorf("%s: got %d %s", write, got.status, got.body)
			}
		}
	}
}

// D1130. The hot key's table sorts first, and so has the batch's first error.
func TestABatchIsNotThrottledOnTheWordOfADeletedTable(t *testing.T) {
	for name, c := range map[string]struct {
		learns func(d *door, next *fakeTable)
		want   func(answer)
	}{
		"the router learns of the next table": {
			func(d *door, next *fakeTable) { d.tables["players"] = next },
			func(a answer) { a.is(`{'UnprocessedItems':{'bags':[` + putSwordEntry + `]}}`) },
		},
		"it learns nothing": {
			func(*door, *fakeTable) {},
			func(a answer) { a.fails(503, "ServiceUnavailable", "being deleted or replaced") },
		},
		"there is no next table": {
			func(d *door, _ *fakeTable) { delete(d.tables, "players") },
			func(a answer) { a.fails(500, "InternalServerError", "ResourceNotFoundException") },
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := openDoor(t)
			d.with(func() { d.hot[hashOf("bob")] = true })
			d.call("BatchWriteItem", twoTables, sdkAttempt("1")...).is(`{'UnprocessedItems':{'bags':[` + putSwordEntry + `]}}`)
			d.with(func() {
				next := d.tables["players"]
				d.addTable(3, "players", nil)
				d.tables["players"].deleted = true
				d.forgotten = func(string) { c.learns(d, next) }
			})
			c.want(d.call("BatchWriteItem", twoTables, sdkAttempt("2")...))
		})
	}
}

func TestAWriteThatWasRejectedForAnEarlySignatureIsNeverStored(t *testing.T) {
	if knownbug.Fails(t, "D1133", `a copy of the rejected write was stored`) {
		return
	}
	d := openDoor(t)
	var signed http.Header
	d.skew, d.alter = time.Hour, func(r *http.Request) { signed = r.Header.Clone() }
	d.call("PutItem", putAnn, sdkAttempt("1")...).fails(400, "InvalidSignatureException", "not yet current")

	d.date.Hear(clock.Now(), clock.Now(), time.Now().Add(time.Hour).UnixMilli(), 0) // an hour passes
	d.alter = func(r *http.Request) { r.Header = signed }
	if d.call("PutItem", putAnn).status == http.StatusOK {
		t.Error("a copy of the rejected write was stored")
	}
}

// Nothing stops a copy once its date has come.
func TestAWriteWithAnEarlySignatureIsUnknown(t *testing.T) {
	const outcome, warning = "X-Heatsink-Outcome", "can still take effect"
	changes := writesTo("players")
	changes["DeleteTable"] = `{'TableName':'players'}`
	for change, body := range changes {
		t.Run(change, func(t *testing.T) {
			d := openDoor(t)
			call, _, _ := strings.Cut(change, " ")
			d.skew = time.Hour
			for _, headers := range [][]string{sdkAttempt("1"), {ownIDHeader, "mine"}, nil} {
				early := d.call(call, body, headers...).fails(400, "InvalidSignatureException", warning).has(outcome, "unknown")
				if strings.Contains(early.body, "no effect") {
					t.Errorf("got %s", early.body)
				}
			}
			if call != "DeleteTable" {
				d.call(call, body, sdkAttempt("2")...).fails(500, "InternalServerError", warning).has(outcome, "unknown")
			}
			d.skew = -time.Hour // and that stays so
			d.call(call, body, sdkAttempt("1")...).fails(400, "InvalidSignatureException", "expired").has(outcome, "")
		})
	}
}

func TestAnSDKCanCorrectItsClockByTheAnswerToAnEarlySignature(t *testing.T) {
	d := openDoor(t)
	d.skew = time.Hour
	d.call("GetItem", getAnn).fails(400, "InvalidSignatureException", "not yet current").has("X-Heatsink-Outcome", "")
	early := d.call("PutItem", putAnn, sdkAttempt("1")...).fails(400, "InvalidSignatureException", "Signature not yet current")
	date, err := http.ParseTime(early.header.Get("Date"))
	if err != nil {
		t.Fatal(err)
	}
	d.skew = time.Until(date)
	d.call("PutItem", putAnn, sdkAttempt("2")...).is(`{}`)
}
