// Package archive is the form that backups take in a bucket:
//
//	tables/TABLE/ID   the summary: a SHA-256, and then the wire.Backup that it is of
//	data/ID/NAME      the manifest, and the files of items and of request IDs that it lists
//	sets/ID           the summary of a wire.BackupSet, whose list is under data/ID
//	restoring/DATE    random bytes, which change while a cluster restores from the scheduled set of that date
//	restores/ID.JOB   random bytes, which change each minute while a cluster restores that backup
//	transfers/…/ID    a SHA-256, and then the wire.Transfer of an export or import that has ended. Until then it has notes under data/ID
//	deleted/ID        empty: the backup has been deleted, whatever a late writer does
//	USED              empty: a backup has been published here
//
// The summary holds the manifest's checksum, and the manifest those of the files, so damage to any
// byte is noticed. The summary is written last and deleted first: a backup exists while it does, and has no tombstone.
// Files get random names and never change, so a writer that is late or has been replaced can harm nothing.
// Making a backup needs only to add objects, so it works in a write-once bucket.
package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/backup/bucket"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const (
	// format covers the layout, and the binary forms of keys and items. Format 2 only adds to 1, but a build
	// without levels would ignore what it adds. Later additions are refused as unknown fields.
	oldestFormat, format = 1, 2
	// marker is the name of an empty file that lies among a backup's own while it is being written.
	marker = "writing"

	tombstonesFolder = "deleted"
	// deletesAtOnce hides a remote store's latency.
	deletesAtOnce = 8
)

// ErrDamaged says that a backup's files are there in part, or not as they were written.
var ErrDamaged = errors.New("the backup is damaged")

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// NewID returns the ID of a backup made at that time. IDs sort by time, and look like DynamoDB's.
func NewID(wallMs int64, random uint64) string {
	return fmt.Sprintf("%014d-%08x", wallMs, uint32(random))
}

// ValidID reports whether NewID could have returned the text.
var ValidID = regexp.MustCompile(`^\d{14}-[0-9a-f]{8}$`).MatchString

// An Archive is the backups in one bucket. It is safe for concurrent use.
type Archive struct{ bucket bucket.Bucket }

// Open returns the archive at a location that bucket.Open takes.
func Open(ctx context.Context, location string) (*Archive, error) {
	b, err := bucket.Open(ctx, location)
	return In(b), err
}

// In returns the archive in a bucket.
func In(b bucket.Bucket) *Archive { return &Archive{b} }

// Bucket returns where the archive is.
func (a *Archive) Bucket() bucket.Bucket { return a.bucket }

func summaryName(name *wire.BackupName) string { return "tables/" + name.Table + "/" + name.Id }
func tombstoneName(id string) string           { return tombstonesFolder + "/" + id }
func dataFolder(id string) string              { return "data/" + id }
func dataName(id, file string) string          { return dataFolder(id) + "/" + file }

// Begin lets writers add files to a backup.
func (a *Archive) Begin(ctx context.Context, id string) error {
	return a.bucket.Put(ctx, dataName(id, marker), nil)
}

// CheckBegun keeps a node from writing where control won't look, as in a folder that isn't shared.
func (a *Archive) CheckBegun(ctx context.Context, id string) error {
	_, err := a.bucket.Get(ctx, dataName(id, marker))
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New("it can't see the backup that control has begun: a file:// location must be shared by control and every node")
	}
	return err
}

func (a *Archive) put(ctx context.Context, id string, data, sum []byte) (*wire.BackupFile, error) {
	file := &wire.BackupFile{Name: rand.Text(), Size: int64(len(data)), Sha256: sum}
	return file, a.bucket.Put(ctx, dataName(id, file.Name), data)
}

func (a *Archive) get(ctx context.Context, id string, file *wire.BackupFile) ([]byte, error) {
	name := dataName(id, file.GetName())
	data, err := a.bucket.Get(ctx, name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, damaged("%s is missing", name)
	case err == nil && !bytes.Equal(checksum(data), file.GetSha256()):
		return nil, damaged("%s doesn't match its checksum", name)
	}
	return data, err
}

func checksum(data []byte) []byte {
	sum := sha256.Sum256(data)
	return sum[:]
}

