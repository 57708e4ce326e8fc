package controller

import (
	"testing"

	"heatsink/internal/rpc/wire"
)

func TestOutboxWritesARecordOnceAsItLastWas(t *testing.T) {
	var out outbox
	record := &wire.NodeRecord{Zone: "a"}
	out.put("kept", record)
	record.Zone = "b"
	out.put("gone", record)
	out.delete("gone")

	records := out.take().Records
	var kept wire.NodeRecord
	if err := kept.UnmarshalVT(records["kept"]); err != nil || kept.Zone != "b" {
		t.Errorf("wrote %v, %v", &kept, err)
	}
	if value, listed := records["gone"]; !listed || value != nil {
		t.Errorf("a deleted record is %q, listed %v", value, listed)
	}
	if again := out.take(); len(again.Records) > 0 {
		t.Errorf("wrote %v twice", again.Records)
	}
}
