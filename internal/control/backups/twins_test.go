package backups

import (
	"maps"
	"slices"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// twin is started from a copy of the catalog, shares the store, and keeps its sets for only an hour.
func (c *setCluster) twin(controls ...string) *setCluster {
	twin := &setCluster{cluster: newCluster(c.T), schedule: Schedule{Every: time.Hour, Keep: time.Hour}, controls: controls}
	twin.agents, twin.store, twin.catalog = &twin.quick, c.store, maps.Clone(c.catalog)
	twin.dateMs.Store(c.dateMs.Load())
	return twin
}

func hasSet(sets []*wire.BackupSet, wanted *wire.BackupSet) bool {
	return slices.ContainsFunc(sets, func(set *wire.BackupSet) bool { return set.Id == wanted.Id })
}

func TestACopyOfACatalogAtOtherAddressesDeletesNoEarlierSet(t *testing.T) {
	for third, kept := range map[string]bool{"z": true, "c": false} { // with "c", two of three processes have been replaced
		withSets(t, Schedule{Every: day}, func(c *setCluster) {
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

func TestACopyThatWasTakenDuringASetLeavesThatToTheOriginal(t *testing.T) {
	withSets(t, Schedule{Every: day}, func(c *setCluster) {
		c.controls = []string{"a"}
		c.elect(func(s *Sets) {
			c.after(s, 0)
			c.quick.broken.Store(c.addTables(s, 1).Id)
			c.after(s, day)
		})
		twin := c.twin("x")
		twin.quick.broken.Store(c.quick.broken.Swap(0)) // it can't reach that table's nodes
		twin.elect(func(s *Sets) {
			twin.after(s, 0)
			c.elect(func(s *Sets) { c.after(s, 0) })
			twin.waited.Store(int64(patience))
			twin.after(s, 0)
		})
		c.wantBackups(3)
	})
}

// D211. The original, if there still is one, has the last word.
func TestASetIsFinishedAtNewAddressesAndByItsOriginalToo(t *testing.T) {
	for _, schedule := range []Schedule{{}, {Every: day}} {
		withSets(t, schedule, func(c *setCluster) {
			c.controls = []string{"a"}
			var id string
			c.elect(func(s *Sets) {
				c.after(s, 0)
				c.quick.broken.Store(c.addTables(s, 1).Id)
				id = c.create(s)
				c.after(s, 0)
			})
			c.quick.broken.Store(0)
			backups := map[string]bool{}
			for _, maker := range []*setCluster{c.twin("x"), c} {
				maker.elect(func(s *Sets) {
					maker.after(s, 0)
					page, err := s.Describe(c.Context(), id, 0)
					if err != nil || page.Set.Status != wire.BackupSet_AVAILABLE || len(s.HeldUp()) > 0 {
						c.Fatalf("at %v the set is %v: %v, %v", maker.controls, page, err, s.HeldUp())
					}
					for _, member := range page.Members {
						backups[member.Backup] = true
					}
				})
			}
			if len(backups) != 3 {
				c.Errorf("the two should share only the backup that was finished, but made %v", backups)
			}
		})
	}
}

func TestACopyOfACatalogAtTheSameAddressesDeletesNoSetOnceItHasSeenItsTwin(t *testing.T) {
	withSets(t, Schedule{Every: day}, func(c *setCluster) {
		c.elect(func(s *Sets) { c.after(s, 0) })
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

func TestACopyOfACatalogAtTheSameAddressesDeletesNoEarlierSet(t *testing.T) {
	if knownbug.Fails(t, "K12", "the first cluster's set is gone") {
		return
	}
	withSets(t, Schedule{Every: day}, func(c *setCluster) {
		var first *wire.BackupSet
		c.elect(func(s *Sets) { first = c.after(s, 0)[0] })
		twin := c.twin()
		twin.elect(func(s *Sets) {
			if !hasSet(twin.after(s, 2*time.Hour), first) {
				t.Error("the first cluster's set is gone")
			}
		})
	})
}
