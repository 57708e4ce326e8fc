package archive

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var testName = &wire.BackupName{Table: "players", Id: NewID(1700000000000, 7)}

// begun returns an archive in a folder, and a backup that has been begun there.
func begun(t *testing.T) (a *Archive, dir string, backup *wire.Backup) {
	dir = t.TempDir()
	a, err := Open(t.Context(), "file://"+dir)
	check(t, errors.Join(err, a.Begin(t.Context(), testName.Id)))
	return a, dir, &wire.Backup{Id: testName.Id, Table: &wire.Table{Name: testName.Table}}
}

func writeSegment(t *testing.T, a *Archive, first, last uint64) *wire.BackupSegment {
	w := a.NewWriter(testName.Id)
	check(t, w.Add(t.Context(), item.Entry{Hash: first, Key: []byte("key"), Item: []byte("item")}))
	files, err := w.Close(t.Context())
	check(t, err)
	return &wire.BackupSegment{First: first, Last: last, Files: files, Items: 1}
}

// readAll does what a restore does.
func readAll(ctx context.Context, a *Archive) error {
	backup, err := a.Summary(ctx, testName)
	if err != nil {
		return err
	} else if backup.Status == wire.Backup_DAMAGED {
		return ErrDamaged
	}
	manifest, err := a.Manifest(ctx, backup)
	for _, segment := range manifest.GetSegments() {
		_, itemsErr := a.Items(ctx, backup.Id, segment.Files[0])
		err = errors.Join(err, itemsErr)
	}
	return err
}

func TestDamageToAnyByteIsNoticed(t *testing.T) {
	ctx := t.Context()
	a, dir, backup := begun(t)
	writeSegment(t, a, 0, 5) // an attempt that came to nothing
	sealed, err := a.Seal(ctx, backup, []*wire.BackupSegment{writeSegment(t, a, 10, math.MaxUint64), writeSegment(t, a, 0, 9)})
	if check(t, err); !errors.Is(readAll(ctx, a), fs.ErrNotExist) {
		t.Fatal("the backup exists before it is published")
	}
	check(t, errors.Join(a.Publish(ctx, sealed), a.Publish(ctx, sealed), readAll(ctx, a)))

	files, _ := filepath.Glob(filepath.Join(dir, "*", "*", "*"))
	if len(files) != 4 {
		t.Fatalf("want a summary, a manifest and two files of items: %v", files)
	}
	for _, file := range files {
		whole, _ := os.ReadFile(file)
		for i := range whole {
			flipped := bytes.Clone(whole)
			flipped[i] ^= 1 << (i % 8)
			for _, spoilt := range [][]byte{flipped, whole[:i]} {
				check(t, os.WriteFile(file, spoilt, 0o600))
				if err := readAll(ctx, a); !errors.Is(err, ErrDamaged) {
					t.Fatalf("%s, spoilt at byte %d: %v", file, i, err)
				}
			}
		}
		if check(t, os.Remove(file)); readAll(ctx, a) == nil {
			t.Fatalf("%s wasn't missed", file)
		}
		check(t, os.WriteFile(file, whole, 0o600))
	}

	check(t, a.Delete(ctx, testName))
	tombstone := filepath.Join(dir, tombstoneName(testName.Id))
	if left, _ := filepath.Glob(filepath.Join(dir, "*", "*")); !slices.Equal(left, []string{tombstone}) || a.CheckBegun(ctx, testName.Id) == nil {
		t.Errorf("deleting left %v", left)
	}
	if data, err := os.ReadFile(tombstone); err != nil || len(data) > 0 {
		t.Errorf("the tombstone has %d bytes, %v", len(data), err)
	}
}

func TestLookingAtAMirrorDoesNotDestroyItsCopyOfADeletedBackup(t *testing.T) {
	ctx := t.Context()
	a, _, backup := begun(t)
	sealed, err := a.Seal(ctx, backup, []*wire.BackupSegment{writeSegment(t, a, 0, math.MaxUint64)})
	check(t, err)
	check(t, errors.Join(a.Publish(ctx, sealed), a.bucket.Put(ctx, tombstoneName(backup.Id), nil)))
	if _, err := a.Summary(ctx, testName); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a backup with a tombstone gave %v", err)
	}
	check(t, errors.Join(a.bucket.Delete(ctx, tombstoneName(backup.Id)), readAll(ctx, a)))
}

func TestOnlyWhatCoversEveryHashOnceIsSealed(t *testing.T) {
	const end = math.MaxUint64
	a, _, backup := begun(t)
	for _, bounds := range [][][2]uint64{{}, {{1, end}}, {{0, end - 1}}, {{0, 5}, {7, end}}, {{0, 5}, {5, end}}, {{0, end}, {0, end}}} {
		var segments []*wire.BackupSegment
		for _, b := range bounds {
			segments = append(segments, &wire.BackupSegment{First: b[0], Last: b[1]})
		}
		if _, err := a.Seal(t.Context(), backup, segments); !errors.Is(err, ErrDamaged) {
			t.Errorf("%v: %v", bounds, err)
		}
	}
}
