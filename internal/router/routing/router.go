// Package routing decides where a router's requests go, through splits, moves, failovers and overload,
// and says truthfully what became of each. It is a state machine, as a node's shard is: time is
// an argument, and all I/O is left to an [Env]. Package dispatch gives it sockets, a clock and a lock.
//
// A call is always in one of five places, and [Router.route] chooses the next:
//
//	a node's stream    it has been sent, or is about to be (node.go)
//	a node's queue     the node's window is full (window.go)
//	a hold             its partition's leader is unknown or silent, and is being looked for (hold.go)
//	an inquiry         it is to be refused, unless its leader has seen its request ID (inquiry.go)
//	the agenda         it pauses between tries
//
// A call leaves a stream only for a reason: an answer, its deadline, a broken connection, or news of another leader.
// Silence alone never makes it be sent again. See internal/fairness/doc.go.
package routing

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
)

const (
	// beat is how often the nodes that owe an answer are looked at, so that no request needs a timer of its own.
	beat = 10 * time.Millisecond
	// lateBeat is the delay that shows the router itself to have been paused or starved.
	lateBeat = beat / 2
	// A router that wakes from a pause has read what came meanwhile within catchUp, handshakes and all.
	catchUp = time.Second
)

// An Env carries out a Router's decisions. No method may block, or call the Router.
type Env interface {
	// Dial opens a stream. Its batches come from Router.Pack, and it ends in Router.Broken unless the Outbox is closed first.
	Dial(s *Stream) Outbox
	// Refresh fetches a table's routes for Router.Learn, and then calls Router.Refreshed.
	Refresh(t *Table)
	// Answer ends a request.
	Answer(to func(*wire.Reply), reply *wire.Reply)
}

// An Outbox holds the IDs of tries until its stream is ready for another batch. It holds IDs, not calls, so that a call can be taken back.
type Outbox interface {
	// Put returns the IDs for which there is then no room.
	Put(flow queue.Flow, id uint64, size int) (dropped []uint64)
	// Wake has a batch sent at once, even an empty one.
	Wake()
	// HangUp ends the stream.
	HangUp()
}

// Stats are a Router's counters and gauges.
type Stats struct {
	Retries, Probes, Refreshes, Pings uint64
	Held, Evicted, Shared, Inquired   uint64
	Unasked                           uint64
	OverCapacity, OverWindow          uint64

	Holds, Queued            int
	CapacityUsed, LossyLinks float64
	Lateness, Lag            time.Duration
}

// A Router holds what a router's tables share. After any call, Tick must be called by the time that Due says.
type Router struct {
	Transactions Coordinator
	Setbacks     Setbacks

	env     Env
	random  *rand.Rand
	shedder *heat.Shedder
	now     time.Duration

	account    liveness.Account
	capacity   capacity
	ration     heat.Ration
	pools      pools
	nodes      map[string]*node
	holds      map[holdKey]*hold
	outOfReach map[string]complaint // the latest of each of those nodes
	refreshes  int                  // under way
	agenda     agenda
	stats      Stats

	watched  []*node       // those that owe an answer, or have a queue
	nextBeat time.Duration // zero while there are none
	stirred  []*node       // to be looked at before the present event ends

	woke, slept time.Duration // the end and the length of its latest pause
}

// New returns a Router that knows no table. It gives the shedder the hints that it hears.
func New(env Env, shedder *heat.Shedder, random *rand.Rand) *Router {
	r := &Router{env: env, shedder: shedder, random: random, nodes: map[string]*node{}, holds: map[holdKey]*hold{}, outOfReach: map[string]complaint{}, Setbacks: Setbacks{}}
	r.Transactions.r = r
	return r
}

// nodeAt returns the node at an address. That opens no connection.
func (r *Router) nodeAt(address string) *node {
	n := r.nodes[address]
	if n == nil {
		n = &node{address: address, link: r.account.Add()}
		r.nodes[address] = n
	}
	return n
}

// Nodes yields the address of every node that has been heard of, in no order.
func (r *Router) Nodes(yield func(string) bool) {
	for address := range r.nodes {
		if !yield(address) {
			return
		}
	}
}

