package routing

import (
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// A target is where a range's requests go.
type target struct {
	route *wire.Route
	// leader is nil while it has to be looked for: the route names none,
	// or the one that it names has since said that it doesn't lead.
	// A node that is only silent keeps its routes, so that its first word brings them all back.
	leader *node
}

// nowhere stands for the ranges that nobody has described. Any real route supersedes it.
var nowhere = &wire.Route{Desc: &wire.Descriptor{Last: keyspace.All.Last}}

// routes is a router's belief about one table. It covers every hash. Where only some
// pieces of a split have been heard of, the parent stands in for the rest: its
// members are the best guess at who knows more.
type routes struct {
	keyspace.Map[*target]
	nodeAt func(address string) *node
}

func newRoutes(nodeAt func(address string) *node) routes {
	r := routes{nodeAt: nodeAt}
	r.Set(keyspace.All, &target{route: nowhere})
	return r
}

func (r *routes) at(hash uint64) *target {
	t, _ := r.Get(hash)
	return t
}

// isNews reports whether the route supersedes everything that it overlaps.
func (r *routes) isNews(route *wire.Route) bool {
	if route.GetDesc() == nil {
		return false
	}
	for _, old := range r.Overlapping(route.Desc.Range()) {
		if old.route != nowhere && !route.Supersedes(old.route) {
			return false
		}
	}
	return true
}

// overrule reports whether a reply's routes show that it comes from a replica which a salvage has replaced.
// A replica adds its route to every reply, unless it is of the request's generation.
func (r *routes) overrule(theirs []*wire.Route) bool {
	for _, route := range theirs {
		if desc := route.GetDesc(); desc != nil {
			for _, ours := range r.Overlapping(desc.Range()) {
				if ours.route.Desc.Overrules(desc) {
					return true
				}
			}
		}
	}
	return false
}

// learn takes anybody's word for a route, if it is news.
func (r *routes) learn(route *wire.Route) bool {
	if !r.isNews(route) {
		return false
	}
	r.Set(route.Desc.Range(), &target{route, r.leaderIn(route)})
	return true
}

// leaderIn returns nil if the route names no leader.
func (r *routes) leaderIn(route *wire.Route) *node {
	if leader := route.Desc.Member(route.Leader); leader != nil {
		return r.nodeAt(leader.Address)
	}
	return nil
}

// presumed is at, with the leader that the route names in place of one that has been disowned.
// That one may well lead, and be unable to say so.
func (r *routes) presumed(hash uint64) target {
	t := *r.at(hash)
	if t.leader == nil {
		t.leader = r.leaderIn(t.route)
	}
	return t
}

// disown stops sending to a leader that has turned a request away, unless the route has changed since.
// Hearsay that only repeats the route can't bring it back; its own word can.
func (r *routes) disown(hash uint64, tried target) {
	if t := r.at(hash); *t == tried {
		t.leader = nil
	}
}

// confirm takes a node's own word that it leads the hash, in place of a leader that is unknown or silent.
// That may be in a lower term than the route's: a term can rise and elect nobody.
func (r *routes) confirm(hash uint64, leader *node) {
	if t := r.at(hash); t.route != nowhere {
		t.leader = leader
	}
}
