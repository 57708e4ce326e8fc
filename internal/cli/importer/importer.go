// Package importer fills tables from elsewhere: an [Import] from the files of a DynamoDB export, and a [Copy] from a running
// service. It is an ordinary client, so it goes as fast as a table's write budget allows and crowds out nobody else.
package importer

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
)

const (
	// A window is the items between two checkpoints: what is held in memory, and written again after a crash.
	windowItems, windowBytes = 5000, 16 << 20
	// maxLine has room for an item of 400 KB, however much larger its JSON is.
	maxLine = 16 << 20
)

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
	done, err := im.resume(table)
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
	for _, f := range im.Export.files {
		if err := im.load(ctx, f, done); err != nil {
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

func (im *Import) resume(table description) (*progress, error) {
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
	done.Prefix = cmp.Or(done.Prefix, cryptorand.Text())
	return done, done.save(im.Checkpoint)
}

type countingReader struct {
	io.Reader
	count *atomic.Int64
}

func (r countingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.count.Add(int64(n))
	return n, err
}

func (im *Import) load(ctx context.Context, f file, done *progress) error {
	stored, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer stored.Close()
	text, err := gzip.NewReader(countingReader{stored, &im.Read})
	if err != nil {
		return err
	}
	lines := bufio.NewScanner(text)
	lines.Buffer(nil, maxLine)
	for range done.Written[f.md5] {
		lines.Scan()
	}
	im.Skipped.Add(done.Written[f.md5])
	for {
		items, err := readWindow(lines)
		first := done.Written[f.md5] + 1
		if err != nil {
			return fmt.Errorf("line %d: %w", first+int64(len(items)), err)
		} else if len(items) == 0 {
			return nil
		}
		for _, prefix := range done.Covered {
			if err := im.write(ctx, new(Counts), items, prefix+"/"+f.md5, first); err != nil {
				return err
			}
		}
		// Those may have been repeats, with no effect on an item that has changed since.
		if err := im.write(ctx, &im.Counts, items, done.Prefix+"/"+f.md5, first); err != nil {
			return err
		}
		done.Written[f.md5] += int64(len(items))
		if err := done.save(im.Checkpoint); err != nil {
			return err
		}
	}
}

func readWindow(lines *bufio.Scanner) (items []writeRequest, _ error) {
	for size := 0; len(items) < windowItems && size < windowBytes && lines.Scan(); size += len(lines.Bytes()) {
		var p put
		if err := json.Unmarshal(lines.Bytes(), &p); err != nil {
			return items, cmp.Or(lines.Err(), err) // a file that is cut short ends in half a line
		} else if p.Item == nil {
			return items, errors.New("it has no Item: only a full export can be imported, not an incremental one")
		}
		items = append(items, writeRequest{p})
	}
	return items, lines.Err()
}

// write cuts a window into the same batches in every run, and names each by its file and its first line.
func (im *Import) write(ctx context.Context, counts *Counts, items []writeRequest, fileID string, line int64) error {
	return inBatches(ctx, items, func(ctx context.Context, at int, batch []writeRequest) error {
		first := line + int64(at)
		if err := counts.writeBatch(ctx, im.Client, im.Table, fmt.Sprint(fileID, "/", first), batch); err != nil {
			return fmt.Errorf("lines %d to %d: %w", first, first+int64(len(batch))-1, err)
		}
		return nil
	})
}
