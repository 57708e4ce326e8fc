package routing

import (
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
)

// A pausedEnv has one healthy node. Its streams move only when they are told to.
type pausedEnv struct {
	router  *Router
	streams []*pausedStream
}

type pausedStream struct {
	stream *Stream
	ids    []uint64
	sent   []*wire.Request
	closed bool
}

func (e *pausedEnv) Dial(s *Stream) Outbox {
	e.streams = append(e.streams, &pausedStream{stream: s})
	return e.streams[len(e.streams)-1]
}
func (e *pausedEnv) Refresh(*Table)                                 {}
func (e *pausedEnv) Answer(to func(*wire.Reply), reply *wire.Reply) { to(reply) }

func (s *pausedStream) Put(_ queue.Flow, id uint64, _ int) []uint64 {
	s.ids = append(s.ids, id)
	return nil
}
func (s *pausedStream) Wake()   {}
func (s *pausedStream) HangUp() { s.closed = true }

func (e *pausedEnv) sendBatches(now time.Duration) {
	for _, s := range e.streams {
		if !s.closed && len(s.ids) > 0 {
			batch, _ := e.router.Pack(now, s.stream, s.ids)
			s.ids, s.sent = nil, append(s.sent, batch.Requests...)
		}
	}
}

func (e *pausedEnv) deliverReplies(now time.Duration) {
	for _, s := range e.streams {
		batch := &wire.ReplyBatch{}
		for _, req := range s.sent {
			batch.Replies = append(batch.Replies, &wire.Reply{Id: req.Id, Status: wire.Reply_DONE})
		}
		if s.sent = nil; !s.closed && len(batch.Replies) > 0 {
			e.router.Receive(now, s.stream, batch)
		}
	}
}

// A router is paused for longer than idleAfter with one try under way. As it wakes it reads a request
// before its timer has run, which Router.unread allows for. The timer must not take the stream for idle.
func TestARequestThatFollowsALongPauseIsAnswered(t *testing.T) {
	e, random, now := &pausedEnv{}, rand.New(rand.NewPCG(1, 1)), time.Second
	e.router = New(e, heat.NewShedder(random.Float64), random)
	table := e.router.NewTable(1, []*wire.Route{route(1, keyspace.All, 1, "a")})
	answered := map[string]bool{}
	write := func(id string) {
		req := &wire.Request{Kind: wire.Request_WRITE, RequestId: []byte(id)}
		e.router.Send(now, table, req, now+4*time.Second, nil, func(*wire.Reply) { answered[id] = true })
		e.sendBatches(now)
	}

	write("before")
	now += idleAfter + time.Second
	write("after")
	for end := now + time.Minute; now < end; now += ms {
		e.router.Tick(now)
		e.deliverReplies(now)
		e.sendBatches(now)
	}
	if !answered["before"] || !answered["after"] {
		t.Errorf("a minute after the pause only these have been answered: %v. The router has %+v", answered, e.router.Stats(now))
	}
}

// Were a probe dropped with the stream, its round would never end, and the router would never again ask that node who leads.
func TestARouterStillFindsLeadersAfterALongPause(t *testing.T) {
	e, random, now := &pausedEnv{}, rand.New(rand.NewPCG(1, 1)), time.Second
	e.router = New(e, heat.NewShedder(random.Float64), random)
	electing := route(2, keyspace.All, 1, "a")
	electing.Leader = 0
	led, sought := e.router.NewTable(1, []*wire.Route{route(1, keyspace.All, 1, "a")}), e.router.NewTable(2, []*wire.Route{electing})
	read := func(table *Table, answer func(*wire.Reply)) {
		e.router.Send(now, table, &wire.Request{Kind: wire.Request_GET}, now+4*time.Second, nil, answer)
		e.sendBatches(now)
	}
	run := func(length time.Duration) {
		for end := now + length; now < end; now += ms {
			e.router.Tick(now)
			e.deliverReplies(now)
			e.sendBatches(now)
		}
	}

	read(led, func(*wire.Reply) {})
	now += idleAfter + time.Second
	read(led, func(*wire.Reply) {})
	read(sought, func(*wire.Reply) {})
	run(time.Minute)

	var got *wire.Reply
	read(sought, func(reply *wire.Reply) { got = reply })
	if run(5 * time.Second); got.GetStatus() != wire.Reply_DONE || got == nil {
		t.Errorf("a minute after the pause, with its leader answering all that it is sent, a read got: %v", got)
	}
}
