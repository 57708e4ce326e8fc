package dynamo

import (
	"net/http"
	"testing"

	"heatsink/internal/lab/knownbug"
)

// INTERFACE.md: "A request that is captured or delayed never applies twice, however it is altered".
// boto3 adds amz-sdk-invocation-id after it has signed, as this does.
func TestACapturedWriteWhoseIDWasNotSignedAppliesOnce(t *testing.T) {
	if knownbug.Fails(t, "D14") {
		return
	}
	d := openDoor(t)
	var captured http.Header
	d.alter = func(r *http.Request) {
		r.Header.Set("Amz-Sdk-Invocation-Id", "4d7b3127-2d4e-4b92-96cc-b92302cafeb3")
		captured = r.Header.Clone()
	}
	d.call("UpdateItem", payAnn).is(`{'Attributes':{'gold':{'N':'1'}}}`)
	d.alter = func(r *http.Request) { // it needs no secret
		r.Header = captured.Clone()
		r.Header.Del("Amz-Sdk-Invocation-Id")
	}
	d.call("UpdateItem", payAnn)
	d.alter = nil
	d.call("GetItem", getAnn).is(`{'Item':{'pk':{'S':'ann'},'gold':{'N':'1'}}}`)
}
