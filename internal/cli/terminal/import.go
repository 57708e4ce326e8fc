package terminal

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"heatsink/internal/cli/importer"
	"heatsink/internal/sys/wait"
)

const progressEvery = 2 * time.Second

// Import loads a DynamoDB export.
type Import struct {
	OnTable    `embed:""`
	Export     string `arg:"" type:"existingdir" help:"A folder that holds a full export, as DynamoDB JSON."`
	Checkpoint string `help:"Note the progress in this file, and go on from it (default: TABLE.import.json)." type:"path" placeholder:"FILE"`
}

// Run runs the command.
func (c *Import) Run(ctx context.Context) error {
	fmt.Fprintln(os.Stderr, "Checking the export's files.")
	export, err := importer.Open(c.Export)
	if err != nil {
		return err
	}
	if !export.Checked {
		fmt.Fprintln(os.Stderr, "There is no manifest-files.json, so a missing file would go unnoticed.")
	}
	im := &importer.Import{Export: export, Client: c.client, Table: c.Table, Checkpoint: cmp.Or(c.Checkpoint, c.Table+".import.json")}
	began := time.Now()
	running, stop := context.WithCancel(ctx)
	var reporting sync.WaitGroup
	reporting.Go(func() { reportProgress(running, im) })
	err = im.Run(running)
	stop()
	reporting.Wait()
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

func reportProgress(ctx context.Context, im *importer.Import) {
	var written, refusals int64
	for wait.For(ctx, progressEvery) {
		wasWritten, wasRefused := written, refusals
		written, refusals = im.Written.Load(), im.Refusals.Load()
		line := fmt.Sprintf("%d items, %.0f a second; %s of %s read", written+im.Skipped.Load(),
			float64(written-wasWritten)/progressEvery.Seconds(), humanize.IBytes(uint64(im.Read.Load())), humanize.IBytes(uint64(im.Export.Bytes)))
		if refusals > wasRefused {
			line += "; some writes are being refused, and a larger write budget may help"
		}
		fmt.Fprintln(os.Stderr, line)
	}
}
