package backups

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"heatsink/internal/control/controller"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
	"heatsink/internal/sys/wait"
)

// A quickAgent copies a whole table in a second, unless it is the broken one.
type quickAgent struct {
	slowAgent
	broken atomic.Uint64
}

func (a *quickAgent) Export(ctx context.Context, r *wire.ExportRequest, _ ...grpc.CallOption) (*wire.BackupSegment, error) {
	if r.Table == a.broken.Load() {
		return nil, errors.New("broken")
	}
	wait.For(ctx, time.Second)
	return &wire.BackupSegment{First: r.First, Last: r.Last, Items: 1}, ctx.Err()
}

// A setCluster is a cluster whose date moves only when a test says so.
type setCluster struct {
	*cluster
	quick    quickAgent
	schedule Schedule
	controls []string
	dateMs   atomic.Int64
}

const day = 24 * time.Hour

func withSets(t *testing.T, schedule Schedule, f func(*setCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &setCluster{cluster: newCluster(t), schedule: schedule}
		c.agents = &c.quick
		c.catalog["level"], _ = (&wire.ClusterLevel{Level: uint32(level.Newest)}).MarshalVT()
		c.dateMs.Store(time.Now().UnixMilli())
		f(c)
	})
}

func (c *setCluster) elect(f func(*Sets)) {
	c.term(func(m *Manager) {
		ctx, depose := context.WithCancel(c.Context())
		s := NewSets(m, c.schedule, c.dateMs.Load, c.controls...)
		var running sync.WaitGroup
		running.Go(func() { s.Run(ctx) })
		defer running.Wait()
		defer depose()
		f(s)
	})
}

// after moves the date, lets the work that is due end, and returns the sets.
func (c *setCluster) after(s *Sets, d time.Duration) []*wire.BackupSet {
	c.dateMs.Add(d.Milliseconds())
	time.Sleep(30 * time.Second)
	sets, err := s.List(c.Context())
	c.check(err)
	return sets
}

func (c *setCluster) look(s *Sets, f func(*controller.Controller, time.Duration)) {
	c.check(s.m.decide(c.Context(), func(s *controller.Controller, now time.Duration) error { f(s, now); return nil }))
}

func (c *setCluster) addTables(s *Sets, n int) (last *wire.Table) {
	c.look(s, func(s *controller.Controller, now time.Duration) {
		for i := range n {
			var err error
			last, err = s.CreateTable(now, c.origin().Call, 0, &wire.Table{
				Name: fmt.Sprint("game", i), PartitionKey: &wire.KeyAttribute{Name: "pk", Type: "S"}, Billing: &wire.Billing{ReadUnits: 1, WriteUnits: 1},
				TtlAttribute: "until", DeletionProtection: true,
			})
			c.check(err)
		}
	})
	return last
}

func (c *setCluster) create(s *Sets) string {
	set, err := s.Create(c.Context(), c.origin(), c.dateMs.Add(1), scheduledName)
	c.check(err)
	return set.Id
}

func (c *setCluster) firstBackup(set *wire.BackupSet) *wire.BackupName {
	members, err := c.store.Members(c.Context(), set)
	c.check(err)
	return backupOf(members[0])
}

func (c *setCluster) wantBackups(n int) {
	c.Helper()
	if names, err := c.store.List(c.Context(), ""); len(names) != n || err != nil {
		c.Fatalf("the store has %d backups, want %d: %v", len(names), n, err)
	}
}

func TestASetOutlastsElectionsAndGoesOnWithoutATableThatIsDown(t *testing.T) {
	withSets(t, Schedule{}, func(c *setCluster) {
		c.elect(func(s *Sets) {
			c.quick.broken.Store(c.addTables(s, 60).Id)
			c.create(s)
		})
		for range 8 {
			c.elect(func(s *Sets) {
				time.Sleep(5 * time.Second)
				if _, jobs, _ := s.current(c.Context()); jobs == 0 || jobs > 50 {
					c.Errorf("the set has %d jobs", jobs)
				}
			})
		}
		c.elect(func(s *Sets) {
			if set := c.after(s, 0)[0]; set.Status != wire.BackupSet_CREATING || set.Done != 60 || set.Problem == "" {
				c.Fatal(set)
			}
			c.waited.Store(int64(patience))
			if set := c.after(s, 0)[0]; set.Status != wire.BackupSet_INCOMPLETE || set.Missed != 1 {
				c.Fatal(set)
			}
		})
		c.wantBackups(60)
	})
}

