package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/outbox"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
	"heatsink/internal/sys/wait"
)

// Redials start quickly and slow down. A dying process may close its connections a moment
// before its port, and only a refusal proves it gone.
const firstRedial, lastRedial = 2 * time.Millisecond, liveness.PingInterval

// A line is the queue and the connection for one kind of traffic to one address.
type line[T any] struct {
	node    *node
	address string
	outbox  *link.Outbox[T]
	fill    func(*wire.PeerBatch, []T)
	gap     atomic.Int64 // what the other node last asked for between batches of messages
	used    atomic.Bool  // since the mesh last looked

	ctx   context.Context
	close context.CancelFunc
}

func newLine[T any](n *node, address string, limits outbox.Limits) *line[T] {
	l := &line[T]{node: n, address: address, outbox: link.NewOutbox[T](limits)}
	l.ctx, l.close = context.WithCancel(n.life)
	context.AfterFunc(l.ctx, func() { l.outbox.Close() })
	return l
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
		failed(err)
		if pause = min(max(2*pause, firstRedial), lastRedial); time.Since(began) > lastRedial {
			pause = 0
		}
	}
}

// connect sends what is queued, until the connection fails.
func (l *line[T]) connect() error {
	ctx, hangUp := context.WithCancelCause(l.ctx)
	var sendingLarge sync.WaitGroup
	defer sendingLarge.Wait() // the next connection will have its own
	defer hangUp(nil)
	dialled := int64(l.node.now())
	batch := wire.PeerBatch{Sender: l.node.self, Dialled: dialled}
	stream, err := link.Peer.Open(ctx, l.address, l.node.secrets.TLS(secrets.Node))
	if err != nil {
		l.outbox.Wake()
		l.outbox.Take(nil) // it would be stale by the time it could be sent
		return err
	}
	go func() {
		_, err := stream.Recv() // nothing comes this way but the end
		hangUp(errors.Join(errors.New("the stream ended"), err))
		l.outbox.Wake()
	}()
	sendingLarge.Go(func() {
		hangUp(l.outbox.SendLarge(ctx, func(large []T) error {
			batch := wire.PeerBatch{Sender: l.node.self, Dialled: dialled} // it may be the first to arrive
			l.fill(&batch, large)
			return stream.Send(&batch)
		}))
	})
	for queued := []T(nil); ctx.Err() == nil; clear(queued) {
		if queued, _ = l.outbox.Take(queued[:0]); len(queued) == 0 {
			continue
		}
		l.fill(&batch, queued)
		if err := stream.Send(&batch); err != nil {
			return err
		}
		batch.Sender, batch.Dialled = nil, 0
		l.outbox.Linger(time.Duration(max(batch.GapNs, l.gap.Load())))
	}
	return context.Cause(ctx)
}
