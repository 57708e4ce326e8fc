package terminal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"heatsink/internal/cli/importer"
)

// Origin is the flags of import --from. Its key is never taken from this cluster's, or from AWS's variables, which may hold that.
type Origin struct {
	From              string `help:"Copy from this endpoint, which speaks DynamoDB's protocol. Stop its writers first, or add --follow." placeholder:"URL"`
	FromRegion        string `help:"Its region (default: the one in its host's name, or us-east-1)." placeholder:"NAME"`
	FromAccessKey     string `help:"ID of the key that reads there. A temporary one's token goes in $$HEATSINK_FROM_SESSION_TOKEN." placeholder:"ID"`
	FromSecretKeyFile string `help:"A file that holds its secret (default: $$HEATSINK_FROM_SECRET_KEY)." type:"path" placeholder:"FILE"`
	DryRun            bool   `help:"Only say what would be copied, and what can't be."`
}

func (o *Origin) source() (*importer.Source, error) {
	secret, err := readSecret(o.FromSecretKeyFile, os.Getenv("HEATSINK_FROM_SECRET_KEY"))
	switch {
	case err != nil:
		return nil, fmt.Errorf("--from-secret-key-file: %w", err)
	case o.FromAccessKey == "" || secret == "":
		return nil, errors.New("the source needs a key of its own: set HEATSINK_FROM_ACCESS_KEY and HEATSINK_FROM_SECRET_KEY")
	}
	key := aws.Credentials{AccessKeyID: o.FromAccessKey, SecretAccessKey: secret, SessionToken: os.Getenv("HEATSINK_FROM_SESSION_TOKEN")}
	return importer.NewSource(o.From, o.FromRegion, key)
}

// aim gives a job its two ends.
func (c *Import) aim(job *importer.Copy) error {
	source, err := c.source()
	if err == nil && c.FromStreams != "" {
		err = source.SetStreams(c.FromStreams)
	}
	if err == nil {
		job.From, job.Endpoint, job.To, job.Checkpoints, job.Budget = source, source.Endpoint(), c.client, cmp.Or(c.Checkpoint, "import-progress"), c.CopyBudget
	}
	return err
}

// sourceTrouble returns what to add to each line of progress.
func sourceTrouble(job *importer.Copy) func() string {
	var refusals int64
	return func() string {
		before := refusals
		if refusals = job.SourceRefusals.Load(); refusals > before {
			return "; the source is throttling some reads, or not answering"
		}
		return ""
	}
}

func (c *Import) copyTables(ctx context.Context) error {
	job := &importer.Copy{Stopped: time.Now()}
	if err := c.aim(job); err != nil {
		return err
	}
	tables, err := job.Survey(ctx, c.Names)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "There are %d tables to copy. Backups, access policies and rules for auto scaling are never copied.\n", len(tables))
	lost := announce(tables...)
	if c.DryRun {
		return c.say(object{"NotCarriedOver": lost}, "Nothing was copied, since this is a dry run.")
	}
	if err := c.reach(ctx); err != nil {
		return err
	}

	began, done := time.Now(), []importer.Outcome{}
	trouble := sourceTrouble(job)
	stop := reportProgress(ctx, &job.Counts, func() string { return fmt.Sprintf("%d verified%s", job.Verified.Load(), trouble()) })
	err = job.Run(ctx, tables, func(o importer.Outcome) {
		done = append(done, o)
		fmt.Fprintf(os.Stderr, "%s: %s\n", harmless(o.Table), inWords(o))
		lost.add(o.Table, "was", o.Lost)
	})
	stop()
	if ctx.Err() != nil {
		return fmt.Errorf("interrupted after %d items. The same command goes on from %s", job.Written.Load()+job.Skipped.Load(), job.Checkpoints)
	} else if err != nil {
		return fmt.Errorf("%d of %d tables have been copied. Once these errors are mended, the same command goes on with the others.\n%w", len(done), len(tables), err)
	}
	return c.say(object{"Tables": done, "NotCarriedOver": lost}, "Copied and verified %d tables. This run wrote %d items in %v.",
		len(done), job.Written.Load(), time.Since(began).Round(100*time.Millisecond))
}

func inWords(o importer.Outcome) string {
	switch {
	case o.Earlier:
		return "an earlier run finished it, so nothing was written. To copy it again, delete it in this cluster"
	case o.Expiring > 0:
		return fmt.Sprintf("copied %d items, and verified all but %d that have expired or are about to. %s", o.Items, o.Expiring, budgetsInWords(o))
	}
	return fmt.Sprintf("copied and verified %d items. %s", o.Items, budgetsInWords(o))
}
