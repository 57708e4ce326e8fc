package bucket

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"heatsink/internal/backup/bucket/buckettest"
)

func everything(string) bool { return true }

func TestASourceFindsByPrefixAndTellsVersionsApart(t *testing.T) {
	for name, value := range buckettest.Credentials {
		t.Setenv(name, value)
	}
	inFolder, _ := FolderURL(t.TempDir())
	for _, location := range []string{inFolder, buckettest.S3(t)} {
		ctx := t.Context()
		s, err := Open(ctx, location)
		for _, name := range []string{"in/a+ 1", "in/ab/c", "in/a-not", "in/b", "other"} {
			err = errors.Join(err, s.Put(ctx, name, []byte("old")))
		}
		found, findErr := s.Find(ctx, "in/a", func(name string) bool { return name != "in/a-not" }, 10)
		if err := errors.Join(err, findErr); err != nil || !maps.Equal(found, map[string]int64{"in/a+ 1": 3, "in/ab/c": 3}) {
			t.Errorf("%s has %v: %v", location, found, err)
		}
		first, err1 := s.GetVersionedPart(ctx, "other", 0, 1)
		second, err2 := s.GetVersionedPart(ctx, "other", 1, 9)
		err = s.Put(ctx, "other", []byte("new"))
		later, err3 := s.GetVersionedPart(ctx, "other", 1, 9)
		if err := errors.Join(err, err1, err2, err3); err != nil || first.Size != 3 || first.Version != second.Version || later.Version == first.Version {
			t.Errorf("%s gave %v and %v, and then %v: %v", location, first, second, later, err)
		}
	}
}

// D1032.
func TestALinkIsFoundAsItsFileOrIsAnError(t *testing.T) {
	dir := t.TempDir()
	err := errors.Join(os.WriteFile(filepath.Join(dir, "f"), make([]byte, 1000), 0o600),
		os.Symlink("f", filepath.Join(dir, "link")), os.Symlink("gone", filepath.Join(dir, "broken")), os.Symlink(".", filepath.Join(dir, "dir")))
	found, findErr := folder(dir).Find(t.Context(), "link", everything, 10)
	if err := errors.Join(err, findErr); err != nil || found["link"] != 1000 {
		t.Errorf("it has %v: %v", found, err)
	}
	for _, name := range []string{"broken", "dir"} {
		if found, err := folder(dir).Find(t.Context(), name, everything, 10); !errors.Is(err, ErrNotAFile) {
			t.Errorf("%s gives %v: %v", name, found, err)
		}
	}
}

// H1009 and H1010.
func TestAnEndlessListOfOddNamesIsReadOnlyAsFarAsIsWanted(t *testing.T) {
	pages := 0
	b, _ := stubStore(t, func(w http.ResponseWriter, r *http.Request) {
		name, encoding := "a&#x10;+", ""
		if r.FormValue("encoding-type") == "url" {
			name, encoding = "a%10%2B", "<EncodingType>url</EncodingType>"
		}
		pages++
		fmt.Fprintf(w, "<ListBucketResult>%s<IsTruncated>true</IsTruncated><NextContinuationToken>%d</NextContinuationToken>"+
			"<Contents><Key>%s%[2]d</Key><Size>1</Size></Contents></ListBucketResult>", encoding, pages, name)
	})
	found, err := b.(Source).Find(t.Context(), "a", everything, 1)
	if want := map[string]int64{"a\x10+1": 1, "a\x10+2": 1}; err != nil || !maps.Equal(found, want) {
		t.Errorf("it has %v: %v", found, err)
	}
}

func TestAPartIsRightThoughTheStoreIgnoresTheRangeOrDoesNotConfirmIt(t *testing.T) {
	for status, body := range map[int]string{http.StatusOK: "abcde", http.StatusPartialContent: "bcd"} {
		b, _ := stubStore(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			fmt.Fprint(w, body)
		})
		if data, err := b.GetPart(t.Context(), "a", 1, 3); string(data) != "bcd" || err != nil {
			t.Errorf("a %d gives %q: %v", status, data, err)
		}
		if part, err := b.(Source).GetVersionedPart(t.Context(), "a", 1, 3); err != nil || part.Size != map[int]int64{http.StatusOK: 5, http.StatusPartialContent: UntoldSize}[status] {
			t.Errorf("a %d is taken to show an object of %d bytes", status, part.Size)
		}
	}
}
