package control

import (
	"sync"

	"heatsink/internal/sys/clock"
)

// A timekeeper works out the cluster's time from nodes' reports.
type timekeeper struct {
	mu   sync.Mutex
	poll clock.Poll
}

func (k *timekeeper) vote(node string, wallMs int64, voters int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.poll.Voters = voters
	k.poll.Vote(clock.Now(), node, wallMs)
}

// agreed returns the cluster's time in Unix milliseconds, or zero.
func (k *timekeeper) agreed() int64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.poll.Result(clock.Now())
}

func (k *timekeeper) date() int64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.poll.Date(clock.Now())
}
