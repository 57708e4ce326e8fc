package importer

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"heatsink/internal/cli/client"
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
		f, err := measure(paths[i])
		check(t, err)
		fmt.Fprintf(&manifest, `{"itemCount":%d,"md5Checksum":%q,"etag":"-","dataFileS3Key":"AWSDynamoDB/x/data/%d.json.gz"}`+"\n", n, f.md5, i)
	}
	check(t, os.WriteFile(filepath.Join(data, "..", manifestName), manifest.Bytes(), 0o600))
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

// A flakyTable leaves some batches half done, loses some answers, and takes only so many items.
type flakyTable struct {
	mu          sync.Mutex
	id          string
	items       map[string]bool
	calls, room int
	tags        map[string]string
	untaggable  bool
}

func (f *flakyTable) CallAs(_ context.Context, _, target string, in, out any) error {
	if strings.HasSuffix(target, "DescribeTable") {
		return json.Unmarshal(fmt.Appendf(nil, `{"Table":{"TableId":%q}}`, f.id), out)
	}
	if strings.HasSuffix(target, "Resource") {
		return f.callOnTags(target, in, out)
	}
	var request struct{ RequestItems map[string][]writeRequest }
	body, _ := json.Marshal(in)
	json.Unmarshal(body, &request)
	batch, left := request.RequestItems["players"], []writeRequest(nil)
	f.mu.Lock()
	defer f.mu.Unlock()
	switch f.calls++; {
	case len(f.items) >= f.room:
		return &client.Error{Outcome: client.Rejected}
	case f.calls%11 == 0:
		return &client.Error{Outcome: client.Unknown}
	case f.calls%7 == 0:
		batch, left = batch[:len(batch)/2], batch[len(batch)/2:]
	}
	for _, w := range batch {
		f.items[string(w.PutRequest.Item)] = true
	}
	body, _ = json.Marshal(map[string]any{"UnprocessedItems": map[string]any{"players": left}})
	return json.Unmarshal(body, out)
}

// A smallTable can never hold the items.
type smallTable struct{ flakyTable }

func (s *smallTable) CallAs(ctx context.Context, id, target string, in, out any) error {
	if !strings.HasSuffix(target, "BatchWriteItem") {
		return s.flakyTable.CallAs(ctx, id, target, in, out)
	}
	return &client.Error{Outcome: client.TableBudget, Message: "This item is too large for the table's budget ever to serve."}
}

func TestAnImportGoesOnWhereItStopped(t *testing.T) {
	const all = 100 + 2*windowItems + 3
	dir, _ := writeExport(t, 100, 0, 2*windowItems+3)
	export, err := Open(dir)
	check(t, err)
	checkpoint := filepath.Join(t.TempDir(), "checkpoint")
	run := func(table *flakyTable) (*Import, error) {
		im := &Import{Export: export, Client: table, Table: "players", Checkpoint: checkpoint}
		return im, im.Run(t.Context())
	}
	table := &flakyTable{id: "a", items: map[string]bool{}, room: windowItems + 1000}
	if _, err := run(table); err == nil {
		t.Fatal("a rejected batch was passed over")
	}
	table.room = 2 * all
	if im, err := run(table); err != nil || len(table.items) != all || im.Skipped.Load() != 100+windowItems || im.Written.Load() != windowItems+3 {
		t.Fatalf("%d items, of which it skipped %d and wrote %d: %v", len(table.items), im.Skipped.Load(), im.Written.Load(), err)
	}
	remade := &flakyTable{id: "b", items: map[string]bool{}, room: 2 * all}
	if _, err := run(remade); err != nil || len(remade.items) != all {
		t.Errorf("a new table of the same name got %d items: %v", len(remade.items), err)
	}
}

