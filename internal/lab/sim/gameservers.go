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
	address          uint32
	unpooled         bool
	open, quotaSpent int
	idle             []lease // the last to be freed is the first to be used
	waiting          []func(lease)
}

// A lease is one use of a client's connection.
type lease struct {
	router *router       // that the load balancer chose as it was opened
	freed  time.Duration // by the use before
}

func newConnection(to *router) lease { return lease{to, -time.Hour} }

// connect calls send once a connection is free.
func (g *gameServer) connect(w *world, send func(lease)) {
	switch last := len(g.idle) - 1; {
	case last >= 0:
		l := g.idle[last]
		g.idle = g.idle[:last]
		send(l)
	case g.open < poolSize || g.unpooled:
		g.open++
		send(newConnection(pick(w, w.routers...)))
	default:
		g.waiting = append(g.waiting, send)
	}
}

// answered frees a request's connection, and reports whether its SDK will try again, and when.
func (g *gameServer) answered(w *world, o *Outcome, reply *wire.Reply) (pause time.Duration, again bool) {
	if l := (lease{w.routers[o.Router], w.now}); len(g.waiting) == 0 {
		g.idle = append(g.idle, l)
	} else {
		next := g.waiting[0]
		g.waiting = g.waiting[1:]
		w.soon(func() { next(l) })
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
