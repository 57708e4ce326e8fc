package controller

import (
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// EarlierStoresUnneeded reports whether all that a node held before its present store is safe on other nodes.
//
// A partition proves that by taking in the present store after the earlier one: a majority committed that change
// without the earlier store, and so has every entry before it. Since nobody knows what a damaged store held, and the
// map may lag, every partition of the cluster must have its majority too, and none may have moved to the node
// unreported: the majority that the map shows would then be one that it has left. It looks at them all.
func (s *Controller) EarlierStoresUnneeded(now time.Duration, present *wire.Identity) bool {
	refilling := false // a catalog that knows nothing of the node's data can't vouch for it
	for _, t := range s.tables.byID {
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
	return refilling && s.nodes.warm(now)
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
