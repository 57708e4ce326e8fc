package backups

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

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
