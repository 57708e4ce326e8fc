package backups

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/archive"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
)

// A restore has looked at its backup. Before it starts its job, the backup's deletion is asked for, and is carried out if it may be.
func TestNoTableIsRestoredFromABackupThatWasDeletedAsTheRestoreBegan(t *testing.T) {
	ctx := t.Context()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	store, err := OpenStore(ctx, "file://"+t.TempDir())
	check(err)
	table := &wire.Table{Name: "players", PartitionKey: &wire.KeyAttribute{Name: "pk", Type: "S"}, Billing: &wire.Billing{ReadUnits: 1, WriteUnits: 1}}
	backup, err := store.Seal(ctx, &wire.Backup{Id: archive.NewID(1, 1), Table: table}, []*wire.BackupSegment{{Last: math.MaxUint64}})
	check(err)
	check(store.Publish(ctx, backup))

	const now = time.Minute
	c, err := controller.Open(controller.Config{
		Policy:   controller.Policy{Ceiling: 500, SplitBytes: 1 << 30, Grace: time.Minute},
		FirstKey: new(wire.AccessKey), Rand: rand.New(rand.NewPCG(1, 2)), Log: slog.New(slog.DiscardHandler),
	}, nil)
	check(err)
	for i := range uint64(3) {
		c.Report(now, &wire.NodeReport{Node: &wire.Identity{Address: fmt.Sprint("node", i), Store: i + 1, Boot: i + 1}, Full: true})
	}
	check(controller.Found(c, now, &wire.Origin{Id: []byte("found")}, 3))

	var m *Manager
	var deletion error
	turns := 0
	m = NewManager(store, func(ctx context.Context, f func(*controller.Controller, time.Duration) error) error {
		turns++
		if turns == 2 { // the first read the jobs
			_, deletion = m.Delete(ctx, &wire.Origin{Id: []byte("delete"), Call: 1}, &wire.BackupDeletion{Table: table.Name, Id: backup.Id})
			for _, job := range c.Backups.Jobs() {
				check(m.work(ctx, job))
			}
		}
		return f(c, now)
	}, nil)
	_, restore := m.Restore(ctx, &wire.Origin{Id: []byte("restore"), Call: 2}, 0, &wire.RestoreRequest{Backup: backup.FullName(), Table: "copy"})
	if (restore == nil) == (deletion == nil) {
		t.Errorf("just one must succeed. The restore: %v. The deletion: %v", restore, deletion)
	}
	// Such a restore may turn out to be a late copy, which starts nothing.
	if status.Code(deletion) != codes.Unavailable {
		t.Errorf("the deletion got %v, want a refusal that is tried again", deletion)
	}
}
