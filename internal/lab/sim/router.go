package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/intake"
	"heatsink/internal/router/routing"
	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/outbox"
	"heatsink/internal/rpc/wire"
)

// As in packages dynamo and link.
const requestTimeout, connectTimeout = 4 * time.Second, 3 * time.Second

// A router is a routing.Router and its Env: what package dispatch does with goroutines, done with events.
type router struct {
	*host
	w       *world
	core    *routing.Router
	shedder *heat.Shedder
	tables  map[*table]*routing.Table
	alarm   time.Duration

	tries        []*try // that its death would end
	paused, dead bool
	deferred     []func() // until the pause ends
}

// run calls f, but not while the router is paused.
func (r *router) run(f func()) {
	if r.paused {
		r.deferred = append(r.deferred, f)
	} else {
		f()
	}
}

func (r *router) after(d time.Duration, f func()) { r.w.after(d, func() { r.run(f) }) }

// pause holds back the router's timers, requests and replies. Pauses must not overlap.
func (r *router) pause() (resume func()) {
	r.paused = true
	return func() {
		deferred := r.deferred
		r.paused, r.deferred = false, nil
		for _, f := range deferred {
			f()
		}
	}
}

func newRouter(w *world, index int) *router {
	r := &router{host: newHost(fmt.Sprint("r", index), w.RouterLink), w: w, shedder: heat.NewShedder(w.rng.Float64), tables: map[*table]*routing.Table{}}
	r.core = routing.New(r, r.shedder, rand.New(rand.NewPCG(w.id(), 0)))
	r.core.Transactions.Gate = w.level
	w.every(func() time.Duration { return reportEvery }, func() bool { r.report(); return !r.dead })
	return r
}

// report tells control the only part of a router's report that it acts on.
func (r *router) report() {
	report := &wire.MemberReport{Member: &wire.Process{Address: r.address}, OutOfReach: r.core.OutOfReach(), BadLinks: r.core.BadLinks()}
	if len(report.OutOfReach) == 0 {
		return
	}
	c := r.w.control
	r.w.call(r.host, c.host, callTimeout, func(answer func(bytes int)) {
		c.ReportMember(c.now(), report)
		answer(0)
	}, func(bool) {})
}

// now is never zero, which to a router means never.
func (r *router) now() time.Duration { return r.w.now + time.Second }

// setAlarm follows every call of the core.
func (r *router) setAlarm() {
	due := r.core.Due()
	if due == 0 || r.alarm != 0 && r.alarm <= due {
		return
	}
	r.alarm = due
	r.after(due-r.now(), func() {
		if r.alarm == due {
			r.alarm = 0
			r.core.Tick(r.now())
			r.setAlarm()
		}
	})
}

// fate is asked once for each request, as it arrives.
func (r *router) fate(t *table, req *wire.Request) heat.Fate {
	if req.Bannable() && r.shedder.HasBans(r.now(), t.id, req.Hash) {
		fate := r.shedder.ShedWrite(r.now(), req)
		if fate == heat.Denied {
			r.w.counts["throttled unasked"]++
		}
		return fate
	} else if r.shedder.Shed(r.now(), t.id, req.Hash, req.Key, req.Kind == wire.Request_WRITE) {
		return heat.Doubted
	}
	return heat.Sent
}

// ways are those in which a router deals with a request, by its fate.
var ways = [...]func(caller, *table, *wire.Request, func(*wire.Reply)){heat.Sent: caller.send, heat.Doubted: caller.shed, heat.Denied: caller.throttle}

// A caller is a router as one client has it.
type caller struct {
	*router
	gone func() bool // nil if the client waits for its answer
}

func (r caller) send(t *table, req *wire.Request, answer func(*wire.Reply)) {
	r.sendBy(r.now()+requestTimeout, t, req, answer)
}

func (r *router) open(t *table) *routing.Table {
	if r.tables[t] == nil {
		known := t.routes.all()
		if known == nil { // only a router that had opened the table before the catalog went back could have it now
			known = t.forgotten
		}
		r.tables[t] = r.core.NewTable(t.id, known)
		r.tables[t].Handle = t
	}
	return r.tables[t]
}

