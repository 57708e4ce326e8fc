package placement

import (
	"cmp"
	"slices"
	"time"
)

// A node's disk is what its store takes and what is free above its reserve. So other programs' files make it smaller, and not fuller.
// No replica is moved to a disk that it would fill past mostFilled, not even for a repair: a partition with
// two replicas serves, and one whose disks are full takes no writes. See journal/repair-deadlines.md.
const (
	mostFilled = 0.8
	// Replicas leave a disk that stays fuller than overfilled, until it should be down to relieved.
	overfilled, relieved = 0.9, 0.85
	// freeingTime lets a node give back the room of the replicas that have left it, before its disk is judged again.
	freeingTime = time.Minute
	// weighingTime lets a replica that has arrived show in a report. A node weighs its store each second, and reports each second.
	weighingTime = 3 * time.Second
	// unknownRoom is that of a node of release 0.4, which doesn't say. The sum of many doesn't overflow.
	unknownRoom = 1 << 50
)

type disk struct {
	size, used int64
	// The bytes of the items that used may still lack: those that have arrived since a moment, and in the weighingTime before it.
	arrived, arrivedBefore int64
	arrivedSince           time.Duration

	overfill     imbalance
	keeps        int64 // while it is shedding: how many bytes of items may stay
	shedding     bool
	settledUntil time.Duration
}

// diskSpace returns the room that items take once they have been overwritten for a while (docs/capacity.md).
func diskSpace(bytes int64) int64 { return bytes + bytes/2 }

// SetDisk takes the size of a node's disk, which is zero if it is unknown, and how much of that is used.
func (c *Cluster) SetDisk(address string, size, used int64) {
	d := &c.node(address).disk
	d.size, d.used = size, used
	if c.planned >= d.arrivedSince+weighingTime {
		d.arrived, d.arrivedBefore, d.arrivedSince = 0, d.arrived, c.planned
	}
}

// OutOfRoom reports whether some replica has to leave its node, and no other has room for it.
func (c *Cluster) OutOfRoom() bool { return c.repairs.outOfRoom }

// room returns how much more of the disk may be filled. It is negative if too much is.
func (n *node) room() int64 {
	if n.disk.size == 0 {
		return unknownRoom
	}
	return int64(mostFilled*float64(n.disk.size)) - n.disk.used - diskSpace(n.arriving.bytes+n.disk.arrived+n.disk.arrivedBefore)
}

// receiver returns the node that is being sent a replica, if any is.
func (p *partition) receiver() *node {
	if p.step != nil && p.step.kind == Move {
		return p.step.to
	}
	return p.refill
}

// fits reports whether the disk has room for a replica of the partition, which is nil if it is new.
// One that can take no writes until it has been repaired has nothing to lose, and may fill the disk up to overfilled.
func (n *node) fits(p *partition) bool {
	if p == nil {
		return n.room() >= 0
	}
	short := diskSpace(p.Bytes) - n.room()
	return short <= 0 || short <= int64((overfilled-mostFilled)*float64(n.disk.size)) && p.unwritable()
}

// unwritable reports whether one of the partition's nodes is down, and another has no room at all.
func (p *partition) unwritable() bool {
	return p.degraded() && slices.ContainsFunc(p.seats, func(n *node) bool {
		return n.condition.running() && n.disk.size > 0 && n.disk.used >= n.disk.size
	})
}

// relieveDisks moves replicas off the disks that are overfilled. They still work, so it keeps the zones apart.
func (pl *plan) relieveDisks() {
	attempts := 0
	for _, n := range pl.nodes {
		if !pl.reviewDisk(n) {
			continue
		}
		largestFirst := slices.SortedStableFunc(slices.Values(n.partitions), func(a, b *partition) int { return cmp.Compare(b.Bytes, a.Bytes) })
		for _, p := range largestFirst {
			if n.bytes <= n.disk.keeps {
				break
			}
			if !p.steerable() || p.degraded() || pl.now < p.stayUntil || !p.leader.hasRoom(p, heaviestMove) {
				continue
			}
			if attempts++; pl.moves >= maxMoves/2 || attempts > maxAttempts {
				return
			}
			others := p.without(n)
			if to := pl.chooseFree(p, n, heaviestMove); to != nil && to.sharesZone(others) <= n.sharesZone(others) {
				pl.take(Move, p, n, to, "its node's disk is over 90% full")
			}
		}
	}
}

// reviewDisk reports whether replicas are to leave the node. How many is decided at the start, since their room is freed only later.
func (pl *plan) reviewDisk(n *node) (shed bool) {
	d := &n.disk
	filled := float64(d.used) / float64(max(1, d.size))
	if d.shedding && (n.bytes <= d.keeps || filled <= relieved || !n.condition.running()) {
		d.shedding, d.overfill = false, imbalance{}
	}
	if n.leaving > 0 {
		d.settledUntil = pl.now + freeingTime
	}
	if !d.shedding && d.overfill.persists(n.condition.running() && filled > overfilled, n, pl.now, pl.grace(n)) && pl.now >= d.settledUntil {
		d.shedding, d.keeps = true, int64(float64(n.bytes)*relieved/filled)
	}
	return d.shedding
}
