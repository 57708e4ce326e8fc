package backups

import (
	"context"
	"slices"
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

func TestAMemberThatLosesAFileOnceSealedIsCopiedAgainAtItsSetsCut(t *testing.T) {
	withSets(t, Schedule{}, func(c *setCluster) {
		agent := new(cutAgent)
		c.agents = agent
		c.elect(func(s *Sets) {
			c.create(s)
			time.Sleep(5 * time.Second)
			c.look(s, func(s *controller.Controller, _ time.Duration) {
				job := s.Backups.Jobs()[0]
				sealed := job.Backup.CloneVT()
				sealed.Format, sealed.Manifest = 2, &wire.BackupFile{Name: "lost"}
				s.Backups.Seal(job.Id, sealed)
			})
		})
		c.elect(func(s *Sets) {
			time.Sleep(2 * segmentsInTable * time.Second)
			if set := c.after(s, 0)[0]; set.Status != wire.BackupSet_AVAILABLE || len(agent.calls()) != 1 {
				c.Errorf("the set is %v, and the calls at each cut are %v", set, agent.calls())
			}
		})
	})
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
