// Package wire holds every message that crosses a socket or rests on a disk.
//
// A message that has been handed to another part of the program is never changed
// again: whoever needs a different one clones it.
//
// Three things name a node. Its address is where it listens. Its store is one formatting of its
// disk, so an emptied disk is a new store at an old address. Its boot is one run of its process.
// A partition's Descriptor gives its range and members, and its generation orders descriptors.
package wire

//go:generate ./generate.sh

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"heatsink/internal/data/keyspace"
)

// Range returns the hashes that the partition holds.
func (d *Descriptor) Range() keyspace.Range {
	return keyspace.Range{First: d.First, Last: d.Last}
}

// BudgetShare returns the part of its table's budgets that the partition mints. A split
// divides it and a merge adds two up, so the shares of a table's partitions always come to 1.
func (d *Descriptor) BudgetShare() float64 {
	if d.Slice > 0 {
		return d.Slice
	}
	return d.Range().Share()
}

// Replaces reports whether d shows that another partition has been merged away.
// A partition holds its first hash for as long as it exists.
func (d *Descriptor) Replaces(old *Descriptor) bool {
	return d.Id != old.Id && d.Generation > old.Generation && d.Range().Contains(old.First)
}

// SalvageLeap puts a salvaged partition's generation above any that its lost disks can have reached unheard.
const SalvageLeap = 1 << 20

// Overrules reports whether a salvage lies between this descriptor and an older one of some of its hashes.
//
// A leader that is merely behind needs a majority to confirm whatever it says. One that is overruled can have such a majority,
// of lost disks that have returned, so nothing that it says counts. Those may have gone on, but not by half a leap.
func (d *Descriptor) Overrules(old *Descriptor) bool {
	return d.Generation > old.Generation && d.Generation-old.Generation >= SalvageLeap/2
}

// Member returns the member with this replica ID, or nil.
func (d *Descriptor) Member(replica uint64) *Member {
	for _, m := range d.GetMembers() {
		if m.Replica == replica {
			return m
		}
	}
	return nil
}

// Refilling reports whether a member is being replaced because its node has come back with another disk.
func (d *Descriptor) Refilling(m *Member) bool {
	return slices.ContainsFunc(d.GetMembers(), func(n *Member) bool { return n.Replaces == m.Replica && (n.Address == m.Address || n.Refills) })
}

// MemberOn returns the member on this store, or nil.
func (d *Descriptor) MemberOn(store uint64) *Member {
	for _, m := range d.GetMembers() {
		if m.Store == store {
			return m
		}
	}
	return nil
}

// Votes reports whether the member counts toward any quorum.
func (m *Member) Votes() bool { return m != nil && m.Role != Member_LEARNER }

// Supersedes reports whether r is newer than a route that overlaps it.
func (r *Route) Supersedes(old *Route) bool {
	if r.Desc.Generation != old.Desc.Generation {
		return r.Desc.Generation > old.Desc.Generation
	}
	return r.Term > old.Term || r.Term == old.Term && r.Leader != 0 && old.Leader == 0
}

// MergeIn returns the step of a merge that a coded Command holds, or nil. It decodes no other kind.
func MergeIn(command []byte) *MergeCommand {
	const mergeField = 50
	for rest := command; len(rest) > 0; {
		field, _, n := protowire.ConsumeField(rest)
		if n < 0 {
			break
		}
		if field == mergeField {
			var cmd Command
			_ = cmd.UnmarshalVT(command) // whoever applies it will complain
			return cmd.GetMerge()
		}
		rest = rest[n:]
	}
	return nil
}

// JoinPledges returns the least pledge that covers both. Either may be nil.
func JoinPledges(a, b *Pledge) *Pledge {
	if b == nil {
		return a
	}
	joined := &Pledge{Ceiling: max(a.GetCeiling(), b.Ceiling)}
	joined.Reads, joined.ReadsPast = joinShares(a.GetReads(), a.GetReadsPast(), b.Reads, b.ReadsPast)
	joined.Writes, joined.WritesPast = joinShares(a.GetWrites(), a.GetWritesPast(), b.Writes, b.WritesPast)
	return joined
}

func joinShares(a, aPast, b, bPast float64) (share, past float64) {
	switch {
	case a == 0:
		return b, bPast
	case b == 0:
		return a, aPast
	}
	return max(a, b), min(aPast, bPast)
}

// AdviceToWait is in control's message for each limit that passes by itself. DynamoDB has one error for those and the lasting ones.
const AdviceToWait = "; wait"
