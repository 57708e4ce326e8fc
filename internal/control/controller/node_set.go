package controller

import (
	"log/slog"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/placement"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const (
	// silence is how long a node that reports every second may be quiet, and still be up.
	silence = 3 * time.Second
	// resyncEvery bounds the full reports asked of a node that commands keep failing to reach.
	resyncEvery = 5 * time.Second
	// auditEvery, or up to twice that, every node reports in full, so no misunderstanding lasts.
	auditEvery = 5 * time.Minute
	// Without --grace, the wait for a node follows its data. The least outlasts a restart, and the most bounds the time with two replicas.
	leastGrace, mostGrace = 20 * time.Second, 30 * time.Minute
	// maxLost bounds the list that every acknowledgement carries. The oldest have long been replaced.
	maxLost = 256
)

type node struct {
	record *wire.NodeRecord
	heard  time.Duration // a new controller gives every node the benefit of the doubt
	// It has sent this controller a full report, and then when.
	synced   bool
	syncedAt time.Duration
	// It has missed something, which its next full report will show.
	behind      bool
	unreachable bool // by a command, since its last report
	removed     bool // by a catalog that this one has missed
	stopping    bool
	slow        bool
	diskFull    bool
	diskSize    int64 // or zero if it hasn't said
	diskUsed    int64
	fullSince   time.Duration // while it is
	waiting     string        // what one of its replicas waits for
	crowdedBy   []uint64      // the tables whose streams are filling its disk
	refillsDue  time.Duration // by when they should have begun, if its store has changed
	returnedAt  time.Duration // of its first full report after a restart or a silence, which lists all that it leads
	version     string
	levels      *wire.Levels // nil until it has reported
	condition   placement.Condition
	standing    standing // as the healthCounts last saw it
	// The peers that it can't reach though they are up, each with since when.
	missing      map[string]time.Duration
	reachesPeers bool
	// Every report of this run since then has asked whether its partitions are healthy.
	asksIfReplicated bool
	askingSince      time.Duration
}

// These three may be called on a node that isn't known.

func (n *node) identity() *wire.Identity {
	if n == nil {
		return nil
	}
	return n.record.Node
}

func (n *node) up(now time.Duration) bool { return n != nil && now-n.heard < silence }

func (n *node) answers(now time.Duration) bool { return n.up(now) && !n.unreachable }

// wantsFull reports whether the node's next report should be a full one.
func (n *node) wantsFull(now time.Duration) bool {
	age := now - n.syncedAt
	return !n.synced || n.behind && age >= resyncEvery || age >= auditEvery+time.Duration(n.identity().Store%uint64(auditEvery))
}

// A nodeSet knows the storage nodes, judges which of them are alive, and keeps placement told.
type nodeSet struct {
	byAddress  map[string]*node
	digest     uint64        // of the addresses
	lost       []uint64      // stores that an operator has declared lost
	cutOffAt   time.Duration // when nearly all were last silent
	replaced   int           // as of the last review: dead, with nothing left on them
	unreplaced int           // nodes that have been declared lost, and still have replicas

	placement *placement.Cluster
	history   *history
	out       *outbox
	log       *slog.Logger
}

// add takes a node at a new address.
func (ns *nodeSet) add(address string, n *node) {
	ns.byAddress[address] = n
	ns.digest += xxhash.Sum64String(address)
}

// warm reports whether the nodes have had time to tell a new controller how things stand.
func (ns *nodeSet) warm(now time.Duration) bool {
	if now < silence {
		for _, n := range ns.byAddress {
			if !n.synced && !ns.isLost(n) {
				return false
			}
		}
	}
	return true
}

func (ns *nodeSet) isLost(n *node) bool { return slices.Contains(ns.lost, n.identity().GetStore()) }

// notLost returns those of the addresses whose nodes may still have their disks.
func (ns *nodeSet) notLost(addresses []string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		n := ns.byAddress[address]
		return n == nil || ns.isLost(n)
	})
}

// anyDown reports whether a node that holds replicas is down.
func (ns *nodeSet) anyDown(now time.Duration) bool {
	for address, n := range ns.byAddress {
		if !n.up(now) && ns.placement.Usage(address).Replicas > 0 {
			return true
		}
	}
	return false
}

func (ns *nodeSet) anyUp(now time.Duration) bool {
	for _, n := range ns.byAddress {
		if n.up(now) {
			return true
		}
	}
	return false
}

