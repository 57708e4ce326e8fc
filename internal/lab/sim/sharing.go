package sim

import (
	"time"

	"heatsink/internal/lab/history"
	"heatsink/internal/rpc/wire"
)

// Seeds from firstSharingSeed on have a third table, which shares its reads. Its crowd is
// larger than all the others together, so the seeds below are spared it.
const firstSharingSeed = 1_000_000_000

// addWatchedTable adds that table. Its budget has room for all its readers, or for half of them.
// Now and then its tag is taken off and put back, which reaches each partition in its own time.
func (c *control) addWatchedTable() {
	w := c.w
	c.addTable("watched", pick(w, 600, 200), 0)
	t := c.tables[len(c.tables)-1]
	t.settings.ShareReads = true
	budget := w.history.Budgets[t.name]
	budget.SharedReads = true
	w.history.Budgets[t.name] = budget

	w.every(w.around(time.Second), func() bool {
		if t.uncreated > 0 {
			return true
		}
		settings := t.settings.CloneVT()
		settings.Version, settings.ShareReads = settings.Version+1, !w.oneIn(6)
		t.settings = settings
		route, _ := t.routes.Get(hashOf(t, keyOf(w.rng.IntN(watchedKeys))))
		for _, m := range route.Desc.Members {
			c.order(m.Address, &wire.AdminOp{Table: t.id, Hash: route.Desc.First, Kind: &wire.AdminOp_Configure{Configure: settings}}, ignore)
		}
		return w.now < faultsEnd
	})
}

const watchedKeys = 2

// watch reads two keys at over three times the ceiling, while they are written.
func (c *clients) watch(t *table, writes, reads []history.Kind) {
	c.crowd(t, watchedKeys, 400, reads)
	c.crowd(t, watchedKeys, 30, writes[:5]) // no deletes: absence would recur, and so many reads of it make the search slow
}

// gather does what package dispatch does for a read of a shared item, and reports whether this was one.
// The group goes to its first member's node.
func (t *try) gather(req *wire.Request) bool {
	if req.Kind != wire.Request_GET {
		return false
	}
	w, groups := t.clients.w, &t.operation.router.groups
	group, first, at := groups.Join(w.now, req, t)
	if first {
		t.group = group
		w.after(at-w.now, func() { t.send(groups.Begin(w.now, group)) })
	} else if group != nil {
		w.counts["readers shared at routers"]++
	}
	return group != nil
}

// spread gives a reply to everyone whom the try was sent for.
func (t *try) spread(reply *wire.Reply) {
	if t.request.Kind == wire.Request_GET {
		t.operation.router.groups.Hear(t.clients.w.now, t.request, reply)
	}
	if t.group == nil {
		t.hear(reply)
		return
	}
	for member, granted := range t.group.Grants(reply) {
		if granted > 0 || reply.Status != wire.Reply_DONE {
			member.hear(reply)
		} else {
			member.hear(&wire.Reply{Status: wire.Reply_REFUSED})
		}
	}
}
