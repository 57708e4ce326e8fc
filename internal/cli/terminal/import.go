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

	"heatsink/internal/cli/importer"
	"heatsink/internal/sys/wait"
)

const progressEvery = 2 * time.Second

// Import loads a DynamoDB export, or copies tables from a running service.
type Import struct {
	Names      []string `arg:"" optional:"" name:"table" help:"A table, and then the folder that holds a full export of it, as DynamoDB JSON. With --from, the tables to copy (default: all)."`
	Checkpoint string   `help:"Note the progress in this file, and go on from it (default: TABLE.import.json). With --from it is a folder (default: import-progress)." type:"path" placeholder:"PATH"`
	Origin     `embed:"" group:"Copying from a running service"`
	Access     `embed:""`
}

// Run runs the command.
func (c *Import) Run(ctx context.Context) error {
	switch {
	case c.From != "":
		return c.copyTables(ctx)
	case len(c.Names) != 2 || c.DryRun:
		return errors.New(`give a table and the folder of its export, or else --from and the tables to copy. Only --from has a --dry-run`)
	}
	return c.loadExport(ctx, c.Names[0], c.Names[1])
}

func (c *Import) loadExport(ctx context.Context, table, folder string) error {
	fmt.Fprintln(os.Stderr, "Checking the export's files.")
	export, err := importer.Open(folder)
	if err != nil {
		return err
	}
	if !export.Checked {
		fmt.Fprintln(os.Stderr, "There is no manifest-files.json, so a missing file would go unnoticed.")
	}
	im := &importer.Import{Export: export, Client: c.client, Table: table, Checkpoint: cmp.Or(c.Checkpoint, table+".import.json")}
	began := time.Now()
	stop := reportProgress(ctx, &im.Counts, func() string {
		return fmt.Sprintf("%s of %s read", humanize.IBytes(uint64(im.Read.Load())), humanize.IBytes(uint64(export.Bytes)))
	})
	err = im.Run(ctx)
	stop()
	if ctx.Err() != nil {
		return fmt.Errorf("interrupted after %d items. The same command goes on from %s", im.Written.Load()+im.Skipped.Load(), im.Checkpoint)
	} else if err != nil {
		return err
	}
	written, skipped := im.Written.Load(), im.Skipped.Load()
	if written == 0 && skipped > 0 {
		fmt.Fprintf(os.Stderr, "Nothing was written: earlier runs have finished this import. To write the items again, delete %s.\n", im.Checkpoint)
	}
	return c.say(object{"Items": written + skipped, "WrittenEarlier": skipped},
		"Imported %d items in %v, after %d from earlier runs.", written, time.Since(began).Round(100*time.Millisecond), skipped)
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
