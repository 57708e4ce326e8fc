package controller

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestAnEarlierStoreIsNeededUntilEveryPartitionHasGoneOnWithoutIt(t *testing.T) {
	w := newWorld(t, 3)
	h, present := w.hosts[0], &wire.Identity{Address: "n0", Store: 7, Boot: 7}
	want := func(unneeded bool, when string) {
		t.Helper()
		if w.run(silence + time.Second); w.EarlierStoresUnneeded(w.clock, present) != unneeded {
			t.Errorf("%s, unneeded is %v", when, !unneeded)
		}
	}
	want(false, "in a catalog with no tables")
	w.activeTable("players", 2000)
	w.deliver = func(c Command) bool { return c.Op.GetDescribe() != nil } // control moves nothing itself
	h.id, h.full = present, true
	for _, g := range w.groups {
		want(false, "while a partition has yet to take in the new store")
		g.created[present.Address] = false
		d := g.amend()
		d.Members = append(d.Members, &wire.Member{Replica: d.NextReplica, Store: present.Store, Address: present.Address, Role: wire.Member_LEARNER})
		d.NextReplica++
	}
	want(true, "once all have")
	w.hosts[1].down = true
	want(false, "with a second node down")
	w.hosts[1].down, w.hosts[1].id = false, &wire.Identity{Address: "n1", Store: 8, Boot: 8}
	want(false, "with a second node emptied")
}
