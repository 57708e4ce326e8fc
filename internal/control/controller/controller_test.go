package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/rpc/wire"
)

func TestCalmAndFailoverCostNoWritesAndNoCommands(t *testing.T) {
	w := newWorld(t, 6)
	for i := range 30 {
		w.activeTable(fmt.Sprint("table", i), 250)
	}
	w.run(time.Minute) // for leaders to be balanced
	w.sent, w.written = 0, 0
	w.run(time.Minute)
	w.failOver()
	w.run(time.Minute)
	if c := w.DescribeCluster(w.clock); w.sent+w.written > 0 || c.Partitions != 60 || c.UnhealthyPartitions > 0 {
		t.Errorf("%d commands, %d records, and %v", w.sent, w.written, c)
	}
	w.split(w.groups[0])
	if w.run(time.Second); w.written != 2 {
		t.Errorf("a split wrote %d records", w.written)
	}
}

func TestADeadNodeIsRepairedAfterItsGraceAndToldWhenItReturns(t *testing.T) {
	w := newWorld(t, 4)
	table, dead := w.activeTable("players", 1000), w.hosts[0]
	old := w.groups[slices.IndexFunc(w.groups, func(g *group) bool { return g.created["n0"] })].desc
	holds := func() bool {
		return slices.ContainsFunc(w.groups, func(g *group) bool { return g.desc.MemberOn(dead.id.Store) != nil })
	}
	dead.down = true
	if w.run(w.cfg.Grace - time.Second); !w.group(table.Id, old.First).desc.EqualVT(old) {
		t.Fatal("a replica was moved within the grace period")
	}
	if w.run(5 * time.Second); holds() {
		t.Fatal("the dead node still has replicas")
	}
	for _, h := range w.hosts[1:] {
		if hosts := h.directories[table.Id].Hosts; !slices.Equal(hosts, []string{"n1", "n2", "n3"}) {
			t.Errorf("%s has the directory %v", h.id.Address, hosts)
		}
	}

	dead.down = false
	current := w.group(table.Id, old.First).desc
	for _, desc := range []*wire.Descriptor{old, current} {
		w.Report(w.clock, &wire.NodeReport{Node: dead.id, Leaderless: []*wire.PartitionStatus{{Route: &wire.Route{Desc: desc}}}})
	}
	if w.round(); !slices.Equal(dead.collected, []uint64{old.Id}) {
		t.Errorf("collected %x, want only the replica that was removed", dead.collected)
	}

	member := w.host(current.Members[0].Address)
	w.Report(w.clock, &wire.NodeReport{Node: member.id, Leaderless: []*wire.PartitionStatus{{Route: &wire.Route{Desc: current}, NeedsControl: true}}})
	if w.round(); !slices.Equal(member.collected, []uint64{current.Id}) {
		t.Errorf("a replica that asked for control's descriptor was sent %x", member.collected)
	}
}

// An operator who is told that all is well goes on to replace the next disk.
func TestAnEmptiedNodeMakesItsPartitionsUnhealthyBeforeTheirLeadersSaySo(t *testing.T) {
	w := newWorld(t, 3)
	table := w.activeTable("players", 1000)
	if c := w.DescribeCluster(w.clock); c.UnhealthyPartitions != 0 {
		t.Fatalf("at first: %v", c)
	}
	w.Report(w.clock, &wire.NodeReport{Node: &wire.Identity{Address: "n0", Store: 1, Boot: 1}, Full: true})
	if c := w.DescribeCluster(w.clock); c.UnhealthyPartitions != table.Partitions {
		t.Errorf("%d of %d partitions are unhealthy", c.UnhealthyPartitions, table.Partitions)
	}
}

