package controller

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"heatsink/internal/control/placement"
	"heatsink/internal/rpc/wire"
)

// A rollCall follows each founding of the catalog, which may have been on an old copy that lacks tables and nodes.
// A table serves only once a majority of each partition's nodes hold it. So when all nodes but one have
// said which tables they hold, no table has been missed, and a name that the catalog doesn't know is free.
// The escrow can often show the same while more are down: see [Escrow.provesComplete].
type rollCall struct {
	founding  uint64
	sure      bool     // allButOne, of all the nodes that the escrow names
	needless  bool     // for names: the escrow has proved that no table has been missed. Moves may have been
	half      bool     // half are accounted for, and at least two
	allButOne bool     // all but one are accounted for, and at least a partition's majority: a catalog that knows no node may just not have heard from one yet
	over      bool     // it is sure, and every node has had time to report. Those that join from then on are not waited for
	forgetful bool     // the catalog lacked a node that an earlier one had known, so it may lack others that no list names yet
	absent    []string // as of the last count, while it isn't over

	nodes *nodeSet
}

func (r *rollCall) awaits(n *node) bool { return n.record.AnsweredFounding != r.founding }

// anyAbsent includes the one node that isn't waited for, and those that are said to be lost.
func (r *rollCall) anyAbsent() bool {
	for _, n := range r.nodes.byAddress {
		if r.awaits(n) {
			return true
		}
	}
	return false
}

// excuse is for a node of which the catalog has just heard for the first time.
func (r *rollCall) excuse(n *node) {
	if r.over {
		r.answered(n)
	}
}

// answered takes a node of whose tables the catalog now knows every one.
func (r *rollCall) answered(n *node) {
	if r.awaits(n) {
		n.record.AnsweredFounding = r.founding
		r.nodes.save(n)
	}
}

// hearOfOthers takes the list of all nodes that an earlier control gave to this one.
func (r *rollCall) hearOfOthers(now time.Duration, from *node, addresses []string) {
	r.forgetful = r.forgetful || r.over && slices.ContainsFunc(addresses, func(address string) bool { return r.nodes.byAddress[address] == nil })
	if !r.over && r.awaits(from) {
		r.forgetful = r.forgetful || len(addresses) > 0 && from.record.AnsweredFounding == 0
		for _, address := range addresses {
			r.nodes.introduce(now, &wire.Identity{Address: address})
		}
	}
}

// hearOfMembers takes a descriptor that is newer than the catalog's. It records no run, since that would let the node in: see [Escrow.Admit].
func (r *rollCall) hearOfMembers(now time.Duration, desc *wire.Descriptor) {
	for _, m := range desc.Members {
		if n := r.nodes.introduce(now, &wire.Identity{Address: m.Address, Store: m.Store}); n != nil {
			r.excuse(n)
		}
	}
}

func (r *rollCall) count(now time.Duration, nodesKnown bool) {
	if r.over {
		return
	}
	r.absent = nil
	for address, n := range r.nodes.byAddress {
		if r.awaits(n) && !r.nodes.isLost(n) {
			r.absent = append(r.absent, address)
		}
	}
	const majority = placement.Replicas/2 + 1
	present := len(r.nodes.byAddress) - len(r.absent)
	r.allButOne, r.half = present >= majority && len(r.absent) < majority, present >= majority && present >= len(r.absent)
	r.sure = r.allButOne && nodesKnown
	r.over = r.sure && now >= silence // the first to report may be new nodes, which know of no others
}

func (r *rollCall) knowsAllTables() bool { return r.sure || r.needless }

// waitingFor says why the catalog may lack tables, or returns "".
func (r *rollCall) waitingFor() string {
	switch {
	case r.knowsAllTables():
		return ""
	case len(r.absent) < 2:
		return "the nodes have yet to say which tables they hold"
	}
	return "the catalog may be an old copy, and the nodes " + someOf(r.absent) + " may hold tables that it lacks. " +
		"Bring back all but one of them, or run heatsink declare-lost for those whose disks are gone for good"
}

// someOf lists a few addresses for an operator.
func someOf(addresses []string) string {
	const shown = 8
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	list := strings.Join(addresses[:min(len(addresses), shown)], ", ")
	if len(addresses) > shown {
		list += fmt.Sprintf(" and %d more", len(addresses)-shown)
	}
	return list
}
