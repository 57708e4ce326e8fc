package backups

import (
	"sync"

	"golang.org/x/sync/semaphore"

	"heatsink/internal/backup/agent"
)

// turns holds one access key to as many calls at each node as the node works on at once. A node
// serves calls in the order that they come, so keys take turns there, however many jobs each has.
type turns struct {
	mu     sync.Mutex
	byNode map[string]*semaphore.Weighted
}

func (t *turns) at(address string) *semaphore.Weighted {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byNode == nil {
		t.byNode = map[string]*semaphore.Weighted{}
	}
	if t.byNode[address] == nil {
		t.byNode[address] = semaphore.NewWeighted(agent.CallsAtOnce)
	}
	return t.byNode[address]
}
