package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// storeLarge puts items of 150 KB in one transaction: three in each of two partitions. Each has to wait over a second for its ceiling.
func (m market) storeLarge(b *tab) (stored []holding) {
	w, t := m.w, m.w.control.named("players")
	var tables []*table
	var requests []*wire.Request
	for i := 0; len(stored) < 6; i++ {
		h := player("p", i)
		if end := []uint64{0, 0xff}[len(stored)%2]; hashOf(t, h.key)>>56 != end {
			continue
		}
		it := with(with(nil, "pk", item.String(h.key)), "save", item.String(strings.Repeat("x", 150_000)))
		body, err := (&wire.Write{Item: it}).MarshalVT()
		must(err)
		stored, tables = append(stored, h), append(tables, t)
		requests = append(requests, &wire.Request{
			Kind: wire.Request_WRITE, Key: encoded(h.key), Hash: hashOf(t, h.key), Body: body, Units: item.WriteUnits(it.Size()), RequestId: []byte("id"), SignedMs: w.wallMs(),
		})
	}
	caller{router: w.routers[0]}.transact(tables, requests, b.answer(w))
	return stored
}

func TestALargeTransactionMayWaitSecondsForCeilings(t *testing.T) {
	playMarket(t, 2000, func(m market) {
		b := new(tab)
		m.storeLarge(b)
		m.w.runFor(requestTimeout)
		m.wantAllDone("large transactions", b, 1)
	})
}

func TestALargeTransactionsLocksAreFreedAsSoonAsAnyIfTheyAreWanted(t *testing.T) {
	playMarket(t, 2000, func(m market) {
		stored := m.storeLarge(new(tab))
		m.until(func() bool { return m.has('l') != 0 })
		killRouter(m.w, 0)
		var took time.Duration
		for _, h := range stored {
			_, wait := m.gold(h)
			took += wait
		}
		if took < 500*ms || took > 2*time.Second {
			t.Errorf("its items were read after %v; want a wait of at most 2 s", took)
		}
	})
}

// This budget holds its price at once, so it doesn't pay first. An eventual read gives up on a lock long before anybody could settle that.
func TestALargeTransactionOutlastsItsCeilingsOnAnyBudgetAndAmidEventualReads(t *testing.T) {
	for _, budget := range []float64{2000, 4000} {
		t.Run(fmt.Sprint(budget), func(t *testing.T) {
			playMarket(t, budget, func(m market) {
				b, players := new(tab), m.w.control.named("players")
				stored := m.storeLarge(b)
				m.over(2*time.Second, 24, func(_ *tab, r *router, i int) {
					key := stored[i%len(stored)].key
					caller{router: r}.send(players, &wire.Request{Key: encoded(key), Hash: hashOf(players, key), Units: 1}, func(*wire.Reply) {})
				})
				m.w.runFor(requestTimeout)
				m.wantAllDone("large transactions", b, 1)
			})
		})
	}
}

func TestALargeTransactionOutlastsItsCeilingsAmidStrongReads(t *testing.T) {
	for _, budget := range []float64{2000, 4000} {
		t.Run(fmt.Sprint(budget), func(t *testing.T) {
			playMarket(t, budget, func(m market) {
				b, players := new(tab), m.w.control.named("players")
				stored := m.storeLarge(b)
				m.over(2*time.Second, 24, func(_ *tab, r *router, i int) {
					key := stored[i%len(stored)].key
					caller{router: r}.send(players, &wire.Request{Key: encoded(key), Hash: hashOf(players, key), Units: 1, Strong: true}, b.answer(m.w))
				})
				m.w.runFor(requestTimeout)
				m.wantAllDone("the transaction and its readers", b, 1+24)
			})
		})
	}
}

// The update costs 5 s of the budget and the read 6 s, which is several times what their requests suggest.
func TestATransactionOnStoredItemsMayCostSecondsOfItsBudget(t *testing.T) {
	playMarket(t, 40, func(m market) {
		b, r, players := new(tab), m.w.routers[0], m.w.control.named("players")
		var stored []holding
		for i := range 40 {
			h := player("p", i)
			it := with(with(nil, "pk", item.String(h.key)), "save", item.String(strings.Repeat("x", 8<<10)))
			body, err := (&wire.Write{Item: it}).MarshalVT()
			must(err)
			put := &wire.Request{Kind: wire.Request_WRITE, Key: encoded(h.key), Hash: hashOf(players, h.key), Body: body, Units: 9, RequestId: []byte("put")}
			caller{router: r}.send(players, put, b.answer(m.w))
			stored = append(stored, h)
			m.w.runFor(time.Second)
		}
		m.w.runFor(11 * time.Second)
		m.pay(b, r, stored[:11]...)
		m.w.runFor(requestTimeout)
		tables, requests := m.w.clients.compile(m.readOf(stored))
		caller{router: r}.transact(tables, requests, b.answer(m.w))
		m.w.runFor(requestTimeout)
		m.wantAllDone("puts and transactions", b, len(stored)+2)
	})
}
