package controller

import (
	"fmt"
	"strings"
	"testing"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

func TestNoImportBeginsWhileARouterMayIgnoreItsTableID(t *testing.T) {
	w := newWorld(t, 3)
	w.holdLevel(level.Imports - 1)
	table := spec("players", 1)
	table.Tags = map[string]string{wire.ImportSourceTag + "a": "digest"}
	if _, err := w.CreateTable(w.clock, w.call(), 0, table); !strings.Contains(fmt.Sprint(err), "upgrade --finish") {
		t.Errorf("creating its table ended with %v", err)
	}
}

func TestAnImportsTagsLeaveRoomForAllOfItsSources(t *testing.T) {
	w := newWorld(t, 3)
	table := spec("players", 1)
	table.Tags = map[string]string{wire.ImportSourceTag + "a": "digest"}
	runs := map[string]string{}
	for i := range maxTags {
		table.Tags[fmt.Sprint(i)], runs[fmt.Sprint(wire.ImportRunTag, i)] = "", ""
	}
	if _, err := w.CreateTable(w.clock, w.call(), 0, table); err != nil {
		t.Fatal(err)
	}
	for _, more := range []map[string]string{{"one too many": ""}, runs} {
		if _, err := w.tag("root", "players", more); !strings.Contains(fmt.Sprint(err), "at most 50 tags") {
			t.Errorf("adding %d tags ended with %v", len(more), err)
		}
	}
}
