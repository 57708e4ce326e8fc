package backups

import (
	"context"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/bucket/buckettest"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

func (c *cluster) inStore(name string) string {
	return filepath.Join(strings.TrimPrefix(c.store.url, "file://"), name)
}

func TestAMarkThatCouldNotBeWrittenIsTriedAgain(t *testing.T) {
	withSets(t, Schedule{Every: day}, func(c *setCluster) {
		c.elect(func(s *Sets) {
			set := c.after(s, 0)[0]
			c.check(os.WriteFile(c.inStore("restoring"), nil, 0o600)) // in its folder's way
			_, err := s.m.Restore(c.Context(), c.origin(), 1, &wire.RestoreRequest{Backup: c.firstBackup(set), Table: "copy"})
			c.check(err)
			time.Sleep(6 * time.Second)
			c.check(os.Remove(c.inStore("restoring")))
			time.Sleep(3 * time.Second)
			if mark, err := c.store.RestoringMark(c.Context(), set.Id); mark == "" {
				c.Error("the set has no mark: ", err)
			}
		})
	})
}

func TestNothingIsDeletedWhileAnotherClusterRestoresIt(t *testing.T) {
	for _, lost := range []bool{false, true} {
		withSets(t, Schedule{}, func(c *setCluster) {
			c.elect(func(s *Sets) {
				id := c.create(s)
				backup, other := c.firstBackup(c.after(s, 0)[0]), newCluster(c.T)
				other.store = c.store
				other.startRestore(backup)
				other.term(func(*Manager) { time.Sleep(500 * time.Millisecond) })
				_, ofSet := s.Delete(c.Context(), c.origin(), id)
				_, ofBackup := s.m.Delete(c.Context(), c.origin(), &wire.BackupDeletion{Table: backup.Table, Id: backup.Id})
				if status.Code(ofSet) != codes.FailedPrecondition || status.Code(ofBackup) != codes.FailedPrecondition {
					c.Fatalf("deleting the set: %v; deleting the backup: %v", ofSet, ofBackup)
				}
				if lost {
					announced, _ := filepath.Glob(c.inStore("restores/*"))
					c.check(os.Chtimes(announced[0], time.Time{}, time.Now().Add(-patience-time.Second)))
				} else {
					other.finishThroughElections("restore")
				}
				_, err := s.Delete(c.Context(), c.origin(), id)
				c.check(err)
			})
		})
	}
}

func TestAnOldCatalogBringsBackNoDeletedBackup(t *testing.T) {
	withSets(t, Schedule{}, func(c *setCluster) {
		name := c.startBackup()
		old := maps.Clone(c.catalog)
		c.finishThroughElections("backup")
		c.check(c.store.Delete(c.Context(), name))
		c.catalog = old
		c.term(func(m *Manager) {
			if list, err := m.List(c.Context(), new(wire.ListBackupsRequest)); err != nil || len(list.Backups) > 0 {
				c.Errorf("it lists %v: %v", list, err)
			}
		})
		c.finishThroughElections("old job")
		c.wantBackups(0)
		if files, _ := os.ReadDir(c.inStore("data/" + name.Id)); len(files) > 0 {
			c.Errorf("it has written %v", files)
		}
	})
}

func TestARestoreEndsThoughTheStoreLeavesWritesUnanswered(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer server.Close()
	for name, value := range buckettest.Credentials {
		t.Setenv(name, value)
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	store, err := OpenStore(t.Context(), "s3://vault?endpoint="+server.URL)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err = NewManager(store, nil, nil).announcing(ctx, &wire.BackupJob{Backup: new(wire.Backup)}, func() error { return nil })
	if err != nil || ctx.Err() != nil {
		t.Error(err, ctx.Err())
	}
}

func TestAScheduleKeepsTheBackupsOfATableThatNobodyDeleted(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		withSets(t, Schedule{Every: day, Keep: day}, func(c *setCluster) {
			c.elect(func(s *Sets) { c.after(s, 0) })
			old := maps.Clone(c.catalog)
			c.elect(func(s *Sets) {
				table := c.addTables(s, 1)
				c.after(s, day)
				if deleted {
					old["tombstone/"+keyspace.Format(table.Id)], _ = (&wire.TableTombstone{Id: table.Id}).MarshalVT()
				}
			})
			c.catalog = old
			c.elect(func(s *Sets) {
				for range 3 {
					c.after(s, day)
				}
			})
			if deleted {
				c.wantBackups(1)
			} else {
				c.wantBackups(3) // the newest set, and the one with both tables
			}
		})
	}
}

func TestAScheduleKeepsTheBackupsOfALostTableWhoseNameIsReused(t *testing.T) {
	withSets(t, Schedule{Every: day, Keep: day}, func(c *setCluster) {
		c.elect(func(s *Sets) { c.after(s, 0) })
		old := maps.Clone(c.catalog)
		for _, days := range []int{1, 3} {
			c.catalog = maps.Clone(old)
			c.elect(func(s *Sets) {
				c.addTables(s, 1)
				for range days {
					c.after(s, day)
				}
			})
		}
		c.wantBackups(4) // the newest set, and the one with the lost table
	})
}

func TestNothingIsDeletedUnderARestoreThatCannotAnnounceItself(t *testing.T) {
	if knownbug.Fails(t, "D124", "the set was deleted") {
		return
	}
	withSets(t, Schedule{}, func(c *setCluster) {
		c.elect(func(s *Sets) {
			id := c.create(s)
			backup, other := c.firstBackup(c.after(s, 0)[0]), newCluster(c.T)
			c.check(os.WriteFile(c.inStore("restores"), nil, 0o600)) // in its folder's way
			other.store = c.store
			other.startRestore(backup)
			other.term(func(*Manager) { time.Sleep(500 * time.Millisecond) })
			c.check(os.Remove(c.inStore("restores")))
			if _, err := s.Delete(c.Context(), c.origin(), id); err == nil {
				t.Error("the set was deleted")
			}
		})
	})
}
