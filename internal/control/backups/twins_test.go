package backups

import (
	"io/fs"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

// twin is started from a copy of the catalog, shares the store, and keeps its sets for only an hour.
func (c *setCluster) twin(controls ...string) *setCluster {
	twin := &setCluster{cluster: newCluster(c.T), schedule: Schedule{Every: time.Hour, Keep: time.Hour}, controls: controls}
	twin.agents, twin.store, twin.catalog = &twin.quick, c.store, maps.Clone(c.catalog)
	twin.calls = c.calls + 1000
	twin.refound()
	twin.dateMs.Store(c.dateMs.Load())
	return twin
}

func hasSet(sets []*wire.BackupSet, wanted *wire.BackupSet) bool {
	return slices.ContainsFunc(sets, func(set *wire.BackupSet) bool { return set.Id == wanted.Id })
}

func TestACopyOfACatalogAtOtherAddressesDeletesNoEarlierSet(t *testing.T) {
	for third, kept := range map[string]bool{"z": true, "c": false} { // with "c", two of three processes have been replaced
		withSets(t, Schedule{Every: day, Keep: time.Hour}, func(c *setCluster) {
			c.controls = []string{"a", "b", "c"}
			var first *wire.BackupSet
			c.elect(func(s *Sets) { first = c.after(s, 0)[0] })
			twin := c.twin("x", "y", third)
			twin.elect(func(s *Sets) {
				twin.after(s, day)
				if sets := twin.after(s, day); hasSet(sets, first) != kept || len(sets) > 2 {
					t.Errorf("beside %s, the first set should be kept: %t, but the store has %v", third, kept, sets)
				}
			})
		})
	}
}

func TestASetSaysWhichClusterMadeIt(t *testing.T) {
	withSets(t, Schedule{Every: day}, func(c *setCluster) {
		c.controls = []string{"production"}
		c.elect(func(s *Sets) { c.after(s, 0) })
		twin := c.twin("drill")
		twin.elect(func(s *Sets) {
			if sets := twin.after(s, day); len(sets) != 2 || sets[0].Control != "production" || sets[1].Control != "drill" {
				t.Errorf("the sets are %v", sets)
			}
		})
	})
}

func TestACopyOfACatalogAtTheSameAddressesDeletesNoSetOnceItHasSeenItsTwin(t *testing.T) {
	withSets(t, Schedule{Every: day, Keep: time.Hour}, func(c *setCluster) {
		c.elect(func(s *Sets) { c.after(s, 0) })
		c.schedule.Keep = 2 * day // so that only the twin could delete that set
		twin := c.twin()
		twin.elect(func(s *Sets) {
			twin.after(s, 0)
			var theirs []*wire.BackupSet
			c.elect(func(s *Sets) { theirs = c.after(s, day) })
			twin.after(s, 2*day)
			if sets := twin.after(s, day); len(sets) != 3 || !hasSet(sets, theirs[0]) || !hasSet(sets, theirs[1]) {
				t.Errorf("the store had %v, and has %v", theirs, sets)
			}
		})
	})
}

// K12. Nothing tells such a copy from a restart with other flags.
func TestNoScheduleDeletesASetSoonerThanItWasToBeKept(t *testing.T) {
	for keep, keptDays := range map[time.Duration]int{3 * day: 2, 0: 5} {
		withSets(t, Schedule{Every: day, Keep: keep}, func(c *setCluster) {
			var first *wire.BackupSet
			c.elect(func(s *Sets) { first = c.after(s, 0)[0] })
			twin := c.twin()
			twin.schedule.Every = day
			twin.elect(func(s *Sets) {
				for days := 1; days <= 5; days++ {
					twin.after(s, day/2)
					if sets := twin.after(s, day/2); hasSet(sets, first) != (days <= keptDays) {
						t.Errorf("the first set was to be kept for %v, and after %d days the store has %v", keep, days, sets)
					}
				}
			})
		})
	}
}

// files returns what the store holds, with each file's contents.
func (c *cluster) files() map[string]string {
	files, store := map[string]string{}, os.DirFS(c.inStore(""))
	c.check(fs.WalkDir(store, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var data []byte
			data, err = fs.ReadFile(store, name)
			files[name] = string(data)
		}
		return err
	}))
	return files
}

// stuckAtWork returns a set and a single backup that can't go on until the cluster's broken table is mended. The set has another table's backup.
func (c *setCluster) stuckAtWork() (set string, single *wire.BackupName) {
	c.elect(func(s *Sets) {
		table := c.addTables(s, 1)
		c.quick.broken.Store(table.Id)
		set = c.create(s)
		backup, err := s.m.Create(c.Context(), c.origin(), c.dateMs.Add(1), &wire.NewBackup{Table: table.Name})
		c.check(err)
		single = backup.FullName()
		c.after(s, 0)
	})
	return set, single
}

