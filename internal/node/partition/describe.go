package partition

import (
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// Describe says, for an operator, what one item's command does.
func Describe(disk store.Reader, table uint64, cmd *wire.WriteCommand) *wire.LoggedWrite {
	w := &wire.LoggedWrite{Hash: cmd.Hash, Key: cmd.Key, Stored: load(disk, placeOf(table, cmd.Hash, cmd.Key)).item}
	for _, c := range cmd.Commitments {
		if len(c.Reasons) == 0 {
			w.Commits = append(w.Commits, c.Attempt)
		} else {
			w.Cancels = append(w.Cancels, c.Attempt)
		}
	}
	if cmd.Lock != nil {
		w.Prepares, cmd = cmd.Lock.Attempt, preparedIn(cmd.Lock)
	}
	w.Changes, w.Item, w.RequestId = cmd.Change != nil, decodeRow(cmd.Change.GetRow()).item, cmd.RequestId
	if len(cmd.Records) > 0 {
		for r := range recordsIn(cmd) {
			w.Combined = append(w.Combined, r.name[:])
		}
	}
	return w
}