// review notices the nodes that have fallen silent.
func (ns *nodeSet) review(now time.Duration) {
	if ns.nearlyAllSilent(now) {
		ns.cutOffAt = now
	}
	ns.replaced, ns.unreplaced = 0, 0
	for address, n := range ns.byAddress {
		if ns.assess(now, n); n.condition == placement.Dead && ns.placement.Usage(address).Replicas == 0 {
			ns.replaced++
		} else if ns.isLost(n) {
			ns.unreplaced++
		}
	}
}

// nearlyAllSilent is true when it is more likely the network that has failed, or control's part of it, than the nodes.
func (ns *nodeSet) nearlyAllSilent(now time.Duration) bool {
	var living, silent int
	for _, n := range ns.byAddress {
		if n.condition != placement.Dead {
			living++
			if !n.up(now) {
				silent++
			}
		}
	}
	const replicas = 3 // so few hold all of a partition, or leave nowhere to rebuild it
	return silent > replicas && 4*silent > 3*living
}

// overdue reports whether a silent node has had its grace. That begins anew after a blackout: the first nodes
// to be heard again would otherwise be told to rebuild everything that the others hold.
func (ns *nodeSet) overdue(now time.Duration, n *node) bool {
	return n.condition == placement.Dead || now >= ns.graceEnds(n)
}

func (ns *nodeSet) graceEnds(n *node) time.Duration {
	grace := ns.placement.Grace(n.identity().Address)
	if n.record.HadGrace {
		grace = min(grace, leastGrace)
	}
	return max(n.heard, ns.cutOffAt) + grace
}

// recordGrace keeps the next controller from waiting all over again for a dead node, in the middle of its rebuild.
func (ns *nodeSet) recordGrace(n *node) {
	if !n.record.HadGrace && ns.placement.Grace(n.identity().Address) > leastGrace && ns.history.allows(level.SpentGraces) {
		n.record.HadGrace = true
		ns.save(n)
	}
}

// assess tells placement what the node is good for.
func (ns *nodeSet) assess(now time.Duration, n *node) {
	was, address := n.condition, n.identity().Address
	switch {
	case ns.isLost(n) || !n.up(now) && (n.record.Draining || ns.overdue(now, n)):
		n.condition = placement.Dead
	case !n.up(now):
		n.condition = placement.Silent
	case n.record.Draining:
		n.condition = placement.Draining
	case n.diskFull && (was == placement.Full || now-n.fullSince >= ns.placement.Grace(address)):
		n.condition = placement.Full
	case n.stopping || n.diskFull || n.unreachable || !n.synced || ns.cutOff(n):
		n.condition = placement.Closed
	default:
		n.condition = placement.Up
	}
	ns.placement.SetNode(address, n.record.Zone, n.condition)
	switch {
	case n.condition == was:
	case n.condition == placement.Dead:
		ns.recordGrace(n)
		ns.log.Warn("a node is dead; rebuilding its replicas elsewhere", "node", address)
		ns.history.note(wire.Event_MEMBER, "", "node %s is dead, and its replicas are rebuilt elsewhere", address)
	case n.condition == placement.Silent:
		ns.log.Warn("a node has stopped reporting", "node", address)
		ns.history.note(wire.Event_MEMBER, "", "node %s has stopped reporting", address)
	case was >= placement.Silent:
		ns.log.Info("a node is back", "node", address)
		ns.history.note(wire.Event_MEMBER, "", "node %s is back", address)
	case n.condition == placement.Full:
		ns.log.Warn("a node's disk stays full; moving replicas off it until it has room", "node", address)
		ns.history.note(wire.Event_MEMBER, "", "the disk of node %s stays full, and replicas are moved off it", address)
	}
}