func TestASecondExportIsImportedWholeThoughItSharesAFileWithTheFirst(t *testing.T) {
	table := &flakyTable{id: "a", items: map[string]bool{}, room: 1000}
	checkpoint := filepath.Join(t.TempDir(), "checkpoint")
	run := func(lengths ...int) error {
		dir, _ := writeExport(t, lengths...)
		export, err := Open(dir)
		check(t, err)
		return (&Import{Export: export, Client: table, Table: "players", Checkpoint: checkpoint}).Run(t.Context())
	}
	check(t, run(100, 50))
	clear(table.items)
	if err := run(100, 60); err != nil || len(table.items) != 160 {
		t.Errorf("the table has %d items of 160: %v", len(table.items), err)
	}
	clear(table.items)
	if err := run(100, 50); err != nil || len(table.items) > 0 {
		t.Errorf("the first export's command wrote %d items again: %v", len(table.items), err)
	}
	if run(100, 2000) == nil {
		t.Fatal("a rejected batch was passed over")
	}
	table.room = 5000
	if err := run(100, 70); !strings.Contains(fmt.Sprint(err), "unfinished import") {
		t.Errorf("while another export's batches may be on their way, it ended with %v", err)
	}
}

func TestWhatIsNotAWholeExportIsRefused(t *testing.T) {
	withoutManifest := func(path string) error { return os.Remove(filepath.Join(path, "..", "..", manifestName)) }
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
		export, err := Open(dir)
		if err == nil {
			table := &flakyTable{items: map[string]bool{}, room: 5000}
			err = (&Import{Export: export, Client: table, Table: "players", Checkpoint: filepath.Join(dir, "checkpoint")}).Run(t.Context())
		}
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

func TestAnImportStopsAtAnItemThatTheBudgetCouldNeverHold(t *testing.T) {
	dir, _ := writeExport(t, 1)
	export, err := Open(dir)
	check(t, err)
	im := &Import{Export: export, Client: new(smallTable), Table: "players", Checkpoint: filepath.Join(t.TempDir(), "checkpoint")}
	if err := im.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "too large") {
		t.Errorf("it ended with %v", err)
	}
}

// A watchedTable notes each ID under which an item has been sent.
type watchedTable struct {
	flakyTable
	ids map[string]map[string]bool // by item
}

func (w *watchedTable) CallAs(ctx context.Context, id, target string, in, out any) error {
	var request struct{ RequestItems map[string][]writeRequest }
	body, _ := json.Marshal(in)
	json.Unmarshal(body, &request)
	w.mu.Lock()
	for _, r := range request.RequestItems["players"] {
		item := string(r.PutRequest.Item)
		if w.ids[item] == nil {
			w.ids[item] = map[string]bool{}
		}
		w.ids[item][id] = true
	}
	w.mu.Unlock()
	return w.flakyTable.CallAs(ctx, id, target, in, out)
}

// Any attempt may still be in a paused router when the import ends. Under another ID, it would then undo the application's writes.
func TestEveryAttemptAtAnItemHasOneIDUntilTheCheckpointIsDeleted(t *testing.T) {
	dir, _ := writeExport(t, windowItems+1000, 500)
	export, err := Open(dir)
	check(t, err)
	table := &watchedTable{flakyTable{id: "a", items: map[string]bool{}}, map[string]map[string]bool{}}
	checkpoint := filepath.Join(t.TempDir(), "checkpoint")
	run := func(room int) error {
		table.room = room
		return (&Import{Export: export, Client: table, Table: "players", Checkpoint: checkpoint}).Run(t.Context())
	}
	wantIDs := func(n int) {
		t.Helper()
		for item, ids := range table.ids {
			if len(ids) != n {
				t.Fatalf("%s was sent under %d IDs, want %d", item, len(ids), n)
			}
		}
	}
	if run(500) == nil || run(windowItems+200) == nil {
		t.Fatal("a rejected batch was passed over")
	}
	check(t, run(2*windowItems))
	wantIDs(1)

	check(t, os.Remove(checkpoint)) // this asks for the items to be written anew
	check(t, run(2*windowItems))
	wantIDs(2)
}

// A remadeTable is deleted and made again after its first batch.
type remadeTable struct{ flakyTable }

