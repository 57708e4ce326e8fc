package importer

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/router/dynamo/request"
)

func (f *flakyTable) callOnTags(target string, in, out any) error {
	if f.untaggable && !strings.HasSuffix(target, "ListTagsOfResource") {
		return &client.Error{Outcome: client.Rejected, Type: "AccessDeniedException"}
	}
	var change struct {
		Tags    []request.Tag
		TagKeys []string
	}
	body, _ := json.Marshal(in)
	json.Unmarshal(body, &change)
	if f.tags == nil {
		f.tags = map[string]string{}
	}
	for _, tag := range change.Tags {
		f.tags[tag.Key] = *tag.Value
	}
	for _, key := range change.TagKeys {
		delete(f.tags, key)
	}
	var all []request.Tag
	for key, value := range f.tags {
		all = append(all, request.Tag{Key: key, Value: &value})
	}
	body, _ = json.Marshal(object{"Tags": all})
	if out == nil {
		return nil
	}
	return json.Unmarshal(body, out)
}

func TestAnImportThatIsBegunAfreshLeavesNoStoppedOnesBatchAbleToLand(t *testing.T) {
	importAfterLostCheckpoints(t, false)
}

func TestAnImportIsSafelyBegunAfreshByAKeyThatMayNotTag(t *testing.T) {
	importAfterLostCheckpoints(t, true)
}

func TestAnImportIsSafelyBegunAfreshInAnotherFolderByAKeyThatMayNotTag(t *testing.T) {
	if !knownbug.Fails(t, "K11", "can still land") {
		importInFolders(t, true, t.TempDir)
	}
}

func importAfterLostCheckpoints(t *testing.T, untaggable bool) {
	importInFolders(t, untaggable, sync.OnceValue(t.TempDir))
}

func importInFolders(t *testing.T, untaggable bool, folder func() string) {
	dir, _ := writeExport(t, windowItems+1000)
	export, err := Open(dir)
	check(t, err)
	table := &watchedTable{flakyTable{id: "a", items: map[string]bool{}, untaggable: untaggable}, map[string]map[string]bool{}}
	run := func(room int) error {
		checkpoint := filepath.Join(folder(), "checkpoint")
		defer os.Remove(checkpoint)
		table.room = room
		return (&Import{Export: export, Client: table, Table: "players", Checkpoint: checkpoint}).Run(t.Context())
	}
	if run(500) == nil || run(windowItems+200) == nil {
		t.Fatal("a rejected batch was passed over")
	}
	stopped := table.ids
	table.ids = map[string]map[string]bool{}
	check(t, run(2*windowItems))
	for item, ids := range stopped {
		for id := range ids {
			if !table.ids[item][id] {
				t.Fatalf("%s can still land under %s", item, id)
			}
		}
		if len(table.ids[item]) != 3 {
			t.Fatalf("%s was sent under %d IDs, want the stopped runs' two and a new one", item, len(table.ids[item]))
		}
	}
	if len(table.tags) > 0 {
		t.Errorf("the table is left with the tags %v", table.tags)
	}
}

func TestAnotherExportIsRefusedThoughTheStoppedOnesCheckpointIsLost(t *testing.T) {
	table := &flakyTable{id: "a", items: map[string]bool{}}
	run := func(items, room int) error {
		dir, _ := writeExport(t, items)
		export, err := Open(dir)
		check(t, err)
		table.room = room
		return (&Import{Export: export, Client: table, Table: "players", Checkpoint: filepath.Join(t.TempDir(), "checkpoint")}).Run(t.Context())
	}
	if run(1000, 100) == nil {
		t.Fatal("a rejected batch was passed over")
	}
	if err := run(10, 5000); err == nil || !strings.Contains(err.Error(), "unfinished") {
		t.Errorf("it ended with %v", err)
	}
	clear(table.tags)
	check(t, run(10, 5000))
}

func TestAnImportIntoARemadeTableLeavesNoStoppedOnesBatchAbleToLand(t *testing.T) {
	dir, _ := writeExport(t, 1000)
	export, err := Open(dir)
	check(t, err)
	checkpoint := filepath.Join(t.TempDir(), "checkpoint")
	run := func(id string, room int) (*watchedTable, error) {
		table := &watchedTable{flakyTable{id: id, items: map[string]bool{}, room: room}, map[string]map[string]bool{}}
		return table, (&Import{Export: export, Client: table, Table: "players", Checkpoint: checkpoint}).Run(t.Context())
	}
	deleted, err := run("a", 500)
	if err == nil {
		t.Fatal("a rejected batch was passed over")
	}
	remade, err := run("b", 5000)
	check(t, err)
	for item, ids := range deleted.ids {
		for id := range ids {
			if !remade.ids[item][id] || len(remade.ids[item]) < 2 {
				t.Fatalf("%s was sent under %v, want %s and a new ID", item, remade.ids[item], id)
			}
		}
	}
}

// oneItem is both ends of a copy of one item. It notes the IDs of the writes, and fails the first.
type oneItem struct{ ids []string }

func (o *oneItem) CallAs(_ context.Context, id, target string, _, out any) error {
	if strings.HasSuffix(target, "Scan") {
		return json.Unmarshal([]byte(`{"Items":[{"pk":{"S":"a"}}]}`), out)
	}
	if o.ids = append(o.ids, id); len(o.ids) == 1 {
		return context.Canceled
	}
	return nil
}

func TestACopyThatIsBegunAfreshLeavesNoStoppedOnesWriteAbleToLand(t *testing.T) {
	for name, remade := range map[string]bool{"its table is made again": true, "its checkpoint is lost": false} {
		t.Run(name, func(t *testing.T) {
			ends, table := new(oneItem), new(Table)
			check(t, json.Unmarshal([]byte(`{"TableId":"source","KeySchema":[{"AttributeName":"pk"}]}`), &table.description))
			fill := func(folder, target string) error {
				c := &tableCopy{Copy: &Copy{From: ends, To: ends, Checkpoints: folder}, Table: table}
				check(t, c.begin(t.Context(), description{TableID: target}, true))
				check(t, c.measure(t.Context()))
				return c.fill(t.Context())
			}
			folder := t.TempDir()
			if fill(folder, "a") == nil {
				t.Fatal("a failed write was passed over")
			}
			if remade {
				check(t, fill(folder, "b"))
			} else {
				check(t, fill(t.TempDir(), "a"))
			}
			// A remade table answers the IDs that its predecessor saw, and stores nothing under them.
			if ids := ends.ids; ids[1] != ids[0] || remade == (ids[len(ids)-1] == ids[0]) {
				t.Errorf("it was written under %q", ids)
			}
		})
	}
}