// heard takes what a report says of the node itself.
func (ns *nodeSet) heard(now time.Duration, report *wire.NodeReport) *node {
	address := report.Node.Address
	n := ns.byAddress[address]
	if n == nil {
		n = &node{record: &wire.NodeRecord{}}
		ns.add(address, n)
		ns.log.Info("a node has joined", "node", address, "zone", report.Zone, "version", report.Version)
	}
	if !n.asksIfReplicated || !n.record.Node.EqualVT(report.Node) {
		n.askingSince = now
	}
	n.asksIfReplicated = report.AsksIfReplicated
	if was := n.record.Node; was.GetStore() != 0 && was.Store != report.Node.Store {
		n.refillsDue = now + refillNotice
	}
	if !n.record.Node.EqualVT(report.Node) || n.record.Zone != report.Zone || n.record.HadGrace {
		n.record.Node, n.record.Zone, n.record.HadGrace, n.synced = report.Node, report.Zone, false, false
		ns.save(n)
	}
	if ns.isLost(n) {
		ns.log.Warn("a node that was declared lost has returned", "node", address)
		ns.setLost(slices.DeleteFunc(slices.Clone(ns.lost), func(store uint64) bool { return store == report.Node.Store }))
	}
	if !n.diskFull {
		n.fullSince = now
	}
	ns.noteSpeed(n, report.Slow)
	n.synced = n.synced && n.up(now)
	n.heard, n.unreachable, n.stopping, n.diskFull = now, false, report.Stopping, report.DiskFull
	n.crowdedBy = report.CrowdingTables
	n.version, n.levels = report.Version, report.Levels
	if report.Full && !n.synced {
		n.returnedAt = now
	}
	if report.Full {
		n.synced, n.syncedAt, n.behind = true, now, false
	}
	ns.hearOfPeers(now, n, report)
	ns.assess(now, n)
	n.diskSize, n.diskUsed = report.DiskSize, report.DiskUsed
	ns.placement.SetDisk(address, n.diskSize, n.diskUsed)
	ns.placement.SetCongestion(address, time.Duration(report.QueueingNs), time.Duration(report.PaceNs), report.Slow)
	ns.placement.SetAmbientPace(address, time.Duration(report.AmbientPaceNs))
	return n
}

func (ns *nodeSet) noteSpeed(n *node, slow bool) {
	switch address := n.identity().Address; {
	case slow && !n.slow:
		ns.log.Warn("a node is much slower than its peers; its replicas will be moved if that lasts", "node", address)
		ns.history.note(wire.Event_MEMBER, "", "node %s is much slower than its peers, and leaves leading to them", address)
	case n.slow && !slow:
		ns.log.Info("a node is no longer slow", "node", address)
		ns.history.note(wire.Event_MEMBER, "", "node %s is no longer slow", address)
	}
	n.slow = slow
}

func (ns *nodeSet) save(n *node) { ns.out.put(nodePrefix+n.identity().Address, n.record) }

// introduce records a node that others have named, and returns it if it is new. They may not know its store.
func (ns *nodeSet) introduce(now time.Duration, id *wire.Identity) (added *node) {
	n := ns.byAddress[id.Address]
	if n == nil && id.Address != "" {
		n = &node{record: &wire.NodeRecord{Node: id}}
		added = n
		ns.add(id.Address, n)
	} else if n == nil || n.identity().Store != 0 || id.Store == 0 {
		return nil
	}
	n.record.Node = id
	ns.save(n)
	ns.assess(now, n)
	return added
}

// resync has nodes report in full before long.
func (ns *nodeSet) resync(addresses []string) {
	for _, address := range addresses {
		if n := ns.byAddress[address]; n != nil {
			n.behind = true
		}
	}
}

// missed notes that a command didn't reach the node.
func (ns *nodeSet) missed(now time.Duration, address string) {
	if n := ns.byAddress[address]; n != nil {
		n.unreachable = true
		ns.assess(now, n)
	}
}

// tell sends a command that needs no answer. If it can't be delivered,
// the node's next full report shows what it lacks.
func (ns *nodeSet) tell(now time.Duration, address string, op *wire.AdminOp) {
	if n := ns.byAddress[address]; n.up(now) {
		ns.out.send(address, op, func(_ time.Duration, result *wire.AdminResult) { n.behind = n.behind || !succeeded(result) })
	}
}

func (ns *nodeSet) setLost(stores []uint64) {
	ns.lost = stores[max(0, len(stores)-maxLost):]
	ns.out.put(lostKey, &wire.LostStores{Stores: ns.lost})
}

