package dynamo

import (
	"net/http"
	"strings"
	"testing"

	"heatsink/internal/lab/knownbug"
)

// INTERFACE.md: "rejected: 400 with DynamoDB's own error type … no effect; don't retry".
func TestABatchThatIsRejectedHasWrittenNothing(t *testing.T) {
	if knownbug.Fails(t, "D13") {
		return
	}
	d := openDoor(t)
	const id, value = "X-Heatsink-Request-Id", "used"
	d.call("PutItem", `{'TableName':'players','Item':{'pk':{'S':'ann'},'gold':{'N':'7'}}}`, id, value).is(`{}`)
	batch := d.call("BatchWriteItem", putBoth, id, value)
	if bob := d.call("GetItem", getBob); batch.status == http.StatusBadRequest && bob.body != `{}` {
		t.Errorf("the batch got 400 %s\nand yet it wrote %s", batch.body, bob.body)
	}
}

// Half a surrogate pair is what JavaScript sends for a name that was cut short in an emoji. Each becomes U+FFFD, so two keys become one.
func TestKeysThatAreNotUnicodeDoNotOverwriteEachOther(t *testing.T) {
	if knownbug.Fails(t, "D12") {
		return
	}
	d := openDoor(t)
	if d.call("PutItem", `{'TableName':'players','Item':{'pk':{'S':'ann\ud83d'},'owner':{'S':'first'}}}`).status == http.StatusBadRequest {
		return // a rejection loses nothing
	}
	d.call("PutItem", `{'TableName':'players','Item':{'pk':{'S':'ann\ud83e'},'owner':{'S':'second'}}}`)
	if got := d.call("GetItem", `{'TableName':'players','Key':{'pk':{'S':'ann\ud83d'}},'ConsistentRead':true}`); !strings.Contains(got.body, "first") {
		t.Errorf("the first key's acknowledged item is now %s", got.body)
	}
}
