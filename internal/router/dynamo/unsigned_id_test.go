package dynamo

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

// openExposedDoor has neither TLS nor its operator's word that the network is private.
func openExposedDoor(t *testing.T) *door {
	t.Parallel()
	return startDoorAsGiven(t, Config{}, func(*Server) {})
}

// "A request that is captured or delayed never applies twice, however it is altered".
// boto3 adds amz-sdk-invocation-id after it has signed, as this does.
func TestACapturedWriteWhoseIDWasNotSignedAppliesOnce(t *testing.T) {
	d := openExposedDoor(t)
	var captured http.Header
	d.alter = func(r *http.Request) {
		r.Header.Set("Amz-Sdk-Invocation-Id", "4d7b3127-2d4e-4b92-96cc-b92302cafeb3")
		captured = r.Header.Clone()
	}
	for _, wayOut := range []string{"TLS", "X-Heatsink-Request-Id", "boto3", "--private-network"} {
		d.call("UpdateItem", payAnn).fails(400, "ValidationException", wayOut)
	}
	d.alter = func(r *http.Request) { // it needs no secret
		r.Header = captured.Clone()
		r.Header.Del("Amz-Sdk-Invocation-Id")
	}
	d.call("UpdateItem", payAnn).fails(400, "ValidationException", "signed request ID")
	d.alter = nil
	d.call("GetItem", getAnn).is(`{}`)
}

func TestEveryKindOfWriteNeedsASignedIDWhereItCanBeCaptured(t *testing.T) {
	d := openExposedDoor(t)
	for call, body := range map[string]string{
		"PutItem": putAnn, "UpdateItem": payAnn, "DeleteItem": getAnn,
		"BatchWriteItem": `{'RequestItems':{'players':[{'PutRequest':{'Item':{'pk':{'S':'ann'}}}}]}}`,
	} {
		d.alter = nil
		d.call(call, body).fails(400, "ValidationException", "signed request ID")
		d.call(call, body, "X-Heatsink-Request-Id", "unsigned").fails(400, "ValidationException", "signed request ID")
		d.alter = func(r *http.Request) {
			d.signer.SignWrite(r.Header, d.address, dynamoDB+call, call, []byte(strings.ReplaceAll(body, "'", `"`)), time.Now())
		}
		if got := d.call(call, body); got.status != http.StatusOK {
			t.Errorf("%s with a signed ID: %s", call, got.body)
		}
	}
}

func TestAWriteWithoutASignedIDIsServedOnAPrivateNetwork(t *testing.T) {
	t.Parallel()
	d := startDoorAsGiven(t, Config{PrivateNetwork: true, AcceptWritesWithoutID: true}, func(*Server) {})
	d.call("UpdateItem", payAnn).is(`{'Attributes':{'gold':{'N':'1'}}}`)
	for range 2 {
		d.call("UpdateItem", payAnn, "Amz-Sdk-Invocation-Id", "unsigned").is(`{'Attributes':{'gold':{'N':'2'}}}`)
	}
}

func TestEveryKindOfWriteNeedsAnIDByDefault(t *testing.T) {
	t.Parallel()
	d := startDoorAsGiven(t, Config{PrivateNetwork: true}, func(*Server) {})
	writes := map[string]string{
		"PutItem": putAnn, "UpdateItem": payAnn, "DeleteItem": getAnn, "BatchWriteItem": putBoth, "TransactWriteItems": actions(`{'Put':` + putAnn + `}`),
	}
	for call, body := range writes {
		d.call(call, body).fails(400, "ValidationException", "--accept-writes-without-id")
		d.call("GetItem", getAnn).is(`{}`)
	}
	for call, body := range writes {
		if got := d.call(call, body, sdkIDHeader, call); got.status != http.StatusOK {
			t.Errorf("%s with an ID: %s", call, got.body)
		}
	}
	d.call("TransactWriteItems", `{'ClientRequestToken':'only','TransactItems':[`+giveSword+`]}`).is(`{}`)
}
