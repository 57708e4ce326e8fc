package scale

import (
	"context"
	"fmt"
	"sync"
	"time"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

const (
	segmentsInPartition = partitionBytes/(64<<20) + 1
	// segmentTime is what a segment takes at 64 MiB a second, which is about what a node under load gives to backups.
	segmentTime = time.Second
)

// A backupAgent stands in for a node's. Its calls share one pace, as the real one's do, and it writes nothing.
type backupAgent struct {
	wire.UnimplementedBackupAgentServer
	world *world
	pace  sync.Mutex
}

// Export implements wire.BackupAgentServer.
func (a *backupAgent) Export(ctx context.Context, req *wire.ExportRequest) (*wire.BackupSegment, error) {
	a.world.mu.RLock()
	desc := a.world.find(req.Table, req.First).route.Desc
	a.world.mu.RUnlock()
	last := min(req.Last, desc.Last)
	if width := (desc.Last - desc.First) / segmentsInPartition; last-req.First > width+segmentsInPartition {
		last = req.First + width
	}
	a.pace.Lock()
	defer a.pace.Unlock()
	wait.For(ctx, segmentTime)
	a.world.counts.add("segments", 1)
	return &wire.BackupSegment{First: req.First, Last: last}, ctx.Err()
}

// backup measures a backup of all tables, once the largest, which come first, are done. It leaves that running.
func (t controlTrials) backup(ctx context.Context) (string, error) {
	if _, err := t.control.CreateBackupSet(ctx, &wire.BackupSetRequest{Name: "trial"}); err != nil {
		return "", err
	}
	wait.For(ctx, 2*time.Minute)
	t.world.counts.take()
	c, err := t.costOf(ctx, func() { wait.For(ctx, t.cfg.Each) })
	busy := time.Duration(t.world.counts.take()["segments"]) * segmentTime
	return fmt.Sprintf("%.0f of %d nodes were busy; control took %.2f cores and %d MiB", busy.Seconds()/t.cfg.Each.Seconds(), t.Nodes, c.cores, c.had+c.grown), err
}
