package disk

import (
	"crypto/rand"
	"slices"
	"testing"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/node/store"
)

// stageTogether stages so many snapshots of 16 MiB at one pace, as a node does, and returns how many are whole in the end.
func stageTogether(t *testing.T, snapshots uint64) (whole int) {
	e, _ := openSmall(t, 64, 24)
	stages := make([]store.Staged, snapshots)
	for table := range snapshots {
		stages[table] = e.Stage([]store.Span{store.Under(store.Items.Key(table))})
		defer stages[table].Discard()
	}
	failed, value := make([]bool, snapshots), make([]byte, 64<<10)
	for i := uint64(0); i < 256 && slices.Contains(failed, false); i++ {
		e.Fullness()
		for table, s := range stages {
			rand.Read(value)
			failed[table] = failed[table] || s.Add(store.Items.Key(uint64(table), i), value) != nil
		}
	}
	for table, s := range stages {
		if !failed[table] && s.Finish() == nil {
			whole++
		}
	}
	return whole
}

func TestOfSnapshotsThatDoNotFitTogetherOneArrives(t *testing.T) {
	if knownbug.Fails(t, "H1018", `of 8 snapshots, none`) {
		return
	}
	for _, snapshots := range []uint64{1, 8} {
		if stageTogether(t, snapshots) == 0 {
			t.Errorf("of %d snapshots, none is whole", snapshots)
		}
	}
}
