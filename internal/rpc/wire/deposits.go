package wire

import (
	"cmp"
	"slices"
)

// Unfounded is why control gives routers no keys before its cluster exists. They pass it on to anyone who asks.
const Unfounded = `the cluster has not been founded. If it is new, run "heatsink found". If it isn't, start its other nodes, and control rebuilds its catalog from them`

// With returns the deposits with those of more in their places, and changes neither. It accepts nil.
// It fails if any would replace a later version: the order is a late one, or its sender has yet to catch up.
// It also fails if one lacks a base that isn't held.
func (d *Deposits) With(more *Deposits) (_ *Deposits, ok bool) {
	all := slices.Clone(d.GetParts())
	for _, next := range more.Parts {
		i := slices.IndexFunc(all, func(held *Deposit) bool { return held.Part == next.Part })
		if next.BaseId != 0 && len(next.Base) == 0 {
			if i < 0 || all[i].BaseId != next.BaseId {
				return d, false
			}
			next = next.CloneVT()
			next.Base = all[i].Base
		}
		switch {
		case i < 0:
			all = append(all, next)
		case all[i].Version > next.Version:
			return d, false
		default:
			all[i] = next
		}
	}
	return &Deposits{Parts: all, RenewedIn: cmp.Or(more.RenewedIn, d.GetRenewedIn())}, true
}

// Cluster returns the origin of the part that every node holds, or zero. It accepts nil.
func (d *Deposits) Cluster() uint64 {
	for _, part := range d.GetParts() {
		if part.Part == Deposit_NODES {
			return part.Origin
		}
	}
	return 0
}

// ProvesDeposits reports whether a full report's deposits are known to be the latest that its node has ever synced.
// The runs of an incarnation have consecutive boot IDs (package incarnation).
func (r *NodeReport) ProvesDeposits() bool {
	renewed := r.Deposits.GetRenewedIn()
	return r.FirstBoot != 0 && renewed != 0 && renewed-r.FirstBoot <= r.Node.Boot-r.FirstBoot
}
