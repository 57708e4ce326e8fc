package sim

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// The pool's table doesn't combine writes, so nine entries in ten are refused. Each player reads or writes its own item within 40 ms of trying.
// Until routers hear of the pool's heat, its place in the order of items says whether it decides. So there is a pool at each end.
func TestAHotItemLocksNoPartnerThatItRefuses(t *testing.T) {
	for _, end := range []string{"first", "last"} {
		t.Run(end, func(t *testing.T) {
			playMarket(t, 16_000, func(m market) {
				const players, length = 5000, 2 * time.Second
				w, table, pool := m.w, m.w.control.named("players"), player("pool", 0)
				for i := range 100 {
					if other := player("pool", i); hashOf(table, other.key) < hashOf(table, pool.key) == (end == "first") {
						pool = other
					}
				}
				play := func(b *tab, r *router, i int) {
					if key := player("p", i).key; i%2 == 0 {
						caller{router: r}.send(table, &wire.Request{Key: encoded(key), Hash: hashOf(table, key), Strong: true, Units: 1}, b.answer(w))
					} else {
						m.pay(b, r, player("p", i))
					}
				}
				calm := m.over(length, players/10, func(b *tab, r *router, i int) { play(b, r, players+i) })
				w.runFor(length + time.Second)
				entries, own := make([]tab, players), make([]tab, players)
				m.over(length, players, func(_ *tab, r *router, i int) {
					m.pay(&entries[i], r, player("p", i), pool)
					w.after(w.between(0, 40*ms), func() { play(&own[i], r, i) })
				})
				w.runFor(length + requestTimeout)

				all, refused, entered := &tab{outcomes: map[string]int{}}, new(tab), 0
				for i := range players {
					all.outcomes["DONE"] += own[i].outcomes["DONE"]
					all.took = append(all.took, own[i].took...)
					if entries[i].outcomes["DONE"] == 1 {
						entered++
					} else {
						refused.took = append(refused.took, own[i].took...)
					}
				}
				m.wantAllDone("players' own requests", all, players)
				fmt.Fprintf(t.Output(), "in the calm: %v\nof those who were refused: %v\n", calm, refused)
				if gold, _ := m.gold(pool); gold != int64(entered) || entered < 400 || entered > players/5 {
					t.Errorf("%d entered, and the pool has %d. Want its ceiling used, and most refused", entered, gold)
				}
				if usual := calm.quantile(0.99); all.quantile(0.99) > 2*usual || refused.quantile(0.99) > usual*12/10 {
					t.Error("want a p99 of at most twice the calm's, and 1.2 times for those who were refused")
				}
			})
		})
	}
}

// A router dies with the pool locked, so for a second every entry meets a conflict. Half of the players come after the pool in the order of items.
func TestAHotItemIsNotLockedForGoodAfterOneConflict(t *testing.T) {
	playMarket(t, 16_000, func(m market) {
		const perSecond, length = 1000, 2 * time.Second
		w, table := m.w, m.w.control.named("players")
		inSixteenth := func(name string, n uint64) holding {
			for i := 0; ; i++ {
				if h := player(name, i); hashOf(table, h.key)>>60 == n {
					return h
				}
			}
		}
		pool, entered := inSixteenth("pool", 7), 0
		m.pay(new(tab), w.routers[0], pool, inSixteenth("last", 15))
		m.until(func() bool { return m.has('l') != 0 })
		killRouter(w, 0)
		for _, machine := range w.machines {
			machine.syncTime = 4 * ms
		}
		enter := func(b *tab, r *router, _ int) {
			entered++
			m.pay(b, r, player("p", entered), pool)
		}
		m.over(length, 2*perSecond, enter)
		w.runFor(length)
		later := m.over(length, 2*perSecond, enter)
		w.runFor(length + requestTimeout)
		if t.Log(later); later.outcomes["DONE"] < 400 || later.quantile(0.99) > 100*ms {
			t.Error("want the pool's ceiling used again, and no queue for its lock")
		}
	})
}
