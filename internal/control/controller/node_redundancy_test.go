package controller

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/rpc/wire"
)

func TestStatusCountsThePartitionsThatOneZoneWouldTakeWithIt(t *testing.T) {
	for _, c := range []struct {
		name    string
		zones   [4]string // the last node joins after the table is made
		doubled bool
	}{
		{"three zones, one for each replica", [4]string{"a", "b", "c", "a"}, false},
		{"three zones, and two replicas in one", [4]string{"a", "a", "b", "c"}, true},
		{"a node without a zone", [4]string{"a", "", "b", "c"}, false},
		{"two zones, which can't do better", [4]string{"a", "a", "b", "b"}, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 3)
			for i, h := range w.hosts {
				h.zone = c.zones[i]
			}
			table := w.activeTable("players", 1000)
			w.Report(w.clock, &wire.NodeReport{Node: &wire.Identity{Address: "n3", Store: 1, Boot: 1}, Zone: c.zones[3], Full: true})
			want := uint32(0)
			if c.doubled {
				want = table.Partitions
			}
			if got := w.DescribeCluster(w.clock); got.PartitionsInOneZone != want || got.UnhealthyPartitions != 0 {
				t.Errorf("%d partitions depend on one zone, and %d are unhealthy; want %d and none", got.PartitionsInOneZone, got.UnhealthyPartitions, want)
			}
		})
	}
}

func TestAMoveCountsAgainstAZoneFromItsStartToItsEnd(t *testing.T) {
	ns := &nodeSet{byAddress: map[string]*node{}}
	for _, address := range []string{"a1", "a2", "b1", "c1"} {
		ns.byAddress[address] = &node{record: &wire.NodeRecord{Zone: address[:1]}}
	}
	for _, c := range []struct {
		stays, leaves, joins string
		doubled              bool
	}{{"c1", "a1", "a2", false}, {"a1", "c1", "a2", true}, {"a1", "a2", "c1", true}} {
		for _, roles := range [][2]wire.Member_Role{{wire.Member_VOTER, wire.Member_LEARNER}, {wire.Member_OUTGOING, wire.Member_INCOMING}} {
			desc := &wire.Descriptor{Members: []*wire.Member{
				{Replica: 1, Address: "b1"}, {Replica: 2, Address: c.stays},
				{Replica: 3, Address: c.leaves, Role: roles[0]}, {Replica: 4, Address: c.joins, Role: roles[1], Replaces: 3},
			}}
			if got := ns.majorityInOneZone(desc); got != c.doubled {
				t.Errorf("%v depends on one zone: %v", desc, got)
			}
		}
	}
}

func TestANodeIsReplicatedOnlyOnNewsFromAfterItsStart(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1000)
	w.run(time.Minute)
	// untilReplicated has the node ask for a while, as its partitions' leaders go on saying what they last said.
	untilReplicated := func(id *wire.Identity) time.Duration {
		began := w.clock
		for ; w.clock < began+time.Minute; w.clock += time.Second {
			for _, h := range w.hosts[1:] {
				w.Report(w.clock, &wire.NodeReport{Node: h.id})
			}
			w.Report(w.clock, &wire.NodeReport{Node: id, AsksIfReplicated: true})
			if w.Replicated(w.clock, id.Address) {
				break
			}
		}
		return w.clock - began
	}
	same := w.hosts[0].id.Store
	for boot := range uint64(2) {
		if took := untilReplicated(&wire.Identity{Address: "n0", Store: same, Boot: boot}); took < silence || took > 2*silence {
			t.Errorf("a restarted node passed after %v", took)
		}
	}
	if took := untilReplicated(&wire.Identity{Address: "n0", Store: 1, Boot: 7}); took < time.Minute {
		t.Errorf("an emptied node passed after %v", took)
	}
}

