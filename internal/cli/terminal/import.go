package terminal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/importer"
	"heatsink/internal/sys/wait"
)

const progressEvery = 2 * time.Second

// Import makes a table from a DynamoDB export, or copies tables from a running service.
type Import struct {
	Names      []string `arg:"" optional:"" name:"table" help:"The table to create, and then the folder that holds a full export, as DynamoDB JSON. With --from, the tables to copy (default: all)."`
	Checkpoint string   `help:"Note the progress in this file, and go on from it (default: TABLE.import.json). With --from it is a folder (default: import-progress)." type:"path" placeholder:"PATH"`
	CopyBudget int64    `default:"20000" help:"The write budget that a large table has until it has been filled."`
	Definition `embed:"" group:"Loading an export"`
	Origin     `embed:"" group:"Copying from a running service"`
	Following  `embed:"" group:"Following a running service"`
	Access     `embed:""`
}

// Definition is the flags that describe an export's table, which its files don't.
type Definition struct {
	PartitionKey string `help:"The table's partition key. TYPE is S (the default), N or B." placeholder:"NAME[:TYPE]"`
	SortKey      string `help:"Its sort key, if it has one." placeholder:"NAME[:TYPE]"`
	Like         string `help:"Instead, take its keys, indexes and budgets from this output of 'aws dynamodb describe-table'." type:"path" placeholder:"FILE"`
}

func (d Definition) plan(table string) (*importer.Plan, error) {
	switch {
	case d.Like != "" && d.PartitionKey == "" && d.SortKey == "":
		return importer.PlanLike(table, d.Like)
	case d.Like == "" && d.PartitionKey != "":
		return importer.PlanKeys(table, d.PartitionKey, d.SortKey)
	}
	return nil, errors.New("an import creates its table, and fills no table that exists. An export doesn't name its keys, so give either --partition-key and any --sort-key, or --like")
}

// Run runs the command.
func (c *Import) Run(ctx context.Context) error {
	switch err := c.check(c.From); {
	case err != nil:
		return err
	case c.CopyBudget < 1:
		return errors.New("--copy-budget must be at least 1")
	case c.From != "" && c.Definition != Definition{}:
		return errors.New("--partition-key, --sort-key and --like are for an export: --from takes each table's keys from the source")
	case c.Follow:
		return c.follow(ctx)
	case c.From != "":
		return c.copyTables(ctx)
	case len(c.Names) != 2 || c.DryRun:
		return errors.New(`give a table and the folder of its export, or else --from and the tables to copy. Only --from has a --dry-run`)
	}
	return c.loadExport(ctx, c.Names[0], c.Names[1])
}

// reach comes first because an import waits out any outage, and so would take a wrong address for one.
func (a *Access) reach(ctx context.Context) error {
	return a.call(ctx, client.Dynamo+"ListTables", object{"Limit": 1}, nil)
}

func (c *Import) loadExport(ctx context.Context, table, folder string) error {
	fmt.Fprintln(os.Stderr, "Checking the export's files.")
	export, err := importer.Open(folder)
	if err != nil {
		return err
	}
	plan, err := c.plan(table)
	if err != nil {
		return err
	}
	if !export.Checked {
		fmt.Fprintln(os.Stderr, "There is no manifest-files.json, so a missing file would go unnoticed.")
	}
	lost := announce(plan)
	if err := c.reach(ctx); err != nil {
		return err
	}
	im := &importer.Import{Export: export, Plan: plan, To: c.client, Checkpoint: cmp.Or(c.Checkpoint, table+".import.json"), Budget: c.CopyBudget, Stopped: export.Made}
	began := time.Now()
	stop := reportProgress(ctx, &im.Counts, func() string {
		return fmt.Sprintf("%s of %s read", humanize.IBytes(uint64(im.Read.Load())), humanize.IBytes(uint64(export.Bytes)))
	})
	outcome, err := im.Run(ctx)
	stop()
	written, skipped, replaced := im.Written.Load(), im.Skipped.Load(), im.Replaced.Load()
	if ctx.Err() != nil {
		return fmt.Errorf("interrupted after %d items. The same command goes on from %s", written+skipped, im.Checkpoint)
	} else if err != nil {
		return err
	}
	lost.add(table, "was", outcome.Lost)
	if outcome.Earlier {
		fmt.Fprintln(os.Stderr, "Nothing was written: an earlier run finished this import. To import the items again, delete the table.")
	} else if replaced > 0 {
		fmt.Fprintf(os.Stderr, "%d lines were LEFT OUT, since a later line has the same key. If that is a surprise, the table may need a --sort-key.\n", replaced)
	}
	return c.say(object{"Items": written + skipped, "WrittenEarlier": skipped, "ReplacedLines": replaced, "NotCarriedOver": lost},
		"Imported %d items in %v, after %d from earlier runs. %s", written, time.Since(began).Round(100*time.Millisecond), skipped, budgetsInWords(outcome))
}

func budgetsInWords(o importer.Outcome) string {
	if o.OrMore {
		return fmt.Sprintf("It is on demand, with budgets of at least %d reads and %d writes a second.", o.ReadBudget, o.WriteBudget)
	}
	return fmt.Sprintf("Its budgets are %d reads and %d writes a second.", o.ReadBudget, o.WriteBudget)
}

// losses are what can't be carried over, by table.
type losses map[string][]string

func announce(plans ...*importer.Plan) losses {
	lost := losses{}
	for _, p := range plans {
		lost.add(p.Name, "will be", p.Lost)
	}
	return lost
}

func (l losses) add(table, tense string, lost []string) {
	for _, what := range lost {
		l[table] = append(l[table], what)
		fmt.Fprintf(os.Stderr, "%s %s copied WITHOUT %s\n", harmless(table), tense, harmless(what))
	}
}

// reportProgress prints a line now and then, until it is stopped.
func reportProgress(ctx context.Context, counts *importer.Counts, more func() string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var reporting sync.WaitGroup
	reporting.Go(func() {
		var written, refusals int64
		for wait.For(ctx, progressEvery) {
			wasWritten, wasRefused := written, refusals
			written, refusals = counts.Written.Load(), counts.Refusals.Load()
			line := fmt.Sprintf("%d items, %.0f a second; %s", written+counts.Skipped.Load(), float64(written-wasWritten)/progressEvery.Seconds(), more())
			if refusals > wasRefused {
				line += "; some requests are being refused, and a larger budget may help"
			}
			fmt.Fprintln(os.Stderr, line)
		}
	})
	return func() { cancel(); reporting.Wait() }
}