func (r caller) markIfAnnounced(t *table, req *wire.Request) {
	req.Announced = t.event != nil && t.event.Names(r.w.wallMs(), req)
}

func (r caller) sendBy(deadline time.Duration, t *table, req *wire.Request, answer func(*wire.Reply)) {
	r.markIfAnnounced(t, req)
	r.core.Send(r.now(), r.open(t), req, deadline, r.gone, answer)
	r.setAlarm()
}

func (caller) throttle(_ *table, _ *wire.Request, answer func(*wire.Reply)) { answer(routing.Shed()) }

// shed refuses a request as package dynamo does: at once, unless it is a write that has an ID.
func (r caller) shed(t *table, req *wire.Request, answer func(*wire.Reply)) {
	if !req.MayRepeat {
		r.throttle(t, req, answer)
		return
	}
	deadline := r.now() + requestTimeout
	r.sendBy(deadline, t, wire.InquiryAbout(req), func(reply *wire.Reply) {
		if req.Retry = reply.Status == wire.Reply_DONE; req.Retry {
			r.sendBy(deadline, t, req, answer)
		} else {
			answer(reply)
		}
	})
}

func (r *router) Answer(to func(*wire.Reply), reply *wire.Reply) { r.w.soon(func() { to(reply) }) }

func (r *router) Refresh(t *routing.Table) {
	const catalogTimeout = time.Second
	var routes []*wire.Route
	r.w.call(r.host, r.w.control.host, catalogTimeout, func(answer func(bytes int)) {
		known := &wire.TableRoutes{Routes: t.Handle.(*table).routes.all()}
		routes = known.Routes
		answer(known.SizeVT())
	}, func(ok bool) {
		r.run(func() {
			if ok {
				t.Learn(routes)
			}
			r.core.Refreshed(r.now(), t)
			r.setAlarm()
		})
	})
}

// A stream is a router's connection to a node, and its routing.Outbox.
type stream struct {
	sender[uint64]
	router   *router
	state    *routing.Stream
	back     *connection
	ordinary map[uint64]bool // the tries that are in the queue as ordinary keys'
	process  *process        // that accepted it
	unheard  bool            // the machine has lost its power

	// The node's end:
	replies  sender[*wire.Reply]
	echo     intake.Echo
	witness  intake.Witness
	inquirer intake.Inquirer
	ranks    heat.Allowance
	cursor   uint64 // in its hints
	bans     heat.BanFeed
}

func (r *router) Dial(state *routing.Stream) routing.Outbox {
	w, m := r.w, r.w.machine(state.Address())
	s := &stream{router: r, ordinary: map[uint64]bool{}, state: state, back: w.network.connect(m.host, r.host, replies)}
	s.queue, s.conn, s.pack = outbox.New[uint64](outbox.Requests), w.network.connect(r.host, m.host, requests), s.packRequests
	s.conn.back, s.back.back = s.back, s.conn
	s.run = r.run
	s.due = true // until it is open
	open := false
	w.after(connectTimeout, func() {
		if !open {
			s.fail(false)
		}
	})
	s.roundTrip(m, func() { // for TCP, and another for TLS
		s.roundTrip(m, func() {
			open = true
			s.flush()
		})
	})
	return s
}

func (s *stream) roundTrip(m *machine, then func()) {
	s.conn.write(write{bytes: frameBytes, lose: s.fail, arrive: func() {
		if s.process == nil && m.process != nil {
			s.accept(m.process)
		}
		s.atNode(m, func() { s.back.write(write{bytes: frameBytes, lose: s.fail, arrive: then}) })
	}})
}

func (s *stream) accept(p *process) {
	s.process = p
	s.replies = sender[*wire.Reply]{queue: outbox.New[*wire.Reply](outbox.Replies), conn: s.back, run: p.run, pack: s.packReplies}
	p.streams = append(p.streams, s)
}

// atNode has the node take what has arrived. If its process has gone, the machine resets the
// connection. One without power can't, until it is back and the data has been sent again.
func (s *stream) atNode(m *machine, take func()) {
	switch {
	case s.process != nil && !s.process.ended:
		s.process.run(take)
	case !m.dark:
		s.reset()
	case !s.unheard:
		s.unheard = true
		s.retransmit(m, firstRetransmission)
	}
}

