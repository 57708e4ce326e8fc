package controller

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/placement"
	"heatsink/internal/rpc/wire"
)

// An empty catalog can't tell a new cluster from one whose other nodes are silent, so it doesn't try. It serves nothing
// until a node shows it a deposit, or an operator says that the cluster is new. See journal/founding.md.

// A clusterPast is what the catalog knows of how its cluster began. It only rises.
type clusterPast int

const (
	// noPast is an empty catalog, whose nodes are all empty too.
	noPast clusterPast = iota
	// unprovenPast is an empty catalog that has met a node with data or a list of nodes, but no deposit that it can read.
	// Such a list may be of any age, so it doesn't say whom to wait for.
	unprovenPast
	// founded is a catalog that was founded by an operator or an earlier release, or has been shown a deposit.
	founded
)

// pastOf reads it from the records that Escrow.setPast leaves. Releases before 0.4 left a keyring, and no record of an escrow.
// An escrow has no origin until its first deposit, but it has a first version as soon as the catalog has caught up.
func pastOf(records map[string][]byte, escrow *wire.EscrowRecord) clusterPast {
	if _, saved := records[escrowKey]; saved && escrow.Origin == 0 && escrow.FirstVersion == 0 {
		return unprovenPast
	}
	if _, saved := records[keyringKey]; saved {
		return founded
	}
	return noPast
}

func (e *Escrow) setPast(past clusterPast) {
	if past <= e.past {
		return
	}
	e.past = past
	e.save()
	e.out.put(keyringKey, e.contents.keys.record)
}

// showsPast reports whether a full report's node has been in a cluster. A catalog with no past leaves none of this with its nodes.
func showsPast(r *wire.NodeReport) bool {
	return len(r.Deposits.GetParts())+len(r.Nodes)+len(r.Directories)+len(r.LastDropped)+len(r.Revocations.GetRevokedMs()) > 0
}

var (
	errUnfounded = status.Error(codes.Unavailable, wire.Unfounded)
	errUnproven  = status.Error(codes.Unavailable, "the catalog is empty, and none of the nodes that have reported can say which others to wait for. Start the others. If all are up, or the rest won't return, run heatsink trust-disks")
	errForeign   = status.Error(codes.FailedPrecondition, `this node belongs to another cluster with the same secrets, so "heatsink found" has been run twice. Its data is untouched: see docs/runbooks/old-catalog.md`)
)

// foundAfter is how long after its election control may be yet to hear from a node that is running. If control's machines
// have just returned, that takes the end of the node's dial or of its dead connection (client.Dial), a pause, and a report.
const foundAfter = 2 * silence

// Found begins a new cluster. It is Unavailable until three nodes have reported, and any other that is running has had time to show a past.
// An operator who says how many nodes there are, as all, need not wait for that time. A repeat of the call that succeeded succeeds too.
func Found(s *Controller, now time.Duration, origin *wire.Origin, all int) error {
	e := s.Escrow
	if s.decisions.of(origin) == nil {
		if err := e.checkNew(now, all); err != nil {
			return err
		}
		e.log.Info("founding a new cluster", "nodes", len(e.held))
		e.setPast(founded)
		e.catchUp(now)
		e.levels.review(now) // the deposits wait for a level
		s.roll.count(now, true)
		s.decisions.remember(now, origin, decisionOf(origin, nil, nil))
	}
	e.owed = e.receipt()
	return nil
}

func (e *Escrow) checkNew(now time.Duration, all int) error {
	up := 0
	for n := range e.held {
		if n.synced && n.up(now) {
			up++
		}
	}
	switch needed := max(all, placement.Replicas); {
	case e.past == founded:
		return status.Error(codes.FailedPrecondition, "the cluster has been founded before, and nothing was changed")
	case e.past == unprovenPast:
		return status.Error(codes.FailedPrecondition, "a node has been in a cluster before, and nothing was changed. To recover that cluster, start its other nodes. To begin a new one, empty the folders of control and of every node")
	case up < needed:
		return status.Errorf(codes.Unavailable, "%d of %d nodes have reported", up, needed)
	case all == 0 && (now < foundAfter || e.strangers.awaited(now)):
		return status.Error(codes.Unavailable, "any other node that is running has yet to report")
	}
	return nil
}

// strangers are the nodes that report from a store which the catalog doesn't know, and that have not been let in. They are kept by address.
type strangers map[string]stranger

type stranger struct {
	store   uint64
	heard   time.Duration
	foreign bool // or else it has yet to report in full
}

// review forgets those that have stopped calling.
func (ss strangers) review(now time.Duration) {
	maps.DeleteFunc(ss, func(_ string, s stranger) bool { return now-s.heard >= silence })
}

// awaited reports whether any has yet to show what it holds.
func (ss strangers) awaited(now time.Duration) bool {
	ss.review(now)
	return slices.ContainsFunc(slices.Collect(maps.Values(ss)), func(s stranger) bool { return !s.foreign })
}

func (ss strangers) foreign() (addresses []string) {
	for address, s := range ss {
		if s.foreign {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// Admit says whether a report may be passed to [Controller.Report]. If not, its node must be told nothing but the error, or if there is none, to report in full.
//
// A node joins only by a full report, which shows whose escrow it holds. One from another cluster is left untouched, so that a
// mistaken founding can be undone. Two clusters are never merged, since both may have given out one table's name.
// So a node counts as known only once the catalog has a run of it. That a table's descriptor names its store says nothing of its cluster.
func (e *Escrow) Admit(now time.Duration, report *wire.NodeReport) (admitted bool, _ error) {
	id, was := report.Node, e.strangers[report.Node.Address]
	recorded := e.nodes.byAddress[id.Address].identity()
	known := recorded.GetStore() == id.Store && recorded.GetBoot() != 0
	foreign := was.foreign && was.store == id.Store
	if report.Full && !known {
		parts, _ := e.open(report.Deposits)
		foreign = e.isForeign(parts)
	}
	if known || report.Full && !foreign {
		delete(e.strangers, id.Address)
		return true, nil
	}
	if e.strangers[id.Address] = (stranger{store: id.Store, heard: now, foreign: foreign}); !foreign {
		return false, nil
	}
	if !was.foreign {
		e.log.Error("turned a node away", "node", id.Address, "err", status.Convert(errForeign).Message())
	}
	return false, errForeign
}

// isForeign reports whether a node's deposits are of another escrow. Every node holds the part that names the nodes.
// An empty catalog takes the first origin that it is shown. One that has been founded is about to draw its own.
func (e *Escrow) isForeign(parts [escrowParts]*opened) bool {
	nodes := parts[wire.Deposit_NODES]
	return nodes != nil && (e.record.Origin != 0 || e.caughtUp) && nodes.origin != e.record.Origin
}
