package peers

import (
	"time"

	"heatsink/internal/rpc/liveness"
)

const (
	// A ping is late if it comes this much more than an interval after the last.
	lateAfter = 50 * time.Millisecond
	// Lateness is held against a peer for a hundred times its length, within these bounds.
	distrustFactor                    = 100
	shortestDistrust, longestDistrust = 3 * time.Second, time.Minute
)

// punctuality decides how soon a silence means death. A pause can't be told from a hiccup while it lasts, but
// machines that are short of CPU, and networks that lose packets, have many small hiccups for each large one. So
// only a peer whose pings have lately all been on time is given up early. Others get as long as a busy node may need.
type punctuality struct {
	from time.Duration // it counts as punctual from then on
}

// observe takes the time between two pings of a pair that doesn't rest.
func (p *punctuality) observe(now, gap time.Duration) {
	if late := gap - liveness.PingInterval; late > lateAfter {
		p.from = max(p.from, now+min(distrustFactor*late, longestDistrust))
	}
}

// distrust is for when pings can't tell: at first, in a rest, and if the peer warns that it may fall silent.
func (p *punctuality) distrust(now time.Duration) { p.from = max(p.from, now+shortestDistrust) }

// patience returns how long round trips may cease.
func (p *punctuality) patience(now time.Duration) time.Duration {
	if now >= p.from {
		return liveness.PunctualDeadAfter
	}
	return liveness.DeadAfter
}
