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
		if w.run(silence + time.Second); w.SpareStores().EarlierStoresUnneeded(w.clock, present) != unneeded {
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

// A move to the earlier store may have ended unreported. The map then names a leader that has since deleted its replica.
func TestAnEarlierStoreIsNeededWhileAPartitionMayHaveMovedToIt(t *testing.T) {
	w := newWorld(t, 4)
	w.activeTable("players", 2000)
	w.deliver = func(c Command) bool { return c.Op.GetDescribe() != nil }
	w.run(time.Second)
	present := &wire.Identity{Address: "n0", Store: 7, Boot: 7}
	w.hosts[0].id, w.hosts[0].full = present, true
	for _, g := range w.groups {
		if _, held := g.created[present.Address]; held {
			g.created[present.Address] = false
			d := g.amend()
			d.Members = append(d.Members, &wire.Member{Replica: d.NextReplica, Store: present.Store, Address: present.Address, Role: wire.Member_LEARNER})
			d.NextReplica++
		}
	}
	if w.run(silence + time.Second); !w.SpareStores().EarlierStoresUnneeded(w.clock, present) {
		t.Fatal("it is needed before any move")
	}
	for _, table := range w.tables.byID {
		for p := range table.all() {
			if p.route.Desc.MemberOn(present.Store) == nil {
				w.partitions.invite(p, present.Address)
			}
		}
	}
	if w.SpareStores().EarlierStoresUnneeded(w.clock, present) {
		t.Error("it is unneeded, though it may hold a partition that the map doesn't show there")
	}
}

// Operators delete what was set aside once every partition shows a leader.
func TestALeaderThatHasComeBackAsAnotherStoreLeadsNothing(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 2000)
	w.deliver = func(c Command) bool { return c.Op.GetDescribe() != nil }
	w.run(silence + time.Second)
	for i, h := range w.hosts {
		h.id, h.full = &wire.Identity{Address: h.id.Address, Store: uint64(7 + i), Boot: uint64(7 + i)}, true
		for _, g := range w.groups {
			g.created[h.id.Address] = false
		}
	}
	w.run(saveEvery + time.Second)
	status := w.DescribeCluster(w.clock)
	if status.Partitions == 0 || status.LeaderlessPartitions != status.Partitions || status.UnavailableTables != 1 {
		t.Errorf("%d of %d partitions are leaderless, and %d tables unavailable", status.LeaderlessPartitions, status.Partitions, status.UnavailableTables)
	}
}

func TestALeaderThatHasComeBackOnAnOldCopyLeadsNothing(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	w.run(silence + time.Second)
	g := w.groups[0]
	leader, follower := w.host(w.leader(g).Address), w.host(g.desc.Members[1].Address)
	leader.id, leader.full = &wire.Identity{Address: leader.id.Address, Store: leader.id.Store, Boot: 7}, true
	g.created[leader.id.Address], follower.down = false, true
	w.run(silence + time.Second)
	status := w.DescribeCluster(w.clock)
	if status.LeaderlessPartitions != 1 || status.UnhealthyPartitions != 1 {
		t.Errorf("%d partitions are leaderless and %d unhealthy", status.LeaderlessPartitions, status.UnhealthyPartitions)
	}
	g.created[leader.id.Address], follower.down, leader.full = true, false, true
	w.run(2 * time.Second)
	status = w.DescribeCluster(w.clock)
	if status.LeaderlessPartitions+status.UnhealthyPartitions != 0 {
		t.Errorf("once all are back, %d partitions are leaderless and %d unhealthy", status.LeaderlessPartitions, status.UnhealthyPartitions)
	}
}

func TestAStoreIsSpareOnlyWhileEveryPartitionHasAMajorityWithoutIt(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 2000)
	const follower, other = 0, 1
	want := func(spare bool, when string) {
		t.Helper()
		w.run(silence + time.Second)
		if err := w.SpareStores().ConfirmSpare(w.clock, w.hosts[follower].id.Address); (err == nil) != spare {
			t.Errorf("%s, the answer is %v", when, err)
		}
	}
	want(false, "while it counts as up")
	w.hosts[follower].down = true
	want(true, "with the other two up")
	w.hosts[other].down = true
	want(false, "with a second node down")
	w.hosts[other].down, w.hosts[other].id = false, &wire.Identity{Address: w.hosts[other].id.Address, Store: 8, Boot: 8}
	want(false, "with a second node emptied")
}

func TestACatalogThatHasMissedATableSparesNoStoreUntilItHasCaughtUp(t *testing.T) {
	for name, miss := range map[string]func(w *world){
		"old": func(w *world) { w.missing(func() { w.activeTable("players", 1); setDown(true, w.hosts...) }) },
		"empty": func(w *world) {
			w.activeTable("players", 1)
			setDown(true, w.hosts...)
			w.goBack(map[string][]byte{})
		},
	} {
		w := newWorld(t, 3)
		miss(w)
		for up := range 3 {
			setDown(false, w.hosts[:up]...)
			w.run(10 * time.Second)
			if err := w.SpareStores().ConfirmSpare(w.clock, w.hosts[2].id.Address); (err == nil) != (up == 2) {
				t.Errorf("on an %s catalog, with %d others up, the answer is %v", name, up, err)
			}
		}
		if w.SpareStores().ConfirmSpare(w.clock, "unknown") == nil {
			t.Errorf("an %s catalog spared a node that it has never heard of", name)
		}
	}
}
