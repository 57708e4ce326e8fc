package dispatch

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
)

const (
	// idleAfter closes a stream that carries nothing, so that connections follow traffic.
	idleAfter = 5 * time.Minute
	// redialGap spaces the attempts on a node that refuses them, however many partitions ask.
	redialGap = 20 * time.Millisecond
	// A request that is overdue rouses its partition. One on each stream in a rouseGap adds nothing to an overload.
	overdue, rouseGap = 200 * time.Millisecond, time.Second
)

// outboxLimits allow for a node that stalls until it is shunned, at full speed.
// A batch is small so that a cold request never waits long behind hot ones.
var outboxLimits = link.Limits{Count: 16 << 10, Bytes: 64 << 20, BatchBytes: 256 << 10}

var (
	errIdle   = errors.New("idle")
	errSilent = errors.New("silent")
)

// A node is a storage node's address, and the stream to it if there is one.
type node struct {
	*Dispatcher
	address string
	// shunned is set by a failure or a silence, and cleared by any word from the node.
	// Meanwhile it is sent only probes.
	shunned atomic.Bool

	mu        sync.Mutex // also guards conn's fields
	conn      *conn
	nextDial  time.Time
	shunnedAt time.Time
}

// A conn is one stream, from dialling to failure.
type conn struct {
	// The outbox holds IDs, not calls, so a call can be taken back while it is queued.
	outbox *link.Outbox[uint64]
	cancel context.CancelFunc
	gap    atomic.Int64 // what the node last asked for between batches

	pending  map[uint64]*call
	lastID   uint64
	ping     bool // one is to be sent
	open     bool
	heard    bool // since the last beat
	silence  silence
	roused   time.Time
	reviewAt time.Time // no pending call is due before this
	timer    *time.Timer
	beating  bool // otherwise the timer runs to idleAfter
}

// exchange makes one try on this node, and returns by the beat after the call's deadline.
func (n *node) exchange(c *call) *wire.Reply {
	if reply := n.enqueue(c); reply != nil {
		return reply
	}
	return <-c.done
}

func (n *node) enqueue(c *call) (failure *wire.Reply) {
	req := c.req
	if n.shunned.Load() && req.Kind != wire.Request_PROBE {
		return unsent
	}
	waited := time.Since(c.began)
	req.WaitedMs, req.TimeoutMs = uint32(waited.Milliseconds()), uint32(max((c.deadline.Sub(c.began)-waited).Milliseconds(), 1))
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.conn == nil && !n.dial() {
		return unsent
	}
	s := n.conn
	if c.hot() && s.silence >= hotRecallAt {
		return unsent
	}
	s.lastID++
	req.Id, c.sent = s.lastID, false
	s.pending[req.Id] = c
	s.reviewBy(c)
	for _, id := range s.outbox.Put(queue.Flow{ID: req.Table, Hot: c.hot()}, req.Id, size(req)) {
		s.end(id, busy)
	}
	if !s.beating {
		s.beating = true
		s.timer.Reset(beat)
	}
	return nil
}

func (n *node) dial() bool {
	if time.Now().Before(n.nextDial) {
		return false
	}
	ctx, cancel := context.WithCancel(n.ctx)
	s := &conn{outbox: link.NewOutbox[uint64](outboxLimits), cancel: cancel, pending: map[uint64]*call{}}
	s.timer = time.AfterFunc(idleAfter, func() { n.look(s) })
	n.conn = s
	go func() { n.hangUp(s, n.serve(ctx, s)) }()
	return true
}

// serve opens the stream and receives from it until it fails.
func (n *node) serve(ctx context.Context, s *conn) error {
	stream, err := n.network.Open(ctx, n.address)
	if err != nil {
		return err
	}
	n.metrics.streams.Inc()
	defer n.metrics.streams.Dec()
	n.mu.Lock()
	s.open = true
	n.mu.Unlock()
	go n.send(s, stream)
	go n.sendLarge(ctx, s, stream)
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		s.gap.Store(batch.GapNs)
		n.shedder.Hear(n.now(), batch.Hints) // before the replies, whose clients may be back at once
		n.deliver(s, batch.Replies)
	}
}

func (n *node) send(s *conn, stream Stream) {
	var ids []uint64
	for open := true; ; {
		if ids, open = s.outbox.Take(ids[:0]); !open {
			return
		}
		if err := stream.Send(n.pack(s, ids)); err != nil {
			n.hangUp(s, err)
			return
		}
		s.outbox.Linger(time.Duration(s.gap.Load()))
	}
}

func (n *node) sendLarge(ctx context.Context, s *conn, stream Stream) {
	if err := s.outbox.SendLarge(ctx, func(ids []uint64) error { return stream.Send(n.pack(s, ids)) }); err != nil {
		n.hangUp(s, err)
	}
}

