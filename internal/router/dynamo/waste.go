package dynamo

import (
	"maps"
	"sync"
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// wastePerSecond is in bytes of work: 16,000 entries of batches, which is about a tenth of what one stream can carry.
	wastePerSecond = 8 << 20
	// wasteBurst covers the start of a surge, until its hot keys are known and refused as such.
	wasteBurst = time.Second
)

// waste bounds the costly requests that a table sends only to have them refused for its budget.
//
// Shedding is by key, so it misses a table that is over its budget with evenly spread keys. That does no harm
// while each request costs its client as much as it costs us. But batches and huge bodies would fill the
// stream to a node, which other tables share. So past the bound the router refuses the table's costly requests itself.
// What it lets through is always more than the budget admits, or it would not be wasted.
type waste struct {
	mu     sync.Mutex
	repaid map[account]time.Time // when each one's waste will have been made up for
}

// An account is one of a table's two budgets.
type account struct {
	table uint64
	write bool
}

// note takes the reply to a costly request, or to a part of one.
func (w *waste) note(now time.Time, a account, reply *wire.Reply, bytes int) {
	if reply.Refusal != wire.Refusal_TABLE_BUDGET || reply == overBudget || reply.Index != "" { // an index's budget says nothing of the writes that don't feed it
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	repaid := w.repaid[a]
	if repaid.Before(now) {
		repaid = now
		maps.DeleteFunc(w.repaid, func(_ account, t time.Time) bool { return t.Before(now) })
	}
	if w.repaid == nil {
		w.repaid = map[account]time.Time{}
	}
	// However much was in flight, the table isn't shut out for longer than its clients are told to wait.
	w.repaid[a] = now.Add(min(repaid.Sub(now)+time.Duration(bytes)*time.Second/wastePerSecond, wasteBurst+defaultRetryAfterMs*time.Millisecond))
}

var overBudget = &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_TABLE_BUDGET, RetryAfterMs: defaultRetryAfterMs}

// exceeded reports whether a costly request is to be answered with overBudget.
func (w *waste) exceeded(now time.Time, a account) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.repaid[a].Sub(now) > wasteBurst
}

// weigh returns once the call may do so much work for a table, or else why it may not.
func (c *call) weigh(t *table, write bool, work int) error {
	c.work, c.account = work, account{t.id, write}
	if !c.wasteful(c.account) {
		// Ask again after the wait: all that were waiting with it passed too.
		if err := c.enterLane(t.flow(), work); err != nil || !c.wasteful(c.account) {
			return err
		}
	}
	t.Counter().Count(overBudget.Refusal)
	c.shed = t.refusal(overBudget, write)
	return &c.shed
}

func (c *call) costly() bool { return c.work > quickBytes }

func (c *call) wasteful(a account) bool {
	return c.costly() && !c.seen && c.server.waste.exceeded(time.Now(), a)
}