func TestASetThatIsGivenUpLeavesNothing(t *testing.T) {
	withSets(t, Schedule{}, func(c *setCluster) {
		c.elect(func(s *Sets) {
			c.quick.broken.Store(c.addTables(s, 2).Id)
			id := c.create(s)
			c.after(s, 0)
			c.wantBackups(2)
			_, err := s.Delete(c.Context(), c.origin(), id)
			if sets := c.after(s, 0); err != nil || len(sets) > 0 {
				c.Fatal(sets, err)
			}
			c.wantBackups(0)
		})
	})
}

func TestTimeToLiveBeginsOnlyOnceATableIsWhole(t *testing.T) {
	withSets(t, Schedule{}, func(c *setCluster) {
		c.elect(func(s *Sets) {
			c.addTables(s, 1)
			c.create(s)
			c.quick.losesItems.Store(true)
			_, err := s.m.Restore(c.Context(), c.origin(), 1, &wire.RestoreRequest{Backup: c.firstBackup(c.after(s, 0)[0]), Table: "copy", AllSettings: true})
			c.check(err)
			for _, whole := range []bool{false, true} {
				c.quick.losesItems.Store(!whole)
				c.after(s, 0)
				c.look(s, func(s *controller.Controller, _ time.Duration) {
					if table, err := s.DescribeTable("copy"); err != nil || (table.TtlAttribute == "until") != whole || table.DeletionProtection != whole {
						c.Errorf("whole: %t: %v, %v", whole, table, err)
					}
				})
			}
		})
	})
}

func TestAScheduleOutlastsElections(t *testing.T) {
	withSets(t, Schedule{Every: day, Keep: 2 * day}, func(c *setCluster) {
		var table uint64
		c.elect(func(s *Sets) {
			c.after(s, 0)
			table = c.addTables(s, 1).Id
			c.create(s) // a person's, which stays
			c.after(s, 0)
		})
		for i, step := range []struct {
			later   time.Duration
			broken  uint64
			want    []uint64
			overdue bool
		}{
			{day / 2, 0, []uint64{0}, false},
			{day / 2, 0, []uint64{0, 1}, false},
			{day, 0, []uint64{1, 2}, false},
			{day, table, []uint64{1, 2, 3}, false},
			{400 * day, table, []uint64{1, 2, 3, 4}, true},
			{-399 * day, 0, []uint64{2, 3, 4, 5}, false},
		} {
			c.quick.broken.Store(step.broken)
			c.elect(func(s *Sets) {
				c.after(s, step.later)
				c.waited.Store(int64(patience))
				sets := c.after(s, 0)
				c.waited.Store(0)
				var state *wire.BackupSchedule
				c.look(s, func(s *controller.Controller, _ time.Duration) { state = s.BackupSets.Schedule() })
				var got []uint64
				for _, set := range ownSets(sets, state.Id) {
					got = append(got, set.Number)
				}
				if overdue := c.schedule.Overdue(state, c.dateMs.Load()); !slices.Equal(got, step.want) || len(sets) != len(got)+1 || overdue != step.overdue {
					c.Fatalf("step %d: overdue is %t, and the sets are %v", i, overdue, sets)
				}
			})
		}
		c.wantBackups(8)
	})
}

func TestRetentionWaitsForARestoreAndForAWholeSuccessor(t *testing.T) {
	withSets(t, Schedule{Every: day, Keep: day}, func(c *setCluster) {
		var sets []*wire.BackupSet
		c.elect(func(s *Sets) { sets = c.after(s, 0) })
		other := newCluster(c.T)
		other.store = c.store
		other.startRestore(c.firstBackup(sets[0]))
		c.elect(func(s *Sets) { sets = c.after(s, day) })
		if len(sets) != 2 {
			c.Fatalf("while another cluster restores, the sets are %v", sets)
		}

		c.term(func(m *Manager) {
			s := NewSets(m, c.schedule, c.dateMs.Load)
			deletes := func() bool {
				_ = s.scheduler.review(c.Context(), sets)
				set, _, err := s.current(c.Context())
				c.check(err)
				return set != nil
			}
			if deletes() {
				c.Fatal("an election ended the wait for the restore")
			}
			time.Sleep(restoreGrace)
			whole := sets[1].List
			var err error
			sets[1].List, err = c.store.PutMembers(c.Context(), sets[1].Id, []*wire.BackupSetMember{{Table: "lost", Backup: sets[1].Id, Outcome: wire.BackupSetMember_SAVED}})
			if c.check(err); deletes() {
				c.Fatal("a set is being deleted though its successor has lost a backup")
			}
			if sets[1].List = whole; !deletes() {
				c.Fatal("the set is kept for good")
			}
		})
	})
}

