package workload

import (
	"slices"
	"sync/atomic"
)

// A stack is safe for concurrent use, and makes nobody wait. The zero value is empty.
//
// The clients stand for separate programs, so they may share no lock. Thousands are in flight after a fault, and a mutex with
// a long queue passes to one waiter at a time, as each gets a core. On a busy machine that is slower than requests come, so the
// queue never ends. See journal/bugs/clients-queued-for-a-lock.md.
type stack[T any] struct{ top atomic.Pointer[layer[T]] }

// A layer is pushed only once, so a top that looks unchanged has the same layers below it.
type layer[T any] struct {
	value T
	below *layer[T]
}

func (s *stack[T]) push(value T) {
	for top := (&layer[T]{value, s.top.Load()}); !s.top.CompareAndSwap(top.below, top); {
		top.below = s.top.Load()
	}
}

func (s *stack[T]) pop() (value T, found bool) {
	for top := s.top.Load(); top != nil; top = s.top.Load() {
		if s.top.CompareAndSwap(top, top.below) {
			return top.value, true
		}
	}
	return value, false
}

// drain takes all the values, and returns them in the order in which they were pushed.
func (s *stack[T]) drain() (values []T) {
	for l := s.top.Swap(nil); l != nil; l = l.below {
		values = append(values, l.value)
	}
	slices.Reverse(values)
	return values
}
