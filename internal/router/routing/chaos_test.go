package routing

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
)

// A chaos is a Router's Env: one table on five nodes, which do at random whatever nodes and networks can.
type chaos struct {
	t      *testing.T
	random *rand.Rand
	router *Router
	table  *Table
	now    time.Duration
	events agenda

	truth   keyspace.Map[*wire.Route]
	nodes   map[string]*chaosNode
	calm    bool
	woke    time.Duration   // from the router's latest pause
	waiting int             // requests without an answer
	logged  map[string]bool // the IDs of writes that may have reached a log
	barred  map[string]bool // and of those that were said to have had no effect

	findings map[[16]byte]wire.Finding // by wire.WriteName: Seen once it may be in a log, or Unseen once it has been denied
}

type chaosNode struct {
	delay    time.Duration // each way
	pausedTo time.Duration
	dead     bool
	lateness time.Duration
}

var chaosAddresses = []string{"a", "b", "c", "d", "e"}

func newChaos(t *testing.T, seed uint64) *chaos {
	c := &chaos{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Second, nodes: map[string]*chaosNode{}, logged: map[string]bool{}, barred: map[string]bool{}}
	c.findings = map[[16]byte]wire.Finding{}
	for _, address := range chaosAddresses {
		c.nodes[address] = &chaosNode{delay: ms}
	}
	first := route(1, keyspace.All, 1, "a", "b", "c")
	c.truth.Set(keyspace.All, first)
	c.router = New(c, heat.NewShedder(c.random.Float64), c.random)
	c.table = c.router.NewTable(1, []*wire.Route{first})
	return c
}

func (c *chaos) at(when time.Duration, do func()) {
	c.events.serial++
	heap.Push(&c.events, appointment{max(when, c.now), c.events.serial, do})
}

func (c *chaos) run(length time.Duration) {
	over := false
	for c.at(c.now+length, func() { over = true }); !over; {
		if due := c.router.Due(); due != 0 && due <= c.events.items[0].at {
			c.now = max(c.now, due)
			c.router.Tick(c.now)
		} else {
			next := heap.Pop(&c.events).(appointment)
			c.now = max(c.now, next.at)
			next.do()
		}
	}
}

func (c *chaos) upTo(most time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(most)))
}

func (c *chaos) oneIn(n int) bool { return !c.calm && c.random.IntN(n) == 0 }

func (c *chaos) anyHash() uint64 { return uint64(c.random.IntN(16)) << 60 }

func (c *chaos) Answer(to func(*wire.Reply), reply *wire.Reply) { to(reply) }

func (c *chaos) Refresh(t *Table) {
	c.at(c.now+c.upTo(50*ms), func() {
		for _, r := range c.truth.Overlapping(keyspace.All) {
			t.Learn([]*wire.Route{r})
		}
		c.router.Refreshed(c.now, t)
	})
}

// A chaosStream keeps its batches in order, as TCP does.
type chaosStream struct {
	*chaos
	stream           *Stream
	node             *chaosNode
	ids              []uint64
	due, closed      bool
	nextBatch        time.Duration
	arrives, returns time.Duration // of the last batch each way
}

func (c *chaos) Dial(s *Stream) Outbox {
	node := c.nodes[s.Address()]
	return &chaosStream{chaos: c, stream: s, node: node, nextBatch: c.now + 4*node.delay}
}

func (s *chaosStream) Put(_ queue.Flow, id uint64, _ int) (dropped []uint64) {
	s.ids = append(s.ids, id)
	if s.oneIn(100) {
		dropped, s.ids = s.ids[:1], s.ids[1:]
	}
	s.Wake()
	return dropped
}

func (s *chaosStream) Wake() {
	if !s.due {
		s.due = true
		s.at(s.nextBatch, s.sendBatch)
	}
}

func (s *chaosStream) HangUp() { s.closed = true }

func (s *chaosStream) sendBatch() {
	if s.closed {
		return
	}
	if s.node.dead || s.oneIn(300) {
		s.router.Broken(s.now, s.stream)
		return
	}
	batch, gap := s.router.Pack(s.now, s.stream, s.ids)
	s.ids, s.due, s.nextBatch = nil, false, s.now+gap
	packed := batch.CloneVT()
	s.arrives = max(s.arrives, s.now+s.node.delay, s.node.pausedTo)
	s.at(s.arrives, func() {
		if !batch.EqualVT(packed) {
			s.t.Fatalf("a batch changed while it could still be marshalled:\n%v\n%v", packed, batch)
		}
		s.serve(batch)
	})
}

