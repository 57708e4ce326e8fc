package fold

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

// A write's effect must not reach a restored table without what keeps a retry from repeating it. As in a partition, that is its
// record if it is recent, and otherwise its dates. Which of the two depends on our clocks, and either is safe whatever they said.

// mayBeRepeated reports whether routers could still accept a retry, at the fold's second, of a write that was committed then.
func (c changes) mayBeRepeated(commitUs uint64) bool {
	return c.second-shipped.SecondOf(commitUs) <= int64(latecopy.Life.Seconds())
}

// RecentIDs returns those of all the segments' recent changes, as a wire.LoadCommand takes them. Each entry has one log entry's, so that it fits in another.
func (f *Fold) RecentIDs(ctx context.Context) Chunks {
	return inChunks(func(add func(item.Entry) error) error {
		recent := func(s *wire.ShippedSection) bool { return f.changes.mayBeRepeated(s.LatestUs) }
		return f.changes.each(ctx, recent, func(row *wire.HistoryRow) (err error) {
			for ids := row.Ids; err == nil && len(ids) > 0 && f.changes.mayBeRepeated(row.CommitUs); {
				_, n := protowire.ConsumeBytes(ids)
				if n < 0 {
					return fmt.Errorf("%w: a change's request IDs are cut short", archive.ErrDamaged)
				}
				err, ids = add(item.Entry{Hash: row.Hash, Item: ids[:n]}), ids[n:]
			}
			return err
		})
	})
}

// Forgotten returns the dates of the other changes' writes, at least for the segments whose Items have been read.
func (f *Fold) Forgotten() *wire.Dedup { return f.forgotten.CloneVT() }
