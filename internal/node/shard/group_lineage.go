package shard

import (
	"cmp"
	"slices"

	"heatsink/internal/node/lineage"
	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
)

// hearOf takes a descriptor from anywhere, or nil. Replicas here may have logged the splits and merges that it lists.
func (s *Shard) hearOf(desc *wire.Descriptor) {
	for _, entry := range desc.GetLineage() {
		if g := s.tables.group(desc.Table, cmp.Or(entry.Partition, desc.Id)); g != nil {
			g.replica.HearOf(desc)
			s.runQueue.add(g)
		}
	}
	for _, g := range s.reports.inquirers {
		if !g.retired && g.name.Table == desc.GetTable() {
			g.replica.HearOf(desc)
			s.runQueue.add(g)
		}
	}
}

// tellCommitted is for a replica on another store that has shown its descriptor, by asking around or by offering a snapshot.
// If this store has newer partitions in that range, the replica is told which of its entries they come from.
// It may have logged one, and this store need have no replica of its partition that could say so.
func (s *Shard) tellCommitted(node *wire.Identity, to uint64, theirs *wire.Descriptor) {
	t := s.tables.byID[theirs.Table]
	if t == nil {
		return
	}
	var told []*wire.LogPosition
	for _, g := range t.ranges.Overlapping(theirs.Range()) {
		if g.applied().Generation <= theirs.Generation {
			continue
		}
		for _, entry := range lineage.Committed(g.applied(), theirs.Id) {
			if !slices.ContainsFunc(told, entry.EqualVT) {
				told = append(told, entry)
				s.host.Send(node.Address, &wire.PeerMessage{
					Table: t.id, Partition: theirs.Id, To: to, ToStore: node.Store, Kind: &wire.PeerMessage_Committed{Committed: entry},
				})
			}
		}
	}
}

// hearCommitted takes what tellCommitted sends. It is true whoever has sent it, and for whichever replica.
func (s *Shard) hearCommitted(m *wire.PeerMessage) {
	if g := s.tables.group(m.Table, m.Partition); g != nil {
		g.replica.HearCommitted(m.GetCommitted())
		s.runQueue.add(g)
	}
}

// Settled is part of replica.Siblings. A later descriptor with the piece's first hash comes of an entry that the piece has committed.
func (g *group) Settled(split *wire.Reshaping, piece *wire.Reshaping_Piece) bool {
	if holder, _ := g.table.ranges.Get(piece.First); holder != nil && holder.replica.Settled(split.Generation) {
		return true
	}
	tombstone := replica.FindTombstone(g.s.host.Reader(), replica.Name{Table: g.name.Table, Partition: piece.Id})
	return tombstone.GetProof().GetGeneration() > split.Generation ||
		g.s.collector.proofAgainst(&wire.Descriptor{Table: g.name.Table, Id: piece.Id, First: piece.First, Generation: split.Generation}) != nil
}
