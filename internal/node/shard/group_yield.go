package shard

import (
	"time"

	"heatsink/internal/node/merge"
	"heatsink/internal/rpc/wire"
)

// yieldPatience is how long a replica that stands in a snapshot's way may apply nothing. It is longer than
// a failover. Mostly the replica's own leader sends it the split that it has missed, which costs far less.
const yieldPatience = 2 * time.Second

// An obstruction is a replica's standing in the way of another partition's snapshots.
type obstruction struct {
	applied uint64 // how far it had got when it was first found there
	since   time.Duration
}

// clearWay is for a snapshot of the group whose range older replicas hold. Their own groups
// may have lost their majorities, and this one must not depend on those.
func (g *group) clearWay(snapshot *wire.Descriptor) {
	for _, old := range g.table.othersIn(snapshot) {
		if old.applied().Generation >= snapshot.Generation {
			continue
		}
		// A frozen replica stays for as long as the left side beside it has data, since that may have logged the COMMIT.
		switch left := old.pendingLeft(old.applied()); {
		case left.applied() == nil:
			old.yield(snapshot)
		case left != g:
			left.yield(snapshot)
		default: // the snapshot is of the joined partition, and so proves the merge
			old.replica.Prove(merge.EndedBy(old.applied(), snapshot))
			g.s.runQueue.add(old)
		}
	}
}

// yield gives up the group's data, once it has stood in the way for long enough and if that is safe (replica.Yield).
func (g *group) yield(to *wire.Descriptor) {
	s, st := g.s, g.replica.State()
	if st == nil { // it has just yielded, for the frozen replica beside it
		return
	}
	if g.obstruction.applied != st.Applied {
		g.obstruction = obstruction{st.Applied, s.now}
	}
	if s.now < g.obstruction.since+yieldPatience+4*s.host.Delay() { // an election takes two round trips, and catching up two more
		return
	}
	s.runQueue.add(g)
	if g.replica.Yield(s.now, to) {
		s.cfg.Log.Info("a replica that missed a split or a merge has given up its data", g.logAttrs()...)
		s.stats.Yields++
		g.vacate(st.Desc, to)
		g.hold(nil)
		g.reclaim(st)
	}
}
