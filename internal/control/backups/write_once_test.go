package backups

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/bucket"
	"heatsink/internal/rpc/wire"
)

// A writeOnce bucket lets no object be replaced or deleted for some time after it was written.
type writeOnce struct {
	bucket.Bucket
	retention time.Duration
	dateMs    func() int64
	writtenMs sync.Map
}

func (b *writeOnce) check(name string) error {
	if at, exists := b.writtenMs.Load(name); exists && b.dateMs()-at.(int64) < b.retention.Milliseconds() {
		return errors.New("retained")
	}
	return nil
}

func (b *writeOnce) Put(ctx context.Context, name string, data []byte) error {
	if err := b.check(name); err != nil {
		if stored, _ := b.Get(ctx, name); !bytes.Equal(stored, data) {
			return err
		}
		return nil
	}
	b.writtenMs.Store(name, b.dateMs())
	return b.Bucket.Put(ctx, name, data)
}

func (b *writeOnce) Delete(ctx context.Context, name string) error {
	if err := b.check(name); err != nil {
		return err
	}
	return b.Bucket.Delete(ctx, name)
}

func TestAScheduleGoesOnInABucketThatKeepsSetsForLongerThanItDoes(t *testing.T) {
	withSets(t, Schedule{Every: day, Keep: 2 * day}, func(c *setCluster) {
		b, err := bucket.Open(c.Context(), c.store.url)
		c.check(err)
		c.store.Archive = archive.In(&writeOnce{Bucket: b, retention: 4 * day, dateMs: c.dateMs.Load})
		c.elect(func(s *Sets) {
			c.after(s, 0)
			for today := uint64(1); today <= 12; today++ {
				sets := c.after(s, day)
				for range 8 { // time for each refused deletion to be given up
					c.waited.Add(int64(patience))
					sets = c.after(s, 0)
				}
				newest := sets[len(sets)-1]
				if newest.Number != today || newest.Status != wire.BackupSet_AVAILABLE || newest.Schedule != sets[0].Schedule {
					c.Fatalf("on day %d the sets are %v", today, sets)
				}
				// Marking a set as being deleted renews its summary's retention, once.
				if slices.ContainsFunc(sets, func(set *wire.BackupSet) bool {
					return set.Number+5 < today && set.Status != wire.BackupSet_DELETING || set.Number+9 < today
				}) {
					c.Fatalf("on day %d a set has outlived the bucket's retention: %v", today, sets)
				}
			}
		})
	})
}

// H680. The schedule begins another such deletion as soon as it has given one up.
func TestADeletionThatTheBucketRefusesGivesWayToAnOperatorsBackup(t *testing.T) {
	for _, tables := range []int{0, 2} {
		withSets(t, Schedule{Every: day, Keep: day}, func(c *setCluster) {
			b, err := bucket.Open(c.Context(), c.store.url)
			c.check(err)
			c.store.Archive = archive.In(&writeOnce{Bucket: b, retention: 30 * day, dateMs: c.dateMs.Load})
			c.elect(func(s *Sets) {
				c.addTables(s, tables)
				for range 4 {
					c.after(s, day)
					c.waited.Add(int64(patience))
					c.after(s, 0)
				}
				if set, _, _ := s.current(c.Context()); set.GetStatus() != wire.BackupSet_DELETING {
					c.Fatalf("control is working on %v", set)
				}
				id := c.create(s)
				c.after(s, 0)
				if set, err := c.store.Set(c.Context(), id); err != nil || set.Status != wire.BackupSet_AVAILABLE {
					c.Fatalf("the operator's set is %v: %v", set, err)
				}
			})
		})
	}
}
