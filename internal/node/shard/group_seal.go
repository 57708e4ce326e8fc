package shard

import "heatsink/internal/node/replica"

// AskForSeals is for a node that is about to stop for a reboot, in a cluster whose level allows seals (replica/seal.go).
// It returns how many replicas are still waiting for a peer to hold one, and may be called until none is.
func (s *Shard) AskForSeals() (waiting int) {
	for g := range s.tables.groups {
		if replica.AskForSeal(g.replica) {
			waiting++
		}
	}
	return waiting
}

// Seal writes the seals, and returns how many. The node must have given up
// its mark, and must sync afterwards. The shard must never have another turn.
func (s *Shard) Seal() (sealed int) {
	for g := range s.tables.groups {
		if replica.Seal(g.replica) {
			sealed++
		}
	}
	s.host.disk.Commit()
	return sealed
}

// DropSeals breaks those that the shard holds for other nodes. It is for when an operator
// vouches for the disks, since those nodes may then take part without this one's hearing of it.
func (s *Shard) DropSeals() {
	for g := range s.tables.groups {
		replica.DropSeals(g.replica)
	}
}
