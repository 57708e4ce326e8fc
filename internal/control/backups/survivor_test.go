package backups

import (
	"crypto/sha256"
	"math"
	"os"
	"testing"

	"heatsink/internal/rpc/wire"
)

// addFile publishes the backup again with a file of items, and returns that file's path.
func (c *setCluster) addFile(name *wire.BackupName) string {
	const contents = "items"
	sum, path := sha256.Sum256([]byte(contents)), c.inStore("data/"+name.Id+"/file")
	c.check(os.WriteFile(path, []byte(contents), 0o600))
	backup, err := c.store.Summary(c.Context(), name)
	c.check(err)
	file := &wire.BackupFile{Name: "file", Size: int64(len(contents)), Sha256: sum[:]}
	backup, err = c.store.Seal(c.Context(), backup, []*wire.BackupSegment{{Last: math.MaxUint64, Files: []*wire.BackupFile{file}}})
	c.check(err)
	c.check(c.store.Publish(c.Context(), backup))
	return path
}

// K12.
func TestAScheduleLeavesNoSetAloneWhoseChecksumsAreWrong(t *testing.T) {
	for contents, want := range map[string]int{"items": 1, "itemz": 2} {
		withSets(t, Schedule{Every: day, Keep: 2 * day}, func(c *setCluster) {
			c.elect(func(s *Sets) { c.after(s, 0) })
			c.schedule.Keep = day // so that the first two sets expire together
			c.elect(func(s *Sets) { c.after(s, day) })
			c.schedule.Keep = 0 // for now nothing is deleted
			c.elect(func(s *Sets) {
				c.check(os.WriteFile(c.addFile(c.firstBackup(c.after(s, day)[2])), []byte(contents), 0o600))
			})
			c.schedule.Keep = day
			c.elect(func(s *Sets) {
				if sets := c.after(s, 0); len(sets) != want {
					c.Errorf("with %q in the newest set, %d are left, want %d", contents, len(sets), want)
				}
			})
		})
	}
}
