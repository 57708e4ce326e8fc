package controller

import (
	"testing"

	"heatsink/internal/rpc/wire"
)

func TestChangelogIsRebuiltInOrder(t *testing.T) {
	c := newChangelog()
	for _, cursor := range []uint64{7, 0, 3, 5} { // zero is a table that has never changed
		c.add(change{cursor: cursor, table: &wire.TableChange{Id: cursor}})
	}
	c.loaded(9)
	if got := c.since(3); got.Cursor != 9 || len(got.Tables) != 2 || got.Tables[0].Id != 5 || got.Tables[1].Id != 7 {
		t.Errorf("since 3: %v", got)
	}
}

func TestChangelogForgetsADeletionWithItsEntry(t *testing.T) {
	c := newChangelog()
	c.add(change{c.next(), &wire.TableChange{Id: 42, Deleted: true}, 1})
	for i := range maxChanges + 1 {
		if remembered := c.deletions[1] == 42; remembered != (i < maxChanges) {
			t.Fatalf("%d changes later, remembered is %v", i, remembered)
		}
		c.add(change{cursor: c.next()})
		c.trim()
	}
	if !c.since(1).LostTrack || c.since(2).LostTrack {
		t.Error("only a cursor below the floor loses track")
	}
}
