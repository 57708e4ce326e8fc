package bench

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"heatsink/internal/backup/bucket"
	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
	"heatsink/internal/sys/wait"
)

const (
	// The table that is backed up has items of one unit, and is filled at this many a second.
	archivedItemSize, archivedBudget = 1000, 20_000

	backedUpMB = "backed up, MB" // a trial's fact: in backups that finished
	backupPoll = 100 * time.Millisecond
)

// lendBackupFolder gives a cluster of our own somewhere to keep backups, unless a flag has.
func (r *rig) lendBackupFolder() (remove func(), err error) {
	if !r.flags.own() || slices.ContainsFunc(r.flags.ControlFlag, func(flag string) bool { return strings.HasPrefix(flag, "--backups") }) {
		return func() {}, nil
	}
	dir, err := os.MkdirTemp("", "heatsink-bench-backups-")
	url, urlErr := bucket.FolderURL(dir)
	r.flags.ControlFlag = append(r.flags.ControlFlag, "--backups="+url)
	return func() { os.RemoveAll(dir) }, cmp.Or(err, urlErr)
}

// fillArchived makes a table of so many MB, which gets no traffic afterwards.
func (r *rig) fillArchived(ctx context.Context, mb int) (client.Table, error) {
	table := client.Table{Name: r.tableName("archived"), ReadBudget: 1, WriteBudget: archivedBudget}
	if err := r.createTables(ctx, []client.Table{table}); err != nil {
		return table, err
	}
	items := load.Stream{Keys: sequence(0, mb*1e6/archivedItemSize), Sizes: []int{archivedItemSize}}
	return table, r.fill(ctx, &load.Plan{Tables: []string{table.Name}, Seed: r.flags.Seed}, items)
}

// backUp keeps a backup of the table under way from the given time to the end of the trial.
func (r *rig) backUp(t *trial, table string, from time.Duration) script {
	return func(ctx context.Context, clock clock) (err error) {
		c := client.New(r.Target.Endpoints, r.Target.AccessKey, r.Target.SecretKey)
		defer c.Close()
		for err == nil && !t.Baseline && clock.waitUntil(ctx, from) && ctx.Err() == nil {
			var bytes int64
			bytes, err = backUpOnce(ctx, c, table)
			t.Facts[backedUpMB] += float64(bytes) / 1e6
		}
		return err
	}
}

// backUpOnce makes a backup and deletes it. It returns its size, or zero if the context ended first.
func backUpOnce(ctx context.Context, c *client.Client, table string) (bytes int64, err error) {
	backup, err := makeBackup(ctx, c, table)
	if backup.BackupArn == "" {
		return 0, err
	}
	if backup.BackupStatus == "AVAILABLE" {
		bytes = backup.BackupSizeBytes
	}
	return bytes, errors.Join(err, c.Call(context.WithoutCancel(ctx), client.Dynamo+"DeleteBackup", map[string]string{"BackupArn": backup.BackupArn}, nil))
}

type backupDetails struct {
	BackupArn, BackupStatus string
	BackupSizeBytes         int64
}

// makeBackup returns once the backup is available, or the context has ended.
func makeBackup(ctx context.Context, c *client.Client, table string) (backupDetails, error) {
	var backup struct{ BackupDetails backupDetails }
	calls, details := context.WithoutCancel(ctx), &backup.BackupDetails // so that none is left behind
	err := c.Call(calls, client.Dynamo+"CreateBackup", map[string]string{"TableName": table, "BackupName": "bench"}, &backup)
	for err == nil && details.BackupStatus != "AVAILABLE" && wait.For(ctx, backupPoll) {
		err = c.Call(calls, client.Dynamo+"DescribeBackup", map[string]string{"BackupArn": details.BackupArn}, &struct{ BackupDescription any }{&backup})
	}
	return *details, err
}

// checkBackups guards against a result that is good only because nothing was copied.
func checkBackups(r *report.Report, trials []*trial) {
	var mb []float64
	for _, t := range withSurge(trials) {
		mb = append(mb, t.Facts[backedUpMB])
	}
	r.Check(slices.Min(mb) > 0, "A backup finishes in every surge", "%.0f to %.0f MB were backed up", slices.Min(mb), slices.Max(mb))
}
