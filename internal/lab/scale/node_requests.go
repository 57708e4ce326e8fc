package scale

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
)

// A Manner is how the stand-in nodes answer routers.
type Manner struct {
	Delay    time.Duration `help:"The least round trip to a node." default:"2ms"`
	Jitter   time.Duration `help:"The mean of a random extra on each round trip."`
	Service  time.Duration `help:"The mean time that a request takes in its node, whatever the load."`
	Lateness time.Duration `help:"How late the nodes say that they are."`
	Ranks    int           `help:"Ranks of keys that all the nodes together offer each router a second."`
	Capacity int           `help:"Requests a second that each node can serve, in order of arrival (default: any number)."`
}

// value is in every item that is written or read.
var value = strings.Repeat("x", 500)

var readResult = sync.OnceValue(func() []byte {
	it, _ := item.ParseItem(fmt.Appendf(nil, `{"pk":{"S":"player-00000000"},"v":{"S":"%s"}}`, value)) // it is valid
	encoded, _ := (&wire.ReadResult{Items: [][]byte{it}, Bytes: uint32(it.Size())}).MarshalVT()       // generated code, which can't fail
	return encoded
})

// delayed holds work for the millisecond in which it is due. One goroutine does it all, which is far cheaper than a timer each.
type delayed struct {
	mu    sync.Mutex
	slots [4096][]func()
	at    int // the last that was done, in milliseconds since the world began
}

// after returns the millisecond that it has chosen, which is no earlier than notBefore.
func (d *delayed) after(wait time.Duration, notBefore int, do func()) (slot int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	slot = max(notBefore, d.at+1+min(int((wait+rand.N(time.Millisecond))/time.Millisecond), len(d.slots)/2))
	d.slots[slot%len(d.slots)] = append(d.slots[slot%len(d.slots)], do)
	return slot
}

func (d *delayed) run(ctx context.Context, now func() time.Duration) {
	for tick := time.Tick(time.Millisecond); ctx.Err() == nil; <-tick {
		for until := int(now() / time.Millisecond); d.at < until; {
			d.mu.Lock()
			d.at++
			due := d.slots[d.at%len(d.slots)]
			d.slots[d.at%len(d.slots)] = nil
			d.mu.Unlock()
			for _, do := range due {
				do()
			}
		}
	}
}

func exponential(mean time.Duration) time.Duration {
	return time.Duration(rand.ExpFloat64() * float64(mean))
}

// A session is one router's stream to a node. Only the goroutine of the world's delayed work uses it.
type session struct {
	node        *node
	stream      link.Stream[wire.ReplyBatch, wire.RequestBatch]
	cursor      uint64 // in the node's hints
	ranks       heat.Allowance
	echo, heard time.Duration
	busyUntil   time.Duration // see Manner.Capacity
}

// serve puts the network's whole round trip on the way in, where a stream keeps its order.
func (n *node) serve(ctx context.Context, stream link.Stream[wire.ReplyBatch, wire.RequestBatch]) error {
	s := &session{node: n, stream: stream}
	for slot := 0; ; {
		batch, err := stream.Recv()
		if err == nil {
			err = n.thaw(ctx)
		}
		if err != nil {
			return err
		}
		m := n.world.manner.Load()
		slot = n.world.delayed.after(m.Delay+exponential(m.Jitter), slot, func() { s.take(batch) })
	}
}

// take gives each request its own time in the node.
func (s *session) take(batch *wire.RequestBatch) {
	w := s.node.world
	s.echo, s.heard = time.Duration(batch.StampNs), w.now()
	s.ranks.Earn(s.heard, batch)
	var atOnce []*wire.Reply
	w.mu.RLock()
	for _, request := range batch.Requests {
		if reply, took := s.node.answer(request), s.timeFor(request); took == 0 {
			atOnce = append(atOnce, reply)
		} else {
			w.delayed.after(took, 0, func() { s.send(reply) })
		}
	}
	w.mu.RUnlock()
	if len(atOnce) > 0 || batch.Ping {
		s.send(atOnce...)
	}
}

// timeFor draws the time that a request spends in the node.
func (s *session) timeFor(request *wire.Request) time.Duration {
	if request.Kind == wire.Request_PROBE {
		return 0
	}
	m := s.node.world.manner.Load()
	if s.busyUntil = max(s.busyUntil, s.heard); m.Capacity > 0 {
		s.busyUntil += time.Second / time.Duration(m.Capacity)
	}
	return s.busyUntil - s.heard + exponential(m.Service/2) + exponential(m.Service/2)
}

func (s *session) send(replies ...*wire.Reply) {
	now := s.node.world.now()
	batch := &wire.ReplyBatch{
		Replies: replies, StampNs: int64(now), EchoNs: int64(s.echo), HeldNs: int64(now - s.heard),
		LatenessNs: int64(s.node.world.manner.Load().Lateness), Hints: s.ranks.Spend(s.node.hints.Since(now, &s.cursor)),
	}
	if s.echo = 0; !s.node.frozen.Load() {
		_ = s.stream.Send(batch) // the next Recv fails too
	}
}

func (n *node) answer(request *wire.Request) *wire.Reply {
	reply, p := &wire.Reply{Id: request.Id, Status: wire.Reply_MISADDRESSED}, n.world.find(request.Table, request.Hash)
	if !n.held[p] {
		return reply
	}
	leads := n.leads(p)
	if !leads || request.Kind == wire.Request_PROBE || request.Generation != p.route.Desc.Generation {
		reply.Routes = []*wire.Route{p.route}
	}
	if leads {
		reply.Status, reply.Partition, reply.Units = wire.Reply_DONE, p.route.Desc.Id, 1
		if request.Kind == wire.Request_GET {
			reply.Body = readResult()
		}
		if request.Timed {
			reply.Timing = new(wire.Timing)
		}
	}
	return reply
}

// postRanks has the leaders rank keys, as they do while requests wait at any router.
func (w *world) postRanks() {
	const inHint, postsInSecond, rank = 8, 100, 8
	for tick := time.Tick(time.Second / postsInSecond); w.ctx.Err() == nil; <-tick {
		for range w.manner.Load().Ranks / postsInSecond / inHint {
			hint := &wire.HeatHint{Table: rand.Uint64N(1000)}
			for range inHint {
				hint.Ranks = append(binary.LittleEndian.AppendUint32(hint.Ranks, rand.Uint32()), rank)
			}
			w.nodes[rand.IntN(len(w.nodes))].hints.Post(w.now(), hint)
		}
	}
}
