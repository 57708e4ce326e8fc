package controller

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

// SpareStores says which of the nodes' stores the cluster can do without. It only reads.
type SpareStores struct {
	tables map[uint64]*table
	nodes  *nodeSet
	strays *strays
}

// SpareStores is valid until the controller's next change.
func (s *Controller) SpareStores() SpareStores { return SpareStores{s.tables.byID, s.nodes, s.strays} }

// checkMap returns an error while the catalog may be an old copy, whose map lacks some of what a node holds.
func (s SpareStores) checkMap(address string) error {
	behind := s.nodes.byAddress[address] == nil || s.strays.checkAllKnown() != nil
	for _, stray := range s.strays.byID {
		behind = behind || slices.Contains(stray.hosts, address)
	}
	for _, t := range s.tables {
		behind = behind || t.unsure
	}
	if behind {
		return status.Error(codes.FailedPrecondition, "the catalog may not know all that this node holds")
	}
	return nil
}

// EarlierStoresUnneeded reports whether all that a node held before its present store is safe on other nodes.
//
// A partition proves that by taking in the present store after the earlier one: a majority committed that change
// without the earlier store, and so has every entry before it. Since nobody knows what a damaged store held, and the
// map may lag, every partition of the cluster must have its majority too, and none may have moved to the node
// unreported: the majority that the map shows would then be one that it has left. It looks at them all.
func (s SpareStores) EarlierStoresUnneeded(now time.Duration, present *wire.Identity) bool {
	refilling := false // a catalog that knows nothing of the node's data can't vouch for it
	for _, t := range s.tables {
		for p := range t.all() {
			desc := p.route.Desc
			newcomer := desc.MemberOn(present.Store)
			unreplaced := func(m *wire.Member) bool {
				return m.Address == present.Address && m.Store != present.Store && m.Replica > newcomer.GetReplica()
			}
			mayHaveMovedThere := newcomer == nil && (p.isPlaceholder() || slices.Contains(p.invited, present.Address))
			if slices.ContainsFunc(desc.Members, unreplaced) || mayHaveMovedThere || !s.nodes.hasMajority(now, p.route) {
				return false
			}
			refilling = refilling || newcomer != nil
		}
	}
	return refilling && s.nodes.warm(now) && s.checkMap(present.Address) == nil
}

// ConfirmSpare returns nil if a node is down, and every partition that it may hold has a majority without it.
// Two nodes of one partition can't both be told so, and nor can the second while the first is being refilled.
func (s SpareStores) ConfirmSpare(now time.Duration, address string) error {
	if s.nodes.byAddress[address].up(now) || !s.nodes.warm(now) {
		return status.Error(codes.FailedPrecondition, "control has yet to see how the cluster does without this node")
	}
	for _, t := range s.tables {
		for p := range t.all() {
			isThere := slices.ContainsFunc(p.route.Desc.Members, func(m *wire.Member) bool { return m.Address == address })
			if p.isPlaceholder() || (isThere || slices.Contains(p.invited, address)) && !s.nodes.hasMajority(now, p.route) {
				return status.Error(codes.FailedPrecondition, "a partition has no majority without this node")
			}
		}
	}
	return s.checkMap(address)
}

// hasMajority reports whether a partition's leader and most of its voters are up, on the stores that it names.
func (ns *nodeSet) hasMajority(now time.Duration, route *wire.Route) bool {
	intact := func(m *wire.Member) bool {
		n := ns.byAddress[m.GetAddress()]
		return n.up(now) && n.synced && n.identity().Store == m.Store
	}
	voters, up := 0, 0
	for _, m := range route.Desc.Members {
		if !m.Votes() {
			continue
		}
		voters++
		if intact(m) {
			up++
		}
	}
	return up > voters/2 && intact(route.Desc.Member(route.Leader))
}
