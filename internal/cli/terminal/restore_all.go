package terminal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"heatsink/internal/cli/client"
	"heatsink/internal/rpc/wire"
)

const (
	// restoresAtOnce is far above an access key's share of control's jobs, since a small table needs its job for only a
	// moment. It then waits for seconds, until no late copy of a write to the old table can pass for a new one.
	restoresAtOnce = 512
	// startsAtOnce is how many of those ask for a job. Control remembers each refusal.
	startsAtOnce = 8
	// restorePatience is how long the command waits for a table that is held up. Control goes on trying after that.
	restorePatience = 10 * time.Minute
)

// RestoreAll restores the tables of a backup set. It keeps no state: each table says which backup it was restored from,
// and control gives it its settings, so a table that has been begun needs nothing more from this command.
type RestoreAll struct {
	Set    string `arg:"" help:"The set's ID, which \"heatsink backup-sets\" shows."`
	Access `embed:""`

	starting *semaphore.Weighted
}

var errTaken = errors.New("a table of this name exists, and was not restored from this set by this command. It has been left as it is")

// Run runs the command.
func (c *RestoreAll) Run(ctx context.Context) error {
	if _, err := c.listSets(ctx); err != nil {
		return err
	}
	set, err := c.describeSet(ctx, c.Set)
	if err != nil {
		return c.advise(err)
	}
	if !set.restorable() {
		return fmt.Errorf("it can't be restored, since %s", set.whyUnusable())
	}
	tally := &restoreTally{all: len(set.saved), progress: rate.Sometimes{Interval: progressEvery}}
	for _, table := range set.missed {
		tally.end(table, errors.New("it could not be backed up when this set was made, or its backup has been deleted. Restore it from another"))
	}
	c.starting = semaphore.NewWeighted(startsAtOnce)
	var restores errgroup.Group
	restores.SetLimit(restoresAtOnce)
	for _, member := range set.saved {
		restores.Go(func() error {
			if err := c.restore(ctx, member, tally); ctx.Err() == nil {
				tally.end(member.TableName, c.advise(err))
			}
			return ctx.Err()
		})
	}
	if restores.Wait() != nil {
		return fmt.Errorf("interrupted after %d of %d tables. The same command goes on with the others", tally.done, tally.all)
	}
	if slices.Sort(tally.failed); len(tally.failed) > 0 {
		return fmt.Errorf("%d tables have been restored, and these have not: %s.\nThe reasons are above. The same command tries them again", tally.done, someOf(tally.failed))
	}
	return c.say(object{"SetId": set.ID, "Tables": tally.done}, "Restored %d tables from set %s.", tally.done, set.ID)
}

type restoredTable struct {
	TableStatus            string
	RestoreSummary         restoreSummary
	GlobalSecondaryIndexes []indexStatus
}

type indexStatus struct{ IndexStatus string }

// restore starts to restore a table unless that has been done, and waits until it and its indexes can be used.
func (c *RestoreAll) restore(ctx context.Context, member setMember, tally *restoreTally) error {
	seen, wellAt := false, time.Now()
	for pause := setPoll; ; pause = min(pause*3/2, progressEvery) {
		var found struct{ Table restoredTable }
		err := c.client.Insist(ctx, client.Dynamo+"DescribeTable", object{"TableName": member.TableName}, &found)
		table, restore, absent := found.Table, found.Table.RestoreSummary, client.IsType(err, "ResourceNotFoundException")
		switch {
		case absent && seen:
			return errors.New("it was deleted while it was being restored")
		case absent:
			err = c.start(ctx, member, tally)
			if seen = err == nil; client.IsType(err, "TableAlreadyExistsException") {
				restore.Problem, err = err.Error(), nil // the next look tells whose the table is
			}
		case err != nil:
		case table.TableStatus == "DELETING":
			restore.Problem = "a table of this name is being deleted"
		case restore.SourceBackupArn != member.BackupArn || !restore.WithSettings:
			return errTaken
		case table.TableStatus != "CREATING" && !slices.Contains(table.GlobalSecondaryIndexes, indexStatus{"CREATING"}):
			if restore.Problem != "" { // it refuses writes for now
				fmt.Fprintf(os.Stderr, "%s: %s\n", harmless(member.TableName), harmless(restore.Problem))
			}
			return nil
		default:
			seen = true
		}
		switch {
		case err != nil:
			return err
		case restore.Problem == "":
			wellAt = time.Now()
		case restore.Problem == wire.BackupWasDeleted || time.Since(wellAt) > restorePatience:
			return errors.New(restore.Problem)
		case time.Since(wellAt) < progressEvery: // every restore waits a moment for its partitions
			restore.Problem = ""
		}
		tally.note(member.TableName, restore.Problem)
		if err := sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// start waits for as long as other restores take up the access key's share. A limit that no wait will lift ends it at once.
func (c *RestoreAll) start(ctx context.Context, member setMember, tally *restoreTally) error {
	if err := c.starting.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.starting.Release(1)
	for pause := setPoll; ; pause = min(pause*3/2, progressEvery) {
		err := c.client.Insist(ctx, client.Operator+"RestoreTableWithSettings", object{"BackupArn": member.BackupArn, "TargetTableName": member.TableName}, nil)
		if !client.IsType(err, "LimitExceededException") || !strings.Contains(err.Error(), wire.AdviceToWait) || sleep(ctx, pause) != nil {
			return err
		}
		tally.note(member.TableName, "")
	}
}

// A restoreTally counts tables and reports progress. It is safe for concurrent use.
type restoreTally struct {
	mu        sync.Mutex
	all, done int
	failed    []string
	problem   string // one that has been noted since the last report
	progress  rate.Sometimes
}

// note takes what holds up a table, which may be nothing.
func (t *restoreTally) note(table, problem string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if problem != "" {
		t.problem = table + ": " + problem
	}
	t.report()
}

func (t *restoreTally) end(table string, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		t.done++
	} else {
		t.failed = append(t.failed, table)
		fmt.Fprintf(os.Stderr, "%s: %s\n", harmless(table), harmless(err.Error()))
	}
	t.report()
}

func (t *restoreTally) report() {
	t.progress.Do(func() {
		reportTables(t.done, t.all, t.problem)
		t.problem = ""
	})
}
