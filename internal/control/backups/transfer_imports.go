package backups

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/controller"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// An import is a restore. Nodes sort its files into sections, and those are folded over an empty base.

const (
	// importedSegmentBytes is what a split can cost a load, as with a backup's segments.
	importedSegmentBytes = 64 << 20
	// afterEveryLine is a second to fold to. It is also too late for any request ID to be looked for.
	afterEveryLine = math.MaxInt64 / 2
	// unreadable is the code of an import whose files are missing or damaged.
	unreadable = "S3ObjectError"
)

// prepareImport returns what begins the import.
func prepareImport(ctx context.Context, call uint64, request *wire.TransferRequest, place Place, t *wire.Transfer) func(*controller.Controller, time.Duration) error {
	table := request.Table.CloneVT()
	table.Seed = make([]byte, len(keyspace.Seed{}))
	rand.Read(table.Seed)
	ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
	defer cancel()
	files, _ := filesToImport(ctx, place, t) // only to guess how many partitions it needs: the job looks again, and reports what is wrong
	for _, file := range files.GetFiles() {
		table.Bytes += file.Size
	}
	return func(c *controller.Controller, now time.Duration) error {
		restore := &wire.RestoreRequest{Table: table.Name, By: request.By, GlobalIndexes: table.CloneVT().GlobalIndexes, Encrypted: &table.Encrypted}
		made, err := c.RestoreTable(now, call, t.StartedMs, restore, &wire.Backup{Id: t.Id, CreatedMs: t.StartedMs, Table: table, HasRequestIds: true, Transfer: t.CloneVT()})
		t.TableId = made.GetId()
		return err
	}
}

// importFiles is all the work of such a job. If it returns nil, the table is whole or is being deleted.
func (ts *Transfers) importFiles(ctx context.Context, job *wire.BackupJob) error {
	t, err := ts.ended(ctx, job)
	again := t == nil
	if err == nil && !again && t.HasFilledItsTable() {
		again, err = ts.lacksItems(ctx, job)
	}
	if err == nil && again {
		if t, err = ts.attemptImport(ctx, job); err == nil {
			err = ts.m.store.PutTransfer(ctx, t)
		}
	}
	if err != nil {
		return err
	}
	if ts.deleteNotes(ctx, job); t.HasFilledItsTable() {
		return nil
	}
	return ts.m.decide(ctx, func(c *controller.Controller, now time.Duration) error { return c.Backups.GiveUpImport(now, job) })
}

// lacksItems is for an import that is on record as loaded. The record isn't proof, since the cluster may have gone back to old disks.
func (ts *Transfers) lacksItems(ctx context.Context, job *wire.BackupJob) (bool, error) {
	if _, err := ts.m.leaders(ctx, job, job.Id); status.Code(err) == codes.NotFound { // it has opened, or been deleted
		return false, nil
	} else if err != nil {
		return false, err
	}
	done, err := ts.m.progress(ctx, job, nil)
	return len(gaps(done)) > 0, err
}

// attemptImport returns how the import has ended, or an error if it is to be tried again.
func (ts *Transfers) attemptImport(ctx context.Context, job *wire.BackupJob) (*wire.Transfer, error) {
	t := job.Backup.Transfer.CloneVT()
	t.TableId, t.Status = job.Id, wire.Transfer_COMPLETED
	fold, err := ts.sortFiles(ctx, job, t)
	if err == nil {
		base := new(wire.BackupManifest)
		for _, hashes := range keyspace.All.Divide(int(t.Bytes/importedSegmentBytes) + 1) {
			base.Segments = append(base.Segments, &wire.BackupSegment{First: hashes.First, Last: hashes.Last})
		}
		err = loadSegments(ctx, ts.m, job, base, fold)
	}
	if status.Code(err) == codes.NotFound || err != nil && ts.m.givenUp(ctx, job) {
		t.Status, t.FailureCode, t.Failure = wire.Transfer_CANCELLED, "", ""
	} else if err != nil {
		f, final := ts.failureOf(ctx, job, err)
		if !final {
			return nil, err
		}
		t.Status, t.FailureCode, t.Failure = wire.Transfer_FAILED, f.code, f.why
	}
	t.EndedMs = ts.date()
	return t, nil
}

// sortFiles adds up the transfer's counts, and notes in it any items that are left out.
func (ts *Transfers) sortFiles(ctx context.Context, job *wire.BackupJob, t *wire.Transfer) (*wire.Fold, error) {
	place, err := ts.places.of(t)
	if err := cmp.Or(err, ts.m.store.Begin(ctx, t.Id)); err != nil {
		return nil, err
	}
	list, err := noted(ctx, ts.m.store, t.Id, "files", func() (*wire.TransferPart, error) { return filesToImport(ctx, place, t) })
	if err != nil {
		return nil, err
	}
	table := job.Backup.Table
	parts, err := ts.eachPart(ctx, job, len(list.Files), unreadable, func(ctx context.Context, agent wire.BackupAgentClient, part int) (*wire.TransferPart, error) {
		return agent.SortFile(ctx, &wire.SortRequest{
			Url: ts.m.store.url, Place: place.url, Transfer: t, File: list.Files[part], Number: uint32(part), Keys: keysOf(table), Seed: table.Seed,
		})
	})
	fold, firstError := &wire.Fold{AtS: afterEveryLine}, ""
	for _, part := range parts {
		t.Add(part)
		fold.Sections, firstError = append(fold.Sections, part.Sections...), cmp.Or(firstError, part.FirstError)
	}
	switch {
	case err != nil || t.Errors == 0:
	case t.Items == 0:
		err = failure{"NoValidItems", "no item is valid, so the table has been deleted. Check InputFormat and InputCompressionType. The first is " + firstError}
	default:
		t.Status, t.FailureCode = wire.Transfer_FAILED, wire.InvalidItems
		t.Failure = fmt.Sprintf("%d items are not valid, and the table has all the others. The first is %s", t.Errors, firstError)
	}
	return fold, err
}