func TestWhichSetsHaveExpired(t *testing.T) {
	// A letter for each day's set: complete, incomplete, damaged, a person's or another cluster's.
	// Or it has failed, records no time to keep it, or was to be kept for longer: three days. Capitals have expired.
	for _, c := range []struct {
		sets  string
		today int64
	}{
		{"Cccc", 2}, {"CCcc", 3}, {"cc", 9999}, {"ciiii", 9999}, {"CIcic", 5}, {"poCcc", 9}, {"cppoo", 9}, {"cdcd", 9}, {"cccc", -9999},
		{"fnCcc", 9}, {"lcc", 9}, {"LCcc", 3}, {"lccc", 2},
	} {
		var all, want []*wire.BackupSet
		for i, letter := range c.sets {
			set := &wire.BackupSet{Number: uint64(i), CreatedMs: int64(i) * day.Milliseconds(), Schedule: 1, Status: wire.BackupSet_AVAILABLE, KeepMs: day.Milliseconds()}
			switch letter {
			case 'i', 'I':
				set.Status, set.Missed = wire.BackupSet_INCOMPLETE, 1
			case 'd':
				set.Status = wire.BackupSet_DAMAGED
			case 'f':
				set.Status = wire.BackupSet_FAILED
			case 'n':
				set.KeepMs = 0
			case 'l', 'L':
				set.KeepMs *= 3
			case 'p':
				set.Schedule = 0
			case 'o':
				set.Schedule = 3
			}
			if all = append(all, set); letter < 'a' {
				want = append(want, set)
			}
		}
		if got, _ := (Schedule{Every: day, Keep: 2 * day}).expired(ownSets(all, 1), c.today*day.Milliseconds()); !slices.Equal(got, want) {
			t.Errorf("%v: these have expired: %v", c, got)
		}
	}
}

// D343.
func TestASetIsIncompleteOnceOneOfItsBackupsHasBeenDeleted(t *testing.T) {
	withSets(t, Schedule{}, func(c *setCluster) {
		c.elect(func(s *Sets) {
			c.addTables(s, 1)
			id := c.create(s)
			want := func(status wire.BackupSet_Status, missed uint32, first wire.BackupSetMember_Outcome) {
				t.Helper()
				listed, err := s.List(c.Context())
				c.check(err)
				page, err := s.Describe(c.Context(), id, 0)
				c.check(err)
				if set := page.Set; !set.EqualVT(listed[0]) || set.Status != status || set.Missed != missed || set.Done != 2-missed || page.Members[0].Outcome != first {
					t.Errorf("it is listed as %v, and described as %v", listed, page)
				}
			}
			backup := c.firstBackup(c.after(s, 0)[0])
			want(wire.BackupSet_AVAILABLE, 0, wire.BackupSetMember_SAVED)
			_, err := s.m.Delete(c.Context(), c.origin(), &wire.BackupDeletion{Table: backup.Table, Id: backup.Id})
			c.check(err)
			want(wire.BackupSet_INCOMPLETE, 1, wire.BackupSetMember_MISSED) // whether or not the store has been told
			set := c.after(s, 0)[0]
			want(wire.BackupSet_INCOMPLETE, 1, wire.BackupSetMember_MISSED)

			c.check(os.Remove(c.inStore("data/" + id + "/" + set.List.Name)))
			if set := c.after(s, 0)[0]; set.Status != wire.BackupSet_DAMAGED {
				t.Errorf("without its list, it is %v", set)
			}
		})
	})
}

// D1100.
func TestASetThatLacksADeletedTableIsIncompleteAndLetsOlderOnesExpire(t *testing.T) {
	if set := setWhoseLastTableIsDeleted(t); set.Status != wire.BackupSet_INCOMPLETE || set.Done != 60 || set.Problem == "" || !supersedes(set) {
		t.Error(set)
	}
}

func TestASetHoldsATableThatIsDeletedBeforeItsTurn(t *testing.T) {
	if knownbug.Fails(t, "D1100", `it holds 60 of 61 tables`) {
		return
	}
	if set := setWhoseLastTableIsDeleted(t); set.Done != set.Tables {
		t.Errorf("it holds %d of %d tables", set.Done, set.Tables)
	}
}

func setWhoseLastTableIsDeleted(t *testing.T) (set *wire.BackupSet) {
	withSets(t, Schedule{}, func(c *setCluster) {
		c.elect(func(s *Sets) {
			c.addTables(s, 60)
			c.create(s)
			time.Sleep(time.Second / 2)
			c.look(s, func(s *controller.Controller, now time.Duration) {
				members := s.BackupSets.Tables()
				last := members[len(members)-1].Table
				_, err := s.UpdateTable(now, &wire.TableUpdate{Name: last, DeletionProtection: new(false)})
				c.check(err)
				_, err = s.DeleteTable(now, c.origin().Call, last)
				c.check(err)
			})
			set = c.after(s, 0)[0]
		})
	})
	return set
}
