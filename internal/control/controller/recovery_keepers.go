package controller

import (
	"cmp"
	"maps"
	"slices"

	"heatsink/internal/control/placement"
	"heatsink/internal/rpc/wire"
)

// maxKeepers is how many nodes hold the whole escrow. Eight can be written to and read without any three, or one zone of three.
const maxKeepers = 8

// writeQuorum is how many of so many keepers must hold a deposit: half, but not one disk alone if there are two.
func writeQuorum(keepers int) int { return min(keepers, max(2, (keepers+1)/2)) }

// readQuorum is how many must be heard for one of them to be in every writeQuorum.
func readQuorum(keepers int) int { return keepers - writeQuorum(keepers) + 1 }

// A headcount sorts one list of keepers by a question.
type headcount struct {
	yes     int
	no      []string // their addresses
	emptied []string // of those that have come back as another store. Those that an operator has given up are in none
}

func (ns *nodeSet) countKeepers(keepers []*wire.Identity, question func(*node) bool) (c headcount) {
	for _, k := range keepers {
		switch n := ns.byAddress[k.Address]; {
		case n == nil || ns.isLost(n) || n.identity().Store != k.Store && slices.Contains(ns.lost, k.Store):
		case n.identity().Store != k.Store:
			c.emptied = append(c.emptied, k.Address)
		case question(n):
			c.yes++
		default:
			c.no = append(c.no, k.Address)
		}
	}
	return c
}

// store names the node's disk, whichever run has it.
func (n *node) store() *wire.Identity {
	return &wire.Identity{Address: n.identity().Address, Store: n.identity().Store}
}

// chooseKeepers spreads them over the zones, and otherwise changes as few as it can.
// It returns the present ones sooner than shrink to fewer disks than a partition has.
func (ns *nodeSet) chooseKeepers(present []*wire.Identity) (chosen []*wire.Identity) {
	var staying, others []*node
	surviving := ns.countKeepers(present, func(n *node) bool {
		if n.condition != placement.Dead && n.condition != placement.Draining {
			staying = append(staying, n)
		}
		return true
	}).yes
	for _, address := range slices.Sorted(maps.Keys(ns.byAddress)) {
		if n := ns.byAddress[address]; n.synced && n.condition <= placement.Full && !slices.Contains(staying, n) {
			others = append(others, n)
		}
	}
	candidates, inZone := append(staying, others...), map[string]int{}
	if len(candidates) < max(1, min(surviving, placement.Replicas)) {
		return present
	}
	for len(chosen) < maxKeepers && len(candidates) > 0 {
		next := slices.MinFunc(candidates, func(a, b *node) int { return cmp.Compare(inZone[a.record.Zone], inZone[b.record.Zone]) })
		candidates = slices.DeleteFunc(candidates, func(n *node) bool { return n == next })
		chosen = append(chosen, next.store())
		inZone[next.record.Zone]++
	}
	// The last to be chosen are of the largest zone. If partitions can do without that, so must a writeQuorum and a readQuorum.
	for largest := slices.Max(slices.Collect(maps.Values(inZone))); len(inZone) >= zonesForSafety && 2*largest >= len(chosen); largest-- {
		chosen = chosen[:len(chosen)-1]
	}
	slices.SortFunc(chosen, func(a, b *wire.Identity) int { return cmp.Compare(a.Address, b.Address) })
	return chosen
}
