package node

import (
	"context"
	"sync"
	"time"

	"heatsink/internal/node/intake"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/evloop"
)

const (
	// turnPeerBytes of messages are written at once, so that a disk that they fill is noticed before the rest are taken.
	turnPeerBytes = 2 * mib

	// maxPeerBytes bounds the messages from other nodes. Beyond it their streams wait. In a catch-up three times as much is
	// in memory: those that wait, those of the turn in progress, and those of the last, whose sync is reported behind them.
	maxPeerBytes = 16 * mib
)

// An inbox is all that waits for one worker. Events go first and keep their order.
// Requests follow, and each table gets an equal share of the worker's time.
type inbox struct {
	worker   *evloop.Task
	requests *intake.Requests

	mu        sync.Mutex
	events    []event
	peerBytes int
	drained   chan struct{} // if not nil, closed when events are next taken
}

func newInbox(worker *evloop.Task) *inbox {
	return &inbox{worker: worker, requests: intake.NewRequests()}
}

// An event is a message from a peer, or else a function to call. Functions aren't counted:
// whoever posts one waits for it, or has only so many to post, such as one for each sync.
type event struct {
	from    *wire.Identity
	message *wire.PeerMessage
	size    int
	call    func(now time.Duration)
}

func (in *inbox) post(call func(now time.Duration)) {
	in.mu.Lock()
	in.events = append(in.events, event{call: call})
	in.mu.Unlock()
	in.worker.Wake()
}

// deliver queues a peer's message, waiting for room if need be. The caller wakes the worker.
func (in *inbox) deliver(ctx context.Context, caller *evloop.Task, from *wire.Identity, m *wire.PeerMessage) error {
	size := m.SizeVT()
	in.mu.Lock()
	for in.peerBytes >= maxPeerBytes {
		if in.drained == nil {
			in.drained = make(chan struct{})
		}
		drained := in.drained
		in.mu.Unlock()
		in.worker.Wake()
		caller.Aside()
		select {
		case <-drained:
		case <-ctx.Done():
			return ctx.Err()
		}
		in.mu.Lock()
	}
	in.events = append(in.events, event{from: from, message: m, size: size})
	in.peerBytes += size
	in.mu.Unlock()
	return nil
}

// takeEvents returns the events that wait. It reuses those that it last returned.
func (in *inbox) takeEvents(last []event) (events []event) {
	clear(last)
	in.mu.Lock()
	defer in.mu.Unlock()
	events, in.events, in.peerBytes = in.events, last[:0], 0
	if in.drained != nil {
		close(in.drained)
		in.drained = nil
	}
	return events
}
