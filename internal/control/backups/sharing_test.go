package backups

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
