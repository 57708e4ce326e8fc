package feed

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	// A leader is looked for at once, and then after pauses that double up to longestPause.
	firstPause, longestPause = 20 * time.Millisecond, 500 * time.Millisecond
	// hostsPerTurn of an index's nodes are asked at a time, if a partition's own members don't know who leads it.
	hostsPerTurn = 16
	// Once the pauses are this long, a leader that its followers still name is also looked for by way of one of them.
	detourFrom = 4 * firstPause
	// After so many searches, which outlast an election at about 2 s, all of a partition's nodes may be out of reach.
	farDetourFrom = 8
)

// An outlet is one partition of an index, as far as is known. Where only some pieces of a split have been heard of, their parent stands in for the rest.
type outlet struct {
	route  *wire.Route // nil for the hashes that nobody has described
	leader string      // empty while it has to be looked for
	search backoff

	informants []string      // the nodes that have named the route's leader, since that was last found
	via        string        // the one of them that passes batches on, if the leader can't be reached straight
	straightAt time.Duration // when to look again whether it can

	lanes    laneQueue
	listed   bool // in outlets.busy
	flights  int
	patience time.Duration // with a batch
	// After it has refused keys that aren't hot, it rests, and is then sent only so many at a time. Zero is no limit.
	window    int
	restUntil time.Duration
	saver     *lane // see pool

	delivered      average
	atCeilingUntil time.Duration
}

func (o *outlet) hashes() keyspace.Range {
	if o.route == nil {
		return keyspace.All
	}
	return o.route.Desc.Range()
}

func (o *outlet) push(l *lane) {
	l.outlet = o
	heap.Push(&o.lanes, l)
}

func (o *outlet) remove(l *lane) {
	heap.Remove(&o.lanes, l.place)
	l.outlet = nil
}

// outlets cover all the hashes of one index.
type outlets struct {
	byHash keyspace.Map[*outlet]
	busy   []*outlet // includes all that have lanes

	search   backoff // between rounds of all the index's nodes
	nextHost int
}

func newOutlets() *outlets {
	os := new(outlets)
	os.byHash.Set(keyspace.All, &outlet{patience: leastPatience})
	return os
}

func (os *outlets) at(hash uint64) *outlet {
	o, _ := os.byHash.Get(hash)
	return o
}

func (os *outlets) queue(l *lane) {
	o := os.at(l.hash)
	o.push(l)
	if !o.listed {
		o.listed, os.busy = true, append(os.busy, o)
	}
}

// withLanes returns the outlets that have any.
func (os *outlets) withLanes() []*outlet {
	os.busy = slices.DeleteFunc(os.busy, func(o *outlet) bool {
		o.listed = len(o.lanes) > 0
		return !o.listed
	})
	return os.busy
}

// learn takes what a node says of a partition. A leader that has been given up comes back only by news, or by its own word.
// That shows a way to it too: via is the node that passed the word on, if any.
func (os *outlets) learn(from, via string, route *wire.Route) {
	var overlapping []*outlet
	isNews, hashes, leader := true, route.Desc.Range(), route.Desc.Member(route.Leader).GetAddress()
	for _, o := range os.byHash.Overlapping(hashes) {
		overlapping, isNews = append(overlapping, o), isNews && (o.route == nil || route.Supersedes(o.route))
	}
	if from != leader {
		via = ""
	}
	switch first := overlapping[0]; {
	case !isNews:
		for _, o := range overlapping {
			o.hearOf(leader, from, via)
		}
	case len(overlapping) == 1 && first.hashes() == hashes:
		first.route, first.leader, first.via, first.informants = route, leader, via, nil
	default:
		os.byHash.Set(hashes, &outlet{route: route, leader: leader, via: via, patience: leastPatience, delivered: first.delivered})
		for _, old := range overlapping {
			lanes := old.lanes
			old.lanes = nil
			for _, l := range lanes {
				os.queue(l)
			}
		}
	}
}

// hearOf takes a node's word of who leads, in a route that is no news.
func (o *outlet) hearOf(leader, from, via string) {
	switch {
	case o.route == nil || leader == "":
	case from == leader && (o.leader == "" || o.leader == leader && via == ""):
		o.leader, o.via, o.informants = leader, via, nil
	case o.leader == "" && leader == o.namedLeader() && !slices.Contains(o.informants, from):
		o.informants = append(o.informants, from)
	}
}

func (o *outlet) namedLeader() string { return o.route.Desc.Member(o.route.Leader).GetAddress() }

// seekLeaders asks for the routes of the outlets that have lanes and no leader. It calls askAround for each whose search drags on.
func (os *outlets) seekLeaders(now time.Duration, hosts []string, ask func(via, address string, hashes keyspace.Range), askAround func(*outlet)) {
	lost := keyspace.Range{First: keyspace.All.Last} // empty
	for _, o := range os.withLanes() {
		if o.leader != "" {
			continue
		}
		if o.route == nil || o.search.pause == longestPause {
			lost = keyspace.Range{First: min(lost.First, o.hashes().First), Last: max(lost.Last, o.hashes().Last)}
		}
		if now >= o.search.until {
			o.search.wait(now)
			for _, m := range o.route.GetDesc().GetMembers() {
				ask("", m.Address, o.hashes())
			}
			if o.search.pause >= detourFrom {
				for _, via := range o.informants {
					ask(via, o.namedLeader(), o.hashes())
				}
			}
			if o.search.tries > farDetourFrom {
				askAround(o)
			}
		}
	}
	if lost.First > lost.Last {
		os.search, os.nextHost = backoff{}, 0
	} else if now >= os.search.until {
		for end := min(os.nextHost+hostsPerTurn, len(hosts)); os.nextHost < end; os.nextHost++ {
			ask("", hosts[os.nextHost], lost)
		}
		if os.nextHost >= len(hosts) {
			os.nextHost = 0
			os.search.wait(now)
		}
	}
}

type backoff struct {
	until, pause time.Duration
	tries        int
}

func (b *backoff) wait(now time.Duration) {
	b.tries++
	b.pause = longer(b.pause)
	b.until = now + b.pause
}

func longer(pause time.Duration) time.Duration { return min(max(2*pause, firstPause), longestPause) }

// A laneQueue is a heap, with the lane that has been ready longest on top.
type laneQueue []*lane

func (q laneQueue) Len() int { return len(q) }

func (q laneQueue) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(q[i].readyAt, q[j].readyAt), cmp.Compare(q[i].hash, q[j].hash)) < 0
}

func (q laneQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i, j
}

func (q *laneQueue) Push(l any) {
	l.(*lane).place = len(*q)
	*q = append(*q, l.(*lane))
}

func (q *laneQueue) Pop() any {
	last := len(*q) - 1
	l := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return l
}
