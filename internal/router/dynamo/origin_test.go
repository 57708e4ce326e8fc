package dynamo

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestASplitThatIsOvertakenByItsRetryDoesNothing(t *testing.T) {
	d := openDoor(t)
	d.with(func() {
		d.intercept = func(r *wire.Request) *wire.Reply {
			answer, retry := d.tables["players"].serve(r), r.CloneVT()
			retry.Bar = wire.Refusal_BUSY
			d.tables["players"].serve(retry)
			return answer
		}
	})
	d.call("Heatsink.SplitPartition", `{'TableName':'players','AtHash':'4000000000000000'}`, "X-Heatsink-Request-Id", "mine").is(`{}`)
	d.with(func() {
		if d.tables["players"].splits != 0 {
			t.Error("it split again")
		}
	})
}

func TestATableThatWasRestoredWithoutRequestIDsRefusesOnlyWhatMayBeARetry(t *testing.T) {
	const own, sdks, count = "X-Heatsink-Request-Id", "amz-sdk-invocation-id", "amz-sdk-request"
	d := openDoor(t)
	barUntil := func(after time.Duration) {
		d.with(func() {
			d.tables["players"].earlier = &wire.EarlierWrites{RetriesUntilMs: time.Now().Add(after).UnixMilli()}
		})
	}
	refused := func(a answer) { a.fails(503, "ServiceUnavailable", "release 0.2") }

	barUntil(5 * time.Minute)
	for _, d.skew = range []time.Duration{0, 10 * time.Minute} { // a fast clock's date is past the bar
		refused(d.call("UpdateItem", payAnn, own, "mine"))
		refused(d.call("UpdateItem", payAnn, own, "mine", sdks, "a", count, "attempt=1; max=3"))
		refused(d.call("UpdateItem", payAnn, sdks, "a"))
		refused(d.call("UpdateItem", payAnn, sdks, "a", count, "attempt=2; max=3"))
		refused(d.call("BatchWriteItem", putBoth, own, "mine"))
	}
	d.skew = 0
	d.call("GetItem", getAnn).is(`{}`)
	d.call("UpdateItem", payAnn).is(`{'Attributes':{'gold':{'N':'1'}}}`)
	d.call("UpdateItem", payAnn, sdks, "b", count, "attempt=1; max=3").is(`{'Attributes':{'gold':{'N':'2'}}}`)

	barUntil(-time.Minute)
	d.call("UpdateItem", payAnn, own, "mine").is(`{'Attributes':{'gold':{'N':'3'}}}`)
	d.skew = -10 * time.Minute // it was signed in time, and held up
	refused(d.call("UpdateItem", payAnn, own, "late"))
}
