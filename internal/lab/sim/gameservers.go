package sim

import (
	"time"

	"heatsink/internal/rpc/wire"
)

// What a game server has, as in package load: a pool of connections, and the retries of the AWS SDK for Go.
const (
	poolSize, sdkAttempts = 50, 4
	retryQuota, retryCost = 500, 5
)

// A gameServer sends its share of all the requests through one pool. So requests that wait hold up the others, and a queue at a leader can grow only so far.
type gameServer struct {
	unpooled          bool
	inUse, quotaSpent int
	waiting           []func()
}

// connect calls send once a connection is free.
func (g *gameServer) connect(send func()) {
	if g.inUse == poolSize && !g.unpooled {
		g.waiting = append(g.waiting, send)
		return
	}
	g.inUse++
	send()
}

// answered frees a request's connection, and reports whether its SDK will try again, and when.
func (g *gameServer) answered(w *world, o *Outcome, reply *wire.Reply) (pause time.Duration, again bool) {
	if g.inUse--; len(g.waiting) > 0 {
		next := g.waiting[0]
		g.waiting, g.inUse = g.waiting[1:], g.inUse+1
		w.soon(next)
	}
	switch {
	case o.Admitted && o.Retries > 0:
		g.quotaSpent = max(0, g.quotaSpent-retryCost)
	case o.Admitted:
		g.quotaSpent = max(0, g.quotaSpent-1)
	case o.Retries+1 < sdkAttempts && g.quotaSpent+retryCost <= retryQuota:
		g.quotaSpent += retryCost
		return max(w.between(0, time.Second<<o.Retries), time.Duration(reply.RetryAfterMs)*ms), true
	}
	return 0, false
}
