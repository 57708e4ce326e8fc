package usage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

// A Folder holds one control process's copies of the ledger's files.
type Folder struct {
	wire.UnimplementedUsageFilesServer
	Path string
	// Spare returns the bytes that must stay free on the disk, for the catalog.
	Spare func() int64
}

const nameFormat = "%d-%016x"

func nameOf(file *wire.UsageFile) string {
	return fmt.Sprintf(nameFormat, file.GetSavedMs(), file.GetDigest())
}

func (f *Folder) has(file *wire.UsageFile) bool {
	_, err := os.Stat(filepath.Join(f.Path, nameOf(file)))
	return err == nil
}

// PutUsageFile implements wire.UsageFilesServer.
func (f *Folder) PutUsageFile(_ context.Context, put *wire.UsageContents) (*wire.UsageFile, error) {
	if put.File == nil || xxhash.Sum64(put.Contents) != put.File.Digest {
		return nil, status.Error(codes.InvalidArgument, "the contents don't match their digest")
	}
	if err := os.Mkdir(f.Path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if disk, err := vfs.Default.GetDiskUsage(f.Path); err == nil && int64(disk.AvailBytes) < f.Spare()+int64(len(put.Contents)) {
		return nil, status.Errorf(codes.ResourceExhausted, "the room that is left in %s is kept for the catalog", f.Path)
	}
	if err := secrets.WriteFile(filepath.Join(f.Path, nameOf(put.File)), put.Contents); err != nil {
		return nil, err
	}
	return put.File, secrets.SyncFolder(filepath.Dir(f.Path)) // this one may be new
}

// GetUsageFile implements wire.UsageFilesServer. It deletes a damaged copy, so that it is replaced.
func (f *Folder) GetUsageFile(_ context.Context, file *wire.UsageFile) (*wire.UsageContents, error) {
	path := filepath.Join(f.Path, nameOf(file))
	contents, err := os.ReadFile(path)
	if err == nil && xxhash.Sum64(contents) != file.Digest {
		err = errors.Join(fs.ErrNotExist, os.Remove(path))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, status.Errorf(codes.NotFound, "there is no sound copy in %s", path)
	}
	return &wire.UsageContents{File: file, Contents: contents}, err
}

// KeepUsageFiles implements wire.UsageFilesServer. It spares files that are newer than the index, so a deposed process's
// call does no harm. It also spares those of an earlier ledger, whose catalog may yet be found, until they are too old.
func (f *Folder) KeepUsageFiles(_ context.Context, index *wire.UsageIndex) (*wire.UsageFileList, error) {
	entries, err := os.ReadDir(f.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	unlisted, lacking := map[string]fs.DirEntry{}, new(wire.UsageFileList)
	for _, entry := range entries {
		unlisted[entry.Name()] = entry
	}
	for _, period := range slices.Concat(index.Days, index.Hours) {
		if period.File != nil && unlisted[nameOf(period.File)] == nil {
			lacking.Files = append(lacking.Files, period.File)
		}
	}
	for _, period := range slices.Concat(index.Days, index.Hours) {
		delete(unlisted, nameOf(period.File))
	}
	for name, entry := range unlisted {
		var saved int64
		var digest uint64
		if _, err := fmt.Sscanf(name, nameFormat, &saved, &digest); err != nil { // it is being written, or a crash has left it
			if info, err := entry.Info(); err != nil || time.Since(info.ModTime()) < time.Hour {
				continue
			}
		} else if saved >= index.SavedMs || index.SavedMs-kept < saved && saved < index.BeganMs {
			continue
		}
		_ = os.Remove(filepath.Join(f.Path, name)) // the next call tries again
	}
	return lacking, nil
}