// change carries out an operator's decision about a node.
func (ns *nodeSet) change(now time.Duration, change *wire.NodeChange) (*wire.NodeStatus, error) {
	n, key := ns.byAddress[change.Address], nodePrefix+change.Address
	if n == nil {
		return nil, status.Errorf(codes.NotFound, "no node advertises the address %q", change.Address)
	}
	gone := change.Action == wire.NodeChange_REMOVE || change.Action == wire.NodeChange_DECLARE_LOST
	if gone && n.up(now) && !ns.isLost(n) {
		return nil, status.Errorf(codes.FailedPrecondition, "%s may still be running: stop it, and wait %v", change.Address, silence)
	}
	action := change.Action
	if gone && n.identity().Store == 0 { // it is known only by its address, so there is no store to declare lost
		action = wire.NodeChange_REMOVE
	}
	switch action {
	case wire.NodeChange_DRAIN, wire.NodeChange_UNDRAIN:
		n.record.Draining = change.Action == wire.NodeChange_DRAIN
		ns.save(n)
	case wire.NodeChange_DECLARE_LOST:
		if !ns.isLost(n) {
			ns.setLost(append(slices.Clone(ns.lost), n.identity().Store))
		}
	case wire.NodeChange_REMOVE:
		last := ns.describe(now, n)
		if !ns.placement.RemoveNode(change.Address) {
			return nil, status.Errorf(codes.FailedPrecondition, "%s still holds %d replicas: drain it first", change.Address, last.Replicas)
		}
		delete(ns.byAddress, change.Address)
		ns.digest -= xxhash.Sum64String(change.Address)
		ns.out.delete(key)
		return last, nil
	default:
		return nil, invalid("unknown action %d", change.Action)
	}
	ns.assess(now, n)
	return ns.describe(now, n), nil
}

func (ns *nodeSet) describe(now time.Duration, n *node) *wire.NodeStatus {
	u := ns.placement.Usage(n.identity().Address)
	return &wire.NodeStatus{
		Node: n.identity(), Zone: n.record.Zone, Up: n.up(now) && n.synced, Draining: n.record.Draining, Lost: ns.isLost(n),
		DiskFull: n.diskFull, DiskSize: n.diskSize, DiskUsed: n.diskUsed, Slow: n.slow, CutFrom: ns.suspectLinks(n),
		Replicas: uint32(u.Replicas), Leaders: uint32(u.Leaders), Peers: uint32(u.Peers),
		Bytes: u.Bytes, Load: float32(u.Load), SilentMs: uint64((now - n.heard).Milliseconds()), Version: n.version, Cell: n.record.Membership.GetCell(),
	}
}

// emptied reports whether a voter's node has come back as another store. Control may hear of that before it hears from the leader.
func (ns *nodeSet) emptied(m *wire.Member) bool {
	id := ns.byAddress[m.Address].identity()
	return m.Votes() && id != nil && id.Store != m.Store
}

// led reports whether the partition's last known leader is up, and has been known to lead since it last came back.
// A node that comes back on an old copy or another store doesn't know that it led, and so can't say that it has stopped.
func (ns *nodeSet) led(now time.Duration, p *partition) bool {
	leader := p.route.Desc.Member(p.route.Leader)
	n := ns.byAddress[leader.GetAddress()]
	return n.up(now) && !ns.emptied(leader) && p.ledAt >= n.returnedAt
}

// neverLed reports whether the partition can never have a leader again. Besides losing its disks, it may be on none:
// an old catalog can have a table that was deleted, and nodes whose disks went back to before it can't say so.
func (ns *nodeSet) neverLed(p *partition) bool {
	nowhere := p.table.unseen && p.table.Table.Status != wire.Table_CREATING
	for _, n := range ns.byAddress {
		if nowhere = nowhere && (n.synced || ns.isLost(n)); !nowhere {
			break
		}
	}
	return nowhere || ns.beyondRepair(p.route.Desc)
}

// gone reports whether a member's disk has been declared lost, or replaced.
func (ns *nodeSet) gone(m *wire.Member) bool {
	return slices.Contains(ns.lost, m.Store) || ns.byAddress[m.Address].identity().GetStore() != m.Store
}

// beyondRepair reports whether a majority of the partition's disks are gone for good, or of either half's in a joint configuration.
// It can then take no write, and must not keep its table from being deleted.
func (ns *nodeSet) beyondRepair(desc *wire.Descriptor) bool { return lacksMajority(desc, ns.gone) }

// declaredBeyondRepair goes only by an operator's word. A node that has started on an empty folder may yet get its disk back.
func (ns *nodeSet) declaredBeyondRepair(desc *wire.Descriptor) bool {
	return lacksMajority(desc, func(m *wire.Member) bool { return slices.Contains(ns.lost, m.Store) })
}

func lacksMajority(desc *wire.Descriptor, isGone func(*wire.Member) bool) bool {
	lostWithout := func(absent wire.Member_Role) bool {
		voters, gone := 0, 0
		for _, m := range desc.Members {
			if m.Votes() && m.Role != absent {
				voters++
				if isGone(m) {
					gone++
				}
			}
		}
		return gone > voters/2
	}
	return lostWithout(wire.Member_INCOMING) || lostWithout(wire.Member_OUTGOING)
}
