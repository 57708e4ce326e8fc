package importer

import (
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
