package backups

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/archive"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
)

// A cutAgent notes the cut of each call, and has lost one of them by the time that it is asked for a table's third segment.
type cutAgent struct {
	slowAgent
	mu         sync.Mutex
	cuts       []uint64
	losesFirst bool
}

func (a *cutAgent) Export(ctx context.Context, r *wire.ExportRequest, _ ...grpc.CallOption) (*wire.BackupSegment, error) {
	a.mu.Lock()
	a.cuts = append(a.cuts, r.Cut.GetNumber())
	lost := a.losesFirst && r.Cut.GetNumber() == a.cuts[0] && r.First >= 2*hashesInSegment
	a.mu.Unlock()
	if lost {
		return nil, status.Error(codes.Aborted, "gone")
	}
	return a.slowAgent.Export(ctx, r)
}

// calls counts those at each cut, the earliest cut first.
func (a *cutAgent) calls() (counts []int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	last := uint64(0)
	for _, cut := range slices.Sorted(slices.Values(a.cuts)) {
		if cut == 0 {
			return nil
		} else if cut != last {
			counts, last = append(counts, 0), cut
		}
		counts[len(counts)-1]++
	}
	return counts
}

func (c *setCluster) backUp(s *Sets) {
	_, err := s.m.Create(c.Context(), c.origin(), c.dateMs.Add(1), &wire.NewBackup{Table: "players"})
	c.check(err)
}

func TestBackupsThatAreAskedForDuringAnotherShareTheNextCut(t *testing.T) {
	withSets(t, Schedule{}, func(c *setCluster) {
		agent := new(cutAgent)
		c.agents = agent
		c.elect(func(s *Sets) {
			for range 3 {
				c.backUp(s)
				time.Sleep(5 * time.Second)
			}
			if got := agent.calls(); len(got) != 1 {
				c.Errorf("while the first is copied, the calls at each cut are %v", got)
			}
			time.Sleep(3 * segmentsInTable * time.Second)
		})
		c.wantBackups(3)
		if got := agent.calls(); !slices.Equal(got, []int{segmentsInTable, 2 * segmentsInTable}) {
			c.Errorf("the calls at each cut are %v", got)
		}
	})
}

func TestABackupThatLosesItsCutCopiesEverythingAgain(t *testing.T) {
	withSets(t, Schedule{}, func(c *setCluster) {
		agent := &cutAgent{losesFirst: true}
		c.agents = agent
		c.elect(func(s *Sets) {
			c.backUp(s)
			time.Sleep(2 * segmentsInTable * time.Second)
		})
		c.wantBackups(1)
		if got := agent.calls(); !slices.Equal(got, []int{3, segmentsInTable}) {
			c.Errorf("the calls at each cut are %v", got)
		}
	})
}

func TestASetLeavesOutATableThatHasLostItsCut(t *testing.T) {
	withSets(t, Schedule{}, func(c *setCluster) {
		c.agents = &cutAgent{losesFirst: true}
		c.elect(func(s *Sets) {
			c.create(s)
			if set := c.after(s, 0)[0]; set.Status != wire.BackupSet_INCOMPLETE {
				c.Error(set)
			}
		})
		c.wantBackups(0)
	})
}

// D341. A deposed control process may still be publishing the sealed attempt. Were there a second, it would replace that one's summary, and delete its files.
func TestABackupThatLosesAFileOnceSealedIsNotWrittenAgain(t *testing.T) {
	for _, inSet := range []bool{false, true} {
		withSets(t, Schedule{}, func(c *setCluster) {
			agent := new(cutAgent)
			c.agents = agent
			var name *wire.BackupName
			c.elect(func(s *Sets) {
				if inSet {
					c.create(s)
				} else {
					c.backUp(s)
				}
				time.Sleep(5*time.Second + time.Second/2)
				c.look(s, func(s *controller.Controller, _ time.Duration) {
					job := s.Backups.Jobs()[0]
					sealed := job.Backup.CloneVT()
					sealed.Format, sealed.Manifest, name = 2, &wire.BackupFile{Name: "lost"}, sealed.FullName()
					s.Backups.Seal(job.Id, sealed)
				})
			})
			before := agent.calls()
			c.elect(func(s *Sets) {
				time.Sleep(2 * segmentsInTable * time.Second)
				sets := c.after(s, 0)
				backup, err := s.m.Describe(c.Context(), name)
				if inSet && sets[0].Status != wire.BackupSet_INCOMPLETE || !inSet && (backup.GetStatus() != wire.Backup_FAILED || !strings.Contains(backup.Problem, "lost is missing")) {
					c.Errorf("the sets are %v, and the backup is %v: %v", sets, backup, err)
				}
			})
			if c.wantBackups(0); !slices.Equal(agent.calls(), before) {
				c.Errorf("the calls at each cut were %v, and are %v", before, agent.calls())
			}
		})
	}
}

func TestASetPairsNoOldItemsWithANewTimeToLive(t *testing.T) {
	withSets(t, Schedule{}, func(c *setCluster) {
		c.elect(func(s *Sets) {
			c.look(s, func(s *controller.Controller, now time.Duration) {
				c.check(s.BackupSets.Begin(now, &wire.BackupSet{Id: archive.NewID(c.dateMs.Load(), 1), CreatedMs: c.dateMs.Load()}))
				_, err := s.UpdateTable(now, &wire.TableUpdate{Name: "players", TtlAttribute: new("until")})
				c.check(err)
			})
			c.after(s, time.Minute)
			c.create(s)
			sets := c.after(s, 0)
			for i, want := range []string{"", "until"} {
				if backup, err := s.m.Describe(c.Context(), c.firstBackup(sets[i])); err != nil || backup.Table.TtlAttribute != want {
					t.Errorf("set %d has %v: %v", i, backup, err)
				}
			}
		})
	})
}

func TestASetWithoutACutKeepsNoTimeToLiveThatWasTurnedOffMeanwhile(t *testing.T) {
	withSets(t, Schedule{}, func(c *setCluster) {
		c.elect(func(s *Sets) {
			table := c.addTables(s, 1)
			c.quick.broken.Store(table.Id)
			c.create(s)
			c.after(s, 0)
			c.look(s, func(s *controller.Controller, now time.Duration) {
				_, err := s.UpdateTable(now, &wire.TableUpdate{Name: table.Name, TtlAttribute: new("")})
				c.check(err)
			})
			c.quick.broken.Store(0)
			if backup, err := s.m.Describe(c.Context(), c.firstBackup(c.after(s, 0)[0])); err != nil || backup.Table.TtlAttribute != "" {
				t.Errorf("the set has %v: %v", backup, err)
			}
		})
	})
}
