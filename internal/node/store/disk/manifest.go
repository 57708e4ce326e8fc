package disk

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// manifestsInMemTable keeps the manifest so small that the ballast has room for its copy.
const manifestsInMemTable = 4

// secureManifest makes Pebble's manifest durable as it now reads, and the names of all files in its folder.
//
// A start deletes tables, ring files and staged files on the manifest's word, and Pebble writes no new one until its first flush or
// compaction. But the last edit may be only in the kernel's cache, and if its sync failed, no later sync will write it.
// So the manifest is replaced by a copy. Writing it again in place would rely on what the file system made of the failure.
func (e *Engine) secureManifest() error {
	name, err := atomicfs.ReadMarker(e.fs, e.path("data"), "manifest")
	if errors.Is(err, fs.ErrNotExist) || err == nil && name == "" { // a new store
		return nil
	} else if err != nil {
		return e.blame(err)
	}
	manifest, copied := e.path("data", name), e.path("staging", name)
	if err := vfs.Copy(e.fs, manifest, copied); err != nil {
		return e.blame(err)
	}
	if err := e.room.patiently(func() error { return e.fs.Rename(copied, manifest) }); err != nil {
		return err
	}
	return e.syncDir(e.path("data"))
}
