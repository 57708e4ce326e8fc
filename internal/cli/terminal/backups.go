package terminal

import (
	"context"
	"time"

	"heatsink/internal/cli/client"
)

// Backups lists backups. Unlike the AWS CLI, it shows what is holding one up.
type Backups struct {
	Table  string `arg:"" optional:"" help:"Only this table's backups, and how its restore stands if it was made from one."`
	Access `embed:""`
}

type backupSummary struct {
	BackupArn, BackupName, BackupStatus string
	BackupSizeBytes                     int64
	BackupCreationDateTime              float64
	Problem                             string `json:",omitempty"`
}

type restoreSummary struct {
	SourceBackupArn   string
	RestoreInProgress bool
	WithSettings      bool   `json:",omitempty"`
	Problem           string `json:",omitempty"`
}

// Run runs the command.
func (c *Backups) Run(ctx context.Context) error {
	backups, err := c.list(ctx)
	if err != nil {
		return err
	}
	var found struct {
		Table struct{ RestoreSummary *restoreSummary }
	}
	if c.Table != "" {
		err := c.client.Call(ctx, client.Dynamo+"DescribeTable", object{"TableName": c.Table}, &found)
		if err != nil && !client.IsType(err, "ResourceNotFoundException") { // backups outlive their tables
			return c.advise(err)
		}
	}
	restore := found.Table.RestoreSummary
	return c.show(object{"Backups": backups, "Restore": restore}, func(p *page) {
		p.line("NAME\tSTATUS\tCREATED\tSIZE\tARN\tPROBLEM")
		for _, b := range backups {
			created := time.Unix(int64(b.BackupCreationDateTime), 0).UTC().Format(time.RFC3339)
			p.row(b.BackupName, b.BackupStatus, created, size(b.BackupSizeBytes), b.BackupArn, b.Problem)
		}
		if restore != nil && restore.RestoreInProgress {
			p.line("\nThe table is being restored from %s. %s", restore.SourceBackupArn, harmless(restore.Problem))
		} else if restore != nil && restore.Problem != "" {
			p.line("\n%s", harmless(restore.Problem))
		}
	})
}

func (c *Backups) list(ctx context.Context) ([]backupSummary, error) {
	backups := []backupSummary{}
	for after := ""; ; {
		var page struct {
			BackupSummaries        []backupSummary
			LastEvaluatedBackupArn string
		}
		err := c.call(ctx, client.Dynamo+"ListBackups", object{"TableName": c.Table, "ExclusiveStartBackupArn": after}, &page)
		if backups, after = append(backups, page.BackupSummaries...), page.LastEvaluatedBackupArn; err != nil || after == "" {
			return backups, err
		}
	}
}
