package importer

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/data/itemfile"
)

// writeExport lays out an export as DynamoDB does, with a file of each of these lengths.
func writeExport(t *testing.T, lengths ...int) (dir string, paths []string) {
	dir = t.TempDir()
	data := filepath.Join(dir, "AWSDynamoDB", "01700000000000-0a1b2c3d", "data")
	check(t, os.MkdirAll(data, 0o700))
	var manifest bytes.Buffer
	for i, n := range lengths {
		var lines strings.Builder
		for j := range n {
			fmt.Fprintf(&lines, `{"Item":{"pk":{"S":"%d-%d"}}}`+"\n", i, j)
		}
		paths = append(paths, filepath.Join(data, fmt.Sprint(i, ".json.gz")))
		writeGzip(t, paths[i], lines.String())
		f := file{path: paths[i]}
		check(t, f.measure())
		fmt.Fprintf(&manifest, `{"itemCount":%d,"md5Checksum":%q,"etag":"-","dataFileS3Key":"AWSDynamoDB/x/data/%d.json.gz"}`+"\n", n, f.md5, i)
	}
	check(t, os.WriteFile(filepath.Join(data, "..", itemfile.ManifestName), manifest.Bytes(), 0o600))
	return dir, paths
}

func writeGzip(t *testing.T, path, text string) {
	var stored bytes.Buffer
	w := gzip.NewWriter(&stored)
	w.Write([]byte(text))
	check(t, errors.Join(w.Close(), os.WriteFile(path, stored.Bytes(), 0o600)))
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// load imports an export whose key is the string pk, as a command in the given folder would.
func load(t *testing.T, to Target, dir, folder string) (*Import, error) {
	return loadWithKey(t, to, dir, folder, "pk")
}

func loadWithKey(t *testing.T, to Target, dir, folder, key string) (*Import, error) {
	export, err := Open(dir)
	if err != nil {
		return nil, err
	}
	plan, err := PlanKeys("players", key, "")
	check(t, err)
	im := &Import{Export: export, Plan: plan, To: to, Checkpoint: filepath.Join(folder, "checkpoint"), Budget: 20_000}
	_, err = im.Run(t.Context())
	return im, err
}

func wantError(t *testing.T, err error, says string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), says) {
		t.Fatalf("it ended with %v, want %q", err, says)
	}
}

// loadUntilKilled returns the writes that a router holds.
func loadUntilKilled(t *testing.T, f *fakeCluster, dir, folder string, batches int) []fakeCall {
	t.Helper()
	held := f.killAfter(batches)
	_, err := load(t, f, dir, folder)
	wantError(t, err, errKilled.Error())
	f.setBefore(nil)
	return *held
}

func loadWhole(t *testing.T, f *fakeCluster, dir, folder string, items int) *Import {
	t.Helper()
	im, err := load(t, f, dir, folder)
	if check(t, err); len(f.table.items) != items || im.Written.Load()+im.Skipped.Load() != int64(items) || len(f.table.tags) > 0 {
		t.Fatalf("the table has %d items of %d, and the tags %v. It wrote %d, and skipped %d", len(f.table.items), items, f.table.tags, im.Written.Load(), im.Skipped.Load())
	}
	return im
}

// loadOnly kills a run once its checkpoint has the windows from one position to another. It returns its other writes, which a router holds.
func loadOnly(t *testing.T, f *fakeCluster, dir, folder string, from, to int64) []fakeCall {
	t.Helper()
	held := f.killAfter(0)
	kill := f.before
	f.setBefore(func(c fakeCall) error {
		if position, _ := strconv.ParseInt(path.Base(c.id), 10, 64); !c.isWrite() || from <= position && position < to {
			return nil
		}
		for {
			if saved, err := readCheckpoint(filepath.Join(folder, "checkpoint")); err != nil || slices.Equal(saved.Done, spans{{from, to}}) {
				return cmp.Or(err, kill(c))
			}
			time.Sleep(20 * time.Millisecond)
		}
	})
	_, err := load(t, f, dir, folder)
	wantError(t, err, errKilled.Error())
	f.setBefore(nil)
	return *held
}

func TestAnImportGoesOnWhereItStopped(t *testing.T) {
	const all = 100 + 2*windowItems + 103
	dir, _ := writeExport(t, 100, 0, 2*windowItems+103)
	f, folder := new(fakeCluster), t.TempDir()
	for _, from := range []int64{0, 100} { // windows end in any order
		f.table = nil
		loadOnly(t, f, dir, folder, from, 100+windowItems)
		loadUntilKilled(t, f, dir, folder, 3)
		if im := loadWhole(t, f, dir, folder, all); im.Skipped.Load() != 100+windowItems-from {
			t.Fatalf("it skipped %d items", im.Skipped.Load())
		}
	}
	if b := f.table.billing(); b != (billing{OnDemand: true, Units: units{noLimit, noLimit}}) {
		t.Errorf("the table is left with the budgets %v", b)
	}
	f.table = nil
	loadWhole(t, f, dir, folder, all)
}

