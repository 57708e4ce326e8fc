package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/history"
)

// A Backup is, to a history, one long read of every key in a table.
type Backup struct {
	Table, ARN string
	Err        error // why it never became available

	asked, available time.Duration
}

type object = map[string]any

// StartBackup asks for a backup.
func (rec *Recorder) StartBackup(ctx context.Context, c *client.Client, table string) (Backup, error) {
	b := Backup{Table: table, asked: rec.now()}
	var out struct{ BackupDetails struct{ BackupArn string } }
	err := c.Call(ctx, client.Dynamo+"CreateBackup", object{"TableName": table, "BackupName": "torture"}, &out)
	b.ARN = out.BackupDetails.BackupArn
	return b, err
}

// ErrBackupFailed is the Err of a backup that the cluster has given up.
var ErrBackupFailed = errors.New("the backup has failed")

// AwaitBackup waits until the backup is available or has failed, and notes when that was.
func (rec *Recorder) AwaitBackup(ctx context.Context, c *client.Client, b *Backup) error {
	return Until(ctx, func() error {
		var out struct {
			BackupDescription struct {
				BackupDetails struct{ BackupStatus, Problem string }
			}
		}
		err := c.Call(ctx, client.Dynamo+"DescribeBackup", object{"BackupArn": b.ARN}, &out)
		switch details := out.BackupDescription.BackupDetails; {
		case err != nil || details.BackupStatus == "AVAILABLE":
		case details.BackupStatus == "FAILED":
			b.Err = fmt.Errorf("%w: %s", ErrBackupFailed, details.Problem)
		default:
			err = fmt.Errorf("it is %s", details.BackupStatus)
		}
		b.available = rec.now()
		return err
	})
}

// ReadBackup restores a backup as a new table, and records what that has, or lacks, under each key of the history.
func (rec *Recorder) ReadBackup(ctx context.Context, c *client.Client, b Backup, played *history.History, as string) error {
	if b.Err != nil {
		return b.Err
	}
	held, err := restore(ctx, c, b.ARN, as)
	if err != nil {
		return err
	}
	for _, a := range played.Attempts {
		for _, p := range a.Items() {
			if _, found := held[p.Key]; p.Table == b.Table && !found {
				held[p.Key] = nil
			}
		}
	}
	var backup uint64 // the number of its first read
	for key, item := range held {
		a := history.Attempt{Request: rec.NewRequest(history.BackupRead, b.Table, key).Request, Sent: b.asked, Ended: b.available, Outcome: history.Done}
		backup = cmp.Or(backup, a.Op)
		a.Backup = backup
		if item != nil {
			var sound bool
			if a.Saw, sound = item.value(key); !sound {
				return fmt.Errorf("it holds %v", item)
			}
		}
		rec.add(a)
	}
	return nil
}

// restore returns a backup's items, by key.
func restore(ctx context.Context, c *client.Client, arn, table string) (map[string]attributes, error) {
	if err := c.Call(ctx, client.Dynamo+"RestoreTableFromBackup", object{"BackupArn": arn, "TargetTableName": table}, nil); err != nil {
		return nil, err
	}
	held := map[string]attributes{}
	for scan := (object{"TableName": table, "ConsistentRead": true}); ; {
		var page struct {
			Items            []attributes
			LastEvaluatedKey attributes
		}
		// The table can't be found until it is whole.
		if err := Until(ctx, func() error { return c.Call(ctx, client.Dynamo+"Scan", scan, &page) }); err != nil {
			return nil, err
		}
		for _, item := range page.Items {
			held[item["pk"].S] = item
		}
		if scan["ExclusiveStartKey"] = page.LastEvaluatedKey; page.LastEvaluatedKey == nil {
			return held, nil
		}
	}
}