// Due says when Tick next has work, or zero for never.
func (r *Router) Due() time.Duration {
	if len(r.Transactions.ended) > 0 {
		return r.now
	}
	if len(r.agenda.items) == 0 {
		return 0
	}
	return r.agenda.items[0].at
}

// Tick does whatever is due.
func (r *Router) Tick(now time.Duration) {
	r.now = now
	for len(r.agenda.items) > 0 && r.agenda.items[0].at <= now {
		heap.Pop(&r.agenda).(appointment).do()
	}
	r.settle()
}

// at has a function called at a later time.
func (r *Router) at(when time.Duration, do func()) {
	r.agenda.serial++
	heap.Push(&r.agenda, appointment{max(when, r.now+1), r.agenda.serial, do})
}

// watch has a node looked at on every beat, for as long as it owes an answer.
func (r *Router) watch(n *node) {
	if !n.watched {
		n.watched = true
		r.watched = append(r.watched, n)
	}
	if r.nextBeat == 0 {
		r.nextBeat = r.now + beat
		r.at(r.nextBeat, r.beat)
	}
}

// notePause takes a beat that is overdue for the router's own lag, since answers wait as it does. If no router that keeps up is so late, it is a pause.
func (r *Router) notePause() {
	late := r.now - r.nextBeat
	if r.nextBeat == 0 || late <= lateBeat {
		return
	}
	if r.account.Lagged(r.now, late); late > targetDelay {
		r.woke, r.slept = r.now, late
	}
}

// unread returns for how long a request that is read now may have been waiting for that.
// Leaders must be told, or they would take all that a pause has piled up for a surge.
func (r *Router) unread() time.Duration {
	r.notePause() // on waking, requests may come before the beat
	if r.now-r.woke < min(r.slept, catchUp) {
		return r.slept
	}
	return 0
}

func (r *Router) beat() {
	r.notePause()
	if late := r.now - r.nextBeat; late > lateBeat {
		r.account.Stalled(r.now, late)
	}
	r.account.Review(r.now)
	markOutliers(r.now, r.watched, r.account.InUse())
	for i := 0; i < len(r.watched); i++ { // looking at one may add another
		r.look(r.watched[i])
	}
	r.watched = slices.DeleteFunc(r.watched, func(n *node) bool {
		n.watched = n.busy()
		return !n.watched
	})
	r.nextBeat = 0
	if len(r.watched) > 0 {
		r.watch(r.watched[0])
	}
}

// stir has a node looked at once, however often that is asked for in one event.
func (r *Router) stir(n *node) {
	if !n.stirred {
		n.stirred = true
		r.stirred = append(r.stirred, n)
	}
}

// settle ends every event. So the probes that an event gives rise to go out in one round for each node.
func (r *Router) settle() {
	r.Transactions.proceed()
	for i := 0; i < len(r.stirred); i++ {
		n := r.stirred[i]
		n.stirred = false
		r.look(n)
	}
	r.stirred = r.stirred[:0]
}

// Stats returns the router's figures.
func (r *Router) Stats(now time.Duration) Stats {
	r.account.Review(now)
	s := r.stats
	s.Holds, s.CapacityUsed, s.Lateness = len(r.holds), float64(r.capacity.taken)/places, r.account.Lateness()
	s.Lag, s.LossyLinks = r.account.Lag(now), r.account.LossyShare()
	for _, n := range r.watched {
		s.Queued += n.window.waiting()
	}
	return s
}

// An agenda is a heap of what is to be done, soonest first.
type agenda struct {
	items  []appointment
	serial uint64
}

type appointment struct {
	at     time.Duration
	serial uint64 // breaks ties
	do     func()
}

func (a *agenda) Len() int      { return len(a.items) }
func (a *agenda) Swap(i, j int) { a.items[i], a.items[j] = a.items[j], a.items[i] }
func (a *agenda) Push(x any)    { a.items = append(a.items, x.(appointment)) }

func (a *agenda) Less(i, j int) bool {
	x, y := a.items[i], a.items[j]
	return x.at < y.at || x.at == y.at && x.serial < y.serial
}

func (a *agenda) Pop() any {
	end := len(a.items) - 1
	last := a.items[end]
	a.items[end], a.items = appointment{}, a.items[:end]
	return last
}
