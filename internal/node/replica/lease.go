package replica

import (
	"time"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/rpc/liveness"
)

// LeaseTerm is the furthest ahead that a node promises not to give a peer up for dead. It breaks
// its word if the peer refuses a connection, which nearly always means a crash.
const LeaseTerm = liveness.PunctualDeadAfter

// A leader mints tokens only under a lease, which its followers' nodes renew (package peers). A successor's
// voters tell it what may be left of that lease, which is at most LeaseTerm, and it leaves that time alone (budget.Takeover).
// Three rules make the nodes' promises the group's:
//
//   - Each time that a leader doubts a follower it begins a round, which its messages name and answers
//     repeat. Only an answer from that round or a later one confirms: a cut may have held up older ones.
//   - A follower helps nobody into a later term while its leader's node is alive. It has the leader step
//     down first. The exception is a transferee whose offer is no older than the follower's last round.
//   - The pieces of a split are new groups, to which nothing has been promised. Followers may start
//     them as soon as the split is committed, so that is when the leader's lease ends, until it has too.
//
// The left side of a merge mints for the right's hashes from its COMMIT on, and leaves nobody any time. So the
// right's leader proposes the FREEZE only once no moment to come has been minted, and its lease ends there and then.
//
// journal/minting.md has the argument, and the cases that it doesn't cover.

// A leader numbers its rounds from firstRound. A follower that has heard none of this term answers with zero.
const firstRound = 1

// A lease is what bounds a leader's minting, besides its followers' promises.
type lease struct {
	takeover  budget.Takeover
	split     uint64        // the index of the latest split proposed
	wholeAt   time.Duration // when no follower could yet have applied that
	inherited time.Duration // a founder's, from the partition that split
}

// LeaseUntil returns until when the leader may mint. Budgets rely on it. Reads and writes never do.
func (l *Leader) LeaseUntil() time.Duration {
	if l == nil {
		return 0
	}
	until := max(l.lease.inherited, l.followers.leasedUntil())
	if l.transferee != 0 { // followers vote for a transferee whatever their nodes have promised
		until = min(until, l.transferSince)
	}
	if l.dividing() {
		until = min(until, l.lease.wholeAt)
	}
	return until
}

// Takeover says which moments the leader must leave to its predecessor.
func (l *Leader) Takeover() budget.Takeover { return l.lease.takeover }

// dividing reports whether the leader's split is committed, and waits to be applied: for its own disk, say.
// So it is from the proposal of a FREEZE on.
func (l *Leader) dividing() bool {
	return l.state.Applied < l.lease.split && l.lease.split <= l.commit || l.freezing()
}

// leaseOfPiece returns the lease of a piece that the leader founds.
func (l *Leader) leaseOfPiece() lease {
	return lease{takeover: l.lease.takeover, inherited: min(l.LeaseUntil(), l.lease.wholeAt)}
}
