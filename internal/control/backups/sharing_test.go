package backups

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/bucket/buckettest"
	"heatsink/internal/control/controller"
	"heatsink/internal/data/keyspace"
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
					time.Sleep(patience)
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
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body) // or the server would never notice that the caller has gone
		<-r.Context().Done()
	}))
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

// A readingAgent fails, as a node does, once the backup's files are gone.
type readingAgent struct {
	slowAgent
	folder string
	calls  atomic.Int64
}

func (a *readingAgent) Load(ctx context.Context, r *wire.LoadRequest, _ ...grpc.CallOption) (*wire.LoadResult, error) {
	a.calls.Add(1)
	if _, err := os.Stat(a.folder); err != nil {
		return nil, err
	}
	return a.slowAgent.Load(ctx, r)
}

// D124. The deleting cluster sees just what it would with no restore.
func TestARestoreThatCannotAnnounceItselfStopsIfItsBackupIsDeleted(t *testing.T) {
	withSets(t, Schedule{}, func(c *setCluster) {
		c.agents = &c.agent
		backup := c.startBackup()
		c.finishThroughElections("backup")
		other, agent := newCluster(c.T), &readingAgent{folder: c.inStore("data/" + backup.Id)}
		other.store, other.agents = c.store, agent
		c.check(os.WriteFile(c.inStore("restores"), nil, 0o600)) // in its folder's way
		other.startRestore(backup)
		wantStopped := func(m *Manager) {
			time.Sleep(time.Minute)
			calls := agent.calls.Load()
			time.Sleep(time.Hour)
			c.check(m.decide(c.Context(), func(s *controller.Controller, _ time.Duration) error {
				table, err := s.DescribeTable("copy")
				if err != nil || table.Status != wire.Table_CREATING || s.Routes("copy").Table != nil || m.Problem(table.Id) != wire.BackupWasDeleted || agent.calls.Load() != calls {
					t.Errorf("after %d more loads, the table is %v, and held up by %q: %v", agent.calls.Load()-calls, table, m.HeldUp(), err)
				}
				return nil
			}))
		}
		other.term(func(m *Manager) {
			time.Sleep(5 * time.Second)
			c.term(func(m *Manager) {
				_, err := m.Delete(c.Context(), c.origin(), &wire.BackupDeletion{Table: backup.Table, Id: backup.Id})
				c.check(err)
				time.Sleep(time.Second)
			})
			wantStopped(m)
		})
		other.term(func(m *Manager) {
			wantStopped(m)
			c.check(m.decide(c.Context(), func(s *controller.Controller, now time.Duration) error {
				_, err := s.DeleteTable(now, other.origin().Call, "copy")
				return err
			}))
			if time.Sleep(5 * time.Second); len(m.HeldUp()) > 0 || other.recordsOfJobs() > 0 {
				t.Errorf("once the table is deleted, it is held up by %q", m.HeldUp())
			}
		})
	})
}

// D342. A notice of release 0.4 is empty, so only its date changes.
func TestNoStoresClockDecidesWhetherARestoreIsUnderWay(t *testing.T) {
	for _, ahead := range []time.Duration{-11 * time.Minute, -400 * day, 0, 400 * day} {
		for _, empty := range []bool{false, true} {
			withSets(t, Schedule{}, func(c *setCluster) {
				name := c.startBackup()
				c.finishThroughElections("backup")
				announce := func() {
					c.check(c.store.Announce(c.Context(), archive.Restore{Backup: name.Id, Job: 7}))
					path := c.inStore("restores/" + name.Id + "." + keyspace.Format(7))
					if empty {
						c.check(os.Truncate(path, 0))
					}
					c.check(os.Chtimes(path, time.Time{}, time.Now().Add(ahead)))
				}
				deletion := func(m *Manager) error {
					_, err := m.Delete(c.Context(), c.origin(), &wire.BackupDeletion{Table: name.Table, Id: name.Id})
					return err
				}
				c.term(func(m *Manager) {
					time.Sleep(time.Second) // so that this never coincides with the manager's own look
					for minute := range 30 {
						announce()
						if err := deletion(m); status.Code(err) != codes.FailedPrecondition {
							c.Fatalf("with the store's clock ahead by %v, after %d minutes of the restore: %v", ahead, minute, err)
						}
						time.Sleep(markEvery)
					}
					announce() // and its cluster is lost
					time.Sleep(patience + markEvery)
				})
				c.term(func(m *Manager) { c.check(deletion(m)) })
			})
		}
	}
}
