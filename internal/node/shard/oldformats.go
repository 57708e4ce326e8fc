package shard

import (
	"slices"

	"heatsink/internal/rpc/wire"
)

// askForHolders is for a snapshot that has been refused, perhaps for a split of release 0.2 whose pieces' fate is unknown here.
// Control is asked about those too (reports.inquiries), but a majority must not have to wait for it.
// The snapshot's directory says whom to ask: the store's own may be as old as the split.
func (s *Shard) askForHolders(h *wire.SnapshotHeader) {
	for _, asked := range s.reports.inquiries() {
		if asked.Table != h.State.Desc.Table {
			continue
		}
		for _, address := range h.Directory.GetHosts() {
			s.host.Send(address, &wire.PeerMessage{Table: asked.Table, Kind: &wire.PeerMessage_WhoHolds{WhoHolds: asked.First}})
		}
	}
}

// tellHolder answers askForHolders with a descriptor that has been applied, and so was committed.
func (s *Shard) tellHolder(node *wire.Identity, table, hash uint64) {
	if g := s.tables.holder(table, hash); g != nil {
		s.host.Send(node.Address, &wire.PeerMessage{Table: table, Kind: &wire.PeerMessage_Holder{Holder: g.applied()}})
	}
}

// inquiries asks control for the partitions that now hold those pieces' first hashes. It answers a tombstone with
// the partition that has replaced it, so each is put as the tombstone of a partition with no ID, from just before the split.
func (r *reports) inquiries() (asked []*wire.Descriptor) {
	r.inquirers = slices.DeleteFunc(r.inquirers, func(g *group) bool {
		g.report.inquires = !g.retired && len(g.replica.UnaccountedPieces()) > 0
		return !g.report.inquires
	})
	for _, g := range r.inquirers {
		for _, piece := range g.replica.UnaccountedPieces() {
			asked = append(asked, &wire.Descriptor{Table: g.name.Table, First: piece.First, Generation: piece.Generation - 1})
		}
	}
	return asked
}
