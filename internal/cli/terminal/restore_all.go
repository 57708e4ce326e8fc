package terminal

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"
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
	// twoReports is the time in which each node sends control as many.
	twoReports = 2 * time.Second
)

// RestoreAll restores the tables of a backup set, or all tables to one second. It keeps no state: each table says what it was restored from,
// and control gives it its settings, so a table that has been begun needs nothing more from this command.
type RestoreAll struct {
	Set         string            `arg:"" optional:"" help:"A backup set's ID, which \"heatsink backup-sets\" shows."`
	At          string            `help:"Instead of a set: a time with its zone, such as 2030-05-01T14:01:30Z, or \"latest\"." placeholder:"TIME"`
	Tables      []string          `help:"Only the tables that match one of these, in which * matches anything." placeholder:"PATTERN"`
	Tag         map[string]string `help:"With --at: only the tables that have this tag. It may be repeated, for tables that have all." placeholder:"KEY=VALUE" mapsep:"none"`
	FromCluster string            `help:"With --at: whose tables, if clusters share the store. \"heatsink backups --clusters\" lists them." placeholder:"ID"`
	Suffix      string            `help:"Add this to each table's name, to restore it beside the one that is in use. Write --suffix=-old for one that begins with a dash." placeholder:"TEXT"`
	DryRun      bool              `help:"Only list the tables that would be restored."`
	Access      `embed:""`

	starting   *semaphore.Weighted
	reportedBy time.Time // control has then heard of the writes from before the command
}

// A restorePlan is what the command is to do.
type restorePlan struct {
	source  string // as in "restored from set ID"
	again   string // the command that goes on with it
	answer  object // for --json
	tables  []tableRestore
	missing map[string]error // the tables that should be among them
}

// A tableRestore is the call that restores one table.
type tableRestore struct {
	name, call string
	in         object
	// madeIt reports whether a table is that call's work.
	madeIt func(restoreSummary) bool
}

var errTaken = errors.New("a table of this name exists, and has been left as it is. Delete it, or restore beside it with --suffix")

var errWrittenSince = errors.New("it was restored earlier, has been written to since, and has been left as it is. For a fresh copy, give another --suffix")

// Validate is called by kong.
func (c *RestoreAll) Validate() error {
	switch {
	case (c.Set == "") == (c.At == ""):
		return errors.New("give either a backup set's ID or --at")
	case c.At == "" && (len(c.Tag) > 0 || c.FromCluster != ""):
		return errors.New("--tag and --from-cluster need --at")
	}
	for _, pattern := range c.Tables {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("--tables %s: %w", pattern, err)
		}
	}
	return nil
}

func (c *RestoreAll) wants(table string) bool {
	return len(c.Tables) == 0 || (&wire.AccessKey{Tables: c.Tables}).Covers(table)
}

func (c *RestoreAll) planSet(ctx context.Context) (*restorePlan, error) {
	set, err := c.describeSet(ctx, c.Set)
	if err != nil {
		return nil, c.advise(err)
	}
	if !set.restorable() {
		return nil, fmt.Errorf("it can't be restored, since %s", set.whyUnusable())
	}
	plan := &restorePlan{source: "from set " + set.ID, again: "The same command", answer: object{"SetId": set.ID}, missing: map[string]error{}}
	for _, table := range set.missed {
		if c.wants(table) {
			plan.missing[table] = errors.New("it could not be backed up when this set was made, or was deleted before its turn, or its backup has been deleted. Restore it from another")
		}
	}
	for _, member := range set.saved {
		if name := member.TableName + c.Suffix; c.wants(member.TableName) {
			plan.tables = append(plan.tables, tableRestore{
				name: name, call: "RestoreTableWithSettings", in: object{"BackupArn": member.BackupArn, "TargetTableName": name},
				madeIt: func(r restoreSummary) bool { return r.SourceBackupArn == member.BackupArn },
			})
		}
	}
	return plan, nil
}

