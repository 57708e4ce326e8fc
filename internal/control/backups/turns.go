package backups

import (
	"context"
	"slices"
	"sync"

	"heatsink/internal/backup/agent"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
)

// turns holds one access key to as many calls at each node as the node works on at once. A node
// serves calls in the order that they come, so keys take turns there, however many jobs each has.
type turns struct {
	mu     sync.Mutex
	byNode map[string]*nodeTurns
}

type nodeTurns struct {
	taken   int
	waiting []*waiter // by rank, and then by age
}

type waiter struct {
	rank    string
	granted chan struct{}
}

// rankOf has a set's jobs served in the order in which they began. If they shared each node alike they would all end together,
// when the node with the most to do had done, and until then no other job could begin to keep the rest busy.
// A client's jobs do share alike, so that a small one needn't wait for a large one.
func rankOf(job *wire.BackupJob) string {
	if job.By == controller.SetsKey {
		return job.Backup.Id // which ends in its place in the list
	}
	return ""
}

// take waits for a turn at a node, behind all that wait with the same rank or a lower one.
func (t *turns) take(ctx context.Context, address, rank string) (giveBack func(), _ error) {
	w := &waiter{rank, make(chan struct{})}
	t.change(address, func(n *nodeTurns) {
		at := len(n.waiting)
		for at > 0 && n.waiting[at-1].rank > rank {
			at--
		}
		n.waiting = slices.Insert(n.waiting, at, w)
	})
	giveBack = func() {
		t.change(address, func(n *nodeTurns) {
			if at := slices.Index(n.waiting, w); at >= 0 {
				n.waiting = slices.Delete(n.waiting, at, at+1)
			} else {
				n.taken--
			}
		})
	}
	select {
	case <-w.granted:
		return giveBack, nil
	case <-ctx.Done():
		giveBack()
		return nil, ctx.Err()
	}
}

// change alters a node's turns, and then grants those that are free.
func (t *turns) change(address string, alter func(*nodeTurns)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byNode == nil {
		t.byNode = map[string]*nodeTurns{}
	}
	if t.byNode[address] == nil {
		t.byNode[address] = new(nodeTurns)
	}
	n := t.byNode[address]
	for alter(n); n.taken < agent.CallsAtOnce && len(n.waiting) > 0; n.taken++ {
		close(n.waiting[0].granted)
		n.waiting = slices.Delete(n.waiting, 0, 1)
	}
}
