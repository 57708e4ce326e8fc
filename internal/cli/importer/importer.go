// Package importer makes tables from elsewhere: an [Import] from the files of a DynamoDB export, and a [Copy] from a running
// service. It is an ordinary client, so it goes as fast as a table's write budget allows and crowds out nobody else.
//
// Both turn their source's description into a [Plan], and fill a destination under a claim. See journal/imports.md.
package importer

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
)

// A window is the items between two checkpoints: what is held in memory, and written again after a crash.
const windowItems, windowBytes = 5000, 16 << 20

// An Import is one export on its way into one table.
type Import struct {
	Export     *Export
	Plan       *Plan
	To         Target
	Checkpoint string // a file
	Budget     int64  // the write budget that a large table has while it is filled

	// These may be read while it runs.
	Counts
	Read     atomic.Int64 // of the export's bytes, which are read once to check them and once to write them
	Replaced atomic.Int64 // lines that a later one of the same key has replaced
}

// Run returns once every item is in the table. It waits out refusals and outages.
func (im *Import) Run(ctx context.Context) (Outcome, error) {
	d := &destination{Plan: im.Plan, to: insistentTarget{im.To, &im.Refusals}, digest: im.Export.digest(), checkpointPath: func(string) string { return im.Checkpoint }}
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
	var position int64
	for _, f := range im.Export.files {
		if position, err = im.load(ctx, d, f, position, contents.replaced); err != nil {
			return Outcome{}, d.claim.explain(ctx, fmt.Errorf("%s: %w", f.path, err))
		}
	}
	err = d.finish(ctx)
	return d.outcome(), err
}

// load takes the position in the export of the file's first item, and returns that of the next file's.
func (im *Import) load(ctx context.Context, d *destination, f file, position int64, replaced *positions) (int64, error) {
	var window []entry
	size := 0
	flush := func() error {
		if len(window) == 0 {
			return nil
		} else if err := im.send(ctx, d, window); err != nil {
			return err
		}
		d.saved.Position, d.saved.Items, window, size = position, d.saved.Items+int64(len(window)), nil, 0
		return d.save()
	}
	err := f.eachLine(ctx, &im.Read, func(line int64, text []byte) error {
		at := position
		if position++; at < d.saved.Position || replaced.has(at) {
			return nil
		}
		p, err := parseLine(text)
		if err != nil {
			return errFileChanged
		}
		if window, size = append(window, entry{at, line, p}), size+len(text); len(window) < windowItems && size < windowBytes {
			return nil
		}
		return flush()
	})
	if errors.Is(err, errFileChanged) {
		return 0, fmt.Errorf("%w: delete the table, and run the command again", err)
	} else if err != nil {
		return 0, err
	}
	err = flush()
	return position, err
}

// send cuts a window into the same batches in every run, and names each by its first item's position.
func (im *Import) send(ctx context.Context, d *destination, window []entry) error {
	return inBatches(ctx, window, func(ctx context.Context, batch []entry) error {
		first, last := batch[0], batch[len(batch)-1]
		if err := im.writeBatch(ctx, d.claim, d.Name, fmt.Sprint(d.requestID(), "/", first.position), batch); err != nil {
			return fmt.Errorf("lines %d to %d: %w", first.line, last.line, explainRejection(err))
		}
		return nil
	})
}
