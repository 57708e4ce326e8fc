package latecopy

import (
	"time"

	"heatsink/internal/rpc/wire"
)

// A restore loads request IDs with their items, under any name. Only a table that was restored below level 5, or from
// a backup that may lack IDs, holds the effects of writes without them. The rule for such a table reads nothing but
// its own record, which its nodes keep. So it holds though the catalog is lost. See journal/restored-tables.md.

// lacksIDs reports whether a table may have been restored with the effect of a write, and without its ID.
func lacksIDs(t *wire.Table) bool { return t.GetRestore() != nil && !t.Restore.HasAllIds }

// BackupHasAllIDs reports whether a backup has the ID of every write of its items whose signature a router could still accept.
func BackupHasAllIDs(b *wire.Backup) bool {
	return b.HasRequestIds && (!lacksIDs(b.Table) || b.CreatedMs-b.Table.CreatedMs > Life.Milliseconds())
}

// ReadOnlyUntil returns the latest date at which a write whose ID the table lacks can be signed again, or zero if it lacks none.
// The write took effect before the table was created, but its client's clock may have been fast.
func ReadOnlyUntil(t *wire.Table) int64 {
	if !lacksIDs(t) {
		return 0
	}
	return t.CreatedMs + MaxSkewMs + RetrySpanMs
}

// LastUnknownUUID returns the latest date that such a write's ID can have, if that is a UUIDv7. It too is zero if the table lacks none.
func LastUnknownUUID(t *wire.Table) uint64 {
	if !lacksIDs(t) {
		return 0
	}
	return uint64(t.CreatedMs + MaxUUIDLeadMs)
}

// WhyReadOnly is for the operator, and for the clients that are refused. It is empty if the table takes a write that was signed then.
func WhyReadOnly(t *wire.Table, signedMs int64) string {
	until := ReadOnlyUntil(t)
	if until == 0 || signedMs > until {
		return ""
	}
	return "The table was restored without all the request IDs of its writes, so a retry of one could apply twice. It refuses every write that is signed until " +
		time.UnixMilli(until).UTC().Format(time.RFC3339) + ", which is 25 minutes after its restore began. Reads are served"
}
