package dynamo

import (
	"testing"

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
