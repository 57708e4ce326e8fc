// Package placement decides which nodes hold each partition, and which of them leads it.
//
// It does no I/O. Control tells a Cluster what it has heard, asks it where a new table
// should go, and about once a second asks for the next steps. A step counts from the
// moment it is planned, so that the next one is chosen as if it had already succeeded.
//
// A step is a Move of a replica or a Transfer of a leadership. A partition's seats are the
// nodes on which it is counted, and two nodes that share a partition are peers. Weight is what
// a partition costs a node, and traffic is what moving it does. A large cluster is divided into cells.
package placement

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Replicas is the number of voters in every partition.
const Replicas = 3

// An ID names a partition by where it starts, which outlasts its splits.
type ID struct{ Table, First uint64 }

// A Condition says what a node is good for.
type Condition int

// From best to worst. A new replica goes to a worse node only if no better one can take it.
const (
	Up       Condition = iota
	Closed             // up, but taking nothing new: its disk is full, it is stopping, or it reaches no other node
	Full               // up, with a disk that has been full for so long that its replicas are moved
	Draining           // up, and to be emptied
	Silent             // down, and expected back
	Dead               // down for so long that its replicas are rebuilt
	unlisted           // named by a partition, but never by SetNode
)

func (c Condition) running() bool { return c <= Draining }

// Partition is what is known of one partition. Nodes are named by their addresses.
type Partition struct {
	Voters   []string
	Joining  string // a node that is being given a replica, if any. If it is a voter's, that is a refill: see refills.go
	Changing bool   // its members or its range are changing
	Leader   string // empty if unknown
	Healthy  bool
	Bytes    int64
	Load     float64 // units a second
}

// Usage is what a node holds once the steps under way are done.
type Usage struct {
	Replicas, Leaders, Peers int
	Bytes                    int64
	Load                     float64 // of the partitions that it leads
}

// A Cluster is the nodes, and the partitions on them.
type Cluster struct {
	rand       *rand.Rand
	nodes      []*node
	byAddress  map[string]*node
	partitions map[ID]*partition
	stepping   []*partition // those with a step under way
	moves      int
	refills    refills
	reports    uint64 // of congestion, so far
	repairs    repairs
	leastGrace time.Duration
	mostGrace  time.Duration
	planned    time.Duration // when the last plan was made
	cells      cells
	homes      homes
}

type node struct {
	address, zone    string
	condition        Condition
	cell             int
	partitions       []*partition
	peers            map[*node]int  // how many partitions they share
	cuts             map[*node]*cut // each is in the maps of both its ends
	leaders          int
	bytes            int64
	disk             disk
	beingRepaired    lack // its replicas that are being refilled, or rebuilt elsewhere
	arriving         lack // by moves and refills
	leaving          int  // replicas that are being moved off it
	held, led        weight
	traffic          int // of the moves that it sends or receives
	refillTraffic    int // the part of that which is its own refills
	congestion       congestion
	slowness         imbalance
	outOfReachUntil  time.Duration // by some router's word
	badLinkUntil     time.Duration // likewise
	filledAt         float64       // its bulk when it last became Full
	overfilledUntil  time.Duration // for how long that is held against it
	leaderImbalance  imbalance
	replicaImbalance imbalance
	zoneImbalance    imbalance
}

type partition struct {
	id ID
	Partition
	step          *step
	restUntil     time.Duration // it isn't disturbed for the sake of balance until then
	settledUntil  time.Duration // likewise, but its leadership may move, since that copies nothing
	home          int           // its cell, or zero
	bound         bool          // it is being brought home
	mergingUntil  time.Duration // it keeps its home until then
	gatheredUntil time.Duration // it is going to a neighbour's nodes, and isn't brought home until then
	stayUntil     time.Duration // after an operator's move or a step that failed, only an evacuation moves it until then
	bridgedUntil  time.Duration // it was given a leader that reaches both sides of a cut, which isn't tried again until then
	refillSince   time.Duration
	failures      []failure

	// Where it is counted: as reported, but with the step taken.
	seats  []*node
	leader *node
	sender *node // of the snapshot, during a move
	refill *node // on which it is being refilled
}

// New returns an empty cluster that breaks ties with this source.
func New(random *rand.Rand) *Cluster {
	return &Cluster{rand: random, byAddress: map[string]*node{}, partitions: map[ID]*partition{}, cells: cells{size: CellSize}, homes: homes{byTable: map[uint64]*table{}}}
}

// SetNode adds or changes a node. One without a zone shares its zone with nobody.
func (c *Cluster) SetNode(address, zone string, condition Condition) {
	n := c.node(address)
	if condition == Full && n.condition != Full {
		n.filledAt = n.held.bulk
	}
	if !condition.running() {
		n.forgetCuts()
	}
	n.zone, n.condition = zone, condition
}

// RemoveNode forgets a node, and reports whether it could: it must hold nothing.
func (c *Cluster) RemoveNode(address string) bool {
	n := c.node(address)
	involved := func(p *partition) bool { return p.step.from == n || p.sender == n }
	if len(n.partitions) > 0 || slices.ContainsFunc(c.stepping, involved) {
		return false
	}
	n.forgetCuts()
	delete(c.byAddress, address)
	c.nodes = remove(c.nodes, n)
	return true
}

// node makes up a node that it doesn't know.
func (c *Cluster) node(address string) *node {
	n := c.byAddress[address]
	if n == nil {
		n = &node{address: address, condition: unlisted, peers: map[*node]int{}, cuts: map[*node]*cut{}}
		c.byAddress[address] = n
		c.nodes = append(c.nodes, n)
	}
	return n
}