// Seal writes a manifest of the segments, and returns the backup as it is to be published.
func (a *Archive) Seal(ctx context.Context, backup *wire.Backup, segments []*wire.BackupSegment) (_ *wire.Backup, err error) {
	slices.SortFunc(segments, func(a, b *wire.BackupSegment) int { return cmp.Compare(a.First, b.First) })
	manifest, sealed := &wire.BackupManifest{Segments: segments}, backup.CloneVT()
	if err := a.checkWhole(ctx, backup.Id, manifest); err != nil {
		return nil, err
	}
	sealed.Status, sealed.Format, sealed.Table.Items, sealed.Table.Bytes = wire.Backup_AVAILABLE, format, 0, 0
	sealed.Table.IndexCounts = nil // a backup holds no entries: a restore makes them from the items
	for _, segment := range segments {
		sealed.Table.Items += segment.Items
		sealed.Table.Bytes += segment.Bytes
	}
	data, _ := manifest.MarshalVT() // generated code, which can't fail
	sealed.Manifest, err = a.put(ctx, backup.Id, data, checksum(data))
	return sealed, err
}

const usedName = "USED"

// MarkUsed leaves a sign that outlasts every backup. It is written once: some stores take one write a second
// to a name, and others keep a version of each.
func (a *Archive) MarkUsed(ctx context.Context) error {
	if _, err := a.bucket.Get(ctx, usedName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return a.bucket.Put(ctx, usedName, nil)
}

// Used reports whether the archive has that sign, or a backup. A bucket's own rule may expire the sign, as its oldest object.
func (a *Archive) Used(ctx context.Context) (bool, error) {
	_, err := a.bucket.Get(ctx, usedName)
	if errors.Is(err, fs.ErrNotExist) {
		backups, err := a.list(ctx, "", 100) // a few, since one may be what a crash has left
		return len(backups) > 0, err
	}
	return err == nil, err
}

// Publish makes a sealed backup exist, and deletes the files of attempts that came to nothing, if the store lets it.
// Those that stay go when the backup does.
func (a *Archive) Publish(ctx context.Context, backup *wire.Backup) error {
	manifest, err := a.Manifest(ctx, backup)
	if err != nil {
		return err
	}
	summary, _ := backup.MarshalVT()
	if err := a.bucket.Put(ctx, summaryName(backup.FullName()), append(checksum(summary), summary...)); err != nil {
		return err
	}
	keep := map[string]bool{dataName(backup.Id, backup.Manifest.Name): true}
	for _, segment := range manifest.Segments {
		for _, file := range slices.Concat(segment.Files, segment.RecordFiles) {
			keep[dataName(backup.Id, file.Name)] = true
		}
	}
	if err := a.deleteData(ctx, backup.Id, keep); err != nil {
		slog.Debug("a backup keeps files that it doesn't need", "backup", backup.Id, "err", err)
	}
	return nil
}

// Delete removes a backup, or whatever there is of one. A control process that was deposed while it published
// the backup may yet write its summary, so a tombstone stays. That comes last, since a full store has no room for it before.
func (a *Archive) Delete(ctx context.Context, name *wire.BackupName) error {
	return a.remove(ctx, summaryName(name), name.Id)
}

func (a *Archive) remove(ctx context.Context, summary, id string) error {
	if err := a.bucket.Delete(ctx, summary); err != nil {
		return err
	}
	if err := a.deleteData(ctx, id, nil); err != nil {
		return err
	}
	return a.PutTombstone(ctx, id)
}

// ErrNoTombstone says that a deletion has removed everything, but found no room for its tombstone.
var ErrNoTombstone = errors.New("a deletion has yet to be recorded in the store")

// PutTombstone is the last step of a deletion.
func (a *Archive) PutTombstone(ctx context.Context, id string) error {
	err := a.bucket.Put(ctx, tombstoneName(id), nil)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrNoTombstone, err)
	}
	return err
}

// DeleteData removes the files of a backup that was never published.
func (a *Archive) DeleteData(ctx context.Context, id string) error { return a.deleteData(ctx, id, nil) }

// DeleteFolder removes every object under a folder of the bucket.
func (a *Archive) DeleteFolder(ctx context.Context, folder string) error {
	return a.deleteUnder(ctx, folder, nil)
}

func (a *Archive) deleteData(ctx context.Context, id string, keep map[string]bool) error {
	return a.deleteUnder(ctx, dataFolder(id), keep)
}

func (a *Archive) deleteUnder(ctx context.Context, folder string, keep map[string]bool) error {
	files, err := a.bucket.List(ctx, folder)
	if err != nil {
		return err
	}
	var deletes errgroup.Group
	deletes.SetLimit(deletesAtOnce)
	for name := range files {
		if !keep[name] && ctx.Err() == nil {
			deletes.Go(func() error { return a.bucket.Delete(ctx, name) })
		}
	}
	return cmp.Or(deletes.Wait(), ctx.Err())
}

// List names the published backups of a table, or of all tables, in no order. The latter can take minutes.
func (a *Archive) List(ctx context.Context, table string) ([]*wire.BackupName, error) {
	return a.list(ctx, table, 0)
}

