package controller

import (
	"slices"
	"time"

	"heatsink/internal/control/placement"
	"heatsink/internal/rpc/wire"
)

// This file answers the two questions that come before planned work on nodes:
// may a whole zone go now, and has a node that was started got all its replicas back?

// zonesForSafety is the fewest zones among which three replicas can outlive any one.
const zonesForSafety = 3

// zones counts the zones that nodes name. One whose nodes are all down counts too, since they may return.
func (ns *nodeSet) zones() uint32 {
	named := map[string]bool{}
	for _, n := range ns.byAddress {
		if n.record.Zone != "" {
			named[n.record.Zone] = true
		}
	}
	return uint32(len(named))
}

// majorityInOneZone reports whether the partition would be lost with one zone, now or once its move is over.
func (ns *nodeSet) majorityInOneZone(desc *wire.Descriptor) bool {
	before, after := make([]string, 0, placement.Replicas), make([]string, 0, placement.Replicas) // on the stack
	for _, m := range desc.Members {
		n := ns.byAddress[m.Address]
		if n == nil || n.record.Zone == "" {
			continue
		}
		replaced := slices.ContainsFunc(desc.Members, func(other *wire.Member) bool {
			return other.Role == wire.Member_LEARNER && other.Replaces == m.Replica
		})
		if m.Role == wire.Member_VOTER || m.Role == wire.Member_OUTGOING {
			before = append(before, n.record.Zone)
		}
		if m.Role == wire.Member_VOTER && !replaced || m.Role == wire.Member_INCOMING || m.Role == wire.Member_LEARNER && m.Replaces != 0 {
			after = append(after, n.record.Zone)
		}
	}
	return repeats(before) || repeats(after)
}

func repeats(zones []string) bool {
	slices.Sort(zones)
	return len(slices.Compact(zones)) < len(zones)
}

// shortfalls says who lacks replicas. Finding that takes a look at every table, so one look serves all the nodes that ask for a while.
type shortfalls struct {
	at    time.Duration
	nodes map[string]bool // the members of unhealthy partitions
	// A node that replaces a dead one is named by no partition at first, and may be any node.
	repairs bool // some partition has lost a member
	inDoubt bool // the catalog may lack tables, or the escrow its keepers
	// A zone's replicas are rebuilt in the others while it is away, so that no partition names its nodes as they return.
	inOneZone int            // partitions with a majority in one zone
	hosted    map[string]int // for each zone, how many of those have a voter there
}

func (hc *healthCounts) findShortfalls(now time.Duration, tables map[uint64]*table) shortfalls {
	ns, healthOf := hc.nodes, hc.at(now)
	found, spreads := shortfalls{at: now, nodes: map[string]bool{}, hosted: map[string]int{}}, ns.zones() >= zonesForSafety
	for _, t := range tables {
		if h, _ := healthOf(t); h.unhealthy == 0 && (h.inOneZone == 0 || !spreads) {
			continue
		}
		for p := range t.all() {
			if !ns.healthy(now, p) {
				found.repairs = found.repairs || ns.hasLostMember(now, p)
				for _, m := range p.route.Desc.Members {
					found.nodes[m.Address] = true
				}
			}
			if spreads && ns.majorityInOneZone(p.route.Desc) {
				found.inOneZone++
				for zone := range ns.zonesOfVoters(p.route.Desc) {
					found.hosted[zone]++
				}
			}
		}
	}
	return found
}

func (ns *nodeSet) zonesOfVoters(desc *wire.Descriptor) map[string]bool {
	zones := map[string]bool{}
	for _, m := range desc.Members {
		if n := ns.byAddress[m.Address]; n != nil && m.Role == wire.Member_VOTER {
			zones[n.record.Zone] = true
		}
	}
	return zones
}

func (f shortfalls) concern(address, zone string) bool {
	return f.inDoubt || f.nodes[address] || f.repairs || zone != "" && f.hosted[zone] < f.inOneZone
}

// Replicated reports whether the node has been seen to lack no replica since it began to ask.
// That must have been long enough after for leaders to have told of what the node lacks.
func (s *Controller) Replicated(now time.Duration, address string) bool {
	n := s.nodes.byAddress[address]
	if n == nil || !n.asksIfReplicated {
		return false
	}
	if now-s.shortfalls.at >= time.Second {
		s.shortfalls = s.health.findShortfalls(now, s.tables.byID)
		s.shortfalls.inDoubt = len(s.strays.waiting())+len(s.Escrow.waiting(now)) > 0
	}
	return s.shortfalls.at >= n.askingSince+silence && !s.shortfalls.concern(address, n.record.Zone)
}

// refillNotice lets peers dial a node that has come back as another store, log its refill and report that.
const refillNotice = 3 * time.Second

// RefillsToBegin reports whether some partition has yet to log the refill of a replica that an earlier store at the address held.
// It takes a look at every partition, and one may have no leader, so it says no after refillNotice.
func (s *Controller) RefillsToBegin(now time.Duration, address string) bool {
	if n := s.nodes.byAddress[address]; n == nil || now >= n.refillsDue {
		return false
	}
	for _, t := range s.tables.byID {
		for p := range t.all() {
			members := p.route.Desc.Members
			i := slices.IndexFunc(members, func(m *wire.Member) bool { return m.Address == address && s.nodes.emptied(m) })
			if i >= 0 && !p.route.Desc.Refilling(members[i]) {
				return true
			}
		}
	}
	return false
}

// healthy reports whether the partition has three replicas that are up and caught up.
func (ns *nodeSet) healthy(now time.Duration, p *partition) bool {
	// Its leader's word may be out of date, so it isn't enough.
	return ns.led(now, p) && p.healthy && !ns.hasLostMember(now, p)
}

func (ns *nodeSet) hasLostMember(now time.Duration, p *partition) bool {
	failed := func(m *wire.Member) bool { return ns.emptied(m) || m.Votes() && !ns.byAddress[m.Address].up(now) }
	return slices.ContainsFunc(p.route.Desc.Members, failed)
}