// pack makes a batch of the calls that are still wanted. From here on they may have been sent.
func (n *node) pack(s *conn, ids []uint64) *wire.RequestBatch {
	batch := &wire.RequestBatch{Requests: make([]*wire.Request, 0, len(ids))}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, id := range ids {
		if c := s.pending[id]; c != nil {
			c.sent = true
			batch.Requests = append(batch.Requests, c.req)
		}
	}
	if s.ping {
		batch.Ping, s.ping = 1, false
	}
	return batch
}

func (n *node) deliver(s *conn, replies []*wire.Reply) {
	n.hear(s)
	for _, reply := range replies {
		switch c := n.claim(s, reply.Id); {
		case c == nil:
		case c.unattended:
			c.table.resume(c, reply)
		default:
			c.done <- reply
		}
	}
}

func (n *node) hear(s *conn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	s.heard = true
	if n.conn == s && n.shunned.Load() {
		n.shunned.Store(false)
		slog.Info("node answers again", "node", n.address)
	}
}

// claim ends a call's loan to the stream, unless it has been recalled.
func (n *node) claim(s *conn, id uint64) *call {
	n.mu.Lock()
	defer n.mu.Unlock()
	c := s.pending[id]
	delete(s.pending, id)
	return c
}

// look runs on each beat of a stream in use, and once more when it has been idle for long.
func (n *node) look(s *conn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.conn != s {
		return
	}
	if !s.beating {
		n.hangUpLocked(s, errIdle)
		return
	}
	s.silence, s.heard = s.silence.next(s.heard, len(s.pending) > 0), false
	switch {
	case s.silence == pingAt:
		s.ping = true
		s.outbox.Wake()
	case s.silence == shunAt:
		n.shun(errSilent)
	case s.silence >= hangUpAt && s.open: // dialling has a timeout of its own
		n.hangUpLocked(s, errSilent)
		return
	}
	// No hot call joins once the silence has reached hotRecallAt.
	if now := time.Now(); s.silence == hotRecallAt || s.silence >= recallAt || !now.Before(s.reviewAt) {
		s.review(now)
	}
	if s.beating = len(s.pending) > 0 || s.silence > 0; s.beating {
		s.timer.Reset(beat)
	} else {
		s.timer.Reset(idleAfter)
	}
}

// review recalls the tries that have waited too long. There may be tens of thousands to go through,
// while nothing can be sent to the node or heard from it, so it is done only when some may be due.
func (s *conn) review(now time.Time) {
	s.reviewAt = now.Add(idleAfter)
	for id, c := range s.pending {
		if s.silence >= recallAt || c.hot() && s.silence >= hotRecallAt || !now.Before(c.deadline) {
			s.recall(id, c)
			continue
		}
		if c.table != nil && !now.Before(s.rouseAt(c)) {
			s.roused = now
			go c.table.rouse(c.req.Hash)
		}
		s.reviewBy(c)
	}
}

// reviewBy makes sure of a review by the time that the call needs one.
func (s *conn) reviewBy(c *call) {
	for _, due := range [...]time.Time{c.deadline, s.rouseAt(c)} {
		if due.Before(s.reviewAt) {
			s.reviewAt = due
		}
	}
}

func (s *conn) rouseAt(c *call) time.Time {
	return c.began.Add(max(overdue, s.roused.Sub(c.began)+rouseGap))
}

// recall ends a try that has had no answer.
func (s *conn) recall(id uint64, c *call) {
	if c.sent {
		s.end(id, unanswered)
	} else {
		s.end(id, unsent)
	}
}

// end makes up the reply to a try, unless that has ended already.
func (s *conn) end(id uint64, reply *wire.Reply) {
	c := s.pending[id]
	if c == nil {
		return
	}
	delete(s.pending, id)
	if c.unattended {
		go c.table.resume(c, reply) // which takes the table's lock, and that comes before the node's
	} else {
		c.done <- reply
	}
}

func (n *node) shun(why error) {
	if n.shunned.Swap(true) {
		return
	}
	n.shunnedAt = time.Now()
	if n.ctx.Err() == nil {
		slog.Warn("node is out of reach", "node", n.address, "err", why)
	}
}

func (n *node) shunnedFor() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.shunned.Load() {
		return 0
	}
	return time.Since(n.shunnedAt)
}

func (n *node) hangUp(s *conn, why error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.conn == s {
		n.hangUpLocked(s, why)
	}
}

func (n *node) hangUpLocked(s *conn, why error) {
	n.conn = nil
	if why != errIdle {
		n.shun(why)
		n.nextDial = time.Now().Add(redialGap)
	}
	s.cancel()
	s.timer.Stop()
	s.outbox.Close()
	for id, c := range s.pending {
		s.recall(id, c)
	}
}