func TestANewStoreIsToldOfRefillsThatHaveYetToBegin(t *testing.T) {
	for _, logged := range []bool{true, false} {
		w := newWorld(t, 3)
		w.activeTable("players", 1)
		g := w.groups[0]
		old := g.desc.Members[2]
		if w.RefillsToBegin(w.clock, old.Address) {
			t.Fatal("a node that has kept its store waits for a refill")
		}
		id := &wire.Identity{Address: old.Address, Store: old.Store + 1000, Boot: 1}
		if w.Report(w.clock, &wire.NodeReport{Node: id}); !w.RefillsToBegin(w.clock, old.Address) {
			t.Fatal("a new store isn't told to wait")
		}
		if logged {
			g.desc = g.desc.CloneVT()
			g.desc.Generation++
			g.desc.Members = append(g.desc.Members, &wire.Member{Replica: g.desc.NextReplica, Store: id.Store, Address: id.Address, Role: wire.Member_LEARNER, Replaces: old.Replica})
			g.desc.NextReplica++
			leader := w.host(w.leader(g).Address).id
			w.Report(w.clock, &wire.NodeReport{Node: leader, Led: []*wire.PartitionStatus{w.status(g, leader.Address)}})
			w.round()
		} else {
			w.clock += refillNotice
		}
		if w.RefillsToBegin(w.clock, old.Address) {
			t.Errorf("it is still told to wait (the refill is logged: %v)", logged)
		}
	}
}

// The replicas of zone c were rebuilt in zone a while it was away, so no partition names its node.
func TestAZoneThatReturnsIsNotReplicatedWhileAnotherHoldsItsReplicas(t *testing.T) {
	for third, want := range map[string]bool{"a": false, "d": true} {
		w := newWorld(t, 3)
		for i, zone := range []string{"a", "b", third} {
			w.hosts[i].zone = zone
		}
		w.activeTable("players", 1000)
		returned := &wire.NodeReport{Node: &wire.Identity{Address: "n3", Store: 1, Boot: 1}, Zone: "c", AsksIfReplicated: true}
		for end := w.clock + time.Minute; w.clock < end; w.clock += time.Second {
			for _, h := range w.hosts {
				w.Report(w.clock, &wire.NodeReport{Node: h.id, Zone: h.zone, AsksIfReplicated: true})
			}
			w.Report(w.clock, returned)
		}
		if got := w.Replicated(w.clock, "n3"); got != want {
			t.Errorf("with replicas in zones a, b and %s, the node of zone c passes: %v", third, got)
		}
		if !w.Replicated(w.clock, "n1") {
			t.Error("a node that can't mend that waits for it")
		}
	}
}

// No partition names a dead node's replacement either, if that has another address.
func TestAReplacementIsNotReplicatedWhileTheDeadNodeHasReplicas(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1000)
	for end := w.clock + time.Minute; w.clock < end; w.clock += time.Second {
		for _, h := range w.hosts[1:] {
			w.Report(w.clock, &wire.NodeReport{Node: h.id})
		}
		w.Report(w.clock, &wire.NodeReport{Node: &wire.Identity{Address: "n3", Store: 1, Boot: 1}, AsksIfReplicated: true})
		if w.Replicated(w.clock, "n3") {
			t.Fatalf("it passes with %v to go", end-w.clock)
		}
	}
}

// D1012. A catalog that knows no table has no unhealthy partition.
func TestNothingIsVouchedForWhileTheCatalogMayLackTables(t *testing.T) {
	w := newWorld(t, 6)
	w.activeTable("players", 12)
	want := func(when string, vouches bool) {
		t.Helper()
		h, replicated := w.hosts[len(w.hosts)-1], false
		w.run(2 * silence)
		for end := w.clock + 2*silence; w.clock < end && !h.down; w.clock += time.Second {
			for _, h := range w.hosts {
				report := &wire.NodeReport{Node: h.id, AsksIfReplicated: true}
				if admitted, _ := w.Escrow.Admit(w.clock, report); admitted && !h.down {
					w.Report(w.clock, report)
				}
			}
			replicated = w.Replicated(w.clock, h.id.Address)
		}
		if status := w.DescribeCluster(w.clock); replicated != vouches || status.InDoubt == vouches {
			t.Errorf("%s: replicated: %v, in doubt: %v, waiting: %q", when, replicated, status.InDoubt, status.Waiting)
		}
	}
	want("at first", true)
	setDown(true, w.hosts...)
	w.goBack(map[string][]byte{})
	want("with no node", false)
	setDown(false, w.hosts[5])
	want("with one", false)
	setDown(false, w.hosts...)
	want("with all", true)
	veterans := w.emptyBeside(3)
	wantCode(t, "founding", w.found(0), codes.OK)
	setDown(false, veterans...)
	want("while nodes are turned away", false)
}
