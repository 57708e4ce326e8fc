package dynamo

import (
	"strings"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

func TestAnOwnIDCoversATransactionWhoseSDKMakesUpTokens(t *testing.T) {
	if knownbug.Fails(t, "D121", "it applied twice") {
		return
	}
	d := openDoor(t)
	const payment = `{'Update':{` + ann + `,'UpdateExpression':'ADD gold :n','ExpressionAttributeValues':{':n':{'N':'1'}}}}`
	for _, token := range []string{"first", "second"} {
		d.call("TransactWriteItems", `{'ClientRequestToken':'`+token+`','TransactItems':[`+payment+`]}`, ownIDHeader, "mine").is(`{}`)
	}
	if got := d.call("GetItem", getAnn); strings.Contains(got.body, `"2"`) {
		t.Errorf("it applied twice: %s", got.body)
	}
}

func TestAHashThatLooksLikeAUUIDv7OfNextMonthIsAnOrdinaryID(t *testing.T) {
	if !knownbug.Fails(t, "D104", "UUIDv7") {
		openDoor(t).call("PutItem", putAnn, ownIDHeader, uuidDated(time.Now().AddDate(0, 1, 0))).is(`{}`)
	}
}

func TestBotosPaginatorRepeatsNoItemThoughOneIsAddedBeforeIt(t *testing.T) {
	if knownbug.Fails(t, "K22", "want each of 4 once") {
		return
	}
	d := openDoor(t)
	want := d.fill(1, 4, 0)
	wantEachOnce(t, d.readInChunks(botoPaginator, "Query", ofKeyP0, 2, func() {
		d.call("PutItem", `{'TableName':'bags','Item':{'pk':{'S':'p0'},'sk':{'N':'-1'}}}`).is(`{}`)
	}), want)
}
