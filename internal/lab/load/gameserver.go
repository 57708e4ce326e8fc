package load

import (
	"errors"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"heatsink/internal/cli/client"
)

// The retry policy of the AWS SDK for Go, v1.74 of its DynamoDB client.
const (
	sdkAttempts = 4
	// A pause is random, up to a base that doubles with each attempt. The router's advice can lengthen it.
	throttledBase, failedBase = time.Second, 25 * time.Millisecond
	longestAdvice             = 5 * time.Second
	// Retries are paid from a quota. A retry that succeeds is refunded, and a first attempt that does earns 1.
	retryQuota, throttledCost, failedCost = 500, 5, 14
)

// poolPoll is how often the first in line for a connection looks whether one has been returned.
const poolPoll = 100 * time.Microsecond

// A gameServer is one client of the store: a pool of connections and a retry quota, for all its keys and tables.
//
// Its requests come from several generators, since the measured streams must not share a process with a
// flood. So its counters are in memory that the generators share, and the pool limits the requests in flight,
// whichever socket each uses. Connections are given out in the order in which they were asked for.
type gameServer struct {
	*counters
	poolSize int64
	line     chan struct{} // held by the first of this process's waiters, so that only that one polls
}

type counters struct {
	asked, returned atomic.Int64 // connections
	quotaSpent      atomic.Int64
	_               [5]int64 // fills the cache line
}

// openGameServers maps the servers' counters from a file that starts out empty.
func openGameServers(path string, n, poolSize int) (servers []gameServer, unmap func(), err error) {
	if n == 0 {
		return nil, func() {}, nil
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	size := n * int(unsafe.Sizeof(counters{}))
	err = file.Truncate(int64(size))
	memory, mapErr := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(err, mapErr); err != nil {
		return nil, nil, err
	}
	shared := unsafe.Slice((*counters)(unsafe.Pointer(&memory[0])), n)
	for i := range shared {
		servers = append(servers, gameServer{&shared[i], int64(poolSize), make(chan struct{}, 1)})
	}
	return servers, func() { _ = unix.Munmap(memory) }, nil
}

// acquire waits for a connection.
func (g *gameServer) acquire() {
	turn := g.asked.Add(1)
	free := func() bool { return turn <= g.returned.Load()+g.poolSize }
	if free() {
		return
	}
	g.line <- struct{}{}
	for !free() {
		time.Sleep(poolPoll)
	}
	<-g.line
}

func (g *gameServer) release() { g.returned.Add(1) }

// retry takes the answer to an attempt, for which so much was paid from the quota.
// It returns the pause before the next attempt and what that has cost, which is zero if there is to be none.
func (g *gameServer) retry(attempt uint8, paid int64, answer Answer) (pause time.Duration, cost int64) {
	if answer.Outcome == client.Done {
		g.spend(-max(paid, 1))
	}
	base, cost := failedBase, int64(failedCost)
	if answer.Outcome.OverLimit() {
		base, cost = throttledBase, throttledCost
	}
	if !answer.Outcome.Retryable() || attempt+1 >= sdkAttempts || !g.spend(cost) {
		return 0, 0
	}
	pause = rand.N(base << attempt)
	return min(max(pause, answer.RetryAfter), pause+longestAdvice), cost
}

// spend reports whether the quota had enough. A refund never takes it past full.
func (g *gameServer) spend(cost int64) bool {
	for {
		spent := g.quotaSpent.Load()
		if spent+cost > retryQuota {
			return false
		}
		if g.quotaSpent.CompareAndSwap(spent, max(spent+cost, 0)) {
			return true
		}
	}
}