func (s *chaosStream) serve(batch *wire.RequestBatch) {
	out := &wire.ReplyBatch{EchoNs: batch.StampNs, LatenessNs: int64(s.node.lateness)}
	for _, req := range batch.Requests {
		if reply := s.decide(req); reply != nil {
			reply.Id = req.Id
			out.Replies = append(out.Replies, reply)
		}
	}
	if s.oneIn(50) {
		out.Hints = []*wire.HeatHint{{Table: 1, Hash: s.anyHash(), Heat: 100}}
	}
	if batch.Ping || len(out.Replies) > 0 {
		s.returns = max(s.returns, s.now+s.node.delay)
		s.at(s.returns, func() { s.router.Receive(s.now, s.stream, out) })
	}
}

// decide returns nil for a request that is never answered.
func (s *chaosStream) decide(req *wire.Request) *wire.Reply {
	r, _ := s.truth.Get(req.Hash)
	switch self := uint64(s.stream.Address()[0]); {
	case r.Desc.Member(self) == nil:
		return &wire.Reply{Status: wire.Reply_MISADDRESSED}
	case r.Leader != self:
		return &wire.Reply{Status: wire.Reply_MISADDRESSED, Routes: []*wire.Route{r}}
	case req.Kind == wire.Request_PROBE:
		return &wire.Reply{Status: done, Routes: []*wire.Route{r}}
	case s.oneIn(10):
		return overBudget.CloneVT()
	case req.Kind == wire.Request_INQUIRY:
		return s.inquire(req)
	}
	if id, name := string(req.RequestId), wire.WriteName(req.Key, req.RequestId); req.Kind == wire.Request_WRITE {
		if finding, known := s.findings[name]; known && finding == wire.Unseen {
			return busy.CloneVT()
		}
		s.logged[id], s.findings[name] = true, wire.Seen
		if s.barred[id] {
			s.t.Fatalf("write %s reached a log after it was refused", id)
		}
	}
	switch {
	case s.oneIn(50):
		return nil
	case s.oneIn(50):
		return &wire.Reply{Status: unknown}
	case req.Kind == wire.Request_GET && req.Hash == 0:
		return &wire.Reply{Status: done, GatherNs: int64(5 * ms), Readers: req.Readers}
	}
	return &wire.Reply{Status: done}
}

// inquire denies the writes that are in no log.
func (c *chaos) inquire(req *wire.Request) *wire.Reply {
	reply := &wire.Reply{Status: done}
	for _, name := range wire.Inquired(req.Body) {
		if _, known := c.findings[name]; !known {
			c.findings[name] = wire.Unseen
		}
		reply.Body = append(reply.Body, c.findings[name])
	}
	return reply
}

// request sends one, and checks its answer.
func (c *chaos) request(hash uint64, patience time.Duration) {
	req, sent, deadline, answered := &wire.Request{Hash: hash}, c.now, c.now+patience, false
	id, write, calm := fmt.Sprintf("%x", c.random.Uint64()), c.random.IntN(2) == 0, c.calm
	if write {
		req.Kind, req.RequestId = wire.Request_WRITE, []byte(id)
	}
	c.waiting++
	c.router.Send(c.now, c.table, req, deadline, nil, func(reply *wire.Reply) {
		switch {
		case answered:
			c.t.Fatal("a request was answered twice")
		case c.now > deadline && !(c.woke > sent && c.now <= c.woke+wakingTakes):
			c.t.Fatalf("a request of %v was answered at %v, %v after its deadline: %v. The router last woke at %v", sent, c.now, c.now-deadline, reply, c.woke)
		case reply.Status != done && calm:
			c.t.Fatalf("long after the last fault, a request got %v", reply)
		case reply.Status == refused && c.logged[id]:
			c.t.Fatalf("write %s may be in a log, and got %v", id, reply)
		case reply.Status != done && reply.Status != refused && (reply.Status != unknown || !write):
			c.t.Fatalf("a request got %v", reply)
		}
		answered, c.barred[id] = true, reply.Status == refused
		c.waiting--
	})
}

