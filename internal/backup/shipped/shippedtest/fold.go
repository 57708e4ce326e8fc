// Package shippedtest reads back what has been shipped, in the plainest way, for tests.
package shippedtest

import (
	"context"
	"slices"
	"sort"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// Fold returns a table's items at a second, by key. It holds them all in memory.
func Fold(ctx context.Context, a *archive.Archive, t *wire.ShippedTable, second int64) (map[string]item.Item, error) {
	store, items := shipped.In(a), map[string]item.Item{}
	plan, err := store.Plan(ctx, t, second)
	if err != nil {
		return nil, err
	}
	manifest, err := a.Manifest(ctx, plan.Base)
	if err != nil {
		return nil, err
	}
	for _, segment := range manifest.Segments {
		for _, file := range segment.Files {
			packed, err := a.Items(ctx, plan.Base.Id, file)
			if err != nil {
				return nil, err
			}
			for e, rest, ok := packed.Cut(); ok; e, rest, ok = rest.Cut() {
				items[string(e.Key)] = e.Item
			}
		}
	}
	var rows []*wire.HistoryRow
	for _, section := range plan.Sections {
		more, err := store.Rows(ctx, section)
		if err != nil {
			return nil, err
		}
		rows = append(rows, more...)
	}
	sort.Slice(rows, func(i, j int) bool { return rows[i].TimestampUs < rows[j].TimestampUs })
	for _, row := range rows {
		segment := manifest.Segments[slices.IndexFunc(manifest.Segments, func(s *wire.BackupSegment) bool { return s.Last >= row.Hash })]
		switch {
		case !shipped.Applies(row, segment, second):
		case len(row.Item) == 0:
			delete(items, string(row.Key))
		default:
			items[string(row.Key)] = row.Item
		}
	}
	return items, nil
}
