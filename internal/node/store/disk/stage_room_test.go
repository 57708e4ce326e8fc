package disk

import (
	"crypto/rand"
	"slices"
	"testing"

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
	for _, snapshots := range []uint64{1, 8} {
		if stageTogether(t, snapshots) == 0 {
			t.Errorf("of %d snapshots, none is whole", snapshots)
		}
	}
}

func TestASnapshotBeginsOnlyIfItFitsBesideThoseUnderWay(t *testing.T) {
	e, _ := openSmall(t, 64, 8)
	e.Fullness()
	room := e.Free() - e.room.reserve
	begin := func(table uint64, bytes int64, want bool) store.Staged {
		t.Helper()
		s, fits := e.Arrivals.Stage([]store.Span{itemsOf(table)}, bytes)
		if fits != want {
			t.Fatalf("snapshot %d takes %d bytes of %d, and it may begin: %v", table, bytes, room, fits)
		}
		return s
	}
	begin(1, 2*room, true).Discard() // alone, since it may compress
	first := begin(2, room*2/5, true)
	defer begin(3, room*2/5, true).Discard()
	begin(4, room*2/5, false)
	begin(5, 1000, true).Install(newState)
	first.Discard()
	begin(6, room*2/5, true).Discard()
}
