package controller

import (
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// A node's report names the peers that it has given up. If those report too, it is the link between them that has failed.

// hearOfPeers tells placement which of a node's links are cut.
func (ns *nodeSet) hearOfPeers(now time.Duration, n *node, report *wire.NodeReport) {
	var cut []string
	var missing map[string]time.Duration
	for _, address := range report.PeersDown {
		peer := ns.byAddress[address]
		if !peer.up(now) || peer == n {
			continue
		}
		since, known := n.missing[address]
		if !known || since < max(n.returnedAt, peer.returnedAt) {
			since = now
		}
		if missing == nil {
			missing = map[string]time.Duration{}
		}
		// A peer that has just died has reported lately too, and one that is new has yet to shake hands.
		if missing[address] = since; peer.heard-since >= silence {
			cut = append(cut, address)
		}
	}
	n.missing, n.reachesPeers = missing, report.PeersUp > 0
	ns.placement.SetCuts(n.identity().Address, cut, now)
}

// cutOff reports whether a node reaches no other, though several are up. Of a single link there is no telling which end is at fault.
func (ns *nodeSet) cutOff(n *node) bool {
	return !n.reachesPeers && len(ns.placement.CutFrom(n.identity().Address)) > 1
}

// suspectLinks returns the other ends of a node's cut links, but for those that have more, and so are likelier to be at fault.
func (ns *nodeSet) suspectLinks(n *node) []string {
	cut := ns.placement.CutFrom(n.identity().Address)
	own := len(cut)
	return slices.DeleteFunc(cut, func(other string) bool { return len(ns.placement.CutFrom(other)) > own })
}

// TellOfLinks completes the acknowledgement of a report that has been taken, with what the node is to do about its peers.
//
// A node is to go on watching a peer that it misses, even once they share no partition. Or else the
// evidence of a cut would end with its cure, and the next replicas would be put across it again.
func TellOfLinks(s *Controller, address string, ack *wire.NodeReportAck) {
	n := s.nodes.byAddress[address]
	for peer := range n.missing {
		ack.KeepWatching = append(ack.KeepWatching, peer)
	}
	ack.CutOff, ack.DuePace = s.nodes.cutOff(n), s.placement.DuePace(address)
}
