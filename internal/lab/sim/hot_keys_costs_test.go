//go:build !race

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// announceCups names the keys that begin with "cup", for an hour.
func announceCups(w *world, t *table) {
	t.event = wire.NewPreparation([][]byte{[]byte("cup")}, nil, 0, w.wallMs()+time.Hour.Milliseconds())
	_, err := w.control.UpdateTable(w.control.now(), &wire.TableUpdate{Name: t.name, PreparedTable: t.id, Preparation: t.event})
	must(err)
	w.runFor(2 * second)
}

// F1001. No key of the index is used twice, so only the table can tell whose entry is whose.
func TestAHotKeyThatFeedsManyIndexKeysGetsNoOtherWriterRefused(t *testing.T) {
	const seconds = 20
	got := playLeague(t, 2000, 200, seconds*second, func(l *league) {
		w, cups := l.w, &writers{}
		announceCups(w, l.table)
		l.play("cold", 140, 1_000_000, 1_000_000)
		l.writers["entrant"] = cups
		w.every(w.around(2*ms), func() bool {
			cups.sent++
			name := fmt.Sprint("cup", cups.sent)
			l.send(name, &wire.Write{Item: l.player(name, fmt.Sprint("entrant-", cups.sent), 1)}, func(r *wire.Reply) {
				if r.Status == wire.Reply_DONE {
					cups.served++
				}
			})
			return !w.clients.stopped
		})
	})
	if cups := got["entrant"]; cups.served < 50*seconds {
		t.Errorf("want the rest of the index's budget used: %v", cups)
	}
	wantServed(t, got["cold"], 0.99, 500*ms)
}

// F1002. Each result is a transaction on one of 30 announced keys, and on 20 new ones. Bystanders ask for half of the budget.
func TestAnAnnouncedKeysTransactionsGetNoBystanderRefused(t *testing.T) {
	for _, table := range []string{"players", "pools"} {
		t.Run("announced in "+table, func(t *testing.T) {
			playMarketIn(t, *first, Cluster{Nodes: 3, Routers: 2, Ceiling: 500}, 1000, func(m market) {
				const seconds = 8
				w := m.w
				announceCups(w, w.control.named(table))
				results := m.over(seconds*second, 600*seconds, func(b *tab, r *router, i int) {
					holdings := []holding{{table, fmt.Sprint("cup", i%30)}}
					for n := range 20 {
						holdings = append(holdings, player("entrant", 20*i+n))
					}
					m.pay(b, r, holdings...)
				})
				once := m.over(seconds*second, 400*seconds, func(b *tab, r *router, i int) { m.pay(b, r, player("p", i)) })
				twice := m.over(seconds*second, 50*seconds, func(b *tab, r *router, i int) {
					m.pay(b, r, player("guest", i))
					w.after(300*ms, func() { m.pay(b, r, player("guest", i)) })
				})
				w.runFor(seconds*second + requestTimeout)
				m.wantAllDone("first visits", once, 400*seconds)
				m.wantAllDone("two visits", twice, 100*seconds)
				if t.Log(results); results.outcomes["DONE"] < 500*seconds/42*2/3 || results.quantile(0.75) > 100*ms || twice.quantile(0.99) > 100*ms {
					t.Error("want most of the spare budget used, and neither results nor bystanders kept waiting")
				}
			})
		})
	}
}

// storePlayers gives each of so many players an item of so many KB, at half of a budget.
func (m market) storePlayers(count, kb, budget int) {
	w, players, length := m.w, m.w.control.named("players"), time.Duration(2*count*kb)*second/time.Duration(budget)
	puts := m.over(length, count, func(b *tab, r *router, i int) {
		key := player("a", i).key
		body, err := (&wire.Write{Kind: wire.Write_PUT, Item: with(with(nil, "pk", item.String(key)), "x", item.String(strings.Repeat("x", 1000*kb)))}).MarshalVT()
		must(err)
		put := &wire.Request{Kind: wire.Request_WRITE, Key: encoded(key), Hash: hashOf(players, key), Body: body, Units: uint32(kb), RequestId: fmt.Append(nil, w.id()), SignedMs: w.wallMs()}
		caller{router: r}.send(players, put, b.answer(w))
	})
	w.runFor(length + idleBefore)
	m.wantAllDone("puts", puts, count)
}