// Run runs the command.
func (c *RestoreAll) Run(ctx context.Context) error {
	if err := c.checkReach(ctx); err != nil {
		return err
	}
	makePlan := c.planSet
	if c.At != "" {
		makePlan = c.planTime
	}
	plan, err := makePlan(ctx)
	if err != nil {
		return err
	}
	for _, pattern := range c.Tables {
		matches := func(table tableRestore) bool {
			return (&wire.AccessKey{Tables: []string{pattern}}).Covers(strings.TrimSuffix(table.name, c.Suffix))
		}
		if !slices.ContainsFunc(plan.tables, matches) && plan.missing[pattern] == nil {
			plan.missing[pattern] = fmt.Errorf("no such table can be restored %s", plan.source)
		}
	}
	if len(plan.tables)+len(plan.missing) == 0 {
		return fmt.Errorf(`there is no table to restore %s. "heatsink backup-sets" shows how many each set has`, plan.source)
	}
	tally := &restoreTally{all: len(plan.tables), progress: rate.Sometimes{Interval: progressEvery}}
	for _, table := range slices.Sorted(maps.Keys(plan.missing)) {
		tally.end(table, plan.missing[table])
	}
	if c.DryRun {
		return c.showPlan(plan, tally.failed)
	}
	c.starting, c.reportedBy = semaphore.NewWeighted(startsAtOnce), time.Now().Add(twoReports)
	var restores errgroup.Group
	restores.SetLimit(restoresAtOnce)
	for _, table := range plan.tables {
		restores.Go(func() error {
			if err := c.restore(ctx, table, tally); ctx.Err() == nil {
				tally.end(table.name, c.advise(err))
			}
			return ctx.Err()
		})
	}
	interrupted := restores.Wait() != nil
	if slices.Sort(tally.earlier); len(tally.earlier) > 0 && (interrupted || len(tally.failed) > 0) {
		fmt.Fprintf(os.Stderr, "These had been restored earlier, and have been left as they are, with any later writes: %s.\n", someOf(tally.earlier))
	}
	if interrupted {
		return fmt.Errorf("interrupted after %d of %d tables. %s goes on with the others", tally.done, tally.all, plan.again)
	}
	if slices.Sort(tally.failed); len(tally.failed) > 0 {
		return fmt.Errorf("%d tables have been restored, and these have not: %s.\nThe reasons are above. %s tries them again", tally.done-len(tally.earlier), someOf(tally.failed), plan.again)
	}
	plan.answer["Tables"] = tally.done
	if len(tally.earlier) > 0 {
		plan.answer["RestoredEarlier"] = tally.earlier
		return c.say(plan.answer, "Restored %s %s. These had been restored earlier, and have been left as they are, with any later writes: %s. For fresh copies, give another --suffix.",
			english.Plural(tally.done-len(tally.earlier), "table", ""), plan.source, someOf(tally.earlier))
	}
	return c.say(plan.answer, "Restored %s %s.", english.Plural(tally.done, "table", ""), plan.source)
}

func (c *RestoreAll) showPlan(plan *restorePlan, missing []string) error {
	names := []string{}
	for _, table := range plan.tables {
		names = append(names, table.name)
	}
	plan.answer["TableNames"] = names
	err := c.show(plan.answer, func(p *page) {
		for _, name := range names {
			p.row(name)
		}
		p.line("These %d tables would be restored %s.", len(names), plan.source)
	})
	if err == nil && len(missing) > 0 {
		err = fmt.Errorf("these could not be restored: %s.\nThe reasons are above", someOf(missing))
	}
	return err
}

type restoredTable struct {
	TableStatus            string
	RestoreSummary         restoreSummary
	GlobalSecondaryIndexes []indexStatus
}

type indexStatus struct{ IndexStatus string }

// restore starts to restore a table unless that has been done, and waits until it and its indexes can be used.
func (c *RestoreAll) restore(ctx context.Context, wanted tableRestore, tally *restoreTally) error {
	seen, earlier, wellAt := false, false, time.Now()
	for pause := setPoll; ; pause = min(pause*3/2, progressEvery) {
		var found struct{ Table restoredTable }
		err := c.client.Insist(ctx, client.Dynamo+"DescribeTable", object{"TableName": wanted.name}, &found)
		table, restore, absent := found.Table, found.Table.RestoreSummary, client.IsType(err, "ResourceNotFoundException")
		switch {
		case absent && seen:
			return errors.New("it was deleted while it was being restored")
		case absent:
			err = c.start(ctx, wanted, tally)
			if seen = err == nil; client.IsType(err, "TableAlreadyExistsException") {
				restore.Problem, err = err.Error(), nil // the next look tells whose the table is
			}
		case err != nil:
		case table.TableStatus == "DELETING":
			restore.Problem = "a table of this name is being deleted"
		case !wanted.madeIt(restore) || !restore.WithSettings:
			return errTaken
		case !seen && table.TableStatus != "CREATING": // it may have been in use for long
			if err := sleep(ctx, time.Until(c.reportedBy)); err != nil {
				return err
			}
			seen, earlier = true, true
			continue
		case earlier && restore.WrittenSince:
			return errWrittenSince
		case table.TableStatus != "CREATING" && !slices.Contains(table.GlobalSecondaryIndexes, indexStatus{"CREATING"}):
			if restore.Problem != "" { // it refuses writes for now
				fmt.Fprintf(os.Stderr, "%s: %s\n", harmless(wanted.name), harmless(restore.Problem))
			}
			if earlier {
				tally.noteEarlier(wanted.name)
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
		tally.note(wanted.name, restore.Problem)
		if err := sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// start waits for as long as other restores take up the access key's share. A limit that no wait will lift ends it at once.
func (c *RestoreAll) start(ctx context.Context, wanted tableRestore, tally *restoreTally) error {
	if err := c.starting.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.starting.Release(1)
	for pause := setPoll; ; pause = min(pause*3/2, progressEvery) {
		err := c.client.Insist(ctx, client.Operator+wanted.call, wanted.in, nil)
		if !client.IsType(err, "LimitExceededException") || !strings.Contains(err.Error(), wire.AdviceToWait) || sleep(ctx, pause) != nil {
			return err
		}
		tally.note(wanted.name, "")
	}
}

// A restoreTally counts tables and reports progress. It is safe for concurrent use.
type restoreTally struct {
	mu        sync.Mutex
	all, done int
	failed    []string
	earlier   []string // those that an earlier command had restored
	problem   string   // one that has been noted since the last report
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

func (t *restoreTally) noteEarlier(table string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.earlier = append(t.earlier, table)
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