func TestAMissedDirectoryIsSentAgain(t *testing.T) {
	w := newWorld(t, 4)
	table := w.activeTable("players", 100)
	desc := w.groups[0].desc
	deaf := w.host(desc.Members[1].Address)
	to := w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return desc.MemberOn(h.id.Store) == nil })].id.Address
	w.deliver = func(e Command) bool { return e.Address != deaf.id.Address }
	wantCode(t, "move", w.MovePartition(w.clock, &wire.PartitionMove{Table: "players", Partition: desc.Id, From: desc.Members[2].Address, To: to}), codes.OK)
	w.run(time.Second)
	w.deliver = nil
	w.run(2 * resyncEvery)
	if d := deaf.directories[table.Id]; len(d.PoolHomes) != 3 || !slices.Contains(d.PoolHomes, to) {
		t.Errorf("after a move to %s it has %v", to, d)
	}
}

func TestReplicasLeaveADiskThatStaysFull(t *testing.T) {
	w := newWorld(t, 5)
	w.activeTable("players", 1000)
	full := w.host(w.groups[0].desc.Members[1].Address)
	held := func() int { return w.placement.Usage(full.id.Address).Replicas }
	before := held()
	full.diskFull = true
	if w.run(w.cfg.Grace - time.Second); held() != before {
		t.Errorf("within its grace it went from %d replicas to %d", before, held())
	}
	if w.run(20 * time.Second); held() != 0 {
		t.Errorf("it still has %d of %d replicas", held(), before)
	}
}

func TestADiskThatIsTooSmallForItsShareIsNotFilledAgainAndAgain(t *testing.T) {
	w := newWorld(t, 5)
	w.activeTable("players", 5000)
	small := w.hosts[1]
	held := func() int { return w.placement.Usage(small.id.Address).Replicas }
	fits, fillings := held()*2/3, 0
	for range 600 {
		full := held() > fits
		if full && !small.diskFull {
			fillings++
		}
		small.diskFull = full
		w.run(time.Second)
	}
	if fillings > 3 || small.diskFull {
		t.Errorf("in ten minutes it filled %d times (full at the end: %v)", fillings, small.diskFull)
	}
}

func TestTheNodesOfANearlyFullClusterStopPassingReplicasRound(t *testing.T) {
	w := newWorld(t, 5)
	w.activeTable("players", 5000)
	held := func(h *host) int { return w.placement.Usage(h.id.Address).Replicas }
	fits, lastMove := held(w.hosts[0])-1, time.Duration(0)
	w.deliver = func(c Command) bool {
		if c.Op.GetMove() != nil {
			lastMove = w.clock
		}
		return true
	}
	w.hosts[0].diskFull = true
	for w.run(w.cfg.Grace + 10*time.Second); w.clock < 10*time.Minute; w.run(time.Second) {
		for _, h := range w.hosts {
			h.diskFull = held(h) > fits
		}
	}
	if lastMove > 5*time.Minute {
		t.Errorf("replicas were still moved after %v", lastMove)
	}
}

func TestDrainRemoveAndDeclareLost(t *testing.T) {
	w := newWorld(t, 5)
	w.activeTable("players", 1000)
	change := func(address string, action wire.NodeChange_Action, want codes.Code) {
		t.Helper()
		_, err := w.ChangeNode(w.clock, &wire.NodeChange{Address: address, Action: action})
		wantCode(t, fmt.Sprint(action, " ", address), err, want)
	}
	change("nowhere", wire.NodeChange_DRAIN, codes.NotFound)
	change("n0", wire.NodeChange_DECLARE_LOST, codes.FailedPrecondition)
	change("n0", wire.NodeChange_DRAIN, codes.OK)
	w.commit()
	w.failOver()
	w.run(5 * time.Second)
	change("n0", wire.NodeChange_REMOVE, codes.FailedPrecondition)

	w.hosts[0].down, w.hosts[1].down = true, true
	w.run(silence)
	change("n0", wire.NodeChange_REMOVE, codes.OK)
	change("n1", wire.NodeChange_REMOVE, codes.FailedPrecondition)
	change("n1", wire.NodeChange_DECLARE_LOST, codes.OK)
	w.run(3 * time.Second)
	change("n1", wire.NodeChange_REMOVE, codes.OK)
	w.commit()
	w.failOver()
	if c := w.DescribeCluster(w.clock); len(c.Nodes) != 3 || !slices.Equal(w.Lost(), []uint64{w.hosts[1].id.Store}) {
		t.Errorf("lost %v, with %v", w.Lost(), c)
	}
}

