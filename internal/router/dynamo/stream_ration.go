package dynamo

import (
	"sync"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/router/lane"
)

const (
	// While a router has calls for single items, consumers get a sixteenth of its cores, and at least a quarter of one.
	// Less did bystanders no good (journal/reading-streams.md).
	rationedShare, leastRationedCores = 1.0 / 16, 0.25
	// They may use this much ahead of that, so that a consumer which pauses between polls isn't kept waiting.
	rationAhead = 20 * time.Millisecond
	// A poll costs about so much besides the work that is timed, and each of its reads so much.
	pollCost, readCost = 100 * time.Microsecond, 25 * time.Microsecond
	// A poll that has a backlog to read costs about so much.
	backlogCost = 2 * time.Millisecond
	// pollsInHand bounds one access key's, each of which may hold a few megabytes.
	pollsInHand = 128
)

// A ration bounds the time that a router's cores spend on streams, since no table's budget pays for that.
// Consumers that want more take turns, and are slowed before they are refused.
type ration struct {
	cores float64
	turns *lane.Lane

	mu     sync.Mutex
	paidAt time.Time // when the work so far will have been earned
}

func newRation(cores int) *ration {
	return &ration{cores: max(leastRationedCores, rationedShare*float64(cores)), turns: lane.New(1, 0)}
}

// await reports whether a consumer's turn has come in time. Its shards that have caught up take turns apart from those with a backlog, which would delay them.
func (r *ration) await(consumer uint64, caughtUp bool, giveUp time.Time) bool {
	turn := queue.Request{Flow: queue.Flow{ID: consumer}, Cost: int64(pollCost)}
	if !caughtUp {
		turn.ID, turn.Cost = ^consumer, int64(backlogCost)
	}
	if !r.turns.Enter(turn, giveUp) {
		return false
	}
	defer r.turns.Leave()
	r.mu.Lock()
	due := r.paidAt.Add(-rationAhead)
	r.mu.Unlock()
	if due.After(giveUp) {
		return false
	}
	time.Sleep(time.Until(due))
	r.charge(pollCost) // now, or all who wait would pass before the first had paid
	return true
}

func (r *ration) charge(work time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now := time.Now(); r.paidAt.Before(now) {
		r.paidAt = now
	}
	r.paidAt = r.paidAt.Add(time.Duration(float64(work) / r.cores))
}
