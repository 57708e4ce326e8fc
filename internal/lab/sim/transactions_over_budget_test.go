package sim

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

func TestTransactionalReadsOverTheBudgetStillGetMostOfIt(t *testing.T) {
	if knownbug.Fails(t, "F44") {
		return
	}
	const budget, seconds, price = 200, 20, 6
	playMarket(t, budget, func(m market) {
		const fit = budget * seconds / price
		reads := m.over(seconds*time.Second, 3*fit, func(b *tab, r *router, i int) {
			tables, requests := m.w.clients.compile(m.readOf([]holding{player("a", i), player("b", i), player("c", i)}))
			caller{router: r}.transact(tables, requests, b.answer(m.w))
		})
		m.w.runFor(seconds*time.Second + requestTimeout)
		if reads.outcomes["DONE"] < fit*8/10 {
			t.Errorf("the budget has room for %d: %v", fit, reads)
		}
	})
}

func TestSharedReadsWithinTheBudgetAreNotRefusedForADeadRoutersLock(t *testing.T) {
	if knownbug.Fails(t, "F45") {
		return
	}
	const budget, perSecond, seconds = 600, 200, 4
	playMarket(t, budget, func(m market) {
		w, pools := m.w, m.w.control.named("pools")
		partitionOf := func(h holding) uint64 {
			route, _ := pools.routes.Get(hashOf(pools, h.key))
			return route.Desc.Id
		}
		pair := []holding{{"pools", "cup"}, {"pools", "cup"}}
		for i := 0; partitionOf(pair[0]) == partitionOf(pair[1]); i++ {
			pair[1].key = fmt.Sprint("plate", i)
		}
		reads := m.over(seconds*time.Second, seconds*perSecond, func(b *tab, _ *router, i int) {
			key := pair[i%2].key
			caller{router: w.routers[1]}.send(pools, &wire.Request{Key: encoded(key), Hash: hashOf(pools, key), Strong: true, Units: 1}, b.answer(w))
		})
		m.over(seconds*time.Second, seconds*perSecond/2, func(b *tab, _ *router, i int) { m.pay(b, w.routers[2], pair[i%2]) })
		w.runFor(2 * time.Second)
		m.pay(new(tab), w.routers[0], pair...)
		m.until(func() bool { return m.has('l') != 0 })
		killRouter(w, 0)
		w.runFor(requestTimeout)
		m.wantAllDone("reads", reads, seconds*perSecond)
	})
}