func (c *chaos) inflictFault() {
	node := c.nodes[chaosAddresses[c.random.IntN(len(chaosAddresses))]]
	hash := c.anyHash()
	old, _ := c.truth.Get(hash)
	switch c.random.IntN(9) {
	case 0:
		node.dead = !node.dead
	case 1:
		node.pausedTo = c.now + c.upTo(3*time.Second)
	case 2:
		node.delay, node.lateness = ms+c.upTo(400*ms), c.upTo(200*ms)
	case 3:
		delay := ms + c.upTo(400*ms)
		for _, n := range c.nodes {
			n.delay = delay
		}
	case 4:
		for _, n := range c.nodes {
			*n = chaosNode{delay: ms}
		}
	case 5:
		c.truth.Set(old.Desc.Range(), &wire.Route{Desc: old.Desc, Term: old.Term + 1})
	case 6:
		c.elect(old)
	case 7: // a split, or a move of all three replicas
		pieces := []keyspace.Range{old.Desc.Range()}
		if hash > old.Desc.First {
			pieces = old.Desc.Range().Cut([]uint64{hash})
		}
		for _, r := range pieces {
			i := c.random.IntN(3)
			c.truth.Set(r, route(r.First+1, r, old.Desc.Generation+1, chaosAddresses[i:i+3]...))
		}
	case 8:
		for range 300 {
			c.request(c.anyHash(), 4*time.Second)
		}
	}
}

// wakingTakes is how soon after a pause the router must have answered the requests whose deadlines it slept through.
const wakingTakes = reviewGap + beat

// pauseRouter stops the router for up to twice as long as a stream may be idle. As it wakes,
// requests and what the nodes have sent come before its timer or after it, in any order.
func (c *chaos) pauseRouter() {
	c.now += c.upTo(2 * idleAfter)
	c.woke = c.now
	for range c.random.IntN(20) {
		if c.random.IntN(2) == 0 && c.events.Len() > 0 && c.events.items[0].at <= c.now {
			heap.Pop(&c.events).(appointment).do()
		} else {
			c.request(c.anyHash(), 4*time.Second)
		}
	}
}

func (c *chaos) elect(old *wire.Route) {
	c.truth.Set(old.Desc.Range(), &wire.Route{Desc: old.Desc, Leader: old.Desc.Members[c.random.IntN(3)].Replica, Term: old.Term + 1})
}

// Every request is answered once, truthfully and in time. After the faults all are served, and then nothing is left behind.
func TestNoFaultLeavesARequestOrTheRouterInTheWrongState(t *testing.T) {
	runChaos(t, (*chaos).inflictFault)
}

func TestNoPauseOfTheRouterLeavesARequestOrItselfInTheWrongState(t *testing.T) {
	runChaos(t, func(c *chaos) {
		if c.oneIn(5) {
			c.pauseRouter()
		} else {
			c.inflictFault()
		}
	})
}

func runChaos(t *testing.T, inflictFault func(*chaos)) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newChaos(t, seed)
			for range 3000 {
				if c.oneIn(60) {
					inflictFault(c)
				}
				c.request(c.anyHash(), c.upTo(5*time.Second))
				c.run(c.upTo(10 * ms))
			}

			for _, n := range c.nodes {
				*n = chaosNode{delay: ms}
			}
			for i := range uint64(16) {
				old, _ := c.truth.Get(i << 60)
				c.elect(old)
			}
			c.calm = true
			c.run(10 * time.Second)
			for range 300 {
				c.request(c.anyHash(), 4*time.Second)
				c.run(c.upTo(10 * ms))
			}
			c.run(time.Second)
			if s := c.router.Stats(c.now); c.waiting != 0 || s.Holds != 0 || s.Queued != 0 || s.CapacityUsed != 0 || s.Lateness != 0 {
				t.Errorf("%d requests are unanswered, and the router has %+v", c.waiting, s)
			}
			for _, n := range c.router.nodes {
				if n.probes.underWay != 0 || len(n.probes.waiting) != 0 || n.stream != nil && (n.stream.hot != 0 || n.stream.parked != 0 || n.stream.yielding != 0 || len(n.stream.tries) != 0) {
					t.Errorf("node %s has %+v and %+v", n.address, n.probes, n.stream)
				}
			}
			c.run(idleAfter + time.Minute)
			if c.router.Due() != 0 || c.router.refreshes != 0 {
				t.Errorf("an idle router has %d appointments and %d refreshes", c.router.agenda.Len(), c.router.refreshes)
			}
		})
	}
}
