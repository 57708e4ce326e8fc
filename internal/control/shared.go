package control

import (
	"context"
	"sync"
	"time"

	"heatsink/internal/sys/wait"
)

// A shared is work that looks at the whole cluster, and is done once for all who wait for it.
//
// A caller never gets a result that was begun before it asked. So sharing may make an answer late, but never stale.
// The work is done by one goroutine, only while somebody waits, and with the rest that it asks for after each time.
type shared[T any] struct {
	term context.Context
	work func() (_ T, rest time.Duration, _ error)

	mu      sync.Mutex
	next    *outcome[T] // that callers wait for, until its work begins
	running bool
}

type outcome[T any] struct {
	done   chan struct{}
	result T
	err    error
}

// get returns a result that other callers have too, and that nobody may change.
func (s *shared[T]) get(ctx context.Context) (none T, _ error) {
	s.mu.Lock()
	if s.next == nil {
		s.next = &outcome[T]{done: make(chan struct{})}
	}
	o := s.next
	if !s.running {
		s.running = true
		go s.run()
	}
	s.mu.Unlock()
	select {
	case <-o.done:
		return o.result, o.err
	case <-ctx.Done():
	case <-s.term.Done():
	}
	return none, errDeposed
}

func (s *shared[T]) run() {
	for o := s.take(); o != nil; o = s.take() {
		var rest time.Duration
		o.result, rest, o.err = s.work()
		close(o.done)
		wait.For(s.term, rest)
	}
}

// take returns nil if the goroutine is to end.
func (s *shared[T]) take() (o *outcome[T]) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o, s.next = s.next, nil
	s.running = o != nil
	return o
}