// Usage returns what a node holds. Replicas includes those that are still leaving it.
func (c *Cluster) Usage(address string) Usage {
	n := c.node(address)
	return Usage{len(n.partitions) + n.leaving, n.leaders, len(n.peers), n.bytes, max(0, n.led.heat*loadUnit)}
}

// Moves returns the number of replicas that are being moved.
func (c *Cluster) Moves() int { return c.moves + c.refills.count }

// Set adds a partition or replaces what was known of it.
func (c *Cluster) Set(id ID, known Partition) {
	p := c.partitions[id]
	if p == nil {
		p = &partition{id: id}
		c.partitions[id] = p
		c.homes.add(p)
	}
	c.change(p, func() {
		if p.step == nil && !slices.Equal(p.Voters, known.Voters) && c.cells.count > 0 {
			p.home, p.bound = 0, false // it was taken from a map that was out of date
		}
		if known.refilling() && !p.refilling() {
			p.refillSince = c.planned
		}
		p.Partition = known
		if p.step != nil && p.step.over(known) {
			if p.step.begun && !slices.Contains(known.Voters, p.step.to.address) {
				c.noteFailure(p, p.step.to)
			}
			p.step = nil
		}
		if known.refilling() {
			return
		}
		if p.step == nil && known.Joining != "" { // begun by an earlier control
			p.step = &step{kind: Move, to: c.node(known.Joining)}
		}
		if p.step != nil && p.step.kind == Move && known.Changing {
			p.step.begun = true
		}
	})
}

// Remove forgets a partition.
func (c *Cluster) Remove(id ID) {
	if p := c.partitions[id]; p != nil {
		c.change(p, func() { p.Partition, p.step = Partition{}, nil })
		delete(c.partitions, id)
		c.homes.remove(p)
	}
}

// change is the only way to alter a partition. It keeps the nodes' sums true.
func (c *Cluster) change(p *partition, alter func()) {
	stepped, receiver := p.step != nil, p.receiver()
	c.count(p, -1)
	alter()
	if seats := c.seatsOf(p); !slices.Equal(seats, p.seats) {
		reseat(p, seats)
	}
	p.leader = c.byAddress[p.Leader]
	p.sender, p.refill = p.leader, nil
	if p.step == nil && p.refilling() {
		p.refill = c.node(p.Joining)
	}
	if p.step != nil && p.step.kind == Transfer {
		p.leader = p.step.to
	}
	c.count(p, +1)
	if receiver != p.receiver() && slices.Contains(p.seats, receiver) {
		receiver.disk.arrived += p.Bytes
	}
	if stepped && p.step == nil {
		c.stepping = remove(c.stepping, p)
	} else if !stepped && p.step != nil {
		c.stepping = append(c.stepping, p)
	}
}

func (c *Cluster) seatsOf(p *partition) []*node {
	seats := make([]*node, 0, Replicas+1)
	for _, address := range p.Voters {
		if n := c.node(address); !slices.Contains(seats, n) {
			seats = append(seats, n)
		}
	}
	if s := p.step; s != nil && s.kind == Move {
		if seats = remove(seats, s.from); !slices.Contains(seats, s.to) {
			seats = append(seats, s.to)
		}
	}
	return seats
}

func reseat(p *partition, seats []*node) {
	link := func(seats []*node, by int) {
		for _, a := range seats {
			for _, b := range seats {
				if a == b {
					continue
				}
				if a.peers[b] += by; a.peers[b] == 0 {
					delete(a.peers, b)
				}
			}
		}
	}
	link(seats, +1)
	link(p.seats, -1)
	for _, n := range p.seats {
		if !slices.Contains(seats, n) {
			n.partitions = remove(n.partitions, p)
		}
	}
	for _, n := range seats {
		if !slices.Contains(p.seats, n) {
			n.partitions = append(n.partitions, p)
		}
	}
	p.seats = seats
}

// count adds the partition to its nodes' sums, or with a sign of -1 takes it out.
func (c *Cluster) count(p *partition, sign int) {
	for _, n := range p.seats {
		n.bytes += int64(sign) * p.Bytes
		n.held.add(p.heldWeight(), sign)
	}
	if p.leader != nil {
		p.leader.leaders += sign
		p.leader.led.add(p.ledWeight(), sign)
	}
	if p.refill != nil {
		c.refills.count += sign
		p.refill.beingRepaired.add(lack{1, p.Bytes}, sign)
		p.refill.arriving.add(lack{1, p.Bytes}, sign)
		p.refill.traffic += sign * p.traffic()
		p.refill.refillTraffic += sign * p.traffic()
	}
	if p.step != nil && p.step.kind == Move {
		c.moves += sign
		p.step.to.traffic += sign * p.traffic()
		p.step.to.arriving.add(lack{1, p.Bytes}, sign)
		if p.step.from != nil {
			p.step.from.leaving += sign
		}
		if p.step.repairs {
			p.step.from.beingRepaired.add(lack{1, p.Bytes}, sign)
		}
		if p.sender != nil {
			p.sender.traffic += sign * p.traffic()
		}
	}
}

// remove doesn't keep the order.
func remove[T comparable](list []T, element T) []T {
	if i := slices.Index(list, element); i >= 0 {
		list[i] = list[len(list)-1]
		return slices.Delete(list, len(list)-1, len(list))
	}
	return list
}