func (c *setCluster) wantStatuses(s *Sets, set string, single *wire.BackupName, want string) {
	c.Helper()
	sets := c.after(s, 0)
	page, err := s.Describe(c.Context(), set, 0)
	c.check(err)
	backup, err := s.m.Describe(c.Context(), single)
	c.check(err)
	list, err := s.m.List(c.Context(), &wire.ListBackupsRequest{Table: single.Table, Patterns: []string{"*"}, After: set[:14] + "-g"})
	c.check(err)
	if len(sets) != 1 || len(list.Backups) != 1 || len(s.HeldUp()) > 0 {
		c.Fatalf("it lists %v and %v, and is held up by %q", sets, list, s.HeldUp())
	}
	for _, got := range [][2]string{
		{sets[0].Status.String(), sets[0].Problem}, {page.Set.Status.String(), page.Set.Problem},
		{backup.Status.String(), backup.Problem}, {list.Backups[0].Status.String(), list.Backups[0].Problem},
	} {
		if got[0] != want || (got[1] != "") != (want == "FAILED") {
			c.Errorf("got %q, want %s", got, want)
		}
	}
}

// K12, D211 and D221. The copy can reach all its nodes, or else gives up on that table. Either way it must leave the store alone.
func TestACopyFinishesNothingThatTheOriginalHadBegun(t *testing.T) {
	for _, controls := range []string{"a", "x"} {
		for _, broken := range []bool{false, true} {
			withSets(t, Schedule{}, func(c *setCluster) {
				c.controls = []string{"a"}
				set, single := c.stuckAtWork()
				twin, before := c.twin(controls), c.files()
				twin.schedule = Schedule{}
				if table := c.quick.broken.Swap(0); broken {
					twin.quick.broken.Store(table)
				}
				twin.elect(func(s *Sets) {
					twin.after(s, 0)
					twin.waited.Store(int64(patience))
					twin.wantStatuses(s, set, single, "FAILED")
					if _, err := s.m.Restore(c.Context(), twin.origin(), 1, &wire.RestoreRequest{Backup: single, Table: "copy"}); status.Code(err) != codes.InvalidArgument {
						t.Errorf("restoring a failed backup: %v", err)
					}
					if after := c.files(); !maps.Equal(after, before) {
						t.Fatalf("the store had %q, and has %q", slices.Sorted(maps.Keys(before)), slices.Sorted(maps.Keys(after)))
					}
					c.elect(func(s *Sets) { c.wantStatuses(s, set, single, "AVAILABLE") })
					twin.wantStatuses(s, set, single, "AVAILABLE")
				})
				twin.elect(func(s *Sets) { twin.after(s, 0) })
				if c.wantBackups(3); twin.catalogHasJobs() {
					t.Error("the copy keeps a job for a backup that the store has")
				}
			})
		}
	}
}

func (c *cluster) catalogHasJobs() (some bool) {
	c.term(func(m *Manager) {
		jobs, err := m.jobs(c.Context())
		c.check(err)
		some = len(jobs) > 0
	})
	return some
}

// D1240. The copy shows as failed what the original is still making, which invites deleting it.
func TestACopyThatDeletesWhatHasFailedLeavesTheOriginalsWork(t *testing.T) {
	withSets(t, Schedule{}, func(c *setCluster) {
		set, single := c.stuckAtWork()
		twin, before := c.twin(), c.files()
		twin.schedule = Schedule{}
		twin.elect(func(s *Sets) {
			twin.wantStatuses(s, set, single, "FAILED")
			_, err := s.Delete(c.Context(), twin.origin(), set)
			c.check(err)
			_, err = s.m.Delete(c.Context(), twin.origin(), &wire.BackupDeletion{Table: single.Table, Id: single.Id})
			c.check(err)
			if sets := twin.after(s, 0); len(sets) > 0 {
				t.Errorf("the sets are %v", sets)
			}
			if _, err := s.m.Describe(c.Context(), single); err != errNotFound {
				t.Errorf("describing the deleted backup: %v", err)
			}
		})
		if twin.catalogHasJobs() {
			t.Error("a job is left")
		}
		if after := c.files(); !maps.Equal(after, before) {
			t.Fatalf("the store had %q, and has %q", slices.Sorted(maps.Keys(before)), slices.Sorted(maps.Keys(after)))
		}
		c.quick.broken.Store(0)
		c.elect(func(s *Sets) { c.wantStatuses(s, set, single, "AVAILABLE") })
	})
}

func TestAScheduleReplacesAFailedSetAtOnceAndLeavesItsFiles(t *testing.T) {
	withSets(t, Schedule{Every: day, Keep: day}, func(c *setCluster) {
		var failed *wire.BackupSet
		c.elect(func(s *Sets) {
			c.after(s, 0)
			c.quick.broken.Store(c.addTables(s, 1).Id)
			failed = c.after(s, day)[1]
		})
		c.quick.broken.Store(0)
		c.refound()
		c.dateMs.Add(1)
		c.elect(func(s *Sets) {
			for _, later := range []time.Duration{0, day, day, day} {
				sets := c.after(s, later)
				if len(sets) != 2 || sets[0].Id != failed.Id || sets[0].Status != wire.BackupSet_FAILED || sets[1].Status != wire.BackupSet_AVAILABLE {
					t.Fatalf("the sets are %v", sets)
				}
			}
		})
		c.wantBackups(3) // the newest set's, and the one that the failed set had finished
	})
}
