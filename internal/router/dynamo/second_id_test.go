package dynamo

import (
	"strings"
	"testing"
	"time"
)

func TestAnOwnIDCoversATransactionWhoseSDKMakesUpTokens(t *testing.T) {
	d := openDoor(t)
	const payment = `{'Update':{` + ann + `,'UpdateExpression':'ADD gold :n','ExpressionAttributeValues':{':n':{'N':'1'}}}}`
	for _, token := range []string{"first", "second"} {
		d.call("TransactWriteItems", `{'ClientRequestToken':'`+token+`','TransactItems':[`+payment+`]}`, ownIDHeader, "mine").is(`{}`)
	}
	if got := d.call("GetItem", getAnn); strings.Contains(got.body, `"2"`) {
		t.Errorf("it applied twice: %s", got.body)
	}
}

func paymentOf(gold, token string) string {
	return `{'ClientRequestToken':'` + token + `','TransactItems':[{'Update':{` + ann + `,'UpdateExpression':'ADD gold :n','ExpressionAttributeValues':{':n':{'N':'` + gold + `'}}}}]}`
}

func TestATokenStillCountsBesideAnOwnID(t *testing.T) {
	d := openDoor(t)
	d.call("TransactWriteItems", paymentOf("1", "a"), ownIDHeader, "order").is(`{}`)
	d.call("TransactWriteItems", paymentOf("1", "a"), ownIDHeader, "made up by a hook").is(`{}`)
	d.call("TransactWriteItems", paymentOf("1", "a")).is(`{}`)
	d.call("TransactWriteItems", paymentOf("10", "b"), ownIDHeader, "order").is(`{}`) // another for the same order
	d.call("TransactWriteItems", paymentOf("1", "c"), ownIDHeader, "order").is(`{}`)
	d.call("GetItem", getAnn).is(`{'Item':{'pk':{'S':'ann'},'gold':{'N':'11'}}}`)
}

func TestAnUnsignedIDJoinsNoTokensWhereItCanBeForged(t *testing.T) {
	d := openExposedDoor(t)
	for _, token := range []string{"a", "b"} {
		d.call("TransactWriteItems", paymentOf("1", token), ownIDHeader, "forged").is(`{}`)
	}
	d.call("GetItem", getAnn).is(`{'Item':{'pk':{'S':'ann'},'gold':{'N':'2'}}}`)
}

func TestAnOwnIDKeepsItsDateBesideAToken(t *testing.T) {
	got := openDoor(t).call("TransactWriteItems", paymentOf("1", "a"), ownIDHeader, uuidDated(time.Now().Add(time.Hour)))
	if !strings.Contains(got.body, "UUIDv7 dated more than 5 minutes ahead") {
		t.Errorf("got %d %s", got.status, got.body)
	}
}

func TestAnOwnIDFindsItsTransactionPastAnObstacle(t *testing.T) {
	withObstacles(t, func(d *door, obstruct func() func()) {
		d.call("PutItem", putAnn).is(`{}`)
		d.call("TransactWriteItems", firstPurchase, ownIDHeader, "mine").is(`{}`)
		obstruct()
		d.call("TransactWriteItems", strings.Replace(firstPurchase, "first", "second", 1), ownIDHeader, "mine").is(`{}`)
	})
}
