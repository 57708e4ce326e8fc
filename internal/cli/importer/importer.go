// Package importer makes tables from elsewhere: an [Import] from the files of a DynamoDB export, and a [Copy] from a running
// service. A [Follow] does so while the service is written to. It is an ordinary client, so it goes as fast as a table's write budget allows and crowds out nobody else.
//
// All turn their source's description into a [Plan], and fill a destination under a claim. See journal/imports.md and journal/following.md.
package importer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/data/itemfile"
)

// windowsAtOnce are being written, each in several batches at once. So many may be written again after a crash.
const windowsAtOnce = 8

// An Import is one export on its way into one table.
type Import struct {
	Export     *Export
	Plan       *Plan
	To         Target
	Checkpoint string // a file
	Budget     int64  // the write budget that a large table has while it is filled
	// Stopped is a time by which the export's writes had been made. The table doesn't open within a few seconds of it.
	Stopped time.Time

	// These may be read while it runs.
	Counts
	Read     atomic.Int64 // of the export's bytes, which are read once to check them and once to write them
	Replaced atomic.Int64 // lines that a later one of the same key has replaced
}

// Run returns once every item is in the table. It waits out refusals and outages.
func (im *Import) Run(ctx context.Context) (Outcome, error) {
	d := &destination{Plan: im.Plan, to: insistentTarget{im.To, &im.Refusals}, digest: im.Export.digest(), checkpointPath: func(string, string) string { return im.Checkpoint }}
	d.lastWritten = earlier(im.Stopped, time.Now())
	if err := d.find(ctx); err != nil {
		return Outcome{}, err
	} else if d.stage == ended {
		im.Skipped.Store(d.saved.Items)
		return d.outcome(), nil
	}
	table, err := im.Plan.build()
	if err != nil {
		return Outcome{}, err
	}
	contents, err := im.Export.checkItems(ctx, table, &im.Read)
	if err != nil {
		return Outcome{}, err
	}
	im.Read.Store(0)
	im.Replaced.Store(contents.replaced.count)
	if err := d.create(ctx); err != nil {
		return Outcome{}, err
	}
	if err := d.begin(ctx, budgetToFill(contents.units, im.Budget)); err != nil {
		return Outcome{}, err
	}
	im.Skipped.Store(d.saved.Items)
	if err := im.load(ctx, d, contents); errors.Is(err, errFileChanged) {
		return Outcome{}, d.claim.explain(ctx, fmt.Errorf("%w: delete the table, and run the command again", err))
	} else if err != nil {
		return Outcome{}, d.claim.explain(ctx, err)
	}
	err = d.finish(ctx)
	return d.outcome(), err
}

// load writes in no order, which is safe because each key is written once.
func (im *Import) load(ctx context.Context, d *destination, c contents) error {
	var saving sync.Mutex
	earlier := d.saved.Done
	return im.Export.eachWindow(ctx, &im.Read, windowsAtOnce, func(ctx context.Context, w window) error {
		first := c.firsts[w.file] + w.first
		if first+int64(len(w.lines)) > c.firsts[w.file+1] {
			return errFileChanged
		} else if earlier.has(first) {
			return nil
		}
		var entries []entry
		for i, line := range w.lines {
			p, err := itemfile.ParseLine(line.text)
			if err != nil {
				return errFileChanged
			} else if at := first + int64(i); !c.replaced.has(at) {
				entries = append(entries, entry{at, line.number, writeRequest{PutRequest: p}})
			}
		}
		if err := im.send(ctx, d, entries); err != nil {
			return err
		}
		saving.Lock()
		defer saving.Unlock()
		d.saved.Done, d.saved.Items = d.saved.Done.with(first, first+int64(len(w.lines))), d.saved.Items+int64(len(entries))
		return d.save()
	})
}

// send cuts a window into the same batches in every run, and names each by its first item's position.
func (im *Import) send(ctx context.Context, d *destination, entries []entry) error {
	return inBatches(ctx, entries, func(ctx context.Context, batch []entry) error {
		first, last := batch[0], batch[len(batch)-1]
		if err := im.writeBatch(ctx, d.claim, d.Name, fmt.Sprint(d.requestID(), "/", first.position), batch); err != nil {
			return fmt.Errorf("lines %d to %d: %w", first.line, last.line, explainRejection(err))
		}
		return nil
	})
}
