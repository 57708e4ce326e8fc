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

func (d *door) restoredAt(created time.Time, restore *wire.Restore) {
	d.with(func() {
		meta := d.tables["players"].meta
		meta.CreatedMs, meta.Restore, restore.Stage = created.UnixMilli(), restore, wire.Restore_DONE
	})
}

func TestATableThatWasRestoredWithoutRequestIDsRefusesWritesFor25Minutes(t *testing.T) {
	const own, sdks, count = "X-Heatsink-Request-Id", "amz-sdk-invocation-id", "amz-sdk-request"
	d, created := openDoor(t), time.Now().Add(-10*time.Minute)
	refused := func(a answer) {
		a.fails(503, "ServiceUnavailable", "restored without all the request IDs of its writes")
		a.fails(503, "ServiceUnavailable", created.Add(25*time.Minute).UTC().Format(time.RFC3339))
	}

	d.restoredAt(created, new(wire.Restore))
	for _, d.skew = range []time.Duration{0, 10 * time.Minute} {
		refused(d.call("UpdateItem", payAnn))
		refused(d.call("UpdateItem", payAnn, own, "mine"))
		refused(d.call("UpdateItem", payAnn, own, "mine", sdks, "a", count, "attempt=1; max=3"))
		refused(d.call("UpdateItem", payAnn, sdks, "a"))
		refused(d.call("UpdateItem", payAnn, sdks, "a", count, "attempt=1; max=3"))
		refused(d.call("UpdateItem", payAnn, sdks, "a", count, "attempt=2; max=3"))
		refused(d.call("BatchWriteItem", putBoth, own, "mine"))
		refused(d.call("TransactWriteItems", `{'TransactItems':[{'Put':`+putAnn+`}]}`))
	}
	d.skew = 0
	d.call("GetItem", getAnn).is(`{}`)

	d.restoredAt(created, &wire.Restore{HasAllIds: true})
	d.call("UpdateItem", payAnn, own, "first").is(`{'Attributes':{'gold':{'N':'1'}}}`)

	created = time.Now().Add(-26 * time.Minute)
	d.restoredAt(created, new(wire.Restore))
	d.call("UpdateItem", payAnn, own, "second").is(`{'Attributes':{'gold':{'N':'2'}}}`)
	d.skew = -10 * time.Minute // it was signed in time, and held up
	refused(d.call("UpdateItem", payAnn, own, "late"))
}

func TestATableThatWasRestoredWithoutRequestIDsRejectsEarlierUUIDs(t *testing.T) {
	d, created := openDoor(t), time.Now().Add(-time.Hour)
	d.interceptWith(func(*wire.Request) *wire.Reply { return &wire.Reply{Status: wire.Reply_DONE} })
	for _, from := range []string{"players", "saves"} {
		d.restoredAt(created, &wire.Restore{Backup: &wire.BackupName{Table: from}, BarsSet: true})
		for _, dated := range []time.Duration{-time.Minute, 5 * time.Minute} {
			d.call("PutItem", putAnn, ownIDHeader, uuidDated(created.Add(dated))).fails(400, "ValidationException", "before the table was restored")
		}
		d.call("PutItem", putAnn, ownIDHeader, uuidDated(created.Add(6*time.Minute))).is(`{}`)
	}
	d.restoredAt(created, &wire.Restore{HasAllIds: true}) // its partitions have the records
	d.call("PutItem", putAnn, ownIDHeader, uuidDated(created.Add(-time.Minute))).is(`{}`)
}
