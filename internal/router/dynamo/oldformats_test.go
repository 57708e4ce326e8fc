package dynamo

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestATableThatRelease02RestoredRejectsEarlierUUIDs(t *testing.T) {
	d, restored := openDoor(t), time.Now().Add(-time.Hour)
	d.with(func() {
		meta := d.tables["players"].meta
		meta.CreatedMs, meta.Restore = restored.UnixMilli(), &wire.Restore{Stage: wire.Restore_DONE, Backup: &wire.BackupName{Table: "players"}}
	})
	d.interceptWith(func(*wire.Request) *wire.Reply { return &wire.Reply{Status: wire.Reply_DONE} })
	d.call("PutItem", putAnn, ownIDHeader, uuidDated(restored.Add(-time.Minute))).fails(400, "ValidationException", "before the table was restored")
	d.call("PutItem", putAnn, ownIDHeader, uuidDated(time.Now())).is(`{}`)
}
