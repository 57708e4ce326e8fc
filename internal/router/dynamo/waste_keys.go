package dynamo

import (
	"sync"
	"time"
)

const (
	// A key counts as refused until it is served, or has not come for refusedFor. That is as long as leaders remember its visits.
	refusedFor = 10 * time.Second
	// refusedSlots is about how many entries of batches make up a burst of waste.
	refusedSlots = 1 << 14
)

// refusedKeys are those whose latest costly request a leader has refused for its table's budget.
// A key takes the slot of any other, which then only counts as new once more. The zero value is empty.
type refusedKeys struct {
	mu    sync.Mutex
	slots []refusedKey // nil until there is one
}

type refusedKey struct {
	id    uint64
	until time.Time
}

func refusedID(a account, hash uint64) uint64 {
	if a.write {
		hash = ^hash
	}
	return hash ^ a.table
}

func (r *refusedKeys) add(now time.Time, a account, hash uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.slots == nil {
		r.slots = make([]refusedKey, refusedSlots)
	}
	id := refusedID(a, hash)
	r.slots[id%refusedSlots] = refusedKey{id, now.Add(refusedFor)}
}

// renew reports whether the key is among them, and if so keeps it there.
func (r *refusedKeys) renew(now time.Time, a account, hash uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	k := r.find(refusedID(a, hash))
	if k == nil || now.After(k.until) {
		return false
	}
	k.until = now.Add(refusedFor)
	return true
}

func (r *refusedKeys) remove(a account, hash uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if k := r.find(refusedID(a, hash)); k != nil {
		*k = refusedKey{}
	}
}

func (r *refusedKeys) find(id uint64) *refusedKey {
	if r.slots == nil || r.slots[id%refusedSlots].id != id {
		return nil
	}
	return &r.slots[id%refusedSlots]
}
