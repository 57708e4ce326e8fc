// Package importer fills tables from elsewhere: an [Import] from the files of a DynamoDB export, and a [Copy] from a running
// service. It is an ordinary client, so it goes as fast as a table's write budget allows and crowds out nobody else.
package importer

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"

	"heatsink/internal/cli/client"
)

// maxLostRounds bounds the search for the IDs that an import whose checkpoint is lost took after its rejections.
const maxLostRounds = 8

// An Import is one export on its way into one table.
type Import struct {
	Export     *Export
	Client     Caller
	Table      string
	Checkpoint string // a file; an import that finds it there goes on from it

	// These may be read while it runs.
	Counts
	Read atomic.Int64 // of the export's bytes
}

// Run returns nil once every item is in the table. It waits out refusals and outages.
func (im *Import) Run(ctx context.Context) error {
	table, err := describe(ctx, im.Client, im.Table)
	if err != nil {
		return err
	}
	done, err := im.resume(ctx, table)
	if err != nil {
		return err
	}
	if items, ok := done.Ended[im.Export.digest()]; ok {
		im.Skipped.Store(items)
		return nil
	}
	if err := im.announce(ctx, table.TableArn, done); err != nil {
		return err
	}
	for _, f := range im.Export.distinctFiles() {
		if err := im.load(ctx, f, table, done); err != nil {
			return fmt.Errorf("%s: %w", f.path, err)
		}
	}
	table, err = describe(ctx, im.insistent(), im.Table)
	if err != nil {
		return fmt.Errorf("every item has been written, but whether the table is still the same can't be checked: %w", err)
	} else if table.TableID != done.TableID {
		return errors.New("the table was deleted and made again during the import, so it lacks items: run the command again")
	}
	if err := im.withdraw(ctx, table.TableArn, done); err != nil {
		return err
	}
	done.Ended[done.Export] = im.Written.Load() + im.Skipped.Load()
	return done.save(im.Checkpoint)
}

func (im *Import) insistent() Caller { return insistent{im.Client, &im.Refusals} }

func (im *Import) resume(ctx context.Context, table description) (*progress, error) {
	saved, err := readCheckpoint(im.Checkpoint)
	if err != nil {
		return nil, err
	}
	export := im.Export.digest()
	done := saved.of(table.TableID)
	if done == nil {
		done = &progress{TableID: table.TableID, Export: export, Ended: map[string]int64{}, Written: map[string]int64{}}
	}
	_, thisEnded := done.Ended[export]
	_, lastEnded := done.Ended[done.Export]
	switch {
	case thisEnded:
	case table.RestoreSummary != nil && saved.hasEnded(export):
		return nil, fmt.Errorf("this export has been imported before, and the table was restored from a backup, so it may have these items already, "+
			"and later writes that they would overwrite. To import them all the same, delete %s", im.Checkpoint)
	case done.Export == export:
	case lastEnded:
		done.Export, done.Prefix, done.Covered, done.Written = export, "", nil, map[string]int64{}
	default:
		return nil, fmt.Errorf("%s is of an unfinished import of another export, or of an earlier release. A router may still hold one of its batches, "+
			"which would overwrite these items: delete that file once the import has been stopped for 15 minutes", im.Checkpoint)
	}
	if done.Prefix == "" {
		if err := im.Export.checkLines(ctx, &im.Read); err != nil {
			return nil, err
		}
		done.Prefix, done.Covered = cryptorand.Text(), saved.unfinished(export)
	}
	return done, done.save(im.Checkpoint)
}

func (im *Import) load(ctx context.Context, f file, table description, done *progress) error {
	im.Skipped.Add(done.Written[f.md5])
	return f.windows(done.Written[f.md5], &im.Read, func(w *window) error {
		w.findReplaced(table.KeySchema)
		if err := im.coverEarlierRuns(ctx, f, w, done); err != nil {
			return err
		}
		// Those may have been repeats, with no effect on an item that has changed since.
		err := w.send(ctx, f.ids(done.Prefix, done.Rejections), func(ctx context.Context, id string, batch []writeRequest) error {
			return im.writeBatch(ctx, im.Client, im.Table, id, batch)
		})
		if isInvalid(err) {
			done.Rejections++
			return errors.Join(err, done.save(im.Checkpoint))
		} else if err != nil {
			return err
		}
		for _, replaced := range w.replaced {
			if replaced { // it counts, as one does that a later window replaces
				im.Written.Add(1)
			}
		}
		done.Written[f.md5] += int64(len(w.items))
		done.Rejections = 0
		return done.save(im.Checkpoint)
	})
}

// isInvalid reports whether an item was rejected. A table may repeat that under the same ID, even once its cause is gone.
func isInvalid(err error) bool {
	return client.IsType(err, "ValidationException") || client.IsType(err, "ItemCollectionSizeLimitExceededException")
}

// inRound gives an ID a successor for each rejection.
func inRound(id string, rejections int) string {
	if rejections == 0 {
		return id
	}
	return fmt.Sprint(id, "+", rejections)
}

func (f file) ids(prefix string, rejections int) string {
	return inRound(prefix, rejections) + "/" + f.md5
}

// coverEarlierRuns sends a window under all the IDs with which a router may still hold its batches, so that those become repeats.
func (im *Import) coverEarlierRuns(ctx context.Context, f file, w *window, done *progress) (err error) {
	for _, prefix := range done.Covered {
		for round, rejected := 0, true; rejected && round < maxLostRounds; round++ {
			if rejected, err = im.cover(ctx, w, f.ids(prefix, round)); err != nil {
				return err
			}
		}
	}
	if done.Rejections > 0 { // that run had covered the one before it
		_, err = im.cover(ctx, w, f.ids(done.Prefix, done.Rejections-1))
	}
	return err
}

func (im *Import) cover(ctx context.Context, w *window, ids string) (anyRejected bool, _ error) {
	var rejected atomic.Bool
	err := w.send(ctx, ids, func(ctx context.Context, id string, batch []writeRequest) error {
		if err := new(Counts).writeBatch(ctx, im.Client, im.Table, id, batch); !isInvalid(err) {
			return err
		}
		rejected.Store(true)
		for i := range batch { // a rejection says nothing of the batch's other items
			if err := new(Counts).writeBatch(ctx, im.Client, im.Table, id, batch[i:i+1]); err != nil && !isInvalid(err) {
				return err
			}
		}
		return nil
	})
	return rejected.Load(), err
}

// send cuts a window into the same batches in every run, and names each by its first item's number.
func (w *window) send(ctx context.Context, ids string, write func(ctx context.Context, id string, batch []writeRequest) error) error {
	return inBatches(ctx, w.items, func(ctx context.Context, at int, all []writeRequest) error {
		var batch []writeRequest
		for i, it := range all {
			if !w.replaced[at+i] {
				batch = append(batch, it)
			}
		}
		if len(batch) == 0 {
			return nil
		}
		if err := write(ctx, fmt.Sprint(ids, "/", w.first+int64(at)), batch); err != nil {
			return fmt.Errorf("lines %d to %d: %w", w.lines[at], w.lines[at+len(all)-1], err)
		}
		return nil
	})
}
