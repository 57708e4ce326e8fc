package agent

import (
	"context"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/fold"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// readsInLoad is how many bytes of changes can be read for the work of loading one, which three replicas log and store.
const readsInLoad = 16

func (a *Agent) payForChanges(ctx context.Context, bytes int) error {
	return a.pay(ctx, bytes/readsInLoad)
}

// loadFolded is Load for a restore to a time. It succeeds if it gets through the first segment, so that a split costs no more than in any restore.
func (a *Agent) loadFolded(ctx context.Context, from *archive.Archive, req *wire.LoadRequest) (*wire.LoadResult, error) {
	segments := append([]*wire.BackupSegment{req.Segment}, req.Fold.LaterSegments...)
	host := fold.Host{Forget: a.node.ForgetIDs, Pay: a.payForChanges}
	f := fold.New(shipped.In(from), host, segments, req.Fold.Sections, req.Fold.AtS)

	all := keyspace.Range{First: segments[0].First, Last: segments[len(segments)-1].Last}
	err := a.loadAll(ctx, f.RecentIDs(ctx), all, func(hashes keyspace.Range, ids item.Packed) error {
		return a.node.Load(ctx, req.Table, &wire.LoadCommand{First: hashes.First, Last: hashes.Last, Ids: ids})
	})
	if err != nil {
		return nil, err
	}
	result := new(wire.LoadResult)
	for i, segment := range segments {
		hashes := keyspace.Range{First: segment.First, Last: segment.Last}
		items, err := a.loadSegment(ctx, from, req, segment, func(base fold.Chunks) fold.Chunks { return f.Items(ctx, hashes, base) })
		if err == nil {
			err = a.node.Load(ctx, req.Table, &wire.LoadCommand{First: hashes.First, Last: hashes.Last, Dedup: f.Forgotten()})
		}
		if err != nil && i == 0 {
			return nil, err
		} else if err != nil {
			break // the next call meets it, if it lasts
		}
		result.Items, result.LaterSegments = result.Items+items, uint32(i)
	}
	return result, nil
}
