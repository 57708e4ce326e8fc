package evloop

import (
	"slices"
	"sync"
	"sync/atomic"
)

// A Line is a queue for many goroutines. Its length costs no lock.
type Line[T any] struct {
	len atomic.Int32

	mu    sync.Mutex
	items []T
	taken int // of those
}

// Len counts the items.
func (q *Line[T]) Len() int { return int(q.len.Load()) }

// Add puts items at the end.
func (q *Line[T]) Add(items ...T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items = append(q.items, items...)
	q.len.Add(int32(len(items)))
}

// Take fills as much of the room as it can, with the oldest.
func (q *Line[T]) Take(room []T) []T {
	q.mu.Lock()
	defer q.mu.Unlock()
	n := copy(room, q.items[q.taken:])
	if q.taken += n; 2*q.taken >= len(q.items) {
		q.items, q.taken = slices.Delete(q.items, 0, q.taken), 0
	}
	q.len.Add(int32(-n))
	return room[:n]
}
