package importer

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heatsink/internal/cli/client"
)

// A recordingTable repeats an item's outcome under a request ID, as a leader does. It rejects the value "misfit" while it has an index.
type recordingTable struct {
	flakyTable
	indexed  bool
	values   map[float64]string
	rejected map[string]bool // by ID and key
}

func (r *recordingTable) CallAs(ctx context.Context, id, target string, in, out any) error {
	if strings.HasSuffix(target, "DescribeTable") {
		return json.Unmarshal([]byte(`{"Table":{"TableId":"a","KeySchema":[{"AttributeName":"pk","KeyType":"HASH"}]}}`), out)
	} else if !strings.HasSuffix(target, "BatchWriteItem") {
		return r.flakyTable.CallAs(ctx, id, target, in, out)
	}
	var request struct {
		RequestItems map[string][]struct {
			PutRequest struct {
				Item map[string]struct {
					N float64 `json:",string"`
					S string
				}
			}
		}
	}
	body, _ := json.Marshal(in)
	err := json.Unmarshal(body, &request)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, w := range request.RequestItems["players"] {
		key, value := w.PutRequest.Item["pk"].N, w.PutRequest.Item["v"].S
		record := fmt.Sprintln(id, key)
		if _, repeat := r.rejected[record]; !repeat {
			if r.rejected[record] = r.indexed && value == "misfit"; !r.rejected[record] {
				r.values[key] = value
			}
		}
		if r.rejected[record] {
			err = &client.Error{Outcome: client.Rejected, Type: "ValidationException"}
		}
	}
	return err
}

func newRecordingTable(t *testing.T) (table *recordingTable, checkpoint string, run func(text string) error) {
	table = &recordingTable{values: map[float64]string{}, rejected: map[string]bool{}}
	checkpoint = filepath.Join(t.TempDir(), "checkpoint")
	return table, checkpoint, func(text string) error {
		dir := t.TempDir()
		writeGzip(t, filepath.Join(dir, "items.json.gz"), text)
		export, err := Open(dir)
		check(t, err)
		return (&Import{Export: export, Client: table, Table: "players", Checkpoint: checkpoint}).Run(t.Context())
	}
}

func linesOf(first, end int, spelling, value string) string {
	var text strings.Builder
	for i := first; i < end; i++ {
		fmt.Fprintf(&text, `{"Item":{"pk":{"N":"%d%s"},"v":{"S":%q}}}`+"\n", i, spelling, value)
	}
	return text.String()
}

// D252.
func TestAKeysLastLineWins(t *testing.T) {
	table, _, run := newRecordingTable(t)
	check(t, run(strings.Repeat(linesOf(0, 10, "", "earlier"), 41)+linesOf(0, 10, ".0", "last")))
	for key := range 10 {
		if value := table.values[float64(key)]; value != "last" {
			t.Errorf("key %d has %q", key, value)
		}
	}
}

func TestTheLastFileWinsThoughItIsACopyOfTheFirst(t *testing.T) {
	table, checkpoint, _ := newRecordingTable(t)
	dir := t.TempDir()
	for i, value := range []string{"usual", "sale", "usual"} {
		writeGzip(t, filepath.Join(dir, fmt.Sprint(i, ".json.gz")), linesOf(0, 1, "", value))
	}
	export, err := Open(dir)
	check(t, err)
	if check(t, (&Import{Export: export, Client: table, Table: "players", Checkpoint: checkpoint}).Run(t.Context())); table.values[0] != "usual" {
		t.Errorf("the item has %q", table.values[0])
	}
}

// H162.
func TestAFileWithABadLineSendsNothingAndCanBeMended(t *testing.T) {
	table, _, run := newRecordingTable(t)
	text := "\n" + linesOf(0, windowItems+1, "", "v") + " \r\n"
	if err := run(text + `{"Item":`); err == nil || !strings.Contains(err.Error(), fmt.Sprint("line ", windowItems+4)) || len(table.values) > 0 {
		t.Errorf("it wrote %d items, and ended with %v", len(table.values), err)
	}
	if check(t, run(text)); len(table.values) != windowItems+1 {
		t.Errorf("it wrote %d items", len(table.values))
	}
}

// H161.
func TestAnImportGoesOnOnceTheCauseOfARejectionIsGone(t *testing.T) {
	const misfit, all = windowItems + 30, windowItems + 100
	text := linesOf(0, misfit, "", "v") + linesOf(misfit, misfit+1, "", "misfit") + linesOf(misfit+1, all, "", "v")
	for _, lost := range []bool{false, true} {
		for _, blank := range []string{"", "\n\n"} {
			table, checkpoint, run := newRecordingTable(t)
			table.indexed = true
			for range 3 {
				if err := run(blank + text); err == nil || !strings.Contains(err.Error(), fmt.Sprint("lines ", windowItems+26+len(blank))) {
					t.Fatalf("beside the index it ended with %v", err)
				}
			}
			if table.indexed = false; lost {
				check(t, os.Remove(checkpoint))
			}
			if check(t, run(blank+text)); len(table.values) != all {
				t.Errorf("it wrote %d items", len(table.values))
			}
		}
	}
}
