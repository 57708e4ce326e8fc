package fold

import (
	"context"
	"sort"

	"heatsink/internal/backup/shipped"
	"heatsink/internal/rpc/wire"
)

// readsAtOnce hides a remote store's latency. Each read holds a section, of about a megabyte.
const readsAtOnce = 16

// changes are those that a restore to one second makes to some successive segments of a base.
type changes struct {
	store    *shipped.Store
	pay      func(ctx context.Context, bytes int) error
	segments []*wire.BackupSegment
	sections []*wire.ShippedSection
	second   int64
	after    int64 // those of this second and earlier ones are left out
}

func (c changes) has(row *wire.HistoryRow) bool {
	i := sort.Search(len(c.segments), func(i int) bool { return c.segments[i].Last >= row.Hash })
	return i < len(c.segments) && row.Hash >= c.segments[i].First && shipped.Applies(row, c.segments[i], c.second) && shipped.SecondOf(row.CommitUs) > c.after
}

// each visits, in no order, those in the sections that are wanted when their turn comes.
func (c changes) each(ctx context.Context, wanted func(*wire.ShippedSection) bool, visit func(*wire.HistoryRow) error) error {
	type read struct {
		rows  []*wire.HistoryRow
		bytes int64
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reads, underWay := make(chan read, readsAtOnce), 0
	for left := c.sections; len(left) > 0 || underWay > 0; {
		if len(left) > 0 && underWay < readsAtOnce {
			section := left[0]
			if left = left[1:]; shipped.SecondOf(section.EarliestCommitUs) <= c.second && shipped.SecondOf(section.LatestUs) > c.after && wanted(section) {
				underWay++
				go func() {
					rows, err := c.store.Rows(ctx, section)
					reads <- read{rows, section.Bytes, err}
				}()
			}
			continue
		}
		r := <-reads
		if underWay--; r.err != nil {
			return r.err
		}
		for _, row := range r.rows {
			if !c.has(row) {
				continue
			}
			if err := visit(row); err != nil {
				return err
			}
		}
		if err := c.pay(ctx, int(r.bytes)); err != nil {
			return err
		}
	}
	return nil
}
