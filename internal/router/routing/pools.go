package routing

import "time"

// A question that waits for a batch holds one of its client's connections. A pool that is nearly full can't be told from one that isn't, if it is
// behind a proxy or picks a router for each request. So every address is taken for one small pool, and may have only so much waiting.
const (
	// An address earns a wait of one part in waitShare of the time, at each router. So a connection to each is held for at most that part.
	waitShare = 4
	// It can save up mostSaved.
	mostSaved = 40 * time.Millisecond
)

// pools has, for each client's address, when it will have saved up the most again. Those whose hashes meet share what they earn.
type pools [1 << 12]time.Duration

func (ps *pools) of(client uint32) *time.Duration { return &ps[int(client>>1)%len(ps)] }

// spend returns as much of the wait as the client can spare.
func (ps *pools) spend(now time.Duration, client uint32, wait time.Duration) time.Duration {
	full := ps.of(client)
	*full = max(*full, now)
	wait = max(0, min(wait, mostSaved-(*full-now)/waitShare))
	*full += waitShare * wait
	return wait
}

// refund takes time for which one of the client's connections was to be held, and wasn't.
func (ps *pools) refund(client uint32, saved time.Duration) { *ps.of(client) -= waitShare * saved }
