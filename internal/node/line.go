package node

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/outbox"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/evloop"
	"heatsink/internal/sys/secrets"
	"heatsink/internal/sys/wait"
)

// Redials start quickly and slow down. A dying process may close its connections a moment
// before its port, and only a refusal proves it gone.
const firstRedial, lastRedial = 2 * time.Millisecond, liveness.PingInterval

// A connection is a stream to another node, whichever of them dialled it.
type connection struct {
	peerStream
	ctx    context.Context
	hangUp context.CancelCauseFunc
}

var (
	errMoved    = errors.New("the stream was finished, and all of it has arrived")
	errReplaced = errors.New("a later stream has replaced this one")
)

// A line is the queue and the connection for one kind of traffic to one address.
//
// It dials for itself until it is offered a connection that the other node has dialled. Messages and their answers
// then share one, and carry TCP's acknowledgements, each of which would otherwise be a packet of its own.
type line[T any] struct {
	node    *node
	loops   *evloop.Loops // that serve its connections, if any
	address string
	outbox  *link.Outbox[T]
	fill    func(*wire.PeerBatch, []T)
	receive func(*connection, *wire.PeerBatch) error // what comes back on a connection that it dialled, from the first batch on
	offered atomic.Pointer[connection]
	gap     atomic.Int64 // what the other node last asked for between batches of messages
	heard   atomic.Int64 // when the last of those came
	used    atomic.Bool  // since the mesh last looked

	ctx   context.Context
	close context.CancelFunc
}

func newLine[T any](n *node, address string, limits outbox.Limits) *line[T] {
	l := &line[T]{node: n, address: address, outbox: link.NewOutbox[T](limits)}
	l.ctx, l.close = context.WithCancel(n.life)
	context.AfterFunc(l.ctx, func() {
		l.outbox.Close()
		if c := l.offered.Swap(nil); c != nil {
			c.hangUp(nil) // so that the other node dials again, and the next line gets an offer
		}
	})
	return l
}

// offer gives the line a connection that somebody else reads.
func (l *line[T]) offer(c *connection) {
	l.offered.Store(c)
	l.outbox.Wake()
}

// run keeps the line connected until it is closed, and reports each failure.
func (l *line[T]) run(failed func(error)) {
	pause := time.Duration(0)
	for wait.For(l.ctx, pause) {
		began := time.Now()
		err := l.connect()
		if l.ctx.Err() != nil {
			return
		}
		if err != errMoved {
			failed(err)
		}
		if pause = min(max(2*pause, firstRedial), lastRedial); err == errMoved || time.Since(began) > lastRedial {
			pause = 0
		}
	}
}

// connect sends what is queued, until the connection fails or the line moves to a better one.
func (l *line[T]) connect() error {
	hello := &wire.PeerBatch{Sender: l.node.self, Lineage: l.node.lineage, Cluster: l.node.level.Cluster(), Dialled: int64(l.node.now())}
	if c := l.offered.Swap(nil); c != nil && c.ctx.Err() == nil {
		defer context.AfterFunc(l.ctx, func() { c.hangUp(nil) })()
		defer c.hangUp(nil)
		l.send(c, hello, func() bool { return false })
		return context.Cause(c.ctx)
	}
	c, err := l.dial()
	if err != nil {
		l.outbox.Wake()
		l.outbox.Take(nil) // it would be stale by the time it could be sent
		return err
	}
	var receiving sync.WaitGroup
	defer receiving.Wait() // or its messages could be delivered after the next connection's
	receiving.Go(func() { c.hangUp(l.listen(c)) })
	l.send(c, hello, func() bool { return l.offered.Load() != nil })
	if l.ctx.Err() == nil && c.ctx.Err() == nil {
		// The two connections have no order between them, so nothing more is sent until this one has been read to its end.
		hello.Last = true
		if err := c.Send(hello); err != nil {
			c.hangUp(err)
		}
	}
	<-c.ctx.Done()
	return context.Cause(c.ctx)
}

func (l *line[T]) dial() (*connection, error) {
	ctx, hangUp := context.WithCancelCause(l.ctx)
	stream, err := link.Peer.Open(ctx, l.address, link.To(l.address, l.node.secrets.TLS(secrets.Node)))
	if err != nil {
		hangUp(nil)
		return nil, err
	}
	link.Adopt(l.loops, stream)
	return &connection{stream, ctx, hangUp}, nil
}

// listen returns why a connection that the line dialled has ended.
func (l *line[T]) listen(c *connection) error {
	batch, err := c.Recv()
	if err == nil && batch.Last {
		return errMoved
	}
	if err == nil && l.receive != nil {
		err = l.receive(c, batch)
	}
	return errors.Join(errors.New("the stream ended"), err)
}

// send writes batches until the connection ends, or it is time to leave that. It returns once no batch is half written.
func (l *line[T]) send(c *connection, hello *wire.PeerBatch, leave func() bool) {
	defer context.AfterFunc(c.ctx, l.outbox.Wake)()
	write := func(task *evloop.Task, batch *wire.PeerBatch, queued []T) error {
		l.fill(batch, queued)
		l.node.mesh.effort.sent(batch.SizeVT())
		err := link.Send(task, c.peerStream, batch)
		if err != nil {
			c.hangUp(err)
		}
		return err
	}
	ctx, stop := context.WithCancel(c.ctx)
	var sendingLarge sync.WaitGroup
	defer sendingLarge.Wait() // the next connection will have its own
	defer stop()
	sendingLarge.Go(func() {
		_ = l.outbox.SendLarge(ctx, func(large []T) error { return write(nil, hello.CloneVT(), large) }) // it may be the first to arrive
	})
	batch := hello.CloneVT()
	l.outbox.Wake() // in case it is time already
	_ = l.outbox.Pump(l.loops, func(task *evloop.Task, queued []T) (gap time.Duration, err error) {
		if len(queued) > 0 && write(task, batch, queued) == nil {
			batch.Sender, batch.Lineage, batch.Cluster, batch.Dialled = nil, nil, 0, 0
			gap = time.Duration(max(batch.GapNs, l.gap.Load()))
		}
		if leave() {
			return 0, errMoved
		}
		return gap, cmp.Or(c.ctx.Err(), l.ctx.Err())
	})
}
