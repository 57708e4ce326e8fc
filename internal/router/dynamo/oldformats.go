package dynamo

import (
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

var errIDBeforeRestore = rejection(kindValidation,
	"The request ID is a UUIDv7 from before the table was restored without its request IDs, so its result may have been forgotten. This attempt had no effect; an earlier one may have")

// checkRestoredBy02 rejects a UUIDv7 whose write release 0.2 may have restored. Later releases tell the partitions which those are, as they load them.
// If control has since set the table's bars, it has dated them at its creation.
func checkRestoredBy02(meta *wire.Table, write *wire.Request) error {
	r := meta.Restore
	if r.GetBackup().GetTable() != meta.Name || r.BarsSet && r.UnrecordedMs != meta.CreatedMs {
		return nil
	}
	if date, ok := latecopy.UUIDDate(write.RequestId, write.RandomId); ok && int64(date) <= meta.CreatedMs+latecopy.MaxUUIDLeadMs {
		return errIDBeforeRestore
	}
	return nil
}
