package partition

import (
	"iter"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"heatsink/internal/data/item"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

// A row that is to be shipped carries the records of its writes, so that a table which is restored to a time can tell their retries.
// A row's ids are one log entry's records, as a packer writes them, after their length. So several rows' can be joined end to end.
//
// A write that changes nothing has a record too, or its retry could take effect. Its row has only its hash and its ids, and so reads as the
// deletion of an item that can't exist. Such rows are in an era of their own, where no stream's reader meets them or is told that they are gone.
const idsEra = math.MaxUint64

// filesIDs reports whether one item's command needs a row even if it changes nothing.
func filesIDs(st *wire.PartitionState, cmd *wire.WriteCommand) bool {
	return st.History.GetShipping() != nil && (len(cmd.RequestId) > 0 && !cmd.Bar || len(cmd.Records) > 0)
}

// idsOf takes one item's command.
func idsOf(cmd *wire.WriteCommand) (ids []byte) {
	if len(cmd.RequestId) > 0 {
		var room [128]byte
		ids = protowire.AppendBytes(ids, new(packer).pack(room[:0], recordOf(cmd)))
	}
	if len(cmd.Records) > 0 {
		ids = protowire.AppendBytes(ids, cmd.Records)
	}
	return ids
}

// recordsInIDs leaves out bars, since one could be loaded over a result.
func recordsInIDs(hash uint64, ids []byte) iter.Seq[record] {
	return func(yield func(record) bool) {
		for len(ids) > 0 {
			packed, n := protowire.ConsumeBytes(ids)
			for r := range recordsIn(&wire.WriteCommand{Hash: hash, Records: packed}) {
				if r.markedUnits&barMark == 0 && !yield(r) {
					return
				}
			}
			ids = ids[n:]
		}
	}
}

// ForgetIDs has a partition that loads the Dedup reject what may be a copy of the writes whose ids these are.
func ForgetIDs(into *wire.Dedup, ids []byte) {
	for r := range recordsInIDs(0, ids) {
		into.ForgottenUuidMs = max(into.ForgottenUuidMs, r.uuidMs)
		if r.signedMs != 0 {
			into.ForgottenSigned = latecopy.AddDates(into.ForgottenSigned, r.signedMs, r.signedMs)
		}
	}
}

// loadIDs keeps the records as if their writes had just been made.
func loadIDs(w store.Writer, st *wire.PartitionState, entries item.Packed) {
	for e, rest, ok := entries.Cut(); ok; e, rest, ok = rest.Cut() {
		for r := range recordsInIDs(e.Hash, e.Item) {
			r.store(w, st)
		}
	}
}
