package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
	"heatsink/internal/sys/wait"
)

const restorePart = "restore"

// keysByScore is the index that the first table gets for a backfill or a restore.
var keysByScore = client.Index{Name: byScore.Name, PartitionKey: byScore.PartitionKey, SortKey: byScore.SortKey, KeysOnly: true}

var projected = []string{"pk", keysByScore.PartitionKey, keysByScore.SortKey}

// boards is for every stream: items have an index's keys only if a part needs them.
func (b *Disk) boards() uint32 {
	if slices.Contains(b.Parts, backfillPart) || slices.Contains(b.Parts, restorePart) {
		return ordinaryBoards
	}
	return 0
}

// beside does some work beside ordinary traffic, and returns the seconds that it took. It may outlast the traffic, which the report then says.
func (d *diskRun) beside(ctx context.Context, name string, work func() error) (seconds float64, err error) {
	t, err := d.disturbed(ctx, name)
	if err != nil {
		return 0, err
	}
	err = d.rig.play(ctx, t, func(playing context.Context, clock clock) error {
		clock.waitUntil(playing, d.WarmUp)
		t.FaultAt = clock.now()
		defer func() { t.Facts[workTime] = (clock.now() - t.FaultAt).Seconds() }()
		return work()
	})
	return t.Facts[workTime], err
}

func (d *diskRun) addIndex(ctx context.Context, c *client.Client) error {
	if err := c.Insist(ctx, client.Dynamo+"UpdateTable", keysByScore.Creation(d.tables[0].Name, storedBudget, storedBudget), nil); err != nil {
		return err
	}
	return c.AwaitIndex(ctx, d.tables[0].Name, keysByScore.Name, "ACTIVE")
}

func (d *diskRun) backfill(ctx context.Context) error {
	c := client.New(d.rig.Target.Endpoints, d.rig.Target.AccessKey, d.rig.Target.SecretKey)
	defer c.Close()
	seconds, err := d.beside(ctx, backfillPart, func() error { return d.addIndex(ctx, c) })
	if err != nil {
		return err
	}
	d.note(backfillTime, seconds)
	d.note(backfillRate, float64(d.keys())/seconds)
	return awaitIndexEqual(ctx, c, d.tables[0].Name, projected...)
}

// restore is timed until the new table and its index are both active. Its backup is made while nothing writes, so the two tables must be equal.
func (d *diskRun) restore(ctx context.Context) error {
	c := client.New(d.rig.Target.Endpoints, d.rig.Target.AccessKey, d.rig.Target.SecretKey)
	defer c.Close()
	source, restored := d.tables[0].Name, d.rig.tableName("restored")
	if !slices.Contains(d.Parts, backfillPart) {
		if err := d.addIndex(ctx, c); err != nil {
			return err
		}
	}
	backup, err := makeBackup(ctx, c, source)
	if err != nil {
		return err
	}
	want, err := d.versions(ctx, source)
	if err != nil {
		return err
	}
	seconds, err := d.beside(ctx, restorePart, func() error {
		err := c.Call(ctx, client.Dynamo+"RestoreTableFromBackup", map[string]string{"BackupArn": backup.BackupArn, "TargetTableName": restored}, nil)
		for status := ""; err == nil && status != "ACTIVE" && wait.For(ctx, backupPoll); {
			status, err = c.TableStatus(ctx, restored)
		}
		if err != nil {
			return err
		}
		return c.AwaitIndex(ctx, restored, keysByScore.Name, "ACTIVE")
	})
	if err != nil {
		return err
	}
	d.note(restoreTime, seconds)
	d.note(restoreRate, d.bytes()/storedTables/1e6/seconds)
	got, err := d.versions(ctx, restored)
	if err := cmp.Or(err, need(slices.Equal(got, want), "the restored table differs from its source")); err != nil {
		return err
	}
	if err := awaitIndexEqual(ctx, c, restored, projected...); err != nil {
		return err
	}
	return c.DeleteTable(ctx, restored)
}

// versions returns that of each item of the first table, or of a copy of it, having checked every byte.
func (d *diskRun) versions(ctx context.Context, table string) ([]uint64, error) {
	record, err := load.ScanAll(ctx, d.rig.Target, &load.Plan{Tables: []string{table}}, &load.Stream{Sizes: storedSizes}, d.keys())
	if err != nil || len(record.Complaints) > 0 {
		return nil, cmp.Or(err, fmt.Errorf("scanning %s: %v", table, record.Complaints))
	}
	versions := make([]uint64, d.keys())
	for _, s := range record.Samples {
		if int(s.Key) < len(versions) {
			versions[s.Key] = s.Version
		}
	}
	return versions, nil
}

// working returns the part of a trial in which its work was under way. Latencies count only then, or quick work would be flattered by the calm after it.
func (t *trial) working() window {
	return window{t.FaultAt, t.FaultAt + time.Duration(t.Facts[workTime]*float64(time.Second))}
}
