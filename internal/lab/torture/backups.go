package torture

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// Archivist returns a script that backs up one busy table after another, with the given pause before each. A table that has transactions follows each.
// A call that fails under a fault is no breach, but a backup that has begun must end. It may fail only if the catalog has been founded anew meanwhile.
func (r *Rig) Archivist(pause time.Duration) func(context.Context) {
	return func(ctx context.Context) {
		for i := 0; wait.For(ctx, pause); i++ {
			r.archive(ctx, r.busy[i%len(r.busy)].Table)
			if traders := slices.DeleteFunc(slices.Clone(r.busy), func(c workload.Crowd) bool { return c.Bank.Accounts == nil }); len(traders) > 0 {
				r.archive(ctx, traders[i%len(traders)].Table)
			}
		}
	}
}

func (r *Rig) archive(ctx context.Context, table string) {
	founding := r.latestFounding()
	backup, err := r.StartBackup(ctx, r.Operator, table)
	if err != nil {
		return
	}
	if r.AwaitBackup(ctx, r.Operator, &backup) != nil { // the run is over
		last, cancel := context.WithTimeout(context.WithoutCancel(ctx), recoveryLimit)
		if err := r.AwaitBackup(last, r.Operator, &backup); err != nil {
			backup.Err = err
		}
		cancel()
	}
	if !errors.Is(backup.Err, workload.ErrBackupFailed) || r.latestFounding() == founding {
		r.backups = append(r.backups, backup)
	}
}

// latestFounding returns the number of the last that any control process has agreed to, which names a file in its folder.
func (r *Rig) latestFounding() (latest uint64) {
	for _, m := range r.Machines.Members(cluster.Control) {
		entries, _ := os.ReadDir(m.Dir) // a fault may have taken it
		for _, entry := range entries {
			var number uint64
			if _, err := fmt.Sscanf(entry.Name(), "founding-%d", &number); err == nil {
				latest = max(latest, number)
			}
		}
	}
	return latest
}

// readBackups restores every backup, a few at a time, and puts what it holds into the history.
func (r *Rig) readBackups(ctx context.Context) error {
	const atOnce = 4
	failures := make([]error, len(r.backups))
	played := r.History()
	var readers sync.WaitGroup
	for first := range atOnce {
		readers.Go(func() {
			for i := first; i < len(r.backups) && ctx.Err() == nil; i += atOnce {
				restoring, cancel := context.WithTimeout(ctx, recoveryLimit)
				if err := r.ReadBackup(restoring, r.Operator, r.backups[i], played, fmt.Sprint("restored-", i)); err != nil {
					failures[i] = fmt.Errorf("%s: %w", r.backups[i].ARN, err)
				}
				cancel()
			}
		})
	}
	readers.Wait()
	return errors.Join(failures...)
}