// updateStoredPlayers has transactions each add to an announced key of the home table, and to some stored players.
// It returns the share of the players' budget that those were served.
func (m market) updateStoredPlayers(home string, budget, perSecond, items, kb int) float64 {
	const seconds, sets = 20, 100
	m.storePlayers(sets*items, kb, budget)
	announceCups(m.w, m.w.control.named(home))
	results := m.over(seconds*second, perSecond*seconds, func(b *tab, r *router, i int) {
		holdings := []holding{{home, fmt.Sprint("cup", i)}}
		for n := range items {
			holdings = append(holdings, player("a", i%sets*items+n))
		}
		m.pay(b, r, holdings...)
	})
	m.w.runFor(seconds*second + requestTimeout)
	share := float64(results.outcomes["DONE"]*items*kb*wire.TransactionPrice) / float64(budget*seconds)
	m.t.Logf("%.0f%% of the budget: %v", 100*share, results)
	return share
}

// F1220. An update's request doesn't show its price, so what was paid before a quote doesn't cover it.
func TestAnAnnouncedKeysTransactionsKeepToTheBudget(t *testing.T) {
	playMarket(t, 200, func(m market) {
		if share := m.updateStoredPlayers("pools", 200, 20, 1, 40); share > 1.1 || share == 0 {
			t.Errorf("they were served %.0f%% of the budget", 100*share)
		}
	})
}

// F1221. Payments at the requests' prices would let in three times as many as fit, and leave little for the rest of any one's price.
func TestAnAnnouncedKeysUpdatesOfStoredItemsGetTheSpareBudget(t *testing.T) {
	playMarketIn(t, *first, Cluster{Nodes: 3, Routers: 1, Ceiling: 10_000}, 250, func(m market) {
		if share := m.updateStoredPlayers("players", 250, 200, 3, 3); share < 0.75 || share > 1.1 {
			t.Errorf("they were served %.0f%% of the budget", 100*share)
		}
	})
}

// The table is far from its own limits, so it takes the cup for a steady key. If that is announced, others' entries are 0.1 s behind.
func TestAnUnannouncedKeyThatFeedsManyIndexKeysHoldsUpNoOtherWriter(t *testing.T) {
	if knownbug.Fails(t, "F1222", `want all served, and 0.99 of them at most|(cold|entrant): \d+ sent`) {
		return
	}
	got := playLeague(t, 3000, 50, 60*second, func(l *league) {
		w, cups := l.w, &writers{}
		l.play("cold", 42, 1_000_000, 1_000_000)
		l.writers["entrant"] = cups
		w.every(w.around(50*ms), func() bool {
			cups.sent++
			l.send("cup", &wire.Write{Item: l.player("cup", fmt.Sprint("entrant-", cups.sent), 1)}, func(r *wire.Reply) {
				if r.Status == wire.Reply_DONE {
					cups.served++
				}
			})
			return !w.clients.stopped
		})
	})
	wantServed(t, got["cold"], 0.99, 250*ms)
}

// F1223. Each burst is 1.2 s of the budget, and nobody else wants any.
func TestAPassingBurstOfAnAnnouncedKeysTransactionsIsServed(t *testing.T) {
	playMarket(t, 200, func(m market) {
		const bursts, each = 5, 30
		announceCups(m.w, m.w.control.named("pools"))
		results := new(tab)
		for burst := range bursts {
			m.over(10*ms, each, func(_ *tab, r *router, i int) {
				n := burst*each + i
				m.pay(results, r, holding{"pools", fmt.Sprint("cup", n)}, player("a", n), player("b", n), player("c", n), player("d", n))
			})
			m.w.runFor(3300 * ms)
		}
		m.wantAllDone("results", results, bursts*each)
	})
}

// At first a surge looks like a burst. This one asks for 1.4 times the budget, so its line would take seconds to reach anybody's deadline.
func TestASurgeOfAnAnnouncedKeysTransactionsIsSoonToldFromABurst(t *testing.T) {
	playMarket(t, 1000, func(m market) {
		const seconds, perSecond = 5, 180
		announceCups(m.w, m.w.control.named("pools"))
		results := m.over(seconds*second, perSecond*seconds, func(b *tab, r *router, i int) {
			m.pay(b, r, holding{"pools", fmt.Sprint("cup", i)}, player("a", i), player("b", i), player("c", i), player("d", i))
		})
		m.w.runFor(seconds*second + requestTimeout)
		if t.Log(results); results.quantile(0.99) > second || results.quantile(0.5) > 100*ms {
			t.Error("want no client's connection held for long")
		}
	})
}
