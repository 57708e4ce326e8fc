package backups

import (
	"context"
	"errors"
	"maps"
	"math"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/archive"
	"heatsink/internal/rpc/wire"
)

// A carefulAgent writes only where control has begun a backup, as a node does.
type carefulAgent struct {
	*slowAgent
	store *Store
}

func (a carefulAgent) Export(ctx context.Context, r *wire.ExportRequest, _ ...grpc.CallOption) (*wire.BackupSegment, error) {
	if err := a.store.CheckBegun(ctx, r.Backup); err != nil {
		return nil, err
	}
	return a.slowAgent.Export(ctx, r)
}

func TestABackupEndsThoughItsFolderWasMountedOnlyAfterItBegan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, folder := newCluster(t), t.TempDir()
		var err error
		c.store, err = OpenStore(t.Context(), "file://"+folder)
		c.check(err)
		c.agents = carefulAgent{&c.agent, c.store}
		c.term(func(m *Manager) {
			_, err := m.Create(t.Context(), c.origin(), 1, &wire.NewBackup{Table: "players"})
			c.check(err)
			time.Sleep(time.Second / 2)
			c.check(os.RemoveAll(folder + "/data")) // a mount hides what was written beneath it
			time.Sleep(2 * segmentsInTable * time.Second)
		})
		if c.recordsOfJobs() > 0 {
			t.Error("the backup hasn't ended")
		}
	})
}

func TestAnOldCatalogsJobDoesNotWriteAPublishedBackupAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		name := c.startBackup()
		old := maps.Clone(c.catalog)
		c.finishThroughElections("backup")
		first, err := c.store.Summary(t.Context(), name)
		c.check(err)

		c.catalog = old
		c.finishThroughElections("old job")
		if second, err := c.store.Summary(t.Context(), name); err != nil || !second.EqualVT(first) {
			t.Errorf("it was %v, and is %v: %v", first, second, err)
		}
	})
}

func TestAFolderThatIsNotMountedIsNotTakenForAnEmptyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, folder := newCluster(t), t.TempDir()+"/backups"
		c.check(os.Mkdir(folder, 0o700))
		var err error
		c.store, err = OpenStore(t.Context(), "file://"+folder)
		c.check(err)
		want := func(when string, name *wire.BackupName, described, listed codes.Code) {
			t.Helper()
			c.term(func(m *Manager) {
				_, describeErr := m.Describe(t.Context(), name)
				_, listErr := m.List(t.Context(), new(wire.ListBackupsRequest))
				if status.Code(describeErr) != described || status.Code(listErr) != listed {
					t.Errorf("%s, describing gives %v, and listing %v", when, describeErr, listErr)
				}
			})
		}
		other := &wire.BackupName{Table: "players", Id: archive.NewID(7, 7)}
		want("before any backup", other, codes.NotFound, codes.OK)
		name := c.startBackup()
		c.finishThroughElections("backup")
		want("for another backup", other, codes.NotFound, codes.OK)

		c.check(errors.Join(os.Rename(folder, folder+"-elsewhere"), os.Mkdir(folder, 0o700)))
		want("unmounted", name, codes.Unavailable, codes.Unavailable)
		c.check(errors.Join(os.Remove(folder), os.Rename(folder+"-elsewhere", folder)))
		want("mounted again", name, codes.OK, codes.OK)
	})
}

// A node on control's machine would see the same wrong folder, and the backup would vanish under the mount.
func TestNoBackupIsWrittenInAFolderThatIsNotMounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, folder := newCluster(t), t.TempDir()+"/backups"
		c.check(os.Mkdir(folder, 0o700))
		var err error
		c.store, err = OpenStore(t.Context(), "file://"+folder)
		c.check(err)
		c.startBackup()
		c.finishThroughElections("first backup")

		c.check(errors.Join(os.Rename(folder, folder+"-elsewhere"), os.Mkdir(folder, 0o700)))
		c.startBackup()
		c.term(func(*Manager) { time.Sleep(2 * segmentsInTable * time.Second) })
		if written, _ := os.ReadDir(folder); len(written) > 0 {
			t.Fatalf("the mount point holds %v", written)
		}
		c.check(os.WriteFile(folder+"/USED", nil, 0o600)) // it was emptied on purpose
		c.finishThroughElections("second backup")
	})
}

// The catalog is from before its cluster's first backup had ended, and so can't tell that the folder isn't mounted.
func TestAnOldCatalogsJobSparesABackupInAFolderThatIsMountedLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, folder := newCluster(t), t.TempDir()+"/backups"
		c.check(os.Mkdir(folder, 0o700))
		var err error
		c.store, err = OpenStore(t.Context(), "file://"+folder)
		c.check(err)
		name := c.startBackup()
		old := maps.Clone(c.catalog)
		c.finishThroughElections("backup")
		first, err := c.store.Summary(t.Context(), name)
		c.check(errors.Join(err, os.Rename(folder, folder+"-elsewhere"), os.Mkdir(folder, 0o700)))

		c.catalog = old
		c.term(func(*Manager) {
			time.Sleep(time.Second / 2)
			c.check(errors.Join(os.RemoveAll(folder), os.Rename(folder+"-elsewhere", folder)))
			time.Sleep(2 * segmentsInTable * time.Second)
		})
		if second, err := c.store.Summary(t.Context(), name); err != nil || !second.EqualVT(first) || c.recordsOfJobs() > 0 {
			t.Errorf("it was %v, and is %v, with %d records of jobs: %v", first, second, c.recordsOfJobs(), err)
		}
	})
}

func TestABackupWritesNothingBeneathAFolderThatIsUnmountedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, folder := newCluster(t), t.TempDir()+"/backups"
		c.check(os.Mkdir(folder, 0o700))
		var err error
		c.store, err = OpenStore(t.Context(), "file://"+folder)
		c.check(err)
		c.agents = carefulAgent{&c.agent, c.store}
		c.startBackup()
		c.finishThroughElections("first backup")
		c.startBackup()
		c.term(func(*Manager) {
			time.Sleep(5*time.Second + time.Second/2)
			c.check(errors.Join(os.Rename(folder, folder+"-elsewhere"), os.Mkdir(folder, 0o700)))
			time.Sleep(time.Minute)
		})
		if written, _ := os.ReadDir(folder); len(written) > 0 {
			t.Errorf("the mount point holds %v", written)
		}
	})
}

func TestAMirrorsBackupsAreListedBesideThoseThatHaveTombstones(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, folder := newCluster(t), t.TempDir()
		var err error
		c.store, err = OpenStore(t.Context(), "file://"+folder)
		c.check(err)
		c.check(os.Mkdir(folder+"/deleted", 0o700))
		for i := range int64(5) {
			backup := &wire.Backup{Id: archive.NewID(i+1, 0), Table: &wire.Table{Name: "players"}}
			sealed, err := c.store.Seal(t.Context(), backup, []*wire.BackupSegment{{Last: math.MaxUint64}})
			c.check(errors.Join(err, c.store.Publish(t.Context(), sealed)))
			if i < 2 {
				c.check(os.WriteFile(folder+"/deleted/"+backup.Id, nil, 0o600))
			}
		}
		c.term(func(m *Manager) {
			list, err := m.List(t.Context(), &wire.ListBackupsRequest{Limit: 2, Patterns: []string{"*"}})
			if err != nil || len(list.Backups) != 2 || list.Backups[0].Id != archive.NewID(3, 0) || !list.More {
				t.Errorf("got %v, %v", list, err)
			}
		})
	})
}
