package bucket

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/backup/bucket/buckettest"
)

func TestAFolderAndS3BehaveAlike(t *testing.T) {
	for name, value := range buckettest.Credentials {
		t.Setenv(name, value)
	}
	inFolder, _ := FolderURL(filepath.Join(t.TempDir(), "not yet made"))
	for _, location := range []string{inFolder, buckettest.S3(t)} {
		ctx := t.Context()
		b, err := Open(ctx, location)
		if err != nil {
			t.Fatal(err)
		}
		if found, err := b.List(ctx, "a"); len(found) > 0 || err != nil {
			t.Errorf("%s holds %v at first: %v", location, found, err)
		}
		err = errors.Join(b.Put(ctx, "a/b/c", []byte("old")), b.Put(ctx, "a/b/c", []byte("newer")), b.Put(ctx, "a/empty", nil),
			b.Put(ctx, "ab/c", nil), b.Put(ctx, "a/gone", nil), b.Delete(ctx, "a/gone"), b.Delete(ctx, "a/gone"))
		data, getErr := b.Get(ctx, "a/b/c")
		found, listErr := b.List(ctx, "a")
		if err := errors.Join(err, getErr, listErr); err != nil || string(data) != "newer" || !maps.Equal(found, map[string]int64{"a/b/c": 5, "a/empty": 0}) {
			t.Errorf("%s gave %q, and lists %v: %v", location, data, found, err)
		}
		for want, prefixes := range map[string][]string{"[a/b/c a/empty]": nil, "[a/empty]": {"em", "c"}} {
			names, err := b.Names(ctx, "a", 0, prefixes...)
			if slices.Sort(names); fmt.Sprint(names) != want || err != nil {
				t.Errorf("%s: the names with %q are %v: %v", location, prefixes, names, err)
			}
		}
		for part, want := range map[[2]int64]string{{1, 3}: "ewe", {3, 9}: "er", {5, 1}: ""} {
			if data, err := b.GetPart(ctx, "a/b/c", part[0], part[1]); string(data) != want || err != nil {
				t.Errorf("%s: the part %v is %q: %v", location, part, data, err)
			}
		}
		if _, err := b.GetPart(ctx, "a/gone", 0, 1); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: a part of a missing object gave %v", location, err)
		}
		if at, err := b.Modified(ctx, "a/b/c"); err != nil || time.Since(at).Abs() > 10*time.Minute {
			t.Errorf("%s: a new object is dated %v: %v", location, at, err)
		}
		if _, err := b.Get(ctx, "a/gone"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: a missing object gave %v", location, err)
		}
	}
}

func TestNoNameLeadsOutOfAFolder(t *testing.T) {
	dir := t.TempDir()
	err := folder(filepath.Join(dir, "backups")).Put(t.Context(), "data/../../outside", nil)
	if files, _ := os.ReadDir(dir); err == nil || len(files) > 0 {
		t.Errorf("wrote %v", files)
	}
}

func TestBadLocations(t *testing.T) {
	for _, location := range []string{"/plain/path", "file://relative/path", "s3://", "gs://bucket", "s3://bucket?secret=hunter2", "s3://id:hunter2@bucket",
		"s3://bucket?region=a&region=b", "s3://bucket?region=a;endpoint=http://127.0.0.1", "s3://bucket?endpoint=127.0.0.1:9000"} {
		if _, err := Open(t.Context(), location); err == nil || strings.Contains(fmt.Sprint(err), "hunter2") {
			t.Errorf("%s: %v", location, err)
		}
	}
}
