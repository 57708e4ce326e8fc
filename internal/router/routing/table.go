package routing

import (
	"sync/atomic"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/share"
	"heatsink/internal/rpc/wire"
)

const (
	// refreshGap is the least time between two refreshes of a table. Up to as much again
	// is added at random, so that routers that lost the same partition drift apart.
	refreshGap = time.Second
	// A router has at most maxRefreshes under way, however many tables are lost. Each keeps
	// its place for refreshRest after it has ended, and for longer if the network is late.
	maxRefreshes, refreshRest = 8, 50 * time.Millisecond
)

// A Table is what a router knows of one. While no request comes, it costs no timer or connection.
// It is part of its Router's state, and only Drop, Dropped and ShedReply may be called concurrently with that.
type Table struct {
	Handle any // the Env's

	id         uint64
	routes     routes
	sharing    share.Router[*call]
	advice     advice
	flights    flights
	dropped    atomic.Bool
	shortUntil time.Duration // transactions' steps have lately waited for its tokens, or got none
	dearUntil  time.Duration // a transaction's item has lately cost more than its request showed
	epoch      uint64        // of transactions: the latest that any of its partitions has told of
	cuts       knownCuts

	refreshing  bool
	nextRefresh time.Duration
}

// NewTable starts from the given routes, which may be stale.
func (r *Router) NewTable(id uint64, known []*wire.Route) *Table {
	t := &Table{id: id, routes: newRoutes(r.nodeAt), flights: flights{}}
	t.Learn(known)
	return t
}

// Drop takes the news that the table was deleted.
func (t *Table) Drop() { t.dropped.Store(true) }

// Dropped reports whether the table is known to have been deleted.
func (t *Table) Dropped() bool { return t.dropped.Load() }

// Learn takes anybody's word for some routes, and reports whether any of them was news.
func (t *Table) Learn(routes []*wire.Route) (news bool) {
	for _, route := range routes {
		news = t.routes.learn(route) || news
	}
	return news
}

// Routes returns a copy of the table's map.
func (t *Table) Routes() *keyspace.Map[*wire.Route] {
	known := &keyspace.Map[*wire.Route]{}
	for r, to := range t.routes.Overlapping(keyspace.All) {
		known.Set(r, to.route)
	}
	return known
}

// Starts returns first, and then where the following partitions are thought to start, up to last: at most n hashes in all.
func (t *Table) Starts(first, last uint64, n int) []uint64 {
	return t.routes.Starts(keyspace.Range{First: first, Last: last}, n)
}

// Leader returns the address of the node that is taken to lead the hash, or "".
func (t *Table) Leader(hash uint64) string {
	if leader := t.routes.at(hash).leader; leader != nil {
		return leader.address
	}
	return ""
}

// Generation returns that of the partition that is taken to hold the hash.
func (t *Table) Generation(hash uint64) uint64 { return t.routes.at(hash).route.Desc.Generation }

// refresh is the last resort, for when no member of a route knows better. Replies
// correct everything else, so a split or a failover never reaches control.
func (r *Router) refresh(t *Table) {
	if t.refreshing || r.now < t.nextRefresh || r.refreshes == maxRefreshes {
		return
	}
	t.refreshing = true
	r.refreshes++
	r.stats.Refreshes++
	r.env.Refresh(t)
}

// Refreshed answers Env.Refresh.
func (r *Router) Refreshed(now time.Duration, t *Table) {
	r.now = now
	t.refreshing, t.nextRefresh = false, now+refreshGap+time.Duration(r.random.Int64N(int64(refreshGap)))
	r.at(now+refreshRest+r.account.Grace(), func() { r.refreshes-- })
}