func (s *stream) retransmit(m *machine, after time.Duration) {
	s.router.w.after(after, func() {
		if !m.dark {
			s.reset()
		} else if !s.closed {
			s.retransmit(m, min(2*after, liveness.LongestRetransmission))
		}
	})
}

func (s *stream) reset() { s.back.write(write{lose: s.fail, arrive: func() { s.fail(false) }}) }

func (s *stream) fail(bool) {
	r := s.router
	r.after(r.w.network.latency(), func() {
		r.core.Broken(r.now(), s.state)
		r.setAlarm()
	})
}

func (s *stream) Put(flow queue.Flow, id uint64, size int) (dropped []uint64) {
	if !flow.Hot {
		s.ordinary[id] = true
	}
	return s.sender.Put(flow, id, size)
}

// HangUp leaves what the socket holds to arrive, however late.
func (s *stream) HangUp() { s.closed = true }

func (s *stream) packRequests(ids []uint64, large bool) (write, time.Duration) {
	r := s.router
	batch, gap := r.core.Pack(r.now(), s.state, ids)
	r.setAlarm()
	for _, req := range batch.Requests {
		if req.PaysFirst() && s.ordinary[req.Id] {
			r.w.breach(HotKeysYield, "%s queued one for %s as ordinary", r.address, s.state.Address())
		}
	}
	for _, id := range ids {
		delete(s.ordinary, id)
	}
	batch.TellLosses(s.conn.takeLosses())
	batch = batch.CloneVT() // as a socket would
	if large {
		batch.SentNs, batch.StampNs = batch.StampNs, 0
	}
	arrive := func() { s.atNode(s.process.machine, func() { s.takeRequests(batch) }) }
	return write{bytes: frameBytes + batch.SizeVT(), arrive: arrive, lose: s.fail}, gap
}

func (s *stream) takeRequests(batch *wire.RequestBatch) {
	p := s.process
	s.echo.Hear(p.now(), batch)
	s.ranks.Earn(p.now(), batch)
	p.witnesses.Hear(p.now(), &s.witness, batch)
	p.ration.Hear(p.now(), &s.inquirer, batch)
	s.bans.Hear(p.now(), batch)
	p.echoed = max(p.echoed, time.Duration(batch.EchoNs))
	if batch.Ping && !p.tracker.Stuck() {
		s.replies.Wake()
	}
	for _, notice := range batch.Notices {
		k := p.workerOf(notice.Table)
		k.post(func() { k.shard.Notice(k.now(), notice) })
	}
	for i, req := range batch.Requests {
		if i == 0 {
			p.workerOf(req.Table).spend(batchCost)
		}
		p.offer(req, s.reply)
	}
}

func (s *stream) reply(reply *wire.Reply, flow queue.Flow) {
	reply.OwnNs += 2 * int64(s.process.lastSync)
	s.process.ambient.Count(reply, flow)
	if dropped := s.replies.Put(flow, reply, intake.ReplySize(reply)); len(dropped) > 0 {
		s.replies.closed = true
		s.reset()
	}
}

func (s *stream) packReplies(queued []*wire.Reply, large bool) (write, time.Duration) {
	p, r := s.process, s.router
	batch := &wire.ReplyBatch{Replies: queued, GapNs: int64(p.gap()), LatenessNs: int64(p.tracker.Lateness())}
	gap := p.gap()
	if !large {
		gap = max(gap, s.echo.Stamp(p.now(), batch))
		p.witnesses.Lost(s.back.takeLosses())
		p.witnesses.Tell(batch)
		p.ration.Tell(batch)
		batch.Hints = s.ranks.Spend(p.hints.Since(p.now(), &s.cursor))
		batch.Bans = s.bans.Take(p.now(), &p.hints.Bans)
	}
	p.sent(batch.SizeVT())
	return write{bytes: frameBytes + batch.SizeVT(), lose: s.fail, arrive: func() {
		r.run(func() {
			r.core.Receive(r.now(), s.state, batch)
			r.setAlarm()
		})
	}}, gap
}
