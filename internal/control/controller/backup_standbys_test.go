package controller

import (
	"testing"

	"heatsink/internal/rpc/wire"
)

// D1123. A restore to a time is given the table's latest tags.
func TestAStandbyThatIsRestoredToATimeIsNotReady(t *testing.T) {
	for _, allSettings := range []bool{false, true} {
		for want, point := range map[string]*wire.RestorePoint{wire.StandbyReady: nil, wire.StandbyRestored: {Table: "old", AtS: 1}} {
			w := newWorld(t, 3)
			backup := &wire.Backup{Id: "b", Table: spec("old", 1, wire.StandbyTag, wire.StandbyReady), Point: point}
			table, err := w.Backups.restoredTable(w.clock, w.date(), &wire.RestoreRequest{Table: "players", AllSettings: allSettings}, backup)
			if err != nil || table.Tags[wire.StandbyTag] != want {
				t.Errorf("a restore to %v has the tags %v: %v", point, table.GetTags(), err)
			}
		}
	}
}