func (r *remadeTable) CallAs(ctx context.Context, id, target string, in, out any) error {
	err := r.flakyTable.CallAs(ctx, id, target, in, out)
	if len(r.items) > 0 && r.id == "a" {
		r.id, r.items = "b", map[string]bool{}
	}
	return err
}

func TestAnImportFailsIfItsTableWasMadeAgainMeanwhile(t *testing.T) {
	dir, _ := writeExport(t, 10, 10)
	export, err := Open(dir)
	check(t, err)
	table := &remadeTable{flakyTable{id: "a", items: map[string]bool{}, room: 100}}
	im := &Import{Export: export, Client: table, Table: "players", Checkpoint: filepath.Join(t.TempDir(), "checkpoint")}
	if im.Run(t.Context()) == nil {
		t.Errorf("it succeeded, with %d items of 20", len(table.items))
	}
}

func TestAFinishedImportWritesNothingAgainThoughOtherClustersShareItsCheckpoint(t *testing.T) {
	dir, _ := writeExport(t, 10, 10, 10, 10)
	export, err := Open(dir)
	check(t, err)
	checkpoint := filepath.Join(t.TempDir(), "checkpoint")
	for _, want := range []int{40, 0} {
		var imports sync.WaitGroup
		for _, cluster := range []string{"production", "staging", "trial"} {
			imports.Go(func() {
				table := &flakyTable{id: cluster, items: map[string]bool{}, room: 100}
				err := (&Import{Export: export, Client: table, Table: "players", Checkpoint: checkpoint}).Run(t.Context())
				if err != nil || len(table.items) != want {
					t.Errorf("%d items were written to %s, want %d: %v", len(table.items), cluster, want, err)
				}
			})
		}
		imports.Wait()
	}
}

// A restoredTable was made from a backup.
type restoredTable struct{ flakyTable }

func (r *restoredTable) CallAs(ctx context.Context, id, target string, in, out any) error {
	if strings.HasSuffix(target, "DescribeTable") {
		return json.Unmarshal(fmt.Appendf(nil, `{"Table":{"TableId":%q,"RestoreSummary":{"RestoreInProgress":false}}}`, r.id), out)
	}
	return r.flakyTable.CallAs(ctx, id, target, in, out)
}

func TestAFinishedImportIsNotWrittenOverARestoredTable(t *testing.T) {
	checkpoint := filepath.Join(t.TempDir(), "checkpoint")
	run := func(table Caller, items int) error {
		dir, _ := writeExport(t, items)
		export, err := Open(dir)
		check(t, err)
		return (&Import{Export: export, Client: table, Table: "players", Checkpoint: checkpoint}).Run(t.Context())
	}
	check(t, run(&flakyTable{id: "a", items: map[string]bool{}, room: 100}, 10))
	restored := &restoredTable{flakyTable{id: "b", items: map[string]bool{}, room: 100}}
	for range 2 { // the second time, the checkpoint knows the table
		if err := run(restored, 10); !strings.Contains(fmt.Sprint(err), "restored from a backup") || len(restored.items) > 0 {
			t.Errorf("it wrote %d items again, and ended with %v", len(restored.items), err)
		}
		check(t, run(restored, 20)) // another export is welcome
		clear(restored.items)
	}
}

func TestACheckpointOfRelease02IsRefusedOnlyForItsOwnTable(t *testing.T) {
	dir, _ := writeExport(t, 10)
	export, err := Open(dir)
	check(t, err)
	checkpoint := filepath.Join(t.TempDir(), "checkpoint")
	check(t, os.WriteFile(checkpoint, []byte(`{"TableID":"a","Written":{"sum":5}}`), 0o600))
	run := func(id string) error {
		table := &flakyTable{id: id, items: map[string]bool{}, room: 100}
		return (&Import{Export: export, Client: table, Table: "players", Checkpoint: checkpoint}).Run(t.Context())
	}
	check(t, run("b"))
	if err := run("a"); !strings.Contains(fmt.Sprint(err), "earlier release") {
		t.Errorf("it ended with %v", err)
	}
}
