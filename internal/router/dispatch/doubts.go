package dispatch

import (
	"sync"
	"sync/atomic"
)

// doubts counts, by key, the writes in doubt that the new leader is refusing as hot.
//
// Such a write can't be refused to its client, so it must win a token or end as unknown,
// and it would compete for that token with every fresh write to its key. The fresh ones
// can be refused, so while it waits they are. The zero value is empty.
type doubts struct {
	total atomic.Int64 // spares the lock in calm
	mu    sync.Mutex
	byKey map[uint64]int
}

func (d *doubts) add(hash uint64, n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byKey == nil {
		d.byKey = map[uint64]int{}
	}
	if d.byKey[hash] += n; d.byKey[hash] == 0 {
		delete(d.byKey, hash)
	}
	d.total.Add(int64(n))
}

func (d *doubts) about(hash uint64) bool {
	if d.total.Load() == 0 {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.byKey[hash] > 0
}
