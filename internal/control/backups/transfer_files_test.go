package backups

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unicode/utf8"

	"heatsink/internal/rpc/wire"
)

// S32.
func TestAnImportTakesFromAnExportsFolderOnlyWhatItsManifestLists(t *testing.T) {
	const export = "n/AWSDynamoDB/1/"
	for _, c := range []struct{ prefix, more, want string }{
		{export + "data/", "", "[a b]"},
		{export + "data/b", "", "[b]"},
		{"n/", "n/AWSDynamoDB/10/other", "[a b other]"},
		{export + "data/", export + "data/.stale/a", "[a b]"},
		{"n/.hidden/", "n/.hidden/c", "[c]"},
		{export + "data/", export + "data/zz/AWSDynamoDB/2/data/a", "is not listed"},
		{export + "data/z", export + "data/zz/c", "is not listed"},
		{export + "data", export + "data-2/c", "is not listed"},
		{export, export + "zz/c", "is not listed"},
	} {
		places, err := OpenPlaces(t.Context(), []string{"file://" + t.TempDir() + "/exports"}, "file:///backups")
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range strings.Fields(export + "data/a " + export + "data/b " + export + "manifest-files.json " + c.more) {
			if err := places["exports"].Put(t.Context(), name, []byte(`{"dataFileS3Key":"moved/data/a"}{"dataFileS3Key":"moved/data/b"}`)); err != nil {
				t.Fatal(err)
			}
		}
		list, err := filesToImport(t.Context(), places["exports"], &wire.Transfer{Prefix: c.prefix})
		var names []string
		for _, file := range list.GetFiles() {
			names = append(names, file.Key[strings.LastIndex(file.Key, "/")+1:])
		}
		if got := fmt.Sprint(names, err); !strings.Contains(got, c.want) {
			t.Errorf("%s beside %s gives %s", c.prefix, c.more, got)
		}
	}
}

// H1483.
func TestANameThatIsNotUTF8FailsAnImport(t *testing.T) {
	for _, name := range []string{"caf\xe9.json", "caf\xe9/a.json"} {
		folder := t.TempDir() + "/exports"
		places, err := OpenPlaces(t.Context(), []string{"file://" + folder}, "file:///backups")
		path := filepath.Join(folder, "in", name)
		if err := errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600)); err != nil {
			t.Fatal(err)
		}
		_, err = filesToImport(t.Context(), places["exports"], &wire.Transfer{Prefix: "in/"})
		if f, final := errors.AsType[failure](err); !final || !utf8.ValidString(f.why) {
			t.Errorf("%q gives %q", name, err)
		}
	}
}
