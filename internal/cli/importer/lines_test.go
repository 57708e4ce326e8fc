package importer

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// exportOf makes one by hand, with a file for each text.
func exportOf(t *testing.T, texts ...string) string {
	dir := t.TempDir()
	for i, text := range texts {
		writeGzip(t, filepath.Join(dir, fmt.Sprint(i, ".json.gz")), text)
	}
	return dir
}

func linesOf(first, end int, spelling, value string) string {
	var text strings.Builder
	for i := first; i < end; i++ {
		fmt.Fprintf(&text, `{"Item":{"pk":{"N":"%d%s"},"v":{"S":%q}}}`+"\n", i, spelling, value)
	}
	return text.String()
}

func wantValues(t *testing.T, f *fakeCluster, keys int, value string) {
	t.Helper()
	for key := range keys {
		if it := f.table.items[fmt.Sprint(key)]; !strings.Contains(it, value) {
			t.Fatalf("key %d has %s, want %q", key, it, value)
		}
	}
}

// D252.
func TestAKeysLastLineWins(t *testing.T) {
	f := new(fakeCluster)
	im, err := loadWithKey(t, f, exportOf(t, strings.Repeat(linesOf(0, 10, "", "earlier"), 41)+linesOf(0, 10, ".0", "last")), t.TempDir(), "pk:N")
	check(t, err)
	if wantValues(t, f, 10, "last"); im.Replaced.Load() != 410 || im.Written.Load() != 10 {
		t.Errorf("it wrote %d items, and left out %d", im.Written.Load(), im.Replaced.Load())
	}
}

func TestTheLastFileWinsThoughItIsACopyOfTheFirst(t *testing.T) {
	f, usual := new(fakeCluster), linesOf(0, 1, "", "usual")
	_, err := loadWithKey(t, f, exportOf(t, usual, linesOf(0, 1, "", "sale"), usual), t.TempDir(), "pk:N")
	check(t, err)
	wantValues(t, f, 1, "usual")
}

// By then the table has forgotten the ID of the first file's write, and remembers that of the last's.
func TestAKeysLastLineWinsInARunThatStartsOver(t *testing.T) {
	f, dir := new(fakeCluster), exportOf(t, linesOf(0, 2, "", "earlier"), linesOf(0, 1, "", "last"))
	f.before = func(c fakeCall) error {
		if strings.Contains(string(c.body), "last") {
			f.minute += 12
		} else if c.name == "UntagResource" {
			return errKilled
		}
		return nil
	}
	_, err := loadWithKey(t, f, dir, t.TempDir(), "pk:N")
	wantError(t, err, errKilled.Error())
	f.before = nil
	_, err = loadWithKey(t, f, dir, t.TempDir(), "pk:N")
	check(t, err)
	wantValues(t, f, 1, "last")
}

func TestRepeatedKeysAreFoundAcrossBuckets(t *testing.T) {
	keys, err := newKeyLog(7 * bytesPerBucket)
	check(t, err)
	defer keys.close()
	for _, at := range rand.New(rand.NewPCG(1, 2)).Perm(2500) {
		check(t, keys.add(window{file: at / 2000, first: int64(at % 2000)}, []keyHash{hashKey(fmt.Append(nil, at%1000))}))
	}
	replaced, err := keys.replaced([]int64{0, 2000, 2500})
	check(t, err)
	for at := range int64(2500) {
		if replaced.has(at) != (at < 1500) {
			t.Fatalf("is %d replaced? %v", at, replaced.has(at))
		}
	}
}

// H162.
func TestAFileWithABadLineMakesNoTableAndCanBeMended(t *testing.T) {
	f, folder, text := new(fakeCluster), t.TempDir(), "\n"+linesOf(0, windowItems+1, "", "v")+" \r\n"
	for line, says := range map[string]string{
		"{}\r{}":                       "has no Item",
		`{"Item":`:                     "each item must be",
		`{"Item":{"pk":1}}`:            "not valid DynamoDB JSON",
		`{"Item":{"pk":{"S":"1"}}}`:    "doesn't fit the keys",
		`{"Item":{"other":{"N":"1"}}}`: "doesn't fit the keys",
		linesOf(0, 1, "", strings.Repeat("x", 500_000)):           "size",
		`{"Item":{"pk":{"N":"1"},"v":{"S":"caf` + "\xe9" + `"}}}`: "UTF-8",
	} {
		_, err := loadWithKey(t, f, exportOf(t, text+line), folder, "pk:N")
		wantError(t, err, fmt.Sprint("line ", windowItems+4))
		if wantError(t, err, says); f.table != nil {
			t.Fatal("it made a table")
		}
	}
	_, err := loadWithKey(t, f, exportOf(t, text), folder, "pk:N")
	check(t, err)
	wantValues(t, f, windowItems+1, "v")
}

func TestFilesAreReadAsWindowsSavesThem(t *testing.T) {
	text := strings.ReplaceAll(linesOf(0, 3, "", "Zoë"), "\n", "\r\n")
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	check(t, err)
	for _, saved := range []string{text, "\ufeff" + text, wide} {
		f := new(fakeCluster)
		_, err := loadWithKey(t, f, exportOf(t, saved), t.TempDir(), "pk:N")
		check(t, err)
		wantValues(t, f, 3, "Zoë")
	}
}
