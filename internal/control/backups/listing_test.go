package backups

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/bucket"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// A vastBucket takes long over one folder, as if that had a million objects.
type vastBucket struct {
	bucket.Bucket
	folder   string
	listings atomic.Int32
}

const vastListing = 100 * time.Second

func (b *vastBucket) dawdle(ctx context.Context, folder string) error {
	if folder == b.folder {
		b.listings.Add(1)
		wait.For(ctx, vastListing)
	}
	return ctx.Err()
}

func (b *vastBucket) List(ctx context.Context, folder string) (map[string]int64, error) {
	if err := b.dawdle(ctx, folder); err != nil {
		return nil, err
	}
	return b.Bucket.List(ctx, folder)
}

func (b *vastBucket) Names(ctx context.Context, folder string, enough int, prefixes ...string) ([]string, error) {
	names, err := b.Bucket.Names(ctx, folder, enough, prefixes...)
	if err == nil && enough == 0 {
		err = b.dawdle(ctx, folder)
	}
	return names, err
}

func (c *cluster) makeVast(folder string) *vastBucket {
	b := &vastBucket{Bucket: c.store.Bucket(), folder: folder}
	c.store = &Store{archive.In(b), c.store.url}
	return b
}

// asRouter returns the context that a call gets.
func (c *cluster) asRouter() context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), 15*time.Second)
	c.Cleanup(cancel)
	return ctx
}

// H1003.
func TestSetsAreShownHoweverMuchTheStoreHolds(t *testing.T) {
	for _, folder := range []string{"tables", "deleted"} {
		withSets(t, Schedule{}, func(c *setCluster) {
			b := c.makeVast(folder)
			c.elect(func(s *Sets) {
				id := c.create(s)
				time.Sleep(time.Minute)
				c.check(b.Delete(c.Context(), "USED")) // as a bucket's rule may
				c.check(s.m.checkMounted(c.asRouter()))
				sets, err := s.List(c.asRouter())
				c.check(err)
				page, err := s.Describe(c.asRouter(), id, 0)
				c.check(err)
				if set := page.Set; !set.EqualVT(sets[0]) || set.Status != wire.BackupSet_AVAILABLE || len(page.Members) != 1 || (set.Problem != "") != (folder == "deleted") {
					t.Errorf("with %s vast, it is listed as %v, and described as %v", folder, sets, page)
				}
			})
		})
	}
}

// H1003.
func TestAllBackupsAreListedOnceHoweverManyPagesAndCallsThatTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		b := c.makeVast("tables")
		var want []string
		for i := range 7 {
			backup, err := c.store.Seal(t.Context(), &wire.Backup{Id: archive.NewID(int64(10+i), 1), Table: &wire.Table{Name: fmt.Sprint("t", 9-i)}}, []*wire.BackupSegment{{Last: 1<<64 - 1}})
			c.check(err)
			c.check(c.store.Publish(t.Context(), backup))
			want = append(want, backup.Id)
		}
		c.term(func(m *Manager) {
			// A backup is made while the store is being listed, and some are deleted, here and by another cluster.
			_, err := m.List(c.asRouter(), &wire.ListBackupsRequest{Patterns: []string{"*"}})
			if err == nil || !strings.Contains(err.Error(), wire.StillListing) {
				t.Fatalf("the first call ended with %v", err)
			}
			made, err := m.Create(t.Context(), c.origin(), 20, &wire.NewBackup{Table: "players"})
			c.check(err)
			_, err = m.Delete(t.Context(), c.origin(), &wire.BackupDeletion{Table: "t9", Id: want[0]})
			c.check(err)
			c.check(c.store.Delete(t.Context(), &wire.BackupName{Table: "t8", Id: want[1]}))
			c.check(c.store.Delete(t.Context(), &wire.BackupName{Table: "t7", Id: want[2]}))
			want = append(want[3:], made.Id)
			time.Sleep(vastListing)

			var got []string
			for request, more := (&wire.ListBackupsRequest{Patterns: []string{"*"}, Limit: 2}), true; more; time.Sleep(time.Minute) {
				page, err := m.List(c.asRouter(), request)
				c.check(err)
				for _, backup := range page.Backups {
					got = append(got, backup.Id)
				}
				request.After, more = got[len(got)-1], page.More
			}
			if !slices.Equal(got, want) || b.listings.Load() != 1 {
				t.Errorf("%d listings gave %v, want %v", b.listings.Load(), got, want)
			}
		})
	})
}
