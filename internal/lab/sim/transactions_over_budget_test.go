package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

func TestTransactionalReadsOverTheBudgetStillGetMostOfIt(t *testing.T) {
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

// Each transaction has one new key, and four that keep coming back. Its later items keep their own ranks, whichever was admitted first.
func TestTransactionalReadsThatHaveBegunDoNotDisplaceNewKeys(t *testing.T) {
	const budget, seconds, perSecond, shops, visitors = 200, 15, 50, 50, 150
	playMarket(t, budget, func(m market) {
		read := func(b *tab, r *router, holdings ...holding) {
			tables, requests := m.w.clients.compile(m.readOf(holdings))
			caller{router: r}.transact(tables, requests, b.answer(m.w))
		}
		crowd := m.over(seconds*time.Second, seconds*perSecond, func(b *tab, r *router, i int) {
			read(b, r, player("a", i), player("b", i%shops), player("c", i%shops), player("d", i%shops), player("e", i%shops))
		})
		bystanders := m.over(seconds*time.Second, visitors, func(b *tab, r *router, i int) { read(b, r, player("y", i), player("z", i)) })
		m.w.runFor(seconds*time.Second + requestTimeout)
		m.wantAllDone("bystanders", bystanders, visitors)
		if t.Log(crowd); crowd.outcomes["DONE"] > seconds*perSecond/2 {
			t.Error("the story needs the crowd to be far over the budget")
		}
	})
}

func TestTransactionsOfManyItemsOverTheBudgetStillGetMostOfIt(t *testing.T) {
	const budget, seconds, stored, items, price = 200, 20, 600, 60, 4
	playMarket(t, budget, func(m market) {
		w, players := m.w, m.w.control.named("players")
		puts := m.over(2*seconds*time.Second, stored, func(b *tab, r *router, i int) {
			key := player("a", i).key
			body, err := (&wire.Write{Kind: wire.Write_PUT, Item: with(with(nil, "pk", item.String(key)), "x", item.String(strings.Repeat("x", 5000)))}).MarshalVT()
			must(err)
			put := &wire.Request{Kind: wire.Request_WRITE, Key: encoded(key), Hash: hashOf(players, key), Body: body, Units: 5, RequestId: fmt.Append(nil, w.id()), SignedMs: w.wallMs()}
			caller{router: r}.send(players, put, b.answer(w))
		})
		w.runFor(3 * seconds * time.Second)
		m.wantAllDone("puts", puts, stored)
		const fit = budget * seconds / (items * price)
		reads := m.over(seconds*time.Second, 3*fit, func(b *tab, r *router, i int) {
			var holdings []holding
			for j := range items {
				holdings = append(holdings, player("a", (i*items+j)%stored))
			}
			tables, requests := w.clients.compile(m.readOf(holdings))
			caller{router: r}.transact(tables, requests, b.answer(w))
		})
		w.runFor(seconds*time.Second + requestTimeout)
		if reads.outcomes["DONE"] < fit*8/10 {
			t.Errorf("the budget has room for %d: %v", fit, reads)
		}
	})
}

func TestSharedReadsWithinTheBudgetAreNotRefusedForADeadRoutersLock(t *testing.T) {
	callsBehindADeadRoutersLock(t, *first)
}

func TestNoRouterTakesTheWaitForALockForOverload(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { callsBehindADeadRoutersLock(t, seed) })
	}
}

func callsBehindADeadRoutersLock(t *testing.T, seed uint64) {
	const budget, perSecond, seconds = 600, 200, 4
	playMarketSeed(t, seed, 6, budget, func(m market) {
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
		writes := m.over(seconds*time.Second, seconds*perSecond/2, func(b *tab, _ *router, i int) { m.pay(b, w.routers[2], pair[i%2]) })
		w.runFor(2 * time.Second)
		m.pay(new(tab), w.routers[0], pair...)
		m.until(func() bool { return m.has('l') != 0 })
		killRouter(w, 0)
		w.runFor(requestTimeout)
		m.wantAllDone("reads", reads, seconds*perSecond)
		m.wantAllDone("writes", writes, seconds*perSecond/2)
	})
}

// The reads begin with the lock, when the budget has its savings, and a second's worth are answered at once when it goes.
func TestReadsThatALockHasHeldUpStayWithinTheBudget(t *testing.T) {
	const budget, seconds = 600, 14
	playMarket(t, budget, func(m market) {
		w, pools := m.w, m.w.control.named("pools")
		var plates []holding
		for i := range 8 {
			plates = append(plates, holding{"pools", fmt.Sprint("plate", i)})
		}
		key := slices.MinFunc(plates, func(a, b holding) int { return cmp.Compare(hashOf(pools, a.key), hashOf(pools, b.key)) }).key
		m.pay(new(tab), w.routers[0], plates...)
		m.until(func() bool { return m.has('l') != 0 })
		killRouter(w, 0)
		w.runFor(5 * ms)
		began, answered := w.now, []time.Duration(nil)
		m.over(seconds*time.Second, 2*seconds*budget, func(*tab, *router, int) {
			caller{router: w.routers[1]}.send(pools, &wire.Request{Key: encoded(key), Hash: hashOf(pools, key), Strong: true, Units: 1}, func(reply *wire.Reply) {
				if reply.Status == wire.Reply_DONE {
					answered = append(answered, w.now)
				}
			})
		})
		w.runFor(seconds * time.Second)
		most := 0
		for i, at := range answered {
			end, _ := slices.BinarySearch(answered, at+10*time.Second)
			most = max(most, end-i)
		}
		if t.Log(most, "in 10 s"); most > 11*budget || answered[0]-began < 900*ms {
			t.Errorf("the first was answered after %v. Want a wait for the lock, and at most 110%% of the budget", answered[0]-began)
		}
	})
}
