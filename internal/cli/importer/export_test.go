package importer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoFileOfItemsIsPassedOverInSilence(t *testing.T) {
	const line = `{"Item":{"pk":{"S":"a"}}}`
	plain := func(text string) func(string) {
		return func(path string) { check(t, os.WriteFile(path, []byte(text), 0o600)) }
	}
	zipped := func(path string) { writeGzip(t, path, line) }
	for name, c := range map[string]struct {
		make    func(path string)
		refused bool
	}{
		"unzipped.json":        {plain(line), true},
		"from-notepad.txt":     {plain("\ufeff\r\n" + line), true},
		"from-powershell.json": {plain("\xff\xfe{\x00"), true},
		"items.zip":            {plain("PK\x03\x04"), true},
		".DS_Store":            {plain("\x00\x00\x00\x01Bud1"), false},
		"items.jsonl.gz":       {zipped, true},
		"ITEMS.JSON.GZ":        {zipped, true},
		"linked":               {func(path string) { check(t, os.Symlink(t.TempDir(), path)) }, true},
		".#editors-lock":       {func(path string) { check(t, os.Symlink("nowhere", path)) }, false},
		"._sound.json.gz":      {plain("\x00\x05\x16\x07"), false},
		"notes.json":           {plain(`{"itemCount":2}`), false},
	} {
		dir := t.TempDir()
		zipped(filepath.Join(dir, "sound.json.gz"))
		c.make(filepath.Join(dir, name))
		if _, err := Open(dir); (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), name) {
			t.Errorf("beside %s: %v", name, err)
		}
	}
}

// The last line of a key wins, so the order decides what is stored.
func TestFilesCountInTheOrderOfTheirPaths(t *testing.T) {
	dir := t.TempDir()
	names := []string{"day-2/x.json.gz", "day.json.gz", "day/x.json.gz"}
	for _, name := range names {
		check(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		writeGzip(t, filepath.Join(dir, name), name)
	}
	export, err := Open(dir)
	check(t, err)
	for i, f := range export.files {
		if f.path != filepath.Join(dir, names[i]) {
			t.Errorf("file %d is %s, want %s", i, f.path, names[i])
		}
	}
}