func (a *Archive) list(ctx context.Context, table string, enough int) (names []*wire.BackupName, _ error) {
	found, err := a.bucket.Names(ctx, strings.TrimSuffix("tables/"+table, "/"), enough)
	for _, path := range found {
		if parts := strings.Split(path, "/"); len(parts) == 3 && ValidID(parts[2]) {
			names = append(names, &wire.BackupName{Table: parts[1], Id: parts[2]})
		}
	}
	return names, err
}

// Summary returns a published backup, or fs.ErrNotExist. One that can't be read is
// returned as DAMAGED, so that it can still be listed and deleted. A summary that has outlived its backup is removed.
func (a *Archive) Summary(ctx context.Context, name *wire.BackupName) (*wire.Backup, error) {
	data, err := a.bucket.Get(ctx, summaryName(name))
	if err != nil {
		return nil, err
	}
	switch _, err := a.bucket.Get(ctx, tombstoneName(name.Id)); {
	case err == nil:
		return nil, cmp.Or(a.deleteIfOrphaned(ctx, name), fs.ErrNotExist)
	case !errors.Is(err, fs.ErrNotExist):
		return nil, err
	}
	summary, intact := splitSummary(data)
	backup := new(wire.Backup)
	if !intact || backup.UnmarshalVT(summary) != nil || !backup.FullName().EqualVT(name) {
		problem := damaged("%s is not as it was written", summaryName(name)).Error()
		return &wire.Backup{Id: name.Id, Table: &wire.Table{Name: name.Table}, Status: wire.Backup_DAMAGED, Problem: problem}, nil
	}
	return backup, nil
}

func splitSummary(data []byte) (summary []byte, intact bool) {
	n := min(len(data), sha256.Size)
	return data[n:], bytes.Equal(data[:n], checksum(data[n:]))
}

// deleteIfOrphaned spares a summary whose files are there. That is a mirror's, which gets tombstones and no deletions, and may be the last copy.
func (a *Archive) deleteIfOrphaned(ctx context.Context, name *wire.BackupName) error {
	if files, err := a.bucket.List(ctx, dataFolder(name.Id)); err != nil || len(files) > 0 {
		return err
	}
	return a.bucket.Delete(ctx, summaryName(name))
}

// Manifest returns a sealed backup's manifest, having seen that every file is there. It doesn't read them.
func (a *Archive) Manifest(ctx context.Context, backup *wire.Backup) (*wire.BackupManifest, error) {
	if backup.Format < oldestFormat || backup.Format > format {
		return nil, damaged("it is in format %d, and this version of Heatsink reads %d to %d", backup.Format, oldestFormat, format)
	}
	summary, _ := backup.MarshalVT()                     // generated code, which can't fail
	if err := level.Known(summary, backup); err != nil { // the table would be restored without some feature of its own
		return nil, damaged("a later release made it: %v", err)
	}
	data, err := a.get(ctx, backup.Id, backup.Manifest)
	if err != nil {
		return nil, err
	}
	manifest := new(wire.BackupManifest)
	if err := level.Unmarshal(data, manifest); err != nil {
		return nil, damaged("its manifest: %v", err)
	}
	return manifest, a.checkWhole(ctx, backup.Id, manifest)
}

// Verify reads every file of a sealed backup, and checks it against its checksum.
func (a *Archive) Verify(ctx context.Context, backup *wire.Backup) error {
	manifest, err := a.Manifest(ctx, backup)
	if err != nil {
		return err
	}
	for _, segment := range manifest.Segments {
		for _, file := range slices.Concat(segment.Files, segment.RecordFiles) {
			if _, err := a.get(ctx, backup.Id, file); err != nil || ctx.Err() != nil {
				return cmp.Or(err, ctx.Err())
			}
		}
	}
	return nil
}

func (a *Archive) checkWhole(ctx context.Context, id string, manifest *wire.BackupManifest) error {
	sizes, err := a.bucket.List(ctx, dataFolder(id))
	if err != nil {
		return err
	}
	next, ended := uint64(0), false
	for _, segment := range manifest.Segments {
		if ended || segment.First != next {
			return damaged("its segments don't meet at %016x", next)
		}
		for _, file := range slices.Concat(segment.Files, segment.RecordFiles) {
			if name := dataName(id, file.Name); sizes[name] != file.Size {
				return damaged("%s is missing, or doesn't have its %d bytes", name, file.Size)
			}
		}
		next, ended = segment.Last+1, segment.Last == math.MaxUint64
	}
	if !ended {
		return damaged("it has no segment for %016x", next)
	}
	return nil
}

// CheckData fails with ErrDamaged if a backup has no files at all.
func (a *Archive) CheckData(ctx context.Context, id string) error {
	files, err := a.bucket.List(ctx, dataFolder(id))
	if err == nil && len(files) == 0 {
		return damaged("%s/ is missing", dataFolder(id))
	}
	return err
}