func TestWhatIsNotAWholeExportIsRefused(t *testing.T) {
	withoutManifest := func(path string) error { return os.Remove(filepath.Join(path, "..", "..", itemfile.ManifestName)) }
	for _, c := range []struct {
		want  string
		spoil func(path string) error
	}{
		{"is missing", os.Remove},
		{"checksum", func(path string) error { return os.Truncate(path, 100) }},
		{"not listed", func(path string) error { return os.Link(path, path+".json.gz") }},
		{"the name of another file", func(path string) error {
			beside := filepath.Join(filepath.Dir(path), "!", filepath.Base(path)) // it sorts first
			check(t, os.Mkdir(filepath.Dir(beside), 0o700))
			writeGzip(t, beside, `{"Item":{"pk":{"S":"edited"}}}`)
			return nil
		}},
		{"unexpected EOF", func(path string) error { return errors.Join(withoutManifest(path), os.Truncate(path, 100)) }},
		{"line 1: it has no Item", func(path string) error {
			writeGzip(t, path, `{"Keys":{},"NewImage":{}}`)
			return withoutManifest(path)
		}},
	} {
		dir, paths := writeExport(t, 500, 500)
		check(t, c.spoil(paths[0]))
		f := new(fakeCluster)
		if _, err := load(t, f, dir, t.TempDir()); !strings.Contains(fmt.Sprint(err), c.want) || f.table != nil {
			t.Errorf("got %v, want %q and no table", err, c.want)
		}
	}
}

func TestAnImportStopsAtAnItemThatTheBudgetCouldNeverHold(t *testing.T) {
	dir, _ := writeExport(t, 1)
	f := &fakeCluster{before: func(c fakeCall) error {
		if !c.isWrite() {
			return nil
		}
		return &client.Error{Outcome: client.TableBudget, Message: "This item is too large for the table's budget ever to serve."}
	}}
	_, err := load(t, f, dir, t.TempDir())
	wantError(t, err, "too large")
}

// H161.
func TestARejectedItemIsNamedAndANewTableTakesIt(t *testing.T) {
	dir, _ := writeExport(t, 60)
	f, folder := new(fakeCluster), t.TempDir()
	var rejected atomic.Value // the ID under which that is on record
	f.before = func(c fakeCall) error {
		if bytes.Contains(c.body, []byte(`"0-30"`)) && (rejected.CompareAndSwap(nil, c.id) || rejected.Load() == c.id) {
			return rejection("ValidationException")
		}
		return nil
	}
	_, err := load(t, f, dir, folder)
	wantError(t, err, "lines 26 to 50")
	wantError(t, err, "delete the table")
	f.table = nil
	loadWhole(t, f, dir, folder, 60)
}

func TestAnImportFillsNoTableButItsOwn(t *testing.T) {
	dir, _ := writeExport(t, 100, 50)
	other, _ := writeExport(t, 100, 60)
	refused := func(f *fakeCluster, dir, folder, says string) {
		t.Helper()
		clear(f.table.items)
		tags := fmt.Sprint(f.table.tags)
		_, err := load(t, f, dir, folder)
		if wantError(t, err, says); len(f.table.items) > 0 || fmt.Sprint(f.table.tags) != tags {
			t.Fatalf("it left %d items, and the tags %v", len(f.table.items), f.table.tags)
		}
	}
	f, folder := new(fakeCluster), t.TempDir()
	loadUntilKilled(t, f, dir, folder, 0)
	refused(f, other, folder, "another source")
	refused(f, other, t.TempDir(), "another source")
	_, err := loadWithKey(t, f, dir, folder, "pk:B")
	wantError(t, err, "other keys")

	loadWhole(t, f, dir, folder, 150)
	refused(f, other, folder, errExists.Error())
	refused(f, dir, t.TempDir(), errExists.Error())
	if im, err := load(t, f, dir, folder); err != nil || len(f.table.items) > 0 || im.Skipped.Load() != 150 {
		t.Fatalf("a finished import wrote %d items again: %v", len(f.table.items), err)
	}

	f.create(f.table.description) // by hand, by a restore, or in another cluster
	refused(f, dir, folder, errExists.Error())
}

func TestAnImportFailsIfItsTableWasMadeAgainMeanwhile(t *testing.T) {
	dir, _ := writeExport(t, 10, 10)
	f := new(fakeCluster)
	f.before = func(c fakeCall) error {
		if bytes.Contains(c.body, []byte(`"1-0"`)) {
			f.create(f.table.description)
		}
		return nil
	}
	_, err := load(t, f, dir, t.TempDir())
	if wantError(t, err, errRemade.Error()); len(f.table.items) > 0 {
		t.Errorf("the new table got %d items", len(f.table.items))
	}
}

func TestACheckpointOfAnEarlierReleaseSkipsNothing(t *testing.T) {
	dir, _ := writeExport(t, 10)
	f, folder := new(fakeCluster), t.TempDir()
	loadUntilKilled(t, f, dir, folder, 0)
	check(t, os.WriteFile(filepath.Join(folder, "checkpoint"), fmt.Appendf(nil, `{"TableID":%q,"Written":{"sum":5}}`, f.table.TableID), 0o600))
	loadWhole(t, f, dir, folder, 10)
}

func TestAFileThatChangesDuringTheImportStopsIt(t *testing.T) {
	dir, paths := writeExport(t, 10, 10)
	f := &fakeCluster{before: func(c fakeCall) error {
		if c.name == "CreateTable" {
			writeGzip(t, paths[1], `{"Item":{"pk":{"S":"edited"}}}`)
		}
		return nil
	}}
	_, err := load(t, f, dir, t.TempDir())
	wantError(t, err, errFileChanged.Error())
}

func TestAClusterOfRelease04IsToldToUpgrade(t *testing.T) {
	dir, _ := writeExport(t, 1)
	f := &fakeCluster{before: func(c fakeCall) error {
		var in fakeRequest
		if check(t, json.Unmarshal(c.body, &in)); c.name != "CreateTable" {
			return nil
		}
		return &client.Error{Outcome: client.Rejected, Type: "ValidationException", Message: "Unknown tag " + in.Tags[0].Key + ": Heatsink's own are heatsink:partitions"}
	}}
	_, err := load(t, f, dir, t.TempDir())
	wantError(t, err, "upgrade --finish")
}
