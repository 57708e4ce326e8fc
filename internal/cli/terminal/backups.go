package terminal

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"heatsink/internal/cli/client"
	"heatsink/internal/rpc/wire"
)

// Backups lists backups. Unlike the AWS CLI, it shows what is holding one up.
type Backups struct {
	Table    string `arg:"" optional:"" help:"Only this table's backups, the times to which it can be restored, and how its own restore stands."`
	Clusters bool   `help:"Instead, list the clusters that have histories in the store, and the IDs whose files each needs."`
	Access   `embed:""`
}

type backupSummary struct {
	BackupArn, BackupName, BackupStatus string
	BackupSizeBytes                     int64
	BackupCreationDateTime              float64
	Problem                             string `json:",omitempty"`
}

type restoreSummary struct {
	SourceBackupArn   string `json:",omitempty"`
	SourceTableID     string `json:"SourceTableId,omitempty"` // instead, if it was restored to a time
	RestoreDateTime   float64
	RestoreInProgress bool
	WithSettings      bool   `json:",omitempty"`
	WrittenSince      bool   `json:",omitempty"`
	Problem           string `json:",omitempty"`
}

func (r restoreSummary) source() string {
	if r.SourceBackupArn == "" {
		return "to " + second(r.RestoreDateTime).String()
	}
	return "from " + r.SourceBackupArn
}

// Run runs the command.
func (c *Backups) Run(ctx context.Context) error {
	if c.Clusters {
		return c.listClusters(ctx)
	}
	backups, err := c.list(ctx)
	if err != nil {
		return err
	}
	var found struct {
		Table struct{ RestoreSummary *restoreSummary }
	}
	var past timelinePage
	if c.Table != "" {
		if past, err = c.timelinesOf(ctx, c.Table); err != nil {
			return err
		}
		err := c.client.Call(ctx, client.Dynamo+"DescribeTable", object{"TableName": c.Table}, &found)
		if err != nil && !client.IsType(err, "ResourceNotFoundException") { // backups outlive their tables
			return c.advise(err)
		}
	}
	restore, timelines := found.Table.RestoreSummary, past.Timelines
	return c.show(object{"Backups": backups, "Timelines": timelines, "Restore": restore}, func(p *page) {
		p.line("NAME\tSTATUS\tCREATED\tSIZE\tARN\tPROBLEM")
		for _, b := range backups {
			created := time.Unix(int64(b.BackupCreationDateTime), 0).UTC().Format(time.RFC3339)
			p.row(b.BackupName, b.BackupStatus, created, size(b.BackupSizeBytes), b.BackupArn, b.Problem)
		}
		showTimelines(p, timelines)
		for _, cluster := range past.Clusters {
			if len(cluster.Needs) > 0 {
				p.line("Cluster %s also needs the files under the earlier IDs %s.", cluster.Cluster, strings.Join(cluster.Needs, ", "))
			}
		}
		if c.Table != "" && len(timelines) == 0 {
			p.line("\nNo time can be restored: point-in-time recovery is off, or its first copy is still being made.")
		}
		if restore != nil && restore.RestoreInProgress {
			p.line("\nThe table is being restored %s. %s", restore.source(), harmless(restore.Problem))
		} else if restore != nil && restore.Problem != "" {
			p.line("\n%s", harmless(restore.Problem))
		}
	})
}

func (c *Backups) list(ctx context.Context) ([]backupSummary, error) {
	backups := []backupSummary{}
	for after, notice := "", (&rate.Sometimes{First: 1}); ; {
		var page struct {
			BackupSummaries        []backupSummary
			LastEvaluatedBackupArn string
		}
		err := c.call(ctx, client.Dynamo+"ListBackups", object{"TableName": c.Table, "ExclusiveStartBackupArn": after}, &page)
		if err != nil && strings.Contains(err.Error(), wire.StillListing) {
			notice.Do(func() { fmt.Fprintf(os.Stderr, "Waiting: %v\n", err) })
			continue
		}
		if backups, after = append(backups, page.BackupSummaries...), page.LastEvaluatedBackupArn; err != nil || after == "" {
			return backups, err
		}
	}
}