func TestSplitCreditReachesTheLimitAndStopsThere(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 500)
	limit := splitLimit(w.groups[0].settings, 0)
	hot := []*group{w.groups[0]}
	for range 100 { // a quarter of the table splits whenever it has credit
		for _, g := range hot {
			for g.desc.SplitCredit > 0 && g.desc.First < g.desc.Last {
				hot = append(hot, w.split(g))
			}
			g.wants = g.desc.First < g.desc.Last
		}
		w.run(time.Second)
		total := 0
		for _, g := range w.groups {
			total += 1 + int(g.desc.SplitCredit)
		}
		if total > limit {
			t.Fatalf("partitions and credit come to %d, over the limit of %d", total, limit)
		}
	}
	if len(w.groups) != limit {
		t.Errorf("%d partitions, want the limit of %d", len(w.groups), limit)
	}
}

func TestRoutersKeepTheirPlaceAcrossAFailover(t *testing.T) {
	w := newWorld(t, 3)
	first := w.Changes(0)
	if !first.LostTrack || first.Keys.Keys[0].Secret != "s" {
		t.Fatalf("at first: %v", first)
	}
	w.activeTable("quiet", 1)
	doomed := w.activeTable("doomed", 1)
	if w.Cursor() != first.Cursor {
		t.Error("a new table woke every router")
	}
	w.must(w.DeleteTable(w.clock, w.call(), "doomed"))
	w.run(time.Second)
	w.failOver()
	changes := w.Changes(first.Cursor)
	want := &wire.TableChange{Name: "doomed", Id: doomed.Id, Deleted: true}
	if changes.LostTrack || changes.Keys != nil || len(changes.Tables) != 1 || !changes.Tables[0].EqualVT(want) {
		t.Errorf("after a deletion: %v", changes)
	}
	w.run(time.Second)
	for range maxChanges + 1 {
		w.must(w.UpdateTable(w.clock, &wire.TableUpdate{Name: "quiet"}))
	}
	if !w.Changes(changes.Cursor).LostTrack || !w.Changes(w.Cursor()+1).LostTrack {
		t.Error("a cursor that is too old, or from the future, must lose track")
	}
}

func TestAccessKeys(t *testing.T) {
	w := newWorld(t, 3)
	cursor, call := w.Cursor(), w.call()
	wantCode(t, "revoking the only admin", w.Keys.Revoke(w.call(), "first"), codes.FailedPrecondition)
	_, err := w.Keys.Create(w.call(), &wire.AccessKey{Id: "bad", Tables: []string{"[a"}, Read: true})
	wantCode(t, "a bad pattern", err, codes.InvalidArgument)
	for _, id := range []string{"second", "second try"} {
		if key, err := w.Keys.Create(call, &wire.AccessKey{Id: id, Secret: "x", Tables: []string{"*"}, Admin: true}); key.GetId() != "second" {
			t.Fatal(key, err)
		}
	}
	wantCode(t, "revoking the first key", w.Keys.Revoke(w.call(), "first"), codes.OK)
	w.commit()
	w.failOver()
	if keys := w.Changes(cursor).Keys.GetKeys(); len(keys) != 1 || keys[0].Id != "second" || keys[0].Secret != "x" {
		t.Errorf("routers get %v", keys)
	}
	if listed := w.Keys.List().Keys; listed[0].Secret != "" {
		t.Errorf("operators get %v", listed)
	}
}

func TestASurveySeesWhatHasNotBeenReported(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 100)
	w.split(w.groups[0]).created = nil
	survey, _ := w.Survey("players")
	w.round()
	<-survey.Done
	list := survey.Result().Partitions
	if len(list) != 2 || !list[0].Healthy || list[1].Healthy || list[1].Route.Leader != 0 || list[1].Route.Desc.First != list[0].Route.Desc.Last+1 {
		t.Errorf("want a healthy piece and a leaderless one: %v", list)
	}
}
