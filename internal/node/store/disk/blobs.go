package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Large values are kept in blob files, and the tables hold only their places. A compaction then moves keys and leaves
// the values where they are, which is most of what it would write. See journal/separated-values.md.
//
// Pebble guards these files less well than its tables, and the rest of this file makes up for that.
const (
	// minSeparated is the size from which a value is worth the second read that finding it may take.
	minSeparated = 512
	// maxBlobDepth is how many blob files a table's values may be scattered over before a compaction gathers them.
	maxBlobDepth = 100

	// Blob files are rewritten while more than this share of their values is dead: on a roomy disk, one that is nearly full, and a full one.
	roomyGarbage, nearlyFullGarbage, fullGarbage = 0.15, 0.05, 0.001
)

// rewriteCategory is how Pebble marks a blob file that it writes in place of one with much garbage.
const rewriteCategory vfs.DiskWriteCategory = "pebble-blob-file-rewrite"

// blobs is an engine as the keeper of its blob files.
type blobs struct{ *Engine }

func isBlob(name string) bool { return filepath.Ext(name) == ".blob" }

// separationPolicy is asked before each flush and compaction. It has no effect until separateValues has raised the format.
func (r *room) separationPolicy() pebble.ValueSeparationPolicy {
	policy := pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: minSeparated, MaxBlobReferenceDepth: maxBlobDepth, TargetGarbageRatio: roomyGarbage}
	if r.full.Load() {
		policy.TargetGarbageRatio = fullGarbage
	} else if r.nearlyFull() {
		policy.TargetGarbageRatio = nearlyFullGarbage
	}
	return policy
}

// rewritesAreBehind reports whether there is half as much garbage again as there should be.
// Pebble starts a rewrite only while no compaction is due, so compactions must then hurry too.
func rewritesAreBehind(m *pebble.Metrics) bool {
	return float64(m.BlobFiles.ValueSize-m.BlobFiles.ReferencedValueSize) > 1.5*roomyGarbage*float64(m.BlobFiles.ValueSize)
}

// separateValues moves the store to the format that has blob files. Nothing is rewritten: old tables stay as they are until compactions come to them.
func (e blobs) separateValues() {
	e.check(e.db.RatchetFormatMajorVersion(pebble.FormatValueSeparation))
}

// checkSizes does for blob files what Pebble does for tables as it opens: each must be there, at its recorded size.
// Otherwise a store that had lost one would vote and serve, until somebody asked for a value in it.
func (e blobs) checkSizes() error {
	for blob := range e.db.DebugCurrentVersion().BlobFiles.All() {
		name := e.path("data", blob.Physical.FileNum.String()+".blob")
		info, err := e.fs.Stat(name)
		if err != nil {
			return e.blame(err)
		}
		if uint64(info.Size()) != blob.Physical.Size {
			return fmt.Errorf("%w: %s has %d bytes, and should have %d", errDamaged, name, info.Size(), blob.Physical.Size)
		}
	}
	return nil
}

// A blobReader checks what Pebble reads from a blob file, which is always one block or the footer.
// Pebble checks it too, but on some paths it then panics instead of reporting the damage, so every start would meet it again.
// It does the same at a failed read, so none returns.
type blobReader struct {
	readFile
	ahead readAhead
}

func (f *blobReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.readInRuns(p, offset)
	switch {
	case n < len(p) && errors.Is(err, io.EOF):
		f.engine.fail(fmt.Errorf("%w: %s has been cut short", errDamaged, f.name))
	case n < len(p):
		f.engine.fail(fmt.Errorf("a read failed: %w", err))
	case !isSoundBlock(p) && !isSoundFooter(p):
		f.engine.fail(fmt.Errorf("%w: %s has a wrong checksum at %d", errDamaged, f.name, offset))
	}
	return n, err
}

const checksumSize, footerSize = 4, 38

func isSoundBlock(p []byte) bool {
	end := len(p) - checksumSize
	return end > 0 && checksum(p[:end]) == binary.LittleEndian.Uint32(p[end:])
}

func isSoundFooter(p []byte) bool {
	return len(p) == footerSize && checksum(p[checksumSize:]) == binary.LittleEndian.Uint32(p)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum is the masked CRC-32C of LevelDB's formats.
func checksum(p []byte) uint32 {
	const mask = 0xa282ead8
	return bits.RotateLeft32(crc32.Checksum(p, castagnoli), -15) + mask
}

// An abandonableBlob removes itself if it could not be written to its end.
// Pebble forgets such a file, so the room that a compaction ran out of would stay taken until the next start.
type abandonableBlob struct {
	guardedFile
	remove func() error
	failed bool
}

// Write lets a blob file's last few kilobytes wait for room, as a flush would. Pebble panics if that write fails.
func (f *abandonableBlob) Write(p []byte) (int, error) {
	const buffer = 4096 // Pebble writes less at a time only at the end
	if len(p) < buffer || isSoundFooter(p[len(p)-footerSize:]) {
		f.category = flushCategory
	}
	n, err := f.guardedFile.Write(p)
	f.failed = f.failed || err != nil
	return n, err
}

func (f *abandonableBlob) Close() error {
	err := f.File.Close()
	if f.failed {
		err = errors.Join(err, f.remove())
	}
	return err
}

// rewriteEnded passes on the failure of a rewrite, which Pebble tells only this listener before it tries again.
func (e blobs) rewriteEnded(info pebble.BlobFileRewriteInfo) {
	if info.Err != nil && !errors.Is(info.Err, pebble.ErrCancelledCompaction) {
		e.backgroundError(info.Err)
	}
}
