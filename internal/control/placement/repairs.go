package placement

import (
	"math"
	"time"
)

// How long to wait for a node, how fast to repair, and when that will end all follow from the bytes
// that are missing and the nodes that can take them. See journal/repair-deadlines.md.
const (
	// repairRate is what one node is expected to receive beside its requests, in bytes a second.
	repairRate = 50e6
	// Repairs should end this long after they began, unless that would take more than repairRate.
	repairDeadline = 5 * time.Minute
	// replicaWork is the bytes that could be copied in the time that a move's planning and log entries take.
	replicaWork = 4 << 20
	// progressMemory is about how far back the speed of repairs is averaged.
	progressMemory = 10 * time.Minute
	// movesForNode keeps each node of a large cluster receiving while some of its moves are beginning or ending.
	// With more, plans would spend their time in searches that find every node busy.
	movesForNode = 3
)

// A lack is some replicas that must be copied.
type lack struct {
	replicas int
	bytes    int64
}

func (l *lack) add(other lack, sign int) {
	l.replicas += sign * other.replicas
	l.bytes += int64(sign) * other.bytes
}

func (l lack) work() float64 { return float64(l.bytes + int64(l.replicas)*replicaWork) }

// lack returns the node's replicas that are of no use, and have yet to be replaced.
func (n *node) lack() lack {
	l := n.beingRepaired
	if !n.condition.running() {
		l.add(lack{len(n.partitions), n.bytes}, +1)
	}
	return l
}

// A catchment is the nodes that take over each other's replicas.
type catchment struct {
	receivers int
	missing   lack
	begun     lack // the part of that which isn't waiting for a node to return
}

// repairs is what the last plan found.
type repairs struct {
	catchments map[cellZone]*catchment
	missing    lack
	begun      lack
	underWay   lack
	room       int64 // on the nodes that are up
	mostRoom   int64 // on one of them
	running    int
	outOfRoom  bool // some replica had to leave its node, and no other had room

	since, lastUnderWay time.Duration
	done, spent         float64 // work and seconds, of late
}

// catchment returns the node's zone if a partition needs a replica in each zone, and otherwise its cell.
func (r *repairs) catchment(n *node) *catchment {
	if c := r.catchments[cellZone{n.cell, n.zone}]; c != nil && c.receivers > 0 {
		return c
	}
	return r.catchments[cellZone{n.cell, ""}]
}

// surveyRepairs begins a plan. It is told how long ago the last one was.
func (pl *plan) surveyRepairs(elapsed time.Duration) {
	was, r := pl.repairs, &pl.repairs
	*r = repairs{catchments: map[cellZone]*catchment{}, since: pl.now, lastUnderWay: pl.now}
	zones := map[string]bool{}
	for _, n := range pl.nodes {
		zones[n.zone] = true
	}
	for _, n := range pl.nodes {
		missing, begun := n.lack(), n.lack()
		if n.condition == Silent {
			begun = n.beingRepaired
		}
		r.missing.add(missing, +1)
		r.begun.add(begun, +1)
		r.count(cellZone{n.cell, ""}, n, missing, begun)
		if n.zone != "" && len(zones) == Replicas {
			r.count(cellZone{n.cell, n.zone}, n, missing, begun)
		}
		if n.condition == Up {
			r.room, r.mostRoom = r.room+max(0, n.room()), max(r.mostRoom, n.room())
		}
		r.underWay.add(n.beingRepaired, +1)
	}
	r.running = running(pl.nodes)
	if was.begun.replicas > 0 && r.begun.replicas > 0 {
		kept := math.Exp(-elapsed.Seconds() / progressMemory.Seconds())
		r.since, r.done, r.spent = was.since, kept*was.done+max(0, was.begun.work()-r.begun.work()), kept*was.spent+elapsed.Seconds()
		if r.underWay.replicas == 0 {
			r.lastUnderWay = was.lastUnderWay
		}
	}
}

func (r *repairs) count(in cellZone, n *node, missing, begun lack) {
	c := r.catchments[in]
	if c == nil {
		c = new(catchment)
		r.catchments[in] = c
	}
	c.missing.add(missing, +1)
	c.begun.add(begun, +1)
	if n.condition == Up {
		c.receivers++
	}
}

// forEach returns a receiver's part of so many bytes.
func (c *catchment) forEach(bytes float64) float64 { return bytes / float64(max(1, c.receivers)) }

func seconds(s float64) time.Duration { return time.Duration(min(s, 1e9) * float64(time.Second)) }

// SetGrace bounds how long a node may be down, full, slow or cut off before its replicas are moved.
func (c *Cluster) SetGrace(least, most time.Duration) { c.leastGrace, c.mostGrace = least, most }

// Grace returns that time for one node. It is as long as copying its replicas would take, with all the others that are missing.
// A shorter outage ends sooner by waiting, and a longer one leaves partitions short for at most twice as long as it had to.
func (c *Cluster) Grace(address string) time.Duration { return c.grace(c.node(address)) }

func (c *Cluster) grace(n *node) time.Duration {
	in := c.repairs.catchment(n)
	if in == nil {
		return c.leastGrace
	}
	bytes := in.missing.bytes
	if n.condition.running() {
		bytes += n.bytes
	}
	return min(max(seconds(in.forEach(float64(bytes))/repairRate), c.leastGrace), c.mostGrace)
}

// DuePace returns the bytes a second that a node must send or receive, for repairs to meet their deadline.
func (c *Cluster) DuePace(address string) (pace float64) {
	r := &c.repairs
	if r.begun.replicas == 0 {
		return 0
	}
	left, cell := max(r.since+repairDeadline-c.planned, time.Second), c.node(address).cell
	for place, in := range r.catchments {
		if place.cell == cell && in.receivers > 0 {
			pace = max(pace, in.forEach(float64(in.begun.bytes))/left.Seconds())
		}
	}
	return min(pace, repairRate)
}

// An Outlook says how the repairs stand.
type Outlook struct {
	Bytes    int64         // left to copy
	Takes    time.Duration // to copy them, once every node has had its grace
	Obstacle string        // what keeps them from ending, if anything
}

// Outlook is by the speed that repairs have lately had, or until that is known by the speed that is expected.
func (c *Cluster) Outlook() Outlook {
	r := &c.repairs
	o := Outlook{Bytes: r.missing.bytes}
	for _, in := range r.catchments {
		if in.receivers > 0 {
			o.Takes = max(o.Takes, seconds(in.forEach(in.missing.work())/repairRate))
		}
	}
	if half := r.underWay.work() / 2; r.done+half > 0 { // moves report nothing until they end
		measured := seconds((r.missing.work() - half) / (r.done + half) * r.spent)
		if measured > o.Takes || r.done > r.underWay.work() {
			o.Takes = measured
		}
	}
	switch {
	case r.missing.replicas == 0:
	case r.running < Replicas:
		o.Obstacle = "fewer than three nodes are up"
	case r.outOfRoom || r.room < diskSpace(r.missing.bytes-r.underWay.bytes):
		o.Obstacle = "the other nodes' disks would be over 80% full"
	case c.planned-r.lastUnderWay > stepTimeout:
		o.Obstacle = "no move can begin, for want of a leader or of a node to take the replica"
	}
	return o
}
